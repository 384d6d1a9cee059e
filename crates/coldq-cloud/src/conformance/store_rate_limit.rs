//! The store's request rate limits, with the requests spread over all nodes.

use std::time::Duration;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectStore, PutMode};
use coldq_profile::RateLimitScope;

use super::figure::Figure;
use super::load::{AdmissionEstimate, estimate_admission};
use super::subject::Subject;

/// Offered to a profile without a limit, which must admit all of it.
const UNLIMITED_READS_PER_SECOND: f64 = 8_000.0;
const OVERLOAD_FACTOR: f64 = 1.6;

#[derive(Clone, Copy)]
enum Access {
    Read,
    Write,
}

pub(super) async fn measure_rate_limits(subject: &Subject<'_>) -> anyhow::Result<Vec<Figure>> {
    let Some(limit) = subject.profile.store.rate_limit else {
        let estimate = overload_prefixes(subject, Access::Read, 0, 1, UNLIMITED_READS_PER_SECOND).await?;
        let name = "reads a second on one prefix, all admitted";
        return Ok(vec![Figure::from_value(name, UNLIMITED_READS_PER_SECOND, estimate.per_second)]);
    };
    let mut figures = Vec::new();
    for (bucket_index, name, access, per_second) in
        [(0, "reads", Access::Read, limit.reads_per_second), (1, "writes", Access::Write, limit.writes_per_second)]
    {
        let estimate = overload_prefixes(subject, access, bucket_index, 1, OVERLOAD_FACTOR * per_second).await?;
        figures.push(Figure::from_value(format!("{name} a second on one prefix"), per_second, estimate.per_second));
        let burst_count = per_second * limit.burst_seconds;
        figures.push(Figure::from_value(format!("burst of {name} on one prefix"), burst_count, estimate.burst_count));
    }
    let offered_per_second = OVERLOAD_FACTOR * limit.reads_per_second;
    let estimate = overload_prefixes(subject, Access::Read, 2, 2, offered_per_second).await?;
    let expected_per_second = match limit.scope {
        RateLimitScope::Prefix => offered_per_second,
        RateLimitScope::Bucket => limit.reads_per_second,
    };
    figures.push(Figure::from_value(
        "reads a second on two prefixes of a bucket",
        expected_per_second,
        estimate.per_second,
    ));
    Ok(figures)
}

/// A third of the requests end in 404 or 412, which must count toward the limit.
async fn overload_prefixes(
    subject: &Subject<'_>,
    access: Access,
    bucket_index: usize,
    prefix_count: usize,
    requests_per_second: f64,
) -> anyhow::Result<AdmissionEstimate> {
    let locate_object =
        |index, name: &str| subject.locate_object(bucket_index, format!("rate/{}/{name}", index % prefix_count));
    for prefix_index in 0..prefix_count {
        subject
            .setup_store
            .put_object(&locate_object(prefix_index, "existing"), Vec::new(), PutMode::Overwrite)
            .await?;
    }
    let burst_seconds = subject.profile.store.rate_limit.map_or(0.0, |limit| limit.burst_seconds);
    let drain_time = Duration::from_secs_f64(burst_seconds / (OVERLOAD_FACTOR - 1.0) + 0.5);
    let create_request = |request_index| {
        let client = subject.get_s3_client(request_index);
        let uses_existing_key = (request_index % 3 == 0) == matches!(access, Access::Write);
        let name = if uses_existing_key { "existing".to_owned() } else { request_index.to_string() };
        let location = locate_object(request_index, &name);
        async move {
            let error = match access {
                Access::Read => client.get_object(&location, GetOptions::default()).await.err(),
                Access::Write => client.put_object(&location, Vec::new(), PutMode::Create).await.err(),
            };
            !error.is_some_and(|error| matches!(error.kind, CloudErrorKind::Throttled | CloudErrorKind::Unreachable))
        }
    };
    Ok(estimate_admission(requests_per_second, drain_time, create_request).await)
}
