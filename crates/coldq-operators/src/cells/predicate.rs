//! Predicates that select the rows of a cell, in a form that scans can prune with.

use std::sync::Arc;

use coldq_fragment::{DecodeContext, EncodeContext, Expression};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::{ScalarValue, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::conjunction;
use datafusion::physical_expr::expressions::{BinaryExpr, IsNotNullExpr, IsNullExpr, Literal, lit};

use super::tree::{CellTree, Cut, KeyPosition, ShiftRange, create_key_converter};

/// The expressions that give a row's point in the plane.
#[derive(Debug, Clone)]
pub struct CellColumns {
    pub key: Option<Expression>,
    pub time: Expression,
}

impl CellColumns {
    /// Returns the predicate that selects the rows that are in no cell.
    pub fn build_null_predicate(&self) -> Expression {
        let test_null = |column: &Expression| Arc::new(IsNullExpr::new(Arc::clone(column))) as Expression;
        // Statistics cannot prove a test of a constant false.
        let is_value =
            |column: &&Expression| column.downcast_ref().is_some_and(|value: &Literal| !value.value().is_null());
        let tests = [&self.time].into_iter().chain(&self.key).filter(|column| !is_value(column)).map(test_null);
        unite_predicates(tests)
    }

    pub(super) fn encode_columns(&self, context: &EncodeContext<'_>) -> Result<Vec<Vec<u8>>> {
        [&self.time].into_iter().chain(&self.key).map(|column| context.encode_expression(column)).collect()
    }

    pub(super) fn decode_columns(encoded: &[Vec<u8>], schema: &Schema, context: &DecodeContext<'_>) -> Result<Self> {
        let mut columns = context.decode_expressions(encoded, schema)?;
        Ok(Self { time: columns.remove(0), key: columns.pop() })
    }
}

pub(super) fn unite_predicates(predicates: impl IntoIterator<Item = Expression>) -> Expression {
    predicates.into_iter().reduce(|left, right| combine(left, Operator::Or, right)).unwrap_or_else(|| lit(false))
}

/// The tightest cuts around a cell. Lower bounds are inclusive and upper bounds exclusive.
#[derive(Debug, Clone, Copy, Default)]
struct CellBounds {
    times: [Option<i64>; 2],
    points: [Option<(KeyPosition, i64)>; 2],
}

impl CellBounds {
    fn divide_at(self, cut: Cut) -> (Self, Self) {
        let (mut lower, mut upper) = (self, self);
        match cut {
            Cut::Time(time) => {
                lower.times[1] = Some(self.times[1].map_or(time, |bound| bound.min(time)));
                upper.times[0] = self.times[0].max(Some(time));
            }
            Cut::Key(key, time) => {
                lower.points[1] = Some(self.points[1].map_or((key, time), |bound| bound.min((key, time))));
                upper.points[0] = self.points[0].max(Some((key, time)));
            }
        }
        (lower, upper)
    }
}

/// Returns `None` if `time` is outside the range of `data_type`.
pub fn create_time_literal(time: i64, data_type: &DataType) -> Option<Expression> {
    let value = match data_type.primitive_width()? {
        4 => ScalarValue::from(i32::try_from(time).ok()?),
        _ => ScalarValue::from(time),
    };
    Some(lit(value.cast_to(data_type).ok()?))
}

fn combine(left: Expression, operator: Operator, right: Expression) -> Expression {
    Arc::new(BinaryExpr::new(left, operator, right))
}

impl CellTree {
    /// Returns, for each cell, the predicate that a row has a shifted time in it. It is false or null for a row with a
    /// null key or time. It is exact for a single shift, and may select more rows for a longer range of shifts.
    pub fn build_predicates(
        &self,
        columns: &CellColumns,
        shifts: &[ShiftRange],
        schema: &Schema,
    ) -> Result<Vec<Expression>> {
        let mut key_values = Vec::new();
        if let Some(key) = &columns.key {
            let converter = create_key_converter(&key.data_type(schema)?)?;
            let parser = converter.parser();
            let ends = self.keys.0.iter().flat_map(|range| [&range.first[..], range.get_last()]);
            let keys = converter.convert_rows(ends.map(|key| parser.parse(key)))?.remove(0);
            key_values =
                (0..keys.len()).map(|index| ScalarValue::try_from_array(&keys, index)).collect::<Result<_>>()?;
        }
        let builder = PredicateBuilder { columns, key_values, time_type: columns.time.data_type(schema)? };
        let build_predicate = |bounds: CellBounds| {
            let predicates =
                shifts.iter().map(|&shift| builder.build_predicate(&bounds, shift)).collect::<Result<Vec<_>>>()?;
            Ok(unite_predicates(predicates))
        };
        self.list_cell_bounds().into_iter().map(build_predicate).collect()
    }

    fn list_cell_bounds(&self) -> Vec<CellBounds> {
        let (mut cells, mut node_index) = (Vec::new(), 0);
        let mut subtrees = vec![(CellBounds::default(), self.get_cell_count())];
        while let Some((bounds, cell_count)) = subtrees.pop() {
            if cell_count == 1 {
                cells.push(bounds);
                continue;
            }
            let (cut, lower_count) = self.nodes.0[node_index];
            let (lower, upper) = bounds.divide_at(cut);
            subtrees.extend([(upper, cell_count - lower_count), (lower, lower_count)]);
            node_index += 1;
        }
        cells
    }
}

struct PredicateBuilder<'a> {
    columns: &'a CellColumns,
    /// The first and the last key of each range.
    key_values: Vec<ScalarValue>,
    time_type: DataType,
}

impl PredicateBuilder<'_> {
    fn build_predicate(&self, bounds: &CellBounds, shift: ShiftRange) -> Result<Expression> {
        let mut conjuncts = Vec::new();
        let sides = [(Operator::GtEq, Operator::Gt, shift.last), (Operator::LtEq, Operator::Lt, shift.first)];
        for (side, (inclusive, exclusive, shift)) in sides.into_iter().enumerate() {
            let operator = [inclusive, exclusive][side];
            let compare_time = |time: i64| self.compare_time(operator, i128::from(time) - i128::from(shift));
            conjuncts.extend(bounds.times[side].map(compare_time).transpose()?);
            match bounds.points[side] {
                Some((key, i64::MIN)) => conjuncts.push(self.compare_key(operator, key)?),
                Some((key, time)) => {
                    conjuncts.push(self.compare_key(inclusive, key)?);
                    conjuncts.push(combine(self.compare_key(exclusive, key)?, Operator::Or, compare_time(time)?));
                }
                None => {}
            }
        }
        let unbounded_key = self.columns.key.as_ref().filter(|_| bounds.points == [None; 2]);
        let unbounded_time = Some(&self.columns.time).filter(|_| bounds.times == [None; 2]);
        let test_not_null = |column: &Expression| Arc::new(IsNotNullExpr::new(Arc::clone(column))) as Expression;
        conjuncts.extend(unbounded_key.into_iter().chain(unbounded_time).map(test_not_null));
        Ok(conjunction(conjuncts))
    }

    fn compare_key(&self, operator: Operator, position: KeyPosition) -> Result<Expression> {
        let key = self
            .columns
            .key
            .clone()
            .ok_or_else(|| internal_datafusion_err!("the cells are cut by a key, but the input has none"))?;
        let end_index = usize::from(matches!(operator, Operator::Gt | Operator::LtEq));
        Ok(combine(key, operator, lit(self.key_values[position as usize - 1 + end_index].clone())))
    }

    /// `operator` is `>=` or `<`. `bound` may be outside the range of the time's type.
    fn compare_time(&self, operator: Operator, bound: i128) -> Result<Expression> {
        let (minimum, maximum) = match self.time_type.primitive_width() {
            Some(4) => (i32::MIN.into(), i32::MAX.into()),
            _ => (i64::MIN, i64::MAX),
        };
        let operator = match operator {
            _ if bound <= i128::from(maximum) => operator,
            Operator::GtEq => Operator::Gt,
            _ => Operator::LtEq,
        };
        let bound = bound.clamp(minimum.into(), maximum.into()) as i64;
        let bound = create_time_literal(bound, &self.time_type)
            .ok_or_else(|| internal_datafusion_err!("a cell's time cannot have type {}", self.time_type))?;
        Ok(combine(Arc::clone(&self.columns.time), operator, bound))
    }
}
