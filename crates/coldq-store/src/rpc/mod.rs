//! Calls between nodes, multiplexed over one authenticated TCP connection per peer.
//!
//! A frame carries a postcard message and an opaque payload, so block data is never copied by serialization. Frames
//! that are queued together leave in one system call.

mod client;
mod frame;
mod handshake;
mod server;
mod socket_options;

use bytes::Bytes;
pub use client::{CallError, Peer};
pub use handshake::{Identity, PROTOCOL_MAGIC};
pub use server::{Reply, Server, Service};
pub use socket_options::enlarge_receive_window;

/// Makes a probe fill a packet of any usual MTU, so that it fails on a link that passes only small packets.
pub static PROBE_PADDING: Bytes = Bytes::from_static(&[0; 9000]);
