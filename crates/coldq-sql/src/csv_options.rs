//! Parses the options of `read_csv`.

use coldq_csv::{ColumnTypes, Compression, CsvOptions};
use coldq_functions::types::format_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::sql::sqlparser::ast::{DictionaryField, Expr};
use itertools::Itertools;

use crate::file_tables::{parse_boolean, parse_string, parse_type_name};

const OPTION_NAMES: &str = "columns, compression, dateformat, delim, filename, header, hive_partitioning, nullstr, plain_files, skip, \
     timestampformat, trailer and types";

fn parse_column_type(expression: &Expr) -> Result<DataType> {
    let data_type = parse_type_name(expression)?;
    if data_type.is_nested() || matches!(data_type, DataType::Null | DataType::BinaryView) {
        return not_impl_err!(
            "the type {} in read_csv; read the column as VARCHAR, and cast it",
            format_type(&data_type)
        );
    }
    Ok(data_type)
}

fn parse_columns(fields: &[DictionaryField]) -> Result<Vec<(String, DataType)>> {
    if let Some(field) = fields.iter().duplicates_by(|field| field.key.value.to_ascii_lowercase()).next() {
        return plan_err!("read_csv has two types for the column `{}`", field.key.value);
    }
    fields.iter().map(|field| Ok((field.key.value.clone(), parse_column_type(&field.value)?))).collect()
}

fn parse_delimiter(value: &Expr) -> Option<u8> {
    match parse_string(value)?.as_bytes() {
        br"\t" => Some(b'\t'),
        &[delimiter] if !b"\"\r\n".contains(&delimiter) => Some(delimiter),
        _ => None,
    }
}

/// `name` is in lowercase.
pub(crate) fn apply_csv_option(options: &mut CsvOptions, name: &str, value: &Expr) -> Result<()> {
    let create_error =
        |expected: &str| plan_datafusion_err!("the option `{name}` of read_csv takes {expected}, not `{value}`");
    let parse_text = || {
        parse_string(value).filter(|text| !text.is_empty()).ok_or_else(|| create_error("a string that is not empty"))
    };
    match (name, value) {
        ("delim" | "sep" | "delimiter", _) => {
            options.delimiter = Some(
                parse_delimiter(value)
                    .ok_or_else(|| create_error("one ASCII character other than a quote or a line end"))?,
            );
        }
        ("header", _) => options.has_header = Some(parse_boolean(value).ok_or_else(|| create_error("true or false"))?),
        ("hive_partitioning", _) => {
            options.ignores_partitions = !parse_boolean(value).ok_or_else(|| create_error("true or false"))?;
        }
        ("plain_files", _) => {
            options.has_plain_files = parse_boolean(value).ok_or_else(|| create_error("true or false"))?
        }
        ("columns", Expr::Dictionary(fields)) if !fields.is_empty() => options.columns = Some(parse_columns(fields)?),
        ("types" | "dtypes" | "column_types", Expr::Dictionary(fields)) => {
            options.types = Some(ColumnTypes::ByName(parse_columns(fields)?));
        }
        ("types" | "dtypes" | "column_types", Expr::Array(list)) => {
            options.types = Some(ColumnTypes::ByIndex(list.elem.iter().map(parse_column_type).try_collect()?));
        }
        ("columns" | "types" | "dtypes" | "column_types", _) => {
            return Err(create_error("a struct such as {'size': 'BIGINT'}"));
        }
        ("nullstr", _) => {
            let values = if let Expr::Array(list) = value { &list.elem } else { std::slice::from_ref(value) };
            let texts = values.iter().map(parse_string).collect::<Option<_>>().filter(|_| !values.is_empty());
            options.null_strings = texts.ok_or_else(|| create_error("a string or a list of strings"))?;
        }
        ("dateformat", _) => options.date_format = Some(parse_text()?),
        ("timestampformat", _) => options.timestamp_format = Some(parse_text()?),
        ("trailer", _) => options.trailer = Some(parse_text()?),
        ("skip", _) => {
            options.skipped_line_count = value.to_string().parse().map_err(|_| create_error("a number of lines"))?
        }
        ("compression", _) => {
            options.compression = match parse_text()?.to_lowercase().as_str() {
                "auto" => None,
                "none" => Some(Compression::None),
                "gzip" => Some(Compression::Gzip),
                "zstd" => Some(Compression::Zstandard),
                _ => return Err(create_error("'auto', 'none', 'gzip' or 'zstd'")),
            };
        }
        _ => return plan_err!("read_csv has no option `{name}`; it has {OPTION_NAMES}"),
    }
    Ok(())
}
