//! Runs a scenario, checks every answer, and measures it from outside.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldq_profile::Profile;
use coldq_protocol::AttemptKind;
use coldq_runtime::{Policy, QueryRequest};
use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{Scenario, Traffic};
use crate::scaled::ScaledWorkload;
use crate::store::parse_commit_key;
use crate::{Counters, World, run_simulation};

const HEAVY_TIMEOUT_SECONDS: u64 = 60;
/// Analysts who start together launch their first queries within this time.
const MAX_PLANNING_SECONDS: f64 = 0.5;
const MIN_WIDE_TASK_COUNT: usize = 10;

/// When a stage's commits were stored, in ascending seconds since the submission. Unlike timelines, they include uploads.
pub type StageEnds = Vec<f64>;

#[derive(Debug, Clone, Default, PartialEq)]
pub struct QueryRun {
    /// Until the client has the outcome or an error.
    pub latency_seconds: f64,
    pub error: Option<String>,
    /// When the median task of the first stage started.
    pub start_seconds: f64,
    /// By the index of the scheduled stage.
    pub stages: BTreeMap<u32, StageEnds>,
}

#[derive(Debug, Clone, PartialEq)]
pub struct ScenarioRun {
    pub queries: Vec<QueryRun>,
    pub heavy_queries: Vec<QueryRun>,
    /// Until the last query ended.
    pub duration_seconds: f64,
    /// For all queries together.
    pub counters: Counters,
}

impl QueryRun {
    /// Returns the time during which any wide stage had committed nine tenths of its tasks, but not all.
    pub fn compute_last_tenth_seconds(&self) -> f64 {
        let wide_stages = self.stages.values().filter(|ends| ends.len() >= MIN_WIDE_TASK_COUNT);
        let tails = wide_stages.map(|ends| (ends[(ends.len() * 9).div_ceil(10) - 1], ends[ends.len() - 1]));
        let mut tails = Vec::from_iter(tails);
        tails.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (mut seconds, mut covered_until) = (0.0, 0.0);
        for (start, end) in tails {
            seconds += (end - start.max(covered_until)).max(0.0);
            covered_until = end.max(covered_until);
        }
        seconds
    }
}

impl Scenario {
    /// Returns an error if an answer is wrong. A failed query is part of the result.
    pub fn run_seed(&self, seed: u64, policy: &Policy) -> Result<ScenarioRun> {
        let mut profile = Profile::load(self.profile_name)?;
        if let Some(traffic) = &self.traffic {
            profile.launcher.account_concurrency = traffic.account_concurrency;
        }
        run_simulation(profile, seed, async |world| {
            self.cluster.install_machines(&world);
            let run_queries = async {
                if let Some(traffic) = &self.traffic {
                    return self.run_traffic(&world, traffic, policy).await;
                }
                let run = Self::run_query(&world, &self.query.build_workload(), policy, self.timeout_seconds).await?;
                Ok((vec![run], Vec::new()))
            };
            let (queries, heavy_queries) = tokio::select! {
                biased;
                runs = run_queries => runs?,
                never = self.cluster.inject_failures(&world) => match never {},
            };
            let duration_seconds = world.started_at.elapsed().as_secs_f64();
            world.wait_until_idle().await;
            Ok(ScenarioRun { queries, heavy_queries, duration_seconds, counters: world.get_counters() })
        })
    }

    async fn run_traffic(
        &self,
        world: &Arc<World>,
        traffic: &Traffic,
        policy: &Policy,
    ) -> Result<(Vec<QueryRun>, Vec<QueryRun>)> {
        let (workload, heavy_workload) = (self.query.build_workload(), traffic.heavy_query.build_workload());
        let arrivals = (0..traffic.arrival_count).map(async |_| {
            sleep(world.draw_duration(0.0, traffic.duration_seconds)).await;
            Self::run_query(world, &workload, policy, self.timeout_seconds).await
        });
        let analysts = (0..traffic.heavy_analyst_count).map(async |_| {
            let mut runs = Vec::new();
            sleep(world.draw_duration(0.0, MAX_PLANNING_SECONDS)).await;
            while world.started_at.elapsed().as_secs_f64() < traffic.duration_seconds {
                runs.push(Self::run_query(world, &heavy_workload, policy, HEAVY_TIMEOUT_SECONDS).await?);
            }
            Ok(runs)
        });
        let (runs, heavy_runs) = futures::try_join!(try_join_all(arrivals), try_join_all(analysts))?;
        Ok((runs, heavy_runs.concat()))
    }

    async fn run_query(
        world: &Arc<World>,
        workload: &ScaledWorkload,
        policy: &Policy,
        timeout_seconds: u64,
    ) -> Result<QueryRun> {
        let (client, submitted_at) = (world.start_client().with_policy(policy.clone()), Instant::now());
        let request = world.create_request(Duration::from_secs(timeout_seconds));
        let wait_for_outcome = async {
            let handle = client
                .submit_query(QueryRequest { records_timeline: true, joins_queue: true, ..request }, &workload.graph)
                .await?;
            anyhow::Ok((handle.get_record().query_id, handle.wait_for_outcome().await?))
        };
        let result = wait_for_outcome.await;
        let mut run = QueryRun { latency_seconds: submitted_at.elapsed().as_secs_f64(), ..QueryRun::default() };
        let (query_id, outcome) = match result {
            Ok(result) => result,
            Err(error) => return Ok(QueryRun { error: Some(error.to_string()), ..run }),
        };

        let id_text = query_id.to_string();
        for (location, &time) in &world.lock_state().modified_times {
            if let Some((stage_index, _)) = parse_commit_key(location).filter(|_| location.key.contains(&id_text)) {
                run.stages.entry(stage_index).or_default().push((time - submitted_at).as_secs_f64());
            }
        }
        run.stages.values_mut().for_each(|ends| ends.sort_by(f64::total_cmp));
        let first_attempts = outcome
            .statistics
            .attempts
            .iter()
            .filter(|attempt| attempt.stage_index == 0 && attempt.kind != AttemptKind::Piece);
        let mut start_times_ms = Vec::from_iter(first_attempts.map(|attempt| attempt.start_ms));
        start_times_ms.sort_unstable();
        run.start_seconds = start_times_ms.get(start_times_ms.len() / 2).map_or(0.0, |&ms| f64::from(ms) / 1e3);

        match &outcome.result {
            Err(failure) => run.error = Some(failure.message.clone()),
            Ok(manifest) => {
                ensure!(world.get_outcome_time(query_id).is_some(), "the client reported a result that is not stored");
                workload.check_rows(&client.read_result(query_id, manifest)?.1.try_collect::<Vec<_>>().await?)?;
            }
        }
        Ok(run)
    }
}
