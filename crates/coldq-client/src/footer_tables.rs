//! The rows of `parquet_schema`, `parquet_metadata` and `parquet_file_metadata`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch, StringArray, UInt64Array};
use coldq_catalog::{FileFooter, FileLayout};
use coldq_functions::types::{format_type, normalize_type};
use coldq_sql::FooterView;
use datafusion::parquet::basic::ConvertedType;
use datafusion::parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use itertools::Itertools;

/// Builds a table with one row for each item. Its first column is `file_name`.
struct TableBuilder<T> {
    items: Vec<T>,
    columns: Vec<(&'static str, ArrayRef, bool)>,
}

impl<T> TableBuilder<T> {
    fn new(footer: &FileFooter, items: impl IntoIterator<Item = T>) -> Self {
        Self { items: Vec::from_iter(items), columns: Vec::new() }.add_text("file_name", |_| Some(&footer.location))
    }

    fn add_column<A, V>(mut self, name: &'static str, get_value: impl Fn(&T) -> Option<V>) -> Self
    where
        A: Array + FromIterator<Option<V>> + 'static,
    {
        self.columns.push((name, Arc::new(self.items.iter().map(get_value).collect::<A>()), true));
        self
    }

    fn add_text<V: ToString>(self, name: &'static str, get_value: impl Fn(&T) -> Option<V>) -> Self {
        self.add_column::<StringArray, _>(name, |item| Some(get_value(item)?.to_string()))
    }

    fn add_integer<V: TryInto<i64>>(self, name: &'static str, get_value: impl Fn(&T) -> Option<V>) -> Self {
        self.add_column::<Int64Array, _>(name, |item| get_value(item)?.try_into().ok())
    }

    fn build_batch(self) -> RecordBatch {
        RecordBatch::try_from_iter_with_nullable(self.columns).expect("each column has one value for each item")
    }
}

pub(crate) fn describe_footer(view: FooterView, footer: &FileFooter) -> RecordBatch {
    match view {
        FooterView::Schema => describe_schema(footer),
        FooterView::ColumnChunks => describe_column_chunks(footer),
        FooterView::Files => TableBuilder::new(footer, [footer.metadata.file_metadata()])
            .add_text("created_by", |file| file.created_by())
            .add_integer("num_rows", |file| Some(file.num_rows()))
            .add_integer("num_row_groups", |_| Some(footer.metadata.num_row_groups()))
            .add_integer("format_version", |file| Some(file.version()))
            .add_column::<UInt64Array, _>("file_size_bytes", |_| Some(footer.size))
            .build_batch(),
    }
}

/// Returns `element` and its descendants in the footer's order, each with its SQL type.
fn list_elements(element: &TypePtr, sql_type: Option<String>) -> Vec<(TypePtr, Option<String>)> {
    let children = if element.is_group() { element.get_fields() } else { &[] };
    let is_collection = matches!(element.get_basic_info().converted_type(), ConvertedType::LIST | ConvertedType::MAP);
    // The repeated group of a list or a map has the type of its parent.
    let list_child = |child: &TypePtr| {
        list_elements(child, if is_collection && child.is_group() { sql_type.clone() } else { find_sql_type(child) })
    };
    [(Arc::clone(element), sql_type.clone())].into_iter().chain(children.iter().flat_map(list_child)).collect()
}

fn find_sql_type(element: &TypePtr) -> Option<String> {
    let root = Type::group_type_builder("").with_fields(vec![Arc::clone(element)]).build().ok()?;
    let layout = FileLayout::new(Arc::new(SchemaDescriptor::new(Arc::new(root)))).ok()?;
    Some(format_type(&normalize_type(&layout.columns[0].sql_type)))
}

fn describe_schema(footer: &FileFooter) -> RecordBatch {
    let root = footer.metadata.file_metadata().schema_descr().root_schema_ptr();
    let (elements, sql_types): (Vec<_>, Vec<_>) = list_elements(&root, None).into_iter().unzip();
    let is_decimal = |element: &Type| element.is_primitive() && element.get_precision() > 0;
    TableBuilder::new(footer, elements.into_iter().enumerate())
        .add_text("name", |(_, element)| Some(element.name().to_owned()))
        .add_text("type", |(_, element)| element.is_primitive().then(|| element.get_physical_type()))
        .add_text("type_length", |(_, element)| match **element {
            Type::PrimitiveType { type_length: length @ 0.., .. } => Some(length),
            _ => None,
        })
        .add_text("repetition_type", |(_, element)| {
            element.get_basic_info().has_repetition().then(|| element.get_basic_info().repetition())
        })
        .add_integer("num_children", |(_, element)| element.is_group().then(|| element.get_fields().len()))
        .add_text("converted_type", |(_, element)| {
            Some(element.get_basic_info().converted_type()).filter(|converted| *converted != ConvertedType::NONE)
        })
        .add_integer("scale", |(_, element)| is_decimal(element).then(|| element.get_scale()))
        .add_integer("precision", |(_, element)| is_decimal(element).then(|| element.get_precision()))
        .add_integer("field_id", |(_, element)| {
            element.get_basic_info().has_id().then(|| element.get_basic_info().id())
        })
        .add_text("logical_type", |(_, element)| Some(format!("{:?}", element.get_basic_info().logical_type_ref()?)))
        .add_text("duckdb_type", |(index, _)| sql_types[*index].as_ref())
        .add_integer("column_id", |(index, _)| Some(*index))
        .build_batch()
}

fn describe_column_chunks(footer: &FileFooter) -> RecordBatch {
    let row_groups = footer.metadata.row_groups().iter().enumerate();
    let chunks = row_groups.flat_map(|group| std::iter::repeat(group).zip(group.1.columns().iter().enumerate()));
    TableBuilder::new(footer, chunks)
        .add_integer("row_group_id", |((index, _), _)| Some(*index))
        .add_integer("row_group_num_rows", |((_, group), _)| Some(group.num_rows()))
        .add_integer("row_group_num_columns", |((_, group), _)| Some(group.num_columns()))
        .add_integer("row_group_bytes", |((_, group), _)| Some(group.total_byte_size()))
        .add_integer("column_id", |(_, (index, _))| Some(*index))
        .add_integer("num_values", |(_, (_, chunk))| Some(chunk.num_values()))
        .add_text("path_in_schema", |(_, (_, chunk))| Some(chunk.column_path().parts().join(", ")))
        .add_text("type", |(_, (_, chunk))| Some(chunk.column_type()))
        .add_integer("stats_null_count", |(_, (_, chunk))| chunk.statistics()?.null_count_opt())
        // The library appends a level, which a footer does not have.
        .add_text("compression", |(_, (_, chunk))| chunk.compression().to_string().split('(').next().map(str::to_owned))
        .add_text("encodings", |(_, (_, chunk))| Some(chunk.encodings().join(", ")))
        .add_integer("dictionary_page_offset", |(_, (_, chunk))| chunk.dictionary_page_offset())
        .add_integer("data_page_offset", |(_, (_, chunk))| Some(chunk.data_page_offset()))
        .add_integer("total_compressed_size", |(_, (_, chunk))| Some(chunk.compressed_size()))
        .add_integer("total_uncompressed_size", |(_, (_, chunk))| Some(chunk.uncompressed_size()))
        .add_integer("bloom_filter_offset", |(_, (_, chunk))| chunk.bloom_filter_offset())
        .add_integer("column_index_offset", |(_, (_, chunk))| chunk.column_index_offset())
        .add_integer("offset_index_offset", |(_, (_, chunk))| chunk.offset_index_offset())
        .build_batch()
}
