//! Decides when a leader starts a new epoch, so that one wrong clock neither hastens nor stops garbage collection.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use coldq_profile::get_unix_ms;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use tokio::time::Instant;

use super::protocol::Command;
use super::raft_network::STATUS_TIMEOUT;
use super::replica::Replica;
use super::rows::ReadRows;

/// An incomplete multipart upload is aborted after this many upload timeouts: a day, by default.
const MULTIPART_LIFETIME_IN_TIMEOUTS: u64 = 96;
/// A peer's clock that is ahead by at most this much confirms the local clock.
const CLOCK_TOLERANCE_MS: u64 = 1000;

pub struct EpochTimer {
    upload_timeout: Duration,
    epoch: u32,
    /// When this replica first saw `epoch`. Its number may lie in the future, if a wrong clock chose it.
    observation_time: Instant,
}

impl EpochTimer {
    pub fn new(upload_timeout_seconds: u32) -> Self {
        let upload_timeout = Duration::from_secs(upload_timeout_seconds.into());
        Self { upload_timeout, epoch: 0, observation_time: Instant::now() }
    }

    /// Followers call this too, so that a change of the leader does not restart the timer.
    pub async fn observe_epoch(&mut self, replica: &Replica) -> anyhow::Result<()> {
        let epoch = replica.state_machine.get_view().await.read_epochs()?.current;
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.observation_time = Instant::now();
        }
        Ok(())
    }

    pub async fn advance_epoch_if_due(&self, replica: &Replica) -> anyhow::Result<()> {
        let upload_timeout_ms = self.upload_timeout.as_millis() as u64;
        let is_due = |time_ms: u64| {
            time_ms >= (u64::from(self.epoch) + 1) * 1000 + upload_timeout_ms
                || self.observation_time.elapsed() > self.upload_timeout + Duration::from_secs(1)
        };
        if self.epoch == 0 || !is_due(get_unix_ms()) {
            return Ok(());
        }
        let quorum_time_ms = fetch_quorum_time_ms(replica).await?;
        if is_due(quorum_time_ms) {
            // The command measures ages by this node's clock.
            let clock_error_ms = get_unix_ms().saturating_sub(quorum_time_ms);
            let max_upload_age_ms = MULTIPART_LIFETIME_IN_TIMEOUTS * upload_timeout_ms + clock_error_ms;
            // The store nodes find the blocks of the aborted uploads when they next reconcile their inventories.
            replica.propose_command(Arc::new(Command::AdvanceEpoch { max_upload_age_ms }), None, None).await?;
        }
        Ok(())
    }
}

/// Yields the Unix times of the peers that reply, in the order of their replies.
fn fetch_peer_times_ms(replica: &Replica) -> impl Stream<Item = u64> + Unpin {
    let peers = replica.list_peers().into_iter();
    let replies = FuturesUnordered::from_iter(peers.map(|node| replica.network.fetch_status(node, STATUS_TIMEOUT)));
    replies.filter_map(|reply| std::future::ready(reply.ok().map(|status| status.time_ms)))
}

/// Returns the creation time of a multipart upload: the local time, unless all peers that reply are ahead of it.
pub async fn fetch_upload_creation_time_ms(replica: &Replica) -> u64 {
    let (mut peer_times_ms, mut later_times_ms) = (fetch_peer_times_ms(replica), Vec::new());
    while let Some(time_ms) = peer_times_ms.next().await {
        if time_ms <= get_unix_ms() + CLOCK_TOLERANCE_MS {
            return get_unix_ms();
        }
        later_times_ms.push(time_ms);
    }
    later_times_ms.into_iter().min().unwrap_or_else(get_unix_ms)
}

/// Returns the latest Unix time that the clocks of a quorum have reached.
async fn fetch_quorum_time_ms(replica: &Replica) -> anyhow::Result<u64> {
    let mut times_ms: Vec<u64> = fetch_peer_times_ms(replica).collect().await;
    times_ms.push(get_unix_ms());
    times_ms.sort_unstable();
    times_ms.into_iter().nth_back(replica.nodes.len() / 2).context("too few replicas have reported their time")
}
