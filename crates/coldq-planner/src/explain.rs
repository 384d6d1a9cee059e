//! Describes stages for `EXPLAIN` and for progress displays.

use std::fmt::Write;

use coldq_fragment::{OutputPlan, Partitioner, Plan, Routing};
use datafusion::error::Result;
use datafusion::physical_plan::displayable;
use itertools::Itertools;

use crate::stages::FinishedStages;

/// Names the stage's main operators, inputs first.
pub(crate) fn create_stage_label(outputs: &[OutputPlan]) -> String {
    const LABELS: [(&str, &str); 8] = [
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
    let mut text = String::new();
    for (stage_index, (stage, draft)) in std::iter::zip(&stages.graph.stages, &stages.drafts).enumerate() {
        let (label, task_count, seconds) = (&stage.label, stage.task_count, stage.estimated_task_seconds);
        writeln!(text, "Stage {stage_index} ({label}): task_count={task_count}, estimated_task_seconds={seconds:.2}")?;
        for (output_index, output) in draft.outputs.iter().enumerate() {
            let is_result = stage_index + 1 == stages.drafts.len();
            let destination = if is_result { "result".to_owned() } else { describe_routing(&output.routing) };
            writeln!(text, "  output {output_index}: {destination}")?;
            // A side output repeats the nodes of the main plan below its own.
            let line_limit = if output.is_side_output { 1 } else { usize::MAX };
            for line in displayable(output.plan.as_ref()).indent(false).to_string().lines().take(line_limit) {
                writeln!(text, "    {line}")?;
            }
        }
    }
    Ok(text)
}

fn describe_routing(routing: &Routing) -> String {
    let method = match &routing.partitioner {
        _ if routing.partition_count == 1 => return "one slice".to_owned(),
        Partitioner::Hash(keys) => format!("hash of {}", keys.iter().join(", ")),
        Partitioner::Column(_) => "range".to_owned(),
    };
    format!("{} slices for {} partitions by {method}", routing.slice_count, routing.partition_count)
}
