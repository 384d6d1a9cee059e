//! Creates a key that has at most one value.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, PutMode};

use crate::Result;

const MAX_ATTEMPT_COUNT: u32 = 10;
const RETRY_DELAY_STEP: Duration = Duration::from_millis(50);

/// Returns the stored value, which is `body` unless another writer came first.
pub async fn create_object(store: &dyn ObjectStore, location: &ObjectLocation, body: Bytes) -> Result<Bytes> {
    let mut attempt_count = 0;
    // After any error the stored object decides who won. A missing key decides nothing.
    while let Err(error) = store.put_object(location, vec![body.clone()], PutMode::Create).await {
        attempt_count += 1;
        match store.get_object(location, GetOptions::default()).await {
            Ok(stored) => return Ok(stored.body),
            Err(_) if error.kind == CloudErrorKind::Rejected || attempt_count == MAX_ATTEMPT_COUNT => {
                return Err(error.into());
            }
            Err(read_error) if read_error.kind != CloudErrorKind::NotFound => return Err(read_error.into()),
            Err(_) => tokio::time::sleep(RETRY_DELAY_STEP * attempt_count).await,
        }
    }
    Ok(body)
}
