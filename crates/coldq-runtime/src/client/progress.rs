//! A running query's progress: commits from LISTs, and usage from a sample of heartbeats.

use std::collections::BTreeMap;
use std::time::Duration;

use coldq_protocol::Usage;
use itertools::Itertools;

use super::supervision::SupervisedQuery;
use crate::RuntimeError;
use crate::worker_census::{list_query, take_census};

#[derive(Debug, Clone, Default)]
pub struct QueryProgress {
    pub stages: Vec<StageProgress>,
    pub worker_count: u32,
    /// Estimated from a sample, as is `usage`.
    pub running_worker_count: u32,
    pub usage: Usage,
}

#[derive(Debug, Clone)]
pub struct StageProgress {
    pub label: String,
    pub task_count: u32,
    pub committed_count: u32,
}

/// A census reads up to 160 heartbeats, most of which change less often than this.
const MAX_CENSUS_AGE: Duration = Duration::from_secs(1);

/// The most commits seen of each stage. The deletion of scratch must not lower them.
#[derive(Default)]
pub struct CommitCounts(BTreeMap<u32, u32>);

impl SupervisedQuery {
    pub async fn read_progress(&self) -> Result<QueryProgress, RuntimeError> {
        let (plan, listing) = (&self.query.plan, list_query(&self.query).await?);
        let last_census = self.query.last_census.lock().clone();
        let census = match last_census {
            Some((census, taken_at)) if taken_at.elapsed() < MAX_CENSUS_AGE => census,
            _ => take_census(&self.query, &listing).await?,
        };
        let decisions = plan.phases.list_phases().skip(1).map(|phase| phase.first_stage_index - 1);
        let listed_counts = listing.commits.keys().map(|task| task.stage_index).chain(decisions).counts();
        let mut counts = self.commit_counts.lock();
        let stages = (0..).zip(plan.list_visible_stages()).map(|(stage_index, (label, stage))| {
            let count = counts.0.entry(stage_index).or_default();
            let listed_count = listed_counts.get(&stage_index).copied().unwrap_or(0) as u32;
            *count = stage.estimate_committed_count(listed_count).max(*count);
            StageProgress { label: label.to_owned(), task_count: stage.task_count, committed_count: *count }
        });
        Ok(QueryProgress {
            stages: stages.collect(),
            worker_count: plan.get_width(),
            running_worker_count: census.running_worker_count,
            usage: census.usage,
        })
    }
}
