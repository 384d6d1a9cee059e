//! Evaluates a plan once although several copies of it are read.
//!
//! Invariant: the binder copies a plan only after [`Binder::share_plan`]. Two evaluations of a float sum, a sample or a
//! `LIMIT` may differ, and a join of such copies would lose rows.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{
    Expr, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan, MaterializedCteScan,
};
use itertools::Itertools;

use super::random::defines_random_column;
use super::recursion::reads_work_table;
use super::{Binder, plan};

/// Returns the table if `node` is a shared plan with outer references.
pub(super) fn get_correlated_table(node: &LogicalPlan) -> Option<&MaterializedCte> {
    let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) = node else { return None };
    get_scanned_id(table.continuation()).map(|_| table)
}

/// Whether `test` holds for a node of `plan` that is not shared already.
pub(super) fn has_unshared_node(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> bool) -> bool {
    let visit = |node: &LogicalPlan| {
        Ok(match node {
            _ if get_correlated_table(node).is_some() => TreeNodeRecursion::Jump,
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

pub(super) fn get_scanned_id(node: &LogicalPlan) -> Option<MaterializedCteId> {
    if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) = node { Some(scan.id()) } else { None }
}

fn list_scanned_ids(plan: &LogicalPlan) -> impl Iterator<Item = MaterializedCteId> {
    plan::list_nodes(plan).into_iter().filter_map(get_scanned_id)
}

impl Binder<'_> {
    /// Makes each reference to the last of `common_tables` draw its own random values. Its definition has shared the tables
    /// with IDs above `previous_id`. Those of variables stay shared.
    pub(super) fn mark_per_reference_tables(&mut self, previous_id: MaterializedCteId) {
        let variable_ids: HashSet<_> = self.variables.values().flat_map(|row| list_scanned_ids(&row.plan)).collect();
        let (_, relation) = self.common_tables.last().expect("the caller has defined a table");
        let correlated_tables = plan::list_nodes(&relation.plan).into_iter().filter_map(get_correlated_table);
        let tables = (self.materialized_tables.iter().map(|(id, _, body)| (*id, body)))
            .chain(correlated_tables.map(|table| (table.id(), &**table.body())));
        for (id, body) in tables.filter(|(id, _)| *id > previous_id).sorted_by_key(|(id, _)| *id) {
            let is_random = calls_random(body) || list_scanned_ids(body).any(|id| self.per_reference_ids.contains(&id));
            if is_random && !variable_ids.contains(&id) {
                self.per_reference_ids.insert(id);
            }
        }
    }

    /// Returns the ID, name and body of the table in `per_reference_ids` that `node` reads.
    fn find_per_reference_table<'p>(
        &'p self,
        node: &'p LogicalPlan,
    ) -> Option<(MaterializedCteId, &'p str, &'p LogicalPlan)> {
        let table = match node {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => {
                (scan.id(), scan.name(), self.find_shared_body(scan.id())?)
            }
            _ => get_correlated_table(node).map(|table| (table.id(), table.name(), &**table.body()))?,
        };
        self.per_reference_ids.contains(&table.0).then_some(table)
    }

    /// Returns the tables in `per_reference_ids` that `plan` reads once, if any that it reads calls `random()`. A copy of such
    /// a table need not be shared, which would keep the correlated filters above it from being join keys.
    fn list_inlined_tables(&self, plan: &LogicalPlan) -> HashSet<MaterializedCteId> {
        let (mut nodes, mut read_counts, mut has_random_column) = (vec![(plan, false)], HashMap::new(), false);
        while let Some((node, is_iterated)) = nodes.pop() {
            has_random_column |= defines_random_column(node);
            if let Some((id, _, body)) = self.find_per_reference_table(node) {
                nodes.extend((!read_counts.contains_key(&id)).then_some((body, false)));
                *read_counts.entry(id).or_insert(0) += if is_iterated { 2 } else { 1 };
            } else {
                let is_iterated = is_iterated || matches!(node, LogicalPlan::RecursiveQuery(_));
                nodes.extend(node.inputs().into_iter().map(|input| (input, is_iterated)));
            }
        }
        read_counts.into_iter().filter(|(_, count)| has_random_column && *count == 1).map(|(id, _)| id).collect()
    }

    /// Makes `plan` read new copies of the tables in `per_reference_ids`. Their calls of `random()` count as calls of the
    /// enclosing subqueries and recursive terms.
    pub(super) fn copy_per_reference_tables(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let inlined_ids = self.list_inlined_tables(&plan);
        self.replace_per_reference_tables(plan, &inlined_ids, &mut HashMap::new())
    }

    /// `copies` has the replacements so far, by the ID of the original.
    #[recursive::recursive]
    fn replace_per_reference_tables(
        &mut self,
        plan: LogicalPlan,
        inlined_ids: &HashSet<MaterializedCteId>,
        copies: &mut HashMap<MaterializedCteId, LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let replace_table = |node: LogicalPlan| {
            let Some((id, name, body)) = self.find_per_reference_table(&node) else { return Ok(Transformed::no(node)) };
            if !copies.contains_key(&id) {
                let (name, body) = (name.to_owned(), body.clone());
                self.charge_expansion(&body)?;
                let body = self.register_random_calls(body)?;
                let body = self.replace_per_reference_tables(body, inlined_ids, copies)?;
                copies.insert(id, if inlined_ids.contains(&id) { body } else { self.add_shared_table(&name, body)? });
            }
            Ok(Transformed::new(copies[&id].clone(), true, TreeNodeRecursion::Jump))
        };
        plan.transform_down(replace_table).data()
    }

    /// Moves the shared tables that differ between iterations into the recursive `term`. Binding it has added the entries of
    /// `materialized_tables` from `first_table_index` on, and those of `random_columns` from `first_random_index` on.
    pub(super) fn attach_iteration_tables(
        &mut self,
        term: LogicalPlan,
        first_table_index: usize,
        first_random_index: usize,
    ) -> Result<LogicalPlan> {
        let (random_columns, mut ids) = (&self.random_columns[first_random_index..], HashSet::new());
        let has_random_column = |node: &LogicalPlan| random_columns.iter().any(|column| plan::has_column(node, column));
        let tables = self.materialized_tables.extract_if(first_table_index.., |(id, _, body)| {
            let differs = reads_work_table(body)
                || plan::list_nodes(body).into_iter().any(has_random_column)
                || list_scanned_ids(body).any(|id| ids.contains(&id));
            differs && ids.insert(*id)
        });
        let mut tables = tables.collect_vec().into_iter().rev();
        tables.try_fold(term, |term, (id, name, body)| attach_shared_body(term, id, name, body))
    }

    /// Returns `plan` inside a `MaterializedCte` node for each of `materialized_tables` that it reads, directly or not.
    pub(super) fn attach_shared_bodies(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut tables = self.materialized_tables.iter().rev().cloned();
        tables.try_fold(plan, |plan, (id, name, body)| attach_shared_body(plan, id, name, body))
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
        // One task evaluates every copy in a recursive term, on the same batches.
        if !is_worth_materializing(&plan) || (reads_work_table(&plan) && !calls_random(&plan)) {
            return Ok(plan);
        }
        let columns = plan.schema().columns().into_iter();
        let columns = columns.map(|column| (self.create_column(&column.name), column)).collect_vec();
        let outputs = columns.iter().map(|(stored, original)| Expr::Column(original.clone()).alias(&stored.name));
        let rows = self.add_shared_table(name, plan::project(plan, outputs)?)?;
        let columns = columns.into_iter();
        plan::project(
            rows,
            columns.map(|(stored, original)| Expr::Column(stored).alias_qualified(original.relation, original.name)),
        )
    }

    /// Returns a plan that reads a new table with the rows of `body`.
    pub(super) fn add_shared_table(&mut self, name: &str, body: LogicalPlan) -> Result<LogicalPlan> {
        let id = MaterializedCteId::next();
        let scan = MaterializedCteScan::new(id, name, Arc::clone(body.schema()));
        let rows = LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan));
        if plan::list_outer_references(&body).is_empty() {
            self.materialized_tables.push((id, name.to_owned(), body));
            return Ok(rows);
        }
        let table = MaterializedCte::try_new(id, name.to_owned(), Arc::new(body), Arc::new(rows))?;
        Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)))
    }
}
