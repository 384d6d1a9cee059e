//! Rewrites the blocks that got too few data shards because few nodes were healthy. They take up to four times their size.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Gateway;
use crate::error::{StoreError, StoreResult};
use crate::index::protocol::{BucketState, Command, NarrowBlockPage, Query};
use crate::object::{BlockId, LocatedBlock, ObjectName, Redundancy};
use crate::topology::GroupIndex;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Gateway {
    /// Searches `group` when this node becomes its recoder, which it does after each outage, and then periodically.
    pub(super) async fn recode_periodically(self: Arc<Self>, group: GroupIndex) {
        let (mut due_time, mut retry_interval) = (Instant::now(), HEALTH_CHECK_INTERVAL);
        loop {
            sleep(HEALTH_CHECK_INTERVAL).await;
            if !self.is_recoder(group) {
                (due_time, retry_interval) = (Instant::now(), HEALTH_CHECK_INTERVAL);
            } else if Instant::now() >= due_time {
                retry_interval = match self.recode_group(group).await {
                    Ok(()) => self.upload_timeout,
                    Err(error) => {
                        tracing::info!("the narrow blocks of index group {group} are not all recoded yet: {error}");
                        self.upload_timeout.min(2 * retry_interval)
                    }
                };
                due_time = Instant::now() + retry_interval;
            }
        }
    }

    /// Nodes that disagree about this only repeat work, since the index accepts one replacement of a block.
    fn is_recoder(&self, group: GroupIndex) -> bool {
        self.blocks.is_first_healthy_node(group.into()) && self.blocks.can_write_all_shards()
    }

    /// Continues after a block that fails, and returns the first error.
    async fn recode_group(&self, group: GroupIndex) -> StoreResult<()> {
        let (mut next_start, mut first_result) = (Some(Vec::new()), Ok(()));
        while let Some(start) = next_start {
            let page: NarrowBlockPage = self.index.run_query(group, None, Query::ListNarrowBlocks { start }).await?;
            for (name, located) in page.blocks {
                if !self.is_recoder(group) {
                    return Err(StoreError::Unavailable("the healthy store nodes have changed".to_owned()));
                }
                first_result = first_result.and(self.recode_block(name, located).await);
            }
            next_start = page.next_start;
        }
        first_result
    }

    async fn recode_block(&self, name: ObjectName, located: LocatedBlock) -> StoreResult<()> {
        let (old_id, size) = (located.block.id, located.block.size);
        let (_, memory_bytes) = self.blocks.plan_block(Redundancy::ErasureCoded, size as usize);
        let _permit = self.block_upload_budget.acquire_many(memory_bytes as u32).await;
        let query = Query::GetBucket { bucket: name.bucket.clone() };
        let BucketState { epoch, .. } = self.index.run_query(old_id.group, None, query).await?;
        let data = self.blocks.read_long_range(&located, 0..size).await?;
        let (new_id, stripe_position) = (BlockId::generate(old_id.group, epoch), rand::random::<u32>() as usize);
        let written = self.blocks.clone().write_block(new_id, data, Redundancy::ErasureCoded, stripe_position).await?;
        // From here on the index may refer to the new block, so only its refusal allows deleting it.
        let new_block = written.release_block();
        let command = Command::ReplaceBlock { name, old_id, new_block: new_block.clone() };
        let result = self.index.run_command(old_id.group, None, command).await;
        if result.as_ref().is_err_and(|error| *error != StoreError::OutcomeUnknown) {
            self.blocks.delete_blocks(vec![new_block], Duration::ZERO);
        }
        match result {
            Ok(outcome) => self.blocks.delete_freed_blocks(outcome.freed_blocks),
            // The object was deleted, overwritten or recoded meanwhile.
            Err(StoreError::PreconditionFailed) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
