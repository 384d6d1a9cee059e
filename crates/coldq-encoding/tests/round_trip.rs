//! Every type must survive both codecs exactly, and damaged bytes must never decode.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{cast, concat_batches, filter_record_batch};
use arrow::datatypes::*;
use bytes::Bytes;
use coldq_encoding::{ResultFileJoiner, ResultFileReader, ResultFileWriter, SliceBuffer, SliceDecoder, decode_slice};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn draw_values<T>(rng: &mut StdRng, count: usize, null_share: f64, draw: impl Fn(&mut StdRng) -> T) -> Vec<Option<T>> {
    (0..count).map(|_| (!rng.random_bool(null_share)).then(|| draw(rng))).collect()
}

fn create_columns(rng: &mut StdRng, count: usize, null_share: f64) -> Vec<ArrayRef> {
    let mut draw_nulls = || NullBuffer::from_iter((0..count).map(|_| !rng.random_bool(null_share)));
    let (struct_nulls, list_nulls) = (draw_nulls(), draw_nulls());
    let small: ArrayRef =
        Arc::new(Int32Array::from(draw_values(rng, count, null_share, |rng| rng.random_range(0..100))));
    let large: ArrayRef = Arc::new(Int64Array::from(draw_values(rng, count, null_share, |rng| rng.random())));
    let symbols: ArrayRef =
        Arc::new(StringArray::from(draw_values(rng, count, null_share, |rng| "é".repeat(rng.random_range(0..10)))));
    let texts: ArrayRef = Arc::new(StringArray::from(draw_values(rng, count, null_share, |rng| {
        format!("order {}", rng.random::<u64>())
    })));
    let intervals: ArrayRef = Arc::new(IntervalMonthDayNanoArray::from(draw_values(rng, count, null_share, |rng| {
        IntervalMonthDayNano::new(rng.random(), rng.random(), rng.random())
    })));
    let special_doubles = [f64::NAN, -0.0, 0.0, f64::INFINITY, f64::MIN_POSITIVE, 1e300, 0.1];
    let views = cast(&symbols, &DataType::Utf8View).unwrap();
    let create_field = |name: &str, array: &ArrayRef| Arc::new(Field::new(name, array.data_type().clone(), true));
    let fields = Fields::from(vec![create_field("symbol", &views), create_field("interval", &intervals)]);
    let structs: ArrayRef = Arc::new(StructArray::new(fields, vec![views, intervals.clone()], Some(struct_nulls)));
    let offsets = OffsetBuffer::from_lengths((0..count).map(|index| if index % 2 == 0 { 0 } else { 2 }));
    let mut maps = MapBuilder::new(None, StringBuilder::new(), Int32Builder::new());
    for index in 0..count {
        maps.keys().append_value(format!("key{index}"));
        maps.values().append_value(index as i32);
        maps.append(true).unwrap();
    }
    let mut columns: Vec<ArrayRef> = vec![
        Arc::new(NullArray::new(count)),
        Arc::new(BooleanArray::from(draw_values(rng, count, null_share, |rng| rng.random()))),
        Arc::new(UInt64Array::from(draw_values(rng, count, null_share, |rng| rng.random()))),
        Arc::new(UInt8Array::from(draw_values(rng, count, null_share, |rng| rng.random()))),
        Arc::new(Float64Array::from(draw_values(rng, count, null_share, |rng| {
            special_doubles[rng.random_range(0..7)]
        }))),
        Arc::new(Float64Array::from(draw_values(rng, count, null_share, |rng| {
            f64::from(rng.random_range(-99_999..99_999)) / 100.0
        }))),
        Arc::new(Decimal128Array::from(draw_values(rng, count, null_share, |rng| rng.random::<i128>() >> 2))),
        Arc::new(ListArray::new(create_field("item", &structs), offsets, structs.clone(), Some(list_nulls))),
        Arc::new(FixedSizeListArray::new(create_field("item", &small), 1, small.clone(), None)),
        Arc::new(FixedSizeBinaryArray::new(2, vec![7u8; count * 2].into(), None)),
        Arc::new(maps.finish()),
        structs,
        intervals,
    ];
    let dictionary_type = DataType::Dictionary(Box::new(DataType::Int8), Box::new(DataType::Utf8));
    let casts = [
        (&small, vec![DataType::Int16, DataType::Float32, DataType::Date32, DataType::Time32(TimeUnit::Second)]),
        (&small, vec![DataType::Decimal128(9, 4), DataType::Timestamp(TimeUnit::Second, None)]),
        (&large, vec![DataType::Int64, DataType::Decimal128(30, 2), DataType::Decimal256(60, 20)]),
        (&large, vec![DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into()))]),
        (&large, vec![DataType::Duration(TimeUnit::Nanosecond)]),
        (&symbols, vec![DataType::Utf8, DataType::Utf8View, DataType::Binary, dictionary_type]),
        (&texts, vec![DataType::LargeUtf8, DataType::Utf8View, DataType::BinaryView, DataType::LargeBinary]),
    ];
    for (source, data_types) in casts {
        columns.extend(data_types.iter().map(|data_type| cast(source, data_type).unwrap()));
    }
    columns
}

/// All columns have the same name.
fn create_batch(seed: u64, row_count: usize, null_share: f64) -> RecordBatch {
    let columns = create_columns(&mut StdRng::seed_from_u64(seed), row_count + 3, null_share);
    let batch = RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|column| ("value", column, true)));
    batch.unwrap().slice(3, row_count)
}

fn assert_same_rows(actual: &[RecordBatch], expected: &RecordBatch) {
    let mut offset = 0;
    for batch in actual {
        assert_eq!(batch.schema(), expected.schema());
        for (column, expected_column) in batch.columns().iter().zip(expected.slice(offset, batch.num_rows()).columns())
        {
            assert!(column == expected_column, "data_type={}, offset={offset}", column.data_type());
        }
        offset += batch.num_rows();
    }
    assert_eq!(offset, expected.num_rows());
}

#[test]
fn slices_keep_every_type_and_the_row_order() -> anyhow::Result<()> {
    for (row_count, null_share, slice_count) in
        [(0, 0.0, 3), (1, 0.0, 1), (450, 0.3, 45), (100, 1.0, 2), (30_000, 0.0, 2), (20_000, 0.05, 1)]
    {
        let batch = create_batch(row_count as u64, row_count, null_share);
        let mut rng = StdRng::seed_from_u64(1);
        let slice_indices: Vec<u32> = (0..row_count).map(|_| rng.random_range(0..slice_count)).collect();
        let mut buffer = SliceBuffer::new(batch.schema(), slice_count);
        for offset in (0..row_count).step_by(333) {
            let length = 333.min(row_count - offset);
            buffer.append(batch.slice(offset, length), Some(&slice_indices[offset..offset + length]))?;
        }
        for (slice_index, slice) in (0..).zip(buffer.encode_slices()?) {
            let mask: BooleanArray = slice_indices.iter().map(|&index| Some(index == slice_index)).collect();
            let expected = filter_record_batch(&batch, &mask)?;
            assert_eq!(slice.row_count, expected.num_rows() as u64);
            assert_eq!(slice.bytes.is_empty(), slice.row_count == 0);
            assert_same_rows(&decode_slice(batch.schema(), slice.bytes)?, &expected);
        }
        assert_eq!(buffer.get_encoded_bytes(), 0);
    }
    Ok(())
}

fn encode_batch(batch: &RecordBatch) -> Bytes {
    let mut buffer = SliceBuffer::new(batch.schema(), 1);
    buffer.append(batch.clone(), None).unwrap();
    buffer.encode_slices().unwrap().remove(0).bytes
}

#[test]
fn concatenated_slices_decode_from_chunks_cut_anywhere() -> anyhow::Result<()> {
    let batch = create_batch(1, 100, 0.1);
    let bytes = [encode_batch(&batch.slice(0, 40)), encode_batch(&batch.slice(40, 60))].concat();
    for chunk_length in [1, 7, 1000] {
        let mut decoder = SliceDecoder::new(batch.schema());
        let mut batches = Vec::new();
        for chunk in bytes.chunks(chunk_length) {
            decoder.push_chunk(Bytes::copy_from_slice(chunk));
            while let Some(batch) = decoder.decode_next_batch()? {
                batches.push(batch);
            }
        }
        decoder.finish()?;
        assert_same_rows(&batches, &batch);
    }
    Ok(())
}

#[test]
fn every_flipped_byte_and_truncation_is_reported_as_corruption() {
    let batch = create_batch(2, 10, 0.1);
    let bytes = encode_batch(&batch);
    for index in 0..bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[index] ^= 0x10;
        assert!(decode_slice(batch.schema(), damaged.into()).unwrap_err().is_corruption(), "index={index}");
    }
    for length in 1..bytes.len() {
        assert!(decode_slice(batch.schema(), bytes.slice(..length)).unwrap_err().is_corruption(), "length={length}");
    }
}

#[test]
fn batch_without_columns_keeps_its_row_count() -> anyhow::Result<()> {
    let batch = create_batch(3, 10, 0.0).project(&[])?;
    let mut buffer = SliceBuffer::new(batch.schema(), 2);
    buffer.append(batch.clone(), Some(&[0, 1, 0, 1, 1, 1, 1, 1, 1, 0]))?;
    buffer.append(batch.clone(), None)?;
    let slice = buffer.encode_slices()?.remove(0);
    assert_eq!(decode_slice(batch.schema(), slice.bytes)?.iter().map(RecordBatch::num_rows).sum::<usize>(), 13);
    Ok(())
}

#[test]
fn few_rows_of_a_large_shared_buffer_stay_small() -> anyhow::Result<()> {
    let texts = StringViewArray::from_iter_values((0..50_000).map(|index| format!("a long order reference {index}")));
    let dictionary = cast(&texts, &DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8)))?;
    let batch = RecordBatch::try_from_iter([("view", Arc::new(texts) as ArrayRef), ("dictionary", dictionary)])?;
    assert!(encode_batch(&batch.slice(1000, 10)).len() < 700);
    Ok(())
}

#[test]
fn wide_rows_are_cut_into_bounded_frames() -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(4);
    let values = (0..100).map(|_| (0..100_000).map(|_| rng.random()).collect::<Vec<u8>>());
    let batch = RecordBatch::try_from_iter([("blob", Arc::new(BinaryArray::from_iter_values(values)) as ArrayRef)])?;
    let batches = decode_slice(batch.schema(), encode_batch(&batch))?;
    assert!(batches.iter().all(|batch| batch.num_rows() <= 41));
    assert_eq!(concat_batches(&batch.schema(), &batches)?, batch);
    Ok(())
}

#[test]
fn batch_of_another_type_is_refused() {
    let mut buffer = SliceBuffer::new(Arc::new(Schema::new(vec![Field::new("size", DataType::Int32, true)])), 1);
    let batch = RecordBatch::try_from_iter([("size", Arc::new(Int64Array::from(vec![1])) as ArrayRef)]).unwrap();
    assert!(buffer.append(batch, None).unwrap_err().to_string().contains("expected [Int32]"));
}

#[test]
fn result_files_keep_every_type_and_duplicate_names() -> anyhow::Result<()> {
    for (row_count, null_share) in [(1, 0.0), (100, 1.0), (120_000, 0.1)] {
        let batch = create_batch(5, row_count, null_share);
        let mut writer = ResultFileWriter::new(batch.schema());
        let mut files = writer.write_batch(&batch)?;
        files.extend(writer.finish()?);
        assert_eq!(files.len() > 1, row_count > 100);
        assert_eq!(files.iter().map(|file| file.row_count).sum::<u64>(), row_count as u64);
        let mut batches = Vec::new();
        let mut joiner = ResultFileJoiner::new(Vec::new(), &batch.schema())?;
        for file in files {
            joiner.append_file(&file.bytes)?;
            batches.extend(ResultFileReader::new(file.bytes)?.collect::<Result<Vec<_>, _>>()?);
        }
        assert_same_rows(&batches, &batch);
        assert_same_rows(&ResultFileReader::new(joiner.finish()?.into())?.collect::<Result<Vec<_>, _>>()?, &batch);
    }
    Ok(())
}

#[test]
fn empty_result_file_keeps_the_schema() -> anyhow::Result<()> {
    let schema = create_batch(6, 0, 0.0).schema();
    let reader = ResultFileReader::new(ResultFileWriter::encode_empty_file(&schema)?.bytes)?;
    assert_eq!(reader.get_schema(), schema);
    assert_eq!(reader.count(), 0);
    Ok(())
}

#[test]
fn shared_frames_give_each_reader_only_its_slices() {
    let values: ArrayRef = Arc::new(StringViewArray::from_iter_values((0..10).map(|index| index.to_string())));
    let batch = RecordBatch::try_from_iter([("value", values)]).unwrap();
    let mut buffer = SliceBuffer::new(batch.schema(), 5);
    buffer.append(batch.clone(), Some(&[4, 0, 2, 2, 4, 1, 0, 2, 4, 4])).unwrap();
    assert!(buffer.encode_shared_frames(9).unwrap().is_none());
    let (bytes, row_counts) = buffer.encode_shared_frames(10).unwrap().unwrap();
    assert_eq!(row_counts, [2, 1, 3, 0, 4]);
    assert!(buffer.encode_slices().unwrap().iter().all(|slice| slice.row_count == 0));
    for (slices, expected_values) in [(0..5, "1652370489"), (1..3, "5237"), (3..4, "")] {
        let mut decoder = SliceDecoder::new_shared(batch.schema(), slices);
        decoder.push_chunk(bytes.clone());
        let rows = decoder.decode_next_batch().unwrap().unwrap();
        assert_eq!(rows.column(0).as_string_view().iter().flatten().collect::<String>(), expected_values);
        assert_eq!(decoder.get_decoded_row_count(), expected_values.len() as u64);
    }
}
