//! Finds out that a task which reads an exchange is late because its worker is slow. Such a task cannot be split, so the
//! worker reports a stall, and its parent replaces it.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::failure_detector::compute_congestion_margin;
use crate::plan::TaskId;
use crate::platform::find_median;
use crate::worker::context::Worker;
use crate::worker_census::list_commits;

/// A task lags once it has taken this multiple of the time of the median task, and at least the minimum.
const LAG_FACTOR: f64 = 1.5;
const MIN_LAG_DURATION: Duration = Duration::from_secs(1);
/// A replacement gets this much longer, because its peers read much of their input before the last of it was committed.
const REPLACEMENT_MARGIN: Duration = Duration::from_secs(1);
/// A shorter sample of the utilization mostly shows the latency of single requests.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// A task that gets this fraction of a CPU or of a link is larger than its peers, and a backup would be no faster.
const MIN_HEALTHY_UTILIZATION: f64 = 0.4;
/// A task that lags on this many workers in a row is slow by itself.
const MAX_LAGGING_GENERATION: u32 = 2;
/// For a task without peers, in samples of [`MIN_LAG_DURATION`]. It gets one backup, since all links may be slow.
const SLOW_SAMPLE_COUNT: u32 = 3;

impl Worker {
    /// Runs beside the attempts at the worker's own `task`.
    pub(super) async fn watch_exchange_lag(&self, task: TaskId) -> Infallible {
        let (stage, start_unix_ms) = (self.query.plan.get_stage(task.stage_index), self.query.platform.get_unix_ms());
        if stage.inputs.is_empty() || self.can_split(task) || self.generation >= MAX_LAGGING_GENERATION {
            return pending().await;
        }
        if stage.task_count == 1 {
            if self.generation == 0 {
                self.wait_for_slow_downloads(task).await;
                self.running_attempts.mark_lagging(task);
            }
            return pending().await;
        }
        let watch_ready_task = async {
            self.wait_for_producers(task).await;
            self.wait_for_exchange_lag(task, start_unix_ms).await;
        };
        // On a slow link, the polls for the last producers wait behind the downloads.
        let watch_slow_link = async {
            let pending_requests = &self.query.platform.request_meter.pending_requests;
            while pending_requests.find_oldest_request().is_none_or(|(_, age)| age < MIN_LAG_DURATION) {
                sleep(MIN_LAG_DURATION).await;
            }
            self.wait_for_exchange_lag(task, start_unix_ms).await;
        };
        tokio::select! {
            biased;
            () = watch_ready_task => {}
            () = watch_slow_link => {}
        }
        tracing::debug!(?task, "the task lags behind its peers");
        self.running_attempts.mark_lagging(task);
        pending().await
    }

    async fn wait_for_producers(&self, task: TaskId) {
        for producer in self.list_producers(task) {
            self.commits.wait_for_commit(producer).await;
        }
    }

    /// A task without peers lags if it waits for its requests while the store answers promptly, and uses little of a CPU
    /// and of a link.
    async fn wait_for_slow_downloads(&self, task: TaskId) {
        let platform = &self.query.platform;
        let mut slow_sample_count = 0;
        while slow_sample_count < SLOW_SAMPLE_COUNT {
            let sample = self.take_sample();
            sleep(MIN_LAG_DURATION).await;
            let oldest_request = platform.request_meter.pending_requests.find_oldest_request();
            let is_slow = oldest_request.is_some_and(|(_, age)| age >= MIN_LAG_DURATION)
                && compute_congestion_margin(platform).is_zero()
                && self.take_sample().compute_utilization(&sample) < MIN_HEALTHY_UTILIZATION;
            slow_sample_count = if is_slow { slow_sample_count + 1 } else { 0 };
        }
        tracing::debug!(?task, "the only task of its stage waits for its link");
    }

    fn list_producers(&self, task: TaskId) -> Vec<TaskId> {
        let sources = self.query.plan.list_inputs(task);
        sources.iter().flat_map(|source| source.producers.iter().map(|&index| source.get_producer(index))).collect()
    }

    async fn wait_for_exchange_lag(&self, task: TaskId, start_unix_ms: u64) {
        let (platform, started_at) = (&self.query.platform, Instant::now());
        let (mut delay, mut peer_end_unix_ms) = (MIN_LAG_DURATION, None);
        loop {
            let sample = self.take_sample();
            sleep(delay).await;
            delay = started_at.elapsed() / 2;
            if self.take_sample().compute_utilization(&sample) >= MIN_HEALTHY_UTILIZATION {
                continue;
            }
            if peer_end_unix_ms.is_none() {
                peer_end_unix_ms = self.find_median_commit_time(task).await;
            }
            let Some(peer_end_unix_ms) = peer_end_unix_ms else { continue };
            let commit_times = self.list_producers(task).into_iter().map(|task| self.commits.get_commit_time(task));
            let commit_times = Vec::from_iter(commit_times);
            // The peers may have had other producers.
            let oldest_request = platform.request_meter.pending_requests.find_oldest_request();
            if commit_times.contains(&None) && oldest_request.is_none_or(|(_, age)| age < MIN_LAG_DURATION) {
                continue;
            }
            let ready_unix_ms = commit_times.into_iter().flatten().max().unwrap_or(start_unix_ms);
            let peer_duration = Duration::from_millis(peer_end_unix_ms.saturating_sub(ready_unix_ms));
            let lag_duration = peer_duration.mul_f64(LAG_FACTOR).max(MIN_LAG_DURATION)
                + REPLACEMENT_MARGIN * self.generation
                + compute_congestion_margin(platform);
            match lag_duration.saturating_sub(platform.get_time_since(ready_unix_ms.max(start_unix_ms))) {
                Duration::ZERO => return,
                remaining_time => delay = remaining_time.max(MIN_SAMPLE_DURATION),
            }
        }
    }

    /// Returns the Unix time in ms by which half of the peers in the shard of `task` had committed, if they have.
    async fn find_median_commit_time(&self, task: TaskId) -> Option<u64> {
        let (query, stage) = (&self.query, self.query.plan.get_stage(task.stage_index));
        // The last shard may have only this task.
        let is_alone = task.task_index + 1 == stage.task_count && task.task_index.is_multiple_of(stage.shard_size);
        let first_index = (task.task_index - u32::from(is_alone)) / stage.shard_size * stage.shard_size;
        let get_peer = |task_index| TaskId { task_index, ..task };
        let commits = list_commits(query, &[query.plan.locate_shard(get_peer(first_index))]).await.ok()?;
        let peers = (first_index..stage.task_count.min(first_index + stage.shard_size)).map(get_peer);
        let get_commit_time = |peer| commits.get(&peer).map_or(u64::MAX, |commit| commit.modified_unix_ms);
        let unix_ms = find_median(peers.filter(|&peer| peer != task).map(get_commit_time))?;
        // S3 truncates its timestamps to whole seconds.
        let truncation_ms = if unix_ms.is_multiple_of(1000) { 500 } else { 0 };
        (unix_ms < u64::MAX).then(|| query.platform.get_unix_ms().min(unix_ms + truncation_ms))
    }
}
