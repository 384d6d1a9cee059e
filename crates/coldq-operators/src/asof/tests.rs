//! Compares the operator with a nested loop on seeded random inputs.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringViewArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Int64Type, Schema, TimeUnit};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, IsNullExpr, lit};
use datafusion::physical_plan::collect;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::spill::StreamSource;

const KEY_COLUMNS: [usize; 2] = [0, 1];
const TIME_COLUMN: usize = 2;
const ID_COLUMN: usize = 3;
/// The time as an integer, for cell filters.
const INTEGER_TIME_COLUMN: usize = 4;
const FIRST_HORIZON_COLUMN: usize = 5;
const HORIZONS: [i64; 3] = [0, 7, -40];

#[derive(Debug, Clone, Copy)]
struct Row {
    keys: [Option<i64>; 2],
    time: Option<i64>,
    id: i64,
}

#[derive(Debug)]
struct Case {
    key_count: usize,
    key_type: DataType,
    time_type: DataType,
    direction: Direction,
    strict_probes: Vec<bool>,
    is_left_larger: bool,
    batch_size: usize,
}

/// A left identifier, then the identifier of each probe's match.
type ResultRow = Vec<Option<i64>>;

fn get_column(index: usize) -> Expression {
    Arc::new(Column::new(&format!("c{index}"), index))
}

fn generate_rows(random: &mut StdRng, row_count: usize, key_cardinality: i64, time_range: i64) -> Vec<Row> {
    let null_probability = *[0.0, 0.05].choose(random).unwrap();
    let mut generate_value =
        |range: std::ops::Range<i64>| (!random.random_bool(null_probability)).then(|| random.random_range(range));
    let mut generate_row = |_| Row {
        keys: [generate_value(0..key_cardinality), generate_value(0..2)],
        time: generate_value(-time_range..time_range),
        id: 0,
    };
    let mut rows: Vec<Row> = (0..row_count).map(&mut generate_row).collect();
    match random.random_range(0..5) {
        0 => rows.sort_by_key(|row| (row.keys, row.time)),
        1 => rows.sort_by_key(|row| std::cmp::Reverse((row.keys, row.time))),
        2 => rows.chunks_mut(row_count / 3 + 1).for_each(|file| file.sort_by_key(|row| row.time)),
        3 => rows.sort_by_key(|row| row.keys),
        _ => {}
    }
    let mut ids: Vec<i64> = (0..row_count as i64).collect();
    if random.random_bool(0.3) {
        ids.shuffle(random);
    }
    rows.into_iter().zip(ids).map(|(row, id)| Row { id, ..row }).collect()
}

impl Case {
    fn generate(random: &mut StdRng) -> Self {
        let dictionary = DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8));
        let time_types = [
            DataType::Timestamp(TimeUnit::Nanosecond, None),
            DataType::Int32,
            DataType::Float64,
            DataType::Decimal128(12, 4),
            DataType::Decimal128(30, 2),
        ];
        Self {
            key_count: random.random_range(0..=2),
            key_type: [DataType::Utf8View, DataType::Utf8, dictionary].choose(random).unwrap().clone(),
            time_type: time_types.choose(random).unwrap().clone(),
            direction: *[Direction::Backward, Direction::Forward].choose(random).unwrap(),
            strict_probes: (0..random.random_range(1..=HORIZONS.len())).map(|_| random.random()).collect(),
            batch_size: *[3, 100, 8192].choose(random).unwrap(),
            is_left_larger: random.random_bool(0.4),
        }
    }

    fn build_batch(&self, rows: &[Row]) -> RecordBatch {
        let build_integers = |get_value: &dyn Fn(&Row) -> Option<i64>| -> ArrayRef {
            Arc::new(rows.iter().map(get_value).collect::<Int64Array>())
        };
        let build_times = |shift: i64| cast(&build_integers(&|row| Some(row.time? + shift)), &self.time_type).unwrap();
        // Odd keys are too long for an inline view.
        let format_key = |key: i64| format!("{key:0width$}", width = if key % 2 == 0 { 4 } else { 20 });
        let names: StringViewArray = rows.iter().map(|row| row.keys[0].map(format_key)).collect();
        let mut columns = vec![
            cast(&cast(&names, &DataType::Utf8).unwrap(), &self.key_type).unwrap(),
            build_integers(&|row| row.keys[1]),
            build_times(0),
            build_integers(&|row| Some(row.id)),
            build_integers(&|row| row.time),
        ];
        columns.extend(HORIZONS.map(build_times));
        let named_columns = columns.into_iter().enumerate().map(|(index, column)| (format!("c{index}"), column, true));
        RecordBatch::try_from_iter_with_nullable(named_columns).unwrap()
    }

    fn build_input(&self, rows: &[Row]) -> Plan {
        self.build_source(rows.chunks(self.batch_size).map(|rows| self.build_batch(rows)).collect())
    }

    fn build_source(&self, batches: Vec<RecordBatch>) -> Plan {
        MemorySourceConfig::try_new_exec(&[batches], self.build_batch(&[]).schema(), None).unwrap()
    }

    fn build_join(&self, left: Plan, right: Plan, mode: JoinMode) -> Plan {
        let keys: Vec<Expression> = KEY_COLUMNS[..self.key_count].iter().copied().map(get_column).collect();
        let build_probe = |(index, &is_strict)| Probe {
            left_keys: Vec::new(),
            left_time: get_column(FIRST_HORIZON_COLUMN + index),
            is_strict,
        };
        let match_ids =
            (0..self.strict_probes.len()).map(|probe_index| OutputColumn::Right { probe_index, column_index: 0 });
        let output_columns: Vec<_> =
            [OutputColumn::Left { column_index: ID_COLUMN }].into_iter().chain(match_ids).collect();
        let fields: Vec<Field> = output_columns.iter().map(|_| Field::new("id", DataType::Int64, true)).collect();
        let specification = AsofSpecification {
            left_keys: keys.clone(),
            right_keys: keys,
            probed_right_keys: Vec::new(),
            probes: self.strict_probes.iter().enumerate().map(build_probe).collect(),
            right_time: get_column(TIME_COLUMN),
            tie_breakers: vec![PhysicalSortExpr::new_default(get_column(ID_COLUMN))],
            scan_key_index: None,
            key_filter_limit: 0,
            is_left_larger: self.is_left_larger,
            direction: self.direction,
            deferral: Deferral::UNMATCHED,
            right_outputs: vec![get_column(ID_COLUMN)],
            output_columns,
            output_schema: Arc::new(Schema::new(fields)),
        };
        Arc::new(AsofJoinExec::new(left, right, Arc::new(specification), mode))
    }

    fn compute_expected_rows(&self, left: &[Row], right: &[Row]) -> Vec<ResultRow> {
        let sign = if self.direction == Direction::Backward { 1 } else { -1 };
        let find_match = |row: &Row, horizon: i64, is_strict: bool| {
            let bound = sign * (row.time? + horizon) - i64::from(is_strict);
            let has_equal_keys =
                |other: &&Row| (0..self.key_count).all(|i| row.keys[i].is_some() && row.keys[i] == other.keys[i]);
            let ranks =
                right.iter().filter(has_equal_keys).filter_map(|other| Some((sign * other.time?, sign * other.id)));
            ranks.filter(|&(time, _)| time <= bound).max().map(|(_, id)| sign * id)
        };
        let join_row = |row: &Row| {
            let matches = self
                .strict_probes
                .iter()
                .zip(HORIZONS)
                .map(|(&is_strict, horizon)| find_match(row, horizon, is_strict));
            [Some(row.id)].into_iter().chain(matches).collect()
        };
        let mut rows: Vec<ResultRow> = left.iter().map(join_row).collect();
        rows.sort();
        rows
    }
}

fn convert_result(batches: &[RecordBatch]) -> Vec<ResultRow> {
    let mut rows = Vec::new();
    for batch in batches {
        let columns: Vec<Vec<_>> =
            batch.columns().iter().map(|column| column.as_primitive::<Int64Type>().iter().collect()).collect();
        rows.extend(
            (0..batch.num_rows())
                .map(|row_index| columns.iter().map(|column| column[row_index]).collect::<ResultRow>()),
        );
    }
    rows.sort();
    rows
}

async fn run_plan(plan: Plan) -> Vec<RecordBatch> {
    collect(plan, Arc::default()).await.unwrap()
}

fn create_limited_context(byte_count: usize) -> Arc<TaskContext> {
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(byte_count, 1.0).build_arc().unwrap();
    Arc::new(TaskContext::default().with_runtime(runtime))
}

fn generate_inputs(seed: u64) -> (StdRng, Case, Vec<Row>, Vec<Row>) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut case = Case::generate(&mut random);
    let (key_cardinality, time_range) =
        (*[1, 4, 60].choose(&mut random).unwrap(), *[5, 300].choose(&mut random).unwrap());
    // The largest inputs make the row store compact several times.
    let right_count = if seed.is_multiple_of(100) { 600_000 } else { *[0, 5, 200, 2000].choose(&mut random).unwrap() };
    case.batch_size = case.batch_size.max(right_count / 200);
    let left_count = random.random_range(0..150);
    let left = generate_rows(&mut random, left_count, key_cardinality, time_range);
    let right = generate_rows(&mut random, right_count, key_cardinality, time_range);
    (random, case, left, right)
}

#[tokio::test]
async fn complete_join_matches_nested_loop() {
    for seed in 0..500 {
        let (_, case, left, right) = generate_inputs(seed);
        let join = case.build_join(case.build_input(&left), case.build_input(&right), JoinMode::Complete);
        assert_eq!(
            convert_result(&run_plan(join).await),
            case.compute_expected_rows(&left, &right),
            "seed={seed}, {case:?}"
        );
    }
}

#[tokio::test]
async fn join_to_reduced_right_input_matches_nested_loop() {
    for seed in 0..100 {
        let (_, case, left, right) = generate_inputs(seed);
        let reduced =
            run_plan(case.build_join(case.build_input(&left), case.build_input(&right), JoinMode::Reduce)).await;
        assert!(reduced.iter().map(RecordBatch::num_rows).sum::<usize>() <= left.len() * case.strict_probes.len());
        let join = case.build_join(case.build_input(&left), case.build_source(reduced), JoinMode::Complete);
        assert_eq!(
            convert_result(&run_plan(join).await),
            case.compute_expected_rows(&left, &right),
            "seed={seed}, {case:?}"
        );
    }
}

#[tokio::test]
async fn time_cells_and_their_side_outputs_match_nested_loop() {
    for seed in 0..300 {
        let (mut random, case, left, right) = generate_inputs(seed);
        let mut boundaries: Vec<i64> = (0..random.random_range(0..6)).map(|_| random.random_range(-100..100)).collect();
        boundaries.extend([-1000, 1000]);
        boundaries.sort_unstable();
        let horizons = &HORIZONS[..case.strict_probes.len()];
        let (mut joined, mut deferred, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
        for (cell_index, cell) in boundaries.windows(2).map(|pair| pair[0]..pair[1]).enumerate() {
            let has_probe_in_cell = |row: &Row| match row.time {
                Some(time) => horizons.iter().any(|horizon| cell.contains(&(time + horizon))),
                None => cell_index == 0,
            };
            let left: Vec<Row> = left.iter().copied().filter(has_probe_in_cell).collect();
            let right: Vec<Row> =
                right.iter().copied().filter(|row| row.time.is_some_and(|time| cell.contains(&time))).collect();
            let compare =
                |operator, bound: i64| Arc::new(BinaryExpr::new(get_column(INTEGER_TIME_COLUMN), operator, lit(bound)));
            let build_filter = |horizon: &i64| -> Expression {
                let (lower, upper) =
                    (compare(Operator::GtEq, cell.start - horizon), compare(Operator::Lt, cell.end - horizon));
                let is_null = Arc::new(IsNullExpr::new(get_column(INTEGER_TIME_COLUMN)));
                Arc::new(BinaryExpr::new(Arc::new(BinaryExpr::new(lower, Operator::And, upper)), Operator::Or, is_null))
            };
            let mode =
                JoinMode::Cell { probe_filters: Arc::new([horizons.iter().map(build_filter).collect()]), pieces: None };
            let join = case.build_join(case.build_input(&left), case.build_input(&right), mode);
            let build_side =
                |output| -> Plan { Arc::new(AsofSideOutputExec::try_new(Arc::clone(&join), output).unwrap()) };
            let mut outputs = [
                (Arc::clone(&join), &mut joined),
                (build_side(SideOutput::DeferredRows), &mut deferred),
                (build_side(SideOutput::CandidateRows), &mut candidates),
            ];
            outputs.shuffle(&mut random);
            for (plan, batches) in outputs {
                batches.extend(run_plan(plan).await);
            }
        }
        joined.extend(
            run_plan(case.build_join(case.build_source(deferred), case.build_source(candidates), JoinMode::Complete))
                .await,
        );
        assert_eq!(convert_result(&joined), case.compute_expected_rows(&left, &right), "seed={seed}, {case:?}");
    }
}

fn generate_large_left_input() -> (Case, Vec<Row>, Vec<Row>) {
    let mut random = StdRng::seed_from_u64(1);
    let case = Case { batch_size: 100, is_left_larger: false, ..Case::generate(&mut random) };
    (case, generate_rows(&mut random, 50_000, 10, 300), generate_rows(&mut random, 200, 10, 300))
}

#[tokio::test]
async fn left_input_larger_than_memory_is_joined_in_chunks() -> Result<()> {
    let (case, left, right) = generate_large_left_input();
    let join = case.build_join(case.build_input(&left), case.build_input(&right), JoinMode::Complete);
    let batches = collect(join, create_limited_context(1 << 20)).await?;
    assert_eq!(convert_result(&batches), case.compute_expected_rows(&left, &right));
    Ok(())
}

#[tokio::test]
async fn right_input_that_cannot_run_twice_is_buffered_for_the_chunks() -> Result<()> {
    let (case, left, _) = generate_large_left_input();
    let (left, right) = (&left[..10_000], &left[10_000..20_000]);
    let batches = case.build_input(right).execute(0, Arc::default())?;
    let right_once = StreamSource::create_plan(Box::pin(batches), case.build_batch(&[]).schema())?;
    let join = case.build_join(case.build_input(left), right_once, JoinMode::Complete);
    let batches = collect(join, create_limited_context(2 << 20)).await?;
    assert_eq!(convert_result(&batches), case.compute_expected_rows(left, right));
    Ok(())
}

#[tokio::test]
async fn inputs_that_both_exceed_memory_are_divided_on_disk() -> Result<()> {
    for (seed, key_cardinality) in [(1, 1), (2, 50), (3, 5000), (4, 50)] {
        let mut random = StdRng::seed_from_u64(seed);
        let case = Case { batch_size: 100, key_count: 1, is_left_larger: seed == 4, ..Case::generate(&mut random) };
        let [left, right] =
            [30_000, 30_000].map(|row_count| generate_rows(&mut random, row_count, key_cardinality, 300));
        let build_join = || case.build_join(case.build_input(&left), case.build_input(&right), JoinMode::Complete);
        let batches = collect(build_join(), create_limited_context(4 << 20)).await?;
        assert!(convert_result(&batches) == convert_result(&run_plan(build_join()).await), "seed={seed}");
    }
    Ok(())
}

#[tokio::test]
async fn cell_with_more_keys_than_memory_passes_them_all_on() -> Result<()> {
    let mut random = StdRng::seed_from_u64(1);
    let case = Case { batch_size: 100, key_count: 1, is_left_larger: false, ..Case::generate(&mut random) };
    let right = generate_rows(&mut random, 50_000, 40_000, 300);
    let left: Vec<Row> = right.iter().copied().step_by(100).collect();
    let cell = case.build_join(
        case.build_input(&[]),
        case.build_input(&right),
        JoinMode::Cell { probe_filters: Arc::default(), pieces: None },
    );

    let candidates = Arc::new(AsofSideOutputExec::try_new(cell, SideOutput::CandidateRows)?);
    let candidates = collect(candidates, create_limited_context(1 << 20)).await?;

    let later_left: Vec<Row> = left
        .iter()
        .map(|row| Row { time: Some(if case.direction == Direction::Backward { 999 } else { -999 }), ..*row })
        .collect();
    let join = case.build_join(case.build_input(&later_left), case.build_source(candidates), JoinMode::Complete);
    assert_eq!(convert_result(&run_plan(join).await), case.compute_expected_rows(&later_left, &right));
    Ok(())
}

#[tokio::test]
async fn side_output_is_complete_after_the_consumer_stops_early() -> Result<()> {
    let (case, left, _) = generate_large_left_input();
    let mode = JoinMode::Cell { probe_filters: Arc::default(), pieces: None };
    let join = case.build_join(case.build_input(&left), case.build_input(&[]), mode);
    let context = create_limited_context(8 << 20);
    futures::StreamExt::next(&mut join.execute(0, Arc::clone(&context))?).await.unwrap()?;

    let deferred = collect(Arc::new(AsofSideOutputExec::try_new(join, SideOutput::DeferredRows)?), context).await?;

    let is_valid = |row: &&Row| row.time.is_some() && row.keys[..case.key_count].iter().all(Option::is_some);
    assert_eq!(deferred.iter().map(RecordBatch::num_rows).sum::<usize>(), left.iter().filter(is_valid).count());
    Ok(())
}
