use arrow::array::{BooleanArray, Decimal128Array, Int64Array, RecordBatch, StringViewArray};
use arrow::compute::{cast, concat_batches, nullif};
use arrow::datatypes::{Field, Schema, TimeUnit};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::properties::{DEFAULT_DATA_PAGE_ROW_COUNT_LIMIT, WriterProperties};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

/// Has runs, trends, every magnitude, and from one distinct value to more than a dictionary holds.
fn create_integers(random: &mut StdRng, row_count: usize) -> Int64Array {
    let (shift, step) =
        (random.random_range(0..64) * random.random_range(0..2), *[0, 0, 7, -3].choose(random).unwrap());
    let (change_probability, mut value) = (*[0.0, 0.02, 0.5, 1.0].choose(random).unwrap(), 0);
    let create_value = |index: usize| {
        if random.random_bool(change_probability) {
            value = *[random.random::<i64>(), i64::MIN, i64::MAX]
                .get(random.random_range(0..1000_usize).saturating_sub(997))
                .unwrap()
                >> shift;
        }
        value.wrapping_add(step * index as i64)
    };
    Int64Array::from_iter_values((0..row_count).map(create_value))
}

fn create_column(random: &mut StdRng, data_type: &DataType, row_count: usize) -> ArrayRef {
    let integers = create_integers(random, row_count);
    let column: ArrayRef = match data_type {
        DataType::Utf8 => {
            let create_string = |value: &i64| {
                let characters = (0..value.rem_euclid(7))
                    .map(|index| ['\0', 'a', 'é', 'ÿ'][(value >> (8 + 2 * index) & 3) as usize]);
                if value & 64 == 0 { characters.collect() } else { format!("{:x}", value & 0xffff_ffff_ffff) }
            };
            Arc::new(StringViewArray::from_iter_values(integers.values().iter().map(create_string)))
        }
        &DataType::Decimal128(precision, _) => {
            let decimals: Decimal128Array = integers.unary(|value| i128::from(value) % 10_i128.pow(precision.into()));
            Arc::new(decimals.with_data_type(data_type.clone()))
        }
        DataType::Int32 | DataType::Date32 => {
            cast(&integers.unary::<_, arrow::datatypes::Int32Type>(|value| value as i32), data_type).unwrap()
        }
        _ => cast(&integers, data_type).unwrap(),
    };
    let (null_probability, null_count) =
        (*[0.0, 0.0, 0.01, 0.6, 1.0].choose(random).unwrap(), *[0, 0, 25_000].choose(random).unwrap());
    let is_null: BooleanArray =
        (0..row_count).map(|index| Some(index < null_count || random.random_bool(null_probability))).collect();
    nullif(&column, &is_null).unwrap()
}

fn read_file(file: &Bytes) -> (RecordBatch, ParquetMetaData) {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file.clone()).unwrap();
    let schema = Arc::clone(reader.schema());
    let batches: Vec<_> = reader.build().unwrap().try_collect().unwrap();
    let metadata =
        ParquetMetaDataReader::new().with_page_index_policy(PageIndexPolicy::Required).parse_and_finish(file);
    (concat_batches(&schema, &batches).unwrap(), metadata.unwrap())
}

fn describe_pages(index: &ColumnIndexMetaData) -> String {
    let bounds = match index {
        ColumnIndexMetaData::INT32(index) => {
            format!("{:?}", index.min_values_iter().zip(index.max_values_iter()).collect_vec())
        }
        ColumnIndexMetaData::INT64(index) => {
            format!("{:?}", index.min_values_iter().zip(index.max_values_iter()).collect_vec())
        }
        ColumnIndexMetaData::BYTE_ARRAY(index) => {
            format!("{:?}", index.min_values_iter().zip(index.max_values_iter()).collect_vec())
        }
        _ => String::new(),
    };
    format!("{bounds} {:?} {:?}", index.null_counts(), index.get_boundary_order())
}

fn create_options(uses_dictionary: bool) -> ArrowWriterOptions {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        // The library then ends pages at the same rows.
        .set_write_batch_size(DEFAULT_DATA_PAGE_ROW_COUNT_LIMIT)
        .set_dictionary_enabled(uses_dictionary)
        .set_column_encoding("0".into(), Encoding::DELTA_BINARY_PACKED)
        .set_column_encoding("1".into(), Encoding::DELTA_BINARY_PACKED);
    ArrowWriterOptions::new().with_properties(properties.build())
}

#[test]
fn values_and_bounds_equal_those_of_the_library() -> Result<()> {
    use DataType::*;
    let time_type = Timestamp(TimeUnit::Nanosecond, None);
    let types =
        [Int64, time_type, Utf8, Int32, Float64, Date32, Decimal128(9, 2), Decimal128(18, 4), Decimal128(19, 0)];
    let fields =
        types.iter().enumerate().map(|(index, data_type)| Field::new(index.to_string(), data_type.clone(), true));
    let schema = Arc::new(Schema::new(fields.collect_vec()));
    let row_counts = [1, 2, 7, 8, 65, 257, 258, 1000, 20_000, 20_001, 50_000, 300_000];
    for (seed, row_count) in (0..72).zip(row_counts.into_iter().cycle()) {
        let (random, uses_dictionary) = (&mut StdRng::seed_from_u64(seed), seed % 5 > 0);
        let columns = types.iter().map(|data_type| create_column(random, data_type, row_count)).collect_vec();
        let mut writer = ParquetWriter::new(Arc::clone(&schema), create_options(uses_dictionary))?;
        let batch_size = *[333, 8192, 1 << 20].choose(random).unwrap();
        for offset in (0..row_count).step_by(batch_size) {
            writer.write_rows(
                &columns.iter().map(|column| column.slice(offset, batch_size.min(row_count - offset))).collect_vec(),
            )?;
        }
        let (rows, metadata) = read_file(&writer.finish_file()?);

        let columns = columns.iter().zip(&types).map(|(column, data_type)| cast(column, data_type)).try_collect()?;
        let expected_rows = RecordBatch::try_new(Arc::clone(&schema), columns)?;
        let mut library = ArrowWriter::try_new_with_options(Vec::new(), Arc::clone(&schema), create_options(false))?;
        library.write(&expected_rows)?;
        let (_, expected_metadata) = read_file(&library.into_inner()?.into());
        assert!(rows == expected_rows, "seed={seed}");
        for index in [0, 1, 2, 3, 5, 6, 7] {
            let describe_chunk = |metadata: &ParquetMetaData| {
                let pages = describe_pages(metadata.page_index().unwrap().column_index(0, index).unwrap());
                let locations = metadata.page_index().unwrap().offset_index(0, index).unwrap().page_locations();
                let first_rows = locations.iter().map(|page| page.first_row_index).collect_vec();
                (metadata.row_group(0).column(index).statistics().cloned(), pages, first_rows)
            };
            assert_eq!(describe_chunk(&metadata), describe_chunk(&expected_metadata), "seed={seed} index={index}");
        }
    }
    Ok(())
}

#[test]
fn first_long_string_and_row_limit_end_a_row_group() -> Result<()> {
    let schema = Arc::new(Schema::new(vec![Field::new("text", DataType::Utf8, true)]));
    let mut writer = ParquetWriter::new(schema, create_options(true))?;
    let runs = [("short", DEFAULT_MAX_ROW_GROUP_ROW_COUNT + 5), ("more than twelve bytes", 2), ("short", 1)];
    for (text, row_count) in runs {
        let strings: ArrayRef = Arc::new(StringViewArray::from_iter_values(std::iter::repeat_n(text, row_count)));
        writer.write_rows(&[if has_only_short_strings(&strings) {
            strings
        } else {
            cast(&strings, &DataType::Utf8)?
        }])?;
    }
    let (rows, metadata) = read_file(&writer.finish_file()?);
    assert_eq!(metadata.row_groups().iter().map(|group| group.num_rows()).collect_vec(), [1 << 20, 5, 3]);
    let actual_runs = rows.column(0).as_string::<i32>().iter().flatten().dedup_with_count();
    assert_eq!(actual_runs.map(|(row_count, text)| (text, row_count)).collect_vec(), runs);
    Ok(())
}
