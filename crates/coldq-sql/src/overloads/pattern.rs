//! Translates the patterns of RE2 to those of the `regex` crate.

use coldq_functions::kernels::wildcards::escape_character;
use datafusion::common::{Result, plan_err};

/// Translates from RE2, whose character classes are ASCII, and applies DuckDB's options.
pub(super) fn translate_pattern(pattern: &str, options: &str) -> Result<String> {
    let mut translated = String::new();
    for option in options.chars() {
        translated.push_str(match option {
            'i' => "(?i)",
            'c' => "(?-i)",
            's' => "(?s)",
            'm' | 'n' | 'p' => "(?-s)",
            'g' | 'l' => "",
            _ => return plan_err!("regular expression option '{option}' is not supported"),
        });
    }
    if options.contains('l') {
        return Ok(translated + &regex::escape(pattern));
    }
    // The offset in `translated` of the first member of the open character class.
    let (mut rest, mut class_start) = (pattern, None);
    while let Some(character) = take_character(&mut rest) {
        match (character, class_start) {
            ('\\', _) => translate_escape(&mut rest, &mut translated),
            ('[', None) => {
                translated.push('[');
                translated.extend(rest.starts_with('^').then(|| take_character(&mut rest)).flatten());
                class_start = Some(translated.len());
            }
            ('[', Some(_)) if let Some((name, after)) = rest.split_once(":]").filter(|_| rest.starts_with(':')) => {
                translated.extend(["[", name, ":]"]);
                rest = after;
            }
            (']', Some(start)) if translated.len() > start => {
                translated.push(']');
                class_start = None;
            }
            // RE2 has no nested classes, and none of the operators `&&`, `--` and `~~`.
            (_, Some(_)) => translated.push_str(&escape_character(character)),
            ('{', None) if !starts_with_repetition(rest) => translated.push_str(r"\{"),
            _ => translated.push(character),
        }
        let has_member = class_start.is_some_and(|start| translated.len() > start) && !translated.ends_with(']');
        if let Some(after) = rest.strip_prefix('-').filter(|after| has_member && !after.starts_with(']')) {
            rest = after;
            translated.push('-');
            match take_character(&mut rest) {
                Some('\\') => translate_escape(&mut rest, &mut translated),
                last => translated.extend(last.map(escape_character)),
            }
        }
    }
    Ok(translated)
}

fn take_character(text: &mut &str) -> Option<char> {
    text.chars().next().inspect(|character| *text = &text[character.len_utf8()..])
}

/// Whether `text` follows the brace of `{n}`, `{n,}` or `{n,m}`.
fn starts_with_repetition(text: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    text.starts_with(is_digit)
        && text.split_once('}').is_some_and(|(counts, _)| counts.replacen(',', "", 1).chars().all(is_digit))
}

/// Takes the text after a backslash from `rest`.
fn translate_escape(rest: &mut &str, translated: &mut String) {
    let is_octal = |digits: &&str| digits.bytes().all(|digit| (b'0'..b'8').contains(&digit));
    if let Some(code) = rest.get(..3).filter(is_octal).and_then(|digits| u8::from_str_radix(digits, 8).ok()) {
        *rest = &rest[3..];
        return translated.push_str(&escape_character(code.into()));
    }
    match take_character(rest) {
        Some('d') => translated.push_str("[0-9]"),
        Some('D') => translated.push_str("[^0-9]"),
        Some('w') => translated.push_str("[[:word:]]"),
        Some('W') => translated.push_str("[[:^word:]]"),
        Some('s') => translated.push_str(r"[\t\n\f\r ]"),
        Some('S') => translated.push_str(r"[^\t\n\f\r ]"),
        Some('b') => translated.push_str(r"(?-u:\b)"),
        Some('B') => translated.push_str(r"(?-u:\B)"),
        Some('Q') => {
            let literal;
            (literal, *rest) = rest.split_once(r"\E").unwrap_or((rest, ""));
            translated.push_str(&regex::escape(literal));
        }
        Some(letter @ ('p' | 'P' | 'x'))
            if let Some((name, after)) = rest.split_once('}').filter(|_| rest.starts_with('{')) =>
        {
            translated.push_str(&format!("\\{letter}{name}}}"));
            *rest = after;
        }
        Some(literal) if literal.is_ascii_punctuation() => translated.push_str(&escape_character(literal)),
        letter => translated.extend(['\\'].into_iter().chain(letter)),
    }
}
