//! `variable_lead(value, offset)`: `lead` with a `BIGINT` offset for each row, which DataFusion's function refuses.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{Field, FieldRef, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};

pub fn create_variable_lead() -> WindowUDF {
    VariableLead(Signature::any(2, Volatility::Immutable)).into()
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct VariableLead(Signature);

impl WindowUDFImpl for VariableLead {
    fn name(&self) -> &str {
        "variable_lead"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Evaluator { ignores_nulls: call.ignore_nulls() }))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }
}

/// Returns the indices of the rows that an offset or a position counts.
pub(crate) fn list_counted_rows(values: &ArrayRef, ignores_nulls: bool) -> Vec<usize> {
    (0..values.len()).filter(|&index| !ignores_nulls || values.is_valid(index)).collect()
}

#[derive(Debug)]
struct Evaluator {
    ignores_nulls: bool,
}

impl PartitionEvaluator for Evaluator {
    fn evaluate_all(&mut self, arguments: &[ArrayRef], _row_count: usize) -> Result<ArrayRef> {
        let (rows, mut earlier_count) = (list_counted_rows(&arguments[0], self.ignores_nulls), 0);
        let find_row = |(row_index, offset): (usize, Option<i64>)| {
            let (rank, is_counted) = (earlier_count, rows.get(earlier_count) == Some(&row_index));
            earlier_count += usize::from(is_counted);
            let distance = match offset? {
                0 => return Some(row_index as u32),
                offset => offset - i64::from(offset > 0 && !is_counted),
            };
            rows.get(rank.checked_add_signed(distance as isize)?).map(|&target| target as u32)
        };
        let indices: UInt32Array = arguments[1].as_primitive::<Int64Type>().iter().enumerate().map(find_row).collect();
        Ok(take(&arguments[0], &indices, None)?)
    }
}
