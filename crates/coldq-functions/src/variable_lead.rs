//! `variable_lead(value, offset)`: `lead` with a `BIGINT` offset for each row, which DataFusion's function refuses.

use datafusion::arrow::array::{ArrayRef, AsArray, UInt32Array};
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

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }
}

impl PartitionEvaluator for VariableLead {
    fn evaluate_all(&mut self, arguments: &[ArrayRef], row_count: usize) -> Result<ArrayRef> {
        let find_row = |(row_index, offset): (i64, Option<i64>)| {
            u32::try_from(row_index.checked_add(offset?)?).ok().filter(|&target| (target as usize) < row_count)
        };
        let indices: UInt32Array = (0..).zip(arguments[1].as_primitive::<Int64Type>()).map(find_row).collect();
        Ok(take(&arguments[0], &indices, None)?)
    }
}
