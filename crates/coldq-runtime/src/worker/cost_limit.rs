//! Stops a query whose cost exceeds its limit. Every coordinator checks it.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use coldq_aws::CloudError;
use coldq_protocol::{FailureKind, QueryFailure};
use tokio::time::sleep;

use super::context::{Worker, WorkerEnd};
use crate::worker_census::take_census;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A census costs up to 160 requests. The next is due when the query would reach its limit at this multiple of its
/// known rate of spending.
const RATE_MARGIN_FACTOR: f64 = 4.0;
/// The rate can rise further, so a census is also due at this age, and whenever the age has grown by half.
const FIRST_CENSUS_AGE: Duration = Duration::from_secs(5);

impl Worker {
    pub async fn enforce_cost_limit(&self) -> Result<Infallible, CloudError> {
        let plan = &self.query.plan;
        let Some(limit_dollars) = plan.cost_limit_dollars.filter(|_| self.is_coordinator()) else {
            return pending().await;
        };
        let (mut dollars, mut census_age, mut measured_rate) = (0.0, Duration::ZERO, 0.0);
        while dollars <= limit_dollars {
            sleep(MIN_CHECK_INTERVAL).await;
            let (own_usage, age) = (self.measure_usage(), self.query.get_age());
            let own_dollars = own_usage.compute_cost_dollars();
            let rate = (own_dollars / own_usage.worker_seconds * f64::from(plan.count_workers())).max(measured_rate);
            let seconds = age.saturating_sub(census_age).max(MIN_CHECK_INTERVAL).as_secs_f64();
            if dollars + rate * RATE_MARGIN_FACTOR * seconds > limit_dollars
                || age > FIRST_CENSUS_AGE.max(census_age * 3 / 2)
            {
                let census_dollars = take_census(&self.query).await?.usage.compute_cost_dollars().max(own_dollars);
                (dollars, census_age, measured_rate) = (census_dollars, age, (census_dollars - dollars) / seconds);
            }
        }
        let message = format!("the query was stopped at a cost of ${dollars:.6}, above its limit of ${limit_dollars}");
        Ok(self.terminate_worker(WorkerEnd::Failed(QueryFailure::new(FailureKind::CostLimit, message))).await)
    }
}
