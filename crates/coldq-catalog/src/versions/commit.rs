//! Commits dataset versions.
//!
//! Invariant: version `n` is created once, with `If-None-Match: *`, by a writer that started from version `n - 1` and
//! has stored every manifest that it names. So no writer loses another's tables, and a version never changes.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, Creation, CreationState, PutMode, draw_system_random};
use futures::future::{join, join_all};
use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout};

use crate::versions::ancestry::compute_record_hash;
use crate::versions::latest_version::ListingState;
use crate::versions::reservations::{ReservationWait, Reservations};
use crate::versions::version_format::{FORMAT_VERSION, encode_version};
use crate::{Catalog, CatalogError, DatasetVersion, Deadline, Result};

/// Bounds an update whose caller has no deadline.
const DEFAULT_UPDATE_TIMEOUT: Duration = Duration::from_secs(120);
/// For the requests after a commit that affect only speed.
pub(super) const OPTIONAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// One head would do. With more, a backup that runs beside commits copies some before they are deleted.
const RETAINED_HEAD_COUNT: u64 = 8;
/// About the duration of one attempt. The limit of the random delay doubles with each conflict.
const INITIAL_BACKOFF: Duration = Duration::from_millis(200);
/// A higher limit saves requests, but leaves the catalog idle between commits: see journal/commit-backoff.md.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Leaves time for about twice as many further attempts.
const BACKOFFS_PER_TIMEOUT: u32 = 8;
/// An update that has lost this many attempts reserves the next. Most writers of a short burst need none.
const RESERVATION_CONFLICT_COUNT: u32 = 3;

fn choose_backoff(earlier_conflict_count: u32, deadline: &Deadline) -> Duration {
    let remaining_time = deadline.timeout.saturating_sub(deadline.start_time.elapsed());
    let limit = INITIAL_BACKOFF.saturating_mul(2_u32.saturating_pow(earlier_conflict_count));
    limit.min(MAX_BACKOFF).min(remaining_time / BACKOFFS_PER_TIMEOUT).mul_f64(draw_system_random())
}

impl Catalog {
    pub(super) fn get_update_deadline(&self) -> Deadline {
        let create_default =
            || Deadline { interrupt: self.interrupt.clone(), ..Deadline::from_timeout(DEFAULT_UPDATE_TIMEOUT) };
        self.deadline.clone().unwrap_or_else(create_default)
    }

    /// Commits the result of `edit_version` as the successor of `base`, and returns its number. If another writer comes
    /// first, the latest version is edited instead. If `edit_version` returns `None`, nothing is committed.
    ///
    /// After any error but [`CatalogError::CommitUnknown`], nothing is committed.
    pub async fn update_version<E: From<CatalogError>, F: Future<Output = Result<Option<DatasetVersion>, E>>>(
        &self,
        base: DatasetVersion,
        edit_version: impl Fn(DatasetVersion) -> F,
    ) -> Result<Option<u64>, E> {
        let (deadline, mut reservations) = (self.get_update_deadline(), Reservations::default());
        if let Some(private) = &self.private_version {
            return Ok(deadline.run_step(edit_version(base)).await?.map(|version| private.replace_version(version)));
        }
        let result = Box::pin(self.repeat_update(base, edit_version, &deadline, &mut reservations)).await;
        reservations.release_reservations(self).await;
        result
    }

    async fn repeat_update<E: From<CatalogError>, F: Future<Output = Result<Option<DatasetVersion>, E>>>(
        &self,
        mut base: DatasetVersion,
        edit_version: impl Fn(DatasetVersion) -> F,
        deadline: &Deadline,
        reservations: &mut Reservations,
    ) -> Result<Option<u64>, E> {
        let (mut wait, mut start_time) = (ReservationWait::new(deadline), Instant::now());
        let (mut retry_count, mut conflict_count) = (0, 0);
        loop {
            let (number, can_wait) = (base.number + 1, !self.has_reservation && !reservations.is_held());
            let mut is_postponed = can_wait && wait.is_reserved(&base);
            if !is_postponed {
                match deadline.run_step(edit_version(base.clone())).await {
                    Ok(None) => return Ok(None),
                    Ok(Some(version)) => {
                        wait.record_edit(&base, &version);
                        is_postponed = can_wait && wait.is_reserved(&base);
                        if !is_postponed && Box::pin(self.commit_version(&base, version, deadline)).await?.is_some() {
                            return Ok(Some(number));
                        }
                    }
                    Err(error) => {
                        // The objects that the edit reads may have expired with `base`.
                        if !deadline.run_step(self.is_expired(base.number)).await.unwrap_or(false) {
                            return Err(error);
                        }
                    }
                }
            }
            conflict_count += u32::from(!is_postponed);
            let attempt_duration = start_time.elapsed();
            let reload = async {
                sleep(choose_backoff(retry_count, deadline)).await;
                if conflict_count >= RESERVATION_CONFLICT_COUNT {
                    reservations.reserve_attempt(self, None, attempt_duration).await;
                }
                start_time = Instant::now();
                self.load_latest_version().await
            };
            base = deadline.run_step(reload).await?;
            retry_count += 1;
            if base.number < number && !is_postponed {
                let cause = format!("`{}` exists, but the store does not list it", self.locate_version(number));
                return Err(CatalogError::CommitFailed { number, cause }.into());
            }
        }
    }

    /// Commits a copy of the latest version, which is `base` unless another writer comes first, and returns its number.
    pub(super) async fn commit_unchanged_version(&self, base: DatasetVersion) -> Result<u64> {
        let number = self.update_version(base, async |version| Ok::<_, CatalogError>(Some(version))).await?;
        Ok(number.expect("the edit returns a version"))
    }

    /// Commits the contents of `version` as the successor of `base`. Returns `None` if another writer came first.
    pub(super) async fn commit_version(
        &self,
        base: &DatasetVersion,
        mut version: DatasetVersion,
        deadline: &Deadline,
    ) -> Result<Option<DatasetVersion>> {
        let number = base.number + 1;
        // MinIO drops an empty segment from the key of a PUT, but not from the prefix of a LIST.
        if number == 1 && self.root.key.split_terminator('/').any(str::is_empty) {
            let cause = format!("`{}` has a doubled slash; remove it from COLDQ_URL", self.root);
            return Err(CatalogError::CommitFailed { number, cause });
        }
        version.check_fields_are_known()?;
        version.stored_partitions.retain(|name, _| version.materializations.contains_key(name));
        let first_retained_number = deadline.run_step(self.find_first_retained_number(base)).await?;
        version.first_retained_number = version.first_retained_number.max(first_retained_number);
        (version.number, version.format) = (number, FORMAT_VERSION);
        version.created_unix_ms = chrono::Utc::now().timestamp_millis();
        (version.author, version.statement) = (self.author.clone(), self.statement.clone());
        version.installation_url = self.installation_url.clone();
        version.ancestry.ancestor_hashes = base.ancestry.list_successor_ancestors(base.number);
        version.listing_state =
            ListingState { ancestor_etag_hash: base.listing_state.current_etag_hash, ..ListingState::default() };
        let body = encode_version(&version, &self.root)?;
        version.ancestry.hash = compute_record_hash(&body);

        deadline.check_can_continue()?;
        let (location, chunks, mut state) = (self.locate_version(number), [body.clone()], CreationState::default());
        let creation = state.create_with_retries(&*self.store, &location, &chunks, None, |error, state| {
            state.may_be_stored || error.is_store_full() && deadline.check_can_continue().is_ok()
        });
        match deadline.run_final_step(creation).await {
            Some(Ok(Creation::Found(stored))) if stored.body != body => return Ok(None),
            Some(Ok(_)) => {}
            Some(Err(_)) | None => {
                let describe_error = |error: CloudError| error.reject_if_store_full().message;
                let cause = state.last_error.map_or_else(|| "no response".to_owned(), describe_error);
                return Err(if state.may_be_stored {
                    CatalogError::CommitUnknown { number, cause }
                } else {
                    CatalogError::CommitFailed { number, cause }
                });
            }
        }
        // Later loads are compared with the log, and decoding normalizes a record.
        if let Some(log) = self.read_log.as_ref().filter(|log| !log.is_empty())
            && let Ok(stored) = self.decode_version(&location, &body)
        {
            log.record_commit(&self.root, base, &stored);
        }
        let is_conversion = base.number > 0 && base.has_earlier_format();
        let barrier = join_all(is_conversion.then(|| self.store_release_barrier(number)));
        deadline.run_final_step(join(self.store_record_copies(base, &version, body), barrier)).await;
        Ok(Some(version))
    }

    /// Stores the head and the `latest` copy of `version`, and deletes old heads and reservations. The commit stands if that fails.
    async fn store_record_copies(&self, base: &DatasetVersion, version: &DatasetVersion, body: Bytes) {
        let (head, copy) = (self.locate_head(version.number, version.ancestry.hash), self.locate_latest_copy());
        let old_heads =
            base.listing_state.heads.iter().filter(|(number, _)| number + RETAINED_HEAD_COUNT <= version.number);
        let mut old_keys = old_heads.map(|&(number, hash)| self.locate_head(number, hash).key).collect_vec();
        let old_reservations = base.listing_state.reservations.iter().filter(|reservation| reservation.is_expired);
        old_keys.extend(old_reservations.map(|reservation| reservation.key.clone()));
        // Until a recovery ends, the old copy may be the only sign of a history without hashes.
        let store_copy = async {
            if !version.is_superseded_history {
                self.store.put_object(&copy, vec![body.clone()], PutMode::Overwrite).await.ok();
            }
        };
        let _ = futures::join!(
            self.store.put_object(&head, vec![body.clone()], PutMode::Overwrite),
            timeout(OPTIONAL_REQUEST_TIMEOUT, store_copy),
            timeout(OPTIONAL_REQUEST_TIMEOUT, self.store.delete_all_objects(&self.root.bucket, &old_keys)),
        );
    }
}
