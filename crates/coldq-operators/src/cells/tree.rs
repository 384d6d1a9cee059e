//! The binary space partition that defines the cells.

use std::ops::Range;

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::error::Result;
use serde::{Deserialize, Serialize};

/// True if values of `data_type` can be the time of a cell: signed integers in the SQL order.
pub fn is_cell_time_type(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Int32 | Int64 | Date32 | Time64(_) | Timestamp(..))
}

/// A row with time `t` stands for the times `t + first ..= t + last`. For routing, `i64::MIN` and `i64::MAX` are infinite.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShiftRange {
    pub first: i64,
    pub last: i64,
}

impl ShiftRange {
    pub const NONE: Self = Self { first: 0, last: 0 };

    pub fn from_shift(shift: i64) -> Self {
        Self { first: shift, last: shift }
    }
}

/// A key's position among sorted keys: `2 * i + 1` if it equals key `i`, and `2 * i` if it lies just before it.
pub type KeyPosition = u32;

/// A rectangle of the plane, with inclusive bounds.
#[derive(Debug, Clone, Copy)]
pub struct Region {
    pub keys: (KeyPosition, KeyPosition),
    pub times: (i64, i64),
}

/// Divides a region into the points below it and the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cut {
    Time(i64),
    /// Compares (key, time) lexicographically. The position is odd.
    Key(KeyPosition, i64),
}

impl Cut {
    pub fn is_above(self, key: KeyPosition, time: i64) -> bool {
        match self {
            Self::Time(cut_time) => time < cut_time,
            Self::Key(cut_key, cut_time) => (key, time) < (cut_key, cut_time),
        }
    }
}

/// The cuts in preorder, each with the number of cells below it. A subtree of `n` cells has `n - 1` nodes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Nodes(pub Vec<(Cut, u32)>);

impl Nodes {
    pub fn get_cell_count(&self) -> u32 {
        self.0.len() as u32 + 1
    }

    /// Appends the cells that `region` may meet, in ascending order.
    pub fn find_cells(&self, region: &Region, cell_indices: &mut Vec<u32>) {
        self.find_in_subtree(0, 0..self.get_cell_count(), region, cell_indices);
    }

    fn find_in_subtree(
        &self,
        mut node_index: usize,
        mut cells: Range<u32>,
        region: &Region,
        cell_indices: &mut Vec<u32>,
    ) {
        while cells.len() > 1 {
            let (cut, lower_count) = self.0[node_index];
            let middle = cells.start + lower_count;
            if cut.is_above(region.keys.1, region.times.1) {
                (node_index, cells) = (node_index + 1, cells.start..middle);
                continue;
            }
            if cut.is_above(region.keys.0, region.times.0) {
                self.find_in_subtree(node_index + 1, cells.start..middle, region, cell_indices);
            }
            (node_index, cells) = (node_index + lower_count as usize, middle..cells.end);
        }
        cell_indices.push(cells.start);
    }
}

fn prune_subtree(nodes: &[(Cut, u32)], max_cell_count: usize) -> Vec<(Cut, u32)> {
    let Some((&(cut, lower_count), descendants)) = nodes.split_first().filter(|_| nodes.len() >= max_cell_count) else {
        return Vec::new();
    };
    let subtrees: [_; 2] = descendants.split_at(lower_count as usize - 1).into();
    let [lower, upper] = subtrees.map(|nodes| prune_subtree(nodes, max_cell_count));
    [vec![(cut, lower.len() as u32 + 1)], lower, upper].concat()
}

/// Adjacent keys that cuts treat as one key, in Arrow's row format.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Vec<u8>,
    /// Inclusive. `None` if the range has one key.
    pub last: Option<Vec<u8>>,
}

impl KeyRange {
    pub fn get_last(&self) -> &[u8] {
        self.last.as_ref().unwrap_or(&self.first)
    }
}

/// Disjoint, and in ascending order.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SortedKeys(pub Vec<KeyRange>);

impl SortedKeys {
    pub fn get_position(&self, key: &[u8]) -> KeyPosition {
        let index = self.0.partition_point(|range| range.get_last() < key);
        2 * index as u32 + u32::from(self.0.get(index).is_some_and(|range| *range.first <= *key))
    }

    pub fn get_last_position(&self) -> KeyPosition {
        2 * self.0.len() as u32
    }
}

pub(super) fn create_key_converter(data_type: &DataType) -> Result<RowConverter> {
    Ok(RowConverter::new(vec![SortField::new(data_type.clone())])?)
}

pub fn convert_keys(keys: &ArrayRef) -> Result<Rows> {
    Ok(create_key_converter(keys.data_type())?.convert_columns(std::slice::from_ref(keys))?)
}

/// The bounds of groups of rows, such as Parquet row groups. Every field has one entry for each group.
#[derive(Debug, Clone)]
pub struct Extents {
    /// The minimums and maximums of the key, which are null where unknown.
    pub key_bounds: Option<(ArrayRef, ArrayRef)>,
    /// `i64::MIN` and `i64::MAX` where unknown.
    pub time_bounds: Vec<(i64, i64)>,
    pub row_counts: Vec<f64>,
    /// True if a reader can skip the pages of a group that are outside a range of keys.
    pub is_sorted_by_key: bool,
    /// The groups whose last rows and the next group's first rows are in the order of time, not of their keys. For the key
    /// `symbol || venue`, those are the rows of one symbol.
    pub continued_indices: Vec<usize>,
}

impl Extents {
    pub fn take_extents(&self, indices: &[usize]) -> Result<Self> {
        let index_array = UInt32Array::from_iter_values(indices.iter().map(|&index| index as u32));
        let take_bounds = |(minimums, maximums): &(ArrayRef, ArrayRef)| {
            Result::<_>::Ok((take(minimums, &index_array, None)?, take(maximums, &index_array, None)?))
        };
        Ok(Self {
            key_bounds: self.key_bounds.as_ref().map(take_bounds).transpose()?,
            time_bounds: indices.iter().map(|&index| self.time_bounds[index]).collect(),
            row_counts: indices.iter().map(|&index| self.row_counts[index]).collect(),
            is_sorted_by_key: self.is_sorted_by_key,
            continued_indices: Vec::new(),
        })
    }

    pub fn compute_regions(&self, keys: &SortedKeys) -> Result<Vec<Region>> {
        let compute_positions =
            |bounds: Option<&ArrayRef>, unknown_position: KeyPosition| -> Result<Vec<KeyPosition>> {
                let Some(bounds) = bounds else { return Ok(vec![unknown_position; self.time_bounds.len()]) };
                let rows = convert_keys(bounds)?;
                let get_position = |index| {
                    if bounds.is_null(index) { unknown_position } else { keys.get_position(rows.row(index).data()) }
                };
                Ok((0..bounds.len()).map(get_position).collect())
            };
        let minimums = compute_positions(self.key_bounds.as_ref().map(|bounds| &bounds.0), 0)?;
        let maximums = compute_positions(self.key_bounds.as_ref().map(|bounds| &bounds.1), keys.get_last_position())?;
        let key_bounds = minimums.into_iter().zip(maximums);
        Ok(key_bounds.zip(&self.time_bounds).map(|(keys, &times)| Region { keys, times }).collect())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CellTree {
    pub nodes: Nodes,
    pub keys: SortedKeys,
}

impl CellTree {
    pub fn get_cell_count(&self) -> u32 {
        self.nodes.get_cell_count()
    }

    fn count_cells_at(&self, position: KeyPosition) -> usize {
        let mut cell_indices = Vec::new();
        self.nodes.find_cells(&Region { keys: (position, position), times: (i64::MIN, i64::MAX) }, &mut cell_indices);
        cell_indices.len()
    }

    /// Returns the mean number of cells that the rows of one key can be in.
    pub fn count_cells_per_key(&self) -> f64 {
        let counts = (0..=self.keys.get_last_position()).step_by(2).map(|position| self.count_cells_at(position));
        counts.sum::<usize>() as f64 / (self.keys.0.len() + 1) as f64
    }

    /// Returns the greatest such number, which is that of the most frequent key.
    pub fn count_max_cells_per_key(&self) -> f64 {
        (0..=self.keys.get_last_position()).map(|position| self.count_cells_at(position)).fold(1, usize::max) as f64
    }

    /// Returns the tree in which every subtree of at most `max_cell_count` cells is one cell.
    pub fn merge_subtrees(&self, max_cell_count: u32) -> Self {
        let nodes = Nodes(prune_subtree(&self.nodes.0, max_cell_count as usize));
        Self { nodes, keys: self.keys.clone() }
    }

    /// Returns, for each cell, the extents that may have a row with a shifted time in it.
    pub fn assign_extents(&self, extents: &Extents, shifts: &[ShiftRange]) -> Result<Vec<Vec<usize>>> {
        let mut assignments = vec![Vec::new(); self.get_cell_count() as usize];
        let mut cell_indices = Vec::new();
        for (extent_index, region) in extents.compute_regions(&self.keys)?.into_iter().enumerate() {
            self.find_shifted_cells(&region, shifts, &mut cell_indices);
            for &cell_index in &cell_indices {
                assignments[cell_index as usize].push(extent_index);
            }
        }
        Ok(assignments)
    }

    /// Sets `cell_indices` to the distinct cells that `region` may meet under any of `shifts`.
    pub(super) fn find_shifted_cells(&self, region: &Region, shifts: &[ShiftRange], cell_indices: &mut Vec<u32>) {
        let add_shift =
            |time: i64, shift| if matches!(shift, i64::MIN | i64::MAX) { shift } else { time.saturating_add(shift) };
        cell_indices.clear();
        for shift in shifts {
            let times = (add_shift(region.times.0, shift.first), add_shift(region.times.1, shift.last));
            self.nodes.find_cells(&Region { times, ..*region }, cell_indices);
        }
        if shifts.len() > 1 {
            cell_indices.sort_unstable();
            cell_indices.dedup();
        }
    }
}
