//! Sends the splits that survive a scan's join filters to the scan's tasks, as rows of an exchange.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, RecordBatch, UInt32Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use coldq_catalog::{decode_arrays, encode_arrays};
use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
};
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::conjunction_opt;
use datafusion::physical_expr::expressions::{InListExpr, lit};
use datafusion::physical_plan::{ExecutionPlan, collect};
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::JoinFilter;
use super::domain::{Bounds, JoinDomain};
use crate::codec::{FileRecords, decode_splits, encode_splits, prune_assignment};
use crate::definition::{Conjunct, create_schema};
use crate::exec::Distribution;
use crate::pruning::Evaluator;
use crate::read::{RateFractions, RequestBudget, divide_request_rates};
use crate::{Split, TableScanExec, TaskAssignment, convert_error};

/// What one key and time costs in a split of many row groups: the footer, and one or two of those.
const FILE_FRACTION_PER_RANGE: f64 = 0.125;

impl TableScanExec {
    pub fn list_join_filters(&self) -> Vec<JoinFilter> {
        self.definition.conjuncts.iter().filter_map(|conjunct| conjunct.expression.downcast_ref().cloned()).collect()
    }

    /// The filter's columns are matched by name. It changes no split and no estimate.
    pub fn with_join_filter(&self, filter: JoinFilter) -> Result<Self> {
        let mut scan = self.clone();
        Arc::make_mut(&mut scan.definition).add_filter(&(Arc::new(filter) as Expression))?;
        Ok(scan)
    }

    /// The other conjuncts keep their indices, by which splits refer to them.
    pub fn without_join_filters(&self) -> Self {
        let mut scan = self.clone();
        let conjuncts = Arc::make_mut(&mut scan.definition).conjuncts.iter_mut();
        conjuncts
            .filter(|conjunct| conjunct.expression.is::<JoinFilter>())
            .for_each(|conjunct| *conjunct = Conjunct::new(lit(true)));
        scan
    }
}

async fn read_domains(plans: &[Plan], context: &Arc<TaskContext>) -> Result<Vec<JoinDomain>> {
    try_join_all(plans.iter().map(|plan| JoinDomain::read_rows(Arc::clone(plan), Arc::clone(context))).collect_vec())
        .await
}

/// Emits the splits that may have a row in all domains, which are its children, with their partitions.
///
/// The scan gets its width from the number of output rows. So a row has the work of one whole split: a row group, or
/// several larger splits of which the task will skip most row groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListSplits {
    splits: Arc<FileRecords>,
    /// The task of each split, unless any task may read any split.
    task_indices: Option<Vec<u32>>,
    task_count: u32,
    /// For each filter, the encoded [`Bounds`] of its key and its time in the splits.
    bounds: Vec<[Option<Bytes>; 2]>,
}

impl ListSplits {
    /// Returns `None` if every task reads all of `scan`.
    pub fn try_new(scan: &TableScanExec, task_count: u32) -> Result<Option<Self>> {
        let (planning, assignments) = match (&scan.planning, &scan.distribution) {
            (Some(planning), Distribution::Balanced) => (planning, scan.assign_tasks(task_count as usize)),
            (Some(planning), Distribution::Assigned(assignments)) => (planning, assignments.to_vec()),
            _ => return Ok(None),
        };
        let (mut splits, mut task_indices) = (Vec::new(), Vec::new());
        for (task_index, assignment) in (0..).zip(&assignments) {
            splits.extend(prune_assignment(scan, assignment)?);
            task_indices.resize(splits.len(), task_index);
        }
        let containers =
            planning.containers.take_containers(&splits.iter().map(|split| split.bounds_index as u32).collect_vec())?;
        let encode_bounds = |filter: &JoinFilter| {
            let bounds = filter.compute_bounds(&Evaluator::new(&containers), splits.len());
            let [keys, times] =
                bounds.map(|bounds| bounds.map(|bounds| encode_arrays(bounds.to_vec()).map(Bytes::from)).transpose());
            Ok([keys?, times?])
        };
        Ok(Some(Self {
            bounds: scan.list_join_filters().iter().map(encode_bounds).try_collect().map_err(convert_error)?,
            splits: Arc::new(encode_splits(&splits)),
            task_indices: matches!(scan.distribution, Distribution::Assigned(_)).then_some(task_indices),
            task_count,
        }))
    }

    /// Whether a split's partition is the index of the only task that may read it.
    pub fn has_fixed_tasks(&self) -> bool {
        self.task_indices.is_some()
    }

    fn select_splits(&self, domains: &[JoinDomain]) -> Result<Vec<ArrayRef>> {
        let splits = decode_splits(FileRecords::clone(&self.splits));
        let decode_bounds = |bytes: &Option<Bytes>| -> Result<Option<Bounds>> {
            let arrays = bytes.as_deref().map(decode_arrays).transpose().map_err(convert_error)?;
            Ok(arrays.and_then(|arrays| arrays.try_into().ok()))
        };
        let mut fractions = vec![1.0_f64; splits.len()];
        for (domain, [keys, times]) in domains.iter().zip(&self.bounds) {
            let bounds = [decode_bounds(keys)?, decode_bounds(times)?];
            let estimates = domain.estimate_read_fractions(&bounds, splits.len(), FILE_FRACTION_PER_RANGE)?;
            fractions.iter_mut().zip(estimates).for_each(|(fraction, estimate)| *fraction = fraction.min(estimate));
        }
        let (mut groups, mut free_fraction) = (Vec::<(usize, Vec<Split>)>::new(), 0.0);
        for (index, split) in splits.into_iter().enumerate().filter(|(index, _)| fractions[*index] > 0.0) {
            let fraction = if split.row_group.is_some() || self.has_fixed_tasks() { 1.0 } else { fractions[index] };
            match groups.last_mut().filter(|_| fraction <= free_fraction) {
                Some((_, group)) => group.push(split),
                None => {
                    groups.push((index, vec![split]));
                    free_fraction = 1.0;
                }
            }
            free_fraction -= fraction;
        }
        let splits = groups.iter().map(|(_, splits)| &splits[..]);
        let records = splits.clone().map(encode_splits).zip(divide_request_rates(splits));
        let records: Vec<Vec<u8>> = records.map(|record| encode_record(&record)).try_collect()?;
        let indices = groups.iter().enumerate().map(|(rank, (index, _))| match &self.task_indices {
            Some(task_indices) => task_indices[*index],
            None => (rank * self.task_count as usize / groups.len()) as u32,
        });
        Ok(vec![Arc::new(BinaryViewArray::from_iter_values(records)), Arc::new(UInt32Array::from_iter_values(indices))])
    }
}

impl Operator for ListSplits {
    const NAME: &'static str = "ListSplitsExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        let fields = [("split", DataType::BinaryView), ("partition", DataType::UInt32)];
        Ok(Arc::new(Schema::new(fields.map(|(name, data_type)| Field::new(name, data_type, false)).to_vec())))
    }

    fn describe_parameters(&self) -> String {
        format!("split_count={}", self.splits.iter().map(|(_, splits)| splits.len()).sum::<usize>())
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (operator, children) = (self.clone(), children.to_vec());
        let batch = async move {
            Ok(RecordBatch::try_new(schema, operator.select_splits(&read_domains(&children, &context).await?)?)?)
        };
        Ok(stream::once(batch).boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(self)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        decode_record(bytes)
    }
}

/// Runs a scan on the splits that its task receives. Its children are the scan, those splits, and the filters' domains.
#[derive(Debug, Clone)]
pub struct ScanListedSplits {
    filters: Vec<JoinFilter>,
}

fn get_scan(children: &[Plan]) -> Result<&TableScanExec> {
    children[0].downcast_ref().ok_or_else(|| internal_datafusion_err!("{} is not a table scan", children[0].name()))
}

impl ScanListedSplits {
    /// `domains` has one plan for each of the scan's join filters.
    pub fn create_plan(scan: &TableScanExec, splits: Plan, domains: Vec<Plan>) -> Result<Plan> {
        let mut template = scan.without_join_filters();
        let remove_splits =
            |assignment: &TaskAssignment| TaskAssignment { splits: Vec::new(), filter: assignment.filter.clone() };
        template.distribution = match &scan.distribution {
            Distribution::Assigned(assignments) => {
                Distribution::Assigned(assignments.iter().map(remove_splits).collect())
            }
            _ => Distribution::Listed,
        };
        Self { filters: scan.list_join_filters() }
            .into_plan([vec![Arc::new(template) as Plan, splits], domains].concat())
    }

    fn create_scan(
        &self,
        template: &TableScanExec,
        rows: &[RecordBatch],
        domains: Vec<JoinDomain>,
    ) -> Result<TableScanExec> {
        let (mut template, mut splits, mut rate_fractions) =
            (template.clone(), Vec::<Split>::new(), RateFractions::new());
        for bytes in rows.iter().flat_map(|batch| batch.column(0).as_binary_view()).flatten() {
            let (files, split_fractions): (_, RateFractions) = decode_record(bytes)?;
            splits.extend(decode_splits(files));
            for (prefix, fraction) in split_fractions {
                *rate_fractions.entry(prefix).or_default() += fraction;
            }
        }
        Arc::make_mut(&mut template.definition).request_budget = RequestBudget::new(rate_fractions);
        splits.sort_by_key(|split| split.file.first_position + split.first_row);
        // The reader combines the requests of splits that share the pointer to their file.
        for run in splits.chunk_by_mut(|left, right| left.file == right.file) {
            let file = Arc::clone(&run[0].file);
            run.iter_mut().for_each(|split| split.file = Arc::clone(&file));
        }
        let (schema, mut conjuncts) = (create_schema(&template.definition.columns), Vec::<Expression>::new());
        for (filter, domain) in self.filters.iter().zip(domains).filter(|_| !splits.is_empty()) {
            if let Some((key, keys)) = filter.key.clone().zip(domain.keys.clone()) {
                conjuncts.push(Arc::new(InListExpr::try_new_from_array(key, keys, false, &schema)?));
            }
            if filter.time.is_some() {
                conjuncts.push(Arc::new(JoinFilter { domain: Some(Arc::new(domain)), ..filter.clone() }));
            }
        }
        template.select_assignment(&TaskAssignment { splits, filter: conjunction_opt(conjuncts) })
    }
}

impl Operator for ScanListedSplits {
    const NAME: &'static str = "ScanListedSplitsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        self.filters.iter().join(", ")
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (operator, children) = (self.clone(), children.to_vec());
        let batches = async move {
            let (rows, domains) = futures::try_join!(
                collect(Arc::clone(&children[1]), Arc::clone(&context)),
                read_domains(&children[2..], &context)
            )?;
            operator.create_scan(get_scan(&children)?, &rows, domains)?.execute(0, context)
        };
        Ok(batches.try_flatten_stream().boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let encode_filter = |filter: &JoinFilter| {
            Ok((
                filter.id,
                [
                    context.encode_expressions(filter.key.as_slice())?,
                    context.encode_expressions(filter.time.as_slice())?,
                ],
            ))
        };
        encode_record(&self.filters.iter().map(encode_filter).collect::<Result<Vec<_>>>()?)
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let schema = create_schema(&get_scan(children)?.definition.columns);
        let decode_filter = |(id, expressions): (usize, [Vec<Vec<u8>>; 2])| {
            let [key, time] = expressions.map(|encoded| context.decode_expressions(&encoded, &schema));
            Ok(JoinFilter::new(id, key?.pop(), time?.pop(), 1.0))
        };
        Ok(Self { filters: decode_record::<Vec<_>>(bytes)?.into_iter().map(decode_filter).collect::<Result<_>>()? })
    }
}
