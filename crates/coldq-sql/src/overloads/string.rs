//! String functions and pattern matching.

use coldq_functions::types::{BIGINT, BOOLEAN, DOUBLE, HUGEINT, VARCHAR, create_list_type, is_integer};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use itertools::Itertools;

use super::pattern::translate_pattern;
use super::{Resolver, Typed};

const BLOB: DataType = DataType::BinaryView;

/// Functions that are one kernel with fixed types: the names, the kernel, the parameter types and the return type.
const PLAIN_FUNCTIONS: &[(&[&str], &str, &[DataType], DataType)] = &[
    (&["lower", "lcase"], "lower", &[VARCHAR], VARCHAR),
    (&["upper", "ucase"], "upper", &[VARCHAR], VARCHAR),
    (&["reverse"], "reverse", &[VARCHAR], VARCHAR),
    (&["md5"], "md5", &[VARCHAR], VARCHAR),
    (&["sha256"], "sha256", &[VARCHAR], VARCHAR),
    (&["hex", "to_hex"], "to_hex", &[VARCHAR], VARCHAR),
    (&["hex", "to_hex"], "to_hex", &[BLOB], VARCHAR),
    (&["hex", "to_hex"], "hex", &[BIGINT], VARCHAR),
    (&["md5"], "md5", &[BLOB], VARCHAR),
    (&["sha256"], "sha256", &[BLOB], VARCHAR),
    (&["from_hex", "unhex"], "from_hex", &[VARCHAR], BLOB),
    (&["base64", "to_base64"], "to_base64", &[BLOB], VARCHAR),
    (&["from_base64"], "from_base64", &[VARCHAR], BLOB),
    (&["encode"], "encode", &[VARCHAR], BLOB),
    (&["decode"], "decode", &[BLOB], VARCHAR),
    (&["octet_length"], "strlen", &[BLOB], BIGINT),
    (&["bin", "to_binary"], "to_binary", &[VARCHAR], VARCHAR),
    (&["bin", "to_binary"], "bin", &[BIGINT], VARCHAR),
    (&["bar"], "bar", &[DOUBLE, DOUBLE, DOUBLE, DOUBLE], VARCHAR),
    (&["length", "len", "char_length", "character_length"], "length", &[VARCHAR], BIGINT),
    (&["strlen"], "strlen", &[VARCHAR], BIGINT),
    (&["chr"], "chr", &[BIGINT], VARCHAR),
    (&["contains"], "contains", &[VARCHAR, VARCHAR], BOOLEAN),
    (&["starts_with", "prefix"], "starts_with", &[VARCHAR, VARCHAR], BOOLEAN),
    (&["ends_with", "suffix"], "ends_with", &[VARCHAR, VARCHAR], BOOLEAN),
    (&["strpos", "instr", "position"], "strpos", &[VARCHAR, VARCHAR], BIGINT),
    (&["levenshtein", "editdist3"], "levenshtein", &[VARCHAR, VARCHAR], BIGINT),
    (&["damerau_levenshtein"], "damerau_levenshtein", &[VARCHAR, VARCHAR], BIGINT),
    (&["hamming", "mismatches"], "hamming", &[VARCHAR, VARCHAR], BIGINT),
    (&["jaccard"], "jaccard", &[VARCHAR, VARCHAR], DOUBLE),
    (&["jaro_similarity"], "jaro_similarity", &[VARCHAR, VARCHAR], DOUBLE),
    (&["jaro_winkler_similarity"], "jaro_winkler_similarity", &[VARCHAR, VARCHAR], DOUBLE),
    (&["format_bytes", "formatreadablesize"], "format_bytes", &[BIGINT], VARCHAR),
    (&["formatreadabledecimalsize"], "format_decimal_bytes", &[BIGINT], VARCHAR),
    (&["substring", "substr"], "substring", &[VARCHAR, BIGINT, BIGINT], VARCHAR),
    (&["left"], "left", &[VARCHAR, BIGINT], VARCHAR),
    (&["right"], "right", &[VARCHAR, BIGINT], VARCHAR),
    (&["trim"], "trim", &[VARCHAR, VARCHAR], VARCHAR),
    (&["ltrim"], "ltrim", &[VARCHAR, VARCHAR], VARCHAR),
    (&["rtrim"], "rtrim", &[VARCHAR, VARCHAR], VARCHAR),
    (&["split_part"], "split_part", &[VARCHAR, VARCHAR, BIGINT], VARCHAR),
    (&["replace"], "replace", &[VARCHAR, VARCHAR, VARCHAR], VARCHAR),
    (&["translate"], "translate", &[VARCHAR, VARCHAR, VARCHAR], VARCHAR),
    (&["repeat"], "repeat", &[VARCHAR, BIGINT], VARCHAR),
    (&["lpad"], "lpad", &[VARCHAR, BIGINT, VARCHAR], VARCHAR),
    (&["rpad"], "rpad", &[VARCHAR, BIGINT, VARCHAR], VARCHAR),
];

/// Unicode's space separators, which `trim` removes by default. Tabs and line ends are not among them.
const SPACES: &str = " \u{a0}\u{1680}\u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\u{2005}\u{2006}\u{2007}\u{2008}\u{2009}\u{200a}\u{202f}\u{205f}\u{3000}";

impl Resolver {
    pub(super) fn call_string_function(&self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        if let ("hex" | "to_hex" | "bin" | "to_binary", [integer]) = (name, arguments)
            && [HUGEINT, DataType::UInt64].contains(&integer.data_type)
        {
            let kernel = if name.ends_with("hex") { "wide_hex" } else { "wide_bin" };
            return self.cast(integer, &HUGEINT)?.apply(kernel, [], VARCHAR).map(Some);
        }
        let is_match = |(names, _, parameters, _): &&(&[&str], &str, &[DataType], DataType)| {
            names.contains(&name) && parameters.len() == arguments.len()
        };
        let coerce_all = |parameters: &[DataType]| -> Result<Vec<Typed>> {
            arguments.iter().zip(parameters).map(|(argument, target)| self.coerce(argument, target)).collect()
        };
        let overload = PLAIN_FUNCTIONS.iter().filter(is_match).find_or_first(|overload| coerce_all(overload.2).is_ok());
        if let Some((_, kernel, parameters, return_type)) = overload {
            return Typed::call_kernel(kernel, coerce_all(parameters)?, return_type.clone()).map(Some);
        }
        let cast_all =
            |values: &[Typed]| values.iter().map(|value| self.cast(value, &VARCHAR)).collect::<Result<Vec<_>>>();
        Ok(Some(match (name, arguments) {
            ("trim" | "ltrim" | "rtrim", [text]) => {
                self.call_function(name, &[text.clone(), Typed::from_text(SPACES)])?
            }
            ("substring" | "substr", [text, start]) => {
                self.call_function(name, &[text.clone(), start.clone(), Typed::from_value(i64::from(u32::MAX))])?
            }
            ("unicode" | "ord" | "ascii", [text]) => {
                let empty_result = Typed::from_value(if name == "ascii" { 0_i64 } else { -1 });
                self.cast(&self.coerce_to_text(text)?.apply("unicode", [empty_result], BIGINT)?, &DataType::Int32)?
            }
            ("bar", [_, _, _]) => self.call_function(name, &[arguments, &[Typed::from_value(80)]].concat())?,
            ("concat", [_, ..]) => Typed::from_text("").apply("concat_ws", cast_all(arguments)?, VARCHAR)?,
            ("concat_ws", [separator, values @ ..]) if !values.is_empty() && !separator.data_type.is_nested() => {
                let separator = self.cast(separator, &VARCHAR)?;
                let format_value = |value: &Typed| match &value.data_type {
                    DataType::List(field) if matches!(field.data_type(), DataType::List(_)) => {
                        plan_err!("concat_ws takes no nested lists")
                    }
                    DataType::List(_) => {
                        self.cast(value, &create_list_type(VARCHAR))?.apply("list_join", [separator.clone()], VARCHAR)
                    }
                    _ => self.cast(value, &VARCHAR),
                };
                separator.apply(name, values.iter().map(format_value).collect::<Result<Vec<_>>>()?, VARCHAR)?
            }
            ("string_split" | "str_split" | "string_to_array" | "split", [text, separator]) => {
                let separator = self.coerce_to_text(separator)?;
                self.coerce_to_text(text)?.apply("string_split", [separator], create_list_type(VARCHAR))?
            }
            ("printf" | "format", [template, values @ ..]) => {
                let cast_value = |value: &Typed| match &value.data_type {
                    DataType::Boolean => Ok(value.clone()),
                    integer if is_integer(integer) => self.cast(value, &BIGINT),
                    number if number.is_numeric() => self.cast(value, &DOUBLE),
                    _ => self.cast(value, &VARCHAR),
                };
                let values = values.iter().map(cast_value).collect::<Result<Vec<_>>>()?;
                Typed::from_text(template.require_text("the template")?).apply(name, values, VARCHAR)?
            }
            (_, [text, pattern, rest @ ..]) if name.starts_with("regexp_") || name.ends_with("_split_regex") => {
                return self.call_regex_function(name, &self.coerce_to_text(text)?, pattern, rest);
            }
            _ => return Ok(None),
        }))
    }

    fn call_regex_function(&self, name: &str, text: &Typed, pattern: &Typed, rest: &[Typed]) -> Result<Option<Typed>> {
        let option_index = usize::from(name == "regexp_replace" || name.starts_with("regexp_extract"));
        let options = rest.get(option_index).map(|options| options.require_text("the options of a pattern"));
        let options = options.transpose()?.unwrap_or_default();
        let mut pattern = translate_pattern(&pattern.require_text("a regular expression")?, &options)?;
        if name == "regexp_full_match" {
            pattern = format!("^(?:{pattern})$");
        }
        let pattern = Typed::from_text(pattern);
        // Matching one value reveals an invalid pattern before the query starts.
        Typed::from_text("").apply("regexp_matches", [pattern.clone()], BOOLEAN)?;
        let get_group = || rest.first().map_or(Ok(0), |group| self.require_integer(group, "the group index"));
        Ok(Some(match (name, rest) {
            ("regexp_matches" | "regexp_full_match", [] | [_]) => text.apply("regexp_matches", [pattern], BOOLEAN)?,
            ("regexp_extract", [names] | [names, _]) if names.data_type.is_nested() => {
                let extract_group = |(group, name): (i64, String)| {
                    Ok((name, text.apply("regexp_extract", [pattern.clone(), Typed::from_value(group)], VARCHAR)?))
                };
                let fields = (1..).zip(names.require_texts("the group names")?).map(extract_group);
                self.keep_if(text.expr.clone().is_not_null(), self.create_struct(fields.collect::<Result<_>>()?)?)?
            }
            ("regexp_extract", [] | [_] | [_, _]) => {
                text.apply(name, [pattern, Typed::from_value(get_group()?)], VARCHAR)?
            }
            ("regexp_extract_all", [] | [_] | [_, _]) => {
                text.apply(name, [pattern, Typed::from_value(get_group()?)], create_list_type(VARCHAR))?
            }
            ("regexp_replace", [replacement] | [replacement, _]) => {
                let limit = Typed::from_value(i64::from(!options.contains('g')));
                text.apply(name, [pattern, self.coerce_to_text(replacement)?, limit], VARCHAR)?
            }
            ("regexp_split_to_array" | "string_split_regex" | "str_split_regex", [] | [_]) => {
                text.apply("regexp_split", [pattern], create_list_type(VARCHAR))?
            }
            _ => return Ok(None),
        }))
    }

    pub fn match_glob(&self, text: &Typed, pattern: &Typed) -> Result<Typed> {
        self.coerce_to_text(text)?.apply("glob", [self.coerce_to_text(pattern)?], BOOLEAN)
    }

    /// The `||` operator.
    pub fn concatenate(&self, left: &Typed, right: &Typed) -> Result<Typed> {
        if let (DataType::List(_), _) | (_, DataType::List(_)) = (&left.data_type, &right.data_type) {
            let are_present = left.expr.clone().is_not_null().and(right.expr.clone().is_not_null());
            return self.keep_if(are_present, self.call_function("list_concat", &[left.clone(), right.clone()])?);
        }
        if left.data_type == BLOB && right.data_type == BLOB {
            return left.apply("concat_bytes", [right.clone()], BLOB);
        }
        self.cast(left, &VARCHAR)?.apply("concat", [self.cast(right, &VARCHAR)?], VARCHAR)
    }

    /// `LIKE` and `ILIKE`. DuckDB has no default escape character, while DataFusion's is the backslash.
    pub fn match_like(
        &self,
        text: &Typed,
        pattern: &Typed,
        escape: Option<&Typed>,
        ignores_case: bool,
    ) -> Result<Typed> {
        let pattern = match escape {
            None => {
                self.call_function("replace", &[pattern.clone(), Typed::from_text("\\"), Typed::from_text("\\\\")])?
            }
            Some(escape) => {
                self.coerce_to_text(pattern)?.apply("translate_escapes", [self.coerce_to_text(escape)?], VARCHAR)?
            }
        };
        // Arrow's ILIKE folds case by other rules than `lower`.
        let [text, pattern] = [self.coerce_to_text(text)?, pattern]
            .map(|value| if ignores_case { value.apply("lower", [], VARCHAR) } else { Ok(value) });
        Ok(Typed::from_predicate(text?.expr.like(pattern?.expr)))
    }
}
