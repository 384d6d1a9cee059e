//! Checks of the functions' versions and of their concurrency limit.

use std::time::Duration;

use coldq_aws::{CloudError, CloudErrorKind, FunctionInvoker, InvocationType, InvokeOutput, LambdaClient};
use coldq_protocol::cost::MAX_WORKER_COUNT;
use coldq_protocol::{Deployment, FUNCTION_COUNT, FunctionSet, ProgramVersion, VERSION_REQUEST};
use tokio::time::{sleep, timeout};

use super::finding::{CheckResult, Problem, combine_checks};

/// For one query at full width, with its backups.
const RECOMMENDED_CONCURRENCY: u32 = MAX_WORKER_COUNT + MAX_WORKER_COUNT / 10;
const INVOCATION_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MISSING_FUNCTION_FIX: &str =
    "set COLDQ_INSTALLATION to the stack's output ColdqInstallation, and AWS_REGION to its region";

pub(super) async fn check_versions(lambda: &LambdaClient, deployment: &Deployment) -> CheckResult {
    combine_checks(
        (0..FUNCTION_COUNT)
            .map(|index| check_version(lambda, deployment.format_function_name(FunctionSet::Shared, index))),
    )
    .await?;
    Ok(format!("all {FUNCTION_COUNT} run the client's version, {}", ProgramVersion::get_current()))
}

async fn check_version(lambda: &LambdaClient, function_name: String) -> CheckResult<()> {
    let output = request_version(lambda, &function_name).await;
    let payload = output.map_err(|error| Problem::from_cloud_error(error, MISSING_FUNCTION_FIX))?.payload;
    let expected = ProgramVersion::get_current();
    let cause = match serde_json::from_slice::<ProgramVersion>(&payload) {
        Ok(version) if version == expected => return Ok(()),
        Ok(version) => format!("{function_name} runs {version}, but the client is {expected}"),
        Err(_) => format!(
            "{function_name} reports no version, so it is older or cannot start: {}",
            String::from_utf8_lossy(&payload)
        ),
    };
    Err(Problem::new(
        cause,
        "deploy the coldq-function.zip that was built with this client, or install the client that was built with the functions",
    ))
}

/// Repeats a call that is refused, crashes or pauses, as a query would.
async fn request_version(lambda: &LambdaClient, function_name: &str) -> Result<InvokeOutput, CloudError> {
    let invoke_function = async || {
        let call = lambda.invoke_function(function_name, InvocationType::RequestResponse, VERSION_REQUEST.into());
        timeout(INVOCATION_TIMEOUT, call).await.map_err(|_| {
            CloudError::new(
                CloudErrorKind::Transient,
                format!("{function_name} did not respond within {INVOCATION_TIMEOUT:?}"),
            )
        })?
    };
    for _ in 1..MAX_ATTEMPT_COUNT {
        let result = invoke_function().await;
        if !result.as_ref().map_or_else(CloudError::is_retryable, |output| output.is_function_error) {
            return result;
        }
        sleep(RETRY_DELAY).await;
    }
    invoke_function().await
}

pub(super) async fn check_concurrency(lambda: &LambdaClient, deployment: &Deployment) -> CheckResult {
    let limit = (lambda
        .fetch_concurrency_limit(&deployment.format_function_name(FunctionSet::Shared, 0), FUNCTION_COUNT)
        .await)
        .map_err(|error| Problem::from_cloud_error(error, MISSING_FUNCTION_FIX).into_warning())?;
    let detail = format!("{} workers can run at once", limit.execution_count);
    if limit.execution_count >= RECOMMENDED_CONCURRENCY {
        return Ok(detail);
    }
    let fix = if limit.is_reserved {
        format!(
            "set the stack's FunctionConcurrency to 0, or to at least {}",
            RECOMMENDED_CONCURRENCY.div_ceil(FUNCTION_COUNT)
        )
    } else {
        format!(
            "in Service Quotas, raise Lambda's \"Concurrent executions\" by {}",
            RECOMMENDED_CONCURRENCY - limit.execution_count
        )
    };
    Err(Problem::new(format!("only {detail}, so the widest queries are slower"), fix).into_warning())
}
