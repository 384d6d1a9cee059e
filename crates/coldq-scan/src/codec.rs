//! Serializes a scan: its definition goes into the stage's program, and each task's splits into its parameters.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{AsArray, UInt32Array};
use arrow::compute::{SortOptions, take};
use bytes::Bytes;
use coldq_catalog::Containers;
use coldq_fragment::{DecodeContext, EncodeContext, NodeCodec, Plan, decode_record, encode_record};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::utils::reassign_expr_columns;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::definition::{ConjunctSet, ScanDefinition, create_schema};
use crate::exec::{Distribution, NODE_NAME};
use crate::pruning::prune_by_later_conjuncts;
use crate::read::{FetchOffers, RateFractions, RequestBudget, divide_request_rates};
use crate::split::RowGroupLocation;
use crate::split::select_piece;
use crate::top_rows::EncodedKey;
use crate::{ScanFile, Split, TableScanExec, TaskAssignment, TopRows};

#[derive(Serialize, Deserialize)]
struct ScanRecord {
    /// A layout that no split uses is empty.
    definition: ScanDefinition,
    conjuncts: Vec<Vec<u8>>,
    top_rows: Option<TopRowsRecord>,
    source: AssignmentSource,
    is_divided_among_pieces: bool,
}

#[derive(Serialize, Deserialize)]
struct TopRowsRecord {
    key: Vec<u8>,
    is_descending: bool,
    has_nulls_first: bool,
    count: usize,
}

#[derive(Serialize, Deserialize)]
enum AssignmentSource {
    Replicated(AssignmentRecord),
    ParameterSlot(u32),
}

#[derive(Serialize, Deserialize)]
struct AssignmentRecord {
    files: FileRecords,
    filter: Option<Vec<u8>>,
    rate_fractions: RateFractions,
}

pub(crate) type FileRecords = Vec<(Arc<ScanFile>, Vec<SplitRecord>)>;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SplitRecord {
    first_row: u64,
    row_count: u64,
    byte_count: u64,
    row_group: Option<Arc<RowGroupLocation>>,
    satisfied: ConjunctSet,
    best_key: EncodedKey,
}

/// Uses the client's statistics to drop the splits that the task's own filter excludes, and to mark where it holds.
pub(crate) fn prune_assignment(scan: &TableScanExec, assignment: &TaskAssignment) -> Result<Vec<Split>> {
    let (Some(planning), Some(filter)) = (&scan.planning, &assignment.filter) else {
        return Ok(assignment.splits.clone());
    };
    scan.check_no_limit()?;
    let (mut definition, first_index) = (ScanDefinition::clone(&scan.definition), scan.definition.conjuncts.len());
    definition.add_filter(filter)?;
    let indices = assignment.splits.iter().map(|split| split.bounds_index as u32).collect_vec();
    let is_filtered =
        |index| definition.conjuncts[first_index..].iter().any(|conjunct| conjunct.column_indices.contains(&index));
    // The filter reads no other column, so those may keep their length.
    let mut containers = Containers { row_counts: Vec::new(), columns: planning.containers.columns.clone() };
    containers.row_counts.extend(indices.iter().map(|&index| planning.containers.row_counts[index as usize]));
    let indices = UInt32Array::from(indices);
    for (_, column) in containers.columns.iter_mut().enumerate().filter(|(index, _)| is_filtered(*index)) {
        column.minimums = take(&column.minimums, &indices, None)?;
        column.maximums = take(&column.maximums, &indices, None)?;
        column.null_counts = take(&column.null_counts, &indices, None)?.as_primitive().clone();
    }
    let pruning_results = prune_by_later_conjuncts(&definition.conjuncts, first_index, &containers);
    let apply_pruning_result = |(split, satisfied): (&Split, Option<ConjunctSet>)| {
        Some(Split { satisfied: satisfied?.unite(split.satisfied), ..split.clone() })
    };
    Ok(assignment.splits.iter().zip(pruning_results).filter_map(apply_pruning_result).collect())
}

fn encode_assignment(
    scan: &TableScanExec,
    (assignment, rate_fractions): &(&TaskAssignment, RateFractions),
    context: &EncodeContext<'_>,
) -> Result<AssignmentRecord> {
    let files = encode_splits(&prune_assignment(scan, assignment)?);
    let encode_filter = |filter| {
        context.encode_expression(&reassign_expr_columns(Arc::clone(filter), &create_schema(&scan.definition.columns))?)
    };
    Ok(AssignmentRecord {
        files,
        filter: assignment.filter.as_ref().map(encode_filter).transpose()?,
        rate_fractions: rate_fractions.clone(),
    })
}

/// Pruning 2,000 assignments by their filters takes a tenth of a second before the launch, so threads share it.
fn encode_assignments(
    scan: &TableScanExec,
    assignments: &[TaskAssignment],
    context: &EncodeContext<'_>,
) -> Result<Vec<Bytes>> {
    const ASSIGNMENTS_PER_THREAD: usize = 256;
    let rate_fractions = divide_request_rates(assignments.iter().map(|assignment| &assignment.splits[..]));
    let assignments = assignments.iter().zip(rate_fractions).collect_vec();
    let encode_task = |assignment| encode_record(&encode_assignment(scan, assignment, context)?).map(Bytes::from);
    let (first_assignments, other_assignments) = assignments.split_at(assignments.len().min(ASSIGNMENTS_PER_THREAD));
    std::thread::scope(|scope| {
        let threads = (other_assignments.chunks(ASSIGNMENTS_PER_THREAD))
            .map(|assignments| scope.spawn(|| assignments.iter().map(encode_task).collect::<Result<Vec<_>>>()))
            .collect_vec();
        let mut parameters: Vec<Bytes> = first_assignments.iter().map(encode_task).try_collect()?;
        for thread in threads {
            parameters.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(parameters)
    })
}

pub(crate) fn encode_splits(splits: &[Split]) -> FileRecords {
    let encode_split = |split: &Split| {
        let Split { first_row, row_count, byte_count, satisfied, .. } = *split;
        SplitRecord {
            first_row,
            row_count,
            byte_count,
            row_group: split.row_group.clone(),
            satisfied,
            best_key: split.best_key.clone(),
        }
    };
    (splits.chunk_by(|left, right| Arc::ptr_eq(&left.file, &right.file)))
        .map(|splits| (Arc::clone(&splits[0].file), splits.iter().map(encode_split).collect()))
        .collect()
}

pub(crate) fn decode_splits(files: FileRecords) -> Vec<Split> {
    let mut splits = Vec::new();
    for (file, records) in files {
        for SplitRecord { first_row, row_count, byte_count, row_group, satisfied, best_key } in records {
            let (file, bounds_index) = (Arc::clone(&file), splits.len());
            splits.push(Split { file, first_row, row_count, byte_count, bounds_index, row_group, satisfied, best_key });
        }
    }
    splits
}

#[derive(Debug)]
pub struct TableScanCodec;

impl NodeCodec for TableScanCodec {
    fn get_node_name(&self) -> &'static str {
        NODE_NAME
    }

    fn encode_node(&self, node: &Plan, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let scan = node.downcast_ref::<TableScanExec>().expect("the codec is selected by the node's name");
        scan.check_has_files()?;
        let register_assignments = |assignments: &[TaskAssignment]| {
            context
                .add_task_parameters(encode_assignments(scan, assignments, context)?)
                .map(AssignmentSource::ParameterSlot)
        };
        let source = match &scan.distribution {
            Distribution::Balanced => register_assignments(&scan.assign_tasks(context.get_task_count() as usize))?,
            Distribution::Assigned(assignments) => register_assignments(assignments)?,
            Distribution::Listed => AssignmentSource::Replicated(encode_assignment(
                scan,
                &(&TaskAssignment::default(), RateFractions::new()),
                context,
            )?),
            Distribution::Replicated => {
                let assignment = TaskAssignment { splits: scan.splits.to_vec(), filter: None };
                let mut rate_fractions = divide_request_rates([&scan.splits[..]]).remove(0);
                rate_fractions.values_mut().for_each(|fraction| *fraction /= context.get_task_count() as f32);
                AssignmentSource::Replicated(encode_assignment(scan, &(&assignment, rate_fractions), context)?)
            }
        };
        let mut definition = ScanDefinition::clone(&scan.definition);
        let used_layouts: HashSet<u32> = scan.splits.iter().map(|split| split.file.layout_index).collect();
        for (_, layout) in
            definition.layouts.iter_mut().enumerate().filter(|(index, _)| !used_layouts.contains(&(*index as u32)))
        {
            layout.clear();
        }
        let conjuncts = definition
            .conjuncts
            .iter()
            .map(|conjunct| context.encode_expression(&conjunct.expression))
            .try_collect()?;
        let is_divided_among_pieces = scan.is_divided_among_pieces;
        let encode_top_rows = |TopRows { key, count }: &TopRows| -> Result<TopRowsRecord> {
            let SortOptions { descending: is_descending, nulls_first: has_nulls_first } = key.options;
            Ok(TopRowsRecord {
                key: context.encode_expression(&key.expr)?,
                is_descending,
                has_nulls_first,
                count: *count,
            })
        };
        let top_rows = definition.top_rows.as_ref().map(encode_top_rows).transpose()?;
        encode_record(&ScanRecord { definition, conjuncts, top_rows, source, is_divided_among_pieces })
    }

    fn decode_node(&self, bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Plan> {
        let ScanRecord { mut definition, conjuncts, top_rows, source, is_divided_among_pieces } = decode_record(bytes)?;
        let environment = context.environment;
        let assignment = match source {
            AssignmentSource::Replicated(assignment) => assignment,
            AssignmentSource::ParameterSlot(slot) => decode_record(context.get_task_parameter(slot)?)?,
        };
        let cursor = is_divided_among_pieces.then(|| Arc::clone(&environment.piece));
        let piece = cursor.as_ref().map_or(coldq_protocol::Piece::WHOLE_TASK, |cursor| cursor.get_piece());
        definition.request_budget = RequestBudget::new(assignment.rate_fractions);
        let schema = create_schema(&definition.columns);
        for filter in conjuncts.iter().chain(&assignment.filter) {
            definition.add_filter(&context.decode_expression(filter, &schema)?)?;
        }
        if let Some(TopRowsRecord { key, is_descending, has_nulls_first, count }) = top_rows {
            let options = SortOptions::new(is_descending, has_nulls_first);
            let key = PhysicalSortExpr::new(context.decode_expression(&key, &schema)?, options);
            definition.top_rows = Some(TopRows { key, count });
        }
        let splits = select_piece(decode_splits(assignment.files), piece);
        if let Some(task_scans) = context.task_context.session_config().get_extension() {
            definition.fetch_offers = FetchOffers::register_scan(task_scans, &definition.bucket, &splits);
        }
        let (store, counters) = (Arc::clone(&environment.store), Arc::clone(&environment.scan_counters));
        Ok(Arc::new(TableScanExec::create_for_task(definition, splits, store, counters).with_cursor(cursor)))
    }
}
