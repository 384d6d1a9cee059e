//! Compares the commits that clients have reported with the catalog, which a copy or a restore may have replaced.

use coldq_catalog::{CatalogError, DatasetVersion};
use coldq_protocol::{QueryRecord, WriteOutcome};
use coldq_runtime::{HistoryEntry, HistoryFilter};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Connection, Result};

const MAX_CONCURRENT_VERSION_COUNT: usize = 32;

/// Why a reported commit may be missing from the tables. Each variant has the reported version number.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CommitMismatch {
    #[error(
        "the write was committed as version {0}, but this catalog was restored from an earlier one, or another was \
         copied over it"
    )]
    Replaced(u64),
    #[error("the write was committed as version {0} of one of the histories between which `table recover` has chosen")]
    Recovered(u64),
}

/// Returns false if a version with `created_unix_ms` was created before or after the write.
fn is_created_during_write(created_unix_ms: u64, record: &QueryRecord, outcome: &WriteOutcome) -> bool {
    let &WriteOutcome::Committed { reported_unix_ms: Some(reported_unix_ms), elapsed_ms, .. } = outcome else {
        return true;
    };
    let elapsed_ms = elapsed_ms.unwrap_or(record.deadline_unix_ms.saturating_sub(record.started_unix_ms));
    // The first bound is too late if the client was suspended, and the second if its clock is behind the store's.
    let start_unix_ms = reported_unix_ms.saturating_sub(elapsed_ms).min(record.started_unix_ms);
    (start_unix_ms..=reported_unix_ms).contains(&created_unix_ms)
}

impl Connection {
    /// Returns `None` if the catalog is refused, because the history must stay readable.
    async fn try_load_latest_version(&self) -> Result<Option<DatasetVersion>> {
        match self.get_catalog().load_version(None).await {
            Err(error @ CatalogError::Store(_)) => Err(error.into()),
            version => Ok(version.ok()),
        }
    }

    /// `latest` must have been loaded after `outcome`. An undecodable version contradicts nothing.
    async fn find_commit_mismatch(
        &self,
        latest: Option<&DatasetVersion>,
        record: &QueryRecord,
        outcome: Option<&WriteOutcome>,
    ) -> Result<Option<CommitMismatch>> {
        let Some(outcome @ &WriteOutcome::Committed { dataset_version: Some(number), .. }) = outcome else {
            return Ok(None);
        };
        if latest.is_some_and(|latest| latest.is_ambiguous_number(number)) {
            return Ok(Some(CommitMismatch::Recovered(number)));
        }
        let is_replaced = match self.get_catalog().load_numbered_version(number).await {
            Ok(version) => !is_created_during_write(version.created_unix_ms as u64, record, outcome),
            Err(CatalogError::VersionNotFound(_)) => latest.is_some_and(|latest| number > latest.number),
            Err(error @ CatalogError::Store(_)) => return Err(error.into()),
            Err(_) => false,
        };
        Ok(is_replaced.then_some(CommitMismatch::Replaced(number)))
    }

    /// Replaces each reported commit that the catalog does not confirm, and returns the causes. Commits to other catalogs
    /// stay as reported, since only their owners can read those.
    pub(crate) async fn verify_commits(&self, entries: &mut [HistoryEntry]) -> Result<Vec<CommitMismatch>> {
        let catalog_url = self.format_recorded_url(self.get_catalog_url());
        let has_version = |entry: &HistoryEntry| {
            matches!(entry.write_outcome, Some(WriteOutcome::Committed { dataset_version: Some(_), .. }))
                && entry.record.context.written_catalog_url == catalog_url
        };
        let latest = if entries.iter().any(has_version) { self.try_load_latest_version().await? } else { None };
        let verifications = Vec::from_iter(entries.iter_mut().filter(|entry| has_version(entry)).map(|entry| async {
            let mismatch =
                self.find_commit_mismatch(latest.as_ref(), &entry.record, entry.write_outcome.as_ref()).await?;
            Result::Ok(mismatch.inspect(|cause| entry.write_outcome = Some(WriteOutcome::Unknown(cause.to_string()))))
        }));
        let mismatches: Vec<_> =
            stream::iter(verifications).buffered(MAX_CONCURRENT_VERSION_COUNT).try_collect().await?;
        Ok(mismatches.into_iter().flatten().collect())
    }

    /// Returns the report of a write's client, unless the catalog contradicts it.
    pub(crate) async fn read_verified_write_outcome(&self, record: &QueryRecord) -> Result<Option<WriteOutcome>> {
        let write_outcome = self.queries.read_write_outcome(record).await?;
        let mut entry = HistoryEntry { record: record.clone(), outcome: None, write_outcome, read_error: None };
        self.verify_commits(std::slice::from_mut(&mut entry)).await?;
        Ok(entry.write_outcome)
    }

    /// Returns the number of a version that was replaced after its commit was reported. It reads the whole history.
    pub(crate) async fn find_replaced_version(&self) -> Result<Option<u64>> {
        let mut entries = self.queries.list_history(HistoryFilter::from(usize::MAX)).await?;
        Ok(self.verify_commits(&mut entries).await?.into_iter().find_map(|mismatch| match mismatch {
            CommitMismatch::Replaced(number) => Some(number),
            CommitMismatch::Recovered(_) => None,
        }))
    }
}
