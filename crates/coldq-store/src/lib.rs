//! A distributed, S3-compatible object store.
//!
//! *Index nodes* (`index`) keep the keys, small bodies and block locations in three-replica Raft groups. *Store nodes*
//! serve the S3 API (`gateway`) and hold the immutable blocks of large bodies (`blocks`). A write stores its blocks
//! first and then commits one index record, so an object is either complete or absent.

mod admin;
mod blocks;
mod counters;
mod data_directory;
mod error;
mod gateway;
mod health;
mod index;
mod node;
mod object;
mod rpc;
mod scrub;
mod topology;

pub use admin::{StoreAdmin, StoreStatus};
pub use counters::{BlockCounts, RequestCounts, RequestCountsByClass};
pub use node::{NodeArgs, run_index_node, run_store_node};
pub use object::Redundancy;
