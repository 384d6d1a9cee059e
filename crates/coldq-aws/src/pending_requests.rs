//! The store requests that have not returned, including their retries. They show what a stalled process waits for.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ObjectLocation;

#[derive(Debug, Default)]
pub struct PendingRequests {
    started_count: AtomicU64,
    /// The operation, its target and its start, in the order of the starts.
    requests: Mutex<BTreeMap<u64, (&'static str, ObjectLocation, Instant)>>,
}

/// The request is pending until this is dropped.
pub(crate) struct PendingGuard<'a> {
    pending: &'a PendingRequests,
    request_index: u64,
}

impl PendingRequests {
    pub(crate) fn register_request(&self, operation: &'static str, location: &ObjectLocation) -> PendingGuard<'_> {
        let request_index = self.started_count.fetch_add(1, Ordering::Relaxed);
        self.requests.lock().insert(request_index, (operation, location.clone(), Instant::now()));
        PendingGuard { pending: self, request_index }
    }

    /// Returns the description and the age of the oldest request.
    pub fn find_oldest_request(&self) -> Option<(String, Duration)> {
        let requests = self.requests.lock();
        let (operation, location, started_at) = requests.values().next()?;
        Some((format!("{operation} {location}"), started_at.elapsed()))
    }
}

impl Drop for PendingGuard<'_> {
    fn drop(&mut self) {
        self.pending.requests.lock().remove(&self.request_index);
    }
}
