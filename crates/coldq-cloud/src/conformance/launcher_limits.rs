//! The launcher's scaling, concurrency, payload and per-worker limits.

use std::time::Duration;

use anyhow::bail;
use coldq_aws::{CloudErrorKind, FunctionInvoker, InvocationType};
use coldq_launcher::format_function_name;

use super::figure::Figure;
use super::load::{estimate_admission, run_at_rate};
use super::probe::{ProbeReport, ProbeRequest, get_unix_seconds, sleep_until_unix_seconds};
use super::subject::Subject;
use crate::status::fetch_status;

/// A call that is not refused within this time has started a worker, which may be paused.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PROBE_ATTEMPT_COUNT: usize = 8;
const SATURATION_CALLS_PER_SECOND: f64 = 1_000.0;

pub(super) async fn measure_scaling(subject: &Subject<'_>) -> anyhow::Result<Vec<Figure>> {
    let profile = &subject.profile.launcher;
    // A concurrency limit below the burst hides the scaling limit.
    let Some(limit) = profile.scaling.filter(|limit| limit.burst_count < f64::from(profile.account_concurrency)) else {
        return Ok(Vec::new());
    };
    let create_request = |request_index| {
        let (client, payload) = (subject.get_lambda_client(request_index), ProbeRequest::default().encode_payload());
        async move {
            let function_name = format_function_name(0);
            let call = client.invoke_function(&function_name, InvocationType::RequestResponse, payload);
            !matches!(tokio::time::timeout(REFUSAL_TIMEOUT, call).await, Ok(Err(_)))
        }
    };
    let drain_time = Duration::from_secs(2);
    let offered_per_second = limit.refill_per_second + limit.burst_count / 1.5;
    let estimate = estimate_admission(offered_per_second, drain_time, create_request).await;
    // Lets the function refill for the sections that follow.
    tokio::time::sleep(Duration::from_secs_f64(limit.burst_count / limit.refill_per_second)).await;
    Ok(vec![
        Figure::from_value("new environments of one function, burst", limit.burst_count, estimate.burst_count),
        Figure::from_value("new environments of one function a second", limit.refill_per_second, estimate.per_second),
    ])
}

/// Saturates the account, and meanwhile times the retries of an `Event`.
pub(super) async fn measure_concurrency(subject: &Subject<'_>) -> anyhow::Result<Vec<Figure>> {
    let profile = &subject.profile.launcher;
    let limit = f64::from(profile.account_concurrency);
    // The calls continue until the crashes of the first workers have been replaced.
    let fill_seconds = 1.2 * limit / SATURATION_CALLS_PER_SECOND + 2.0 * profile.faults.crash_window_seconds;
    let calls_per_second = (1.5 * limit / fill_seconds).max(20.0);
    let saturation_time = get_unix_seconds() + fill_seconds;
    // An event that is sent at `saturation_time` is tried after 0, 1, 3 and 7 initial delays.
    let expected_retry_seconds = 7.0 * profile.throttle_retry_initial_seconds;
    let release_time = saturation_time + 4.0 * profile.throttle_retry_initial_seconds;
    let request = ProbeRequest { sleep_until_unix_seconds: release_time, ..Default::default() };
    let create_request = |request_index| {
        let call = subject.invoke_probe(request_index, InvocationType::RequestResponse, &request);
        async move {
            matches!(tokio::time::timeout(REFUSAL_TIMEOUT, call).await, Ok(Err(error)) if error.kind == CloudErrorKind::Throttled)
        }
    };
    let observe_saturation = async {
        sleep_until_unix_seconds(saturation_time).await;
        let send_time = get_unix_seconds();
        let send_event = |index| {
            let request = ProbeRequest { marker: subject.locate_marker("throttled", index), ..Default::default() };
            subject.invoke_probe(index, InvocationType::Event, &request)
        };
        futures::future::try_join_all((0..9).map(send_event)).await?;
        let status = fetch_status(&subject.get_lambda_client(0), None).await?;
        anyhow::Ok((send_time, status.launcher.counters.running_worker_count as f64))
    };
    let (samples, observation) = tokio::join!(
        run_at_rate(calls_per_second, Duration::from_secs_f64(fill_seconds), create_request),
        observe_saturation
    );
    let (send_time, worker_count) = observation?;
    sleep_until_unix_seconds(send_time + expected_retry_seconds + 2.0).await;
    let start_times = subject.read_markers("throttled").await?;
    let delays = start_times.values().map(|times| times[0] - send_time - subject.get_start_latency_seconds()).collect();
    Ok(vec![
        Figure::from_value("concurrent workers", limit, worker_count),
        Figure::from_condition("RequestResponse over the limit gets 429", samples.iter().any(|sample| sample.result)),
        Figure::from_median("Event over the limit, time to its fourth attempt (s)", expected_retry_seconds, delays),
    ])
}

pub(super) async fn measure_worker_limits(subject: &Subject<'_>) -> anyhow::Result<Vec<Figure>> {
    let profile = &subject.profile.launcher;
    let limits = profile.worker;
    let request =
        ProbeRequest { exhaust_descriptors: true, spin_thread_count: 2, spin_cpu_seconds: 3.0, ..Default::default() };
    let mut reports = Vec::new();
    for _ in 0..3 {
        reports.extend(run_probe(subject, &request).await?);
    }
    let collect_values = |get_value: fn(&ProbeReport) -> f64| reports.iter().map(get_value).collect();
    let descriptor_limit = limits.file_descriptor_count as f64;
    let mut figures = vec![
        Figure::from_median("worker vCPUs", 1.0, collect_values(|report| report.core_count.unwrap_or_default())),
        Figure::from_median(
            "worker file descriptors",
            descriptor_limit,
            collect_values(|report| report.descriptor_count),
        ),
        Figure::from_median(
            "worker deadline (s)",
            limits.timeout_seconds,
            collect_values(|report| report.seconds_to_deadline),
        ),
    ];
    for (percent, must_succeed, outcome_name) in [(95, true, "runs"), (105, false, "is killed")] {
        let spin = ProbeRequest { spin_thread_count: 1, spin_cpu_seconds: 0.3, ..Default::default() };
        for (resource_name, request) in [
            ("memory", ProbeRequest { allocate_mb: limits.memory_mb * percent / 100, ..spin.clone() }),
            ("temporary disk", ProbeRequest { temporary_file_mb: limits.temporary_disk_mb * percent / 100, ..spin }),
        ] {
            let has_succeeded = run_probe(subject, &request).await?.is_some();
            let name = format!("worker with {percent}% of its {resource_name} {outcome_name}");
            figures.push(Figure::from_condition(name, has_succeeded == must_succeed));
        }
    }
    for (invocation_type, limit_bytes) in [
        (InvocationType::Event, profile.event_payload_bytes),
        (InvocationType::RequestResponse, profile.request_response_payload_bytes),
    ] {
        let is_accepted = async |size_bytes: usize| {
            let payload = format!("{{}}{}", " ".repeat(size_bytes.saturating_sub(2))).into();
            subject
                .get_lambda_client(0)
                .invoke_function(&format_function_name(1), invocation_type, payload)
                .await
                .is_ok()
        };
        let is_exact = is_accepted(limit_bytes).await && !is_accepted(limit_bytes + 1).await;
        figures.push(Figure::from_condition(
            format!("{invocation_type:?} payload limit is {limit_bytes} bytes"),
            is_exact,
        ));
    }
    Ok(figures)
}

/// Returns `None` if a limit killed the worker. Repeats the request after an injected crash or on a slow worker.
async fn run_probe(subject: &Subject<'_>, request: &ProbeRequest) -> anyhow::Result<Option<ProbeReport>> {
    let mut last_response = String::new();
    for attempt_index in 0..MAX_PROBE_ATTEMPT_COUNT {
        let output = subject.invoke_probe(attempt_index + 1, InvocationType::RequestResponse, request).await?;
        last_response = String::from_utf8_lossy(&output.payload).into_owned();
        match ProbeReport::from_result(&Ok(output)) {
            Some(report) if !report.has_slow_key => return Ok(Some(report)),
            None if last_response.contains("exceeded its") => return Ok(None),
            _ => {}
        }
    }
    bail!("the probe gave no usable result in {MAX_PROBE_ATTEMPT_COUNT} attempts; its last response: {last_response}")
}
