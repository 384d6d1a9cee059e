//! Binds a materialized view as the union of its stored partitions and its query over the others.
//!
//! Invariant: its rows and their order do not depend on which partitions are stored. They ascend by the partition
//! column, and within a partition they have the query's order, which is also that of the stored files.
//!
//! Nor do its types. The query's UUIDs and zoned times are resolved first, in the view's time zone, so the partitions are
//! chosen, computed and stored as plain text and times. The union then gets the types of the query's columns.

use coldq_catalog::{NULL_VALUE, PartitionRange, VALUE_RANGE};
use coldq_functions::kernels::calendar::Zone;
use coldq_functions::types::format_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, MaterializedCtePlan, lit};
use itertools::Itertools;

use super::partition_keys::PartitionRestrictor;
use super::row_order::RowOrder;
use super::{Binder, Relation, ScopeColumn, is_same_name, plan};
use crate::overloads::{Resolver, Typed, mark_explicit_cast};
use crate::{LeafMasks, MaterializedView, PartitionSource, ViewInput};

/// The rows of some partitions of a view, from its query.
pub(crate) struct BoundPartitions {
    relation: Relation,
    column_masks: Vec<LeafMasks>,
    pub partition_column_index: usize,
    /// The columns of untyped NULLs, which `relation` and the stored rows have as `INTEGER`s.
    untyped_indices: Vec<usize>,
    pub inputs: Vec<ViewInput>,
}

impl BoundPartitions {
    pub fn list_column_types(&self) -> Vec<DataType> {
        self.relation.columns.iter().map(|column| column.value.data_type.clone()).collect()
    }
}

/// Returns the least and the greatest value of a type that can partition a view.
fn find_value_limits(data_type: &DataType) -> Option<(i128, i128)> {
    let bit_count =
        8 * data_type.primitive_width().filter(|_| *data_type == DataType::Date32 || data_type.is_signed_integer())?;
    Some((-1 << (bit_count - 1), (1 << (bit_count - 1)) - 1))
}

/// Returns a condition that is true exactly if the value of `key` is in one of `ranges`.
pub(super) fn test_partitions(key: &Expr, data_type: &DataType, ranges: &[PartitionRange]) -> Result<Expr> {
    let (min_value, max_value) = find_value_limits(data_type).expect("the type of the partition column was checked");
    let create_literal = |value: i128| ScalarValue::from(value as i64).cast_to(data_type).map(lit);
    let mut conditions = Vec::new();
    for range in ranges {
        let (first, last) = (range.start.max(min_value), max_value.min(range.end - 1));
        if first == last {
            conditions.push(key.clone().eq(create_literal(first)?));
        } else if first < last {
            let (lower_bound, upper_bound) = (create_literal(first)?, create_literal(last)?);
            let bounds = [
                (first > min_value).then(|| key.clone().gt_eq(lower_bound)),
                (last < max_value).then(|| key.clone().lt_eq(upper_bound)),
            ];
            conditions.push(conjunction(bounds.into_iter().flatten()).unwrap_or_else(|| key.clone().is_not_null()));
        }
        conditions.extend(range.contains(&NULL_VALUE).then(|| key.clone().is_null()));
    }
    Ok(conditions.into_iter().tree_reduce(Expr::or).unwrap_or(lit(false)))
}

/// `ranges` ascend.
fn complement_ranges(ranges: &[PartitionRange]) -> Vec<PartitionRange> {
    let ends = ranges.iter().flat_map(|range| [range.start, range.end]);
    [VALUE_RANGE.start]
        .into_iter()
        .chain(ends)
        .chain([NULL_VALUE + 1])
        .tuples()
        .map(|(start, end)| start..end)
        .collect()
}

/// Gives the plain `value` of column `name` the types in `masks`, and no others.
fn mark_types(value: Typed, name: &str, masks: LeafMasks) -> Result<Typed> {
    let mut value = mark_explicit_cast(value)?;
    for (kernel_name, mask) in [("mark_uuids", masks.uuid_mask), ("mark_zoned_times", masks.zoned_time_mask)] {
        if let Some(mask) = mask {
            let data_type = value.data_type.clone();
            value = Typed::call_unevaluated(
                kernel_name,
                [value, Typed::from_text(mask), Typed::from_text(name)],
                data_type,
            )?;
        }
    }
    Ok(value)
}

impl Binder<'_> {
    /// Binds the query of the shared view `name` in its own time zone, for the partitions in `ranges` or for all.
    pub(crate) fn bind_partitions(
        &mut self,
        name: &str,
        view: &MaterializedView,
        ranges: Option<&[PartitionRange]>,
    ) -> Result<BoundPartitions> {
        let time_zone = Zone::parse(&view.materialization.time_zone)?.get_name();
        let resolver = Resolver { time_zone, now_microseconds: None, ..self.resolver.clone() };
        let mut binder = Binder::new(&resolver, self.tables, self.options, self.definitions);
        (binder.name_count, binder.expanded_node_count) = (self.name_count, self.expanded_node_count);
        binder.reads_uuids = view.reads_uuids;
        let bound = binder.bind_restricted_query(name, view, ranges);
        (self.name_count, self.expanded_node_count) = (binder.name_count, binder.expanded_node_count);
        self.materialized_tables.append(&mut binder.materialized_tables);
        bound
    }

    /// Applies [`crate::TypeRules::resolve_types`] to `relation` and to the shared plans that it reads.
    fn resolve_types(&mut self, relation: Relation) -> Result<(Relation, Vec<LeafMasks>)> {
        let relation = self.rename_columns(relation)?;
        let (mut plan, masks) = (self.options.type_rules.resolve_types)(
            self.attach_shared_bodies(relation.plan)?,
            self.resolver.time_zone,
        )?;
        while let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) = &plan {
            let entry = self.materialized_tables.iter_mut().find(|(id, ..)| *id == table.id());
            entry.expect("the table was attached").2 = (**table.body()).clone();
            plan = (**table.continuation()).clone();
        }
        let find_masks = |column: &ScopeColumn| {
            let column = column.value.expr.try_as_col().expect("each value was renamed");
            Result::<_>::Ok(masks[plan.schema().index_of_column(column)?].clone())
        };
        let column_masks = relation.columns.iter().map(find_masks).try_collect()?;
        Ok((Relation { plan, ..relation }, column_masks))
    }

    fn bind_restricted_query(
        &mut self,
        name: &str,
        view: &MaterializedView,
        ranges: Option<&[PartitionRange]>,
    ) -> Result<BoundPartitions> {
        let views = &self.definitions.tables;
        let index = views.iter().position(|other| other.alias.name.value == name).expect("the view is defined");
        for input in views[..index].iter().filter(|other| view.own_input_names.contains(&other.alias.name.value)) {
            self.bind_shared_view(input, &views[index].query)?;
        }
        let mut relation = self.bind_query(&views[index].query)?.apply_alias(Some(&views[index].alias))?;
        let untyped_indices =
            relation.columns.iter().positions(|column| column.value.data_type.is_null()).collect_vec();
        for &index in &untyped_indices {
            let column = &mut relation.columns[index];
            column.value = self.resolver.prepare_result(&column.value)?;
        }
        let (relation, column_masks) = self.resolve_types(relation)?;
        let column_name = &view.materialization.partition_column;
        let partition_column_index =
            (relation.columns.iter().position(|column| is_same_name(&column.name, column_name)))
                .ok_or_else(|| plan_datafusion_err!("the query has no column `{column_name}` for PARTITION BY"))?;
        let key = relation.columns[partition_column_index].value.clone();
        if find_value_limits(&key.data_type).is_none() {
            let actual = format_type(&key.data_type);
            return plan_err!(
                "the partition column `{column_name}` is a {actual}; expected a DATE or a signed integer"
            );
        }
        let partition_order = RowOrder::from_values([key.clone()]);
        if relation.order.get_requested_keys().first().is_some_and(|first| *first != partition_order.keys[0]) {
            return plan_err!(
                "the rows are stored by partition, so ORDER BY must start with `{column_name}`, ascending"
            );
        }
        let restricted =
            PartitionRestrictor::new(self, &key.data_type, ranges).restrict_plan(&relation.plan, &key.expr, &[]);
        let restricted = restricted.map_err(|error| {
            let cause = error.find_root().message();
            plan_datafusion_err!("the partitions of `{column_name}` cannot be computed separately: {cause}")
        })?;
        let relation = Relation { plan: restricted.plan, ..relation };
        Ok(BoundPartitions {
            relation,
            column_masks,
            partition_column_index,
            untyped_indices,
            inputs: restricted.inputs,
        })
    }

    pub(super) fn bind_materialized_view(&mut self, name: &str, view: &MaterializedView) -> Result<Relation> {
        let (stored_table, ranges) = match &view.source {
            PartitionSource::Query => (None, None),
            PartitionSource::Mixed { stored_table, computed_ranges } => {
                (stored_table.as_ref(), Some(&computed_ranges[..]))
            }
            PartitionSource::Error(message) => return plan_err!("{message}"),
        };
        let BoundPartitions { relation: computed, column_masks, partition_column_index, untyped_indices, .. } =
            self.bind_partitions(name, view, ranges)?;
        let is_sorted = computed.order.requested_key_count > 0;
        let mut stored = match stored_table {
            Some(table) => self.scan_table(&format!("{name}#stored"), table)?,
            // The union keeps a plan that streams in the order of its input from passing for one in this view's order.
            None => {
                let columns =
                    computed.columns.iter().map(|column| (column.name.clone(), column.value.data_type.clone()));
                self.create_constant_relation(columns.collect(), &[])?
            }
        };
        for (column, expected) in stored.columns.iter_mut().zip_eq(&computed.columns) {
            (column.name, column.virtual_columns) = (expected.name.clone(), Vec::new());
            column.value = self.resolver.cast(&column.value, &expected.value.data_type)?;
        }
        let mut relation = match ranges {
            Some([]) => stored,
            _ => {
                let Typed { expr, data_type, .. } = &stored.columns[partition_column_index].value;
                let condition = ranges.map(|ranges| test_partitions(expr, data_type, &complement_ranges(ranges)));
                stored.plan = plan::filter(stored.plan, condition.transpose()?)?;
                self.unite(vec![stored, computed], false)?
            }
        };
        // Positions alone order stored rows, and let a `LIMIT` stop their scan. But an enclosing materialized view is only
        // valid with the partition column among the keys.
        if ranges != Some(&[]) || self.resolver.is_in_materialized_view() {
            let partition_order = RowOrder::from_values([relation.columns[partition_column_index].value.clone()]);
            relation.order = partition_order.break_ties(relation.order);
        }
        relation.order.requested_key_count = if is_sorted { relation.order.keys.len() } else { 0 };
        for (column, masks) in relation.columns.iter_mut().zip_eq(column_masks) {
            column.table_name = Some(name.to_owned());
            column.value = mark_types(column.value.clone(), &column.name, masks)?;
        }
        for index in untyped_indices {
            relation.columns[index].value = Typed::create_null(&DataType::Null)?;
        }
        self.rename_columns(relation)
    }
}
