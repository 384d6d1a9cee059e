//! Chooses cells of equal size that cut few row groups, from the row groups' bounds alone.
//!
//! Each step cuts a region near its middle, by time or by (key, time), whichever costs less. Files that are sorted by
//! key within days get cuts between days, then between keys, then inside frequent keys. Files in arrival order get
//! time slices.

use std::collections::HashSet;

use coldq_operators::cells::{
    CellTree, Cut, Extents, KeyPosition, KeyRange, Nodes, Region, SUBCELL_COUNT, SortedKeys, convert_keys,
};
use datafusion::arrow::array::Array;
use datafusion::error::Result;
use itertools::Itertools;

use super::interpolation::interpolate_keys;

/// The assumed share of each of the two outer keys of an extent that has several keys.
const OUTER_KEY_SHARE: f64 = 0.2;
/// The same in an extent that is sorted by key, if the key fills another extent and if it does not.
const FREQUENT_OUTER_KEY_SHARE: f64 = 0.45;
const RARE_OUTER_KEY_SHARE: f64 = 0.07;
/// The least share of a region that a cut between keys leaves on each side. It exceeds [`OUTER_KEY_SHARE`], so that
/// the assumed rows of an outer key cannot make a cut through files in arrival order look balanced.
const MINIMUM_KEY_CUT_SHARE: f64 = 0.25;
/// The least fraction of a cell's rows that any cut leaves on each side. A cut with an empty side would cost nothing.
const MINIMUM_CELL_FILL: f64 = 0.5;
const BISECTION_STEP_COUNT: usize = 20;
/// An extent that is sorted by key gets this many possible cuts for each cell that it fills.
const KEYS_PER_CELL: f64 = 20.0;
const MAX_INTERPOLATED_KEY_COUNT: u32 = 128;
/// A cut by time through rows that are sorted by key makes both sides decode every page, not one.
const DECODING_COST_FACTOR: f64 = 3.0;
/// The two sides of a cut with more cells than this are divided by different threads.
const MAX_SERIAL_CELL_COUNT: u32 = 64;
/// Routing shifts an infinite time like any other, although its value stays. With no cut beyond this, it stays in its cell.
const MAX_CUT_TIME: u64 = 1 << 62;

/// Part of an extent, with its rows assumed to be uniform in its region.
#[derive(Debug, Clone, Copy)]
struct Block {
    extent_index: usize,
    region: Region,
    weight: f64,
    is_sorted_by_key: bool,
}

impl Block {
    fn compute_share_below(&self, cut: Cut) -> f64 {
        let Region { keys, times } = self.region;
        let compute_share = |first: i64, last: i64, bound: i64| match bound {
            _ if bound <= first => 0.0,
            _ if bound > last => 1.0,
            _ => bound.abs_diff(first) as f64 / (last.abs_diff(first) as f64 + 1.0),
        };
        match cut {
            Cut::Time(time) => compute_share(times.0, times.1, time),
            Cut::Key(key, time) if keys == (key, key) => compute_share(times.0, times.1, time),
            Cut::Key(key, _) => compute_share(keys.0.into(), keys.1.into(), key.into()),
        }
    }

    fn divide_at(&self, cut: Cut) -> [Option<Self>; 2] {
        let share = self.compute_share_below(cut);
        if share == 0.0 || share == 1.0 {
            return [(share == 1.0).then_some(*self), (share == 0.0).then_some(*self)];
        }
        let (mut lower, mut upper) = (self.region, self.region);
        match cut {
            Cut::Key(key, _) if self.region.keys != (key, key) => (lower.keys.1, upper.keys.0) = (key - 1, key),
            Cut::Time(time) | Cut::Key(_, time) => (lower.times.1, upper.times.0) = (time - 1, time),
        }
        [(lower, share), (upper, 1.0 - share)]
            .map(|(region, share)| Some(Self { region, weight: self.weight * share, ..*self }))
    }
}

/// Returns `cell_count` cells that hold about equal shares of the rows of `inputs`, whose keys have one type.
pub fn build_cell_tree(inputs: &[&Extents], cell_count: u32) -> Result<CellTree> {
    let (blocks, keys) = create_blocks(inputs, cell_count)?;
    Ok(Divider { keys: &keys, allows_time_cuts: true }.build_tree(blocks, cell_count))
}

/// Like [`build_cell_tree`], but if possible the cells ascend by key and then by time.
pub fn build_ordered_cells(input: &Extents, cell_count: u32) -> Result<CellTree> {
    let (blocks, keys) = create_blocks(&[input], cell_count)?;
    Ok(Divider { keys: &keys, allows_time_cuts: keys.0.is_empty() }.build_tree(blocks, cell_count))
}

/// Like [`build_cell_tree`], but also returns the subcells of each cell.
pub fn build_subdivided_cells(inputs: &[&Extents], cell_count: u32) -> Result<(CellTree, Vec<CellTree>)> {
    let (blocks, keys) = create_blocks(inputs, cell_count)?;
    let divider = Divider { keys: &keys, allows_time_cuts: true };
    let (nodes, subtrees) =
        divider.divide_blocks(blocks, cell_count, &|blocks| divider.build_tree(blocks, SUBCELL_COUNT));
    Ok((remove_unused_keys(nodes, &keys), subtrees))
}

/// True if most of the rows of `input` are in extents that all span one key, as in arrival order.
fn has_interleaved_keys(input: &Extents, keys: &SortedKeys) -> Result<bool> {
    let regions = input.compute_regions(keys)?;
    let Some(middle_key) = regions.iter().map(|region| region.keys.0).sorted_unstable().nth(regions.len() * 9 / 10)
    else {
        return Ok(true);
    };
    let spanning = std::iter::zip(&regions, &input.row_counts)
        .filter(|(region, _)| (region.keys.0..region.keys.1).contains(&middle_key));
    Ok(!input.is_sorted_by_key
        && spanning.map(|(_, row_count)| row_count).sum::<f64>() > 0.8 * input.row_counts.iter().sum::<f64>())
}

/// Returns the blocks of `inputs`, and the keys at which they may be cut.
fn create_blocks(inputs: &[&Extents], cell_count: u32) -> Result<(Vec<Block>, SortedKeys)> {
    let cell_row_count = inputs.iter().flat_map(|input| &input.row_counts).sum::<f64>() / f64::from(cell_count);
    let mut key_rows = Vec::new();
    for input in inputs {
        let Some((minimums, maximums)) = &input.key_bounds else { continue };
        let count_parts =
            |row_count: &f64| ((KEYS_PER_CELL * row_count / cell_row_count) as u32).min(MAX_INTERPOLATED_KEY_COUNT);
        let part_counts = input.row_counts.iter().filter(|_| input.is_sorted_by_key).map(count_parts).collect_vec();
        for keys in [minimums, maximums, &interpolate_keys(minimums, maximums, &part_counts)?] {
            let rows = convert_keys(keys)?;
            key_rows.extend(
                (0..keys.len())
                    .filter(|&index| keys.is_valid(index))
                    .map(|index| KeyRange { first: rows.row(index).data().to_vec(), last: None }),
            );
        }
        if !input.continued_indices.is_empty() {
            let (first_keys, last_keys) = (convert_keys(minimums)?, convert_keys(maximums)?);
            for &index in input.continued_indices.iter().filter(|&&index| minimums.is_valid(index + 1)) {
                let (first, last) = (first_keys.row(index + 1), last_keys.row(index));
                key_rows.push(KeyRange {
                    first: first.data().to_vec(),
                    last: (last > first).then(|| last.data().to_vec()),
                });
            }
        }
    }
    let merge_ranges = |left: KeyRange, right: KeyRange| match left.get_last() {
        last if *last < *right.first => Err((left, right)),
        last if last < right.get_last() => Ok(KeyRange { last: right.last, ..left }),
        _ => Ok(left),
    };
    key_rows.sort_unstable_by(|left, right| left.first.cmp(&right.first));
    let mut keys = SortedKeys(key_rows.into_iter().coalesce(merge_ranges).collect());
    if inputs
        .iter()
        .map(|input| has_interleaved_keys(input, &keys))
        .process_results(|mut results| results.all(|is_interleaved| is_interleaved))?
    {
        keys.0.clear();
    }

    let known_times = inputs.iter().flat_map(|input| &input.time_bounds).flat_map(|&(first, last)| [first, last]);
    let known_times = known_times.filter(|time| time.unsigned_abs() < MAX_CUT_TIME);
    let (first_time, last_time) = known_times.minmax().into_option().unwrap_or((0, 0));
    let mut blocks = Vec::new();
    for input in inputs {
        let regions = input.compute_regions(&keys)?;
        let frequent_keys: HashSet<KeyPosition> =
            regions.iter().filter(|region| region.keys.0 == region.keys.1).map(|region| region.keys.0).collect();
        let get_outer_share = |key: KeyPosition| match input.is_sorted_by_key {
            true if frequent_keys.contains(&key) => FREQUENT_OUTER_KEY_SHARE,
            true => RARE_OUTER_KEY_SHARE,
            false => OUTER_KEY_SHARE,
        };
        for (region, &row_count) in regions.into_iter().zip(&input.row_counts) {
            let (Region { keys: (first_key, last_key), times }, extent_index) = (region, blocks.len());
            let times = (times.0.clamp(first_time, last_time), times.1.clamp(first_time, last_time));
            let create_block = |keys, share: f64| Block {
                extent_index,
                region: Region { keys, times },
                weight: row_count * share,
                is_sorted_by_key: input.is_sorted_by_key,
            };
            if first_key + 2 > last_key {
                blocks.push(create_block((first_key, last_key.max(first_key)), 1.0));
            } else {
                let (first_share, last_share) = (get_outer_share(first_key), get_outer_share(last_key));
                blocks.push(create_block((first_key, first_key), first_share));
                blocks.push(create_block((first_key + 1, last_key - 1), 1.0 - first_share - last_share));
                blocks.push(create_block((last_key, last_key), last_share));
            }
        }
    }
    blocks.retain(|block| block.weight > 0.0);
    Ok((blocks, keys))
}

struct Divider<'a> {
    keys: &'a SortedKeys,
    allows_time_cuts: bool,
}

impl Divider<'_> {
    fn build_tree(&self, blocks: Vec<Block>, cell_count: u32) -> CellTree {
        remove_unused_keys(self.divide_blocks(blocks, cell_count, &drop).0, self.keys)
    }

    /// Returns the cuts that divide `blocks` into `cell_count` cells, and the result of `finish_cell` for each cell's blocks.
    fn divide_blocks<T: Send>(
        &self,
        blocks: Vec<Block>,
        cell_count: u32,
        finish_cell: &(dyn Fn(Vec<Block>) -> T + Sync),
    ) -> (Nodes, Vec<T>) {
        if cell_count <= 1 {
            return (Nodes::default(), vec![finish_cell(blocks)]);
        }
        let (cut, lower_count) = self.choose_cut(&blocks, cell_count);
        let (mut lower_blocks, mut upper_blocks) = (Vec::new(), Vec::new());
        for [lower, upper] in blocks.into_iter().map(|block| block.divide_at(cut)) {
            lower_blocks.extend(lower);
            upper_blocks.extend(upper);
        }
        let divide_lower = || self.divide_blocks(lower_blocks, lower_count, finish_cell);
        let divide_upper = || self.divide_blocks(upper_blocks, cell_count - lower_count, finish_cell);
        let ((lower_nodes, mut results), (upper_nodes, upper_results)) = match cell_count > MAX_SERIAL_CELL_COUNT {
            true => std::thread::scope(|scope| {
                let upper = scope.spawn(divide_upper);
                (divide_lower(), upper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            }),
            false => (divide_lower(), divide_upper()),
        };
        results.extend(upper_results);
        (Nodes([vec![(cut, lower_count)], lower_nodes.0, upper_nodes.0].concat()), results)
    }

    /// Returns the cheapest of a few cuts, and the number of cells below it.
    fn choose_cut(&self, blocks: &[Block], cell_count: u32) -> (Cut, u32) {
        let total_weight: f64 = blocks.iter().map(|block| block.weight).sum();
        let target_weight = total_weight * f64::from(cell_count / 2) / f64::from(cell_count);
        let mut best = (f64::INFINITY, Cut::Time(0), cell_count / 2);
        let time_cuts =
            [Some(bisect_time(blocks, target_weight, Cut::Time)), find_time_gap(blocks, target_weight).map(Cut::Time)];
        let time_cuts = time_cuts.into_iter().flatten().filter(|_| self.allows_time_cuts);
        let is_sorted_by_key = blocks.iter().all(|block| block.is_sorted_by_key);
        for cut in time_cuts.chain(list_key_cuts(blocks, target_weight, self.keys.0.len())) {
            let lower_weight = compute_weight_below(blocks, cut);
            let lower_share = lower_weight / total_weight;
            let lower_count = ((lower_share * f64::from(cell_count)).round() as u32).clamp(1, cell_count - 1);
            let largest_cell_share =
                (lower_share / f64::from(lower_count)).max((1.0 - lower_share) / f64::from(cell_count - lower_count));
            // An imbalance delays the whole stage, whatever the number of cells that it affects.
            let excess_weight = (largest_cell_share - 1.0 / f64::from(cell_count)) * total_weight;
            let cost = compute_cut_weight(blocks, cut) + 2.0 * excess_weight;
            let min_share = match is_sorted_by_key || matches!(cut, Cut::Time(_)) {
                true => MINIMUM_CELL_FILL / f64::from(cell_count),
                false => MINIMUM_KEY_CUT_SHARE,
            };
            if lower_share.min(1.0 - lower_share) >= min_share && cost < best.0 * 0.999 {
                best = (cost, cut, lower_count);
            }
        }
        (best.1, best.2)
    }
}

fn compute_weight_below(blocks: &[Block], cut: Cut) -> f64 {
    blocks.iter().map(|block| block.weight * block.compute_share_below(cut)).sum()
}

/// Returns the weight of the extents that have rows on both sides of `cut`, and so are opened twice.
fn compute_cut_weight(blocks: &[Block], cut: Cut) -> f64 {
    let compute_extent_cost = |extent: &[Block]| {
        let is_cut = extent.iter().any(|block| block.compute_share_below(cut) > 0.0)
            && extent.iter().any(|block| block.compute_share_below(cut) < 1.0);
        let has_several_keys = extent[0].region.keys.0 < extent[extent.len() - 1].region.keys.1;
        let is_decoded_twice = matches!(cut, Cut::Time(_)) && extent[0].is_sorted_by_key && has_several_keys;
        let factor = if is_decoded_twice { DECODING_COST_FACTOR } else { 1.0 };
        if is_cut { factor * extent.iter().map(|block| block.weight).sum::<f64>() } else { 0.0 }
    };
    blocks.chunk_by(|left, right| left.extent_index == right.extent_index).map(compute_extent_cost).sum()
}

/// Returns the cut `create_cut(time)` that has about `target_weight` below it.
fn bisect_time(blocks: &[Block], target_weight: f64, create_cut: impl Fn(i64) -> Cut) -> Cut {
    let times = blocks.iter().flat_map(|block| [block.region.times.0, block.region.times.1]);
    let (mut first, mut last) = times.minmax().into_option().unwrap_or((0, 0));
    // A block that is wholly on one side of the remaining range is not visited again.
    let (mut open_blocks, mut missing_weight) = (blocks.to_vec(), target_weight);
    for _ in 0..BISECTION_STEP_COUNT {
        let middle = first.midpoint(last);
        if compute_weight_below(&open_blocks, create_cut(middle)) < missing_weight {
            first = middle;
            let passed_blocks = open_blocks.extract_if(.., |block| block.region.times.1 < first);
            missing_weight -= passed_blocks.map(|block| block.weight).sum::<f64>();
        } else {
            last = middle;
            open_blocks.retain(|block| block.region.times.0 < last);
        }
    }
    create_cut(last)
}

/// Returns the time that divides no block and whose weight below is nearest to `target_weight`.
fn find_time_gap(blocks: &[Block], target_weight: f64) -> Option<i64> {
    let (mut weight, mut last_time) = (0.0, None);
    let mut gaps = Vec::new();
    for block in blocks.iter().sorted_unstable_by_key(|block| block.region.times.0) {
        if last_time.is_some_and(|last_time| last_time < block.region.times.0) {
            gaps.push(((weight - target_weight).abs(), block.region.times.0));
        }
        weight += block.weight;
        last_time = last_time.max(Some(block.region.times.1));
    }
    gaps.into_iter().min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, time)| time)
}

/// Returns the cuts before, inside and after the key at which `target_weight` is reached.
fn list_key_cuts(blocks: &[Block], target_weight: f64, key_count: usize) -> Vec<Cut> {
    let cut_before = |key_index: usize| Cut::Key(2 * key_index as u32 + 1, i64::MIN);
    let (mut first, mut end) = (0, key_count);
    while first < end {
        let middle = first.midpoint(end);
        if compute_weight_below(blocks, cut_before(middle)) <= target_weight {
            first = middle + 1;
        } else {
            end = middle;
        }
    }
    let mut cuts = Vec::from_iter((first < key_count).then(|| cut_before(first)));
    if let Some(key_index) = first.checked_sub(1) {
        let key = 2 * key_index as u32 + 1;
        let key_blocks: Vec<Block> = blocks.iter().copied().filter(|block| block.region.keys == (key, key)).collect();
        let missing_weight = target_weight - compute_weight_below(blocks, cut_before(key_index));
        cuts.push(cut_before(key_index));
        cuts.extend(
            (!key_blocks.is_empty()).then(|| bisect_time(&key_blocks, missing_weight, |time| Cut::Key(key, time))),
        );
        cuts.extend(find_time_gap(&key_blocks, missing_weight).map(|time| Cut::Key(key, time)));
    }
    cuts
}

fn remove_unused_keys(mut nodes: Nodes, keys: &SortedKeys) -> CellTree {
    let get_key = |(cut, _): &(Cut, u32)| if let Cut::Key(position, _) = *cut { Some(position) } else { None };
    let used_positions: Vec<KeyPosition> = nodes.0.iter().filter_map(get_key).sorted_unstable().dedup().collect();
    for (cut, _) in &mut nodes.0 {
        if let Cut::Key(position, _) = cut {
            *position = 2 * used_positions.partition_point(|used| used < position) as u32 + 1;
        }
    }
    CellTree {
        nodes,
        keys: SortedKeys(used_positions.iter().map(|&position| keys.0[position as usize / 2].clone()).collect()),
    }
}
