//! Splits the text of a list, such as `[1, 'a,b', [2]]`, into the texts of its elements, by DuckDB's rules.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, ListBuilder, StringViewBuilder};
use datafusion::common::{Result, exec_err};

use super::{Arguments, Evaluate};

/// Takes the text, and whether one that is no list gives NULL instead of an error.
pub(super) const KERNELS: &[(&str, Evaluate)] = &[("split_list_text", split_texts)];

fn split_texts(arguments: &Arguments) -> Result<ArrayRef> {
    let (is_try, mut builder) =
        (*arguments.get_constant(1)? == true.into(), ListBuilder::new(StringViewBuilder::new()));
    for text in arguments.get_array(0)?.as_string_view() {
        match (text, text.and_then(split_elements)) {
            (Some(text), None) if !is_try => return exec_err!("could not convert '{text}' from VARCHAR to a list"),
            (_, elements) => builder.append_option(elements),
        }
    }
    Ok(Arc::new(builder.finish()))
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

/// Returns `None` if `text` is no list.
fn split_elements(text: &str) -> Option<Vec<Option<String>>> {
    let content = text.trim_matches(is_space).strip_prefix('[')?.strip_suffix(']')?;
    let (mut elements, mut start) = (Vec::new(), 0);
    let (mut characters, mut brackets, mut quote) = (content.char_indices().peekable(), Vec::new(), None);
    while let Some((index, character)) = characters.next() {
        match character {
            '\\' if quote.is_some() => drop(characters.next()),
            '\\' => drop(characters.next_if(|&(_, next)| is_quote(next))),
            _ if quote.is_some() => quote = quote.filter(|&quote| quote != character),
            _ if is_quote(character) => quote = Some(character),
            _ if brackets.last() == Some(&character) => drop(brackets.pop()),
            ']' if brackets.is_empty() => return None,
            ',' if brackets.is_empty() => elements.push(&content[std::mem::replace(&mut start, index + 1)..index]),
            _ => brackets.extend(get_closing_bracket(character)),
        }
    }
    elements.extend((!content.chars().all(is_space)).then(|| &content[start..]));
    let elements = elements.into_iter().map(|element| element.trim_matches(is_space));
    let read_element = |element: &str| (!element.eq_ignore_ascii_case("null")).then(|| remove_quotes(element));
    (quote.is_none() && brackets.is_empty()).then(|| elements.map(read_element).collect())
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
