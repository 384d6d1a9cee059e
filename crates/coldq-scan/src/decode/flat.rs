//! Decodes columns that are neither nested nor repeated, page by page.
//!
//! Unlike the Parquet crate's reader, it keeps dictionary indices for the filter, converts a dictionary to the table's
//! type once instead of converting every row, and widens only the rows that a mask selects.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_catalog::convert_to_table_type;
use itertools::Itertools;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageReader};
use parquet::errors::ParquetError;

use super::bit_packing::create_truncation_error;
use super::hybrid::{HybridDecoder, SHORT_RUN_LENGTH, decode_validity};
use super::pages::ChunkPages;
use super::physical::PhysicalDecoder;
use super::values::{EncodedValues, spread_values};
use super::{ColumnValues, Dictionary, RowMask, StoredColumn};

pub(super) enum FlatError {
    /// The chunk has a page that only the Parquet crate's reader decodes.
    UnsupportedEncoding,
    Failed(ParquetError),
}

impl<E: Into<ParquetError>> From<E> for FlatError {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

type Result<T> = std::result::Result<T, FlatError>;

pub(super) trait FlatColumn: Send {
    /// See [`super::ColumnDecoder::decode_rows`].
    fn decode_rows(&mut self, rows: Range<usize>, mask: Option<&RowMask>) -> Result<ColumnValues>;

    /// Reads the first page, which must be a dictionary.
    fn decode_dictionary(&mut self) -> Result<Arc<Dictionary>>;
}

pub(super) struct FlatDecoder<P> {
    pages: ChunkPages,
    is_optional: bool,
    stored_type: DataType,
    table_type: DataType,
    physical: P,
    dictionary: Option<Arc<Dictionary>>,
    /// The rows of the last page that was read or skipped.
    page_rows: Range<usize>,
    /// One bit for each row of the page, unless it has no nulls.
    page_validity: Option<BooleanBuffer>,
    /// Set if the page holds dictionary indices. Otherwise `physical` reads it.
    page_indices: Option<HybridDecoder>,
    /// The row at which the page's value decoder stands.
    next_row: usize,
}

/// The non-null values of rows whose pages either all use the dictionary or all do not.
struct DenseValues<V> {
    is_encoded: bool,
    row_count: usize,
    /// Set while all rows have this index, as is common in a sorted column. Then `indices` is empty.
    repeated_index: Option<u32>,
    indices: Vec<u32>,
    values: Vec<V>,
    /// Empty until a row is null.
    validity: BooleanBufferBuilder,
}

impl<V> DenseValues<V> {
    fn new(is_encoded: bool) -> Self {
        let validity = BooleanBufferBuilder::new(0);
        Self { is_encoded, row_count: 0, repeated_index: None, indices: Vec::new(), values: Vec::new(), validity }
    }

    /// Appends `value_count` indices for `row_count` rows. The whole batch has up to `capacity` rows.
    fn append_indices(
        &mut self,
        decoder: &mut HybridDecoder,
        value_count: usize,
        row_count: usize,
        capacity: usize,
    ) -> Result<()> {
        let may_be_repeated = value_count == row_count && (self.row_count == 0 || self.repeated_index.is_some());
        let run_index = if may_be_repeated { decoder.take_repeated_value(row_count)? } else { None };
        if run_index.is_some() && (self.row_count == 0 || run_index == self.repeated_index) {
            self.repeated_index = run_index;
            return Ok(());
        }
        self.indices.reserve_exact(capacity + SHORT_RUN_LENGTH - self.indices.len());
        if let Some(index) = self.repeated_index.take() {
            self.indices.resize(self.row_count, index);
        }
        match run_index {
            Some(index) => self.indices.resize(self.row_count + row_count, index),
            None => decoder.append_values(value_count, &mut self.indices)?,
        }
        Ok(())
    }
}

impl<P: PhysicalDecoder> FlatDecoder<P> {
    pub fn new(column: &StoredColumn, physical: P) -> parquet::errors::Result<Self> {
        let file_column = &column.layout.columns[column.column_index];
        let leaf = column.layout.schema.column(file_column.leaf_indices.start);
        Ok(Self {
            is_optional: leaf.max_def_level() > 0,
            pages: ChunkPages::new(&column.sources[0], leaf)?,
            stored_type: file_column.choose_decoded_type(&column.table_type),
            table_type: column.table_type.clone(),
            physical,
            dictionary: None,
            page_rows: 0..0,
            page_validity: None,
            page_indices: None,
            next_row: 0,
        })
    }

    /// Pages that end before `row` are not decompressed.
    fn advance_to_page(&mut self, row: usize) -> Result<()> {
        let create_end_error = || ParquetError::EOF(format!("the chunk ends before row {row}"));
        while self.page_rows.end <= row {
            if self.page_rows.end < row {
                let next = self.pages.peek_next_page()?.ok_or_else(create_end_error)?;
                let row_count = next.num_levels.or(next.num_rows).filter(|_| !next.is_dict);
                if let Some(end) = row_count.map(|count| self.page_rows.end + count).filter(|&end| end <= row) {
                    self.pages.skip_next_page()?;
                    self.page_rows = self.page_rows.end..end;
                    continue;
                }
            }
            let page = self.pages.get_next_page()?.ok_or_else(create_end_error)?;
            self.start_page(page)?;
        }
        Ok(())
    }

    fn start_page(&mut self, page: Page) -> Result<()> {
        let (encoding, row_count, mut bytes) = (page.encoding(), page.num_values() as usize, page.buffer().clone());
        let level_range = match page {
            Page::DictionaryPage { .. } => return self.load_dictionary(bytes, row_count),
            Page::DataPage { .. } if !self.is_optional => 0..0,
            Page::DataPage { def_level_encoding: Encoding::RLE, .. } => {
                4..4 + u32::from_le_bytes(*bytes.first_chunk().ok_or_else(create_truncation_error)?) as usize
            }
            Page::DataPage { .. } => return Err(FlatError::UnsupportedEncoding),
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
                rep_levels_byte_len as usize..rep_levels_byte_len as usize + def_levels_byte_len as usize
            }
        };
        if level_range.end > bytes.len() {
            return Err(create_truncation_error().into());
        }
        let levels = bytes.split_to(level_range.end).slice(level_range);
        self.page_validity = if self.is_optional { decode_validity(levels, row_count)? } else { None };
        self.page_rows = self.page_rows.end..self.page_rows.end + row_count;
        self.next_row = self.page_rows.start;
        self.page_indices = None;
        if matches!(encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY) {
            let width = bytes.first().copied().unwrap_or(0);
            self.page_indices = Some(HybridDecoder::new(bytes.slice(bytes.len().min(1)..), width.into())?);
        } else if !self.physical.start_page(if bytes.is_empty() { Encoding::PLAIN } else { encoding }, bytes)? {
            return Err(FlatError::UnsupportedEncoding);
        }
        Ok(())
    }

    fn load_dictionary(&mut self, bytes: Bytes, entry_count: usize) -> Result<()> {
        if self.dictionary.is_some() || self.page_rows.end > 0 {
            return Err(ParquetError::General("a dictionary page is not the first page of its chunk".into()).into());
        }
        let mut entries = Vec::with_capacity(entry_count.min(bytes.len()));
        self.physical.start_page(Encoding::PLAIN, bytes)?;
        self.physical.append_values(entry_count, &mut entries)?;
        self.dictionary = Some(Arc::new(Dictionary::new(self.create_array(entries, None)?)));
        Ok(())
    }

    fn create_array(&mut self, values: Vec<P::Value>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        Ok(convert_to_table_type(self.physical.create_array(values, nulls, &self.stored_type)?, &self.table_type)?)
    }

    fn get_dictionary(&self) -> Result<Arc<Dictionary>> {
        Ok(self.dictionary.clone().ok_or_else(|| ParquetError::General("the dictionary page is missing".into()))?)
    }

    /// Moves past `row_count` rows of the page. Returns their validity, and how many are not null.
    fn consume_levels(&mut self, row_count: usize) -> (Option<BooleanBuffer>, usize) {
        let offset = self.next_row - self.page_rows.start;
        self.next_row += row_count;
        let validity = self.page_validity.as_ref().map(|validity| validity.slice(offset, row_count));
        let value_count = validity.as_ref().map_or(row_count, BooleanBuffer::count_set_bits);
        (validity.filter(|_| value_count < row_count), value_count)
    }

    fn seek_row(&mut self, row: usize) -> Result<()> {
        self.advance_to_page(row)?;
        let (_, value_count) = self.consume_levels(row - self.next_row);
        match &mut self.page_indices {
            Some(indices) => indices.skip_values(value_count)?,
            None => self.physical.skip_values(value_count)?,
        }
        Ok(())
    }

    /// Appends `rows` to the last of `parts`, and starts a part wherever the chunk stops or resumes using its dictionary.
    fn read_dense_values(
        &mut self,
        rows: Range<usize>,
        capacity: usize,
        parts: &mut Vec<DenseValues<P::Value>>,
    ) -> Result<()> {
        self.seek_row(rows.start)?;
        while self.next_row < rows.end {
            self.advance_to_page(self.next_row)?;
            let is_encoded = self.page_indices.is_some();
            if parts.last().is_none_or(|part| part.is_encoded != is_encoded) {
                parts.push(DenseValues::new(is_encoded));
            }
            let dense = parts.last_mut().expect("a part was pushed");
            let row_count = rows.end.min(self.page_rows.end) - self.next_row;
            let (validity, value_count) = self.consume_levels(row_count);
            match &mut self.page_indices {
                Some(indices) => dense.append_indices(indices, value_count, row_count, capacity)?,
                None => {
                    dense.values.reserve_exact(capacity - dense.values.len());
                    self.physical.append_values(value_count, &mut dense.values)?;
                }
            }
            if let Some(validity) = validity {
                dense.validity.append_n(dense.row_count - dense.validity.len(), true);
                dense.validity.append_buffer(&validity);
            }
            dense.row_count += row_count;
        }
        Ok(())
    }

    fn finish_values(&mut self, dense: DenseValues<P::Value>, mask: Option<&RowMask>) -> Result<ColumnValues> {
        let DenseValues { is_encoded, row_count, repeated_index, indices, values, mut validity } = dense;
        let validity = (!validity.is_empty()).then(|| {
            validity.append_n(row_count - validity.len(), true);
            validity.finish()
        });
        if is_encoded {
            let encoded = ColumnValues::Encoded(match repeated_index {
                Some(index) => EncodedValues::repeat_index(self.get_dictionary()?, index, row_count)?,
                None => EncodedValues::new(self.get_dictionary()?, indices, validity.as_ref())?,
            });
            return apply_mask(encoded, mask);
        }
        let values = spread_values(values, validity.as_ref(), P::Value::default());
        let (values, validity) = match mask {
            Some(mask) => (mask.gather_values(&values), validity.map(|validity| mask.gather_bits(&validity))),
            None => (values, validity),
        };
        Ok(ColumnValues::Plain(self.create_array(values, validity.map(NullBuffer::new))?))
    }
}

fn apply_mask(values: ColumnValues, mask: Option<&RowMask>) -> Result<ColumnValues> {
    Ok(match mask {
        Some(mask) => values.select_rows(mask)?,
        None => values,
    })
}

impl<P: PhysicalDecoder> FlatColumn for FlatDecoder<P> {
    fn decode_dictionary(&mut self) -> Result<Arc<Dictionary>> {
        self.pages.get_next_page()?.map(|page| self.start_page(page)).transpose()?;
        self.get_dictionary()
    }

    fn decode_rows(&mut self, rows: Range<usize>, mut mask: Option<&RowMask>) -> Result<ColumnValues> {
        let mut parts = Vec::new();
        match mask.take_if(|mask| mask.is_sparse()) {
            Some(mask) => {
                for row in mask.get_indices().iter().map(|&index| rows.start + index as usize) {
                    self.read_dense_values(row..row + 1, mask.get_selected_count(), &mut parts)?;
                }
            }
            None => self.read_dense_values(rows.clone(), rows.len(), &mut parts)?,
        }
        if parts.len() == 1 {
            return self.finish_values(parts.remove(0), mask);
        }
        let materialize_part = |part| Result::Ok(self.finish_values(part, None)?.materialize_array()?);
        let arrays: Vec<ArrayRef> = parts.into_iter().map(materialize_part).try_collect()?;
        apply_mask(ColumnValues::Plain(concat(&arrays.iter().map(AsRef::as_ref).collect_vec())?), mask)
    }
}
