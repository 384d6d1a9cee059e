//! The standard arrangement of the clients and their wrappers.

use std::sync::Arc;

use crate::{
    CloudConfig, ConfigError, FunctionInvoker, HedgingStore, LambdaClient, MeteredStore, ObjectStore, RequestMeter,
    RetryPolicy, RetryingStore, S3Client,
};

/// Creating it opens no connection. Use it from one Tokio runtime.
#[derive(Debug, Clone)]
pub struct Cloud {
    /// Retries, hedges and meters its requests.
    pub store: Arc<dyn ObjectStore>,
    pub invoker: Arc<dyn FunctionInvoker>,
    pub meter: Arc<RequestMeter>,
}

impl Cloud {
    pub fn new(config: &CloudConfig) -> Self {
        let meter = Arc::new(RequestMeter::default());
        let store = wrap_store(Arc::new(S3Client::new(config)), meter.clone(), rand::random());
        Self { store, invoker: Arc::new(LambdaClient::new(config)), meter }
    }

    pub fn from_environment() -> Result<Self, ConfigError> {
        Ok(Self::new(&CloudConfig::from_environment()?))
    }
}

/// Adds retries, hedging and metering to a single-attempt store. `seed` determines the backoff jitter.
pub fn wrap_store(store: Arc<dyn ObjectStore>, meter: Arc<RequestMeter>, seed: u64) -> Arc<dyn ObjectStore> {
    let metered_store = Arc::new(MeteredStore::new(store, meter.clone()));
    Arc::new(RetryingStore::new(Arc::new(HedgingStore::new(metered_store, meter)), RetryPolicy::default(), seed))
}
