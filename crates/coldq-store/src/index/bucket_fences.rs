//! Refuses new objects in a bucket, and its creation, while it is being deleted.
//!
//! A deletion needs every group, and a group's part of it, which aborts its multipart uploads, cannot be undone. So
//! the gateway first sets a fence at every leader, and checks only then that the bucket is empty. A fence is not
//! replicated, and expires. A leader without one may have accepted a creation, so it refuses the deletion.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::protocol::Command;
use crate::error::{StoreError, StoreResult};
use crate::object::ObjectName;

/// Ends the fence of a gateway that has crashed.
const FENCE_LIFETIME: Duration = Duration::from_secs(10);
/// How long a fence is remembered after its end. No deadline of a command may have a longer timeout.
pub const FENCE_RETENTION: Duration = Duration::from_secs(32);

/// The bucket and the expiry time of each token.
#[derive(Default)]
pub struct BucketFences(Mutex<HashMap<u64, (String, Instant)>>);

impl BucketFences {
    pub fn set_fence(&self, token: u64, bucket: Option<String>) {
        let (mut fences, now) = (self.0.lock(), Instant::now());
        fences.retain(|_, (_, expiry_time)| *expiry_time + FENCE_RETENTION >= now);
        fences.entry(token).and_modify(|(_, expiry_time)| *expiry_time = now);
        fences.extend(bucket.map(|bucket| (token, (bucket, now + FENCE_LIFETIME))));
    }

    fn has_fence_since(&self, target_bucket: &str, start_time: Instant) -> bool {
        self.0.lock().values().any(|(bucket, expiry_time)| bucket == target_bucket && *expiry_time > start_time)
    }

    /// Fails if `command` would create a fenced bucket, add an object to it, or delete a bucket without a fence.
    /// A creation or `PutObject` with the `start_time` of a deadline also fails if a fence has ended since then.
    pub fn check_command(&self, command: &Command, start_time: Option<Instant>) -> StoreResult<()> {
        let now = Instant::now();
        match command {
            Command::PutObject { name: ObjectName { bucket, .. }, .. }
            | Command::CompleteUpload { name: ObjectName { bucket, .. }, .. }
                if self.has_fence_since(bucket, now) =>
            {
                Err(StoreError::BucketIsFenced(bucket.clone()))
            }
            // The bucket may have been created again with another redundancy, which the gateway must check.
            Command::PutObject { name, .. }
                if start_time.is_some_and(|time| self.has_fence_since(&name.bucket, time)) =>
            {
                Err(StoreError::DeadlineExceeded)
            }
            Command::CreateBucket { bucket, .. } if self.has_fence_since(bucket, start_time.unwrap_or(now)) => {
                Err(StoreError::BucketIsFenced(bucket.clone()))
            }
            Command::DeleteBucket { bucket } if !self.has_fence_since(bucket, now) => {
                Err(StoreError::Unavailable(format!("the deletion of bucket `{bucket}` has lost its fence")))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object::Redundancy;

    #[tokio::test(start_paused = true)]
    async fn leader_accepts_either_the_creation_or_the_deletion_of_a_bucket() {
        let (fences, bucket) = (BucketFences::default(), "bucket".to_owned());
        let commands = [
            Command::CreateBucket { bucket: bucket.clone(), redundancy: Redundancy::default() },
            Command::DeleteBucket { bucket: bucket.clone() },
        ];
        let check_commands = || commands.each_ref().map(|command| fences.check_command(command, None).is_ok());
        assert_eq!(check_commands(), [true, false]);

        fences.set_fence(1, Some(bucket));
        assert_eq!(check_commands(), [false, true]);

        tokio::time::advance(FENCE_LIFETIME).await;
        assert_eq!(check_commands(), [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn removed_fence_refuses_only_a_creation_that_started_before_its_removal() {
        let (fences, start_time) = (BucketFences::default(), Instant::now());
        let check_creation = |bucket: &str, start_time| {
            let command = Command::CreateBucket { bucket: bucket.to_owned(), redundancy: Redundancy::default() };
            fences.check_command(&command, start_time).is_ok()
        };
        fences.set_fence(1, Some("deleted".to_owned()));
        tokio::time::advance(Duration::from_millis(1)).await;
        fences.set_fence(1, None);
        assert!(check_creation("deleted", None) && check_creation("deleted", Some(Instant::now())));

        tokio::time::advance(FENCE_RETENTION).await;
        fences.set_fence(2, None);

        assert!(!check_creation("deleted", Some(start_time)) && check_creation("other", Some(start_time)));
    }
}
