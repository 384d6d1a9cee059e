//! Distributes aggregates: partial states in each task, merged at each exchange level, finished by hash of the keys.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan, replace_children};
use coldq_functions::AggregateId;
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode};

use crate::columns::get_column_index;
use crate::cost::{AGGREGATE_SECONDS_PER_ROW, MERGE_SECONDS_PER_ROW, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::quantile::QuantileAggregate;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::sort::add_required_sorts;
use crate::distribute::top_rows::answer_aggregate_from_statistics;
use crate::distribute::{Demand, Distributor};

/// The estimates from which the stages of an aggregate get their widths.
pub(crate) struct AggregateSize {
    pub group_count: f64,
    set_count: f64,
    seconds_per_row: f64,
}

impl Distributor {
    pub fn distribute_aggregate(&mut self, node: &Plan, demand: Demand) -> Result<Relation> {
        let Some(aggregate) = find_raw_aggregate(node) else { return self.run_in_one_task(node) };
        if let Some(plan) = answer_aggregate_from_statistics(node)? {
            return self.distribute(&plan, demand);
        }
        let group_by = aggregate.group_expr();
        let input_row_count = self.estimator.estimate_row_count(aggregate.input())?.max(1.0);
        let group_count = self.estimator.estimate_row_count(node)?.max(1.0);
        let set_count = group_by.groups().len().max(1) as f64;
        let seconds_per_row = set_count * AGGREGATE_SECONDS_PER_ROW * (1.0 + aggregate.aggr_expr().len() as f64 / 4.0);
        let group_seconds = MERGE_SECONDS_PER_ROW + estimate_transfer_seconds(estimate_row_bytes(&node.schema()));
        let child_demand = Demand::unordered(seconds_per_row + group_seconds * group_count / input_row_count);
        let source_columns = list_key_sources(aggregate);
        let cells = self.scan_groups_in_cells(aggregate, group_count, child_demand)?;
        let is_in_cells = cells.is_some();
        let relation =
            cells.map_or_else(|| self.distribute(aggregate.input(), child_demand), |cells| Ok(cells.into()))?;
        if is_in_cells || relation.is_partitioned_by(&source_columns.iter().copied().flatten().collect::<Vec<_>>()) {
            return relation.map_fragments(|fragment| {
                let plan = create_aggregate(aggregate, AggregateMode::Single, &fragment.plan)?;
                let fragment = fragment.extend(plan, group_count / input_row_count, seconds_per_row, &source_columns);
                Ok(Fragment { is_splittable: false, ..fragment })
            });
        }
        let size = AggregateSize { group_count, set_count, seconds_per_row };
        if let Some(quantiles) = QuantileAggregate::detect(aggregate)
            && self.should_bracket_quantiles(&quantiles, &relation, &size)
        {
            return Ok(self.bracket_quantiles(&quantiles, relation, &size, demand)?.into());
        }
        let partial_states = self.compute_partial_states(aggregate, relation, &size)?;
        Ok(self.merge_partial_states(aggregate, partial_states, &size, demand)?.into())
    }

    pub fn compute_partial_states(
        &self,
        aggregate: &AggregateExec,
        relation: Relation,
        &AggregateSize { group_count, set_count, seconds_per_row }: &AggregateSize,
    ) -> Result<Relation> {
        let (group_by, key_columns) = (aggregate.group_expr(), list_key_sources(aggregate));
        relation.map_fragments(|fragment| {
            let plan = create_aggregate(aggregate, AggregateMode::Partial, &fragment.plan)?;
            // The state of a quantile or a distinct count grows with the rows.
            let is_growing = |data_type: &DataType| data_type.is_nested() || data_type.is_binary();
            let state_fields = plan.schema().fields()[group_by.num_group_exprs()..].to_vec();
            let growing_state_count = state_fields.iter().filter(|field| is_growing(field.data_type())).count();
            let growing_byte_count = 8.0 * growing_state_count as f64 * fragment.row_count;
            let task_count = f64::from(fragment.task_count);
            let state_count =
                match fragment.clustering.filter(|clustering| key_columns.contains(&Some(clustering.column_index))) {
                    Some(clustering) => group_count * task_count.min(clustering.run_count as f64) + task_count,
                    None => group_count * task_count,
                };
            let row_fraction = (state_count / fragment.row_count.max(1.0)).min(set_count);
            let fragment = fragment.extend(plan, row_fraction, seconds_per_row, &[]);
            Ok(Fragment { byte_count: fragment.byte_count + growing_byte_count, ..fragment })
        })
    }

    pub fn merge_partial_states(
        &mut self,
        aggregate: &AggregateExec,
        partial_states: Relation,
        &AggregateSize { group_count, .. }: &AggregateSize,
        demand: Demand,
    ) -> Result<Fragment> {
        let keys: Vec<Expression> = aggregate.group_expr().output_exprs();
        let compute_seconds =
            partial_states.get_row_count() * MERGE_SECONDS_PER_ROW + group_count * demand.seconds_per_row;
        let task_count = match keys.is_empty() {
            true => 1,
            false => self.cost_model.choose_consumer_count(partial_states.get_byte_count(), compute_seconds),
        };
        let task_count = task_count.min(group_count.ceil() as u32);
        let merge_states = |mode: AggregateMode, row_count: f64, fragment: Fragment| -> Result<Fragment> {
            let plan = create_aggregate(aggregate, mode, &fragment.plan)?;
            let row_fraction = row_count / fragment.row_count.max(1.0);
            let key_columns: Vec<_> = (0..keys.len()).map(Some).collect();
            Ok(fragment.extend(plan, row_fraction, MERGE_SECONDS_PER_ROW, &key_columns))
        };
        let combine_states = |fragment: Fragment| {
            // About the square root of the producers remain as separate sources after the first of two levels.
            let merged_row_count = group_count * f64::from(fragment.task_count).sqrt();
            if merged_row_count > 0.5 * fragment.row_count && fragment.row_count > 1e5 * f64::from(fragment.task_count)
            {
                return Ok(fragment);
            }
            let growing_byte_count =
                fragment.byte_count - fragment.row_count * estimate_row_bytes(&fragment.plan.schema());
            let fragment =
                merge_states(AggregateMode::PartialReduce, merged_row_count.min(fragment.row_count), fragment)?;
            Ok(Fragment { byte_count: fragment.byte_count + growing_byte_count.max(0.0), ..fragment })
        };
        let partitioned_states = self.partition_by_hash(partial_states, &keys, task_count, &combine_states)?;
        merge_states(AggregateMode::Final, group_count, partitioned_states)
    }
}

/// Returns, for each key, the input column that it copies.
fn list_key_sources(aggregate: &AggregateExec) -> Vec<Option<usize>> {
    // A grouping set replaces keys by NULL, which moves rows to other partitions.
    match aggregate.group_expr().has_grouping_set() {
        true => Vec::new(),
        false => aggregate.group_expr().input_exprs().iter().map(get_column_index).collect(),
    }
}

/// Returns true for `count(*)` and its equivalents.
pub(crate) fn counts_all_rows(function: &AggregateFunctionExpr) -> bool {
    let is_value =
        |argument: &Expression| argument.downcast_ref().is_some_and(|value: &Literal| !value.value().is_null());
    AggregateId::identify_function(function.fun()) == Some(AggregateId::Count)
        && !function.is_distinct()
        && function.expressions().iter().all(is_value)
}

/// Returns the aggregate over raw rows whose final values `node` emits: `node` itself, or its partial child.
pub(crate) fn find_raw_aggregate(node: &Plan) -> Option<&AggregateExec> {
    let aggregate = node.downcast_ref::<AggregateExec>()?;
    match (aggregate.mode().input_mode(), aggregate.mode().output_mode()) {
        (AggregateInputMode::Raw, AggregateOutputMode::Final) => Some(aggregate),
        (AggregateInputMode::Partial, AggregateOutputMode::Final) => {
            aggregate.input().downcast_ref::<AggregateExec>().filter(|child| *child.mode() == AggregateMode::Partial)
        }
        _ => None,
    }
}

/// Creates the step `mode` of `aggregate` over `input`.
pub(crate) fn create_aggregate(aggregate: &AggregateExec, mode: AggregateMode, input: &Plan) -> Result<Plan> {
    let functions = aggregate.aggr_expr().to_vec();
    let (group_by, filters) = match mode.input_mode() {
        AggregateInputMode::Raw => (aggregate.group_expr().clone(), aggregate.filter_expr().to_vec()),
        AggregateInputMode::Partial => (aggregate.group_expr().as_final(), vec![None; functions.len()]),
    };
    let child = Arc::clone(input);
    let plan: Plan = Arc::new(AggregateExec::try_new(
        mode,
        group_by,
        functions,
        filters,
        Arc::clone(&child),
        aggregate.input_schema(),
    )?);
    replace_children(&plan, add_required_sorts(&plan, vec![child])?)
}
