//! Which task of a fragment has each row. Results depend on it: an operator that trusts it skips an exchange.

use std::sync::Arc;

use coldq_fragment::Plan;
use coldq_operators::cells::CellTree;

/// Returns a plan with the rows of its first argument. Tests use it to verify the declared partitioning on those rows.
pub type FragmentInspector = fn(Plan, &Partitioning) -> Plan;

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
    /// A row's time is this column plus `shift`.
    pub time_column: usize,
    pub shift: i64,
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

    /// Renumbers the columns for a node whose output column `i` copies `source_columns[i]`.
    pub(crate) fn map_columns(&self, source_columns: &[Option<usize>]) -> Self {
        let find_copy = |column: usize| source_columns.iter().position(|&source| source == Some(column));
        match self {
            Self::Unknown => Self::Unknown,
            Self::Hash(keys) => {
                Self::from_hash_columns(keys.iter().map(|columns| list_copies(columns, source_columns)).collect())
            }
            Self::Cells(cells) => match (cells.key_column.map(find_copy), find_copy(cells.time_column)) {
                (Some(None), _) | (_, None) => Self::Unknown,
                (key_column, Some(time_column)) => {
                    Self::Cells(CellPlacement { key_column: key_column.flatten(), time_column, ..cells.clone() })
                }
            },
        }
    }
}

/// Returns the output columns that copy one of the input's `columns`.
pub(crate) fn list_copies(columns: &[usize], source_columns: &[Option<usize>]) -> Vec<usize> {
    let is_copy = |&index: &usize| source_columns[index].is_some_and(|source| columns.contains(&source));
    (0..source_columns.len()).filter(is_copy).collect()
}
