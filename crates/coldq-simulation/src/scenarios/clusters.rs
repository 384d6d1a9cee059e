//! The test machines, with the costs that were measured on them.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::World;
use crate::machine::{Machine, NetworkCosts, Outage};

const OUTLIER_SLOW_FACTOR: f64 = 1.8;

#[derive(Debug, Clone, Copy)]
pub struct Cluster {
    pub machine_count: usize,
    pub cores_per_machine: usize,
    /// The slowest machine takes this many times as long as the fastest. The median one has the nominal speed.
    pub speed_ratio: f64,
    /// This fraction of the machines takes [`OUTLIER_SLOW_FACTOR`] times as long again.
    pub outlier_fraction: f64,
    pub network_costs: NetworkCosts,
    /// At this interval, a random machine is destroyed or paused.
    pub failure_interval: Option<Duration>,
}

impl Cluster {
    /// An exchanged byte costs 45 ns, of which its read is 15.
    pub const TWO_CORES_240: Self = Self {
        machine_count: 240,
        cores_per_machine: 2,
        speed_ratio: 1.5,
        outlier_fraction: 0.0,
        failure_interval: None,
        network_costs: NetworkCosts {
            seconds_per_read_byte: 15e-9,
            seconds_per_written_byte: 30e-9,
            seconds_per_read: 2.2e-3,
            seconds_per_write: 2.2e-3,
            worker_seconds_per_request: 0.3e-3,
        },
    };
    /// The machines of `journal/whole-archive.md`.
    pub const UNEVEN_240: Self = Self {
        outlier_fraction: 0.02,
        network_costs: NetworkCosts {
            seconds_per_read_byte: 10e-9,
            seconds_per_written_byte: 20e-9,
            ..Self::TWO_CORES_240.network_costs
        },
        ..Self::TWO_CORES_240
    };
    pub const TWO_CORES_48: Self = Self { machine_count: 48, ..Self::TWO_CORES_240 };
    /// See `journal/thousand-machines.md`.
    pub const ONE_CORE_984: Self = Self {
        machine_count: 984,
        cores_per_machine: 1,
        speed_ratio: 1.5,
        outlier_fraction: 0.0,
        failure_interval: None,
        network_costs: NetworkCosts {
            seconds_per_read_byte: 30e-9,
            seconds_per_written_byte: 30e-9,
            seconds_per_read: 4.5e-3,
            seconds_per_write: 4.5e-3,
            worker_seconds_per_request: 0.3e-3,
        },
    };
    pub const FAILING_984: Self = Self { failure_interval: Some(Duration::from_secs(4)), ..Self::ONE_CORE_984 };
    /// A local cloud, whose index nodes use the same cores.
    pub const SIX_CORES: Self = Self {
        machine_count: 1,
        cores_per_machine: 6,
        speed_ratio: 1.0,
        outlier_fraction: 0.0,
        failure_interval: None,
        network_costs: NetworkCosts {
            seconds_per_read_byte: 2e-9,
            seconds_per_written_byte: 4e-9,
            seconds_per_read: 0.5e-3,
            seconds_per_write: 2.7e-3,
            worker_seconds_per_request: 0.3e-3,
        },
    };
    /// The same, if requests wait only in the unequal queues of several store nodes, and never for the worker's core.
    pub const SIX_STORE_QUEUES: Self = Self {
        machine_count: 6,
        cores_per_machine: 1,
        speed_ratio: 2.0,
        outlier_fraction: 0.0,
        failure_interval: None,
        network_costs: NetworkCosts {
            seconds_per_read: 0.9e-3,
            worker_seconds_per_request: 0.0,
            ..Self::SIX_CORES.network_costs
        },
    };

    /// Makes all later workers of `world` run scaled workloads on these machines.
    pub fn install_machines(&self, world: &World) {
        let create_machine = |index| {
            let quantile = (index as f64 + 0.5) / self.machine_count as f64;
            let outlier_factor = if quantile > 1.0 - self.outlier_fraction { OUTLIER_SLOW_FACTOR } else { 1.0 };
            let slow_factor = self.speed_ratio.powf(quantile - 0.5) * outlier_factor;
            Arc::new(Machine::new(self.cores_per_machine, slow_factor))
        };
        let state = &mut *world.lock_state();
        state.faults.machines = (0..self.machine_count).map(create_machine).collect();
        state.faults.machines.shuffle(&mut state.rng);
        state.network_costs = Some(self.network_costs);
    }

    /// A machine that has failed gets no further worker, and an idle one replaces it.
    pub async fn inject_failures(&self, world: &World) -> Infallible {
        let Some(interval) = self.failure_interval else { return pending().await };
        loop {
            sleep(interval).await;
            let outage = Outage { duration: world.draw_duration(5.0, 30.0), is_permanent: world.draw_bool(0.5) };
            let index = world.draw_seed() as usize % self.machine_count;
            let machine = &mut world.lock_state().faults.machines[index];
            machine.outages.send_replace(outage);
            *machine = Arc::new(Machine::new(self.cores_per_machine, machine.slow_factor));
        }
    }
}
