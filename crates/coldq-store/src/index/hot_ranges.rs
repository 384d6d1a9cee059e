//! Arranges the gateways that read a hot range in a tree.
//!
//! Every GET passes the leader of its key's group, so the leader sees that a range is hot, and its reply tells each
//! gateway its ancestors at no cost in messages. A gateway fetches the range from its parent, keeps it for a few
//! seconds and serves its children. The tree is only a hint: a new leader starts another.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::object::BlockId;
use crate::topology::NodeIndex;

/// Eight analysts who scan the same file at once do not make it hot.
const MAX_COLD_READ_COUNT: u32 = 8;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// 1,000 gateways are six levels deep.
const CHILD_COUNT: usize = 3;

struct RangeReaders {
    read_count: u32,
    last_read_time: Instant,
    /// The tree in breadth-first order. The first `CHILD_COUNT` read from the holders of the blocks.
    gateways: Vec<NodeIndex>,
}

/// The recent reads, by the first block and the range within the object.
#[derive(Default)]
pub struct ReadTracker(Mutex<HashMap<(BlockId, Range<u64>), RangeReaders>>);

impl ReadTracker {
    /// Counts a read. If the range is hot, returns the ancestors of `gateway`, nearest first.
    pub fn record_read(&self, first_block: BlockId, range: Range<u64>, gateway: NodeIndex) -> Option<Vec<NodeIndex>> {
        let now = Instant::now();
        let create_readers = || RangeReaders { read_count: 0, last_read_time: now, gateways: Vec::new() };
        let mut ranges = self.0.lock();
        if ranges.len() == ranges.capacity() {
            ranges.retain(|_, readers| now - readers.last_read_time < IDLE_TIMEOUT);
            let range_count = ranges.len();
            ranges.reserve(range_count);
        }
        let readers = ranges.entry((first_block, range)).or_insert_with(create_readers);
        if now - readers.last_read_time >= IDLE_TIMEOUT {
            *readers = create_readers();
        }
        readers.last_read_time = now;
        readers.read_count = readers.read_count.saturating_add(1);
        if readers.read_count <= MAX_COLD_READ_COUNT {
            return None;
        }
        let position = readers.gateways.iter().position(|&node| node == gateway).unwrap_or_else(|| {
            readers.gateways.push(gateway);
            readers.gateways.len() - 1
        });
        let positions = std::iter::successors(Some(position), |position| (position / CHILD_COUNT).checked_sub(1));
        Some(positions.skip(1).map(|position| readers.gateways[position]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hot_range_is_served_by_a_shallow_tree_until_it_is_idle() {
        let (tracker, block_id) = (ReadTracker::default(), BlockId::generate(0, 1));
        let mut child_counts = HashMap::new();

        let replies: Vec<_> = (0..1000).map(|gateway| tracker.record_read(block_id, 0..100, gateway)).collect();

        assert_eq!(replies.iter().filter(|reply| reply.is_none()).count(), MAX_COLD_READ_COUNT as usize);
        for ancestors in replies.into_iter().flatten() {
            assert!(ancestors.len() <= 5, "ancestors={ancestors:?}");
            *child_counts.entry(ancestors.first().copied()).or_insert(0) += 1;
        }
        assert_eq!(child_counts.values().max(), Some(&CHILD_COUNT));
        assert_eq!(tracker.record_read(block_id, 100..200, 0), None);
        tokio::time::advance(IDLE_TIMEOUT).await;
        assert_eq!(tracker.record_read(block_id, 0..100, 0), None);
    }
}
