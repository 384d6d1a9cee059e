//! The functions that the planner and the operators recognize. A test checks that each one is registered.

use std::sync::Arc;

use datafusion::logical_expr::{AggregateUDF, ScalarUDF};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use crate::{get_aggregate, get_kernel};

macro_rules! define_identifiers {
    ($identifier:ident, $function:ty, $get_function:ident, [$($variant:ident = $name:literal,)*]) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum $identifier {
            $($variant,)*
        }

        impl $identifier {
            const NAMES: &[(Self, &str)] = &[$((Self::$variant, $name),)*];

            pub fn identify_function(function: &$function) -> Option<Self> {
                Self::NAMES.iter().find(|(_, name)| *name == function.name()).map(|&(identifier, _)| identifier)
            }

            pub fn get_function(self) -> Arc<$function> {
                Arc::clone($get_function(Self::NAMES[self as usize].1).expect("every identifier is registered"))
            }
        }
    };
}

define_identifiers!(
    KernelId,
    ScalarUDF,
    get_kernel,
    [
        Abs = "abs",
        Add = "add",
        AddDuration = "add_duration",
        Cast = "cast",
        Concat = "concat",
        ConcatWithSeparator = "concat_ws",
        DateDiff = "date_diff",
        DatePart = "date_part",
        Divide = "divide",
        FloorDivide = "floor_divide",
        FiniteTicks = "finite_ticks",
        InstantSeconds = "instant_seconds",
        IntervalNanoseconds = "interval_nanoseconds",
        IntervalSeconds = "interval_seconds",
        MonotonicCast = "monotonic_cast",
        NearestHint = "nearest_hint",
        Relabel = "relabel",
        Round = "round",
        Subtract = "subtract",
        SubtractTimestamps = "subtract_timestamps",
        ToLocal = "to_local",
    ]
);

define_identifiers!(
    AggregateId,
    AggregateUDF,
    get_aggregate,
    [
        CoMoment = "co_moment",
        Collect = "collect",
        Count = "count",
        CountDistinct = "count_distinct",
        Histogram = "histogram",
        Mad = "mad",
        Mode = "mode",
        Quantiles = "quantiles",
        Max = "max",
        Min = "min",
        Sum = "sum",
    ]
);

impl AggregateId {
    /// Whether the state has an entry for each distinct value of the first argument.
    pub fn counts_values(self) -> bool {
        matches!(self, Self::CountDistinct | Self::Histogram | Self::Mad | Self::Mode | Self::Quantiles)
    }

    /// Whether the state may grow with the rows of its group.
    pub fn holds_values(self) -> bool {
        self == Self::Collect || self.counts_values()
    }
}

/// Returns the kernel that `expression` calls, and the arguments without the literal that carries the return type.
pub fn parse_call(expression: &Arc<dyn PhysicalExpr>) -> Option<(KernelId, &[Arc<dyn PhysicalExpr>])> {
    let call = expression.downcast_ref::<ScalarFunctionExpr>()?;
    Some((KernelId::identify_function(call.fun())?, call.args().split_last()?.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_identifier_names_a_registered_function() {
        for &(kernel, _) in KernelId::NAMES {
            assert_eq!(KernelId::identify_function(&kernel.get_function()), Some(kernel));
        }
        for &(aggregate, _) in AggregateId::NAMES {
            assert_eq!(AggregateId::identify_function(&aggregate.get_function()), Some(aggregate));
        }
    }
}
