//! Decodes column chunks to Arrow arrays of the table's types.
//!
//! The common types and encodings of flat columns have decoders of their own (`flat`). Everything else goes through
//! the Parquet crate's Arrow reader (`library`). Both get their pages from `pages`.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod bit_packing;
mod delta;
mod flat;
mod generated;
mod hybrid;
mod leaf_conversion;
mod library;
mod mask;
mod pages;
mod physical;
mod snappy;
mod source;
mod values;

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::DataType;
use coldq_catalog::{FileLayout, NestedConstant};
use parquet::basic::Type as PhysicalType;
use parquet::errors::Result;

use self::flat::{FlatColumn, FlatDecoder, FlatError};
pub(crate) use self::generated::{ConstantDecoder, DeletionDecoder, RowNumberDecoder};
use self::library::LibraryDecoder;
pub(crate) use self::mask::RowMask;
use self::physical::{FixedDecimalDecoder, Int96Decoder, PhysicalDecoder, ViewDecoder, WordDecoder};
pub(crate) use self::source::ChunkSource;
pub(crate) use self::values::{ColumnValues, Dictionary, EntryResults};

pub(crate) trait ColumnDecoder: Send {
    /// Returns the values of those `rows` of the row group that `mask` selects. Calls must ascend, and may leave gaps.
    fn decode_rows(&mut self, rows: Range<usize>, mask: Option<&RowMask>) -> Result<ColumnValues>;
}

/// One top-level column of one row group.
pub(crate) struct StoredColumn {
    pub layout: Arc<FileLayout>,
    pub column_index: usize,
    pub table_type: DataType,
    pub allows_rounding: bool,
    pub nested_constants: Vec<NestedConstant>,
    /// One for each leaf.
    pub sources: Vec<ChunkSource>,
    /// Only these rows may be requested.
    pub selection: Vec<Range<usize>>,
    pub batch_size: usize,
}

impl StoredColumn {
    pub fn create_decoder(self) -> Result<Box<dyn ColumnDecoder>> {
        Ok(Box::new(StoredColumnDecoder { flat: self.create_flat_decoder()?, library: None, column: self }))
    }

    /// Returns the entries of the dictionary page that the source starts with, unless only the library decodes its type.
    pub fn decode_dictionary(&self) -> Result<Option<arrow::array::ArrayRef>> {
        match self.create_flat_decoder()?.map(|mut decoder| decoder.decode_dictionary()) {
            Some(Ok(dictionary)) => Ok(Some(Arc::clone(dictionary.list_entries()))),
            Some(Err(FlatError::Failed(error))) => Err(error),
            Some(Err(FlatError::UnsupportedEncoding)) | None => Ok(None),
        }
    }

    fn create_flat_decoder(&self) -> Result<Option<Box<dyn FlatColumn>>> {
        let column = &self.layout.columns[self.column_index];
        let Some(leaf) = &column.flat_leaf else { return Ok(None) };
        match (leaf.physical_type(), &column.stored_type) {
            (_, DataType::Null) => Ok(None),
            (PhysicalType::INT32 | PhysicalType::FLOAT, _) => self.wrap_physical(WordDecoder::<i32>::default()),
            (PhysicalType::INT64 | PhysicalType::DOUBLE, _) => self.wrap_physical(WordDecoder::<i64>::default()),
            (PhysicalType::INT96, _) => self.wrap_physical(Int96Decoder::new(&self.table_type, self.allows_rounding)),
            (PhysicalType::BYTE_ARRAY, DataType::Utf8View) => self.wrap_physical(ViewDecoder::new(true)),
            (PhysicalType::BYTE_ARRAY, DataType::BinaryView) => self.wrap_physical(ViewDecoder::new(false)),
            (PhysicalType::FIXED_LEN_BYTE_ARRAY, DataType::Decimal128(..)) => {
                self.wrap_physical(FixedDecimalDecoder::new(leaf.type_length() as usize))
            }
            _ => Ok(None),
        }
    }

    fn wrap_physical(&self, physical: impl PhysicalDecoder + 'static) -> Result<Option<Box<dyn FlatColumn>>> {
        Ok(Some(Box::new(FlatDecoder::new(self, physical)?)))
    }
}

/// Uses the flat decoder until it meets an encoding that it lacks, and the library's reader from there on.
struct StoredColumnDecoder {
    column: StoredColumn,
    flat: Option<Box<dyn FlatColumn>>,
    library: Option<LibraryDecoder>,
}

impl ColumnDecoder for StoredColumnDecoder {
    fn decode_rows(&mut self, rows: Range<usize>, mask: Option<&RowMask>) -> Result<ColumnValues> {
        match self.flat.as_mut().map(|flat| flat.decode_rows(rows.clone(), mask)) {
            Some(Ok(values)) => return Ok(values),
            Some(Err(FlatError::Failed(error))) => return Err(error),
            Some(Err(FlatError::UnsupportedEncoding)) | None => self.flat = None,
        }
        let library = match self.library.take() {
            Some(library) => library,
            None => LibraryDecoder::new(&self.column)?,
        };
        self.library.insert(library).decode_rows(rows, mask)
    }
}
