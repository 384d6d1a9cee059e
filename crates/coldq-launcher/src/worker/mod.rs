//! Runs workers on this machine: processes whose limits and faults are applied from outside.

mod cpu_limit;
mod environment;
mod faults;
mod log;
mod process;
mod runtime_api;
mod spawner;
mod store_endpoint;
mod supervisor;
mod usage;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use coldq_profile::{AccessKey, KeyClass, REGION};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::environment::{Environment, IdleEnvironments, Runtime};
pub(crate) use self::faults::draw_duplicate_delay;
use self::faults::{ExecutionFaults, draw_execution_faults};
use self::runtime_api::{RuntimeAddresses, RuntimeServer};
use self::spawner::Spawner;
use self::store_endpoint::StoreEndpointSelector;
use self::supervisor::Supervisor;
use crate::front::format_function_name;
use crate::invocation::{Attempt, Invocation, Outcome};
use crate::node::{LauncherArgs, NodeContext};
use crate::placement::WorkerSlot;

/// Variables of the node's own environment that workers inherit. They see no others.
const INHERITED_VARIABLES: [&str; 4] = ["PATH", "LD_LIBRARY_PATH", "RUST_BACKTRACE", "RUST_LOG"];

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ExecutionRequest {
    pub reservation_id: u64,
    invocation: Invocation,
    attempt: Attempt,
    faults: ExecutionFaults,
    /// What is left of the invoke latency and the cold start. The worker gets its event no earlier.
    start_delay: Duration,
    /// The same for a reused process, which has no cold start.
    warm_start_delay: Duration,
}

impl ExecutionRequest {
    pub fn new(
        invocation: &Invocation,
        attempt: Attempt,
        reservation_id: u64,
        cold_start_time: Instant,
        context: &NodeContext,
    ) -> Self {
        let faults = draw_execution_faults(&context.profile.launcher, invocation.fault_seed, attempt);
        let start_delay = (cold_start_time + faults.cold_start).saturating_duration_since(Instant::now());
        let warm_start_delay = cold_start_time.saturating_duration_since(Instant::now());
        Self { reservation_id, invocation: invocation.clone(), attempt, faults, start_delay, warm_start_delay }
    }
}

pub(crate) struct Executor {
    context: Arc<NodeContext>,
    spawner: Spawner,
    idle_environments: IdleEnvironments,
    runtime_addresses: RuntimeAddresses,
    store_endpoints: Arc<StoreEndpointSelector>,
    temporary_root: PathBuf,
    shared_key: Option<AccessKey>,
    /// The `NAME=VALUE` entries that are equal for all workers.
    shared_variables: Vec<String>,
}

impl Executor {
    pub fn start(context: Arc<NodeContext>, args: &LauncherArgs, lambda_endpoint: String) -> anyhow::Result<Arc<Self>> {
        let temporary_root = std::path::absolute(args.common.data_directory.join("tmp"))?;
        if temporary_root.exists() {
            std::fs::remove_dir_all(&temporary_root)?;
        }
        std::fs::create_dir_all(&temporary_root)
            .with_context(|| format!("cannot create `{}`", temporary_root.display()))?;
        let limits = context.profile.launcher.worker;
        let mut shared_variables = vec![
            "AWS_EC2_METADATA_DISABLED=true".to_owned(),
            format!("AWS_REGION={REGION}"),
            format!("AWS_DEFAULT_REGION={REGION}"),
            format!("AWS_ENDPOINT_URL_LAMBDA={lambda_endpoint}"),
            format!("AWS_LAMBDA_FUNCTION_MEMORY_SIZE={}", limits.memory_mb),
            "AWS_LAMBDA_FUNCTION_VERSION=$LATEST".to_owned(),
            "AWS_LAMBDA_INITIALIZATION_TYPE=on-demand".to_owned(),
            format!("COLDQ_URL={}", args.coldq_url),
            "LANG=C.UTF-8".to_owned(),
            "TZ=:UTC".to_owned(),
            "_HANDLER=bootstrap".to_owned(),
        ];
        let inherit_variable = |name| Some(format!("{name}={}", std::env::var(name).ok()?));
        shared_variables.extend(INHERITED_VARIABLES.into_iter().filter_map(inherit_variable));
        let log_pipe = log::start_worker_log(args.common.data_directory.join("workers.log"))?;
        Ok(Arc::new(Self {
            spawner: Spawner::start(&args.worker_command, limits, log_pipe.into())?,
            idle_environments: IdleEnvironments::default(),
            runtime_addresses: RuntimeAddresses::reserve_port()?,
            store_endpoints: StoreEndpointSelector::new(args.store_endpoints.clone()),
            context,
            temporary_root,
            shared_key: args.share_loader_key.then_some(AccessKey::LOADER),
            shared_variables,
        }))
    }

    /// Starts one worker. The future yields its outcome, or `None` if no process could be started.
    ///
    /// Dropping the future before the worker has received its event cancels the execution. A front that timed out on
    /// an overloaded or paused machine has placed the execution elsewhere, and running both would add to the overload.
    pub fn execute_invocation(
        self: Arc<Self>,
        request: ExecutionRequest,
        slot: WorkerSlot,
    ) -> impl Future<Output = Option<Outcome>> {
        let (outcome_sender, outcome_receiver) = oneshot::channel();
        tokio::spawn(async move {
            let idle_environment = self.idle_environments.take_environment(request.invocation.function_index);
            let mut environment = idle_environment.unwrap_or_else(|| self.create_environment(&request));
            if let Err(error) = self.run_worker(request, &mut environment, slot, outcome_sender).await {
                tracing::error!("cannot start a worker: {error:#}");
            }
            match self.context.profile.launcher.environment_idle_seconds.map(Duration::from_secs_f64) {
                Some(idle_timeout) => self.idle_environments.keep_environment(environment, idle_timeout).await,
                None => environment.destroy_environment().await,
            }
        });
        outcome_receiver.map(Result::ok)
    }

    fn create_environment(&self, request: &ExecutionRequest) -> Environment {
        let class = if request.faults.is_slow { KeyClass::SlowWorker } else { KeyClass::Worker };
        let key = AccessKey { class, number: rand::random() };
        let directory = self.temporary_root.join(key.to_string());
        Environment { function_index: request.invocation.function_index, key, directory, runtime: None }
    }

    async fn run_worker(
        &self,
        mut request: ExecutionRequest,
        environment: &mut Environment,
        slot: WorkerSlot,
        mut outcome_sender: oneshot::Sender<Outcome>,
    ) -> anyhow::Result<()> {
        let now = Instant::now();
        self.end_unusable_runtime(environment).await;
        let (runtime, start_delay) = match environment.runtime.take() {
            Some(runtime) => (runtime, request.warm_start_delay),
            None => {
                // The front learns that no process was started, and the supervisor cancels the one that starts late.
                let abandon_execution = || outcome_sender = oneshot::channel().0;
                let start = self
                    .context
                    .health
                    .watch_process_start(self.start_runtime(environment, slot.get_node_load()), abandon_execution);
                (start.await.inspect_err(|_| self.context.health.record_start_failure())?, request.start_delay)
            }
        };
        // The key limits the bandwidth, so an environment stays as slow as it was created.
        request.faults.is_slow = environment.key.class == KeyClass::SlowWorker;
        let supervisor = Supervisor::new(&self.context, &request, runtime, &environment.directory, outcome_sender);
        environment.runtime = supervisor.supervise_worker(&request.invocation, now + start_delay, slot).await;
        Ok(())
    }

    /// Ends an idle process that has died, or whose S3 endpoint a new worker would not get.
    async fn end_unusable_runtime(&self, environment: &mut Environment) {
        let Some(runtime) = environment.runtime.take() else { return };
        if self.store_endpoints.select_endpoint().await == runtime.store_endpoint && !runtime.process.has_exited() {
            environment.runtime = Some(runtime);
        } else {
            runtime.process.kill_and_reap().await;
        }
    }

    async fn start_runtime(&self, environment: &Environment, node_load: f64) -> anyhow::Result<Runtime> {
        let listener = self.runtime_addresses.bind_listener().context("cannot listen for the Runtime API")?;
        let store_endpoint = self.store_endpoints.select_endpoint().await;
        let variables = self.build_variables(environment, listener.local_addr()?, store_endpoint);
        let process = self.spawner.spawn_worker(variables, environment.directory.clone(), node_load).await?;
        Ok(Runtime {
            process,
            server: RuntimeServer::start(self.context.clone(), listener),
            store_endpoint: store_endpoint.to_owned(),
        })
    }

    fn build_variables(
        &self,
        environment: &Environment,
        runtime_address: SocketAddr,
        store_endpoint: &str,
    ) -> Vec<String> {
        let (key, directory) = (environment.key, &environment.directory);
        let credentials = self.context.secret.derive_credentials(self.shared_key.unwrap_or(key));
        let function_name = format_function_name(environment.function_index);
        let mut variables = self.shared_variables.clone();
        variables.extend([
            format!("AWS_ACCESS_KEY_ID={}", credentials.access_key_id),
            format!("AWS_SECRET_ACCESS_KEY={}", credentials.secret_access_key),
            format!("AWS_ENDPOINT_URL_S3={store_endpoint}"),
            format!("AWS_LAMBDA_FUNCTION_NAME={function_name}"),
            format!("AWS_LAMBDA_LOG_GROUP_NAME=/aws/lambda/{function_name}"),
            format!("AWS_LAMBDA_LOG_STREAM_NAME={:016x}", key.number),
            format!("AWS_LAMBDA_RUNTIME_API={runtime_address}"),
            format!("LAMBDA_TASK_ROOT={}", directory.display()),
            format!("TMPDIR={}", directory.display()),
        ]);
        variables
    }
}
