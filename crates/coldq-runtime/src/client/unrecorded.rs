//! Finds a query that has no record.
//!
//! The launch of an attached read does not wait for the PUT of its record, which would add a tenth to a look-up. If its
//! client loses the store at that moment, only the query's scratch and its outcome show it.

use std::time::Duration;

use coldq_protocol::{Outcome, QueryId};
use tokio::time::sleep;

use super::{MAX_TIMEOUT, QueryClient, StoredQuery};
use crate::RuntimeError;
use crate::outcome::read_outcome;
use crate::plan::locate_query_scratch;

/// A cold start, and the first heartbeat of an only worker.
const FIRST_WRITE_AGE: Duration = Duration::from_secs(3);
/// Over twice the longest lease of a heartbeat.
const MAX_SCRATCH_AGE: Duration = Duration::from_secs(40);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl QueryClient {
    /// Returns the record and the outcome of a query. Both are `None` only while the workers of an unrecorded query run.
    pub(super) async fn find_query(
        &self,
        query_id: QueryId,
    ) -> Result<(Option<StoredQuery>, Option<Outcome>), RuntimeError> {
        let read_record = async || match self.read_stored_query(query_id).await {
            Err(RuntimeError::UnknownQuery(_)) => Ok(None),
            stored => stored.map(Some),
        };
        let find_outcome = || read_outcome(&self.platform, &self.deployment, query_id);
        loop {
            let (stored, outcome) = futures::try_join!(read_record(), find_outcome())?;
            let clock = self.platform.synchronize_clock();
            let age = Duration::from_millis(clock.get_unix_ms().abs_diff(query_id.get_created_unix_ms()));
            if stored.is_some() || outcome.is_some() {
                return Ok((stored, outcome));
            } else if age > MAX_TIMEOUT {
                return Err(RuntimeError::UnknownQuery(query_id));
            }
            let objects = self.platform.list_objects(&locate_query_scratch(&self.deployment, query_id, 0)).await?;
            if objects.iter().any(|object| clock.get_time_since(object.modified_unix_ms) < MAX_SCRATCH_AGE) {
                return Ok((None, None));
            } else if age > FIRST_WRITE_AGE {
                // The query may have ended, and deleted its scratch, since the first read.
                let outcome = find_outcome().await?.ok_or(RuntimeError::UnknownQuery(query_id))?;
                return Ok((None, Some(outcome)));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
