//! The launcher's faults and retries, as the callers and the workers themselves observe them.

use std::time::Duration;

use coldq_aws::InvocationType;

use super::figure::Figure;
use super::load::run_at_rate;
use super::probe::{ProbeReport, ProbeRequest, get_unix_seconds};
use super::subject::Subject;

const MAX_CALLS_PER_SECOND: f64 = 600.0;
/// Slow workers that time their CPU. More of them would overload the machine and distort every figure.
const MAX_SPINS_PER_SECOND: f64 = 4.0;
/// Fits under the lowest concurrency limit of the built-in profiles.
const EVENT_COUNT: usize = 15;

pub(super) async fn measure_faults(subject: &Subject<'_>) -> anyhow::Result<Vec<Figure>> {
    let faults = subject.profile.launcher.faults;
    let watch_seconds = faults.crash_window_seconds.max(faults.pause_window_seconds) + 0.05;
    let calls_per_second = subject.limit_invocation_rate(MAX_CALLS_PER_SECOND, watch_seconds);
    let spin_stride = (calls_per_second * faults.slow_probability / MAX_SPINS_PER_SECOND) as usize + 1;
    let create_request = |request_index| {
        let request = ProbeRequest {
            marker: subject.locate_marker("faults", request_index),
            spin_thread_count: usize::from(request_index % spin_stride == 0),
            spin_cpu_seconds: 0.2,
            spin_only_if_slow: true,
            watch_seconds,
            ..Default::default()
        };
        let call = subject.invoke_probe(request_index, InvocationType::RequestResponse, &request);
        async move { (call.await, get_unix_seconds()) }
    };
    let samples = run_at_rate(calls_per_second, subject.sample_duration, create_request).await;
    tokio::time::sleep(Duration::from_secs_f64(faults.duplicate_window_seconds)).await;
    let start_times = subject.read_markers("faults").await?;

    let (mut reports, mut crash_count, mut crash_delays) = (Vec::new(), 0, Vec::new());
    for (request_index, sample) in samples.iter().enumerate() {
        let (result, end_time) = &sample.result;
        reports.extend(ProbeReport::from_result(result));
        // A long pause also fails a probe, when it uses up the retry time of its marker.
        if result.as_ref().is_ok_and(|output| String::from_utf8_lossy(&output.payload).contains("SIGKILL")) {
            crash_count += 1;
            match start_times.get(&request_index).map(Vec::as_slice) {
                Some([start_time]) => crash_delays.push(end_time - start_time),
                // It crashed before it could send its marker. Leaving it out would raise the mean.
                None => crash_delays.push(0.0),
                Some(_) => {}
            }
        }
    }
    let is_paused = |report: &&ProbeReport| report.longest_gap_seconds > 0.9 * faults.pause_min_seconds;
    let (pause_delays, pause_durations): (Vec<_>, Vec<_>) =
        reports.iter().filter(is_paused).map(|report| (report.gap_delay_seconds, report.longest_gap_seconds)).unzip();
    let slow_count = reports.iter().filter(|report| report.has_slow_key).count();
    let slowdowns = reports.iter().filter(|report| !is_paused(report)).filter_map(|report| report.core_count);
    let duplicate_delays: Vec<_> = start_times.values().filter_map(|times| Some(times.get(1)? - times[0])).collect();

    let mut figures = vec![
        Figure::from_proportion("slow workers", faults.slow_probability, slow_count, reports.len()),
        Figure::from_proportion("duplicates", faults.duplicate_probability, duplicate_delays.len(), start_times.len()),
        Figure::from_proportion("crashes", faults.crash_probability, crash_count, crash_count + reports.len()),
        Figure::from_proportion("pauses", faults.pause_probability, pause_delays.len(), reports.len()),
    ];
    if faults.slow_probability > 0.0 {
        let slowdowns = slowdowns.map(f64::recip).collect();
        figures.push(Figure::from_median("CPU slowdown of a slow worker", faults.slow_factor, slowdowns));
    }
    for (probability, name, minimum, maximum, values) in [
        (faults.duplicate_probability, "time to a duplicate", 0.0, faults.duplicate_window_seconds, duplicate_delays),
        (faults.crash_probability, "time to a crash", 0.0, faults.crash_window_seconds, crash_delays),
        (faults.pause_probability, "time to a pause", 0.0, faults.pause_window_seconds, pause_delays),
        (faults.pause_probability, "pause", faults.pause_min_seconds, faults.pause_max_seconds, pause_durations),
    ] {
        if probability > 0.0 {
            figures.push(Figure::from_uniform_samples(&format!("{name}, mean (s)"), minimum, maximum, &values));
        }
    }
    Ok(figures)
}

pub(super) async fn measure_retries(subject: &Subject<'_>) -> anyhow::Result<Vec<Figure>> {
    let profile = &subject.profile.launcher;
    let mut figures = vec![check_disconnected_caller(subject).await?];
    let send_event = |index| {
        let request =
            ProbeRequest { marker: subject.locate_marker("retries", index), fail: true, ..Default::default() };
        subject.invoke_probe(index, InvocationType::Event, &request)
    };
    futures::future::try_join_all((0..EVENT_COUNT).map(send_event)).await?;
    tokio::time::sleep(Duration::from_secs_f64(profile.failure_retry_seconds.iter().sum::<f64>() + 5.0)).await;
    let start_times = subject.read_markers("retries").await?;
    let execution_count = profile.failure_retry_seconds.len() + 1;
    let execution_counts = start_times.values().map(|times| times.len() as f64).collect();
    figures.push(Figure::from_median("executions of a failing Event", execution_count as f64, execution_counts));
    // Between two starts are also the marker's PUT and the next cold start.
    let overhead_seconds = profile.cold_start_ms.map_or(0.0, |latency| latency.median / 1e3)
        + subject.profile.store.write_latency_ms.map_or(0.0, |latency| latency.p50 / 1e3);
    for (retry_index, &expected_seconds) in profile.failure_retry_seconds.iter().enumerate() {
        let delays = (start_times.values().filter(|times| times.len() == execution_count))
            .map(|times| times[retry_index + 1] - times[retry_index] - overhead_seconds);
        let name = format!("delay of retry {} of a failing Event (s)", retry_index + 1);
        figures.push(Figure::from_median(name, expected_seconds, delays.collect()));
    }
    Ok(figures)
}

async fn check_disconnected_caller(subject: &Subject<'_>) -> anyhow::Result<Figure> {
    let marker_time = get_unix_seconds() + 2.0;
    let call_and_disconnect = |index| {
        let marker = subject.locate_marker("disconnected", index);
        let request = ProbeRequest { sleep_until_unix_seconds: marker_time, marker, ..Default::default() };
        tokio::time::timeout(
            Duration::from_secs(1),
            subject.invoke_probe(index, InvocationType::RequestResponse, &request),
        )
    };
    futures::future::join_all((0..EVENT_COUNT).map(call_and_disconnect)).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let finished_count = subject.read_markers("disconnected").await?.len();
    Ok(Figure::from_condition("worker continues after its caller disconnects", finished_count > EVENT_COUNT / 2))
}
