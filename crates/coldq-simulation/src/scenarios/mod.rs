//! Named workloads on models of the machines on which real ones were measured. See `journal/scheduler-simulation.md`.

mod clusters;
mod definitions;
mod run;

pub use clusters::Cluster;
pub use definitions::list_scenarios;
pub use run::{QueryRun, ScenarioRun, StageEnds};

use crate::scaled::{QueryModel, StageModel};

const MAX_UNSHRUNK_TASK_COUNT: u32 = 128;

#[derive(Debug, Clone)]
pub struct Scenario {
    pub name: &'static str,
    /// What the real system took.
    pub measured_seconds: &'static str,
    pub cluster: Cluster,
    pub profile_name: &'static str,
    /// The query whose latency is reported.
    pub query: QueryModel,
    pub timeout_seconds: u64,
    /// Without it, `query` runs once and alone.
    pub traffic: Option<Traffic>,
}

/// For `duration_seconds`, the scenario's query arrives at random times, and each analyst repeats `heavy_query`.
#[derive(Debug, Clone)]
pub struct Traffic {
    pub duration_seconds: f64,
    pub arrival_count: u32,
    pub heavy_query: QueryModel,
    pub heavy_analyst_count: u32,
    pub account_concurrency: u32,
}

impl Scenario {
    /// Divides the machines, and the tasks and data of stages wider than `MAX_UNSHRUNK_TASK_COUNT`, by `divisor`. The load
    /// per core stays about the same, while the launch and the exchanges get simpler. Smaller clusters stay unchanged.
    pub fn shrink_cluster(&mut self, divisor: u32) {
        if self.cluster.machine_count < Cluster::TWO_CORES_240.machine_count {
            return;
        }
        self.cluster.machine_count = self.cluster.machine_count.div_ceil(divisor as usize);
        self.cluster.failure_interval = self.cluster.failure_interval.map(|interval| interval * divisor);
        for stage in self.query.stages.iter_mut().filter(|stage| stage.task_count > MAX_UNSHRUNK_TASK_COUNT) {
            stage.task_count = stage.task_count.div_ceil(divisor);
            let StageModel { scanned_bytes, cpu_seconds, output_row_count, output_bytes, .. } = stage;
            for total in [scanned_bytes, cpu_seconds, output_row_count, output_bytes] {
                *total /= f64::from(divisor);
            }
        }
    }

    /// Returns the time of the launch, plus that of the query's CPU time and bytes if they were spread evenly over all
    /// cores. It counts one exchange level, and no request.
    pub fn compute_roofline_seconds(&self) -> f64 {
        let (costs, stages) = (self.cluster.network_costs, &self.query.stages);
        let cpu_seconds = stages.iter().map(|stage| {
            let read_seconds = (stage.scanned_bytes + stage.output_bytes) * costs.seconds_per_read_byte;
            stage.cpu_seconds + read_seconds + stage.output_bytes * costs.seconds_per_written_byte
        });
        let launch_seconds = if stages.iter().all(|stage| stage.task_count < 10) { 0.5 } else { 1.0 };
        launch_seconds + cpu_seconds.sum::<f64>() / (self.cluster.machine_count * self.cluster.cores_per_machine) as f64
    }
}
