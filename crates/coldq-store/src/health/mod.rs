//! Finds store nodes that are down, partly cut off or slow, or whose disk has failed.
//!
//! Each store node keeps its own route to every peer (`peers`), which decides how it reads. It reports what it observes
//! to the leader of one index group, which combines the reports (`assessment`) and replies with the impaired nodes.
//! Those get no new blocks and no workers, and their blocks are moved. All of this is soft state that only affects
//! speed and placement: a wrong assessment loses no data.

mod assessment;
mod disk;
mod peers;
mod slowness;
mod throughput;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

pub use self::assessment::HealthAssessment;
pub use self::peers::{PeerHealth, Route};
pub use self::slowness::{MIN_SLOW_SCORE, SlownessTracker};
pub use self::throughput::ThroughputMeter;
use crate::index::client::IndexClient;
use crate::index::protocol::Query;
use crate::topology::{GroupIndex, GroupMask, NodeIndex};

/// The index group whose leader assesses the reports.
pub const HEALTH_GROUP: GroupIndex = 0;
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the periodic reports to 333 a second at any cluster size.
const REPORT_INTERVAL_PER_NODE: Duration = Duration::from_millis(3);

#[derive(Debug, Serialize, Deserialize)]
pub struct HealthReport {
    pub observer: NodeIndex,
    /// The peers that the observer cannot reach directly.
    pub unreachable_nodes: Vec<NodeIndex>,
    /// The peers with a late ping since the previous report.
    pub late_nodes: Vec<NodeIndex>,
    /// An operation on the observer's own disk was late since the previous report.
    pub is_disk_late: bool,
    pub has_disk_failed: bool,
    /// The index groups whose leader the observer does not find.
    pub unreachable_groups: GroupMask,
}

fn get_report_interval(node_count: usize) -> Duration {
    MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_NODE * node_count as u32)
}

/// Reports periodically, and sooner after a route has changed or the disk was late.
pub async fn report_periodically(health: Arc<PeerHealth>, index: Arc<IndexClient>) {
    loop {
        let report = health.take_report(index.find_unreachable_groups());
        let result = index.run_query(HEALTH_GROUP, None, Query::AssessHealth(Some(report))).await;
        health.set_impaired_nodes(result.ok());
        let delay = MIN_REPORT_INTERVAL / 2;
        sleep(delay).await;
        let _ = timeout(get_report_interval(health.get_node_count()) - delay, health.report_signal.notified()).await;
    }
}
