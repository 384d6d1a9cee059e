//! Finds the stages whose width may be chosen at run time.

use coldq_fragment::Partitioner;
use coldq_protocol::{Distribution, Stage, StageInput};
use itertools::Itertools;

use crate::stages::StageDraft;

/// Sets `is_elastic` of `stages`, which are the encoded `drafts`.
///
/// A program without task parameters cannot tell which task runs it. It is then right for any range of hash or range
/// partitions, because the plan relies only on equal keys sharing a task, and on the order of ranges.
pub(crate) fn mark_elastic_stages(stages: &mut [Stage], drafts: &[StageDraft]) {
    let get_routing =
        |input: &StageInput| &drafts[input.stage_index as usize].outputs[input.output_index as usize].routing;
    // The number of partitions that the tasks of each stage divide, also through an aligned edge.
    let mut partition_counts: Vec<u32> = Vec::new();
    for stage in stages.iter_mut() {
        let routings = stage.list_inputs(Distribution::Partitioned).map(get_routing);
        let aligned_indices = stage.list_inputs(Distribution::Aligned).map(|input| input.stage_index as usize);
        let inherited_counts = aligned_indices.clone().map(|index| partition_counts[index]);
        let counts = routings.clone().map(|routing| routing.partition_count).chain(inherited_counts).collect_vec();
        let is_elastic = stage.task_count > 1
            && stage.task_parameters.is_empty()
            && stage.inputs.iter().any(|input| input.distribution != Distribution::Broadcast)
            && !routings.clone().any(|routing| matches!(routing.partitioner, Partitioner::Column(_)))
            && aligned_indices.clone().all_equal()
            && counts.iter().all_equal();
        drop((routings, aligned_indices));
        stage.is_elastic = is_elastic;
        partition_counts.push(counts.first().copied().unwrap_or(0));
    }
    let list_edges = |(index, stage): (usize, &Stage)| {
        stage.list_inputs(Distribution::Aligned).map(|input| [input.stage_index as usize, index]).collect_vec()
    };
    let aligned_edges = stages.iter().enumerate().flat_map(list_edges).collect_vec();
    while let Some(edge) = aligned_edges.iter().find(|[from, to]| stages[*from].is_elastic != stages[*to].is_elastic) {
        edge.iter().for_each(|&index| stages[index].is_elastic = false);
    }
}
