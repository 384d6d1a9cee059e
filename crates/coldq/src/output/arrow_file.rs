//! Converts rows for an Arrow file. A UUID column gets Arrow's extension type. Arrow has no zoned time, so such a column has its
//! times in UTC, and the metadata by which a local table recognizes them.

use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{ArrayRef, RecordBatch, new_empty_array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use coldq_encoding::{
    SubstitutedType, attach_substituted_types, convert_array, encode_parameter, get_portable_schema,
    get_substituted_types, has_unchecked_uuids,
};
use itertools::Itertools;

pub(super) struct ArrowFileSchema {
    /// For each column with UUIDs, its field and the type in which they are bytes.
    uuid_columns: Vec<Option<(Field, DataType)>>,
    pub schema: SchemaRef,
}

fn mark_uuid_field(field: Field) -> Field {
    let entries = [("ARROW:extension:name", "arrow.uuid"), ("ARROW:extension:metadata", "")];
    field.with_metadata(std::collections::HashMap::from(entries.map(|(key, value)| (key.to_owned(), value.to_owned()))))
}

impl ArrowFileSchema {
    pub fn new(row_schema: &Schema) -> Result<Self> {
        let (mut uuid_columns, mut encoded_fields) = (Vec::new(), Vec::new());
        for field in row_schema.fields() {
            // A leaf that may also have other text stays text. So do nested UUIDs, which pandas cannot convert.
            let is_text = has_unchecked_uuids(field) || field.data_type().is_nested();
            let types = get_substituted_types(field).into_iter();
            let types = types.map(|leaf| leaf.filter(|&leaf| leaf == SubstitutedType::Uuid && !is_text)).collect_vec();
            let field = attach_substituted_types(Field::clone(field), &types);
            let has_uuid = types.iter().any(Option::is_some);
            let data_type = match has_uuid {
                true => encode_parameter(&field, &new_empty_array(field.data_type()))?.data_type().clone(),
                false => field.data_type().clone(),
            };
            encoded_fields.push(Field::new(field.name(), data_type.clone(), true));
            uuid_columns.push(has_uuid.then_some((field, data_type)));
        }
        let portable_schema = get_portable_schema(&Schema::new(encoded_fields));
        let fields = itertools::izip!(portable_schema.fields(), row_schema.fields(), &uuid_columns).map(
            |(field, row_field, uuid_column)| {
                let field = attach_substituted_types(Field::clone(field), &get_substituted_types(row_field));
                if uuid_column.is_some() { mark_uuid_field(field) } else { field }
            },
        );
        let schema = Arc::new(Schema::new(fields.collect_vec()));
        Ok(Self { uuid_columns, schema })
    }

    pub fn convert_rows(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let convert_column = |(index, column): (usize, &ArrayRef)| {
            let mut column = Arc::clone(column);
            if let Some((field, encoded_type)) = &self.uuid_columns[index] {
                column = encode_parameter(field, &convert_array(&column, field.data_type())?)?;
                ensure!(
                    column.data_type() == encoded_type,
                    "column `{}` holds UUIDs, but also other text; cast it to VARCHAR",
                    field.name()
                );
            }
            Ok(convert_array(&column, self.schema.field(index).data_type())?)
        };
        let columns = rows.columns().iter().enumerate().map(convert_column).try_collect()?;
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }
}
