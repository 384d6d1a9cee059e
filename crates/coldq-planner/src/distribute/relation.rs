//! A relation that is spread over tasks.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::cells::{CellColumns, RouteToCells, ShiftRange};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::union::UnionExec;

use crate::columns::get_column_index;
use crate::cost::estimate_row_bytes;
use crate::distribute::partitioning::{CellPlacement, Partitioning, SortColumn};
use crate::time_bounds::split_shift;

/// A plan that `task_count` tasks run, each on its own rows. It becomes a stage when something consumes it.
#[derive(Debug, Clone)]
pub(crate) struct Fragment {
    pub plan: Plan,
    pub task_count: u32,
    /// Estimated, summed over all tasks, like the next two fields.
    pub row_count: f64,
    /// The size of the rows in memory.
    pub byte_count: f64,
    /// The high estimate of the rows, divided by the expected one.
    pub growth_factor: f64,
    /// The time to produce the rows.
    pub work_seconds: f64,
    pub partitioning: Partitioning,
    /// Unless empty, every row of a task strictly precedes those of the later tasks by these columns. `plan` declares the
    /// order within a task.
    pub order: Vec<SortColumn>,
    /// Set if each value of a column is in few tasks. Only estimates may rely on it.
    pub clustering: Option<Clustering>,
    /// True if running the plan on parts of a task's scanned rows, and concatenating the outputs, is a valid attempt.
    pub is_splittable: bool,
    /// Set once the fragment has a side output, which fixes the stage that runs it.
    pub stage_index: Option<u32>,
    /// True if the plan reads state that the main plan of the same stage leaves behind.
    pub is_side_output: bool,
}

/// The rows consist of `run_count` runs that ascend by a column, and each task has a contiguous part of them.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clustering {
    pub column_index: usize,
    pub run_count: usize,
}

impl Clustering {
    pub fn map_column(self, source_columns: &[Option<usize>]) -> Option<Self> {
        let column_index = source_columns.iter().position(|&index| index == Some(self.column_index))?;
        Some(Self { column_index, ..self })
    }
}

impl Fragment {
    /// Creates an unsplittable fragment with no known partitioning.
    pub fn new(plan: Plan, task_count: u32, row_count: f64) -> Self {
        Self {
            byte_count: row_count * estimate_row_bytes(&plan.schema()),
            plan,
            task_count,
            row_count,
            growth_factor: 1.0,
            work_seconds: 0.0,
            partitioning: Partitioning::Unknown,
            order: Vec::new(),
            clustering: None,
            is_splittable: false,
            stage_index: None,
            is_side_output: false,
        }
    }

    /// Replaces the plan by `plan`, which consumes it, keeps `row_fraction` of its rows and takes `seconds_per_row` for
    /// each. `source_columns` has, for each leading output column, the input column that it copies.
    pub fn extend(self, plan: Plan, row_fraction: f64, seconds_per_row: f64, source_columns: &[Option<usize>]) -> Self {
        let row_count = self.row_count * row_fraction;
        let map_column = |&(column, options): &SortColumn| {
            Some((source_columns.iter().position(|&source| source == Some(column))?, options))
        };
        Self {
            byte_count: row_count * estimate_row_bytes(&plan.schema()),
            plan,
            row_count,
            work_seconds: self.work_seconds + self.row_count * seconds_per_row,
            partitioning: self.partitioning.map_columns(source_columns),
            order: self.order.iter().map(map_column).collect::<Option<_>>().unwrap_or_default(),
            clustering: self.clustering.and_then(|clustering| clustering.map_column(source_columns)),
            ..self
        }
    }

    /// Adds to each task the rows of the same task of `other`, which has the same partitioning and no stage.
    pub fn append_rows(self, other: Self) -> Result<Self> {
        Ok(Self {
            plan: Arc::new(CoalescePartitionsExec::new(UnionExec::try_new(vec![other.plan, self.plan])?)),
            row_count: other.row_count + self.row_count,
            byte_count: other.byte_count + self.byte_count,
            work_seconds: other.work_seconds + self.work_seconds,
            ..self
        })
    }

    /// Records that the rows are in the cells of `placement`, if there is one.
    pub fn declare_cells(&mut self, placement: Option<CellPlacement>) {
        if let Some(placement) = placement {
            (self.order, self.partitioning) = (placement.find_order(), Partitioning::Cells(placement));
        }
    }

    /// Returns the cells of the rows, if they are cut by `time` and by at most one of `keys`.
    pub fn find_cells(&self, keys: &[Expression], time: &Expression) -> Option<RouteToCells> {
        let cells = self.partitioning.get_cells()?;
        let key = match cells.key_column {
            Some(column) => Some(keys.iter().find(|key| get_column_index(key) == Some(column)).cloned()?),
            None => None,
        };
        let (base_time, own_shift) = split_shift(time, &self.plan.schema());
        cells.time_columns.contains(&get_column_index(&base_time)?).then(|| RouteToCells {
            tree: Arc::clone(&cells.tree),
            columns: CellColumns { key, time: Arc::clone(time) },
            shifts: vec![ShiftRange::from_shift(cells.shift - own_shift)],
        })
    }

    /// Like [`Self::extend`], for a plan that keeps every column at its index.
    pub fn extend_in_place(self, plan: Plan, row_fraction: f64, seconds_per_row: f64) -> Self {
        let source_columns: Vec<_> = (0..self.plan.schema().fields().len()).map(Some).collect();
        self.extend(plan, row_fraction, seconds_per_row, &source_columns)
    }
}

/// The union of the rows of one or more fragments with equal column types.
#[derive(Debug, Clone)]
pub(crate) struct Relation {
    pub fragments: Vec<Fragment>,
}

impl From<Fragment> for Relation {
    fn from(fragment: Fragment) -> Self {
        Self { fragments: vec![fragment] }
    }
}

impl Relation {
    pub fn get_schema(&self) -> SchemaRef {
        self.fragments[0].plan.schema()
    }

    pub fn get_task_count(&self) -> u32 {
        self.fragments.iter().map(|fragment| fragment.task_count).sum()
    }

    pub fn get_row_count(&self) -> f64 {
        self.fragments.iter().map(|fragment| fragment.row_count).sum()
    }

    pub fn get_high_row_count(&self) -> f64 {
        self.fragments.iter().map(|fragment| fragment.row_count * fragment.growth_factor).sum()
    }

    pub fn get_byte_count(&self) -> f64 {
        self.fragments.iter().map(|fragment| fragment.byte_count).sum()
    }

    pub fn is_single_task(&self) -> bool {
        self.get_task_count() == 1
    }

    /// Returns the fragment if there is exactly one.
    pub fn get_only_fragment(&self) -> Option<&Fragment> {
        (self.fragments.len() == 1).then(|| &self.fragments[0])
    }

    /// Returns true if rows that agree on all of `column_indices` are known to be in one task.
    pub fn is_partitioned_by(&self, column_indices: &[usize]) -> bool {
        let has_column = |index: &usize| column_indices.contains(index);
        self.get_only_fragment().is_some_and(|fragment| match &fragment.partitioning {
            _ if fragment.task_count == 1 => true,
            Partitioning::Hash(keys) => keys.iter().all(|key_columns| key_columns.iter().any(has_column)),
            Partitioning::Cells(cells) => {
                cells.key_column.iter().all(has_column) && cells.time_columns.iter().any(has_column)
            }
            Partitioning::Unknown => !fragment.order.is_empty() && fragment.order.iter().all(|key| has_column(&key.0)),
        })
    }

    /// Returns true if sorting each task by `ordering` sorts the concatenation of the tasks.
    pub fn are_tasks_ordered_by(&self, ordering: &[PhysicalSortExpr]) -> bool {
        self.get_only_fragment()
            .is_some_and(|rows| !rows.order.is_empty() && list_sort_columns(ordering).starts_with(&rows.order))
    }

    pub fn map_fragments(self, map_fragment: impl FnMut(Fragment) -> Result<Fragment>) -> Result<Self> {
        Ok(Self { fragments: self.fragments.into_iter().map(map_fragment).collect::<Result<_>>()? })
    }
}

/// Returns the leading keys of `ordering` that are columns.
pub(crate) fn list_sort_columns(ordering: &[PhysicalSortExpr]) -> Vec<SortColumn> {
    ordering.iter().map_while(|key| Some((get_column_index(&key.expr)?, key.options))).collect()
}
