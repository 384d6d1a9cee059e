//! The store's latency quantiles and injected errors.

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, GetOptions, ObjectStore, PutMode};
use coldq_profile::LatencyQuantiles;

use super::figure::Figure;
use super::load::{Sample, run_at_rate, sort_latencies_ms};
use super::subject::Subject;

const MAX_REQUESTS_PER_SECOND: f64 = 2_500.0;
static OBJECT_BODY: [u8; 1024] = [7; 1024];

#[derive(Debug, Clone, Copy)]
enum Operation {
    Get,
    List,
    Delete,
    Put,
}

type Samples = Vec<Sample<Result<(), CloudError>>>;

pub(super) async fn measure_latency_and_errors(subject: &Subject<'_>) -> anyhow::Result<Vec<Figure>> {
    let profile = &subject.profile.store;
    let locations: Vec<_> =
        (0..subject.get_bucket_count()).map(|index| subject.locate_object(index, "latency/read/object")).collect();
    let write_object =
        |location| subject.setup_store.put_object(location, vec![Bytes::from_static(&OBJECT_BODY)], PutMode::Overwrite);
    futures::future::try_join_all(locations.iter().map(write_object)).await?;

    let mut figures = Vec::new();
    let mut all_samples = Vec::new();
    for (operation, name, expected) in [
        (Operation::Get, "GET", profile.read_latency_ms),
        (Operation::List, "LIST", profile.write_latency_ms),
        (Operation::Delete, "DELETE", profile.write_latency_ms),
        (Operation::Put, "PUT", profile.write_latency_ms),
    ] {
        let samples = sample_operation(subject, operation).await;
        figures.extend(compare_quantiles(name, expected, &sort_latencies_ms(&samples)));
        if matches!(operation, Operation::Put) && profile.error_probability > 0.0 {
            figures.push(measure_failed_write_effect(subject, &samples).await?);
        }
        all_samples.extend(samples);
    }
    let errors: Vec<_> = all_samples.iter().filter_map(|sample| sample.result.as_ref().err()).collect();
    figures.push(Figure::from_proportion("store errors", profile.error_probability, errors.len(), all_samples.len()));
    if profile.error_probability > 0.0 {
        let closed_count = errors.iter().filter(|error| !error.message.contains("500 InternalError")).count();
        let name = "store errors that close the connection";
        figures.push(Figure::from_proportion(name, profile.closed_connection_probability, closed_count, errors.len()));
    }
    Ok(figures)
}

async fn sample_operation(subject: &Subject<'_>, operation: Operation) -> Samples {
    let allowed_per_second = subject.profile.store.rate_limit.map_or(f64::INFINITY, |limit| {
        0.5 * limit.writes_per_second.min(limit.reads_per_second) * subject.get_bucket_count() as f64
    });
    let create_request = |request_index| {
        let client = subject.get_s3_client(request_index);
        let read_location = subject.locate_object(request_index, "latency/read/object");
        let write_location = subject.locate_object(request_index, format!("latency/write/{request_index}"));
        async move {
            match operation {
                Operation::Get => client.get_object(&read_location, GetOptions::default()).await.map(drop),
                Operation::List => client.list_page(&read_location, None, 1).await.map(drop),
                Operation::Delete => client.delete_objects(&write_location.bucket, &[write_location.key]).await,
                Operation::Put => {
                    let body = vec![Bytes::from_static(&OBJECT_BODY)];
                    client.put_object(&write_location, body, PutMode::Overwrite).await.map(drop)
                }
            }
        }
    };
    run_at_rate(MAX_REQUESTS_PER_SECOND.min(allowed_per_second), subject.sample_duration, create_request).await
}

fn compare_quantiles(operation_name: &str, expected: Option<LatencyQuantiles>, latencies_ms: &[f64]) -> [Figure; 5] {
    [("min", 0.0), ("p50", 0.5), ("p95", 0.95), ("p99", 0.99), ("p99.9", 0.999)].map(|(quantile_name, probability)| {
        let expected_ms = expected.map(|quantiles| quantiles.get_quantile_ms(probability));
        let name = format!("{operation_name} latency, {quantile_name} (ms)");
        Figure::from_quantile(name, expected_ms, probability, latencies_ms)
    })
}

async fn measure_failed_write_effect(subject: &Subject<'_>, put_samples: &Samples) -> anyhow::Result<Figure> {
    let failures = put_samples.iter().enumerate().filter(|(_, sample)| sample.result.is_err());
    let check_existence = async |(request_index, _)| {
        let location = subject.locate_object(request_index, format!("latency/write/{request_index}"));
        match subject.setup_store.get_object(&location, GetOptions::default()).await {
            Err(error) if error.kind == CloudErrorKind::NotFound => Ok(false),
            result => result.map(|_| true),
        }
    };
    let outcomes = futures::future::try_join_all(failures.map(check_existence)).await?;
    let stored_count = outcomes.iter().filter(|&&is_stored| is_stored).count();
    let probability = subject.profile.store.failed_write_effect_probability;
    Ok(Figure::from_proportion("failed PUTs that take effect", probability, stored_count, outcomes.len()))
}
