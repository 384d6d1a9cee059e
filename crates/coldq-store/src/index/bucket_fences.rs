//! Refuses new objects in a bucket, and its creation, while it is being deleted.
//!
//! A deletion needs every group, and a group's part of it, which aborts its multipart uploads, cannot be undone. So
//! the gateway first sets a fence at every leader, and checks only then that the bucket is empty. A fence is not
//! replicated: without it a deletion can fail halfway, but still deletes no object.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::protocol::Command;
use crate::error::{StoreError, StoreResult};

/// Ends the fence of a gateway that has crashed.
const FENCE_LIFETIME: Duration = Duration::from_secs(10);

/// The bucket and the expiry time of each token.
#[derive(Default)]
pub struct BucketFences(Mutex<HashMap<u64, (String, Instant)>>);

impl BucketFences {
    pub fn set_fence(&self, token: u64, bucket: Option<String>) {
        let (mut fences, now) = (self.0.lock(), Instant::now());
        fences.retain(|&other_token, (_, expiry_time)| other_token != token && *expiry_time > now);
        fences.extend(bucket.map(|bucket| (token, (bucket, now + FENCE_LIFETIME))));
    }

    /// Fails if `command` would create a fenced bucket, or add an object to it.
    pub fn check_command(&self, command: &Command) -> StoreResult<()> {
        let target_bucket = match command {
            Command::PutObject { name, .. } | Command::CompleteUpload { name, .. } => &name.bucket,
            Command::CreateBucket { bucket, .. } => bucket,
            _ => return Ok(()),
        };
        if self.0.lock().values().any(|(bucket, expiry_time)| bucket == target_bucket && *expiry_time > Instant::now())
        {
            return Err(StoreError::BucketIsFenced(target_bucket.clone()));
        }
        Ok(())
    }
}
