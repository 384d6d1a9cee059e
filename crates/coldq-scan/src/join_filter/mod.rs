//! Restricts a scan to the keys and times that the other input of a join turns out to have.
//!
//! The planner marks the scan with a [`JoinFilter`]. At run time [`SummarizeDomain`] reduces the other input to keys and
//! time ranges, [`ListSplits`] emits a row for each split that may have one of them, and [`ScanListedSplits`] reads those.
//!
//! Invariant: whether a row passes depends only on its key and time, and not on its split or page. An aggregate or a
//! window between the scan and the join therefore sees each of its groups whole or not at all.

pub(crate) mod domain;
mod splits;
mod summary;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema};
use coldq_fragment::{Expression, evaluate_to_array};
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;

pub use self::domain::merge_ranges;
use self::domain::{Bounds, JoinDomain};
pub use self::splits::{ListSplits, ScanListedSplits};
pub use self::summary::{KeyTimes, SearchWindow, SelectUncoveredRows, SummarizeDomain, TimeBound};
use crate::pruning::Evaluator;

/// A conjunct of a scan. It passes every row until a worker gives it a domain.
#[derive(Debug, Clone)]
pub struct JoinFilter {
    /// Identifies the domain within the query.
    pub id: usize,
    /// A column that is no float.
    pub key: Option<Expression>,
    /// A column with the representation of a signed integer, or a nondecreasing function of one.
    pub time: Option<Expression>,
    /// A low estimate of the fraction of rows that pass.
    pub low_selectivity: f64,
    domain: Option<Arc<JoinDomain>>,
}

impl JoinFilter {
    pub fn new(id: usize, key: Option<Expression>, time: Option<Expression>, low_selectivity: f64) -> Self {
        Self { id, key, time, low_selectivity, domain: None }
    }

    /// Returns the bounds of the key and of the time in each container, where statistics give them.
    fn compute_bounds(&self, evaluator: &Evaluator<'_>, container_count: usize) -> [Option<Bounds>; 2] {
        [&self.key, &self.time].map(|expression| {
            let ranges = evaluator.compute_ranges(expression.as_ref()?)?;
            Some([ranges.minimums.into_array(container_count).ok()?, ranges.maximums.into_array(container_count).ok()?])
        })
    }

    /// Returns the containers in which a row may pass.
    pub(crate) fn test_containers(&self, evaluator: &Evaluator<'_>, container_count: usize) -> BooleanBuffer {
        let test_bounds = |domain: &Arc<JoinDomain>| {
            domain.test_bounds(&self.compute_bounds(evaluator, container_count), container_count).ok()
        };
        self.domain.as_ref().and_then(test_bounds).unwrap_or_else(|| BooleanBuffer::new_set(container_count))
    }
}

impl PhysicalExpr for JoinFilter {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, _: &Schema) -> Result<bool> {
        Ok(false)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let passing = match self.domain.as_ref().zip(self.time.as_ref()) {
            Some((domain, time)) => {
                let keys = self.key.as_ref().map(|key| evaluate_to_array(key, batch)).transpose()?;
                domain.test_rows(keys.as_ref(), &evaluate_to_array(time, batch)?)?
            }
            None => BooleanBuffer::new_set(batch.num_rows()),
        };
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(passing, None))))
    }

    fn children(&self) -> Vec<&Expression> {
        self.key.iter().chain(&self.time).collect()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Expression>) -> Result<Expression> {
        let mut children = children.into_iter();
        let [key, time] = [&self.key, &self.time].map(|child| child.as_ref().and_then(|_| children.next()));
        Ok(Arc::new(Self { key, time, ..Self::clone(&self) }))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for JoinFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "join_filter({})", self.children().iter().format(", "))
    }
}

impl PartialEq for JoinFilter {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id && self.children() == other.children()
    }
}

impl Eq for JoinFilter {}

impl Hash for JoinFilter {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id.hash(hasher);
    }
}
