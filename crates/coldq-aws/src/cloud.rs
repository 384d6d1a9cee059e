//! The standard arrangement of the clients and their wrappers.

use std::sync::Arc;

use crate::{
    CloudConfig, ConfigError, FunctionInvoker, HedgingStore, LambdaClient, MeteredStore, ObjectStore, RequestMeter,
    RetryPolicy, RetryingStore, S3Client, StoreClock, draw_system_random,
};

/// Creating it opens no connection. Use it from one Tokio runtime.
#[derive(Debug, Clone)]
pub struct Cloud {
    /// Retries, hedges and meters its requests.
    pub store: Arc<dyn ObjectStore>,
    pub invoker: Arc<dyn FunctionInvoker>,
    pub meter: Arc<RequestMeter>,
    pub store_clock: Arc<StoreClock>,
}

impl Cloud {
    pub fn new(config: &CloudConfig) -> Self {
        Self::create_with_s3_client(config).0
    }

    /// Also returns the client under `store`, for a caller that must know the result of each attempt.
    pub fn create_with_s3_client(config: &CloudConfig) -> (Self, Arc<S3Client>) {
        let meter = Arc::new(RequestMeter::default());
        let client = Arc::new(S3Client::new(config).with_meter(meter.clone()));
        let store_clock = client.get_store_clock();
        let store = wrap_store(client.clone(), meter.clone(), draw_system_random());
        (Self { store, invoker: Arc::new(LambdaClient::new(config)), meter, store_clock }, client)
    }

    /// Returns a cloud that counts its own requests, and shares the connections of `client`, the one under `store`.
    pub fn with_new_meter(&self, client: &S3Client) -> (Self, Arc<S3Client>) {
        let meter = Arc::new(RequestMeter::default());
        let client = Arc::new(client.clone().with_meter(meter.clone()));
        let store = wrap_store(client.clone(), meter.clone(), draw_system_random());
        (Self { store, meter, ..self.clone() }, client)
    }

    pub fn from_environment() -> Result<Self, ConfigError> {
        Ok(Self::new(&CloudConfig::from_environment()?))
    }
}

/// Adds retries, hedging and metering to a single-attempt store. `seed` determines the backoff jitter.
pub fn wrap_store(store: Arc<dyn ObjectStore>, meter: Arc<RequestMeter>, seed: u64) -> Arc<dyn ObjectStore> {
    let metered_store = Arc::new(MeteredStore::new(store, meter.clone()));
    let hedging_store = Arc::new(HedgingStore::new(metered_store, meter.clone()));
    Arc::new(RetryingStore::new(hedging_store, meter, RetryPolicy::default(), seed))
}
