//! Finds out which producers have committed, and the sizes of their commits.
//!
//! One LIST covers a shard of producers. The last few are polled with GETs, which are faster, cost a twelfth, and bring
//! a small commit's data with them. The tasks of a wide stage read a [`super::commit_list`] instead of listing shards.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::CloudError;
use coldq_protocol::TaskError;
use coldq_protocol::cost::MAX_WORKER_COUNT;
use coldq_protocol::schedule::MAX_PREFETCHED_BYTES;
use futures::StreamExt;
use futures::channel::mpsc::UnboundedSender;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::context::Worker;
use super::stopwatch::Stopwatch;
use crate::commit_object::get_summaries_end;
use crate::error::classify_cloud_error;
use crate::plan::{InputSource, TaskId};

/// How much of a commit a polling GET asks for: 2 ms of transfer, or 20 ms if most of it is for this consumer.
const PROBE_BYTES: u64 = 128 << 10;
const WHOLE_COMMIT_PROBE_BYTES: u64 = 1 << 20;
const MAX_HEAD_BYTES: usize = 2 * MAX_PREFETCHED_BYTES as usize;
/// The poll interval is `POLL_INTERVAL_UNIT` times the square root of the stage's pollers, which balances its cost against its delay.
const POLL_INTERVAL_UNIT: Duration = Duration::from_millis(9);
/// Weight of a GET in the poller count; a LIST has weight 1.
const PROBE_WEIGHT: f64 = 0.6;
/// Polls by GET need no longer interval: a worker is billed the price of 14 GETs in this time.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Random producers that are polled with GETs until the stage has a commit.
const IDLE_PROBE_COUNT: u32 = 2;
/// LISTs of a shard in the duration of a task while all producers are missing. They get more frequent as fewer are.
const LIST_COUNT_PER_TASK_DURATION: f64 = 32.0;
/// While many shards need a LIST, the stage is far from its end, which GETs will find.
const INTERVAL_PER_LISTED_SHARD: Duration = Duration::from_millis(40);
const MAX_SHARD_INTERVAL: Duration = Duration::from_millis(200);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The limit for a query of up to 20 s. After that it is a tenth of the query's age.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// From this age of a query on, poll intervals grow in proportion to it.
const BACKOFF_AGE: Duration = Duration::from_secs(8);
/// Polls of one prefix in a second. It serves 5,500 reads.
const MAX_PREFIX_POLL_RATE: u32 = 3000;
/// See [`Worker::choose_poll_targets`]. A stage of 50 waves is listed whole three times before its last wave.
const RELISTING_FACTOR: usize = 3;
/// A poll is repeated while one is in flight, so that a request in the latency tail delays nothing.
const MAX_CONCURRENT_POLL_COUNT: u32 = 2;

#[derive(Debug, Clone)]
pub struct FoundCommit {
    pub size: u64,
    /// The commit was not created later.
    pub modified_unix_ms: u64,
    /// The first bytes of the object, if a GET found it.
    pub head: Bytes,
}

impl FoundCommit {
    pub fn is_head_complete(&self) -> bool {
        self.head.len() as u64 == self.size
    }
}

/// The commits that a worker has seen. They never change.
#[derive(Default)]
pub struct KnownCommits {
    commits: Mutex<BTreeMap<TaskId, FoundCommit>>,
    /// The keys of `commits` in the order of their insertion, so that a watch looks only at new ones.
    insertion_order: Mutex<Vec<TaskId>>,
    /// The sum over the heads of `commits`. It changes only under their lock.
    head_byte_count: AtomicUsize,
    notify: Notify,
    poll_times: Mutex<BTreeMap<PollTarget, Instant>>,
    /// By stage, the Unix time in ms of the latest commit list.
    pub list_times: Mutex<BTreeMap<u32, u64>>,
}

impl KnownCommits {
    pub fn insert_commits(&self, commits: impl IntoIterator<Item = (TaskId, FoundCommit)>) {
        let mut known_commits = self.commits.lock();
        let previous_count = known_commits.len();
        for (task, commit) in commits {
            if let Entry::Vacant(entry) = known_commits.entry(task) {
                self.head_byte_count.fetch_add(entry.insert(commit).head.len(), Ordering::Relaxed);
                self.insertion_order.lock().push(task);
            }
        }
        if known_commits.len() > previous_count {
            self.notify.notify_waiters();
        }
    }

    pub fn get_commit_time(&self, task: TaskId) -> Option<u64> {
        self.commits.lock().get(&task).map(|commit| commit.modified_unix_ms)
    }

    pub fn get_commit_size(&self, task: TaskId) -> Option<u64> {
        self.commits.lock().get(&task).map(|commit| commit.size)
    }

    /// Returns false if `target` was polled within `min_interval`. Several inputs may wait for one producer.
    fn try_start_poll(&self, target: PollTarget, min_interval: Duration) -> bool {
        let mut poll_times = self.poll_times.lock();
        let is_due = poll_times.get(&target).is_none_or(|polled_at| polled_at.elapsed() >= min_interval);
        if is_due {
            poll_times.insert(target, Instant::now());
        }
        is_due
    }

    /// Keeps the head for further readers only while all heads together are small.
    fn take_commit(&self, task: TaskId) -> Option<FoundCommit> {
        let mut commits = self.commits.lock();
        let commit = commits.get(&task)?.clone();
        if !commit.head.is_empty() && self.head_byte_count.load(Ordering::Relaxed) > MAX_HEAD_BYTES {
            self.head_byte_count.fetch_sub(commit.head.len(), Ordering::Relaxed);
            commits.insert(task, FoundCommit { head: Bytes::new(), ..commit });
        }
        Some(commit)
    }

    pub fn replace_head(&self, task: TaskId, head: Bytes) {
        let mut commits = self.commits.lock();
        let byte_count = self.head_byte_count.load(Ordering::Relaxed) + head.len();
        if let Some(commit) = commits.get_mut(&task).filter(|_| byte_count <= MAX_HEAD_BYTES) {
            self.head_byte_count.store(byte_count - commit.head.len(), Ordering::Relaxed);
            commit.head = head;
        }
    }

    /// Makes the next attempt read the commits again, since a head may have been damaged in transit.
    pub fn discard_heads(&self) {
        let mut commits = self.commits.lock();
        commits.values_mut().for_each(|commit| commit.head = Bytes::new());
        self.head_byte_count.store(0, Ordering::Relaxed);
    }

    /// Returns the ascending task indices of the stage's commits from `cursor` on, and advances it.
    fn list_new_commits(&self, stage_index: u32, cursor: &mut usize) -> Vec<u32> {
        let tasks = self.insertion_order.lock();
        let new_tasks = tasks[std::mem::replace(cursor, tasks.len())..].iter();
        new_tasks.filter(|task| task.stage_index == stage_index).map(|task| task.task_index).sorted().collect()
    }

    /// Sends no request.
    pub async fn wait_for_commit(&self, task: TaskId) {
        self.wait_until(|| self.commits.lock().contains_key(&task)).await;
    }

    /// Sends no request.
    pub async fn wait_for_any_commit(&self, stage_index: u32) {
        self.wait_until(|| self.has_any_commit(stage_index)).await;
    }

    fn has_any_commit(&self, stage_index: u32) -> bool {
        self.has_commit_within(stage_index, u64::MAX)
    }

    fn has_commit_within(&self, stage_index: u32, max_size: u64) -> bool {
        let [first, last] = [0, u32::MAX].map(|task_index| TaskId { stage_index, task_index });
        self.commits.lock().range(first..=last).any(|(_, commit)| commit.size <= max_size)
    }

    async fn wait_until(&self, is_done: impl Fn() -> bool) {
        loop {
            let notified = self.notify.notified();
            if is_done() {
                return;
            }
            notified.await;
        }
    }
}

/// What one consumer has seen of its group of producers.
pub struct GroupProgress {
    pub started_at: Instant,
    pub missing: BTreeSet<u32>,
    /// When each committed producer was found, in ascending order.
    pub found_times: Vec<Instant>,
    /// See [`KnownCommits::list_new_commits`].
    cursor: usize,
}

impl GroupProgress {
    fn new(source: &InputSource) -> Self {
        Self {
            started_at: Instant::now(),
            missing: source.producers.iter().copied().collect(),
            found_times: Vec::new(),
            cursor: 0,
        }
    }

    pub fn get_last_change(&self) -> Instant {
        self.found_times.last().copied().unwrap_or(self.started_at)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PollTarget {
    /// The shard that starts with this task.
    Shard(TaskId),
    Commit(TaskId),
    /// The commit list of the stage with this index.
    CommitList(u32),
}

impl PollTarget {
    fn is_shard(&self) -> bool {
        matches!(self, Self::Shard(_))
    }
}

/// Returns the interval at which each of a stage's tasks lists one shard.
pub fn compute_list_interval(task_count: u32) -> Duration {
    POLL_INTERVAL_UNIT.mul_f64(f64::from(task_count).sqrt())
}

impl Worker {
    /// Sends each producer's commit once, and returns after the last. Whenever `idle_time` runs, or always if it is
    /// `None`, the worker also runs overdue producers itself.
    pub fn watch_commits<'a>(
        self: &'a Arc<Self>,
        source: &'a InputSource,
        idle_time: Option<&'a Stopwatch>,
        sender: UnboundedSender<(TaskId, FoundCommit)>,
    ) -> BoxFuture<'a, Result<(), TaskError>> {
        Box::pin(async move {
            let progress = Mutex::new(GroupProgress::new(source));
            tokio::select! {
                biased;
                result = self.poll_until_committed(source, &progress, sender) => result.map_err(classify_cloud_error),
                Err(error) = self.steal_overdue_producers(source, &progress, idle_time) => Err(error),
            }
        })
    }

    /// Sends the commit of each task of a stage once, and returns after the last.
    pub async fn poll_stage_commits(
        &self,
        consumer: TaskId,
        stage_index: u32,
        sender: UnboundedSender<(TaskId, FoundCommit)>,
    ) -> Result<(), CloudError> {
        let producers = (0..self.query.plan.get_stage(stage_index).task_count).collect();
        let source = InputSource { consumer, input_index: 0, stage_index, output_index: 0, producers, slices: 0..1 };
        self.poll_until_committed(&source, &Mutex::new(GroupProgress::new(&source)), sender).await
    }

    async fn poll_until_committed(
        &self,
        source: &InputSource,
        progress: &Mutex<GroupProgress>,
        sender: UnboundedSender<(TaskId, FoundCommit)>,
    ) -> Result<(), CloudError> {
        let commit_lists = self.query.plan.get_phase(source.consumer.stage_index).commit_lists.iter();
        commit_lists
            .filter(|list| list.stage_index == source.stage_index)
            .for_each(|list| self.insert_commit_list(list, source));
        let mut polls = FuturesUnordered::new();
        let mut poll_counts: BTreeMap<PollTarget, u32> = BTreeMap::new();
        let mut next_poll_at = Instant::now();
        let (mut poll_latency, mut has_polled) = (Duration::ZERO, false);
        loop {
            let notified = pin!(self.commits.notify.notified());
            if self.forward_known_commits(source, &mut progress.lock(), &sender) {
                return Ok(());
            }
            if Instant::now() >= next_poll_at {
                let progress = progress.lock();
                let targets = self.choose_next_targets(source, &progress, has_polled);
                has_polled = true;
                let interval = self.compute_poll_interval(source, &targets, &progress).max(poll_latency / 2);
                next_poll_at = Instant::now() + self.query.platform.add_jitter(interval);
                let shard_count = targets.iter().filter(|target| target.is_shard()).count() as u32;
                let shard_interval = (INTERVAL_PER_LISTED_SHARD * shard_count).min(MAX_SHARD_INTERVAL);
                for target in targets {
                    let min_interval = (interval / 2).max(shard_interval * target.is_shard().into());
                    let poll_count = poll_counts.entry(target).or_default();
                    if *poll_count < MAX_CONCURRENT_POLL_COUNT && self.commits.try_start_poll(target, min_interval) {
                        *poll_count += 1;
                        let started_at = Instant::now();
                        polls
                            .push(async move { self.poll_target(source, target).await.map(|()| (target, started_at)) });
                    }
                }
            }
            tokio::select! {
                biased;
                Some(result) = polls.next() => {
                    let (target, started_at) = result?;
                    *poll_counts.entry(target).or_default() -= 1;
                    poll_latency = (poll_latency * 3 + started_at.elapsed()) / 4;
                }
                () = notified => {}
                () = sleep_until(next_poll_at) => {}
            }
        }
    }

    /// Returns true if no producer is missing.
    fn forward_known_commits(
        &self,
        source: &InputSource,
        progress: &mut GroupProgress,
        sender: &UnboundedSender<(TaskId, FoundCommit)>,
    ) -> bool {
        for task_index in self.commits.list_new_commits(source.stage_index, &mut progress.cursor) {
            let producer = source.get_producer(task_index);
            if progress.missing.remove(&task_index)
                && let Some(commit) = self.commits.take_commit(producer)
            {
                progress.found_times.push(Instant::now());
                sender.unbounded_send((producer, commit)).ok();
            }
        }
        progress.missing.is_empty()
    }

    fn draw_producer(&self, source: &InputSource) -> TaskId {
        source.get_producer(source.producers[self.query.platform.draw_random_bits() as usize % source.producers.len()])
    }

    fn choose_next_targets(&self, source: &InputSource, progress: &GroupProgress, has_polled: bool) -> Vec<PollTarget> {
        let mut targets = self.choose_poll_targets(source, &progress.missing);
        // A stage without any commit may be seconds from its first.
        if has_polled && targets.iter().any(PollTarget::is_shard) && !self.commits.has_any_commit(source.stage_index) {
            targets = (0..IDLE_PROBE_COUNT).map(|_| PollTarget::Commit(self.draw_producer(source))).collect();
        }
        let consumer = self.query.plan.get_stage(source.consumer.stage_index);
        if progress.missing.len() > consumer.get_max_probed_count()
            && consumer
                .inputs
                .get(source.input_index as usize)
                .is_some_and(|input| self.query.plan.reads_commit_list(consumer, input))
        {
            if !self.is_commit_list_stale(source.stage_index, progress.started_at) {
                targets.clear();
            }
            targets.push(PollTarget::CommitList(source.stage_index));
        }
        targets
    }

    fn choose_poll_targets(&self, source: &InputSource, missing: &BTreeSet<u32>) -> Vec<PollTarget> {
        let shard_size = self.query.plan.get_stage(source.stage_index).shard_size;
        let missing: Vec<u32> = missing.iter().copied().collect();
        let max_probed_count = self.query.plan.get_stage(source.consumer.stage_index).get_max_probed_count();
        let mut targets = Vec::new();
        let mut shards = missing.chunk_by(|left, right| left / shard_size == right / shard_size).collect_vec();
        if missing.len() > MAX_WORKER_COUNT as usize {
            // Waves fill all shards at the same rate. So one stands for the others, which are listed again when it
            // shows that most of their missing tasks have committed. The random one ensures that each is in the end.
            let sample_count = shards[0].len();
            let drawn_index = shards[self.query.platform.draw_random_bits() as usize % shards.len()][0];
            let is_sample = |shard: &[u32]| shard[0] == missing[0] || shard[0] == drawn_index;
            shards.retain(|shard| is_sample(shard) || shard.len() >= sample_count * RELISTING_FACTOR);
        }
        for shard in shards {
            if shard.len() <= max_probed_count / 3 || missing.len() <= max_probed_count {
                targets.extend(shard.iter().map(|&task_index| PollTarget::Commit(source.get_producer(task_index))));
            } else {
                targets.push(PollTarget::Shard(source.get_producer(shard[0] / shard_size * shard_size)));
            }
        }
        targets
    }

    fn compute_poll_interval(
        &self,
        source: &InputSource,
        targets: &[PollTarget],
        progress: &GroupProgress,
    ) -> Duration {
        let plan = &self.query.plan;
        let consumer_count = plan.get_stage(source.consumer.stage_index).task_count;
        let group_count = plan.get_stage(source.stage_index).task_count.div_ceil(source.producers.len() as u32);
        let weight: f64 = targets.iter().map(|target| if target.is_shard() { 1.0 } else { PROBE_WEIGHT }).sum();
        let max_interval = if targets.iter().any(PollTarget::is_shard) { Duration::MAX } else { MAX_PROBE_INTERVAL };
        let interval = compute_list_interval(consumer_count).mul_f64(weight.sqrt()).min(max_interval);
        let prefix_count =
            if let [PollTarget::CommitList(_)] = targets { plan.count_coordinators() } else { group_count };
        let prefix_interval = Duration::from_secs(1) * consumer_count.div_ceil(prefix_count) / MAX_PREFIX_POLL_RATE;
        // The longer the query has run, or nothing has committed, the less a further delay matters.
        let age = self.query.get_age();
        let backoff =
            (1.0 + progress.get_last_change().elapsed().as_secs_f64() / 2.0).max(age.div_duration_f64(BACKOFF_AGE));
        let duration = self.get_typical_duration(source.stage_index).max(progress.started_at.elapsed()).min(age);
        let listed_count = if targets.iter().any(PollTarget::is_shard) { progress.missing.len() } else { 0 };
        let progress_interval =
            duration.mul_f64(listed_count as f64 / source.producers.len() as f64 / LIST_COUNT_PER_TASK_DURATION);
        interval
            .max(prefix_interval)
            .max(MIN_POLL_INTERVAL)
            .mul_f64(backoff)
            .max(progress_interval)
            .min(MAX_POLL_INTERVAL.max(age / 10))
    }

    fn choose_probe_bytes(&self, source: &InputSource) -> u64 {
        let [producer, consumer] =
            [source.stage_index, source.consumer.stage_index].map(|index| self.query.plan.get_stage(index));
        let is_read_whole =
            consumer.task_count == 1 || matches!(&producer.outputs[..], [output] if output.slice_count == 1);
        let max_bytes = if is_read_whole && !consumer.is_decision() { WHOLE_COMMIT_PROBE_BYTES } else { PROBE_BYTES };
        // If its peers are all larger, the commit will need a second GET anyway.
        let is_large = self.commits.has_any_commit(source.stage_index)
            && !self.commits.has_commit_within(source.stage_index, max_bytes);
        if is_large { get_summaries_end(producer) } else { max_bytes }
    }

    async fn poll_target(&self, source: &InputSource, target: PollTarget) -> Result<(), CloudError> {
        let (platform, plan) = (&self.query.platform, &self.query.plan);
        match target {
            PollTarget::Shard(first_task) => {
                let prefix = plan.locate_shard(first_task);
                let commits = platform.list_objects(&prefix).await?.into_iter().filter_map(|object| {
                    let task_index = object.key.strip_prefix(&prefix.key)?.parse().ok()?;
                    // S3 truncates its timestamps to whole seconds.
                    let truncation_ms = if object.modified_unix_ms % 1000 == 0 { 999 } else { 0 };
                    let modified_unix_ms = platform.get_unix_ms().min(object.modified_unix_ms + truncation_ms);
                    let commit = FoundCommit { size: object.size, modified_unix_ms, head: Bytes::new() };
                    Some((TaskId { task_index, ..first_task }, commit))
                });
                self.commits.insert_commits(commits);
            }
            PollTarget::CommitList(_) => self.read_commit_list(source).await?,
            PollTarget::Commit(task) => {
                let probe_bytes = self.choose_probe_bytes(source);
                if let Some(object) = platform.find_object(&plan.locate_commit(task), Some(0..probe_bytes)).await? {
                    let commit = FoundCommit {
                        size: object.object_size,
                        modified_unix_ms: platform.get_unix_ms(),
                        head: object.body,
                    };
                    self.commits.insert_commits([(task, commit)]);
                }
            }
        }
        Ok(())
    }

    /// Polls once. Returns the Unix time in ms of the last commit that `task` reads, or `None` if one is missing.
    pub async fn find_ready_time(&self, task: TaskId) -> Result<Option<u64>, CloudError> {
        let sources = self.query.plan.list_inputs(task);
        let get_commit_time = |source: &InputSource, index| self.commits.get_commit_time(source.get_producer(index));
        let polls = sources.iter().flat_map(|source| {
            let missing = source.producers.iter().copied().filter(|&index| get_commit_time(source, index).is_none());
            let targets = self.choose_poll_targets(source, &missing.collect());
            targets.into_iter().map(move |target| self.poll_target(source, target))
        });
        futures::future::try_join_all(polls.collect::<Vec<_>>()).await?;
        let times =
            sources.iter().flat_map(|source| source.producers.iter().map(|&index| get_commit_time(source, index)));
        Ok(times.collect::<Option<Vec<u64>>>().map(|times| times.into_iter().max().unwrap_or(0)))
    }
}
