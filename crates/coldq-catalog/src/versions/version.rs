//! A dataset version, and the catalog that stores a history of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldq_aws::{ObjectLocation, ObjectStore};
use tokio_util::sync::CancellationToken;

use crate::versions::ancestry::Ancestry;
use crate::versions::latest_version::ListingState;
use crate::versions::version_format::FORMAT_VERSION;
use crate::{CatalogError, Deadline, Materialization, PrivateVersion, ReadLog, Result, StoredPartitions, TableRecord};

pub(crate) const CONCURRENT_VERSION_COUNT: usize = 16;
/// Every query reads the latest version's statement.
const MAX_STATEMENT_BYTES: usize = 4096;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct DatasetVersion {
    /// Version 0 is the empty dataset, and is not stored.
    pub number: u64,
    pub created_unix_ms: i64,
    /// A label, not an identity. Like `statement`, it is empty before format 4.
    pub author: String,
    pub statement: String,
    /// The `COLDQ_URL` of the client that committed it, if that is not the catalog's own URL. A copy has none.
    pub(crate) installation_url: Option<ObjectLocation>,
    /// The last version that was committed at another URL, from which the catalog was copied, or 0.
    pub(crate) last_copied_number: u64,
    /// The tables, in lowercase, that were restored in a copy that has not listed them yet.
    pub(crate) copied_table_names: BTreeSet<String>,
    /// The format of the stored record.
    pub(crate) format: u32,
    pub(crate) ancestry: Ancestry,
    pub(crate) listing_state: ListingState,
    /// See [`Catalog::find_first_retained_number`].
    pub(crate) first_retained_number: u64,
    /// True if [`Catalog::recover_history`] committed it to preserve a history that the user did not choose.
    pub(crate) is_superseded_history: bool,
    /// The ranges of numbers that several histories had before a recovery: each start, by its exclusive end.
    pub(crate) ambiguous_ranges: BTreeMap<u64, u64>,
    /// True if the stored record has fields of a later release, which a successor would lose.
    pub(crate) has_unknown_fields: bool,
    /// See [`Self::get_listing_number`]. The names are in lowercase.
    pub(crate) listing_numbers: BTreeMap<String, u64>,
    pub tables: BTreeMap<String, Arc<TableRecord>>,
    /// The defining statements, by name in lowercase.
    pub views: BTreeMap<String, String>,
    pub macros: BTreeMap<String, String>,
    /// For those of `views` that are materialized.
    pub materializations: BTreeMap<String, Materialization>,
    /// For some of `materializations`. They change no answer, so transactions neither conflict with nor change them.
    pub stored_partitions: BTreeMap<String, Arc<StoredPartitions>>,
}

/// Table names match without regard to case.
impl DatasetVersion {
    pub fn find_table(&self, name: &str) -> Option<&Arc<TableRecord>> {
        self.tables.iter().find_map(|(existing, table)| existing.eq_ignore_ascii_case(name).then_some(table))
    }

    pub fn find_table_mut(&mut self, name: &str) -> Option<&mut Arc<TableRecord>> {
        self.tables.iter_mut().find_map(|(existing, table)| existing.eq_ignore_ascii_case(name).then_some(table))
    }

    pub fn remove_table(&mut self, name: &str) {
        self.tables.retain(|existing, _| !existing.eq_ignore_ascii_case(name));
    }

    pub fn insert_table(&mut self, name: &str, table: Arc<TableRecord>) {
        self.remove_table(name);
        self.tables.insert(name.to_owned(), table);
    }

    /// Returns the last version that committed a listing of table `name`, or 0. The table's record does not show that:
    /// a newer listing may leave it unchanged, while a concurrent older one differs.
    pub(crate) fn get_listing_number(&self, name: &str) -> u64 {
        self.listing_numbers.get(&name.to_ascii_lowercase()).copied().unwrap_or(0)
    }

    /// Call it in the edit of [`Catalog::update_version`].
    pub(crate) fn record_listing(&mut self, name: &str) {
        self.listing_numbers.insert(name.to_ascii_lowercase(), self.number + 1);
        self.copied_table_names.remove(&name.to_ascii_lowercase());
    }

    /// Returns true if a commit with `number` may belong to a history that a recovery did not continue.
    pub fn is_ambiguous_number(&self, number: u64) -> bool {
        self.ambiguous_ranges.iter().any(|(&end, &start)| (start..end).contains(&number))
    }

    /// If true, the record names no ancestor.
    pub(crate) fn has_earlier_format(&self) -> bool {
        self.format < FORMAT_VERSION
    }

    /// Fails if this program would drop a field of the record, or overlook files that the field names.
    pub(crate) fn check_fields_are_known(&self) -> Result<()> {
        if self.has_unknown_fields {
            return Err(CatalogError::UnknownFields(self.number));
        }
        Ok(())
    }
}

#[derive(Debug, Clone)]
pub struct Catalog {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) root: ObjectLocation,
    /// This client's `COLDQ_URL`, if that is not the catalog's own URL.
    pub(crate) installation_url: Option<ObjectLocation>,
    pub(super) deadline: Option<Deadline>,
    pub(super) author: String,
    pub(super) statement: String,
    pub(super) private_version: Option<Arc<PrivateVersion>>,
    pub(super) read_log: Option<Arc<ReadLog>>,
    /// Applies if there is no `deadline`.
    pub(super) interrupt: CancellationToken,
    pub(super) has_reservation: bool,
}

impl Catalog {
    pub fn new(store: Arc<dyn ObjectStore>, coldq_url: &ObjectLocation) -> Self {
        Self {
            store,
            root: coldq_url.join("catalog/"),
            installation_url: None,
            deadline: None,
            author: String::new(),
            statement: String::new(),
            private_version: None,
            read_log: None,
            interrupt: CancellationToken::new(),
            has_reservation: false,
        }
    }

    /// Returns a catalog whose `load_version`, `update_version` and [`crate::add_tables`] obey `deadline`.
    pub fn with_deadline(self, deadline: Deadline) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    /// Like [`Self::with_deadline`], for a command without a timeout.
    pub fn with_interrupt(self, interrupt: CancellationToken) -> Self {
        Self { interrupt, ..self }
    }

    /// With `has_reservation`, the caller holds [`crate::Reservations`], so its commits do not wait for those of others.
    pub fn with_reservation(self, has_reservation: bool) -> Self {
        Self { has_reservation, ..self }
    }

    /// Returns a catalog that applies its commits to `read_log`.
    pub fn with_read_log(self, read_log: Option<Arc<ReadLog>>) -> Self {
        Self { read_log, ..self }
    }

    /// Returns the catalog as a client sees it whose queries and results are under `coldq_url`.
    pub fn with_installation(self, coldq_url: &ObjectLocation) -> Self {
        let installation_url = (coldq_url.join("catalog/") != self.root).then(|| coldq_url.join(""));
        Self { installation_url, ..self }
    }

    /// Returns a catalog that stores `author` and the start of `statement` in each version that it commits.
    pub fn with_provenance(self, author: &str, statement: &str) -> Self {
        let (start, rest) = statement.split_at(statement.floor_char_boundary(MAX_STATEMENT_BYTES));
        let ellipsis = if rest.is_empty() { "" } else { "..." };
        Self { author: author.to_owned(), statement: format!("{start}{ellipsis}"), ..self }
    }

    /// Returns this catalog's root, and that of the catalog at the client's `COLDQ_URL` if it is another.
    pub(crate) fn iterate_managed_roots(&self) -> impl Iterator<Item = ObjectLocation> {
        std::iter::once(self.root.clone()).chain(self.installation_url.as_ref().map(|url| url.join("catalog/")))
    }

    pub fn get_root(&self) -> &ObjectLocation {
        &self.root
    }

    /// Like [`Deadline::run_step`] if the catalog has a deadline.
    pub(crate) async fn run_step<T, E: From<CatalogError>>(
        &self,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        match &self.deadline {
            Some(deadline) => deadline.run_step(step).await,
            None => {
                self.interrupt.run_until_cancelled(step).await.unwrap_or_else(|| Err(CatalogError::Interrupted.into()))
            }
        }
    }
}
