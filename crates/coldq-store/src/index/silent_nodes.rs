//! The store nodes that have recently been reported as silent.
//!
//! Among 1,000 gateways each would otherwise find a silent node by its own timeout, and every wide query would wait for
//! some of those. A gateway asks the index before it reads or writes a block, so the replies spread the reports. They
//! only change the order in which gateways try nodes, so a false report is harmless.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::topology::NodeIndex;

const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// Bounds the size of the replies.
const MAX_ENTRY_COUNT: usize = 64;

#[derive(Default)]
pub struct SilentNodes(Mutex<Vec<(NodeIndex, Instant)>>);

impl SilentNodes {
    pub fn record_report(&self, nodes: &[NodeIndex]) {
        let (mut expiry_times, now) = (self.0.lock(), Instant::now());
        expiry_times.retain(|(node, expiry_time)| *expiry_time > now && !nodes.contains(node));
        expiry_times.extend(nodes.iter().map(|&node| (node, now + REPORT_LIFETIME)));
        expiry_times.truncate(MAX_ENTRY_COUNT);
    }

    pub fn list_nodes(&self) -> Vec<NodeIndex> {
        let mut expiry_times = self.0.lock();
        expiry_times.retain(|(_, expiry_time)| *expiry_time > Instant::now());
        expiry_times.iter().map(|&(node, _)| node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn report_expires_unless_it_is_repeated() {
        let nodes = SilentNodes::default();
        nodes.record_report(&[3, 4]);
        tokio::time::advance(REPORT_LIFETIME / 2).await;
        nodes.record_report(&[4]);
        assert_eq!(nodes.list_nodes(), [3, 4]);

        tokio::time::advance(REPORT_LIFETIME / 2).await;

        assert_eq!(nodes.list_nodes(), [4]);
    }
}
