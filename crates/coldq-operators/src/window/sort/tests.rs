//! Compares the partition sort with a stable comparison sort.

use datafusion::arrow::array::{Float64Array, Int64Array, StringViewArray};
use datafusion::arrow::compute::{LexicographicalComparator, cast, concat_batches, take_record_batch};
use datafusion::arrow::datatypes::TimeUnit;
use datafusion::common::float_semantics::normalize_floats;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_expr::LexOrdering;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::spill::StreamSource;
use crate::window::partitions::{KeyedBatch, find_runs};

fn create_column(random: &mut StdRng, row_count: usize) -> ArrayRef {
    let shift = *[0, 20, 55].choose(random).unwrap();
    let mut choices =
        (0..*[1, 3, 40, 5000].choose(random).unwrap()).map(|_| random.random::<i64>() >> shift).collect_vec();
    choices.extend([i64::MIN, i64::MAX].into_iter().filter(|_| shift == 0));
    let valid_probability = *[1.0, 1.0, 0.9].choose(random).unwrap();
    let mut values = (0..row_count)
        .map(|_| {
            let index = (random.random::<f64>().powi(3) * choices.len() as f64) as usize;
            random.random_bool(valid_probability).then_some(choices[index])
        })
        .collect_vec();
    values.chunks_mut(*[1, 700, 10_000].choose(random).unwrap()).for_each(<[_]>::sort);
    let integers = Int64Array::from(values);
    let floats = [f64::NEG_INFINITY, -1.5, -0.0, 0.0, 1e-300, f64::INFINITY, f64::NAN];
    let data_types = [
        DataType::Int64,
        DataType::Int64,
        DataType::Decimal128(15, 1),
        DataType::Utf8View,
        DataType::Boolean,
        DataType::Decimal128(30, 1),
        DataType::Timestamp(TimeUnit::Nanosecond, None),
    ];
    match random.random_range(0..6) {
        0 => Arc::new(integers.unary(|value| floats[value.rem_euclid(7) as usize])) as Arc<Float64Array>,
        // A column with runs is packed in some batches, and has strings that are not inline in others.
        1 => {
            let create_string = |value: i64| "a".repeat(value.rem_euclid(16) as usize);
            Arc::new(integers.iter().map(|value| value.map(create_string)).collect::<StringViewArray>())
        }
        _ => cast(&integers, data_types.choose(random).unwrap()).unwrap(),
    }
}

#[tokio::test]
async fn rows_and_partition_starts_equal_those_of_a_stable_sort() -> Result<()> {
    for seed in 0..400 {
        let random = &mut StdRng::seed_from_u64(seed);
        let is_spilled = seed % 80 == 0;
        let row_count = if is_spilled { 900_000 } else { *[0, 1, 50, 4000, 4000].choose(random).unwrap() };
        let (key_count, order_count) = *[(0, 1), (0, 2), (1, 0), (1, 1), (1, 3), (2, 2)].choose(random).unwrap();
        let mut columns = (0..key_count + order_count).map(|_| create_column(random, row_count)).collect_vec();
        let sort_columns =
            columns.iter().map(|_| (0, SortOptions::new(random.random(), random.random()))).collect_vec();
        // The merge of spilled runs keeps neither the order of ties nor that of the two zeros.
        columns.iter_mut().filter(|_| is_spilled).for_each(|column| *column = normalize_floats(column));
        columns
            .push(Arc::new(Int64Array::from_iter_values((0..row_count as i64).map(|id| id * i64::from(!is_spilled)))));
        let rows = create_unnamed_batch(columns, row_count)?;
        let batch_size = *[33, 1000].choose(random).unwrap();
        let batches =
            (0..row_count).step_by(batch_size).map(|start| rows.slice(start, batch_size.min(row_count - start)));
        let input = StreamSource::create_plan(stream::iter(batches.collect_vec()).map(Ok).boxed(), rows.schema())?;
        let sort_keys = create_sort_keys(&sort_columns);
        let keys = sort_keys[..key_count].iter().map(|key| Arc::clone(&key.expr)).collect_vec();
        let sort = SortExec::new(LexOrdering::new(sort_keys).unwrap(), input);
        let runtime = RuntimeEnvBuilder::new().with_memory_limit(if is_spilled { 12 << 20 } else { 1 << 30 }, 1.0);
        let context = Arc::new(TaskContext::default().with_runtime(runtime.build_arc()?));

        let partition_sort = PartitionSort::detect(&sort, &keys).unwrap();
        let batches: Vec<KeyedBatch> =
            partition_sort.sort_rows(Arc::new(sort), keys, context).await?.try_collect().await?;

        let create_comparison = |(column, &(_, options)): (&ArrayRef, &SortColumn)| {
            datafusion::arrow::compute::SortColumn { values: normalize_floats(column), options: Some(options) }
        };
        let comparator = LexicographicalComparator::try_new(
            &rows.columns().iter().zip(&sort_columns).map(create_comparison).collect_vec(),
        )?;
        let order = (0..row_count as u32).sorted_by(|&left, &right| comparator.compare(left as usize, right as usize));
        let expected_rows = take_record_batch(&rows, &UInt32Array::from_iter_values(order))?;
        assert!(
            concat_batches(rows.schema_ref(), batches.iter().map(|batch| &batch.rows))? == expected_rows,
            "seed={seed}"
        );
        let (mut starts, mut offset) = (Vec::new(), 0);
        let expected_runs = find_runs(&expected_rows.columns()[..key_count], row_count)?;
        for batch in &batches {
            starts.extend(batch.starts.iter().map(|start| offset + start));
            offset += batch.rows.num_rows();
            assert!(!batch.is_closed || expected_runs.iter().any(|run| run.end == offset), "seed={seed}");
        }
        let expected_starts = expected_runs.iter().filter(|run| !run.is_empty()).map(|run| run.start).collect_vec();
        assert_eq!(starts, expected_starts, "seed={seed}");
    }
    Ok(())
}
