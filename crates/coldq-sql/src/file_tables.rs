//! Tables that a statement names by URL: `FROM 's3://bucket/path'` and `FROM read_parquet('s3://bucket/path')`.
//!
//! The caller opens each URL of [`list_file_urls`], and adds it to the tables under that URL as its name.

use std::ops::ControlFlow;

use coldq_functions::row_order::VirtualColumn;
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::sql::sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, TableFactor, Value, Visit, Visitor};
use itertools::Itertools;

use crate::parser::parse_statements;

const URL_SCHEME: &str = "s3://";
const FUNCTION_NAMES: [&str; 2] = ["read_parquet", "parquet_scan"];
/// Options of `read_parquet` that are always on.
const ENABLED_OPTION_NAMES: [&str; 2] = ["hive_partitioning", "union_by_name"];

pub(crate) struct FileTable<'a> {
    pub url: &'a str,
    /// The qualifier of the columns if there is no alias: the function's name, or the file's without its extension.
    pub default_name: &'a str,
    /// The columns that options append to those of the files, with their names.
    pub added_columns: Vec<(VirtualColumn, String)>,
}

impl<'a> FileTable<'a> {
    pub fn from_factor(factor: &'a TableFactor) -> Result<Option<Self>> {
        let TableFactor::Table { name, args, sample: None, version: None, with_ordinality: false, .. } = factor else {
            return Ok(None);
        };
        let Some(name) = name.0.iter().exactly_one().ok().and_then(|part| part.as_ident()) else { return Ok(None) };
        let table = match args {
            None if name.value.starts_with(URL_SCHEME)
                || name.quote_style == Some('\'') && name.value.contains('.') =>
            {
                let file_name = name.value.rsplit('/').find(|part| !part.is_empty()).unwrap_or_default();
                Self {
                    url: &name.value,
                    default_name: file_name.split('.').next().unwrap_or_default(),
                    added_columns: Vec::new(),
                }
            }
            Some(args) if FUNCTION_NAMES.iter().any(|known| known.eq_ignore_ascii_case(&name.value)) => {
                let options = args.args.iter().filter_map(parse_column_option);
                let added_columns = options.filter_map(|(column, name)| Some((column, name?))).sorted().collect();
                Self { url: read_url_argument(&args.args)?, default_name: &name.value, added_columns }
            }
            _ => return Ok(None),
        };
        if !table.url.starts_with(URL_SCHEME) {
            return plan_err!(
                "workers cannot read `{}`, which is not an s3:// URL; upload it as Parquet, or pass a data frame in Python",
                table.url
            );
        }
        Ok(Some(table))
    }
}

fn read_url_argument(arguments: &[FunctionArg]) -> Result<&str> {
    if let [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(value))), options @ ..] = arguments
        && let Value::SingleQuotedString(url) = &value.value
    {
        return match options.iter().find(|option| !is_enabled_option(option) && parse_column_option(option).is_none()) {
            Some(option) => not_impl_err!("the option `{option}` of read_parquet"),
            None => Ok(url),
        };
    }
    not_impl_err!("read_parquet of anything but one string literal")
}

/// Returns the column that an option such as `filename = true` is about, and its name unless the option omits it.
fn parse_column_option(option: &FunctionArg) -> Option<(VirtualColumn, Option<String>)> {
    let text = option.to_string();
    let (name, "=" | ":=" | "=>", value) = text.splitn(3, ' ').collect_tuple()? else { return None };
    let mut columns = [VirtualColumn::FileName, VirtualColumn::FileRowNumber].into_iter();
    let column = columns.find(|column| name.eq_ignore_ascii_case(column.get_sql_name()))?;
    let name = match value.to_lowercase().as_str() {
        "true" | "1" => Some(column.get_sql_name().to_owned()),
        "false" | "0" => None,
        _ if column == VirtualColumn::FileName => {
            Some(value.strip_prefix('\'')?.strip_suffix('\'')?.replace("''", "'"))
        }
        _ => return None,
    };
    Some((column, name))
}

/// Accepts `name = true`, `name := 1` and `name => true`.
fn is_enabled_option(option: &FunctionArg) -> bool {
    let text = option.to_string().to_lowercase();
    matches!(
        text.split_whitespace().collect_tuple(),
        Some((name, "=" | ":=" | "=>", "true" | "1")) if ENABLED_OPTION_NAMES.contains(&name)
    )
}

#[derive(Default)]
struct UrlCollector(Vec<String>);

impl Visitor for UrlCollector {
    type Break = ();

    /// Binding reports an invalid reference.
    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        self.0.extend(FileTable::from_factor(factor).ok().flatten().map(|table| table.url.to_owned()));
        ControlFlow::Continue(())
    }
}

/// Returns the distinct URLs that `sql` reads as tables.
pub fn list_file_urls(sql: &str) -> Result<Vec<String>> {
    let mut collector = UrlCollector::default();
    if sql.contains(URL_SCHEME) {
        let _ = parse_statements(sql)?.visit(&mut collector);
    }
    Ok(collector.0.into_iter().unique().collect())
}
