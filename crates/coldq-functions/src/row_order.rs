//! What the binder, the planner and the scan share to give rows one order.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExpressionPlacement, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, SortExpr,
    Volatility, lit,
};
use itertools::Itertools;

/// A column that a table has in addition to those of its files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum VirtualColumn {
    /// The row's number in dataset order: by file key, then by row number in the file.
    Position,
    FileRowNumber,
    FileName,
    /// True if a `DELETE` or the table's log has deleted the row. Only a scan's own filter reads it.
    IsDeleted,
}

impl VirtualColumn {
    /// The columns that SQL can name.
    pub const ALL: [Self; 3] = [Self::Position, Self::FileName, Self::FileRowNumber];

    pub fn from_field_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().chain([Self::IsDeleted]).find(|column| column.get_field_name() == name)
    }

    /// Returns the name that a stored column has in its table's schema, if `name` is that of a virtual column there. Only
    /// the letter case differs, which the files' columns need not match.
    pub fn escape_stored_name(name: &str) -> Option<String> {
        Self::from_field_name(name).map(|_| name.replacen("__coldq", "__coldQ", 1))
    }

    /// Reverses [`Self::escape_stored_name`].
    pub fn unescape_stored_name(field_name: &str) -> &str {
        let name = field_name.strip_prefix("__coldQ").map(|suffix| format!("__coldq{suffix}"));
        name.and_then(|name| Self::from_field_name(&name)).map_or(field_name, |column| column.get_field_name())
    }

    /// Returns the name in the table's schema, which leaves the SQL name to a stored column.
    pub const fn get_field_name(self) -> &'static str {
        match self {
            Self::Position => "__coldq_position",
            Self::FileName => "__coldq_filename",
            Self::FileRowNumber => "__coldq_file_row_number",
            Self::IsDeleted => "__coldq_is_deleted",
        }
    }

    pub fn get_sql_name(self) -> &'static str {
        match self {
            Self::Position => "rowid",
            Self::FileName => "filename",
            Self::FileRowNumber => "file_row_number",
            Self::IsDeleted => self.get_field_name(),
        }
    }

    pub fn get_data_type(self) -> DataType {
        match self {
            Self::FileName => DataType::Utf8View,
            Self::IsDeleted => DataType::Boolean,
            Self::Position | Self::FileRowNumber => DataType::Int64,
        }
    }
}

/// Starts the name of an unnested column that only numbers the elements of the other unnested columns.
pub const ELEMENT_INDEX_PREFIX: &str = "__coldq_element_index";

/// Starts the name of the column that ranks the matches of each left row of an ASOF join.
pub const ASOF_RANK_PREFIX: &str = "__coldq_asof_rank";

const MARKER_NAME: &str = "with_tie_breakers";

/// Has the value of its first argument. DataFusion's window and ASOF nodes have no field for tie breakers, so this call
/// carries them through the logical rules, which then keep their columns.
#[derive(Debug, PartialEq, Eq, Hash)]
struct TieBreakerMarker(Signature);

impl ScalarUDFImpl for TieBreakerMarker {
    fn name(&self) -> &str {
        MARKER_NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[0].clone())
    }

    /// Keeps the elimination of common subexpressions from moving the call into a projection.
    fn placement(&self, _: &[ExpressionPlacement]) -> ExpressionPlacement {
        ExpressionPlacement::MoveTowardsLeafNodes
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("the planner did not remove a call of {MARKER_NAME}")
    }
}

/// Declares that `tie_breakers` order the rows with equal values of `key`: a window's last order key, or the right time
/// of an ASOF join.
pub fn attach_tie_breakers(key: Expr, tie_breakers: Vec<SortExpr>) -> Expr {
    if tie_breakers.is_empty() {
        return key;
    }
    let arguments = tie_breakers.into_iter().flat_map(|key| [key.expr, lit(key.asc), lit(key.nulls_first)]);
    let marker = ScalarUDF::from(TieBreakerMarker(Signature::variadic_any(Volatility::Immutable)));
    marker.call([key].into_iter().chain(arguments).collect())
}

/// Reverses [`attach_tie_breakers`].
pub fn detach_tie_breakers(key: &Expr) -> (&Expr, Vec<SortExpr>) {
    let create_key = |(expr, is_ascending, has_nulls_first): (&Expr, &Expr, &Expr)| {
        SortExpr::new(expr.clone(), *is_ascending == lit(true), *has_nulls_first == lit(true))
    };
    match key {
        Expr::ScalarFunction(call) if call.name() == MARKER_NAME => {
            (&call.args[0], call.args[1..].iter().tuples().map(create_key).collect())
        }
        _ => (key, Vec::new()),
    }
}
