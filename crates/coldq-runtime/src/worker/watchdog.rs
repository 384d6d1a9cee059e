//! The watchdog of a query without a client. It is an `Event`, so the launcher runs it again if it is lost.
//!
//! It invokes nobody: it continues as a coordinator itself. That needs no second concurrency slot, and works while
//! Invoke fails.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::context::{Worker, WorkerEnd};
use crate::failure_detector::START_TIMEOUT;
use crate::heartbeat::{Heartbeat, WATCHDOG_PROGRESS, WorkerState};

/// Added to the heartbeat interval, so that the coordinators replace each other first.
const CHECK_MARGIN: Duration = Duration::from_secs(1);

impl Worker {
    pub async fn run_watchdog(&self) -> WorkerEnd {
        let (query, mut previous_vacancy, mut heartbeat_due_at) = (&self.query, None, Instant::now());
        self.mark_secondary();
        loop {
            let interval = query.get_heartbeat_interval() + CHECK_MARGIN;
            if Instant::now() + interval > heartbeat_due_at {
                heartbeat_due_at = Instant::now() + WATCHDOG_PROGRESS.lease.get_duration();
                self.write_heartbeat(Some(WATCHDOG_PROGRESS)).await.ok();
            }
            let heartbeats = query.list_heartbeats(None, None).await;
            let vacancy = heartbeats.ok().and_then(|heartbeats| self.find_vacancy(&heartbeats));
            if let Some((worker_index, generation)) = vacancy.filter(|_| vacancy == previous_vacancy)
                && query.scratch.acquire_key(&query.locate_heartbeat(worker_index, generation)).await
            {
                return WorkerEnd::Promoted { worker_index, generation };
            }
            previous_vacancy = vacancy;
            sleep(if vacancy.is_some() { START_TIMEOUT } else { interval }).await;
        }
    }

    /// Returns the index and the next generation of a coordinator that the launcher has not started, or of the first if
    /// none runs.
    fn find_vacancy(&self, heartbeats: &[Heartbeat]) -> Option<(u32, u32)> {
        let mut indices = 0..self.query.plan.count_coordinators();
        let list_generations = |index| heartbeats.iter().filter(move |heartbeat| heartbeat.worker_index == index);
        let is_running = |heartbeat| self.query.find_recent_progress(heartbeat).is_some();
        let worker_index = match indices.clone().flat_map(list_generations).any(is_running) {
            true => indices
                .find(|&index| list_generations(index).all(|heartbeat| heartbeat.state == WorkerState::Claimed))?,
            false => 0,
        };
        let generation = list_generations(worker_index).map(|heartbeat| heartbeat.generation).max().unwrap_or(0);
        Some((worker_index, generation + 1))
    }
}
