//! Keeps credentials until shortly before they expire.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use tokio::sync::Mutex;

use crate::{CloudError, CloudErrorKind};

/// Covers a request in flight and the error of this machine's clock. Shorter-lived keys are renewed at half their time.
const EXPIRY_MARGIN: Duration = Duration::from_mins(5);
/// After a failed renewal of keys that are still valid.
const RENEWAL_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) enum CredentialSource {
    Static(Credentials),
    Provider(SharedCredentialsProvider, Arc<CredentialCache>),
}

#[derive(Debug, Default)]
pub(crate) struct CredentialCache {
    /// The last credentials, and the time at which to renew them.
    entry: parking_lot::Mutex<Option<(Credentials, Option<SystemTime>)>>,
    /// Held during a call of the provider. Has the time and the error of the latest call that left no valid keys.
    renewal: Arc<Mutex<Option<(Instant, CloudError)>>>,
}

fn is_in_future(time: Option<SystemTime>) -> bool {
    time.is_none_or(|time| SystemTime::now() < time)
}

impl CredentialCache {
    fn find_fresh(&self) -> Option<Credentials> {
        self.entry.lock().clone().filter(|(_, renewal_time)| is_in_future(*renewal_time)).map(|entry| entry.0)
    }

    fn find_valid(&self) -> Option<Credentials> {
        self.entry.lock().clone().map(|entry| entry.0).filter(|credentials| is_in_future(credentials.expiry()))
    }

    async fn renew_credentials(&self, provider: &SharedCredentialsProvider) -> Result<Credentials, CloudError> {
        let (credentials, renewal_time) = match provider.provide_credentials().await {
            Ok(credentials) => {
                let get_lifetime = |expiry: SystemTime| expiry.duration_since(SystemTime::now()).unwrap_or_default();
                let renewal_time =
                    credentials.expiry().map(|expiry| expiry - EXPIRY_MARGIN.min(get_lifetime(expiry) / 2));
                (credentials, renewal_time)
            }
            Err(error) => {
                let credentials = self.find_valid().ok_or_else(|| describe_error(error))?;
                let renewal_time =
                    credentials.expiry().map(|expiry| expiry.min(SystemTime::now() + RENEWAL_RETRY_DELAY));
                (credentials, renewal_time)
            }
        };
        *self.entry.lock() = Some((credentials.clone(), renewal_time));
        Ok(credentials)
    }
}

impl CredentialSource {
    /// Valid keys stay in use while their renewal is slow or fails. Concurrent callers share one call of the provider.
    pub async fn get_credentials(&self) -> Result<Credentials, CloudError> {
        let (provider, cache) = match self {
            Self::Static(credentials) => return Ok(credentials.clone()),
            Self::Provider(provider, cache) => (provider, cache),
        };
        let started_at = Instant::now();
        let mut renewal = match (cache.renewal.clone().try_lock_owned(), cache.find_valid()) {
            (Ok(renewal), _) => renewal,
            (Err(_), Some(credentials)) => return Ok(credentials),
            (Err(_), None) => cache.renewal.clone().lock_owned().await,
        };
        if let Some(credentials) = cache.find_fresh() {
            return Ok(credentials);
        } else if let Some((_, error)) = renewal.as_ref().filter(|(failed_at, _)| *failed_at > started_at) {
            return Err(error.clone());
        }
        // The task outlives the caller, which a hedged request or a timeout cancels.
        let (provider, cache) = (provider.clone(), cache.clone());
        let task = tokio::spawn(async move {
            let result = cache.renew_credentials(&provider).await;
            *renewal = result.as_ref().err().map(|error| (Instant::now(), error.clone()));
            result
        });
        task.await.map_err(|error| describe_error(CredentialsError::unhandled(error)))?
    }

    /// Forgets `credentials`, which a service has refused as expired. Returns false if no others can be had.
    pub fn discard_credentials(&self, credentials: &Credentials) -> bool {
        let Self::Provider(_, cache) = self else { return false };
        cache.entry.lock().take_if(|(cached, _)| cached.session_token() == credentials.session_token());
        true
    }
}

fn describe_error(error: CredentialsError) -> CloudError {
    let message = match error {
        CredentialsError::CredentialsNotLoaded(_) => {
            "no AWS credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
            AWS_PROFILE. For a local cloud, export the variables in its `env` file"
                .to_owned()
        }
        _ => format!("cannot get AWS credentials: {}", super::describe_causes(&error)),
    };
    CloudError::new(CloudErrorKind::Rejected, message)
}
