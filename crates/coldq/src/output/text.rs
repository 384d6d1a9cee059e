//! CSV, TSV and JSON. Formatting text is slower than the client's link, so batches are formatted on several threads.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type, Schema};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, LineDelimited, NullableEncoder, WriterBuilder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use coldq_encoding::{convert_batch, get_portable_schema};
use futures::{Stream, TryStreamExt};

use super::text_types::{NestedStrings, convert_for_text};
use super::values::{ValueWriter, create_value_writer};
use super::{BatchStream, Sink};

const MAX_FORMATTING_BATCH_COUNT: usize = 8;
const TYPICAL_FIELD_BYTES: usize = 16;

fn format_batches(
    batches: BatchStream,
    strings: NestedStrings,
    format_batch: impl Fn(&RecordBatch) -> Result<Vec<u8>> + Copy + Send + 'static,
) -> impl Stream<Item = Result<Vec<u8>>> + Unpin {
    let start_formatting = move |batch| {
        let task = tokio::task::spawn_blocking(move || format_batch(&convert_for_text(&batch, strings)?));
        async { task.await? }
    };
    Box::pin(batches.map_ok(start_formatting).try_buffered(MAX_FORMATTING_BATCH_COUNT))
}

async fn write_chunks(mut chunks: impl Stream<Item = Result<Vec<u8>>> + Unpin, sink: Sink<'_>) -> Result<()> {
    while let Some(chunk) = chunks.try_next().await? {
        sink.write_all(&chunk)?;
        sink.flush()?;
    }
    Ok(())
}

/// Follows RFC 4180. As in DuckDB, NULL is an empty field and an empty string is `""`.
pub async fn write_delimited(schema: &Schema, batches: BatchStream, delimiter: u8, sink: Sink<'_>) -> Result<()> {
    let mut header = Vec::new();
    for field in schema.fields() {
        append_field(field.name(), delimiter, &mut header);
        header.push(delimiter);
    }
    header.pop();
    header.push(b'\n');
    sink.write_all(&header)?;
    write_chunks(format_batches(batches, NestedStrings::Quoted, move |batch| format_delimited(batch, delimiter)), sink)
        .await
}

fn append_field(text: &str, delimiter: u8, output: &mut Vec<u8>) {
    if text.is_empty() || text.bytes().any(|byte| byte == delimiter || matches!(byte, b'"' | b'\n' | b'\r')) {
        output.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
    } else {
        output.extend_from_slice(text.as_bytes());
    }
}

fn create_field_writer(column: &dyn Array, delimiter: u8) -> Option<ValueWriter<'_>> {
    let Some(texts) = column.as_string_view_opt() else { return create_value_writer(column) };
    Some(Box::new(move |index, output| {
        append_field(texts.value(index), delimiter, output);
        true
    }))
}

fn format_delimited(batch: &RecordBatch, delimiter: u8) -> Result<Vec<u8>> {
    let options = FormatOptions::new().with_null("NULL").with_display_error(false);
    let mut columns = Vec::new();
    for column in batch.columns() {
        columns.push((
            column.logical_nulls(),
            create_field_writer(column, delimiter),
            ArrayFormatter::try_new(column, &options)?,
        ));
    }
    let (mut output, mut text) =
        (Vec::with_capacity(batch.num_rows() * columns.len() * TYPICAL_FIELD_BYTES), String::new());
    for row_index in 0..batch.num_rows() {
        for (nulls, value_writer, formatter) in &mut columns {
            let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(row_index));
            if is_null && batch.num_columns() == 1 {
                // CSV readers skip an empty line.
                append_field("", delimiter, &mut output);
            } else if !is_null && !value_writer.as_mut().is_some_and(|write_value| write_value(row_index, &mut output))
            {
                text.clear();
                formatter.value(row_index).write(&mut text)?;
                append_field(&text, delimiter, &mut output);
            }
            output.push(delimiter);
        }
        output.pop();
        output.push(b'\n');
    }
    Ok(output)
}

pub async fn write_json_lines(batches: BatchStream, sink: Sink<'_>) -> Result<()> {
    write_chunks(format_batches(batches, NestedStrings::Unchanged, format_json_lines), sink).await
}

pub async fn write_json_array(batches: BatchStream, sink: Sink<'_>) -> Result<()> {
    let mut separator: &[u8] = b"\n";
    let mut chunks = format_batches(batches, NestedStrings::Unchanged, format_json_lines);
    sink.write_all(b"[")?;
    while let Some(chunk) = chunks.try_next().await? {
        for object in std::str::from_utf8(&chunk)?.split_terminator('\n') {
            sink.write_all(std::mem::replace(&mut separator, b",\n"))?;
            sink.write_all(object.as_bytes())?;
        }
    }
    Ok(sink.write_all(b"\n]\n")?)
}

fn format_json_lines(batch: &RecordBatch) -> Result<Vec<u8>> {
    let builder = WriterBuilder::new().with_explicit_nulls(true).with_encoder_factory(Arc::new(JsonEncoderFactory));
    let mut writer = builder.build::<_, LineDelimited>(Vec::with_capacity(
        2 * batch.num_rows() * batch.num_columns() * TYPICAL_FIELD_BYTES,
    ));
    writer.write(&convert_batch(batch, &get_portable_schema(batch.schema_ref()))?)?;
    writer.finish()?;
    Ok(writer.into_inner())
}

#[derive(Debug)]
struct JsonEncoderFactory;

struct ValueEncoder<'a> {
    write_value: ValueWriter<'a>,
    formatter: ArrayFormatter<'a>,
    quote: &'static [u8],
}

impl Encoder for ValueEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        output.extend_from_slice(self.quote);
        if !(self.write_value)(index, output) {
            output.extend_from_slice(self.formatter.value(index).to_string().as_bytes());
        }
        output.extend_from_slice(self.quote);
    }
}

/// Writes NaN and the infinities as strings. JSON has no such numbers, and Arrow would write `null`.
struct FloatEncoder<'a, T>(&'a [T]);

impl<T: Copy + Into<f64> + serde::Serialize> Encoder for FloatEncoder<'_, T> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        match self.0[index].into() {
            value if value.is_nan() => output.extend_from_slice(b"\"NaN\""),
            f64::INFINITY => output.extend_from_slice(b"\"Infinity\""),
            f64::NEG_INFINITY => output.extend_from_slice(b"\"-Infinity\""),
            _ => serde_json::to_writer(output, &self.0[index]).expect("writing to a vector cannot fail"),
        }
    }
}

impl EncoderFactory for JsonEncoderFactory {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn Encoder> = match array.data_type() {
            DataType::Float32 => Box::new(FloatEncoder::<f32>(array.as_primitive::<Float32Type>().values())),
            DataType::Float64 => Box::new(FloatEncoder::<f64>(array.as_primitive::<Float64Type>().values())),
            data_type => {
                let Some(write_value) = create_value_writer(array) else { return Ok(None) };
                let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
                Box::new(ValueEncoder {
                    write_value,
                    formatter,
                    quote: if data_type.is_numeric() { b"" } else { b"\"" },
                })
            }
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}
