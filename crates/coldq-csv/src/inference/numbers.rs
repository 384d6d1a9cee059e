//! Decides whether the separators in a CSV file's numbers mean thousands or decimals.
//!
//! Invariant: a separator means thousands only if a single value shows it, such as `1,234.5`, because one stray value among
//! `101.250` and `99.875` would otherwise multiply them by 1,000. A point that could separate decimals means thousands only
//! in a file that semicolons delimit, as spreadsheets do where the comma separates decimals.

use std::net::Ipv4Addr;
use std::sync::LazyLock;

use anyhow::{Result, anyhow, bail};
use arrow::array::StringArray;
use regex::Regex;

use super::columns::{compile_pattern, map_texts, matches_all};

static DECIMAL_COMMA: LazyLock<Regex> = LazyLock::new(|| compile_number_pattern(r"\.", ","));
static DECIMAL_POINT: LazyLock<Regex> = LazyLock::new(|| compile_number_pattern(",", r"\."));
static DOTTED_DATE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"[0-9]{1,2}\.[0-9]{1,2}\.[0-9]{4}( .*)?"));

fn compile_number_pattern(group_separator: &str, decimal_separator: &str) -> Regex {
    let groups = format!(r"({group_separator}[0-9]{{3}})+|([\p{{Zs}}'’][0-9]{{3}})+");
    let fraction = format!("({decimal_separator}[0-9]*)?");
    let ungrouped = format!("((0|[1-9][0-9]*){fraction}|{decimal_separator}[0-9]+)([eE][+-]?[0-9]{{1,3}})?");
    compile_pattern(&format!("[+-]?({ungrouped}|[1-9][0-9]{{0,2}}({groups}){fraction}|(?i:nan|inf|infinity))"))
}

pub fn is_separator(character: char) -> bool {
    !character.is_ascii_alphanumeric() && !['+', '-'].contains(&character)
}

/// The readings that all numbers of one column allow.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NumberStyle {
    /// Such as `1,234.5` and `2.25`.
    DecimalPoint,
    /// Such as `5.` beside `5.25`, which may also be section numbers.
    TrailingPoint,
    /// Such as `1.234,5`.
    GroupedDecimalComma,
    /// Such as `1.234.567`, which may also be an identifier.
    DottedGroups,
    /// Such as `12,37`, which may also be a list of codes.
    DecimalComma,
    /// Such as `1,234` and `101.250`.
    Ambiguous,
    /// Such as `1 000`.
    Integer,
}

fn classify_numbers(texts: &StringArray) -> Option<NumberStyle> {
    let values = || texts.iter().flatten();
    let shows_groups = values().any(|text| text.matches(is_separator).count() > 1);
    let has_both_separators = [',', '.'].iter().all(|&separator| values().any(|text| text.contains(separator)));
    if has_both_separators && !shows_groups {
        return None;
    }
    Some(match (matches_all(&DECIMAL_POINT, texts), matches_all(&DECIMAL_COMMA, texts)) {
        (true, true) if values().any(|text| text.contains([',', '.'])) => NumberStyle::Ambiguous,
        // `110'165` may be a price in 32nds.
        (true, true) if values().any(|text| text.contains(['\'', '’'])) => return None,
        (true, true) => NumberStyle::Integer,
        // `5.` may be an ordinal, so it says nothing about other columns. Such a column needs no rewriting.
        (true, false)
            if values().any(|text| text.ends_with('.'))
                && values().all(|text| !text.replace('.', "").contains(is_separator)) =>
        {
            let has_fraction = values().any(|text| !text.ends_with('.') && !DECIMAL_COMMA.is_match(text));
            return has_fraction.then_some(NumberStyle::TrailingPoint);
        }
        (true, false) => NumberStyle::DecimalPoint,
        (false, true) if values().all(|text| text.parse::<Ipv4Addr>().is_ok()) => return None,
        (false, true) if values().all(|text| !text.contains(',')) => NumberStyle::DottedGroups,
        (false, true) if values().any(|text| text.replace(',', "").contains(is_separator)) => {
            NumberStyle::GroupedDecimalComma
        }
        // `12,` may be a list, so it does not show that commas separate decimals.
        (false, true) if values().all(|text| !text.trim_end_matches(',').contains(',')) => return None,
        (false, true) if values().all(|text| DECIMAL_POINT.is_match(text.trim_end_matches(','))) => {
            NumberStyle::Ambiguous
        }
        (false, true) => NumberStyle::DecimalComma,
        (false, false) => return None,
    })
}

fn strip_accounting_sign(text: &str) -> Option<&str> {
    text.strip_suffix('-').or_else(|| text.strip_prefix('(')?.strip_suffix(')'))
}

/// Refuses a column of numbers that has both decimal points and decimal commas, or some such as `(5)` and `5-`.
fn check_single_notation(texts: &StringArray) -> Result<()> {
    let values = || texts.iter().flatten();
    let is_number = |text: &str| DECIMAL_POINT.is_match(text) || DECIMAL_COMMA.is_match(text);
    if !values().all(|text| is_number(strip_accounting_sign(text).unwrap_or(text))) || !values().any(is_number) {
        return Ok(());
    }
    if let Some(example) = values().find(|text| strip_accounting_sign(text).is_some()) {
        bail!(
            "`{example}` may be a negative number or a code; save numbers as -1234.5, or use a Parquet file for codes"
        );
    }
    if let Some(comma_example) = values().find(|text| text.contains(','))
        && let Some(point_example) = values().find(|text| text.contains('.') && text != &comma_example)
    {
        bail!("`{comma_example}` and `{point_example}` have different decimal separators; save numbers as 1234.5");
    }
    Ok(())
}

/// What all columns of a file show about its separators.
pub struct NumberFormat {
    delimiter: char,
    styles: Vec<NumberStyle>,
    /// Regions that write `15.01.2026` also write `1.500` for 1500.
    has_dotted_dates: bool,
}

impl NumberFormat {
    pub fn new(columns: &[StringArray], delimiter: char) -> Self {
        let has_dotted_dates = columns.iter().any(|texts| matches_all(&DOTTED_DATE, texts));
        Self { delimiter, styles: columns.iter().filter_map(classify_numbers).collect(), has_dotted_dates }
    }

    /// Returns `None` if `texts` are not numbers with separators.
    pub fn find_decimal_separator(&self, texts: &StringArray) -> Result<Option<char>> {
        let values = || texts.iter().flatten();
        let Some(style) = classify_numbers(texts) else { return check_single_notation(texts).map(|()| None) };
        let Some(example) = values()
            .find(|text| text.contains([',', '.']))
            .or_else(|| values().find(|text| text.contains(is_separator)))
        else {
            return Ok(None);
        };
        let has_style = |style| self.styles.contains(&style);
        let (has_points, has_grouped_commas) =
            (has_style(NumberStyle::DecimalPoint), has_style(NumberStyle::GroupedDecimalComma));
        let has_commas = has_grouped_commas || has_style(NumberStyle::DecimalComma);
        let is_regional = self.delimiter == ';' && !has_points;
        // Such as `101.250`, which every other reader takes for a decimal.
        let dotted_example = values().find(|text| text.contains('.') && DECIMAL_POINT.is_match(text));
        let describe_ambiguity = |example: &str, reason: &str| {
            anyhow!(
                "the separator of `{example}` may mean thousands or decimals{reason}; save numbers as 1234.5, with \
                 commas between fields"
            )
        };
        let decimal_separator = match (style, dotted_example) {
            (NumberStyle::DecimalPoint | NumberStyle::Integer, _) => '.',
            (NumberStyle::GroupedDecimalComma, Some(example)) if !is_regional => {
                return Err(describe_ambiguity(example, ""));
            }
            (NumberStyle::GroupedDecimalComma, _) => ',',
            (NumberStyle::DottedGroups, _) if is_regional => ',',
            (NumberStyle::DottedGroups | NumberStyle::TrailingPoint, _) => return Ok(None),
            (NumberStyle::DecimalComma, _) if !has_points && (has_grouped_commas || self.delimiter != ',') => ',',
            (NumberStyle::DecimalComma, _)
                if self.delimiter == ',' && (has_points || has_style(NumberStyle::TrailingPoint)) =>
            {
                return Ok(None);
            }
            (NumberStyle::DecimalComma, _) => {
                bail!("`{example}` may be a number or a list; save numbers as 1234.5, or use a Parquet file for lists")
            }
            (NumberStyle::Ambiguous, None) if is_regional && has_commas => ',',
            (NumberStyle::Ambiguous, Some(_)) if is_regional && has_grouped_commas => ',',
            (NumberStyle::Ambiguous, Some(_)) if has_commas && !has_points => {
                return Err(describe_ambiguity(example, ", since another column may have decimal commas"));
            }
            (NumberStyle::Ambiguous, _) if self.has_dotted_dates && !has_points && self.delimiter != ',' => {
                return Err(describe_ambiguity(example, " in a file with dates such as 15.01.2026"));
            }
            (NumberStyle::Ambiguous, Some(_)) if self.delimiter == ',' || self.delimiter != ';' && !has_commas => '.',
            (NumberStyle::Ambiguous, _) => return Err(describe_ambiguity(example, "")),
        };
        Ok(Some(decimal_separator))
    }
}

/// Returns `texts` with decimal points and without digit groups. A number with other `separators` becomes NULL.
pub fn normalize_numbers(texts: &StringArray, decimal_separator: char, separators: &str) -> StringArray {
    let pattern = if decimal_separator == ',' { &DECIMAL_COMMA } else { &DECIMAL_POINT };
    let is_group_separator = |character| is_separator(character) && character != decimal_separator;
    let is_unknown_separator = |character| is_separator(character) && !separators.contains(character);
    map_texts(texts, |text| {
        (pattern.is_match(text) && !text.contains(is_unknown_separator))
            .then(|| text.replace(is_group_separator, "").replace(',', "."))
    })
}
