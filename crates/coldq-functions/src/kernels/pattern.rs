//! Regular expressions. The pattern is the second argument, a constant in the syntax of the `regex` crate.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::{Result, exec_datafusion_err};
use regex::Regex;

use super::string::{map_slices, split_strings};
use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("regexp_matches", |arguments| {
        let regex = compile_regex(arguments)?;
        arguments.map_rows(|row| Ok(Some(regex.is_match(row.get_string(0)))))
    }),
    ("regexp_extract", |arguments| {
        let (regex, group) = (compile_regex(arguments)?, arguments.get_constant_integer(2)? as usize);
        map_slices(arguments, |row| {
            regex
                .captures(row.get_string(0))
                .and_then(|captures| captures.get(group))
                .map_or("", |found| found.as_str())
        })
    }),
    ("regexp_extract_all", |arguments| {
        let (regex, group) = (compile_regex(arguments)?, arguments.get_constant_integer(2)? as usize);
        split_strings(arguments, arguments.get_array(0)?, |text, _| extract_groups(text, &regex, group))
    }),
    ("regexp_split", |arguments| {
        let regex = compile_regex(arguments)?;
        split_strings(arguments, arguments.get_array(0)?, |text, _| split_at_matches(text, &regex))
    }),
    ("regexp_replace", replace_matches),
];

/// Unlike `captures_iter`, also finds an empty match directly after another match.
fn extract_groups<'a>(text: &'a str, regex: &Regex, group: usize) -> Vec<Option<&'a str>> {
    let (mut groups, mut offset) = (Vec::new(), Some(0));
    while let Some(captures) = offset.and_then(|offset| regex.captures_at(text, offset)) {
        groups.push(captures.get(group).map(|found| found.as_str()));
        let found = captures.get_match();
        offset = (found.end().max(found.start() + 1)..=text.len()).find(|&offset| text.is_char_boundary(offset));
    }
    groups
}

/// As in DuckDB, an empty match at the start of a part splits off one character.
fn split_at_matches<'a>(text: &'a str, regex: &Regex) -> Vec<Option<&'a str>> {
    let (mut parts, mut start) = (Vec::new(), 0);
    while let Some(found) = regex.find_at(text, start) {
        let first_end = text.ceil_char_boundary(start + 1);
        if found.end() == start && first_end == text.len() {
            break;
        }
        let separator = if found.end() == start { first_end..first_end } else { found.range() };
        parts.push(Some(&text[start..separator.start]));
        start = separator.end;
    }
    parts.extend((!text.is_empty() || !regex.is_match(text)).then_some(Some(&text[start..])));
    parts
}

fn compile_regex(arguments: &Arguments) -> Result<Regex> {
    thread_local! {
        static LAST_REGEX: std::cell::RefCell<Option<Regex>> = const { std::cell::RefCell::new(None) };
    }
    let pattern = arguments.get_constant_string(1)?;
    LAST_REGEX.with_borrow_mut(|last_regex| match last_regex {
        Some(regex) if regex.as_str() == pattern => Ok(regex.clone()),
        _ => {
            let regex = Regex::new(pattern).map_err(|error| exec_datafusion_err!("invalid pattern: {error}"))?;
            Ok(last_regex.insert(regex).clone())
        }
    })
}

/// Takes the text, the pattern, a replacement with `\1` for groups, and the number of matches (0 for all).
fn replace_matches(arguments: &Arguments) -> Result<ArrayRef> {
    let (regex, limit) = (compile_regex(arguments)?, arguments.get_constant_integer(3)? as usize);
    arguments.map_rows(|row| {
        let expand = |captures: &regex::Captures| {
            let mut replacement = String::new();
            let mut characters = row.get_string(2).chars();
            while let Some(character) = characters.next() {
                let escaped = if character == '\\' { characters.next() } else { None };
                match escaped.and_then(|escaped| escaped.to_digit(10)) {
                    Some(group) => replacement.extend(captures.get(group as usize).map(|found| found.as_str())),
                    None => replacement.push(escaped.unwrap_or(character)),
                }
            }
            replacement
        };
        Ok(Some(regex.replacen(row.get_string(0), limit, expand).into_owned()))
    })
}
