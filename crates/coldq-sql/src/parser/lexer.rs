//! The only tokenizer of users' SQL.
//!
//! Invariant: a text has the same comments, literals and parameter numbers when it is split into statements, when a
//! statement is classified, and when it is parsed.

use std::borrow::Cow;

use datafusion::common::Result;
use datafusion::sql::sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer, Whitespace};

use super::describe_error;
use super::dialect::AnalystDialect;

/// A token that is neither white space nor a comment.
#[derive(Debug)]
pub(crate) struct LocatedToken {
    pub token: Token,
    pub byte_offset: usize,
    pub span: Span,
}

impl LocatedToken {
    /// Returns an identifier or a string literal.
    pub fn get_name(&self) -> Option<&str> {
        match &self.token {
            Token::Word(word) => Some(&word.value),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Some(text),
            _ => None,
        }
    }

    pub(super) fn to_token_with_span(&self) -> TokenWithSpan {
        TokenWithSpan::new(self.token.clone(), self.span)
    }
}

/// Returns the tokens before the first error, such as an unterminated literal or comment, and that error.
pub(crate) fn scan_tokens(sql: &str) -> (Vec<LocatedToken>, Result<()>) {
    let sql = normalize_comment_ends(sql);
    let (tokens, status) = tokenize_prefix(&sql);
    (locate_tokens(&sql, tokens).filter(|located| !is_blank(&located.token)).collect(), status)
}

/// Returns the tokens for the parser, with each `?` numbered.
pub(super) fn tokenize_text(sql: &str) -> Result<Vec<LocatedToken>> {
    let (mut tokens, status) = scan_tokens(sql);
    let mut max_number = 0;
    for LocatedToken { token, .. } in &mut tokens {
        if let Some(number) = number_anonymous_parameter(token, &mut max_number) {
            *token = Token::Placeholder(format!("${number}"));
        }
    }
    status.map(|()| tokens)
}

/// Replaces each `?` by `$1`, `$2` and so on, so that a statement of `sql` keeps its numbers when it is parsed alone.
pub fn number_parameters(sql: &str) -> String {
    let (mut numbered_sql, mut start, mut max_number) = (String::new(), 0, 0);
    for LocatedToken { token, byte_offset, .. } in scan_tokens(sql).0 {
        if let Some(number) = number_anonymous_parameter(&token, &mut max_number) {
            // The spaces keep `$1` apart from an adjacent word.
            numbered_sql += &format!("{} ${number} ", &sql[start..byte_offset]);
            start = byte_offset + 1;
        }
    }
    numbered_sql + &sql[start..]
}

/// Returns the number in `$1` or `?1`.
pub(super) fn get_parameter_number(token: &Token) -> Option<usize> {
    match token {
        Token::Placeholder(name) => name.trim_start_matches(['$', '?']).parse().ok(),
        _ => None,
    }
}

/// Returns the number of a `?`. As in DuckDB, it follows `max_number`, the highest one of the earlier tokens.
fn number_anonymous_parameter(token: &Token, max_number: &mut usize) -> Option<usize> {
    let is_anonymous = matches!(token, Token::Placeholder(name) if name == "?");
    *max_number = get_parameter_number(token).unwrap_or(0).max(max_number.saturating_add(is_anonymous.into()));
    is_anonymous.then_some(*max_number)
}

/// Pasted text may have zero-width spaces, and concatenated files several byte order marks.
fn is_blank(token: &Token) -> bool {
    matches!(token, Token::Whitespace(_) | Token::Char('\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}'))
}

fn tokenize_prefix(sql: &str) -> (Vec<TokenWithSpan>, Result<()>) {
    let mut tokens = Vec::new();
    let status = Tokenizer::new(&AnalystDialect, sql).tokenize_with_location_into_buf(&mut tokens);
    (tokens, status.map_err(|error| describe_error(error.into())))
}

fn locate_tokens(sql: &str, tokens: Vec<TokenWithSpan>) -> impl Iterator<Item = LocatedToken> {
    let (mut characters, mut location) = (sql.char_indices(), Location::new(1, 1));
    tokens.into_iter().map(move |TokenWithSpan { token, span }| {
        while location < span.start
            && let Some((_, character)) = characters.next()
        {
            location.column += 1;
            if character == '\n' {
                location = Location::new(location.line + 1, 1);
            }
        }
        LocatedToken { token, byte_offset: characters.offset(), span }
    })
}

/// Replaces a lone carriage return after a `--` comment by a line feed, at which alone sqlparser ends the comment.
/// Literals and byte offsets do not change.
fn normalize_comment_ends(sql: &str) -> Cow<'_, str> {
    if !sql.split('\r').skip(1).any(|rest| !rest.starts_with('\n')) {
        return sql.into();
    }
    let (text_with_line_feeds, mut normalized_sql, mut start) = (sql.replace('\r', "\n"), String::new(), 0);
    for located in locate_tokens(&text_with_line_feeds, tokenize_prefix(&text_with_line_feeds).0) {
        if matches!(located.token, Token::Whitespace(Whitespace::SingleLineComment { .. }))
            && let Some(length) = text_with_line_feeds[located.byte_offset..].find('\n')
        {
            normalized_sql.extend([&sql[start..located.byte_offset + length], "\n"]);
            start = located.byte_offset + length + 1;
        }
    }
    (normalized_sql + &sql[start..]).into()
}
