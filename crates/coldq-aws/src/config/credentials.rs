//! Keeps credentials until shortly before they expire.

use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use tokio::sync::Mutex;

use crate::{CloudError, CloudErrorKind};

/// Covers a request in flight and the error of this machine's clock. Shorter-lived keys are renewed at half their time.
const EXPIRY_MARGIN: Duration = Duration::from_mins(5);

#[derive(Debug)]
pub(crate) enum CredentialSource {
    Static(Credentials),
    /// With the last credentials, and the time at which to renew them.
    Provider(SharedCredentialsProvider, Mutex<Option<(Credentials, Option<SystemTime>)>>),
}

impl CredentialSource {
    pub async fn get_credentials(&self) -> Result<Credentials, CloudError> {
        let (provider, mut cached) = match self {
            Self::Static(credentials) => return Ok(credentials.clone()),
            Self::Provider(provider, cached) => (provider, cached.lock().await),
        };
        if let Some((credentials, renewal_time)) = &*cached
            && renewal_time.is_none_or(|time| SystemTime::now() < time)
        {
            return Ok(credentials.clone());
        }
        let credentials = provider.provide_credentials().await.map_err(describe_error)?;
        let renewal_time = credentials
            .expiry()
            .map(|expiry| expiry - EXPIRY_MARGIN.min(expiry.duration_since(SystemTime::now()).unwrap_or_default() / 2));
        Ok(cached.insert((credentials, renewal_time)).0.clone())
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
