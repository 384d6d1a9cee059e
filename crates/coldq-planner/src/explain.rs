//! Describes stages for `EXPLAIN` and for progress displays.

use std::collections::HashSet;
use std::fmt::Write;
use std::sync::Arc;

use coldq_fragment::{Operator, OutputPlan, Partitioner, Plan, Routing};
use coldq_operators::asof::ShareRightScan;
use coldq_operators::window::get_window_expressions;
use coldq_operators::{BufferRows, specialize_node};
use coldq_protocol::SizeCondition;
use datafusion::error::Result;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;

use crate::sql_text::{describe_node, format_expression};
use crate::stages::FinishedStages;

/// Names the stage's main operators, inputs first.
pub(crate) fn create_stage_label(outputs: &[OutputPlan]) -> String {
    const LABELS: &[(&str, &str)] = &[
        ("ListSplits", "prune"),
        ("TableScan", "scan"),
        ("Asof", "ASOF join"),
        ("Join", "join"),
        ("Aggregate", "aggregate"),
        ("Window", "window"),
        ("Sort", "sort"),
        ("Boundaries", "choose ranges"),
        ("Limit", "limit"),
    ];
    fn collect_labels(node: &Plan, labels: &mut Vec<&'static str>) {
        node.children().into_iter().for_each(|child| collect_labels(child, labels));
        labels.extend(LABELS.iter().find(|(name, _)| node.name().contains(name)).map(|(_, label)| label));
    }
    let mut labels = Vec::new();
    outputs.iter().for_each(|output| collect_labels(&output.plan, &mut labels));
    if labels.is_empty() { "exchange".to_owned() } else { labels.into_iter().unique().join(", ") }
}

pub(crate) fn describe_stages(stages: &FinishedStages) -> Result<String> {
    let (mut text, mut written_nodes) = (String::new(), HashSet::new());
    for (stage_index, (stage, draft)) in std::iter::zip(&stages.graph.stages, &stages.drafts).enumerate() {
        let (label, task_count, seconds) = (&stage.label, stage.task_count, stage.estimated_task_seconds);
        let sizing = if stage.is_elastic { ", elastic" } else { "" };
        writeln!(
            text,
            "Stage {stage_index} ({label}): task_count={task_count}, estimated_task_seconds={seconds:.2}{sizing}"
        )?;
        for &SizeCondition { stage_index, output_index, max_bytes, is_within } in &stage.conditions {
            let comparison = if is_within { "at most" } else { "more than" };
            writeln!(text, "  only if: stage {stage_index} output {output_index} has {comparison} {max_bytes} bytes")?;
        }
        for (output_index, output) in draft.outputs.iter().enumerate() {
            let is_result = stage_index + 1 == stages.drafts.len();
            let destination = if is_result { "result".to_owned() } else { describe_routing(&output.routing) };
            writeln!(text, "  output {output_index}: {destination}")?;
            // A side output repeats the nodes of the main plan below its own.
            write_tree(&mut text, &output.plan, 2, !output.is_side_output, &mut written_nodes)?;
        }
    }
    Ok(text)
}

/// Writes the children of a node that runs once for several readers only at its first occurrence.
fn write_tree(
    text: &mut String,
    node: &Plan,
    depth: usize,
    includes_children: bool,
    written_nodes: &mut HashSet<usize>,
) -> Result<()> {
    let has_two_implementations =
        node.downcast_ref::<AggregateExec>().is_some_and(|aggregate| !aggregate.group_expr().is_empty())
            || node.is::<HashJoinExec>()
            || node.is::<SortExec>()
            || get_window_expressions(node).is_some();
    let is_fallback = has_two_implementations && Arc::ptr_eq(node, &specialize_node(Arc::clone(node))?);
    let suffix = if is_fallback { ", implementation=DataFusion" } else { "" };
    writeln!(text, "{}{}{suffix}", "  ".repeat(depth), describe_node(node)?)?;
    let is_shared = BufferRows::find_in(node).is_some() || ShareRightScan::find_in(node).is_some();
    let is_repeated = !written_nodes.insert(Arc::as_ptr(node).addr());
    // The joins that share a scan have the same inputs.
    let is_first_join = |index: usize| index == 0 || ShareRightScan::find_in(node).is_none();
    let mut children =
        node.children().into_iter().enumerate().filter(|_| includes_children && !(is_shared && is_repeated));
    children.try_for_each(|(index, child)| write_tree(text, child, depth + 1, is_first_join(index), written_nodes))
}

fn describe_routing(routing: &Routing) -> String {
    let method = match &routing.partitioner {
        _ if routing.partition_count == 1 => return "one partition".to_owned(),
        Partitioner::Hash(keys) => format!("hash of {}", keys.iter().map(format_expression).join(", ")),
        Partitioner::Column(_) | Partitioner::Range(_) => "range".to_owned(),
    };
    format!("{} partitions by {method}", routing.partition_count)
}
