//! Stores the body of an upload and commits it to the index.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use s3s::{S3Error, S3Result};
use tokio::sync::SemaphorePermit;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use super::bandwidth::{Direction, Pacer, wait_until};
use super::request_body::RequestBody;
use super::routing::Route;
use super::{Gateway, RequestContext};
use crate::blocks::UncommittedBlock;
use crate::error::{StoreError, StoreResult};
use crate::index::FENCE_RETENTION;
use crate::index::deadline::Deadline;
use crate::index::protocol::{BucketState, Command, Query, StoredBody};
use crate::object::{BlockId, Content, EntityTag, INLINE_SIZE_LIMIT, LocatedBlock, ObjectName};
use crate::topology::GroupIndex;

const MAX_CONCURRENT_BLOCK_WRITES: usize = 3;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BLOCK_FILL_TIME: Duration = Duration::from_secs(20);
/// Blocks are verified if their commit takes longer, because the disks of their holders may have been replaced meanwhile.
const MAX_UNVERIFIED_TIME: Duration = Duration::from_secs(2);
/// The time from a verification to its commit. It doubles after each refusal, so that a slow cluster can still commit.
const MIN_COMMIT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_COMMIT_TIMEOUT: Duration = FENCE_RETENTION;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UploadKind {
    Object,
    /// Always stored in blocks, so that completing the upload moves no data.
    Part,
    /// An object that the client does not send, so no bandwidth limit applies.
    CopiedObject,
    CopiedPart,
}

impl Gateway {
    /// Stores `body` and commits the command that `create_command` makes of it. Returns the ETag and the verified
    /// checksum headers.
    pub(super) async fn upload_body(
        &self,
        context: RequestContext,
        kind: UploadKind,
        name: ObjectName,
        mut body: RequestBody,
        create_command: impl FnOnce(ObjectName, StoredBody) -> Command,
    ) -> S3Result<(EntityTag, HeaderMap)> {
        let mut route = self.route_new_key(&name).await?;
        let size = body.size;
        body.deadline = Some(context.start_time + self.upload_timeout);
        let mut pacer = Pacer::create_unlimited(context.start_time);
        if matches!(kind, UploadKind::Object | UploadKind::Part) {
            pacer = self.bandwidth.create_pacer(context.access_key, Direction::Upload, context.start_time);
            self.counters.lock_request_counts(context.access_key.class).bytes_uploaded += size;
        }
        let is_inline = size < INLINE_SIZE_LIMIT && matches!(kind, UploadKind::Object | UploadKind::CopiedObject);
        let (mut inline_bytes, mut blocks, mut _inline_permit) = (Vec::new(), Vec::new(), None);
        let write_time = Instant::now();
        let (end_time, bucket) = if is_inline {
            _inline_permit = self.receive_inline_body(&mut body, &mut inline_bytes).await?;
            (pacer.reserve_bytes(size as usize), None)
        } else {
            let query = Query::GetBucket { bucket: name.bucket.clone() };
            let bucket: BucketState = Box::pin(self.index.run_query(route.group, route.charge.take(), query)).await?;
            let end_time = Box::pin(self.store_blocks(route.group, &bucket, &mut body, pacer, &mut blocks)).await?;
            (end_time, Some(bucket))
        };
        let (digest, checksums) = body.verify_end().await?;
        let create_command = |content| Arc::new(create_command(name.clone(), StoredBody { size, digest, content }));
        let result = match bucket {
            None => {
                let command = create_command(Content::Inline(inline_bytes.into()));
                self.commit_new_key(route, &name, command, None).await.map(drop)
            }
            Some(bucket) => {
                let command = create_command(Content::Blocks(list_locations(&blocks)));
                Box::pin(self.commit_blocks(route.group, &name, command, blocks, write_time, bucket)).await
            }
        };
        drop(_inline_permit);
        wait_until(end_time + context.latency).await;
        result?;
        Ok((EntityTag { digest, part_count: 0 }, checksums))
    }

    /// Commits `command`, which refers to `blocks`. `write_time` and `bucket` precede the write of the first block.
    ///
    /// No node repairs the blocks before the commit. So the leader refuses a command that arrives long after they were
    /// written or verified, which could replace an intact object by an unreadable one.
    async fn commit_blocks(
        &self,
        group: GroupIndex,
        name: &ObjectName,
        command: Arc<Command>,
        blocks: Vec<UncommittedBlock>,
        write_time: Instant,
        bucket: BucketState,
    ) -> StoreResult<()> {
        let locations = list_locations(&blocks);
        let verify_blocks = async || {
            let (local_time, query) = (Instant::now(), Query::GetBucket { bucket: name.bucket.clone() });
            let BucketState { record, leader_time, .. } = self.index.run_query(group, None, query).await?;
            if record.redundancy != bucket.record.redundancy {
                let message = format!("bucket `{}` got another redundancy during the upload", name.bucket);
                return Err(StoreError::Unavailable(message));
            }
            self.blocks.verify_blocks(&locations).await.map(|()| (local_time, leader_time))
        };
        let is_slow = write_time.elapsed() > MAX_UNVERIFIED_TIME;
        let (mut verification_time, mut start_time) =
            if is_slow { verify_blocks().await? } else { (write_time, bucket.leader_time) };
        // From here on the index may refer to the blocks, so only its refusal allows deleting them.
        blocks.into_iter().map(UncommittedBlock::release_block).for_each(drop);
        let commit_with_retries = async {
            let mut timeout = MIN_COMMIT_TIMEOUT;
            loop {
                let (route, deadline) = (Route { group, charge: None }, Deadline { start_time, timeout });
                match self.commit_new_key(route, name, command.clone(), Some(deadline)).await {
                    Err(StoreError::DeadlineExceeded) if timeout < MAX_COMMIT_TIMEOUT => timeout *= 2,
                    result => return result.map(drop),
                }
                (verification_time, start_time) = verify_blocks().await?;
            }
        };
        let result = commit_with_retries.await;
        if result.as_ref().is_err_and(|error| *error != StoreError::OutcomeUnknown) {
            self.blocks.delete_blocks(locations, Duration::ZERO);
        } else if write_time.elapsed() > MAX_UNVERIFIED_TIME {
            self.blocks.start_repairs(&locations);
            if verification_time.elapsed() > MAX_UNVERIFIED_TIME {
                self.blocks.verify_blocks(&locations).await.map_err(|_| StoreError::OutcomeUnknown)?;
            }
        }
        result
    }

    /// Fills `buffer` with the whole body. A client that stalls gives its permit back until the rest has arrived, so
    /// that it cannot block other clients.
    async fn receive_inline_body(
        &self,
        body: &mut RequestBody,
        buffer: &mut Vec<u8>,
    ) -> S3Result<Option<SemaphorePermit<'_>>> {
        let size = body.size as usize;
        let permit = self.inline_upload_budget.acquire_many(size as u32).await.ok();
        buffer.reserve_exact(size);
        if let Ok(result) = timeout(STALL_CHECK_INTERVAL, body.receive_to_end(buffer)).await {
            return result.map(|()| permit);
        }
        buffer.shrink_to_fit();
        drop(permit);
        body.receive_to_end(buffer).await?;
        Ok(self.inline_upload_budget.acquire_many(size as u32).await.ok())
    }

    /// Cuts the body into blocks and stripes them over the nodes. Returns when the transfer ends at the permitted rate.
    async fn store_blocks(
        &self,
        group: GroupIndex,
        BucketState { record, epoch, .. }: &BucketState,
        body: &mut RequestBody,
        mut pacer: Pacer,
        blocks: &mut Vec<UncommittedBlock>,
    ) -> S3Result<Instant> {
        // Dropping a handle detaches its task, whose result then deletes the block.
        let mut writes: VecDeque<JoinHandle<StoreResult<UncommittedBlock>>> = VecDeque::new();
        let mut stripe_position = rand::random::<u32>() as usize;
        let (mut remaining_size, mut end_time) = (body.size, pacer.reserve_bytes(0));
        while remaining_size > 0 {
            if writes.len() == MAX_CONCURRENT_BLOCK_WRITES
                && let Some(write) = writes.pop_front()
            {
                blocks.push(write.await.map_err(S3Error::internal_error)??);
            }
            wait_until(end_time).await;
            body.wait_for_data().await?;
            let (block_size, memory_bytes) = self.blocks.plan_block(record.redundancy, remaining_size as usize);
            let permit = self.block_upload_budget.clone().acquire_many_owned(memory_bytes as u32).await;
            let data = self.receive_block(body, block_size).await?;
            remaining_size -= data.len() as u64;
            end_time = pacer.reserve_bytes(data.len());
            stripe_position += 1;
            let id = BlockId::generate(group, *epoch);
            let write = self.blocks.clone().write_block(id, data, record.redundancy, stripe_position);
            writes.push_back(tokio::spawn(async move { (write.await, permit).0 }));
        }
        for write in writes {
            blocks.push(write.await.map_err(S3Error::internal_error)??);
        }
        Ok(end_time)
    }

    /// Returns a shorter block if the client stalls while memory is scarce, so that it holds none while it is paused.
    async fn receive_block(&self, body: &mut RequestBody, block_size: usize) -> S3Result<Bytes> {
        let start_time = Instant::now();
        let mut buffer = Vec::with_capacity(block_size);
        loop {
            if let Ok(result) = timeout(STALL_CHECK_INTERVAL, body.fill_buffer(&mut buffer, block_size)).await {
                return result.map(|()| buffer.into());
            }
            let is_memory_scarce = self.block_upload_budget.available_permits() < block_size;
            if is_memory_scarce || start_time.elapsed() > MAX_BLOCK_FILL_TIME {
                return Ok(buffer.into());
            }
        }
    }
}

fn list_locations(blocks: &[UncommittedBlock]) -> Vec<LocatedBlock> {
    blocks.iter().map(|block| block.get_location().clone()).collect()
}
