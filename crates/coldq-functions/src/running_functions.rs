//! Declares the window functions that DuckDB lacks. The window operator of `coldq-operators` evaluates them.

use datafusion::arrow::datatypes::{Field, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};

/// The result has the type of the first argument. A last argument, the filter, follows those that are listed here.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum RunningFunction {
    /// `(payload, value, key)`. Among the latest rows of all keys, takes those with the least value, or if `is_max` the
    /// greatest. Returns the payload of the earliest of them, or if `is_sum` the sum of their payloads.
    Latest { is_max: bool, is_sum: bool },
    /// `(value, half-life in rows)` or `(value, ticks, half-life in ticks)`.
    /// With `skips_null_steps`, the time from a row to the next counts only if the next has a value.
    ExponentialMean { skips_null_steps: bool },
}

impl RunningFunction {
    pub(crate) const ALL: [(&str, Self); 6] = [
        ("arg_max_of_latest", Self::Latest { is_max: true, is_sum: false }),
        ("arg_min_of_latest", Self::Latest { is_max: false, is_sum: false }),
        ("sum_at_max_of_latest", Self::Latest { is_max: true, is_sum: true }),
        ("sum_at_min_of_latest", Self::Latest { is_max: false, is_sum: true }),
        ("ewm_mean", Self::ExponentialMean { skips_null_steps: false }),
        ("ewm_mean_without_null_steps", Self::ExponentialMean { skips_null_steps: true }),
    ];

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.iter().find(|(other, _)| *other == name).map(|&(_, function)| function)
    }

    pub fn create_function(self) -> WindowUDF {
        let (name, _) = Self::ALL.into_iter().find(|(_, other)| *other == self).expect("every function has a name");
        Declaration { name, signature: Signature::variadic_any(Volatility::Immutable) }.into()
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declaration {
    name: &'static str,
    signature: Signature,
}

impl WindowUDFImpl for Declaration {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(UnusedEvaluator))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }
}

/// DataFusion creates an evaluator to derive a plan's properties. Its default methods fail.
#[derive(Debug)]
struct UnusedEvaluator;

impl PartitionEvaluator for UnusedEvaluator {}
