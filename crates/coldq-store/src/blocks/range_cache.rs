//! The ranges that this gateway keeps for its clients, and for its children in the trees of [`crate::index`].
//!
//! Blocks are immutable, so a cached range is never stale.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moka::policy::EvictionPolicy;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::BlockRange;
use crate::error::StoreResult;
use crate::object::BlockId;

/// A small range keeps the checksum chunks around it in memory.
const ENTRY_OVERHEAD_BYTES: u32 = 32 << 10;
const CACHE_BYTES: u64 = 32 << 20;
const BUDGET_BYTES: usize = 48 << 20;
const CACHE_LIFETIME: Duration = Duration::from_secs(10);

type RangeKey = (BlockId, u32, u32);

fn get_range_key(range: BlockRange) -> RangeKey {
    (range.block.id, range.offset, range.size)
}

pub struct RangeCache {
    ranges: moka::future::Cache<RangeKey, Bytes>,
    /// Also counts the evicted ranges that a download still refers to.
    budget: Arc<Semaphore>,
}

impl Default for RangeCache {
    fn default() -> Self {
        let ranges = moka::future::Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .weigher(|_, bytes: &Bytes| bytes.len() as u32 + ENTRY_OVERHEAD_BYTES)
            .max_capacity(CACHE_BYTES)
            .time_to_live(CACHE_LIFETIME);
        Self { ranges: ranges.build(), budget: Arc::new(Semaphore::new(BUDGET_BYTES)) }
    }
}

impl RangeCache {
    /// The caller need not account for the memory of the result.
    pub async fn get_range(&self, range: BlockRange) -> Option<Bytes> {
        self.ranges.get(&get_range_key(range)).await
    }

    /// Concurrent calls for one range share a fetch.
    pub async fn get_or_fetch_range(
        &self,
        range: BlockRange,
        fetch: impl Future<Output = StoreResult<Bytes>>,
    ) -> StoreResult<Bytes> {
        // An error is shared by the waiting calls and is not cached. That also suits bytes that exceed the budget.
        let fetch_within_budget = async {
            let bytes = fetch.await.map_err(Err)?;
            self.ranges.run_pending_tasks().await;
            match self.budget.clone().try_acquire_many_owned(range.size) {
                Ok(permit) => Ok(attach_permit(bytes, permit)),
                Err(_) => Err(Ok(bytes)),
            }
        };
        self.ranges.try_get_with(get_range_key(range), fetch_within_budget).await.or_else(Arc::unwrap_or_clone)
    }
}

/// Returns `bytes` in a form that holds `permit` until the last reference to them is dropped.
pub fn attach_permit(bytes: Bytes, permit: OwnedSemaphorePermit) -> Bytes {
    struct Owner {
        bytes: Bytes,
        _permit: OwnedSemaphorePermit,
    }

    impl AsRef<[u8]> for Owner {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    Bytes::from_owner(Owner { bytes, _permit: permit })
}
