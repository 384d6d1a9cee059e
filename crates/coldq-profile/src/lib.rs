//! What the store and the launcher share: profiles of latency, limits and faults, token buckets, listening sockets,
//! durable files, logging, node arguments, and the cluster secret from which credentials and peer authentication are derived.

mod clock;
mod credentials;
mod durable_file;
mod essential_task;
mod latency;
mod listener;
mod logging;
mod node_args;
mod node_health;
mod peer_authentication;
mod profile;
mod token_bucket;

pub use clock::{add_date_header, get_unix_ms};
pub use credentials::{AccessKey, ClusterSecret, Credentials, KeyClass, REGION, SecretError};
pub use durable_file::{TEMPORARY_EXTENSION, sync_parent_directory, write_file_atomically};
pub use essential_task::{AbortOnPanic, spawn_essential_task};
pub use latency::{LatencyQuantiles, LogNormalLatency};
pub use listener::{accept_connection, bind_listener, configure_transport, format_local_endpoint};
pub use logging::{LogGuard, start_logging};
pub use node_args::{CommonNodeArgs, PeerCycle};
pub use node_health::{
    ImpairedNodes, Impairment, NodeHealth, NodeState, is_probe_request, probe_node, probe_node_with_padding,
};
pub use peer_authentication::{authenticate_incoming_peer, authenticate_outgoing_peer};
pub use profile::{
    BandwidthLimits, InvokeRateLimits, LauncherProfile, MAX_UNQUEUED_BYTES, MIB, PROFILE_NAMES, Prices, Profile,
    ProfileError, RateLimit, RateLimitScope, ScalingLimit, StoreProfile, WorkerFaults, WorkerLimits,
    get_builtin_profile_text,
};
pub use token_bucket::TokenBucket;
