//! Makes each scan that has join filters read its splits from the stage of its last filter's domain.

use std::collections::HashMap;
use std::sync::Arc;

use coldq_fragment::{ExchangeInput, Operator, Partitioner, Plan, Routing, replace_children};
use coldq_operators::asof::{AsofJoinExec, JoinMode};
use coldq_operators::band::{BandJoin, RowOutput};
use coldq_protocol::{Distribution, StageInput};
use coldq_scan::{ListSplits, ScanListedSplits, TableScanExec};
use datafusion::error::Result;
use itertools::Itertools;

use crate::distribute::Distributor;
use crate::distribute::relation::Fragment;
use crate::distribute::scan::estimate_filter_selectivity;
use crate::estimate::PrunedScan;
use crate::join_columns::{JoinColumns, LEFT, RIGHT};

impl Distributor {
    pub fn connect_filtered_scans(&mut self) -> Result<()> {
        for stage_index in 0..self.stages.drafts.len() {
            // Outputs that share a node must also share its replacement.
            let (outputs, mut replacements) = (self.stages.drafts[stage_index].outputs.clone(), HashMap::new());
            let roots = outputs.into_iter().map(|output| output.plan).collect_vec();
            for (output_index, root) in roots.iter().enumerate() {
                let plan =
                    replace_leaves(root, &mut replacements, &mut |leaf| self.connect_scan(leaf, stage_index, &roots))?;
                self.stages.drafts[stage_index].outputs[output_index].plan = plan;
            }
        }
        Ok(())
    }

    fn connect_scan(&mut self, node: &Plan, stage_index: usize, roots: &[Plan]) -> Result<Plan> {
        let Some(scan) = node.downcast_ref::<TableScanExec>() else { return Ok(Arc::clone(node)) };
        let domains = scan.list_join_filters().iter().map(|filter| self.domains[&filter.id].clone()).collect_vec();
        let Some(last_domain) = domains.last() else { return Ok(Arc::clone(node)) };
        let task_count = self.stages.drafts[stage_index].task_count;
        let Some(lister) = ListSplits::try_new(scan, task_count)? else {
            return Ok(Arc::new(scan.without_join_filters()));
        };
        let read_domains = || {
            domains.iter().map(|domain| Ok(domain.read_rows(Distribution::Broadcast)?.plan)).collect::<Result<Vec<_>>>()
        };

        let partitioner = if lister.has_fixed_tasks() { Partitioner::Column(1) } else { Partitioner::Range(1) };
        let mut lister_inputs = read_domains()?;
        // The domain's stage may have filtered scans too, whose connection replaces its plans.
        let domain_outputs = &self.stages.drafts[last_domain.stage_index as usize].outputs;
        lister_inputs[domains.len() - 1] = Arc::clone(&domain_outputs[last_domain.output_index as usize].plan);
        let splits =
            Fragment::new(lister.into_plan(lister_inputs)?, 1, scan.get_splits().len().max(task_count as usize) as f64);
        let splits = Fragment { stage_index: Some(last_domain.stage_index), ..splits };
        let output = self.stages.add_output(splits, Routing { partitioner, partition_count: task_count });

        let is_required = roots.iter().all(|root| is_empty_without(root, node));
        let input = StageInput { is_required, ..output.create_input(Distribution::Partitioned) };
        let splits = ExchangeInput::new(vec![input], output.fragment.plan.schema()).into_plan(Vec::new())?;
        self.stages.drafts[stage_index].is_splittable = false;
        let (byte_count, low_selectivity) = (scan.get_byte_count(), estimate_filter_selectivity(scan));
        self.stages.drafts[stage_index].pruned_scans.push(PrunedScan { byte_count, low_selectivity });
        ScanListedSplits::create_plan(scan, splits, read_domains()?)
    }
}

/// `replacements` is keyed by the address of a node.
fn replace_leaves(
    node: &Plan,
    replacements: &mut HashMap<usize, Plan>,
    replace: &mut dyn FnMut(&Plan) -> Result<Plan>,
) -> Result<Plan> {
    let address = Arc::as_ptr(node).addr();
    if !replacements.contains_key(&address) {
        let children: Vec<Plan> =
            node.children().into_iter().map(|child| replace_leaves(child, replacements, replace)).try_collect()?;
        let is_unchanged = children.iter().zip(node.children()).all(|(new, old)| Arc::ptr_eq(new, old));
        let replacement = match children.len() {
            0 => replace(node)?,
            _ if is_unchanged => Arc::clone(node),
            _ => replace_children(node, children)?,
        };
        replacements.insert(address, replacement);
    }
    Ok(Arc::clone(&replacements[&address]))
}

/// Returns true if one of several tasks need not run `plan` when `leaf` has no rows in it.
fn is_empty_without(plan: &Plan, leaf: &Plan) -> bool {
    let needs_child = |index: usize| {
        if let Some(join) = JoinColumns::detect(plan) {
            join.drops_unmatched_rows(1 - index)
        } else if let Some(join) = BandJoin::find_in(plan) {
            matches!(join.sides[1 - index].row_output, RowOutput::None | RowOutput::Matched)
        } else if let Some(join) = plan.downcast_ref::<AsofJoinExec>() {
            matches!(
                (join.get_mode(), index, join.get_history()),
                (JoinMode::Complete, LEFT, _) | (JoinMode::Reduce, RIGHT, None)
            )
        } else {
            plan.children().len() == 1
        }
    };
    Arc::ptr_eq(plan, leaf)
        || plan
            .children()
            .into_iter()
            .enumerate()
            .any(|(index, child)| needs_child(index) && is_empty_without(child, leaf))
}
