//! Checks that cells partition the plane, and that they suit the two common file layouts.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, evaluate_to_array};
use coldq_operators::cells::{CellColumns, CellTree, Extents, RouteToCells, ShiftRange};
use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringViewArray};
use datafusion::arrow::datatypes::{Int64Type, UInt32Type};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::collect;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::build_cell_tree;

const DAY: i64 = 1_000_000;
const NO_SHIFT: &[ShiftRange] = &[ShiftRange::NONE];

type Point = (u32, i64);

#[derive(Debug, Clone, Copy)]
enum Layout {
    Sorted,
    Arrival,
    Unsorted,
}

/// Key 500 has a tenth of the rows.
fn generate_points(seed: u64, layout: Layout, day_count: i64, rows_per_day: usize) -> Vec<Point> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut points = Vec::new();
    for day in 0..day_count {
        let mut generate_point = |_| {
            let key = if random.random_bool(0.1) { 500 } else { random.random_range(0..1000) };
            (key, day * DAY + random.random_range(0..DAY / 3))
        };
        let mut day_points: Vec<Point> = (0..rows_per_day).map(&mut generate_point).collect();
        match layout {
            Layout::Sorted => day_points.sort_unstable(),
            Layout::Arrival => {
                day_points.chunks_mut(rows_per_day / 4).for_each(|venue| venue.sort_by_key(|point| point.1))
            }
            Layout::Unsorted => {}
        }
        points.extend(day_points);
    }
    points
}

fn build_keys(keys: impl Iterator<Item = u32>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter_values(keys.map(|key| format!("{key:04}"))))
}

fn compute_extents(points: &[Point], group_size: usize) -> Extents {
    let groups = || points.chunks(group_size);
    let minimums = build_keys(groups().map(|group| group.iter().min().unwrap().0));
    let maximums = build_keys(groups().map(|group| group.iter().max().unwrap().0));
    Extents {
        key_bounds: Some((minimums, maximums)),
        time_bounds: groups().map(|group| group.iter().map(|point| point.1).minmax().into_option().unwrap()).collect(),
        row_counts: groups().map(|group| group.len() as f64).collect(),
        is_sorted_by_key: points[..points.len().min(100)].is_sorted(),
        continued_indices: Vec::new(),
    }
}

fn build_batch(points: &[Point]) -> RecordBatch {
    let times = Arc::new(Int64Array::from_iter_values(points.iter().map(|point| point.1)));
    let row_indices = Arc::new(Int64Array::from_iter_values(0..points.len() as i64));
    RecordBatch::try_from_iter([
        ("key", build_keys(points.iter().map(|point| point.0))),
        ("time", times),
        ("row", row_indices),
    ])
    .unwrap()
}

fn get_columns() -> CellColumns {
    CellColumns { key: Some(Arc::new(Column::new("key", 0))), time: Arc::new(Column::new("time", 1)) }
}

/// Returns the rows that each cell's predicate selects.
fn select_rows(tree: &CellTree, batch: &RecordBatch, shifts: &[ShiftRange]) -> Vec<Vec<usize>> {
    let select = |predicate: Expression| {
        evaluate_to_array(&predicate, batch).unwrap().as_boolean().values().set_indices().collect()
    };
    tree.build_predicates(&get_columns(), shifts, &batch.schema()).unwrap().into_iter().map(select).collect()
}

async fn route_rows(tree: &CellTree, batch: &RecordBatch, shifts: &[ShiftRange]) -> Vec<Vec<usize>> {
    let source = MemorySourceConfig::try_new_exec(&[vec![batch.clone()]], batch.schema(), None).unwrap();
    let router = RouteToCells { tree: Arc::new(tree.clone()), columns: get_columns(), shifts: shifts.to_vec() };
    let routed = collect(router.into_plan(vec![source]).unwrap(), Arc::default()).await.unwrap().remove(0);
    let mut cells = vec![Vec::new(); tree.get_cell_count() as usize];
    let row_indices = routed.column(2).as_primitive::<Int64Type>().values();
    for (&row_index, &cell_index) in row_indices.iter().zip(routed.column(3).as_primitive::<UInt32Type>().values()) {
        cells[cell_index as usize].push(row_index as usize);
    }
    cells
}

#[tokio::test]
async fn predicates_router_and_extent_assignment_agree_on_one_cell_for_each_row() {
    for seed in 0..150 {
        let mut random = StdRng::seed_from_u64(seed);
        let layout = [Layout::Sorted, Layout::Arrival, Layout::Unsorted][seed as usize % 3];
        let points = generate_points(seed, layout, random.random_range(1..4), 1000);
        let group_size = random.random_range(1..400);
        let mut extents = compute_extents(&points, group_size);
        if seed % 5 == 0 {
            extents.time_bounds[0] = (i64::MIN, i64::MAX);
        }
        extents.continued_indices =
            (0..extents.row_counts.len() - 1).filter(|_| seed % 4 == 0 && random.random_bool(0.1)).collect();
        let tree = build_cell_tree(&[&extents], random.random_range(1..70)).unwrap();
        let shifts = [ShiftRange::from_shift(random.random_range(-DAY..DAY) / 10)];

        let cells = select_rows(&tree, &build_batch(&points), &shifts);

        assert!(cells.concat().into_iter().sorted().eq(0..points.len()), "seed={seed}");
        assert_eq!(route_rows(&tree, &build_batch(&points), &shifts).await, cells, "seed={seed}");
        for (row_indices, extent_indices) in cells.iter().zip(tree.assign_extents(&extents, &shifts).unwrap()) {
            assert!(
                row_indices.iter().all(|row_index| extent_indices.contains(&(row_index / group_size))),
                "seed={seed}"
            );
        }
    }
}

#[tokio::test]
async fn a_range_of_shifts_reaches_every_cell_that_one_of_its_shifts_reaches() {
    for (seed, layout) in (0..20).zip([Layout::Sorted, Layout::Arrival].into_iter().cycle()) {
        let points = generate_points(seed, layout, 2, 1000);
        let (tree, batch) = (build_cell_tree(&[&compute_extents(&points, 30)], 50).unwrap(), build_batch(&points));
        let range = [ShiftRange { first: -20_000, last: 50_000 }];
        let (selected, routed) = (select_rows(&tree, &batch, &range), route_rows(&tree, &batch, &range).await);
        for shift in (-20_000..=50_000).step_by(10_000) {
            for (cell_index, rows) in
                select_rows(&tree, &batch, &[ShiftRange::from_shift(shift)]).into_iter().enumerate()
            {
                let is_reached = |row| selected[cell_index].contains(row) && routed[cell_index].contains(row);
                assert!(rows.iter().all(is_reached), "seed={seed}, shift={shift}");
            }
        }
    }
}

/// Returns the largest cell's rows over the mean, and the extents that cells open over the extents that exist.
fn measure_cells(layout: Layout, day_count: i64, cell_count: u32) -> (f64, f64) {
    let points = generate_points(1, layout, day_count, 100_000);
    let extents = compute_extents(&points, 500);
    let tree = build_cell_tree(&[&extents], cell_count).unwrap();
    let largest_count = select_rows(&tree, &build_batch(&points), NO_SHIFT).iter().map(Vec::len).max().unwrap();
    let opened_count = tree.assign_extents(&extents, NO_SHIFT).unwrap().concat().len();
    (
        largest_count as f64 * f64::from(cell_count) / points.len() as f64,
        opened_count as f64 / extents.row_counts.len() as f64,
    )
}

#[test]
fn cells_of_sorted_files_are_balanced_despite_a_frequent_key() {
    for (day_count, cell_count) in [(1, 40), (3, 7), (3, 100)] {
        let (imbalance, amplification) = measure_cells(Layout::Sorted, day_count, cell_count);
        assert!(
            imbalance < 1.25 && amplification < 1.3,
            "imbalance={imbalance}, amplification={amplification}, cell_count={cell_count}"
        );
    }
}

#[test]
fn cells_that_are_smaller_than_a_sorted_extent_have_ranges_of_keys() {
    let points = generate_points(1, Layout::Sorted, 1, 100_000);
    let tree = build_cell_tree(&[&compute_extents(&points, 5000)], 80).unwrap();
    let cells = select_rows(&tree, &build_batch(&points), NO_SHIFT);
    let spanned_row_count: usize = cells.iter().filter_map(|rows| Some(rows.last()? - rows.first()? + 1)).sum();
    let balanced_count = cells.iter().filter(|rows| (600..2500).contains(&rows.len())).count();
    assert!(
        spanned_row_count < 120_000 && balanced_count >= 60,
        "spanned_row_count={spanned_row_count}, balanced_count={balanced_count}"
    );
}

#[test]
fn cells_of_files_in_arrival_order_are_time_slices() {
    for (day_count, cell_count) in [(1, 20), (3, 7), (3, 50)] {
        let (imbalance, amplification) = measure_cells(Layout::Arrival, day_count, cell_count);
        assert!(
            imbalance < 1.1 && amplification < 1.5,
            "imbalance={imbalance}, amplification={amplification}, cell_count={cell_count}"
        );
    }
}
