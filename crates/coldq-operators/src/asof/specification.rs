//! What an ASOF join compares and emits.

use std::fmt;

use coldq_fragment::Expression;
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::physical_expr::PhysicalSortExpr;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// `left >= right` or `left > right`: the latest earlier row matches.
    Backward,
    /// `left <= right` or `left < right`: the earliest later row matches.
    Forward,
}

/// The left rows that a cell leaves to a later stage.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferral {
    /// Those that a probe may match in another cell, and those with a NULL in one of the left `required_columns`.
    Unmatched { required_columns: Vec<usize> },
    /// It emits them without a match, since a later join of the cell defers them.
    Never,
}

impl Deferral {
    pub const UNMATCHED: Self = Self::Unmatched { required_columns: Vec::new() };
}

/// One look-up for each left row. A join has several when it computes several horizons or venues in one pass.
#[derive(Debug, Clone)]
pub struct Probe {
    /// One for each of [`AsofSpecification::probed_right_keys`].
    pub left_keys: Vec<Expression>,
    pub left_time: Expression,
    /// True if a right row with an equal time does not match.
    pub is_strict: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputColumn {
    Left {
        column_index: usize,
    },
    /// `column_index` is an index into [`AsofSpecification::right_outputs`].
    Right {
        probe_index: usize,
        column_index: usize,
    },
}

#[derive(Debug, Clone)]
pub struct AsofSpecification {
    /// The keys that all probes share. The inputs may be partitioned or filtered by them.
    pub left_keys: Vec<Expression>,
    pub right_keys: Vec<Expression>,
    /// Further right keys, which each probe compares with its own left keys.
    pub probed_right_keys: Vec<Expression>,
    pub probes: Vec<Probe>,
    pub right_time: Expression,
    /// The order of right rows with equal keys and times. The last wins in a backward join, and the first in a forward one.
    pub tie_breakers: Vec<PhysicalSortExpr>,
    /// The index of a key that is a column of the right scan, by which the operator may filter that scan.
    pub scan_key_index: Option<usize>,
    /// The right scan is filtered by the left rows' keys if there are at most this many.
    pub key_filter_limit: usize,
    /// True if the left input is expected to have more rows, so that the operator should hold the right one.
    pub is_left_larger: bool,
    pub direction: Direction,
    pub deferral: Deferral,
    /// Expressions on the right input. They are evaluated only for the rows that the join keeps.
    pub right_outputs: Vec<Expression>,
    pub output_columns: Vec<OutputColumn>,
    pub output_schema: SchemaRef,
}

impl AsofSpecification {
    /// Returns the shared keys, followed by those of `probe`.
    pub fn list_all_left_keys(&self, probe: &Probe) -> Vec<Expression> {
        [&self.left_keys[..], &probe.left_keys].concat()
    }

    pub fn list_all_right_keys(&self) -> Vec<Expression> {
        [&self.right_keys[..], &self.probed_right_keys].concat()
    }

    /// Returns an error unless both sides of every comparison have one type that the operator can order.
    pub fn check_types(&self, left_schema: &Schema, right_schema: &Schema) -> Result<()> {
        let times = self.probes.iter().map(|probe| (&probe.left_time, &self.right_time));
        let probed_keys = self.probes.iter().flat_map(|probe| probe.left_keys.iter().zip(&self.probed_right_keys));
        for (left, right) in self.left_keys.iter().zip(&self.right_keys).chain(probed_keys).chain(times) {
            let (left_type, right_type) = (left.data_type(left_schema)?, right.data_type(right_schema)?);
            if left_type != right_type {
                return plan_err!("an ASOF JOIN compares {left} of type {left_type} to {right} of type {right_type}");
            }
        }
        match self.right_time.data_type(right_schema)? {
            time_type if time_type.is_nested() || matches!(time_type, DataType::Interval(_)) => {
                not_impl_err!("the inequality of an ASOF JOIN cannot compare values of type {time_type}")
            }
            _ => Ok(()),
        }
    }

    pub(super) fn iterate_expressions(&self) -> impl Iterator<Item = &Expression> {
        let probe_values = self.probes.iter().flat_map(|probe| probe.left_keys.iter().chain([&probe.left_time]));
        self.left_keys
            .iter()
            .chain(&self.right_keys)
            .chain(&self.probed_right_keys)
            .chain(probe_values)
            .chain([&self.right_time])
            .chain(self.tie_breakers.iter().map(|key| &key.expr))
            .chain(&self.right_outputs)
    }
}

impl fmt::Display for AsofSpecification {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_equality = |(left, right): (&Expression, &Expression)| format!("{left} = {right}");
        let keys = self.left_keys.iter().zip(&self.right_keys).map(format_equality);
        let probes = self.probes.iter().map(|probe| {
            let operator = if self.direction == Direction::Backward { ">" } else { "<" };
            let inequality =
                format!("{} {operator}{} {}", probe.left_time, if probe.is_strict { "" } else { "=" }, self.right_time);
            probe.left_keys.iter().zip(&self.probed_right_keys).map(format_equality).chain([inequality]).join(" AND ")
        });
        write!(formatter, "keys=[{}], probes=[{}]", keys.format(", "), probes.format(", "))
    }
}
