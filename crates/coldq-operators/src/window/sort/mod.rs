//! Sorts the input of a window by its partition keys and its order, one cache-sized chunk at a time.
//!
//! 1. Each row gets the identifier of its key, which replaces the key columns until the row is emitted. Its other
//!    values are packed into a few words.
//! 2. The keys are ranked and packed into chunks. A frequent key is divided by its first order key, the "time".
//! 3. The rows of each batch are grouped by chunk, unless they are already.
//! 4. Each chunk is sorted and gathered when the consumer asks for it.
//!
//! No step reads the whole input in random order, and the consumer learns where partitions start without comparing keys.
//! Rows that tie keep their order.

mod chunk;
mod integer_column;
mod layout;
mod packed_integers;
mod stored_batch;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use coldq_fragment::{BatchStream, BufferedRows, Expression, Plan};
use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::{SortOptions, take, take_arrays};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};

use self::chunk::ChunkSorter;
use self::layout::{ChunkLayout, SAMPLE_INTERVAL};
use self::stored_batch::{SliceReader, StoredBatch};
use super::partitions::{KeyedBatchStream, find_partition_starts};
use crate::batches::{concatenate_batches, release_unused_buffers};
use crate::get_slice_memory_size;
use crate::key_table::{KeyTable, find_first_rows};
use crate::sort::external::sort_externally;
use crate::sort::packed::sort_row_indices;
use crate::spill::MemoryBudget;
use crate::time_encoding::encode_sort_key;

/// A key's row count, rank and chunk, and the digits by which it is ranked.
const WORKING_BYTES_PER_KEY: usize = 48;
/// The indices and digits of a row of the chunk that is being sorted.
const WORKING_BYTES_PER_CHUNK_ROW: usize = 64;
/// The samples, and the lists of each chunk's slices, which have about 20 rows in an interleaved batch.
const SLICE_BYTES_PER_ROW: usize = 2;

type SortColumn = (usize, SortOptions);

/// The keys of a sort, as columns of its input.
#[derive(Debug, Clone)]
pub(super) struct PartitionSort {
    schema: SchemaRef,
    partition_columns: Vec<SortColumn>,
    /// The input columns that are stored for each row. The others are partition keys, which are stored once.
    stored_columns: Vec<usize>,
    /// Indices into `stored_columns`.
    order_columns: Vec<SortColumn>,
}

/// All rows so far, and what is known about their keys.
struct SortInput {
    batches: Vec<StoredBatch>,
    /// The partition columns of the first row of each key.
    key_batches: Vec<RecordBatch>,
    key_row_counts: Vec<u32>,
    /// The key identifier and the time of every [`SAMPLE_INTERVAL`]th row.
    samples: Vec<(u32, i64)>,
    row_count: usize,
    byte_count: usize,
}

impl PartitionSort {
    /// Returns `None` unless `sort` is by columns, of which the first are `keys`.
    pub fn detect(sort: &SortExec, keys: &[Expression]) -> Option<Self> {
        let get_column = |key: &PhysicalSortExpr| Some((key.expr.downcast_ref::<Column>()?.index(), key.options));
        let mut partition_columns: Vec<SortColumn> = sort.expr().iter().map(get_column).collect::<Option<_>>()?;
        let key_count = sort.expr().iter().take_while(|key| keys.contains(&key.expr)).count();
        let has_key = |key: &Expression| sort.expr()[..key_count].iter().any(|other| other.expr == Arc::clone(key));
        // One column is sorted faster without row indices.
        let is_one_column = keys.is_empty() && sort.schema().fields().len() == 1;
        if sort.fetch().is_some() || !keys.iter().all(has_key) || is_one_column {
            return None;
        }
        let (order_columns, schema) = (partition_columns.split_off(key_count), sort.schema());
        // Equal floats can differ in their sign.
        let is_stored_once = |index: usize| {
            let data_type = schema.field(index).data_type();
            partition_columns.iter().any(|column| column.0 == index)
                && (data_type.is_string() || data_type.is_integer() || data_type.is_temporal())
        };
        let stored_columns: Vec<usize> = (0..schema.fields().len()).filter(|&index| !is_stored_once(index)).collect();
        let find_stored = |(index, options): SortColumn| Some((stored_columns.binary_search(&index).ok()?, options));
        let order_columns = order_columns.into_iter().filter_map(find_stored).collect();
        Some(Self { schema, partition_columns, stored_columns, order_columns })
    }

    /// Returns the rows of `node`, the sort that was detected.
    pub async fn sort_rows(
        self,
        node: Plan,
        keys: Vec<Expression>,
        context: Arc<TaskContext>,
    ) -> Result<KeyedBatchStream> {
        let sort = node.downcast_ref::<SortExec>().expect("detect takes a sort");
        let mut batches = sort.input().execute(0, Arc::clone(&context))?.fuse();
        let first_batch = batches.try_next().await?;
        let coarse_sort = first_batch
            .as_ref()
            .filter(|batch| batch.num_rows() > 0)
            .map(|batch| self.find_coarse_sort(sort, batch))
            .transpose()?
            .flatten();
        let batches = stream::iter(first_batch.map(Ok)).chain(batches).boxed();
        let Some((coarse_sort, coarse_keys)) = coarse_sort else {
            return self.sort_batches(batches, sort, keys, context).await;
        };
        let sorted_batches = coarse_sort.sort_batches(batches, sort, coarse_keys, context).await?;
        Ok(find_partition_starts(sorted_batches.map_ok(|batch| batch.rows).boxed(), keys))
    }

    /// If a timestamp makes most keys of `batch` distinct, as in `PARTITION BY symbol, ts`, returns the same sort with only
    /// the keys before it. Sorting by the timestamp is much faster than giving each row an identifier and ranking those.
    fn find_coarse_sort(&self, sort: &SortExec, batch: &RecordBatch) -> Result<Option<(Self, Vec<Expression>)>> {
        let keys = self.get_key_columns(batch);
        let time_index = keys.iter().position(|key| matches!(key.data_type(), DataType::Timestamp(..)));
        let Some((time_index, mut table)) = time_index.zip(self.create_key_table()?) else { return Ok(None) };
        table.insert_keys(&keys, &mut Vec::new())?;
        let coarse_keys = Vec::from_iter(sort.expr()[..time_index].iter().map(|key| Arc::clone(&key.expr)));
        let has_small_partitions = 4 * table.get_key_count() > 3 * batch.num_rows();
        Ok(Self::detect(sort, &coarse_keys).filter(|_| has_small_partitions).zip(Some(coarse_keys)))
    }

    fn get_key_columns(&self, batch: &RecordBatch) -> Vec<ArrayRef> {
        self.partition_columns.iter().map(|&(index, _)| Arc::clone(batch.column(index))).collect()
    }

    /// Returns `None` if there is no partition key.
    fn create_key_table(&self) -> Result<Option<KeyTable>> {
        let key_types: Vec<DataType> =
            self.partition_columns.iter().map(|&(index, _)| self.schema.field(index).data_type().clone()).collect();
        (!key_types.is_empty()).then(|| KeyTable::try_new(&key_types)).transpose()
    }

    async fn sort_batches(
        self,
        batches: BatchStream,
        sort: &SortExec,
        keys: Vec<Expression>,
        context: Arc<TaskContext>,
    ) -> Result<KeyedBatchStream> {
        let mut budget = MemoryBudget::new("WindowSort", &context);
        let (mut remaining_batches, mut table) = (batches.fuse(), self.create_key_table()?);
        let mut input = SortInput {
            batches: Vec::new(),
            key_batches: Vec::new(),
            key_row_counts: Vec::new(),
            samples: Vec::new(),
            row_count: 0,
            byte_count: 0,
        };
        let mut has_memory = true;
        while has_memory && let Some(batch) = remaining_batches.try_next().await? {
            self.store_batch(batch, table.as_mut(), &mut input)?;
            has_memory = input.row_count < u32::MAX as usize / 2
                && budget.try_resize(input.byte_count + table.as_ref().map_or(0, KeyTable::get_memory_size));
        }
        drop(table);
        let Some(key_schema) = input.key_batches.first().map(RecordBatch::schema) else {
            return Ok(stream::empty().boxed());
        };
        let key_values = concatenate_batches(key_schema, std::mem::take(&mut input.key_batches))?;
        let get_type = |&index: &usize| self.schema.field(index).data_type().clone();
        let reader = SliceReader::new(&input.batches, self.stored_columns.iter().map(get_type).collect());
        if has_memory {
            let key_order = sort_row_indices(&key_values, &create_sort_keys(&self.partition_columns))?;
            let layout = ChunkLayout::new(&key_order, &input.key_row_counts, &mut input.samples);
            let chunks = layout.group_rows(&mut input.batches)?;
            let largest_row_count = chunks.iter().map(|chunk| chunk.row_count).max().unwrap_or(0);
            let chunk_row_bytes =
                WORKING_BYTES_PER_CHUNK_ROW + reader.get_row_bytes() + input.byte_count / input.row_count;
            if budget.try_resize(input.byte_count + largest_row_count * chunk_row_bytes) {
                let key_ranks = layout.into_key_ranks();
                let mut buffered_rows = BufferedRows::new(input.row_count, &context);
                let sorter = ChunkSorter::new(self, input, reader, &chunks, key_values, key_ranks, budget);
                let batches = stream::iter(sorter.sort_chunks(chunks));
                return Ok(batches.inspect_ok(move |batch| buffered_rows.complete_rows(batch.rows.num_rows())).boxed());
            }
        }
        budget.try_resize(0);
        let restore_batch = move |batch: StoredBatch| {
            let (keys, columns) = reader.read_slices(&[(&batch, 0..batch.get_row_count())])?;
            let columns = columns.iter().map(|column| column.slice_rows(0, batch.get_row_count()));
            self.restore_rows(columns.collect::<Result<_>>()?, &key_values, &UInt32Array::from(keys.key_ids))
        };
        let batches = stream::iter(input.batches).map(restore_batch).chain(remaining_batches).boxed();
        Ok(find_partition_starts(sort_externally(batches, sort.schema(), sort.expr(), None, &context).await?, keys))
    }

    fn store_batch(&self, batch: RecordBatch, table: Option<&mut KeyTable>, input: &mut SortInput) -> Result<()> {
        let row_count = batch.num_rows();
        if row_count == 0 {
            return Ok(());
        }
        let keys = self.get_key_columns(&batch);
        let mut key_ids = Vec::new();
        let known_key_count = input.key_row_counts.len();
        let key_count = match table {
            Some(table) => table.insert_keys(&keys, &mut key_ids).map(|()| table.get_key_count())?,
            None => {
                key_ids.resize(row_count, 0);
                1
            }
        };
        if key_count > known_key_count {
            let first_rows = UInt32Array::from(find_first_rows(&key_ids, known_key_count));
            let columns = take_arrays(&keys, &first_rows, None)?.into_iter().map(release_unused_buffers).collect();
            let new_keys = create_unnamed_batch(columns, first_rows.len())?;
            input.byte_count += 2 * get_slice_memory_size(&new_keys)? + WORKING_BYTES_PER_KEY * first_rows.len();
            input.key_batches.push(new_keys);
            input.key_row_counts.resize(key_count, 0);
        }
        let key_ids: Vec<u32> = key_ids.into_iter().map(|key_id| key_id as u32).collect();
        match has_long_runs(&key_ids) {
            true => iterate_runs(&key_ids).for_each(|run| input.key_row_counts[run[0] as usize] += run.len() as u32),
            false => key_ids.iter().for_each(|&key_id| input.key_row_counts[key_id as usize] += 1),
        }

        let columns: Vec<ArrayRef> = self.stored_columns.iter().map(|&index| Arc::clone(batch.column(index))).collect();
        let encode_times = |&(index, options): &SortColumn| encode_sort_key(&columns[index], options);
        let times = self.order_columns.first().map(encode_times).transpose()?.flatten();
        let first_sample = input.row_count.next_multiple_of(SAMPLE_INTERVAL) - input.row_count;
        let read_sample = |row_index: usize| (key_ids[row_index], times.as_ref().map_or(0, |times| times[row_index]));
        input.samples.extend((first_sample..row_count).step_by(SAMPLE_INTERVAL).map(read_sample));
        let stored = StoredBatch::new(&columns, &key_ids, times);
        input.byte_count += stored.get_memory_size()? + SLICE_BYTES_PER_ROW * row_count;
        input.row_count += row_count;
        input.batches.push(stored);
        Ok(())
    }

    /// Returns input rows, given their stored columns and their rows in `key_values`.
    fn restore_rows(
        &self,
        stored: Vec<ArrayRef>,
        key_values: &RecordBatch,
        key_ids: &UInt32Array,
    ) -> Result<RecordBatch> {
        let restore_column = |index: usize| match self.stored_columns.binary_search(&index) {
            Ok(stored_index) => Ok(Arc::clone(&stored[stored_index])),
            Err(_) => {
                let key_index = self.partition_columns.iter().position(|column| column.0 == index);
                Ok(take(key_values.column(key_index.expect("a column that is not stored is a key")), key_ids, None)?)
            }
        };
        let columns = (0..self.schema.fields().len()).map(restore_column).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }
}

/// True if the runs of equal `values` have a mean length of at least 16.
fn has_long_runs(values: &[u32]) -> bool {
    let change_count: u32 = std::iter::zip(values, &values[1..]).map(|(left, right)| u32::from(left != right)).sum();
    16 * change_count as usize <= values.len()
}

/// Like `values.chunk_by(PartialEq::eq)`, but faster for long runs.
fn iterate_runs(mut values: &[u32]) -> impl Iterator<Item = &[u32]> {
    std::iter::from_fn(move || {
        let first = *values.first()?;
        let is_in_run =
            |block: &&[u32; 32]| block.iter().fold(0, |differences, &value| differences | (value ^ first)) == 0;
        let block_length = 32 * values.as_chunks::<32>().0.iter().take_while(is_in_run).count();
        let tail_length = values[block_length..].iter().take_while(|&&value| value == first).count();
        values.split_off(..block_length + tail_length)
    })
}

fn create_unnamed_batch(columns: Vec<ArrayRef>, row_count: usize) -> Result<RecordBatch> {
    let fields: Vec<Field> = columns.iter().map(|column| Field::new("key", column.data_type().clone(), true)).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    Ok(RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)?)
}

/// Returns the keys of a batch that has one column for each of `columns`.
fn create_sort_keys(columns: &[SortColumn]) -> Vec<PhysicalSortExpr> {
    let create_key = |(index, &(_, options))| PhysicalSortExpr::new(Arc::new(Column::new("key", index)), options);
    columns.iter().enumerate().map(create_key).collect()
}
