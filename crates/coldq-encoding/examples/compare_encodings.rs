//! Compares the slice encoding with Arrow IPC and Parquet on the rows of a Parquet file.
//!
//! Usage: `cargo run --release -p coldq-encoding --example compare_encodings -- FILE KEY_COLUMN`

use std::fs::File;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use coldq_encoding::{SliceBuffer, decode_slice};
use foldhash::quality::FixedState;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::basic::Encoding;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLICE_COUNT: u32 = 45;
const MAX_BATCH_COUNT: usize = 256;
const BATCH_ROW_COUNT: usize = 8192;

#[derive(Debug, Clone, Copy)]
enum Codec {
    Ipc(Option<CompressionType>),
    ParquetDelta,
    Frames,
    FramesWithZstd,
}

/// IPC writes every buffer that a view array refers to.
fn compact_views(batch: &RecordBatch) -> Result<RecordBatch> {
    let compact_column =
        |column: &ArrayRef| column.as_string_view_opt().map_or(column.clone(), |views| Arc::new(views.gc()));
    Ok(RecordBatch::try_new(batch.schema(), batch.columns().iter().map(compact_column).collect())?)
}

fn encode_batch(codec: Codec, batch: &RecordBatch) -> Result<Bytes> {
    Ok(match codec {
        Codec::Ipc(compression) => {
            let options = IpcWriteOptions::default().try_with_compression(compression)?;
            let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
            writer.write(&compact_views(batch)?)?;
            writer.into_inner()?.into()
        }
        Codec::ParquetDelta => {
            let mut properties = WriterProperties::builder().set_statistics_enabled(EnabledStatistics::None);
            for field in batch.schema_ref().fields().iter().filter(|field| field.data_type().is_primitive()) {
                if !field.data_type().is_floating() {
                    properties = properties
                        .set_column_dictionary_enabled(field.name().as_str().into(), false)
                        .set_column_encoding(field.name().as_str().into(), Encoding::DELTA_BINARY_PACKED);
                }
            }
            let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))?;
            writer.write(batch)?;
            writer.into_inner()?.into()
        }
        Codec::Frames => {
            let mut buffer = SliceBuffer::new(batch.schema(), 1);
            buffer.append(batch.clone(), None)?;
            buffer.encode_slices()?.remove(0).bytes
        }
        Codec::FramesWithZstd => zstd::bulk::compress(&encode_batch(Codec::Frames, batch)?, 1)?.into(),
    })
}

fn decode_batches(codec: Codec, schema: &SchemaRef, bytes: Bytes) -> Result<Vec<RecordBatch>> {
    Ok(match codec {
        Codec::Ipc(_) => StreamReader::try_new(bytes.as_ref(), None)?.collect::<Result<_, _>>()?,
        Codec::ParquetDelta => {
            let builder = ParquetRecordBatchReaderBuilder::try_new(bytes)?.with_batch_size(BATCH_ROW_COUNT);
            builder.build()?.collect::<Result<_, _>>()?
        }
        Codec::Frames => decode_slice(schema.clone(), bytes)?,
        Codec::FramesWithZstd => decode_slice(schema.clone(), zstd::decode_all(bytes.as_ref())?.into())?,
    })
}

/// Returns the last result and the shortest time of four runs, in ns per row.
fn measure_best_time<T>(row_count: usize, run: impl Fn() -> Result<T>) -> Result<(T, f64)> {
    let mut best_seconds = f64::INFINITY;
    for _ in 0..4 {
        let start_time = Instant::now();
        run()?;
        best_seconds = best_seconds.min(start_time.elapsed().as_secs_f64());
    }
    Ok((run()?, best_seconds * 1e9 / row_count as f64))
}

/// Reads strings as views, as scans do.
fn read_batches(path: &str) -> Result<Vec<RecordBatch>> {
    let file_schema = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?.schema().clone();
    let fields = file_schema.fields().iter().map(|field| {
        let data_type = if field.data_type().is_string() { DataType::Utf8View } else { field.data_type().clone() };
        Field::new(field.name(), data_type, field.is_nullable())
    });
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields.collect::<Fields>())));
    let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(File::open(path)?, options)?;
    Ok(builder.with_batch_size(BATCH_ROW_COUNT).build()?.take(MAX_BATCH_COUNT).collect::<Result<_, _>>()?)
}

fn hash_to_slices(batch: &RecordBatch, key_name: &str) -> Result<Vec<u32>> {
    let keys = batch.column_by_name(key_name).context("the file has no such key column")?;
    let rows = RowConverter::new(vec![SortField::new(keys.data_type().clone())])?
        .convert_columns(std::slice::from_ref(keys))?;
    Ok(rows.iter().map(|row| FixedState::default().hash_one(row) as u32 % SLICE_COUNT).collect())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    ensure!(arguments.len() == 3, "usage: compare_encodings FILE KEY_COLUMN");
    let batches = read_batches(&arguments[1])?;
    let schema = batches[0].schema();
    let all_rows = concat_batches(&schema, &batches)?;
    let (row_count, slice_indices) = (all_rows.num_rows(), hash_to_slices(&all_rows, &arguments[2])?);

    let mut parts = Vec::new();
    for slice_index in 0..SLICE_COUNT {
        let mask: BooleanArray = slice_indices.iter().map(|&index| Some(index == slice_index)).collect();
        let slice = compact_views(&filter_record_batch(&all_rows, &mask)?)?;
        let offsets = (0..slice.num_rows()).step_by(4096);
        parts.extend(offsets.map(|offset| slice.slice(offset, 4096.min(slice.num_rows() - offset))));
    }
    println!(
        "| Encoding | Bytes per row | Encode ns per row | Decode ns per row | Bytes for 10 rows |\n|---|---|---|---|---|"
    );
    let ipc_codecs = [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)].map(Codec::Ipc);
    for codec in ipc_codecs.into_iter().chain([Codec::ParquetDelta, Codec::Frames, Codec::FramesWithZstd]) {
        let encode_parts = || parts.iter().map(|part| encode_batch(codec, part)).collect::<Result<Vec<_>>>();
        let (encoded, encode_ns) = measure_best_time(row_count, encode_parts)?;
        let decode_parts =
            || encoded.iter().try_for_each(|bytes| decode_batches(codec, &schema, bytes.clone()).map(drop));
        let ((), decode_ns) = measure_best_time(row_count, decode_parts)?;
        let row_bytes = encoded.iter().map(Bytes::len).sum::<usize>() as f64 / row_count as f64;
        let small_bytes = encode_batch(codec, &parts[0].slice(0, 10))?.len();
        println!("| {codec:?} | {row_bytes:.1} | {encode_ns:.1} | {decode_ns:.1} | {small_bytes} |");
    }

    let (_, total_ns) = measure_best_time(row_count, || {
        let mut buffer = SliceBuffer::new(schema.clone(), SLICE_COUNT);
        for (batch, indices) in batches.iter().zip(slice_indices.chunks(BATCH_ROW_COUNT)) {
            buffer.append(batch.clone(), Some(indices))?;
        }
        Ok(buffer.encode_slices()?)
    })?;
    println!("Partitioning {row_count} rows into {SLICE_COUNT} slices and encoding them: {total_ns:.1} ns per row");
    Ok(())
}
