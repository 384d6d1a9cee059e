//! Keeps credentials until shortly before they expire.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{CloudError, CloudErrorKind};

/// Covers a request in flight and the error of this machine's clock. Shorter-lived keys are renewed at half their time.
const EXPIRY_MARGIN: Duration = Duration::from_mins(5);
/// After a failed renewal of keys that are still valid.
const RENEWAL_RETRY_DELAY: Duration = Duration::from_secs(5);
/// After this, a provider call that no caller waits for does not prevent another.
const MAX_SHARED_CALL_AGE: Duration = Duration::from_mins(1);
/// A caller with valid keys waits this long for their renewal. Once they have expired, a call that has taken this much more
/// than twice the previous one is raced by another.
const SLOW_CALL_MARGIN: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) enum CredentialSource {
    Static(Credentials),
    Provider(SharedCredentialsProvider, Arc<CredentialCache>),
}

#[derive(Debug, Default)]
pub(crate) struct CredentialCache {
    /// The last credentials, and the time at which to renew them.
    entry: parking_lot::Mutex<Option<(Credentials, Option<SystemTime>)>>,
    /// Of the latest provider call that succeeded.
    call_duration: parking_lot::Mutex<Duration>,
    /// Held by the caller that waits for the provider.
    renewal: Mutex<Renewal>,
}

#[derive(Debug, Default)]
struct Renewal {
    /// The start time and the task of a provider call that began while the keys were valid.
    call: Option<(Instant, JoinHandle<Result<Credentials, CloudError>>)>,
    /// The time and the error of the latest call, if it left no valid keys.
    failure: Option<(Instant, CloudError)>,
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
        let started_at = Instant::now();
        let (credentials, renewal_time) = match provider.provide_credentials().await {
            Ok(credentials) => {
                *self.call_duration.lock() = started_at.elapsed();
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
        let mut renewal = match (cache.renewal.try_lock(), cache.find_valid()) {
            (Ok(renewal), _) => renewal,
            (Err(_), Some(credentials)) => return Ok(credentials),
            (Err(_), None) => cache.renewal.lock().await,
        };
        renewal.call.take_if(|(called_at, task)| task.is_finished() || called_at.elapsed() > MAX_SHARED_CALL_AGE);
        if let Some(credentials) = cache.find_fresh() {
            return Ok(credentials);
        } else if let Some((_, error)) = renewal.failure.as_ref().filter(|(failed_at, _)| *failed_at > started_at) {
            return Err(error.clone());
        }
        // The task outlives the caller, which a hedged request or a timeout cancels.
        let start_call = || {
            let (provider, cache) = (provider.clone(), cache.clone());
            (Instant::now(), tokio::spawn(async move { cache.renew_credentials(&provider).await }))
        };
        let mut result = None;
        if renewal.call.is_none() && cache.find_valid().is_some() {
            result = timeout(SLOW_CALL_MARGIN, &mut renewal.call.insert(start_call()).1).await.ok();
        }
        let result = match (result, cache.find_valid()) {
            (Some(result), _) => result,
            (None, Some(credentials)) => return Ok(credentials),
            // No hedge can succeed without keys, so a cancellation means that the call may hang. The next caller starts another.
            (None, None) => match renewal.call.take() {
                None => start_call().1.await,
                Some((called_at, task)) => {
                    let race_time = called_at + *cache.call_duration.lock() * 2 + SLOW_CALL_MARGIN;
                    tokio::select! {
                        biased;
                        result = task => result,
                        result = async { sleep_until(race_time).await; start_call().1.await } => result,
                    }
                }
            },
        };
        let result = result.map_err(|error| describe_error(CredentialsError::unhandled(error))).flatten();
        *renewal = Renewal { call: None, failure: result.as_ref().err().map(|error| (Instant::now(), error.clone())) };
        result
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use aws_credential_types::provider::future;

    use super::*;

    /// The first call never returns.
    #[derive(Debug)]
    struct HangingProvider(Arc<AtomicU32>);

    impl ProvideCredentials for HangingProvider {
        fn provide_credentials<'a>(&'a self) -> future::ProvideCredentials<'a>
        where
            Self: 'a,
        {
            match self.0.fetch_add(1, Ordering::Relaxed) {
                0 => future::ProvideCredentials::new(std::future::pending()),
                _ => future::ProvideCredentials::ready(Ok(Credentials::new("new", "secret", None, None, "test"))),
            }
        }
    }

    fn create_source() -> (CredentialSource, Arc<CredentialCache>, Arc<AtomicU32>) {
        let (call_count, cache) = (Arc::new(AtomicU32::new(0)), Arc::new(CredentialCache::default()));
        let provider = SharedCredentialsProvider::new(HangingProvider(call_count.clone()));
        (CredentialSource::Provider(provider, cache.clone()), cache, call_count)
    }

    async fn get_key_id(source: &CredentialSource) -> Option<String> {
        let result = timeout(Duration::from_secs(5), source.get_credentials()).await.ok()?;
        Some(result.unwrap().access_key_id().to_owned())
    }

    #[tokio::test(start_paused = true)]
    async fn hung_provider_call_fails_only_one_caller_without_keys() {
        let (source, _, call_count) = create_source();
        assert_eq!(get_key_id(&source).await, None);
        assert_eq!(call_count.load(Ordering::Relaxed), 1);
        assert_eq!(get_key_id(&source).await.as_deref(), Some("new"));
    }

    #[tokio::test(start_paused = true)]
    async fn renewal_that_hangs_before_the_expiry_fails_no_caller() {
        for expires_during_first_call in [false, true] {
            let (source, cache, call_count) = create_source();
            let credentials = Credentials::new("old", "secret", None, None, "test");
            *cache.entry.lock() = Some((credentials.clone(), Some(SystemTime::UNIX_EPOCH)));
            if !expires_during_first_call {
                for _ in 0..2 {
                    assert_eq!(get_key_id(&source).await.as_deref(), Some("old"));
                }
                assert_eq!(call_count.load(Ordering::Relaxed), 1);
                source.discard_credentials(&credentials);
            }
            let expire_keys = async {
                tokio::time::sleep(Duration::from_millis(100)).await;
                source.discard_credentials(&credentials);
            };
            assert_eq!(tokio::join!(get_key_id(&source), expire_keys).0.as_deref(), Some("new"));
            assert_eq!(call_count.load(Ordering::Relaxed), 2);
        }
    }
}
