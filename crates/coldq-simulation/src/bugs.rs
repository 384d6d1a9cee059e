//! Deliberate violations of the commit protocol, which show that the simulation's checks notice such bugs.
//!
//! They sit between the runtime and its store client, so the product contains no switch for them.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode};

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum InjectedBug {
    /// Commits without `If-None-Match`, so that the last attempt replaces what some consumers have read.
    UnconditionalCommit,
    /// Takes a 412 for the echo of its own write, and reuses output that was not committed.
    LostCommitTakenAsWon,
    /// Commits a decision without `If-None-Match`, so that workers follow different phases.
    UnconditionalDecision,
    /// Continues with its own proposal after a 412 for a decision.
    LostDecisionTakenAsWon,
    /// Takes a 409 for success, without reading the key.
    ConflictTakenAsWon,
    /// Derives attempt IDs from the payload, so that duplicates overwrite each other's objects.
    AttemptIdFromPayload,
}

#[derive(Debug)]
pub struct BugInjector {
    store: Arc<dyn ObjectStore>,
    bug: InjectedBug,
}

impl BugInjector {
    pub fn new(store: Arc<dyn ObjectStore>, bug: InjectedBug) -> Self {
        Self { store, bug }
    }
}

#[async_trait]
impl ObjectStore for BugInjector {
    async fn put_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError> {
        use InjectedBug::*;
        let is_decision_bug = matches!(self.bug, UnconditionalDecision | LostDecisionTakenAsWon);
        let is_affected = location.key.contains(if is_decision_bug { ".decision." } else { ".commit." });
        let is_unconditional = matches!(self.bug, UnconditionalCommit | UnconditionalDecision) && is_affected;
        let result =
            self.store.put_object(location, chunks, if is_unconditional { PutMode::Overwrite } else { mode }).await;
        match (self.bug, result.as_ref().map_err(|error| error.kind)) {
            (LostCommitTakenAsWon | LostDecisionTakenAsWon, Err(CloudErrorKind::PreconditionFailed)) if is_affected => {
                Ok(String::new())
            }
            (ConflictTakenAsWon, Err(CloudErrorKind::Conflict)) => Ok(String::new()),
            _ => result,
        }
    }

    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        self.store.get_object(location, options).await
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError> {
        self.store.list_page(prefix, start_after, max_key_count).await
    }

    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        self.store.delete_objects(bucket, keys).await
    }
}
