//! Decides whether a stage starts in this phase or waits for a later decision.
//!
//! Deciding later gives better sizes and shorter waits. Deciding earlier hides the launch behind the producers' tail.

use std::ops::RangeInclusive;

use super::ScheduledStage;
use super::observations::Observations;
use super::sizing::{Source, StageSize};
use crate::cost::CostModel;

/// An exchange with at most this many producers and consumers keeps its estimated width. Consuming rows takes about as
/// long as producing them, so a wrong estimate costs little, and a decision would delay every small query.
pub const MAX_UNMEASURED_TASK_COUNT: u32 = 16;
/// A stage of up to this many tasks may wait for its inputs, and usually needs no new workers.
pub const MAX_NARROW_TASK_COUNT: u32 = 32;
/// A wider stage starts when its inputs are at most this many stage latencies away: about the time of its launch.
const MAX_WAIT_STAGE_COUNT: f64 = 4.0;
/// A stage is nearly committed when its uncommitted fraction, times its duration so far, is this long.
const LAUNCH_LEAD_SECONDS: f64 = 1.0;
const NEARLY_COMMITTED_FRACTIONS: RangeInclusive<f64> = 0.5..=MOSTLY_COMMITTED_FRACTION;
/// The workers that always stay, for narrow stages and to launch wider ones.
pub(super) const MIN_RESIDENT_COUNT: u32 = 8;
/// The measured fraction of the producers from which workers may be told not to stay.
const RELEASE_FRACTION: f64 = 0.1;
/// The tasks of a stage whose first commits take longer than this end seconds apart, so its workers do not stay.
const MAX_RESIDENT_STAGE_SECONDS: f64 = 5.0;
/// The fraction that a narrow consumer waits for. The last producers are stragglers, whose time it can use.
const MOSTLY_COMMITTED_FRACTION: f64 = 0.9;

/// Returns true if enough producers have committed to choose `task_count`, the width of a stage or of its relays.
pub(super) fn are_sizes_known(
    sources: &[Source<'_>],
    size: &StageSize,
    planned_task_count: u32,
    task_count: u32,
    observations: &Observations,
) -> bool {
    let is_as_planned = task_count.abs_diff(planned_task_count) <= task_count.min(planned_task_count);
    // The first producers to commit may be those with the fewest rows, so a narrow stage needs more evidence.
    let choose_min_fraction = |source: &Source<'_>| match task_count {
        _ if is_as_planned && source.are_most_commits_filled() => observations.compute_launch_fraction(),
        1 if !source.are_most_commits_filled() => 1.0,
        ..=MAX_NARROW_TASK_COUNT => MOSTLY_COMMITTED_FRACTION,
        _ => observations.compute_launch_fraction(),
    };
    sources.iter().filter(|source| source.is_divided_among_tasks()).all(|source| {
        let is_minor = source.predict_size().row_count <= size.input_size.row_count / 4;
        let may_be_estimated = !source.input.is_size_uncertain
            && source.producer_count <= MAX_UNMEASURED_TASK_COUNT
            && (task_count <= MAX_UNMEASURED_TASK_COUNT || is_minor);
        may_be_estimated || source.get_committed_fraction() >= choose_min_fraction(source)
    })
}

/// Returns true if `task_count` workers should not be launched for inputs that are `wait_seconds` away.
pub(super) fn is_launch_early(cost_model: CostModel, task_count: u32, wait_seconds: f64) -> bool {
    task_count > MAX_NARROW_TASK_COUNT && wait_seconds > MAX_WAIT_STAGE_COUNT * cost_model.stage_latency_seconds
}

/// Returns how many of the workers of `source`, the last input of a deferred stage, should stay for its `task_count` tasks.
pub(super) fn count_staying_workers(source: &Source<'_>, task_count: u32, observations: &Observations) -> u32 {
    match source.get_committed_fraction() {
        0.0 => source.producer_count.min(task_count).max(MAX_NARROW_TASK_COUNT),
        ..RELEASE_FRACTION => source.producer_count,
        _ if observations.elapsed_seconds > MAX_RESIDENT_STAGE_SECONDS => 0,
        // The first producers to commit have the fewest rows.
        _ => source.producer_count.min(task_count * 3 / 2),
    }
}

impl Observations {
    /// Returns the committed fraction from which a stage ends in about the time of a launch.
    fn compute_launch_fraction(&self) -> f64 {
        (1.0 - LAUNCH_LEAD_SECONDS / self.elapsed_seconds)
            .clamp(*NEARLY_COMMITTED_FRACTIONS.start(), *NEARLY_COMMITTED_FRACTIONS.end())
    }

    /// Predicts, for each of all `stages` so far, the time until it is nearly committed.
    pub fn predict_remaining_seconds<'a>(
        &self,
        cost_model: CostModel,
        stages: impl IntoIterator<Item = &'a ScheduledStage>,
    ) -> Vec<f64> {
        let mut remaining_seconds: Vec<f64> = Vec::new();
        for (stage_index, stage) in (0..).zip(stages) {
            let is_nearly_committed = f64::from(self.count_commits(stage_index))
                >= self.compute_launch_fraction() * f64::from(stage.task_count);
            let input_seconds = stage.inputs.iter().map(|input| remaining_seconds[input.stage_index as usize]);
            let open_count = stage.task_count.saturating_sub(self.count_commits(stage_index));
            let wave_count = f64::from(open_count.div_ceil(cost_model.worker_count.max(1)));
            let seconds = input_seconds.fold(0.0, f64::max)
                + wave_count * stage.estimated_task_seconds
                + cost_model.stage_latency_seconds;
            remaining_seconds.push(if is_nearly_committed || stage.outputs.is_empty() { 0.0 } else { seconds });
        }
        remaining_seconds
    }
}
