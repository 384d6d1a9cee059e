//! Creates a key that has at most one value.
//!
//! A conditional PUT can take effect and report an error, also a 412 after its own hedge, and can take effect later.
//! So after an error only the key's value decides. A missing key decides nothing, and the same bytes are sent again.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::{CloudError, CloudErrorKind, GetOptions, GetOutput, ObjectLocation, ObjectStore, PutMode, RetryPolicy};

const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub enum Creation {
    Confirmed {
        etag: String,
    },
    /// The requested range of the stored value, which may be the caller's own.
    Found(GetOutput),
}

impl Creation {
    /// Returns `None` if the caller is known to have created the key.
    pub fn into_found_object(self) -> Option<GetOutput> {
        match self {
            Self::Confirmed { .. } => None,
            Self::Found(stored) => Some(stored),
        }
    }
}

#[derive(Debug)]
pub struct CreationFailure {
    /// Its kind is `Conflict` if a PUT may have taken effect, and the key is missing.
    pub error: CloudError,
    /// False if no PUT can have taken effect.
    pub may_be_stored: bool,
}

/// Repeats the attempt while `should_retry` returns true, unless the store rejects the PUT or stays full.
pub async fn create_with_retries(
    store: &(impl ObjectStore + ?Sized),
    location: &ObjectLocation,
    chunks: &[Bytes],
    range: Option<Range<u64>>,
    should_retry: impl FnMut(&CreationFailure) -> bool,
) -> Result<Creation, CreationFailure> {
    let send_put = || store.put_object(location, chunks.to_vec(), PutMode::Create);
    let send_get = || store.get_object(location, GetOptions { range: range.clone(), ..GetOptions::default() });
    create_with_requests(send_put, send_get, should_retry).await
}

/// Is [`create_with_retries`] for a caller that limits or observes the conditional PUT and the GET of the key.
pub async fn create_with_requests<Put, Get>(
    send_put: impl Fn() -> Put,
    send_get: impl Fn() -> Get,
    mut should_retry: impl FnMut(&CreationFailure) -> bool,
) -> Result<Creation, CreationFailure>
where
    Put: Future<Output = Result<String, CloudError>>,
    Get: Future<Output = Result<GetOutput, CloudError>>,
{
    let (mut may_be_stored, mut first_full_time) = (false, None);
    loop {
        let mut error = match send_put().await {
            Ok(etag) => return Ok(Creation::Confirmed { etag }),
            Err(error) if error.is_store_full() => {
                error.reject_if_store_stays_full(*first_full_time.get_or_insert_with(Instant::now))
            }
            Err(error) => error,
        };
        let is_rejected = error.kind == CloudErrorKind::Rejected;
        may_be_stored |= !is_rejected && !error.is_without_effect() && !error.is_store_full();
        // A full store may refuse a PUT before it checks the condition.
        if may_be_stored || error.is_store_full() {
            match send_get().await {
                Ok(stored) => return Ok(Creation::Found(stored)),
                Err(_) if is_rejected || !may_be_stored => {}
                Err(read_error) if read_error.kind == CloudErrorKind::NotFound => error.kind = CloudErrorKind::Conflict,
                Err(read_error) => error = read_error,
            }
        }
        let failure = CreationFailure { error, may_be_stored };
        if is_rejected || !should_retry(&failure) {
            return Err(failure);
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Retries for as long as [`RetryPolicy`] allows any other request.
pub(crate) async fn create_with_default_retries(
    store: &(impl ObjectStore + ?Sized),
    location: &ObjectLocation,
    chunks: &[Bytes],
    range: Option<Range<u64>>,
) -> Result<Creation, CloudError> {
    let start_time = Instant::now();
    // The store has already repeated a PUT without effect.
    let should_retry = |CreationFailure { error, may_be_stored }: &CreationFailure| {
        (*may_be_stored || error.is_store_full())
            && error.is_retryable()
            && start_time.elapsed() < RetryPolicy::default().get_timeout(error)
    };
    create_with_retries(store, location, chunks, range, should_retry).await.map_err(|failure| failure.error)
}
