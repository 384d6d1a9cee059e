//! Buckets. Every index group has a record of each bucket, so that no object operation needs a second group.
//!
//! The record in the group of the bucket's root directory is created last and deleted last, and is the one that the
//! bucket operations report. Repeating an interrupted creation or deletion completes it. Otherwise one gateway
//! soon adds the missing records.
//! The first record to be created decides the redundancy, so interrupted and concurrent creations agree on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldq_profile::REGION;
use futures::future::{join_all, try_join_all};
use s3s::dto::*;
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::time::{Instant, sleep};

use super::routing::Route;
use super::s3_format::convert_time;
use super::{Gateway, RequestContext};
use crate::error::{StoreError, StoreResult};
use crate::index::FENCE_RETENTION;
use crate::index::client::IndexClient;
use crate::index::deadline::Deadline;
use crate::index::protocol::{BucketRecord, BucketState, Command, Query, WriteOutcome};
use crate::object::Redundancy;
use crate::topology::GroupIndex;

const COPY_COUNT_HEADER: &str = "x-coldq-copy-count";
/// How long a creation is retried while it overlaps deletions of the bucket.
const CREATION_RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const CREATION_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const COMPLETION_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the group of the bucket's root directory, and the other groups.
fn split_groups(index: &IndexClient, bucket: &str) -> (GroupIndex, Vec<GroupIndex>) {
    let root_group = index.topology.find_group(bucket, "");
    (root_group, (0..index.topology.get_group_count()).filter(|&group| group != root_group).collect())
}

async fn find_bucket(index: &IndexClient, group: GroupIndex, bucket: &str) -> StoreResult<Option<BucketRecord>> {
    match index.run_query::<BucketState>(group, None, Query::GetBucket { bucket: bucket.to_owned() }).await {
        Err(StoreError::NoSuchBucket(_)) => Ok(None),
        result => result.map(|state| Some(state.record)),
    }
}

/// Returns the records of all groups that have one.
async fn fetch_records(index: &IndexClient, bucket: &str) -> StoreResult<Vec<BucketRecord>> {
    let lookups = (0..index.topology.get_group_count()).map(|group| find_bucket(index, group, bucket));
    Ok(try_join_all(lookups).await?.into_iter().flatten().collect())
}

/// Returns the buckets of each group.
async fn list_records(index: &IndexClient) -> StoreResult<Vec<Vec<(String, BucketRecord)>>> {
    try_join_all((0..index.topology.get_group_count()).map(|group| index.run_query(group, None, Query::ListBuckets)))
        .await
}

/// Returns the creation times of the records of each bucket that some groups lack.
async fn list_partial_buckets(index: &IndexClient) -> StoreResult<BTreeMap<String, Vec<u64>>> {
    let mut buckets = BTreeMap::<_, Vec<_>>::new();
    for (bucket, record) in list_records(index).await?.into_iter().flatten() {
        buckets.entry(bucket).or_default().push(record.creation_time_ms);
    }
    buckets.retain(|_, creation_times| creation_times.len() < usize::from(index.topology.get_group_count()));
    Ok(buckets)
}

/// Creates the bucket if it does not exist. An existing or partly created bucket keeps its redundancy, which is an
/// error if it has none and `redundancy` asks for some.
pub async fn create_bucket(index: &IndexClient, bucket: &str, redundancy: Redundancy) -> StoreResult<()> {
    let (deadline, may_have_effect) = (Instant::now() + CREATION_RETRY_TIMEOUT, AtomicBool::new(false));
    let create_in_group = async |group, redundancy| {
        let command = Command::CreateBucket { bucket: bucket.to_owned(), redundancy };
        let result = index.run_command(group, None, command).await;
        may_have_effect.fetch_or(matches!(result, Ok(_) | Err(StoreError::OutcomeUnknown)), Ordering::Relaxed);
        result
    };
    loop {
        match create_bucket_records(index, bucket, redundancy, &create_in_group).await {
            Err(StoreError::BucketIsFenced(_)) if Instant::now() < deadline => sleep(CREATION_RETRY_INTERVAL).await,
            // These errors promise that the request had no effect, but one record suffices for a later completion.
            Err(error @ (StoreError::BucketIsFenced(_) | StoreError::Unavailable(_)))
                if may_have_effect.load(Ordering::Relaxed) =>
            {
                return Err(StoreError::Incomplete(error.to_string()));
            }
            result => return result,
        }
    }
}

/// Fails with `BucketIsFenced` if a deletion overlaps it.
async fn create_bucket_records<F: Future<Output = StoreResult<WriteOutcome>>>(
    index: &IndexClient,
    bucket: &str,
    redundancy: Redundancy,
    create_in_group: impl Fn(GroupIndex, Redundancy) -> F,
) -> StoreResult<()> {
    let (root_group, other_groups) = split_groups(index, bucket);
    let mut record = find_bucket(index, root_group, bucket).await?;
    if let (None, Some(&first_group)) = (record, other_groups.first()) {
        create_in_group(first_group, redundancy).await?;
        record = find_bucket(index, first_group, bucket).await?;
    }
    let stored_redundancy = record.map_or(redundancy, |record| record.redundancy);
    let results = join_all(other_groups.into_iter().map(|group| create_in_group(group, stored_redundancy))).await;
    results.into_iter().try_for_each(|result| result.map(drop))?;
    create_in_group(root_group, stored_redundancy).await?;
    let records = fetch_records(index, bucket).await?;
    if records.len() < usize::from(index.topology.get_group_count()) {
        // A whole deletion may have run between two of the commands, so that no fence refused one.
        return Err(StoreError::BucketIsFenced(bucket.to_owned()));
    }
    let has_single_copy = |record: &BucketRecord| record.redundancy == Redundancy::SingleCopy;
    if redundancy != Redundancy::SingleCopy && records.iter().any(has_single_copy) {
        return Err(StoreError::BucketHasSingleCopy(bucket.to_owned()));
    }
    Ok(())
}

/// Keeps a client that disconnects from interrupting `operation` between two groups.
async fn run_to_completion(operation: impl Future<Output = StoreResult<()>> + Send + 'static) -> S3Result<()> {
    Ok(tokio::spawn(operation).await.map_err(S3Error::internal_error)??)
}

impl Gateway {
    /// Makes a bucket exist whose creation or deletion was interrupted, since its records may have accepted objects.
    pub(super) async fn complete_buckets_periodically(self: Arc<Self>) {
        let mut previous_buckets = BTreeMap::new();
        loop {
            sleep(COMPLETION_INTERVAL).await;
            let has_healthy_predecessor = (0..self.blocks.node_index).any(|node| self.blocks.health.is_healthy(node));
            // On a link that loses large packets, a listing would block this node's health reports.
            if has_healthy_predecessor || !self.get_health().state.is_serving() {
                continue;
            }
            let buckets = list_partial_buckets(&self.index).await.unwrap_or_default();
            // Records that have changed belong to a request that is still running.
            let stalled_buckets = buckets.iter().filter(|&(name, times)| previous_buckets.get(name) == Some(times));
            for (bucket, _) in stalled_buckets {
                if let Err(error) = self.complete_bucket(bucket).await {
                    tracing::info!("some index groups still lack bucket `{bucket}`: {error}");
                }
            }
            previous_buckets = buckets;
        }
    }

    /// Makes one attempt, which the fences of a deletion refuse, also if they have ended since the attempt's start.
    /// A retry would undo that deletion.
    async fn complete_bucket(&self, bucket: &str) -> StoreResult<()> {
        let groups = 0..self.index.topology.get_group_count();
        let start_times =
            try_join_all(groups.map(|group| self.index.run_query(group, None, Query::GetLeaderTime))).await?;
        let Some(record) = fetch_records(&self.index, bucket).await?.pop() else { return Ok(()) };
        let create_in_group = |group, redundancy| {
            let command = Command::CreateBucket { bucket: bucket.to_owned(), redundancy };
            let deadline = Deadline { start_time: start_times[usize::from(group)], timeout: FENCE_RETENTION };
            self.index.run_command_before(group, None, command.into(), Some(deadline))
        };
        create_bucket_records(&self.index, bucket, record.redundancy, create_in_group).await
    }

    async fn get_bucket(&self, bucket: &str) -> StoreResult<BucketRecord> {
        let record = find_bucket(&self.index, self.index.topology.find_group(bucket, ""), bucket).await?;
        record.ok_or_else(|| StoreError::NoSuchBucket(bucket.to_owned()))
    }

    /// Succeeds for an existing bucket, as S3 does in us-east-1.
    pub(super) async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        let redundancy = match request.headers.get(COPY_COUNT_HEADER).map(|value| value.as_bytes()) {
            None => Redundancy::default(),
            Some(b"1") => Redundancy::SingleCopy,
            Some(b"2") => Redundancy::TwoCopies,
            Some(_) => return Err(s3_error!(InvalidArgument, "{COPY_COUNT_HEADER} must be 1 or 2")),
        };
        let (index, bucket) = (self.index.clone(), request.input.bucket.clone());
        run_to_completion(async move { create_bucket(&index, &bucket, redundancy).await }).await?;
        Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{}", request.input.bucket)) }))
    }

    pub(super) async fn delete_bucket(
        self: &Arc<Self>,
        request: S3Request<DeleteBucketInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<DeleteBucketOutput>> {
        let gateway = self.clone();
        run_to_completion(async move { gateway.delete_empty_bucket(&request.input.bucket).await }).await?;
        Ok(S3Response::new(DeleteBucketOutput {}))
    }

    async fn delete_empty_bucket(&self, bucket: &str) -> StoreResult<()> {
        self.get_bucket(bucket).await?;
        // The first check spares a bucket that is in use the fences.
        self.check_bucket_is_empty(bucket).await?;
        let token = rand::random();
        let set_fences = |bucket| {
            let groups = 0..self.index.topology.get_group_count();
            join_all(groups.map(move |group| self.index.set_bucket_fence(group, token, bucket)))
        };
        let delete_and_verify_records = async {
            self.delete_bucket_records(bucket).await?;
            // A new leader has no fence, so a completion may have restored its record, or may be about to.
            set_fences(Some(bucket)).await.into_iter().collect::<StoreResult<()>>()?;
            let records = fetch_records(&self.index, bucket).await?;
            if records.is_empty() { Ok(()) } else { Err(StoreError::OutcomeUnknown) }
        };
        let delete_fenced_bucket = async {
            set_fences(Some(bucket)).await.into_iter().collect::<StoreResult<()>>()?;
            self.check_bucket_is_empty(bucket).await?;
            StoreResult::Ok(delete_and_verify_records.await)
        };
        let result = delete_fenced_bucket.await;
        set_fences(None).await;
        let deletion_result = result?;
        if deletion_result.is_err() {
            // Restores the records that were deleted. Repeating either request also repairs the bucket.
            let _ = self.complete_bucket(bucket).await;
        }
        // Some groups may have aborted their multipart uploads.
        deletion_result.map_err(|_| StoreError::OutcomeUnknown)
    }

    async fn check_bucket_is_empty(&self, bucket: &str) -> StoreResult<()> {
        let has_objects = fetch_records(&self.index, bucket).await?.iter().any(|record| record.object_count > 0);
        if has_objects { Err(StoreError::BucketNotEmpty(bucket.to_owned())) } else { Ok(()) }
    }

    async fn delete_bucket_records(&self, bucket: &str) -> StoreResult<()> {
        let (root_group, other_groups) = split_groups(&self.index, bucket);
        let results = join_all(other_groups.into_iter().map(|group| self.delete_bucket_record(group, bucket))).await;
        results.into_iter().collect::<StoreResult<()>>()?;
        self.delete_bucket_record(root_group, bucket).await
    }

    async fn delete_bucket_record(&self, group: GroupIndex, bucket: &str) -> StoreResult<()> {
        let route = Route { group, charge: None };
        match self.commit_command(route, Command::DeleteBucket { bucket: bucket.to_owned() }).await {
            Ok(_) | Err(StoreError::NoSuchBucket(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.get_bucket(&request.input.bucket).await?;
        Ok(S3Response::new(HeadBucketOutput { bucket_region: Some(REGION.to_owned()), ..Default::default() }))
    }

    pub(super) async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<GetBucketLocationOutput>> {
        self.get_bucket(&request.input.bucket).await?;
        Ok(S3Response::new(GetBucketLocationOutput::default()))
    }

    pub(super) async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<ListBucketsOutput>> {
        let (topology, prefix) = (&self.index.topology, request.input.prefix.unwrap_or_default());
        let mut buckets = Vec::new();
        for (records, group) in list_records(&self.index).await?.into_iter().zip(0..) {
            let is_listed = |name: &str| name.starts_with(&prefix) && topology.find_group(name, "") == group;
            buckets.extend(records.into_iter().filter(|(name, _)| is_listed(name)));
        }
        buckets.sort_by(|left, right| left.0.cmp(&right.0));
        let convert_bucket = |(name, record): (String, BucketRecord)| Bucket {
            name: Some(name),
            creation_date: convert_time(record.creation_time_ms),
            bucket_region: Some(REGION.to_owned()),
        };
        let buckets = Some(buckets.into_iter().map(convert_bucket).collect());
        Ok(S3Response::new(ListBucketsOutput { buckets, ..Default::default() }))
    }
}
