//! Which task of a fragment has each row, and how the tasks are ordered. Results depend on both: an operator that trusts
//! them skips an exchange.

use std::sync::Arc;

use coldq_fragment::Plan;
use coldq_operators::cells::{CellTree, Cut};
use datafusion::arrow::compute::SortOptions;

/// A column's index and its direction.
pub type SortColumn = (usize, SortOptions);

/// Returns a plan with the rows of its first argument. Tests use it to verify the declared properties on those rows.
pub type FragmentInspector = fn(Plan, &Partitioning, &[SortColumn]) -> Plan;

#[derive(Debug, Clone)]
pub enum Partitioning {
    Unknown,
    /// A row is in the task that hash partitioning on these keys selects. Each key lists the columns that hold its value.
    Hash(Vec<Vec<usize>>),
    /// Task `i` has cell `i`. No row of the fragment's whole relation has a null key or time.
    Cells(CellPlacement),
}

#[derive(Debug, Clone)]
pub struct CellPlacement {
    pub tree: Arc<CellTree>,
    pub key_column: Option<usize>,
    /// A row's time is each of these columns plus `shift`. There is at least one, and their types may differ.
    pub time_columns: Vec<usize>,
    pub shift: i64,
}

impl CellPlacement {
    /// Like [`Partitioning::map_columns`].
    pub(crate) fn map_columns(&self, source_columns: &[Option<usize>]) -> Option<Self> {
        let key_column = match self.key_column {
            Some(column) => Some(*list_copies(&[column], source_columns).first()?),
            None => None,
        };
        let time_columns = list_copies(&self.time_columns, source_columns);
        (!time_columns.is_empty()).then(|| Self { key_column, time_columns, ..self.clone() })
    }

    /// Cells ascend if all their cuts are of one kind, and none divides several keys by time.
    pub(crate) fn find_order(&self) -> Vec<SortColumn> {
        let cuts = &self.tree.nodes.0;
        let columns = match cuts.iter().filter(|(cut, _)| matches!(cut, Cut::Key(..))).count() {
            0 => vec![self.time_columns[0]],
            count if count == cuts.len() && self.tree.keys.0.iter().all(|range| range.last.is_none()) => {
                self.key_column.into_iter().chain([self.time_columns[0]]).collect()
            }
            _ => Vec::new(),
        };
        columns.into_iter().map(|column| (column, SortOptions::new(false, false))).collect()
    }
}

impl Partitioning {
    /// The result is unknown unless there is a key, and each key has a column.
    pub(crate) fn from_hash_columns(keys: Vec<Vec<usize>>) -> Self {
        if keys.is_empty() || keys.iter().any(Vec::is_empty) { Self::Unknown } else { Self::Hash(keys) }
    }

    /// Empty unless the rows are partitioned by hash.
    pub(crate) fn get_hash_columns(&self) -> &[Vec<usize>] {
        if let Self::Hash(keys) = self { keys } else { &[] }
    }

    pub(crate) fn get_cells(&self) -> Option<&CellPlacement> {
        if let Self::Cells(cells) = self { Some(cells) } else { None }
    }

    /// Renumbers the columns for a node whose output column `i` copies `source_columns[i]`.
    pub(crate) fn map_columns(&self, source_columns: &[Option<usize>]) -> Self {
        match self {
            Self::Unknown => Self::Unknown,
            Self::Hash(keys) => {
                Self::from_hash_columns(keys.iter().map(|columns| list_copies(columns, source_columns)).collect())
            }
            Self::Cells(cells) => cells.map_columns(source_columns).map_or(Self::Unknown, Self::Cells),
        }
    }
}

/// Returns the output columns that copy one of the input's `columns`.
pub(crate) fn list_copies(columns: &[usize], source_columns: &[Option<usize>]) -> Vec<usize> {
    let is_copy = |&index: &usize| source_columns[index].is_some_and(|source| columns.contains(&source));
    (0..source_columns.len()).filter(is_copy).collect()
}
