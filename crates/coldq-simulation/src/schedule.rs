//! One random schedule: a graph, a profile, further faults and a client's behavior, all drawn from one seed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coldq_profile::Profile;
use coldq_protocol::{FailureKind, Outcome, QueryId};
use coldq_runtime::{Policy, QueryRequest};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Counters, GraphBuilder, InjectedBug, Workload, World, check_liveness, check_result, check_store_after_gc,
    run_simulation,
};

/// No schedule may need longer. It allows for several pauses of 30 s in a row.
const QUERY_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum ClientBehavior {
    Waits,
    /// Exits after the launch. Another client asks for the result later.
    Detaches,
    /// Is killed at a random time after the launch.
    IsKilled,
    Cancels,
    /// Sets a timeout that the query may not meet.
    SetsShortTimeout,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum ScheduleKind {
    Plain,
    Waves,
    Refusals,
}

#[derive(Debug, Clone, PartialEq)]
pub struct ScheduleSummary {
    pub duration: Duration,
    pub is_success: bool,
    pub backup_count: u32,
    pub counters: Counters,
}

fn draw_profile(rng: &mut SmallRng) -> Result<Profile> {
    let mut profile = Profile::load(["standard", "chaos", "chaos", "throttled"][rng.random_range(0..4)])?;
    if rng.random_bool(0.5) {
        // Faults at every step of every stage, and retries that arrive while the query runs or just after it.
        let (faults, window_seconds) = (&mut profile.launcher.faults, rng.random_range(0.2..4.0));
        (faults.crash_probability, faults.pause_probability) = (0.12, 0.2);
        (faults.crash_window_seconds, faults.pause_window_seconds) = (window_seconds, window_seconds);
        (faults.pause_min_seconds, faults.pause_max_seconds) = (0.1, 4.0);
        (faults.duplicate_probability, faults.duplicate_window_seconds) = (0.5, rng.random_range(0.0..window_seconds));
    }
    if rng.random_bool(0.2) {
        profile.launcher.account_concurrency = rng.random_range(1..6);
    }
    Ok(profile)
}

/// Returns an error if the schedule breaks a promise.
pub fn run_schedule(seed: u64, injected_bug: Option<InjectedBug>) -> Result<ScheduleSummary> {
    run_schedule_with_policy(seed, injected_bug, &Policy::default())
}

pub fn run_schedule_with_policy(
    seed: u64,
    injected_bug: Option<InjectedBug>,
    policy: &Policy,
) -> Result<ScheduleSummary> {
    run_limited_schedule(seed, injected_bug, policy, ScheduleKind::Plain)
}

/// Like [`run_schedule_with_policy`], with wider stages and a concurrency limit that most of them exceed.
pub fn run_schedule_in_waves(seed: u64, policy: &Policy) -> Result<ScheduleSummary> {
    run_limited_schedule(seed, None, policy, ScheduleKind::Waves).context("in waves (add `--waves` to replay it)")
}

/// Like [`run_schedule`], with phases that are launched as one wave, and of which the launcher refuses some workers. The
/// `throttled` key is stored late, so the processes disagree about which phases have waves.
pub fn run_schedule_with_refusals(seed: u64) -> Result<ScheduleSummary> {
    run_limited_schedule(seed, None, &Policy::default(), ScheduleKind::Refusals)
        .context("with refusals (add `--refusals` to replay it)")
}

fn draw_workload(kind: ScheduleKind, seed: u64, is_wide: bool, rng: &mut SmallRng) -> Workload {
    let workload_seed = rng.random();
    let build_random_workload =
        |max_task_count| GraphBuilder::build_random_workload(workload_seed, if is_wide { 160 } else { max_task_count });
    let (mut workload, max_running_task_count) = match (kind, seed as u32 % 16) {
        (ScheduleKind::Plain, _) => (build_random_workload(9), None),
        (ScheduleKind::Waves, index) => (build_random_workload(3 * (1 + index)), Some(1 + index)),
        (ScheduleKind::Refusals, index @ 0..3) => {
            (GraphBuilder::build_branched_workload(workload_seed, 1 + index), Some(1 + index))
        }
        (ScheduleKind::Refusals, 3..6) => (build_random_workload(30), None),
        (ScheduleKind::Refusals, _) => (GraphBuilder::build_phased_workload(workload_seed), None),
    };
    workload.graph.max_running_task_count = max_running_task_count;
    workload
}

fn run_limited_schedule(
    seed: u64,
    injected_bug: Option<InjectedBug>,
    policy: &Policy,
    kind: ScheduleKind,
) -> Result<ScheduleSummary> {
    use ClientBehavior::{Cancels, Detaches, IsKilled, SetsShortTimeout, Waits};
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut profile = draw_profile(rng)?;
    if kind == ScheduleKind::Refusals && rng.random_bool(0.4) {
        profile.launcher.account_concurrency = rng.random_range(4..30);
    }
    // More than 93 workers make a launch tree of two levels, and more than 128 use running signals.
    let is_wide = profile.launcher.account_concurrency > 20 && rng.random_bool(0.01);
    let workload = draw_workload(kind, seed, is_wide, rng);
    let behavior =
        [Waits, Waits, Waits, Waits, Detaches, IsKilled, IsKilled, Cancels, SetsShortTimeout][rng.random_range(0..9)];
    let description =
        format!("seed={seed} (replay it with `coldq-simulation check --seed {seed}`), client={behavior:?}");
    let simulation = async |world: Arc<World>| {
        world.change_faults(|faults| {
            faults.injected_bug = injected_bug;
            faults.conflict_probability = if rng.random() { 0.1 } else { 0.0 };
            faults.corruption_probability = if !is_wide && rng.random_bool(0.2) { 0.005 } else { 0.0 };
            if kind == ScheduleKind::Refusals {
                // Each further mask halves the fraction of the refused workers.
                faults.refused_worker_mask =
                    (0..rng.random_range(1..6)).fold(u64::MAX, |mask, _| mask & rng.random::<u64>());
                faults.late_write = Some(("throttled", Duration::from_secs_f64(rng.random_range(0.0..6.0))));
            }
        });
        let (query_id, outcome) = tokio::select! {
            biased;
            result = run_client(&world, &workload, behavior, policy) => result?,
            error = inject_client_faults(&world, behavior) => return Err(error),
            error = check_liveness(&world) => return Err(error),
        };
        world.change_faults(|faults| (faults.is_store_unreachable, faults.is_launcher_unreachable) = (false, false));
        let duration = world.started_at.elapsed();
        match (&outcome.result, behavior) {
            (Ok(_), _) => {}
            (Err(failure), Cancels) if failure.kind == FailureKind::Cancelled => {}
            (Err(failure), SetsShortTimeout) if failure.kind == FailureKind::Timeout => {}
            (Err(failure), _) => bail!("the query failed: {failure}"),
        }
        check_result(&world, &workload, query_id, &outcome).await?;
        check_store_after_gc(&world).await?;
        check_result(&world, &workload, query_id, &outcome).await.context("after the last retry and gc")?;
        let (is_success, backup_count) = (outcome.result.is_ok(), outcome.statistics.backup_count);
        Ok(ScheduleSummary { duration, is_success, backup_count, counters: world.get_counters() })
    };
    run_simulation(profile, seed, simulation).context(description)
}

/// Runs `gc` during the query, or cuts off a service for a short time. Returns only if `gc` fails.
async fn inject_client_faults(world: &Arc<World>, behavior: ClientBehavior) -> anyhow::Error {
    sleep(world.draw_duration(0.3, 3.0)).await;
    if world.draw_bool(0.2) {
        if let Err(error) = world.start_client().collect_garbage().await {
            return error.into();
        }
    } else if behavior == ClientBehavior::Waits && world.draw_bool(0.3) {
        let is_store = world.draw_bool(0.5);
        world.change_faults(|faults| {
            (faults.is_store_unreachable, faults.is_launcher_unreachable) = (is_store, !is_store)
        });
        sleep(world.draw_duration(0.1, 1.5)).await;
        world.change_faults(|faults| (faults.is_store_unreachable, faults.is_launcher_unreachable) = (false, false));
    }
    std::future::pending().await
}

async fn run_client(
    world: &Arc<World>,
    workload: &Workload,
    behavior: ClientBehavior,
    policy: &Policy,
) -> Result<(QueryId, Outcome)> {
    let query_timeout =
        if behavior == ClientBehavior::SetsShortTimeout { world.draw_duration(3.0, 5.0) } else { QUERY_TIMEOUT };
    let deadline = Instant::now() + query_timeout;
    let request = QueryRequest {
        is_detached: behavior == ClientBehavior::Detaches,
        records_timeline: world.draw_bool(0.2),
        ..world.create_request(query_timeout)
    };
    let mut handle = world.start_client().with_policy(policy.clone()).submit_query(request, &workload.graph).await?;
    let query_id = handle.get_record().query_id;
    let client_lifetime = match behavior {
        ClientBehavior::Detaches => Some(Duration::ZERO),
        ClientBehavior::IsKilled | ClientBehavior::Cancels => Some(world.draw_duration(0.0, 2.0)),
        ClientBehavior::Waits | ClientBehavior::SetsShortTimeout => None,
    };
    if let Some(lifetime) = client_lifetime {
        timeout(lifetime, handle.wait_for_outcome()).await.ok().transpose()?;
        if behavior == ClientBehavior::Cancels {
            let other_client = world.start_client();
            let (cancelled, awaited) =
                futures::try_join!(other_client.cancel_query(query_id), handle.wait_for_outcome())?;
            ensure!(cancelled.finished_unix_ms == awaited.finished_unix_ms, "two clients report different outcomes");
            return Ok((query_id, cancelled));
        }
        drop(handle);
        sleep(world.draw_duration(0.0, 10.0)).await;
        handle = world.start_client().open_query(query_id).await?;
    }
    let outcome = handle.wait_for_outcome().await?;
    ensure!(Instant::now() <= deadline, "the client returned {:?} after the deadline", deadline.elapsed());
    Ok((query_id, outcome))
}

/// Calls `run_seed` for each seed on up to 4 threads, and returns the results in the order of the seeds.
pub fn run_seeds<T: Send>(seeds: std::ops::Range<u64>, run_seed: impl Fn(u64) -> T + Sync) -> Vec<T> {
    run_seeds_on_threads(seeds, std::thread::available_parallelism().map_or(1, usize::from).min(4), run_seed)
}

pub fn run_seeds_on_threads<T: Send>(
    seeds: std::ops::Range<u64>,
    thread_count: usize,
    run_seed: impl Fn(u64) -> T + Sync,
) -> Vec<T> {
    let next_seed = AtomicU64::new(seeds.start);
    let run_thread = || {
        let own_seeds =
            std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed)).take_while(|&seed| seed < seeds.end);
        own_seeds.map(|seed| (seed, run_seed(seed))).collect::<Vec<_>>()
    };
    let mut results: Vec<(u64, T)> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_thread)).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    });
    results.sort_by_key(|(seed, _)| *seed);
    results.into_iter().map(|(_, result)| result).collect()
}
