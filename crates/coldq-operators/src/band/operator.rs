//! The plan node of the band join.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::run::run_join;

/// What a join emits for each row of one side, apart from pairs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowOutput {
    None,
    Unmatched,
    Matched,
    /// Every row, with a column that tells whether it has a match.
    Marked,
}

/// A side (0 or 1) and the index of one of its columns, or `None` for the mark column.
pub type ColumnSource = Option<(usize, usize)>;

#[derive(Debug, Clone)]
pub struct BandSide {
    pub keys: Vec<Expression>,
    pub lower_bound: Expression,
    pub upper_bound: Expression,
    /// Added to the encoded upper bound: -1 makes it exclusive.
    pub upper_offset: i64,
    pub row_output: RowOutput,
}

#[derive(Debug, Clone)]
pub struct Columns {
    pub schema: SchemaRef,
    pub sources: Vec<ColumnSource>,
}

/// Joins rows with equal keys where each row's lower bound is at most the other's upper bound.
#[derive(Debug, Clone)]
pub struct BandJoin {
    pub sides: [BandSide; 2],
    /// The child that is held in memory.
    pub build_side: usize,
    pub has_pair_output: bool,
    /// The rest of the join condition, and the columns that it is evaluated on.
    pub filter: Option<(Expression, Columns)>,
    pub output: Columns,
}

impl BandJoin {
    /// True if the join emits rows of `side` depending on whether they have a match.
    pub(super) fn is_preserved(&self, side: usize) -> bool {
        self.sides[side].row_output != RowOutput::None
    }

    /// True if the output depends only on which rows of `side` have a match.
    pub(super) fn needs_one_match(&self, side: usize) -> bool {
        !self.has_pair_output && !self.is_preserved(1 - side)
    }
}

#[derive(Serialize, Deserialize)]
struct JoinRecord {
    /// The keys, then the two bounds.
    sides: [(Vec<Vec<u8>>, i64, RowOutput); 2],
    build_side: usize,
    has_pair_output: bool,
    filter: Option<(Vec<u8>, ColumnsRecord)>,
    output: ColumnsRecord,
}

type ColumnsRecord = (Vec<u8>, Vec<ColumnSource>);

impl Operator for BandJoin {
    const NAME: &'static str = "BandJoinExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(Arc::clone(&self.output.schema))
    }

    fn describe_parameters(&self) -> String {
        let describe_side = |side: &BandSide| {
            format!("[{}] from {} to {}", side.keys.iter().format(", "), side.lower_bound, side.upper_bound)
        };
        format!("{}, build_side={}", self.sides.iter().map(describe_side).join(" overlaps "), self.build_side)
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        run_join(self.clone(), children, context)
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let encode_side = |side: &BandSide| -> Result<_> {
            let expressions =
                [side.keys.as_slice(), &[Arc::clone(&side.lower_bound), Arc::clone(&side.upper_bound)]].concat();
            Ok((context.encode_expressions(&expressions)?, side.upper_offset, side.row_output))
        };
        let encode_columns =
            |columns: &Columns| -> Result<_> { Ok((context.encode_schema(&columns.schema)?, columns.sources.clone())) };
        let encode_filter = |(filter, columns): &(Expression, Columns)| -> Result<_> {
            Ok((context.encode_expression(filter)?, encode_columns(columns)?))
        };
        encode_record(&JoinRecord {
            sides: [encode_side(&self.sides[0])?, encode_side(&self.sides[1])?],
            build_side: self.build_side,
            has_pair_output: self.has_pair_output,
            filter: self.filter.as_ref().map(encode_filter).transpose()?,
            output: encode_columns(&self.output)?,
        })
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let record: JoinRecord = decode_record(bytes)?;
        let decode_side = |side: usize| -> Result<_> {
            let (ref expressions, upper_offset, row_output) = record.sides[side];
            let mut keys = context.decode_expressions(expressions, &children[side].schema())?;
            let (lower_bound, upper_bound) =
                keys.drain(keys.len() - 2..).collect_tuple().expect("two bounds were drained");
            Ok(BandSide { keys, lower_bound, upper_bound, upper_offset, row_output })
        };
        let decode_columns = |(schema, sources): ColumnsRecord| -> Result<_> {
            Ok(Columns { schema: context.decode_schema(&schema)?, sources })
        };
        let decode_filter = |(filter, columns): (Vec<u8>, ColumnsRecord)| -> Result<_> {
            let columns = decode_columns(columns)?;
            Ok((context.decode_expression(&filter, &columns.schema)?, columns))
        };
        Ok(Self {
            sides: [decode_side(0)?, decode_side(1)?],
            build_side: record.build_side,
            has_pair_output: record.has_pair_output,
            filter: record.filter.map(decode_filter).transpose()?,
            output: decode_columns(record.output)?,
        })
    }
}
