//! Splits the text of a nested value, such as `[1, 'a,b', [2]]`, `{a: 1}` or `{a=1}`, into the texts of its parts, by
//! DuckDB's rules.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, ListBuilder, StringViewArray, StringViewBuilder, StructArray};
use datafusion::arrow::datatypes::{DataType, Fields};
use datafusion::common::{Result, exec_err, internal_err};

use super::{Arguments, Evaluate};
use crate::types::is_tuple;

/// Each takes the text, and whether an invalid one gives NULL instead of an error.
pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("split_list_text", |arguments| Ok(build_text_lists(split_texts(arguments, "list", split_elements)?))),
    ("split_map_text", split_map_texts),
    ("split_struct_text", split_struct_texts),
];

type Parts = Vec<Option<String>>;

fn split_texts(arguments: &Arguments, kind: &str, split: impl Fn(&str) -> Option<Parts>) -> Result<Vec<Option<Parts>>> {
    let is_try = *arguments.get_constant(1)? == true.into();
    let split_text = |text: Option<&str>| match (text, text.and_then(&split)) {
        (Some(text), None) if !is_try => exec_err!("could not convert '{text}' from VARCHAR to a {kind}"),
        (_, parts) => Ok(parts),
    };
    arguments.get_array(0)?.as_string_view().iter().map(split_text).collect()
}

fn build_text_lists(rows: Vec<Option<Parts>>) -> ArrayRef {
    let mut builder = ListBuilder::new(StringViewBuilder::new());
    builder.extend(rows);
    Arc::new(builder.finish())
}

/// Returns the keys if argument 2 is true, and else the values.
fn split_map_texts(arguments: &Arguments) -> Result<ArrayRef> {
    let has_keys = *arguments.get_constant(2)? == true.into();
    let split = |text: &str| {
        let entries = split_entries(text, '=')?.into_iter();
        entries.map(|(key, value)| key.is_some().then_some(if has_keys { key } else { value })).collect()
    };
    Ok(build_text_lists(split_texts(arguments, "map", split)?))
}

fn split_struct_texts(arguments: &Arguments) -> Result<ArrayRef> {
    let DataType::Struct(fields) = arguments.return_type else {
        return internal_err!("the return type must be a struct, but is {}", arguments.return_type);
    };
    let rows = split_texts(arguments, "struct", |text| split_fields(text, fields))?;
    let build_field = |index: usize| {
        Arc::new(StringViewArray::from_iter(rows.iter().map(|row| row.as_ref()?.get(index)?.as_deref()))) as ArrayRef
    };
    let nulls = rows.iter().map(Option::is_some).collect();
    Ok(Arc::new(StructArray::try_new(fields.clone(), (0..fields.len()).map(build_field).collect(), Some(nulls))?))
}

fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

fn is_quote(character: char) -> bool {
    matches!(character, '"' | '\'')
}

fn get_closing_bracket(character: char) -> Option<char> {
    [('[', ']'), ('{', '}'), ('(', ')')]
        .into_iter()
        .find_map(|(opening, closing)| (opening == character).then_some(closing))
}

/// Splits `text` at the first of `delimiters` outside quotes and brackets. Returns the trimmed part before it, the
/// delimiter and the rest.
fn split_part<'t>(text: &'t str, delimiters: &[char]) -> Option<(&'t str, char, &'t str)> {
    let (mut characters, mut brackets, mut quote) = (text.char_indices().peekable(), Vec::new(), None);
    while let Some((index, character)) = characters.next() {
        match character {
            '\\' if quote.is_some() => drop(characters.next()),
            '\\' => drop(characters.next_if(|&(_, next)| is_quote(next))),
            _ if quote.is_some() => quote = quote.filter(|&quote| quote != character),
            _ if is_quote(character) => quote = Some(character),
            _ if brackets.last() == Some(&character) => drop(brackets.pop()),
            _ if brackets.is_empty() && delimiters.contains(&character) => {
                return Some((text[..index].trim_matches(is_space), character, &text[index + 1..]));
            }
            _ => brackets.extend(get_closing_bracket(character)),
        }
    }
    None
}

fn read_part(part: &str) -> Option<String> {
    (!part.eq_ignore_ascii_case("null")).then(|| remove_quotes(part))
}

/// Returns the parts between the brackets `opening` and `closing`, or `None` if `text` has another form.
fn split_sequence(text: &str, opening: char, closing: char) -> Option<Vec<&str>> {
    let (mut rest, mut parts) = (text.trim_matches(is_space).strip_prefix(opening)?, Vec::new());
    loop {
        let (part, delimiter);
        (part, delimiter, rest) = split_part(rest, &[',', closing])?;
        parts.push(part);
        if delimiter == closing {
            return rest.is_empty().then_some(parts);
        }
    }
}

/// Returns `None` if `text` is no list.
fn split_elements(text: &str) -> Option<Parts> {
    let parts = split_sequence(text, '[', ']')?;
    Some(if parts == [""] { Vec::new() } else { parts.into_iter().map(read_part).collect() })
}

/// Returns the keys and values of `{key separator value, ..}`, or `None` if `text` has another form.
fn split_entries(text: &str, separator: char) -> Option<Vec<(Option<String>, Option<String>)>> {
    let (mut rest, mut entries) = (text.trim_matches(is_space).strip_prefix('{')?, Vec::new());
    if let Some(end) = rest.trim_start_matches(is_space).strip_prefix('}') {
        return end.is_empty().then_some(entries);
    }
    loop {
        let (key, value, delimiter);
        (key, _, rest) = split_part(rest, &[separator])?;
        (value, delimiter, rest) = split_part(rest, &[',', '}'])?;
        entries.push((read_part(key), read_part(value)));
        if delimiter == '}' {
            return rest.is_empty().then_some(entries);
        }
    }
}

/// Returns the leading `fields` from `(a, b)`, or all from `{name: a}`. A name must match exactly, and at most once.
fn split_fields(text: &str, fields: &Fields) -> Option<Parts> {
    if let Some(mut parts) = split_sequence(text, '(', ')') {
        parts.pop_if(|part| part.is_empty());
        return (parts.len() <= fields.len()).then(|| parts.into_iter().map(read_part).collect());
    }
    let mut values = vec![None; fields.len()];
    for (name, value) in split_entries(text, ':').filter(|_| !is_tuple(fields))? {
        if values[fields.find(&name?)?.0].replace(value).is_some() {
            return None;
        }
    }
    Some(values.into_iter().map(Option::flatten).collect())
}

/// Removes the quotes and escapes of `element`, except inside brackets.
fn remove_quotes(element: &str) -> String {
    let (mut text, mut characters, mut brackets, mut quote) =
        (String::new(), element.chars().peekable(), Vec::new(), None);
    while let Some(character) = characters.next() {
        match character {
            '\\' if brackets.is_empty() => {
                text.push(characters.next_if(|&next| quote.is_some() || is_quote(next)).unwrap_or(character));
            }
            _ if quote == Some(character) => quote = None,
            _ if quote.is_some() => text.push(character),
            _ if brackets.is_empty() && is_quote(character) => quote = Some(character),
            _ => {
                brackets.pop_if(|closing| *closing == character);
                brackets.extend(get_closing_bracket(character));
                text.push(character);
            }
        }
    }
    text
}
