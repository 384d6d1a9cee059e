//! Checks random fault schedules, replays one from its seed, or measures query shapes and scenarios.

mod scenario_report;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use coldq_profile::Profile;
use coldq_protocol::Usage;
use coldq_runtime::Policy;
use coldq_simulation::{
    Counters, GraphBuilder, InjectedBug, Measurement, ScheduleSummary, Shape, measure_query, run_schedule,
    run_schedule_in_waves, run_schedule_with_refusals, run_seeds, run_simulation,
};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Runs the runtime on a simulated cloud. RUST_LOG=trace prints every request of a replay.")]
enum Command {
    /// Runs random fault schedules, and checks the promises after each.
    Check {
        #[command(flatten)]
        seeds: Seeds,
        /// Breaks the protocol on purpose.
        #[arg(long)]
        bug: Option<InjectedBug>,
        /// Sets a concurrency limit that most stages exceed.
        #[arg(long, conflicts_with = "bug")]
        waves: bool,
        /// Makes the launcher refuse workers of every phase.
        #[arg(long, conflicts_with_all = ["bug", "waves"])]
        refusals: bool,
    },
    /// Prints the distribution of one query's simulated latency, requests and cost.
    Measure(MeasureArgs),
    /// Prints latency, tails, invocations and cost of real-size workloads on models of the test machines.
    MeasureScenarios(scenario_report::ScenarioArgs),
}

#[derive(Args)]
struct Seeds {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    runs: u64,
}

impl Seeds {
    fn get_range(&self) -> Range<u64> {
        self.seed..self.seed + self.runs.max(1)
    }
}

#[derive(Args)]
struct MeasureArgs {
    #[command(flatten)]
    seeds: Seeds,
    shape: Shape,
    #[arg(long, default_value_t = 2000)]
    workers: u32,
    /// Exchange levels of `shuffle`.
    #[arg(long, default_value_t = 2)]
    levels: u32,
    /// CPU time of a scan task and of an exchange's last level. An intermediate level takes a quarter of it.
    #[arg(long, default_value_t = 2.0)]
    task_seconds: f64,
    /// The estimates of rows and bytes are 10 to this power times the true ones.
    #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
    size_error_exponent: i32,
    #[arg(long, default_value = "standard")]
    profile: String,
    /// JSON with the fields of `coldq_runtime::Policy` to change.
    #[arg(long, default_value = "{}")]
    policy: String,
    #[arg(long, default_value_t = coldq_protocol::SCRATCH_BUCKET_COUNT)]
    scratch_buckets: u32,
    /// Workers share this number of machines with two cores. With 0, each has its own core.
    #[arg(long, default_value_t = 0)]
    machines: usize,
    /// The slowest machine takes this many times as long as the fastest.
    #[arg(long, default_value_t = 1.0, requires = "machines")]
    max_slow_factor: f64,
    /// Each task that waits for a core adds this to the mean latency of its machine's store requests.
    #[arg(long, default_value_t = 0, requires = "machines")]
    congestion_ms: u64,
    /// The fraction of workers whose store requests get no response during their first 1 to 4 s.
    #[arg(long, default_value_t = 0.0)]
    slow_connections: f64,
    /// The fraction of workers that cannot read half of the commits.
    #[arg(long, default_value_t = 0.0)]
    partitioned_workers: f64,
    /// A split repeats the whole task, as in an ASOF join.
    #[arg(long)]
    unstoppable_scans: bool,
    /// Submit the query as a detached one.
    #[arg(long)]
    detach: bool,
}

/// Prints simulated seconds since the first log line.
#[derive(Default)]
struct SimulatedTime(std::sync::OnceLock<tokio::time::Instant>);

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        write!(writer, "{:8.3}", self.0.get_or_init(tokio::time::Instant::now).elapsed().as_secs_f64())
    }
}

fn main() -> Result<()> {
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env()).with_target(false);
    subscriber.with_timer(SimulatedTime::default()).with_ansi(false).with_writer(std::io::stderr).init();
    match Command::parse() {
        Command::Check { seeds, bug, waves, refusals } => {
            check_schedules(seeds.get_range(), |seed| match (waves, refusals) {
                (true, _) => run_schedule_in_waves(seed, &Policy::default()),
                (_, true) => run_schedule_with_refusals(seed),
                _ => run_schedule(seed, bug),
            })
        }
        Command::Measure(arguments) => measure_shape(&arguments),
        Command::MeasureScenarios(arguments) => scenario_report::measure_scenarios(&arguments),
    }
}

fn check_schedules(seeds: Range<u64>, run_seed: impl Fn(u64) -> Result<ScheduleSummary> + Sync) -> Result<()> {
    let results = run_seeds(seeds.clone(), run_seed);
    let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    errors.iter().take(20).for_each(|error| eprintln!("{error:#}"));
    ensure!(errors.is_empty(), "{} of {} schedules broke a promise", errors.len(), results.len());
    println!("{} schedules kept every promise", results.len());
    print_distribution("seconds", results.iter().flatten().map(|summary| summary.duration.as_secs_f64()));
    let slowest = seeds.zip(results.iter().flatten()).max_by_key(|(_, summary)| summary.duration);
    println!("slowest seed: {}", slowest.map_or(0, |(seed, _)| seed));
    Ok(())
}

/// Uses the nearest rank.
fn compute_percentiles<const N: usize>(values: impl Iterator<Item = f64>, percents: [usize; N]) -> [f64; N] {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    percents.map(|percent| values[(values.len() * percent).div_ceil(100).max(1) - 1])
}

/// Prints the mean number of requests for each purpose, with its share of all dollars.
fn print_mean_requests<'a>(runs: impl ExactSizeIterator<Item = &'a Counters>) {
    let (run_count, mut request_counts, mut total_dollars) = (runs.len() as u64, BTreeMap::<&str, u64>::new(), 0.0);
    for counters in runs {
        total_dollars += counters.usage.compute_cost_dollars();
        counters.request_counts.iter().for_each(|(name, count)| *request_counts.entry(name).or_default() += count);
    }
    let means = request_counts.into_iter().filter(|&(_, count)| count >= run_count).map(|(name, count)| {
        let usage = match name.split(' ').next() {
            Some("GET") => Usage { read_request_count: count, ..Usage::default() },
            Some("PUT" | "LIST") => Usage { write_request_count: count, ..Usage::default() },
            _ => Usage::default(),
        };
        format!("{name} {} ({:.0}%)", count / run_count, usage.compute_cost_dollars() / total_dollars * 100.0)
    });
    println!("mean requests: {}", Vec::from_iter(means).join(", "));
}

fn print_distribution(name: &str, values: impl Iterator<Item = f64>) {
    let [min, p50, p95, max] = compute_percentiles(values, [0, 50, 95, 100]);
    let digits = if max >= 1000.0 { 0 } else { 3 };
    println!("{name:<24} min {min:<9.digits$} p50 {p50:<9.digits$} p95 {p95:<9.digits$} max {max:.digits$}");
}

fn measure_shape(arguments: &MeasureArgs) -> Result<()> {
    let (profile, policy) = (Profile::load(&arguments.profile)?, serde_json::from_str::<Policy>(&arguments.policy)?);
    let mut builder = GraphBuilder::default();
    (builder.cpu_seconds, builder.duration_spread) = (arguments.task_seconds, 0.1);
    builder.size_error_exponent = arguments.size_error_exponent;
    let workload = builder.build_shape(arguments.shape, arguments.workers, arguments.levels);
    let measurements = run_seeds(arguments.seeds.get_range(), |seed| {
        run_simulation(profile.clone(), seed, async |mut world| {
            std::sync::Arc::get_mut(&mut world).expect("it is new").deployment.scratch_bucket_count =
                arguments.scratch_buckets;
            world.limit_machines(arguments.machines, arguments.max_slow_factor);
            world.change_faults(|faults| {
                faults.are_scans_unstoppable = arguments.unstoppable_scans;
                faults.congestion_delay = Duration::from_millis(arguments.congestion_ms);
                faults.partition_probability = arguments.partitioned_workers;
                faults.slow_connection_probability = arguments.slow_connections;
            });
            measure_query(&world, &workload, policy.clone(), arguments.detach).await
        })
    });
    let measurements: Vec<Measurement> = measurements.into_iter().collect::<Result<_>>()?;
    let print_metric =
        |name, get_value: fn(&Measurement) -> f64| print_distribution(name, measurements.iter().map(get_value));
    print_metric("latency_seconds", |run| run.latency.as_secs_f64());
    print_metric("tail_ratio", Measurement::compute_tail_ratio);
    print_metric("launch_seconds", |run| run.launch_time.as_secs_f64());
    print_metric("max_exit_delay_seconds", |run| run.max_exit_delay.as_secs_f64());
    print_metric("invocation_count", |run| run.counters.usage.invocation_count as f64);
    print_metric("replacement_count", |run| run.counters.replacement_count as f64);
    print_metric("helper_count", |run| run.counters.helper_count as f64);
    print_metric("max_running_count", |run| run.counters.max_running_worker_count.into());
    print_metric("billed_time_over_cpu", |run| run.counters.usage.worker_seconds / run.counters.usage.cpu_seconds);
    print_metric("attempt_count", |run| run.counters.attempt_count as f64);
    print_metric("request_count", |run| run.counters.request_counts.values().sum::<u64>() as f64);
    print_metric("throttled_request_count", |run| run.counters.usage.throttled_request_count as f64);
    print_metric("leaked_object_count", |run| run.leaked_object_count as f64);
    print_metric("cost_cents", |run| run.counters.usage.compute_cost_dollars() * 100.0);
    print_metric("reported_cost_ratio", |run| run.statistics.cost_dollars / run.counters.usage.compute_cost_dollars());
    print_mean_requests(measurements.iter().map(|run| &run.counters));
    let slowest = (arguments.seeds.get_range().zip(&measurements)).max_by_key(|(_, run)| run.latency);
    println!("slowest seed: {}", slowest.map_or(0, |(seed, _)| seed));
    Ok(())
}
