//! Evaluates a plan once although several copies of it are read.
//!
//! Invariant: the binder copies a plan only after [`Binder::share_plan`]. Two evaluations of a float sum, a sample or a
//! `LIMIT` may differ, and a join of such copies would lose rows.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result, not_impl_err};
use datafusion::logical_expr::{
    Expr, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan, MaterializedCteScan,
};
use itertools::Itertools;

use super::recursion::reads_work_table;
use super::{Binder, plan};

/// Whether `test` holds for a node of `plan` that is not shared already.
fn has_unshared_node(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> bool) -> bool {
    let visit = |node: &LogicalPlan| {
        Ok(match node {
            LogicalPlan::MaterializedCte(_) => TreeNodeRecursion::Jump,
            _ if test(node) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    };
    matches!(plan.apply(visit), Ok(TreeNodeRecursion::Stop))
}

pub(super) fn calls_random(plan: &LogicalPlan) -> bool {
    let is_random = |expr: &Expr| Ok(matches!(expr, Expr::ScalarFunction(call) if call.name() == "random"));
    has_unshared_node(plan, |node| node.expressions().iter().any(|expr| matches!(expr.exists(is_random), Ok(true))))
}

/// Whether two evaluations of `plan` may differ, or one is likely to cost far more than storing its result.
fn is_worth_materializing(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Limit, RecursiveQuery, Window};
    has_unshared_node(plan, |node| matches!(node, Aggregate(_) | Limit(_) | Window(_) | RecursiveQuery(_)))
        || calls_random(plan)
}

/// Makes `body` the source of the scans of the table `id` in `plan`.
///
/// A table with random values is shared before its readers are known. If it is read only once, `body` replaces the scan,
/// so that a `LIMIT` can be pushed into it.
pub(super) fn attach_shared_body(
    plan: LogicalPlan,
    id: MaterializedCteId,
    name: String,
    body: LogicalPlan,
) -> Result<LogicalPlan> {
    let is_scan = |node: &LogicalPlan| matches!(node, LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id() == id);
    let count_scans = |root: &LogicalPlan| plan::list_nodes(root).into_iter().filter(|node| is_scan(node)).count();
    let repeats_scan = |node: &LogicalPlan| matches!(node, LogicalPlan::RecursiveQuery(_)) && count_scans(node) > 0;
    let scan_count = count_scans(&plan);
    if scan_count == 0 {
        return Ok(plan);
    }
    if calls_random(&body) && scan_count == 1 && !plan::list_nodes(&plan).into_iter().any(repeats_scan) {
        let replace_scan =
            |node: LogicalPlan| Ok(if is_scan(&node) { Transformed::yes(body.clone()) } else { Transformed::no(node) });
        return plan.transform_up(replace_scan).data();
    }
    let table = MaterializedCte::try_new(id, name, Arc::new(body), Arc::new(plan))?;
    Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)))
}

fn get_scanned_id(node: &LogicalPlan) -> Option<MaterializedCteId> {
    if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) = node { Some(scan.id()) } else { None }
}

fn list_scanned_ids(plan: &LogicalPlan) -> impl Iterator<Item = MaterializedCteId> {
    plan::list_nodes(plan).into_iter().filter_map(get_scanned_id)
}

impl Binder<'_> {
    /// Makes each reference to a view draw its own random values. The view's definition has added the entries of
    /// `materialized_tables` from `first_index` on. Those of variables stay shared.
    pub(super) fn mark_per_reference_tables(&mut self, first_index: usize) {
        let variable_ids: HashSet<_> = self.variables.values().flat_map(|row| list_scanned_ids(&row.plan)).collect();
        for (id, _, body) in &self.materialized_tables[first_index..] {
            let is_random = calls_random(body) || list_scanned_ids(body).any(|id| self.per_reference_ids.contains(&id));
            if is_random && !variable_ids.contains(id) {
                self.per_reference_ids.insert(*id);
            }
        }
    }

    /// Replaces the scans of the tables in `per_reference_ids` by their bodies, which a correlated subquery then draws for each
    /// outer row. Returns `None` if none calls `random()`, a table is scanned twice, or an operator would keep correlated filters from being join
    /// keys: each outer row would then evaluate the whole table.
    pub(super) fn inline_per_reference_tables(&mut self, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        use LogicalPlan::{Aggregate, AsOfJoin, Join, Limit, RecursiveQuery, Window};
        let (mut nodes, mut bodies) = (plan::list_nodes(plan), HashMap::new());
        while let Some(node) = nodes.pop() {
            if matches!(node, Aggregate(_) | AsOfJoin(_) | Limit(_) | RecursiveQuery(_) | Window(_))
                || matches!(node, Join(join) if join.join_type == JoinType::Full)
            {
                return Ok(None);
            }
            if let Some(id) = get_scanned_id(node).filter(|id| self.per_reference_ids.contains(id)) {
                let body =
                    self.find_shared_body(id).expect("`per_reference_ids` has only IDs of `materialized_tables`");
                if bodies.insert(id, body.clone()).is_some() {
                    return Ok(None);
                }
                nodes.extend(plan::list_nodes(body));
            }
        }
        if !bodies.values().flat_map(plan::list_nodes).any(super::random::defines_random_column) {
            return Ok(None);
        }
        let replace_scan = |node: LogicalPlan| {
            let Some(body) = get_scanned_id(&node).and_then(|id| bodies.remove(&id)) else {
                return Ok(Transformed::no(node));
            };
            self.charge_expansion(&body)?;
            self.register_random_calls(body).map(Transformed::yes)
        };
        plan.clone().transform_down(replace_scan).data().map(Some)
    }

    /// Makes `plan` scan new copies of the tables in `per_reference_ids`. `copy_ids` has the copies so far, by original.
    #[recursive::recursive]
    pub(super) fn copy_per_reference_tables(
        &mut self,
        plan: LogicalPlan,
        copy_ids: &mut HashMap<MaterializedCteId, MaterializedCteId>,
    ) -> Result<LogicalPlan> {
        let replace_scan = |node: LogicalPlan| {
            let Some(id) = get_scanned_id(&node).filter(|id| self.per_reference_ids.contains(id)) else {
                return Ok(Transformed::no(node));
            };
            let original = self.materialized_tables.iter().find(|(other_id, ..)| *other_id == id);
            let (_, name, body) = original.cloned().expect("`per_reference_ids` has only IDs of `materialized_tables`");
            if !copy_ids.contains_key(&id) {
                self.charge_expansion(&body)?;
                let body = self.copy_per_reference_tables(body, copy_ids)?;
                copy_ids.insert(id, MaterializedCteId::next());
                self.materialized_tables.push((copy_ids[&id], name.clone(), body));
            }
            let scan = MaterializedCteScan::new(copy_ids[&id], name, Arc::clone(node.schema()));
            Ok(Transformed::yes(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan))))
        };
        plan.transform_up(replace_scan).data()
    }

    /// Returns the body of the table `id`, unless it has outer references.
    pub(super) fn find_shared_body(&self, id: MaterializedCteId) -> Option<&LogicalPlan> {
        self.materialized_tables.iter().find(|(other_id, ..)| *other_id == id).map(|(.., body)| body)
    }

    /// Returns a plan with the columns of `plan`, all of whose copies have the same rows.
    ///
    /// A plan with outer references stays in place, as the body of a `MaterializedCte` node. Decorrelation rewrites that
    /// body once for all copies, and shares the result.
    pub(super) fn share_plan(&mut self, name: &str, plan: LogicalPlan) -> Result<LogicalPlan> {
        if !is_worth_materializing(&plan) {
            return Ok(plan);
        }
        // One task evaluates every copy in a recursive term, on the same batches.
        if reads_work_table(&plan) {
            return match calls_random(&plan) {
                true => not_impl_err!("random() in rows that the recursive term of a table reads twice"),
                false => Ok(plan),
            };
        }
        let columns = plan.schema().columns().into_iter();
        let columns = columns.map(|column| (self.create_column(&column.name), column)).collect_vec();
        let outputs = columns.iter().map(|(stored, original)| Expr::Column(original.clone()).alias(&stored.name));
        let (id, body) = (MaterializedCteId::next(), plan::project(plan, outputs)?);
        let scan = MaterializedCteScan::new(id, name, Arc::clone(body.schema()));
        let mut rows = LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan));
        if plan::list_outer_references(&body).is_empty() {
            self.materialized_tables.push((id, name.to_owned(), body));
        } else {
            let table = MaterializedCte::try_new(id, name.to_owned(), Arc::new(body), Arc::new(rows))?;
            rows = LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table));
        }
        let columns = columns.into_iter();
        plan::project(
            rows,
            columns.map(|(stored, original)| Expr::Column(stored).alias_qualified(original.relation, original.name)),
        )
    }
}
