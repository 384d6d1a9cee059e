//! The cloud under test, and clients of it. The measuring clients send each request once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldq_aws::{
    Cloud, CloudConfig, CloudError, FunctionInvoker, InvocationType, InvokeOutput, LambdaClient, ObjectLocation,
    ObjectStore, S3Client,
};
use coldq_launcher::{FUNCTION_COUNT, format_function_name};
use coldq_profile::{AccessKey, KeyClass, Profile};
use nix::time::ClockId;
use nix::unistd::Pid;

use super::probe::ProbeRequest;
use crate::layout::Role;
use crate::running_cloud::{RunningCloud, list_bucket_names};

/// A client opens at most 400 connections, and the concurrency measurement needs over 10,000.
const CLIENT_COUNT: usize = 48;

pub(super) struct Subject<'a> {
    cloud: &'a RunningCloud,
    pub profile: Profile,
    pub sample_duration: Duration,
    /// Retries, for setting up and reading back.
    pub setup_store: Arc<dyn ObjectStore>,
    buckets: Vec<String>,
    s3_clients: Vec<S3Client>,
    lambda_clients: Vec<Arc<LambdaClient>>,
}

impl<'a> Subject<'a> {
    pub fn new(cloud: &'a RunningCloud, profile: Profile, sample_seconds: u32) -> anyhow::Result<Self> {
        let configs: Vec<_> = (0..CLIENT_COUNT)
            .map(|node_index| build_node_config(cloud, AccessKey::LOADER, node_index))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            cloud,
            profile,
            sample_duration: Duration::from_secs(sample_seconds.into()),
            setup_store: Cloud::new(&cloud.loader_environment.build_config()?).store,
            buckets: list_bucket_names()?,
            s3_clients: configs.iter().map(S3Client::new).collect(),
            lambda_clients: configs.iter().map(|config| Arc::new(LambdaClient::new(config))).collect(),
        })
    }

    /// Returns the configuration of a new key, which has used none of its allowance. As in production, a client
    /// calls the public endpoints and a worker calls the nodes of its machine.
    pub fn create_config(&self, class: KeyClass) -> anyhow::Result<CloudConfig> {
        let key = AccessKey { class, number: rand::random() };
        match class {
            KeyClass::Client | KeyClass::Loader => {
                self.cloud.client_environment.with_key(&self.cloud.secret, key).build_config()
            }
            KeyClass::Worker | KeyClass::SlowWorker => build_node_config(self.cloud, key, 0),
        }
    }

    /// Consecutive request indexes go to different nodes.
    pub fn get_s3_client(&self, request_index: usize) -> S3Client {
        self.s3_clients[request_index % CLIENT_COUNT].clone()
    }

    pub fn get_lambda_client(&self, request_index: usize) -> Arc<LambdaClient> {
        self.lambda_clients[request_index % CLIENT_COUNT].clone()
    }

    pub fn get_bucket_count(&self) -> usize {
        self.buckets.len()
    }

    /// Consecutive indexes give different buckets, and so different rate limits in every profile.
    pub fn locate_object(&self, bucket_index: usize, key: impl Into<String>) -> ObjectLocation {
        ObjectLocation::new(&self.buckets[bucket_index % self.buckets.len()], key)
    }

    /// Invokes the probe with the loader's key. Request indexes rotate over the nodes and the functions.
    pub fn invoke_probe(
        &self,
        request_index: usize,
        invocation_type: InvocationType,
        request: &ProbeRequest,
    ) -> impl Future<Output = Result<InvokeOutput, CloudError>> + use<> {
        let (client, payload) = (self.get_lambda_client(request_index), request.encode_payload());
        // The second term keeps a function from always reaching the same node.
        let function_name = format_function_name((request_index + request_index / CLIENT_COUNT) % FUNCTION_COUNT);
        async move { client.invoke_function(&function_name, invocation_type, payload).await }
    }

    /// Returns where the executions of one request write their markers.
    pub fn locate_marker(&self, group_name: &str, request_index: usize) -> Option<String> {
        Some(self.locate_object(request_index, format!("{group_name}/{request_index}-")).to_string())
    }

    /// Returns the start times of each request's executions, in Unix seconds and ascending order.
    pub async fn read_markers(&self, group_name: &str) -> anyhow::Result<BTreeMap<usize, Vec<f64>>> {
        let prefixes: Vec<_> =
            self.buckets.iter().map(|bucket| ObjectLocation::new(bucket, format!("{group_name}/"))).collect();
        let listings = prefixes.iter().map(|prefix| self.setup_store.list_objects(prefix));
        let mut start_times = BTreeMap::<usize, Vec<f64>>::new();
        for object in futures::future::try_join_all(listings).await?.into_iter().flatten() {
            if let Some((request_index, start_time)) = object.key[group_name.len() + 1..].split_once('-') {
                start_times.entry(request_index.parse()?).or_default().push(start_time.parse()?);
            }
        }
        start_times.values_mut().for_each(|times| times.sort_by(f64::total_cmp));
        Ok(start_times)
    }

    /// Excludes the workers.
    pub fn read_launcher_cpu_seconds(&self) -> anyhow::Result<f64> {
        let mut cpu_time = Duration::ZERO;
        for (node, &pid) in self.cloud.nodes.iter().zip(&self.cloud.processes.pids) {
            if node.role == Role::Launcher {
                cpu_time += Duration::from(ClockId::pid_cpu_clock_id(Pid::from_raw(pid as i32))?.now()?);
            }
        }
        Ok(cpu_time.as_secs_f64())
    }

    /// Returns the median time from an Invoke call to the worker's start.
    pub fn get_start_latency_seconds(&self) -> f64 {
        let launcher = &self.profile.launcher;
        (launcher.invoke_latency_ms + launcher.cold_start_ms.map_or(0.0, |latency| latency.median)) / 1e3
    }

    /// Returns the highest invocation rate, up to `max_per_second`, that stays well below the concurrency limit.
    pub fn limit_invocation_rate(&self, max_per_second: f64, worker_seconds: f64) -> f64 {
        let concurrency_limit = f64::from(self.profile.launcher.account_concurrency);
        max_per_second.min(0.5 * concurrency_limit / (worker_seconds + self.get_start_latency_seconds()))
    }
}

fn build_node_config(cloud: &RunningCloud, key: AccessKey, node_index: usize) -> anyhow::Result<CloudConfig> {
    let mut environment = cloud.client_environment.with_key(&cloud.secret, key);
    for (name, role) in [("AWS_ENDPOINT_URL_S3", Role::Store), ("AWS_ENDPOINT_URL_LAMBDA", Role::Launcher)] {
        let node = cloud.nodes.iter().filter(|node| node.role == role).cycle().nth(node_index);
        environment.0.extend(node.map(|node| (name, node.endpoint.clone())));
    }
    environment.build_config()
}
