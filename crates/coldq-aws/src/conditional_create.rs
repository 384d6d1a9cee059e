//! Creates a key that has at most one value.
//!
//! A conditional PUT can take effect and report an error, also a 412 after its own hedge, and can take effect later.
//! So after an error only the key's value decides. A missing key decides nothing, and the same bytes are sent again.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use crate::{
    CloudError, CloudErrorKind, FullStoreTimer, GetOptions, GetOutput, ObjectLocation, ObjectStore, PutMode,
    RetryPolicy,
};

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

/// What the PUTs of one value to one key have shown so far. It stays valid if a creation is dropped or called again.
#[derive(Debug, Default)]
pub struct CreationState {
    /// False if no PUT can have taken effect, and none is in flight.
    pub may_be_stored: bool,
    pub last_error: Option<CloudError>,
    full_store_timer: FullStoreTimer,
}

impl CreationState {
    /// Repeats the attempt while `should_retry` returns true, unless the store rejects the PUT or stays full.
    ///
    /// The error's kind is `Conflict` if a PUT may have taken effect, the last was not rejected, and the key is missing.
    pub async fn create_with_retries(
        &mut self,
        store: &(impl ObjectStore + ?Sized),
        location: &ObjectLocation,
        chunks: &[Bytes],
        range: Option<Range<u64>>,
        should_retry: impl FnMut(&CloudError, &Self) -> bool,
    ) -> Result<Creation, CloudError> {
        let send_put = || store.put_object(location, chunks.to_vec(), PutMode::Create);
        let send_get = || store.get_object(location, GetOptions { range: range.clone(), ..GetOptions::default() });
        self.create_with_requests(send_put, send_get, should_retry).await
    }

    /// Is [`Self::create_with_retries`] for a caller that limits or observes the conditional PUT and the GET of the key.
    pub async fn create_with_requests<Put, Get>(
        &mut self,
        send_put: impl Fn() -> Put,
        send_get: impl Fn() -> Get,
        mut should_retry: impl FnMut(&CloudError, &Self) -> bool,
    ) -> Result<Creation, CloudError>
    where
        Put: Future<Output = Result<String, CloudError>>,
        Get: Future<Output = Result<GetOutput, CloudError>>,
    {
        loop {
            let has_ambiguous_put = std::mem::replace(&mut self.may_be_stored, true);
            let mut error = match send_put().await {
                Ok(etag) => return Ok(Creation::Confirmed { etag }),
                Err(error) => self.full_store_timer.reject_if_store_stays_full(error),
            };
            let is_rejected = error.kind == CloudErrorKind::Rejected;
            self.may_be_stored =
                has_ambiguous_put || !is_rejected && !error.is_without_effect() && !error.is_store_full();
            self.last_error = Some(error.clone());
            // A full store may refuse a PUT before it checks the condition.
            if self.may_be_stored || error.is_store_full() {
                match send_get().await {
                    Ok(stored) => return Ok(Creation::Found(stored)),
                    Err(_) if is_rejected || !self.may_be_stored => {}
                    Err(read_error) if read_error.kind == CloudErrorKind::NotFound => {
                        error.kind = CloudErrorKind::Conflict;
                    }
                    Err(read_error) => error = self.last_error.insert(read_error).clone(),
                }
            }
            if is_rejected || !should_retry(&error, self) {
                return Err(CloudError { may_be_stored: self.may_be_stored, ..error });
            }
            sleep(RETRY_DELAY).await;
        }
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
    let should_retry = |error: &CloudError, state: &CreationState| {
        let timeout = RetryPolicy::default().get_timeout(error) + state.full_store_timer.get_duration();
        // The store has already repeated a PUT without effect.
        error.is_store_full() || state.may_be_stored && error.is_retryable() && start_time.elapsed() < timeout
    };
    CreationState::default().create_with_retries(store, location, chunks, range, should_retry).await
}
