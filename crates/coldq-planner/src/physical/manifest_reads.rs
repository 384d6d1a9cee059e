//! Reads the manifests of a plan's scans, after its joins and aggregates have excluded those that they can.

use std::collections::HashMap;
use std::sync::Arc;

use coldq_fragment::Plan;
use coldq_scan::TableScanExec;
use datafusion::common::Statistics;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::physical_plan::materialized_cte::{MaterializedCteExec, MaterializedCteScanExec};
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use futures::future::try_join_all;

use crate::distribute::join_filter::restrict_deferred_scans;
use crate::distribute::top_rows::answer_aggregate_from_statistics;
use crate::statistics::CardinalityEstimator;

fn list_scans(plan: &Plan) -> Result<Vec<TableScanExec>> {
    let mut scans = Vec::new();
    plan.apply(|node| {
        scans.extend(node.downcast_ref::<TableScanExec>().cloned());
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(scans)
}

fn answer_from_manifest_bounds(node: Plan) -> Result<Transformed<Plan>> {
    let has_several_manifests =
        || list_scans(&node).is_ok_and(|scans| scans.iter().any(|scan| scan.get_splits().len() > 1));
    let answer = answer_aggregate_from_statistics(&node)?.filter(|_| has_several_manifests());
    Ok(answer.map_or(Transformed::no(node), Transformed::yes))
}

/// `plan` has the scans of a session with [`coldq_scan::DeferManifestReads`].
pub(super) async fn read_needed_manifests(plan: Plan) -> Result<Plan> {
    let plan = restrict_deferred_scans(plan)?.transform_up(answer_from_manifest_bounds).data()?;
    let deferred_scans = list_scans(&plan)?;
    let mut scans = try_join_all(deferred_scans.iter().map(TableScanExec::read_manifests)).await?.into_iter();
    let replace_scan = |node: Plan| match node.is::<TableScanExec>() {
        true => Ok(Transformed::yes(Arc::new(scans.next().expect("both traversals visit the same scans")) as Plan)),
        false => Ok(Transformed::no(node)),
    };
    update_reader_statistics(plan.transform_up(replace_scan).data()?, &mut HashMap::new())
}

/// DataFusion assumes that an aggregate keeps all rows of its input, and has no distinct counts for its keys.
fn narrow_estimates(statistics: Arc<Statistics>, body: &Plan) -> Result<Arc<Statistics>> {
    let mut statistics = Arc::unwrap_or_clone(statistics);
    let estimates = CardinalityEstimator::default().estimate_statistics(body)?;
    if matches!(statistics.num_rows, Precision::Inexact(_)) {
        statistics.num_rows = statistics.num_rows.min(&estimates.num_rows);
    }
    for (column, estimate) in std::iter::zip(&mut statistics.column_statistics, &estimates.column_statistics) {
        if column.distinct_count == Precision::Absent {
            column.distinct_count = estimate.distinct_count.to_inexact();
        }
    }
    Ok(Arc::new(statistics))
}

/// Replaces the statistics that the readers of each materialized table have from the bounds of its body's manifests.
#[recursive::recursive]
fn update_reader_statistics(node: Plan, bodies: &mut HashMap<u64, Arc<Statistics>>) -> Result<Plan> {
    if let Some(reader) = node.downcast_ref::<MaterializedCteScanExec>() {
        let statistics = bodies.get(&reader.id()).cloned();
        return Ok(statistics.map_or(Arc::clone(&node), |statistics| Arc::new(reader.with_body_statistics(statistics))));
    }
    let mut unvisited_body_id = node.downcast_ref::<MaterializedCteExec>().map(|table| table.buffer().id());
    let update_child = |child: Plan| {
        let child = update_reader_statistics(child, bodies)?;
        if let Some(id) = unvisited_body_id.take()
            && let Ok(statistics) = StatisticsContext::new().compute(child.as_ref(), &StatisticsArgs::new())
        {
            bodies.insert(id, narrow_estimates(statistics, &child)?);
        }
        Ok(Transformed::yes(child))
    };
    node.map_children(update_child).data()
}
