//! S3 and Lambda clients: the only way in which the engine reaches the cloud.
//!
//! The clients send each request once. Retries, hedging and metering are wrappers over [`ObjectStore`] that take their
//! time from Tokio and their randomness from a seed, so a simulation can run them deterministically.

mod account;
mod cloud;
mod concurrency_limit;
mod concurrent_listing;
mod conditional_create;
mod config;
mod discarded_ranges;
mod error;
mod full_store;
mod function_runtime;
mod hedging;
mod http_client;
mod in_memory;
mod invoker;
mod lambda;
mod location;
mod metering;
mod multipart;
mod object_versions;
mod pacing;
mod pending_requests;
mod rate_share;
mod read_limiter;
mod recent_latency;
mod resolver;
mod retry;
mod retry_budget;
mod s3;
mod s3_xml;
mod storage_class;
mod store;
mod store_clock;
mod system_random;
mod tls;
mod unix_time;

pub use cloud::{Cloud, wrap_store};
pub use concurrency_limit::ConcurrencyLimit;
pub use concurrent_listing::list_objects_concurrently;
pub use conditional_create::{Creation, CreationState};
pub use config::{CloudConfig, ConfigError};
pub use discarded_ranges::DiscardedRanges;
pub use error::{CloudError, CloudErrorKind};
pub use full_store::FullStoreTimer;
pub use function_runtime::{FunctionEvent, FunctionRuntime};
pub use hedging::{HedgingStore, collect_hedge_losers};
pub use in_memory::InMemoryStore;
pub use invoker::{FunctionInvoker, InvocationType, InvokeOutput};
pub use lambda::LambdaClient;
pub use location::ObjectLocation;
pub use metering::{MeteredStore, RequestCounts, RequestMeter};
pub use multipart::{MAX_PART_NUMBER, MultipartUpload, UploadedPart};
pub use pending_requests::PendingRequests;
pub use rate_share::{RateShare, RequestTicket};
pub use read_limiter::ReadLimiter;
pub use recent_latency::RecentLatency;
pub use retry::{RetryPolicy, RetryingStore};
pub use s3::S3Client;
pub use storage_class::StorageClass;
pub use store::{GetOptions, GetOutput, ListPage, ObjectStore, ObjectSummary, PutMode, TransferProgress};
pub use store_clock::{StoreClock, is_age_plausible};
pub use system_random::{SYSTEM_RNG, draw_system_random};
pub use unix_time::convert_to_unix_ms;
