//! The types in which rows are stored. A substituted type becomes Parquet's own type again.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, FixedSizeBinaryArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use parquet::arrow::ArrowSchemaConverter;
use parquet::basic::LogicalType;
use parquet::errors::ParquetError;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

use crate::error::{ExchangeError, Result};
use crate::{
    SubstitutedType, UUID_TEXT_FIELD_ID, convert_array, get_storage_schema, list_leaf_substitutions, parse_uuid,
    replace_leaf_arrays, replace_leaf_types, replace_parquet_leaves,
};

const UUID_BYTES: i32 = 16;

pub struct FileSchema {
    /// Has UUIDs as text.
    storage_schema: SchemaRef,
    /// For each column, the substituted type of each leaf.
    substitutions: Vec<Vec<Option<SubstitutedType>>>,
    pub arrow_schema: SchemaRef,
    pub parquet_schema: SchemaDescriptor,
}

fn annotate_leaf(leaf: &TypePtr, substituted_type: Option<SubstitutedType>) -> Result<TypePtr, ParquetError> {
    let info = leaf.get_basic_info();
    let builder =
        Type::primitive_type_builder(leaf.name(), leaf.get_physical_type()).with_repetition(info.repetition());
    let builder = match (substituted_type, info.logical_type_ref().cloned()) {
        (Some(SubstitutedType::Uuid), _) => builder.with_length(UUID_BYTES).with_logical_type(Some(LogicalType::Uuid)),
        (Some(SubstitutedType::ZonedTime), Some(LogicalType::Time(mut time))) => {
            time.is_adjusted_to_u_t_c = true;
            builder.with_logical_type(Some(LogicalType::Time(time)))
        }
        _ => return Ok(Arc::clone(leaf)),
    };
    Ok(Arc::new(builder.build()?))
}

fn mark_uuid_text(leaf: &TypePtr) -> Result<TypePtr, ParquetError> {
    let builder = Type::primitive_type_builder(leaf.name(), leaf.get_physical_type())
        .with_repetition(leaf.get_basic_info().repetition())
        .with_logical_type(Some(LogicalType::String));
    Ok(Arc::new(builder.with_id(Some(UUID_TEXT_FIELD_ID)).build()?))
}

fn parse_uuids(texts: &ArrayRef, column_name: &str) -> Result<ArrayRef> {
    let parse_text = |text: &str| {
        parse_uuid(text)
            .ok_or_else(|| ExchangeError::InvalidUuid { column_name: column_name.into(), text: text.into() })
    };
    let texts = cast(texts, &DataType::Utf8)?;
    let uuids: Vec<_> =
        texts.as_string::<i32>().iter().map(|text| text.map(parse_text).transpose()).collect::<Result<_>>()?;
    Ok(Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(uuids.into_iter(), UUID_BYTES)?))
}

impl FileSchema {
    /// A UUID leaf with one of `text_leaf_indices` is stored as text, with [`UUID_TEXT_FIELD_ID`].
    pub fn new(row_schema: &Schema, text_leaf_indices: &[usize]) -> Result<Self> {
        let storage_schema = get_storage_schema(row_schema);
        // A stored interval has several leaves.
        let mut substitutions = std::iter::zip(row_schema.fields(), storage_schema.fields())
            .map(|(field, stored)| {
                list_leaf_substitutions(&Field::clone(field).with_data_type(stored.data_type().clone()))
            })
            .collect::<Vec<_>>();
        let mut uuid_text_indices = HashSet::new();
        for (index, leaf) in substitutions.iter_mut().flatten().enumerate() {
            if *leaf == Some(SubstitutedType::Uuid) && text_leaf_indices.contains(&index) {
                *leaf = None;
                uuid_text_indices.insert(index);
            }
        }
        let mut leaves = substitutions.iter().flatten();
        let mut choose_leaf_type = |leaf_type: &DataType| match leaves.next() {
            Some(Some(SubstitutedType::Uuid)) => DataType::FixedSizeBinary(UUID_BYTES),
            _ => leaf_type.clone(),
        };
        let fields = (storage_schema.fields().iter())
            .map(|field| Field::new(field.name(), replace_leaf_types(field.data_type(), &mut choose_leaf_type), true));
        let arrow_schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let root = ArrowSchemaConverter::new().convert(&arrow_schema)?.root_schema_ptr();
        let mut leaves = substitutions.iter().flatten().copied().enumerate();
        let root = replace_parquet_leaves(&root, &mut |leaf| match leaves.next() {
            Some((index, _)) if uuid_text_indices.contains(&index) => mark_uuid_text(leaf),
            entry => annotate_leaf(leaf, entry.and_then(|(_, substituted_type)| substituted_type)),
        })?;
        Ok(Self { storage_schema, substitutions, arrow_schema, parquet_schema: SchemaDescriptor::new(root) })
    }

    /// Returns `column`, which has the index `column_index`, with its type in `arrow_schema`.
    pub fn convert_column(&self, column: &ArrayRef, column_index: usize) -> Result<ArrayRef> {
        let field = self.storage_schema.field(column_index);
        let column = convert_array(column, field.data_type())?;
        let mut is_uuid = self.substitutions[column_index].iter().map(|leaf| *leaf == Some(SubstitutedType::Uuid));
        match is_uuid.clone().any(|is_uuid| is_uuid) {
            true => replace_leaf_arrays(&column, &mut |leaf| match is_uuid.next() {
                Some(true) => parse_uuids(leaf, field.name()),
                _ => Ok(Arc::clone(leaf)),
            }),
            false => Ok(column),
        }
    }

    /// Returns `rows` in `arrow_schema`.
    pub fn convert_rows(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let columns = rows.columns().iter().enumerate().map(|(index, column)| self.convert_column(column, index));
        Ok(RecordBatch::try_new(Arc::clone(&self.arrow_schema), columns.collect::<Result<_>>()?)?)
    }
}
