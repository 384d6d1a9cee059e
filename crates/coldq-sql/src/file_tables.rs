//! Tables that a statement names by URL: `FROM 's3://bucket/path'` and the functions `read_parquet`, `read_csv`,
//! `delta_scan`, `iceberg_scan` and those that list footers.
//!
//! The caller opens each file source of [`crate::References`], and adds it to the tables under its `table_name`.

use coldq_catalog::{SnapshotSelection, TableFormat};
use coldq_csv::{CsvOptions, has_csv_extension};
use coldq_functions::row_order::VirtualColumn;
use coldq_functions::types::parse_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_datafusion_err, plan_err};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, FunctionArg, FunctionArgExpr, TableFactor, Value};
use itertools::Itertools;

use crate::csv_options::apply_csv_option;
use crate::definitions::Definitions;
use crate::file_urls::{FileUrls, URL_SCHEME};
use crate::parser::{Statement, parse_statements};

const FUNCTIONS: [(&str, Option<TableFormat>); 4] = [
    ("read_parquet", None),
    ("parquet_scan", None),
    ("delta_scan", Some(TableFormat::DeltaLake)),
    ("iceberg_scan", Some(TableFormat::Iceberg)),
];
const CSV_FUNCTIONS: [&str; 2] = ["read_csv", "read_csv_auto"];

const FOOTER_FUNCTIONS: [(&str, FooterView); 3] = [
    ("parquet_schema", FooterView::Schema),
    ("parquet_metadata", FooterView::ColumnChunks),
    ("parquet_file_metadata", FooterView::Files),
];

/// The part of the files' footers that a table lists.
#[derive(Debug, Clone, Copy)]
pub enum FooterView {
    Schema,
    ColumnChunks,
    Files,
}

#[derive(Debug, Clone, Default)]
pub struct FileSource {
    /// The URL, or the text of the function's arguments.
    pub table_name: String,
    pub urls: FileUrls,
    pub declared_types: Vec<(String, DataType)>,
    pub ignores_partitions: bool,
    pub snapshot: SnapshotSelection,
    /// If set, the table describes the files instead of having their rows.
    pub footer_view: Option<FooterView>,
    /// Set if the files are CSV.
    pub csv_options: Option<CsvOptions>,
}

#[derive(Default)]
pub(crate) struct FileTable<'a> {
    pub source: FileSource,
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
        let mut table = Self { default_name: &name.value, ..Self::default() };
        match args {
            None if name.value.starts_with(URL_SCHEME)
                || name.quote_style == Some('\'') && name.value.contains('.') =>
            {
                let file_name = name.value.rsplit('/').find(|part| !part.is_empty()).unwrap_or_default();
                table.default_name = file_name.split('.').next().unwrap_or_default();
                (table.source.table_name, table.source.urls) =
                    (name.value.clone(), FileUrls::from_literal(&name.value));
                table.source.csv_options = has_csv_extension(&name.value).then(CsvOptions::default);
            }
            Some(args) if CSV_FUNCTIONS.iter().any(|known| known.eq_ignore_ascii_case(&name.value)) => {
                table.apply_csv_arguments(&args.args)?;
            }
            Some(args)
                if let Some((function, view)) =
                    FOOTER_FUNCTIONS.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(&name.value))
                    && let [argument] = &args.args[..]
                    && let Some(urls) = FileUrls::from_argument(argument) =>
            {
                let table_name = format!("{function}({argument})");
                table.source = FileSource { table_name, urls, footer_view: Some(view), ..FileSource::default() };
            }
            Some(args) => {
                let Some((function, format)) =
                    FUNCTIONS.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(&name.value))
                else {
                    return Ok(None);
                };
                let arguments = args.args.iter().join(", ");
                table.source.table_name = if format.is_some() { format!("{function}({arguments})") } else { arguments };
                table.source.snapshot.format = format;
                table.source.urls = parse_url_argument(function, &args.args)?;
                for option in &args.args[1..] {
                    table
                        .apply_option(option)
                        .ok_or_else(|| not_impl_datafusion_err!("the option `{option}` of {function}"))?;
                }
                table.added_columns.sort();
            }
            None => return Ok(None),
        }
        table.source.urls.check_literals()?;
        Ok(Some(table))
    }

    fn apply_csv_arguments(&mut self, arguments: &[FunctionArg]) -> Result<()> {
        self.source.table_name = format!("read_csv({})", arguments.iter().join(", "));
        self.source.urls = parse_url_argument("read_csv", arguments)?;
        let (mut options, mut names) = (CsvOptions::default(), Vec::new());
        for argument in &arguments[1..] {
            let Some((name, value)) = split_option(argument) else {
                return plan_err!("read_csv takes options as `name = value`, not `{argument}`");
            };
            if names.contains(&name) {
                return plan_err!("read_csv has the option `{name}` twice");
            } else if name != VirtualColumn::FileName.get_sql_name() {
                apply_csv_option(&mut options, &name, value)?;
            } else if self.apply_option(argument).is_none() {
                return plan_err!("the option `{name}` of read_csv takes true, false or a column name, not `{value}`");
            }
            names.push(name);
        }
        self.source.csv_options = Some(options);
        Ok(())
    }

    /// Returns `None` for an unsupported option.
    fn apply_option(&mut self, option: &FunctionArg) -> Option<()> {
        let (name, value) = split_option(option)?;
        if let Some(format) = self.source.snapshot.format {
            match (format, name.as_str()) {
                (TableFormat::DeltaLake, "version") | (TableFormat::Iceberg, "snapshot_from_id") => {
                    self.source.snapshot.id = Some(value.to_string().parse().ok()?);
                }
                // A copied table is always read from its own directory.
                (TableFormat::Iceberg, "allow_moved_paths") if parse_boolean(value)? => {}
                _ => return None,
            }
            return Some(());
        }
        match (name.as_str(), value) {
            ("union_by_name", _) if parse_boolean(value)? => {}
            ("plain_files", _) => self.source.snapshot.has_plain_files = parse_boolean(value)?,
            ("hive_partitioning", _) => self.source.ignores_partitions = !parse_boolean(value)?,
            ("hive_types", Expr::Dictionary(fields)) => {
                for field in fields {
                    self.source.declared_types.push((field.key.value.clone(), parse_type_name(&field.value).ok()?));
                }
            }
            ("filename", _) if parse_string(value).is_some() => {
                self.added_columns.push((VirtualColumn::FileName, parse_string(value)?));
            }
            (name, _) => {
                let mut columns = [VirtualColumn::FileName, VirtualColumn::FileRowNumber].into_iter();
                let column = columns.find(|column| column.get_sql_name() == name)?;
                self.added_columns.extend(parse_boolean(value)?.then(|| (column, name.to_owned())));
            }
        }
        Some(())
    }
}

/// Returns the time zone that `sql` sets before its query, which applies to `hive_types`. Planning reports an invalid one.
pub fn find_time_zone(sql: &str) -> Result<Option<&'static str>> {
    let mut definitions = Definitions::default();
    for setting in parse_statements(sql)?.into_iter().filter(|statement| matches!(statement, Statement::Setting(_))) {
        definitions.add_statement(setting).ok();
    }
    Ok(definitions.time_zone)
}

/// Accepts `name = value`, `name := value` and `name => value`, and returns the name in lowercase.
fn split_option(option: &FunctionArg) -> Option<(String, &Expr)> {
    match option {
        FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } => Some((name.value.to_lowercase(), value)),
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::BinaryOp { left, op: BinaryOperator::Eq, right })) => {
            Some((left.to_string().to_lowercase(), right))
        }
        _ => None,
    }
}

fn parse_url_argument(function: &str, arguments: &[FunctionArg]) -> Result<FileUrls> {
    let urls = arguments.first().and_then(FileUrls::from_argument);
    urls.ok_or_else(|| {
        not_impl_datafusion_err!(
            "{function} of anything but strings and parameters, which `||` may join, or a list of them"
        )
    })
}

/// Accepts a type with or without quotes.
pub(crate) fn parse_type_name(expression: &Expr) -> Result<DataType> {
    parse_type(&parse_string(expression).unwrap_or_else(|| expression.to_string()))
}

pub(crate) fn parse_string(expression: &Expr) -> Option<String> {
    let Expr::Value(value) = expression else { return None };
    let (Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text)) = &value.value else { return None };
    Some(text.clone())
}

pub(crate) fn parse_boolean(expression: &Expr) -> Option<bool> {
    match expression.to_string().as_str() {
        "true" | "1" => Some(true),
        "false" | "0" => Some(false),
        _ => None,
    }
}
