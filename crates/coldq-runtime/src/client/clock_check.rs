//! Decides whose clock is wrong if the launching client's is far ahead of the store's `Date` headers.
//!
//! The query runs on the time of those headers. If their node is behind, all other processes must lag as much, and if the
//! client is ahead, none may. No later process can tell the two apart, so the client asks a third clock: that of the
//! store's index, which dates new objects.

use std::time::Duration;

use coldq_protocol::{Deployment, QueryRecord};
use tokio::time::timeout;

use crate::Platform;
use crate::plan::locate_query_scratch;
use crate::platform::MIN_DOUBTED_CLIENT_OFFSET_MS;

/// For the check, and again for the deletion of its object. Each also takes at most an eighth of the query's timeout.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(2);

/// Returns the `client_offset_ms` for [`Platform::align_clock`]: the offset of `platform`, or 0 if a new object's
/// timestamp confirms the store's time. It sends no request unless the two clocks are far apart.
pub(super) async fn check_client_offset(platform: &Platform, deployment: &Deployment, record: &QueryRecord) -> i64 {
    let offset_ms = platform.get_clock_offset_ms();
    if offset_ms > -(MIN_DOUBTED_CLIENT_OFFSET_MS as i64) {
        return offset_ms;
    }
    let mut location = locate_query_scratch(deployment, record.query_id, 0);
    location.key.push_str("clock");
    let read_timestamp = async {
        platform.write_object(&location, &[]).await.ok()?;
        Some(platform.list_objects(&location).await.ok()?.first()?.modified_unix_ms)
    };
    let duration = MAX_REQUEST_DURATION.min(platform.get_time_until(record.deadline_unix_ms) / 8);
    let timestamp = timeout(duration, read_timestamp).await.ok().flatten();
    let is_confirmed = timestamp.is_some_and(|unix_ms| unix_ms < platform.get_unix_ms() + offset_ms.unsigned_abs() / 2);
    timeout(duration, platform.delete_objects(&location.bucket, std::slice::from_ref(&location.key))).await.ok();
    if is_confirmed { 0 } else { offset_ms }
}
