//! A client that is suspended across its deadline reports the stored outcome.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use coldq_protocol::FailureKind;
use coldq_simulation::Shape;
use tokio::time::{sleep, timeout_at};

use crate::{build_workload, run_with_seeds};

#[test]
fn client_that_is_suspended_around_its_commit_reports_the_timeout() {
    let workload = build_workload(Shape::Aggregate, 2, 600.0);
    // The client sends the commit's first request at 3 s, and would stop waiting for it at 3.9 s.
    for suspension_ms in (2990..3030).step_by(5) {
        run_with_seeds("fault-free", 4, async |world| {
            let request = world.create_request(Duration::from_secs(4));
            let handle = world.start_client().submit_query(request, &workload.graph).await?;
            let mut outcome = pin!(handle.wait_for_outcome());
            ensure!(timeout_at(world.started_at + Duration::from_millis(suspension_ms), &mut outcome).await.is_err());
            sleep(Duration::from_secs(3)).await;
            let outcome = outcome.await.context(format!("suspension_ms={suspension_ms}"))?;
            ensure!(outcome.result.is_err_and(|failure| failure.kind == FailureKind::Timeout));
            Ok(())
        });
    }
}
