//! The Parquet schema of a file. Most files of a table share one layout, which is stored and shipped once.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use bytes::Bytes;
use itertools::Itertools;
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::errors::Result;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataReader, ParquetMetaDataWriter};
use parquet::schema::types::{ColumnDescPtr, SchemaDescPtr};

use crate::column_types::normalize_type;

/// A top-level column of a file.
#[derive(Debug)]
pub struct FileColumn {
    pub name: String,
    /// The type that the stored values are decoded to, before any conversion.
    pub stored_type: DataType,
    /// The type that SQL sees unless another file widens it.
    pub sql_type: DataType,
    pub leaf_indices: Range<usize>,
    /// Set unless the column is nested or repeated.
    pub flat_leaf: Option<ColumnDescPtr>,
}

impl FileColumn {
    pub fn is_int96(&self) -> bool {
        self.flat_leaf.as_ref().is_some_and(|leaf| leaf.physical_type() == PhysicalType::INT96)
    }

    /// Returns the type to decode to for a table of `table_type`. Only `INT96` has a choice of units.
    pub fn choose_decoded_type(&self, table_type: &DataType) -> DataType {
        match table_type {
            DataType::Timestamp(unit, _) if self.is_int96() => DataType::Timestamp(*unit, None),
            _ => self.stored_type.clone(),
        }
    }
}

#[derive(Debug)]
pub struct FileLayout {
    pub schema: SchemaDescPtr,
    pub columns: Vec<FileColumn>,
}

impl FileLayout {
    pub fn new(schema: SchemaDescPtr) -> Result<Self> {
        // The Arrow schema that some writers embed is ignored, as DuckDB ignores it.
        let arrow_schema = parquet_to_arrow_schema(&schema, None)?;
        let leaves_by_root = (0..schema.num_columns()).chunk_by(|&leaf_index| schema.get_column_root_idx(leaf_index));
        let mut columns: Vec<FileColumn> = Vec::new();
        for (field, (_, leaves)) in arrow_schema.fields().iter().zip(&leaves_by_root) {
            let first_leaf = columns.last().map_or(0, |column| column.leaf_indices.end);
            let flat_leaf = (!field.data_type().is_nested()).then(|| schema.column(first_leaf));
            let (stored_type, sql_type) = choose_types(field.data_type(), flat_leaf.as_ref());
            let leaf_indices = first_leaf..first_leaf + leaves.count();
            // Like DuckDB, it reads `b` and `B` as `b` and `B_1`.
            let mut names =
                std::iter::once(field.name().clone()).chain((1..).map(|number| format!("{}_{number}", field.name())));
            let name = names.find(|name| !columns.iter().any(|column| column.name.eq_ignore_ascii_case(name)));
            columns.push(FileColumn {
                name: name.expect("a suffix is free"),
                stored_type,
                sql_type,
                leaf_indices,
                flat_leaf,
            });
        }
        Ok(Self { schema, columns })
    }

    /// Encodes the schema as the Thrift metadata of a file without row groups.
    pub fn encode(&self) -> Result<Bytes> {
        encode_schema(Arc::clone(&self.schema))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Self::new(ParquetMetaDataReader::decode_schema(bytes)?)
    }

    /// Column names match without regard to case.
    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name.eq_ignore_ascii_case(name))
    }
}

pub(crate) fn encode_schema(schema: SchemaDescPtr) -> Result<Bytes> {
    let metadata = ParquetMetaData::new(FileMetaData::new(1, 0, None, None, schema, None), vec![]);
    let mut bytes = Vec::new();
    ParquetMetaDataWriter::new(&mut bytes, &metadata).finish()?;
    bytes.truncate(bytes.len() - FOOTER_SIZE);
    Ok(bytes.into())
}

/// Returns the stored type and the SQL type of a column that the Parquet reader would decode to `default_type`.
fn choose_types(default_type: &DataType, flat_leaf: Option<&ColumnDescPtr>) -> (DataType, DataType) {
    let stored_type = match flat_leaf {
        // Nanoseconds would overflow on dates such as 9999-12-31, which Spark users write. DuckDB does the same.
        Some(leaf) if leaf.physical_type() == PhysicalType::INT96 => DataType::Timestamp(TimeUnit::Microsecond, None),
        // The Parquet reader's own interval type has no months.
        Some(leaf) if leaf.converted_type() == ConvertedType::INTERVAL => {
            return (DataType::FixedSizeBinary(12), DataType::Interval(IntervalUnit::MonthDayNano));
        }
        Some(leaf) if leaf.logical_type_ref() == Some(&LogicalType::Uuid) => {
            return (DataType::FixedSizeBinary(16), DataType::Utf8View);
        }
        Some(leaf) if leaf.converted_type() == ConvertedType::ENUM => DataType::Utf8View,
        _ if matches!(default_type, DataType::Utf8 | DataType::Binary) => normalize_type(default_type),
        _ => default_type.clone(),
    };
    let sql_type = normalize_type(&stored_type);
    (stored_type, sql_type)
}
