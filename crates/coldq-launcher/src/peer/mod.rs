//! Calls between launcher nodes.
//!
//! A call is an HTTP/2 request with a postcard body, on a connection that has passed the cluster's handshake. It
//! completes in two steps: the response headers acknowledge or refuse it at once, and the response body carries the
//! reply, possibly minutes later. So a short timeout detects an unresponsive peer at the start of a call, and HTTP/2
//! pings detect it during the call. A connection without open calls carries no traffic.

mod client;
mod server;

use serde::{Deserialize, Serialize};

pub(crate) use self::client::{Peer, PendingReply, keep_connections_open};
pub(crate) use self::server::{Refusal, ReplyFuture, encode_reply, serve_peer};
use crate::front::HeldEvent;
use crate::invocation::RequestId;
use crate::placement::{LoadVersion, PlacementRequest};
use crate::worker::ExecutionRequest;

/// Starts a peer connection. Its first byte cannot start an HTTP request, and its last is the protocol version.
pub(crate) const PEER_PREAMBLE: [u8; 4] = *b"\0CL\x03";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Replies `()`.
    Ping,
    /// Replies `Result<Placement, ThrottleReason>`.
    Place(PlacementRequest),
    /// Replies the workers per core of the receiver's shard, an `f64`.
    GetShardLoad,
    /// Replies `LoadReport` once the load differs from the given version.
    WatchLoad(Option<LoadVersion>),
    /// Replies `Option<Outcome>`: `None` if no process could be started.
    Execute(ExecutionRequest),
    /// Replies `()` when the receiver no longer holds the backup copy.
    HoldEvent(HeldEvent),
    /// Replies `()` when the event is complete. A receiver that has restarted refuses.
    AwaitEvent { incarnation: u64, request_id: RequestId },
    /// Replies `NodeStatus`.
    GetStatus { records_since_unix_ms: Option<u64> },
}

impl PeerRequest {
    fn is_read_only(&self) -> bool {
        !matches!(self, Self::Place(_) | Self::Execute(_) | Self::HoldEvent(_))
    }
}
