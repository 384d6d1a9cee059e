//! One process's use of its machine's cores.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::World;
use crate::machine::{Machine, TIMER_RESOLUTION};

/// The CPU clock advances in steps of this size.
const CPU_QUANTUM: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub enum Thread {
    /// Runs tasks.
    Executor,
    /// Starts the process, and sends its requests.
    Main,
}

pub struct Processor {
    world: Arc<World>,
    /// If there is none, the process has cores of its own.
    pub machine: Option<Arc<Machine>>,
    slow_factor: f64,
    /// By [`Thread`], the CPU time that it has yet to consume because timers are too coarse.
    threads: [tokio::sync::Mutex<Duration>; 2],
    pub cpu_time: Mutex<Duration>,
    pub run_queue_time: Mutex<Duration>,
    /// See [`coldq_protocol::TaskExecutor::get_active_time`].
    pub active_time: Mutex<Duration>,
}

impl Processor {
    pub fn new(world: Arc<World>, machine: Option<Arc<Machine>>, slow_factor: f64) -> Self {
        let (threads, cpu_time, run_queue_time, active_time) = Default::default();
        Self { world, machine, slow_factor, threads, cpu_time, run_queue_time, active_time }
    }

    fn scale_to_machine(&self, cpu_time: Duration) -> Duration {
        self.machine.as_ref().map_or(cpu_time, |machine| cpu_time.mul_f64(machine.slow_factor))
    }

    /// Concurrent calls take turns on the executor's thread. Each takes at least 1 ms, unless `cpu_time` is zero.
    pub async fn consume_cpu_time(&self, cpu_time: Duration) {
        let mut cpu_time = self.scale_to_machine(cpu_time);
        while !cpu_time.is_zero() {
            let quantum = cpu_time.min(CPU_QUANTUM);
            let _thread = self.threads[Thread::Executor as usize].lock().await;
            self.run_quantum(quantum).await;
            cpu_time -= quantum;
        }
    }

    /// Occupies `thread` for a short computation. Fractions of 1 ms are carried over to the next call.
    pub async fn run_step(self: &Arc<Self>, thread: Thread, cpu_seconds: f64) {
        let step_time = self.scale_to_machine(Duration::from_secs_f64(cpu_seconds));
        if let Ok(mut remainder) = self.threads[thread as usize].try_lock()
            && *remainder + step_time < TIMER_RESOLUTION
        {
            *remainder += step_time;
            return;
        }
        // A caller that is paused, or not polled, must not keep the thread or the core.
        let processor = self.clone();
        let step = tokio::spawn(async move {
            let mut remainder = processor.threads[thread as usize].lock().await;
            *remainder += step_time;
            while *remainder >= TIMER_RESOLUTION {
                let quantum = Duration::from_millis(remainder.as_millis() as u64).min(CPU_QUANTUM);
                processor.run_quantum(quantum).await;
                *remainder -= quantum;
            }
        });
        step.await.expect("a step does not panic");
    }

    async fn run_quantum(&self, quantum: Duration) {
        let (duration, shares_with_network) =
            (quantum.mul_f64(self.slow_factor), self.world.get_network_costs().is_some());
        let queued_at = Instant::now();
        // A slow worker is mostly stopped, so Linux schedules it at once when it continues.
        match self.machine.as_ref().filter(|_| !shares_with_network || self.slow_factor == 1.0) {
            None => sleep(duration).await,
            Some(machine) => {
                let _core = machine.acquire_core().await;
                *self.run_queue_time.lock() += queued_at.elapsed();
                if shares_with_network {
                    let started_at = Instant::now();
                    machine.run_on_core(quantum).await;
                    *self.run_queue_time.lock() += started_at.elapsed().saturating_sub(quantum);
                } else {
                    sleep(duration).await;
                }
            }
        }
        *self.cpu_time.lock() += quantum;
        *self.active_time.lock() += queued_at.elapsed();
        self.world.lock_state().counters.usage.cpu_seconds += quantum.as_secs_f64();
    }
}
