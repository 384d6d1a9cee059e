//! The patterns of `GLOB`, and those of `LIKE` with `ESCAPE`. Each row may have its own.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::{Result, exec_err};
use regex::Regex;

use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("glob", match_globs),
    // Takes a pattern of `LIKE` and its escape character, and returns the pattern with a backslash as that character.
    ("translate_escapes", |arguments| {
        arguments.map_rows(|row| translate_escapes(row.get_string(0), row.get_string(1)).map(Some))
    }),
];

/// Takes the text and the pattern.
fn match_globs(arguments: &Arguments) -> Result<ArrayRef> {
    thread_local! {
        static LAST_GLOB: std::cell::RefCell<(String, Option<Regex>)> = const { std::cell::RefCell::new((String::new(), None)) };
    }
    LAST_GLOB.with_borrow_mut(|(last_pattern, regex)| {
        arguments.map_rows(|row| {
            let (text, pattern) = (row.get_string(0), row.get_string(1));
            if !pattern.contains(['*', '?', '[', '\\']) {
                return Ok(Some(text == pattern));
            }
            if pattern != last_pattern {
                (*regex, *last_pattern) = (compile_glob(pattern)?, pattern.to_owned());
            }
            Ok(Some(regex.as_ref().is_some_and(|regex| regex.is_match(text))))
        })
    })
}

/// Returns `None` for a pattern that ends inside a class or an escape. As in DuckDB, it matches nothing.
fn compile_glob(pattern: &str) -> Result<Option<Regex>> {
    let Some(translated) = translate_glob(pattern) else { return Ok(None) };
    Regex::new(&format!("(?s)^{translated}$"))
        .map(Some)
        .or_else(|error| exec_err!("invalid pattern '{pattern}': {error}"))
}

fn translate_glob(pattern: &str) -> Option<String> {
    let (mut translated, mut characters) = (String::new(), pattern.chars().peekable());
    while let Some(character) = characters.next() {
        match character {
            '*' => translated.push_str(".*"),
            '?' => translated.push('.'),
            '[' => {
                translated.push_str(if characters.next_if_eq(&'!').is_some() { "[^" } else { "[" });
                // A bracket directly after the opening one is a member.
                let mut first = characters.next()?;
                loop {
                    let is_range = characters.peek() == Some(&'-') && characters.clone().nth(1) != Some(']');
                    let last = if is_range { characters.nth(1)? } else { first };
                    translated.push_str(&match first <= last {
                        true => format!("{}-{}", escape_character(first), escape_character(last)),
                        false => r"[^\s\S]".to_owned(),
                    });
                    first = characters.next()?;
                    if first == ']' {
                        break translated.push(']');
                    }
                }
            }
            '\\' => translated.push_str(&escape_character(characters.next()?)),
            _ => translated.push_str(&escape_character(character)),
        }
    }
    Some(translated)
}

fn translate_escapes(pattern: &str, escape: &str) -> Result<String> {
    let mut escape_characters = escape.chars();
    let (escape, None) = (escape_characters.next(), escape_characters.next()) else {
        return exec_err!("ESCAPE takes one character");
    };
    let (mut translated, mut characters) = (String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        let literal = match Some(character) == escape {
            true if characters.as_str().is_empty() => {
                return exec_err!("the pattern '{pattern}' ends with its escape character");
            }
            true => characters.next(),
            false => Some(character).filter(|&plain| plain == '\\'),
        };
        translated.extend(literal.filter(|literal| "%_\\".contains(*literal)).map(|_| '\\'));
        translated.push(literal.unwrap_or(character));
    }
    Ok(translated)
}

/// Returns a pattern of the `regex` crate that matches only `character`, also inside a class.
pub fn escape_character(character: char) -> String {
    format!("\\x{{{:x}}}", u32::from(character))
}
