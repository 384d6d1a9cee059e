//! A conjunct whose test becomes known after the scan has started, such as the keys of a join's build side.
//!
//! Invariant: the consumer of the scan would drop every row that the test rejects. So the filter may pass any row, and
//! it passes all of them while the test is unknown or rejects too few.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema};
use coldq_fragment::Expression;
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;

/// Above this fraction of passing rows, dropping the others costs more than it saves.
const MAX_PASSING_FRACTION: f64 = 0.6;
/// The batches that pass untested after one in which too many rows passed.
const UNTESTED_BATCH_COUNT: u32 = 15;

type RowTest = Box<dyn Fn(&ArrayRef) -> BooleanBuffer + Send + Sync>;

#[derive(Default)]
struct FilterState {
    test: OnceLock<RowTest>,
    untested_batch_count: AtomicU32,
}

/// Clones share their test.
#[derive(Clone)]
pub struct RuntimeFilter {
    column: Expression,
    state: Arc<FilterState>,
}

impl RuntimeFilter {
    pub fn new(column: Expression) -> Self {
        Self { column, state: Arc::default() }
    }

    /// Only the first call has an effect.
    pub fn set_test(&self, test: impl Fn(&ArrayRef) -> BooleanBuffer + Send + Sync + 'static) {
        self.state.test.get_or_init(|| Box::new(test));
    }
}

impl PhysicalExpr for RuntimeFilter {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, _: &Schema) -> Result<bool> {
        Ok(false)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let (row_count, untested_batch_count) = (batch.num_rows(), &self.state.untested_batch_count);
        let mut passing = BooleanBuffer::new_set(row_count);
        if untested_batch_count.load(Ordering::Relaxed) > 0 {
            untested_batch_count.fetch_sub(1, Ordering::Relaxed);
        } else if let Some(test) = self.state.test.get() {
            let results = test(&self.column.evaluate(batch)?.into_array(row_count)?);
            if results.count_set_bits() as f64 <= MAX_PASSING_FRACTION * row_count as f64 {
                passing = results;
            } else {
                untested_batch_count.store(UNTESTED_BATCH_COUNT, Ordering::Relaxed);
            }
        }
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(passing, None))))
    }

    fn children(&self) -> Vec<&Expression> {
        vec![&self.column]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Expression>) -> Result<Expression> {
        Ok(Arc::new(Self { column: children.remove(0), state: Arc::clone(&self.state) }))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for RuntimeFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "runtime_filter({})", self.column)
    }
}

impl fmt::Debug for RuntimeFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl PartialEq for RuntimeFilter {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.state, &other.state) && *self.column == *other.column
    }
}

impl Eq for RuntimeFilter {}

impl Hash for RuntimeFilter {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.column.hash(hasher);
    }
}
