//! `variable_nth_value(value, position)`: `nth_value` with a `BIGINT` position for each row, which DataFusion's function refuses.

use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{Field, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};

use crate::variable_lead::list_counted_rows;

pub fn create_variable_nth_value() -> WindowUDF {
    VariableNthValue(Signature::any(2, Volatility::Immutable)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct VariableNthValue(Signature);

impl WindowUDFImpl for VariableNthValue {
    fn name(&self) -> &str {
        "variable_nth_value"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Evaluator { ignores_nulls: call.ignore_nulls(), counted_rows: Vec::new(), row_index: 0 }))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }
}

/// It does not support bounded execution, so DataFusion passes a whole partition, once for each row in order.
#[derive(Debug)]
struct Evaluator {
    ignores_nulls: bool,
    counted_rows: Vec<usize>,
    row_index: usize,
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        true
    }

    fn evaluate(&mut self, arguments: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        let (values, positions) = (&arguments[0], arguments[1].as_primitive::<Int64Type>());
        if self.row_index == 0 {
            self.counted_rows = list_counted_rows(values, self.ignores_nulls);
        }
        let position = positions.is_valid(self.row_index).then(|| positions.value(self.row_index));
        self.row_index += 1;
        let rows = &self.counted_rows[self.counted_rows.partition_point(|&row| row < frame.start)..];
        let row = position.and_then(|position| rows.get(usize::try_from(position).ok()?.checked_sub(1)?));
        match row.filter(|row| frame.contains(row)) {
            Some(&row) => ScalarValue::try_from_array(values, row),
            None => ScalarValue::try_new_null(values.data_type()),
        }
    }
}
