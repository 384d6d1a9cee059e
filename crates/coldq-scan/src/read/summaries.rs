//! Tells which values a row group has in one column, from its footer and its dictionary page alone.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use coldq_catalog::{ChunkLocation, RangePolicy, describe_row_groups, is_dictionary_encoding, merge_ranges};
use datafusion::error::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::basic::Encoding;
use parquet::file::metadata::ColumnChunkMetaData;

use super::{OpenFile, ReadContext, open_files};
use crate::decode::{ChunkSource, StoredColumn};
use crate::{Split, convert_error};

/// Each file has one request in flight for each of its row groups.
const CONCURRENT_FILE_COUNT: usize = 8;

/// The rows of a split that are in one row group.
#[derive(Debug)]
pub struct RowGroupSummary {
    pub split: Split,
    /// Includes every value of the listed column, unless it is `None`.
    pub values: Option<ArrayRef>,
    /// The minimum and the maximum of the bounded column, as arrays of one value that is NULL if unknown.
    pub bounds: [ArrayRef; 2],
}

/// Returns the length of the dictionary page with which `chunk` starts, if every data page is known to use it.
fn find_complete_dictionary(chunk: &ColumnChunkMetaData) -> Option<u64> {
    // Without page statistics, `PLAIN` may be the encoding of the dictionary page or of a data page. `RLE` is for levels.
    let is_complete = match chunk.page_encoding_stats_mask() {
        Some(data_encodings) => data_encodings.encodings().all(is_dictionary_encoding),
        None => chunk.encodings().all(|encoding| is_dictionary_encoding(encoding) || encoding == Encoding::RLE),
    };
    let offset = chunk.dictionary_page_offset().filter(|&offset| offset > 0 && is_complete)?;
    let length =
        chunk.data_page_offset().checked_sub(offset).filter(|length| (1..chunk.compressed_size()).contains(length))?;
    Some(length as u64)
}

/// `chunk` covers only a dictionary page of column `column_index` of the scan.
async fn read_dictionary(
    context: &ReadContext,
    file: &OpenFile,
    column_index: usize,
    chunk: ChunkLocation,
) -> Result<Option<ArrayRef>> {
    let requests = merge_ranges(vec![chunk.get_byte_range()], RangePolicy::METADATA);
    let bytes = context.fetch_ranges(file, requests).await?;
    let column = StoredColumn {
        nested_constants: Vec::new(),
        layout: Arc::clone(&file.layout),
        column_index: file.stored_columns[column_index].expect("the file has a chunk of the column"),
        allows_rounding: true,
        table_type: context.definition.columns[column_index].data_type.clone(),
        sources: vec![ChunkSource { bytes: Arc::new(bytes), location: chunk, pages: None, row_count: 0 }],
        selection: Vec::new(),
        batch_size: context.batch_size,
    };
    column.decode_dictionary().map_err(|error| file.report_corruption(error))
}

async fn summarize_file(
    context: &ReadContext,
    file: &OpenFile,
    splits: &[Split],
    [listed_column, bounded_column]: [usize; 2],
) -> Result<Vec<RowGroupSummary>> {
    let (index, metadata) = context.read_footer(file).await?;
    let bounded_column = &context.definition.columns[bounded_column..=bounded_column];
    let containers = describe_row_groups(file.file.get_partition_path(), &index, &file.layout, bounded_column)
        .map_err(convert_error)?;
    let statistics = &containers.columns[0];
    let stored_index =
        file.stored_columns[listed_column].filter(|&index| file.layout.columns[index].flat_leaf.is_some());

    let (mut summaries, mut rows) = (Vec::new(), 0..0);
    for (row_group_index, row_group) in
        metadata.row_groups().iter().filter(|row_group| row_group.num_rows() != 0).enumerate()
    {
        let entry = &index.row_groups[row_group_index];
        rows = rows.end..rows.end + entry.row_count;
        let locate_dictionary = |stored_index: usize| {
            let mut chunk = entry.columns[stored_index].chunks[0].clone();
            chunk.length =
                find_complete_dictionary(row_group.column(file.layout.columns[stored_index].leaf_indices.start))?;
            Some(chunk)
        };
        for split in splits.iter().filter_map(|split| intersect_split(split, &rows)) {
            let chunk = stored_index.and_then(locate_dictionary);
            let bounds = [&statistics.minimums, &statistics.maximums].map(|bounds| bounds.slice(row_group_index, 1));
            summaries.push(async move {
                let values = match chunk {
                    Some(chunk) => read_dictionary(context, file, listed_column, chunk).await?,
                    None => None,
                };
                Ok(RowGroupSummary { split, values, bounds })
            });
        }
    }
    try_join_all(summaries).await
}

fn intersect_split(split: &Split, rows: &Range<u64>) -> Option<Split> {
    let (start, end) = (split.first_row.max(rows.start), split.get_rows().end.min(rows.end));
    (start < end).then(|| split.slice_rows(start - split.first_row..end - split.first_row))
}

/// `columns` are the listed and the bounded column, as indices into those of the scan.
pub(crate) fn summarize_row_groups(
    context: Arc<ReadContext>,
    splits: &[Split],
    columns: [usize; 2],
) -> Result<stream::BoxStream<'static, Result<RowGroupSummary>>> {
    let files = stream::iter(open_files(&context.definition, splits)?).map(move |(file, splits)| {
        let context = Arc::clone(&context);
        async move { summarize_file(&context, &file, &splits, columns).await }
    });
    let summaries = files.buffered(CONCURRENT_FILE_COUNT).map_ok(|summaries| stream::iter(summaries).map(Ok));
    Ok(summaries.try_flatten().boxed())
}
