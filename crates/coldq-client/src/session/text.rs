//! Finds the statements and names of a SQL text without parsing it.

use datafusion::sql::sqlparser::dialect::DuckDbDialect;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

/// A token that is neither white space nor a comment.
pub(super) struct LocatedToken {
    pub token: Token,
    pub byte_offset: usize,
}

impl LocatedToken {
    /// Returns an identifier or a string literal.
    pub fn get_name(&self) -> Option<&str> {
        match &self.token {
            Token::Word(word) => Some(&word.value),
            Token::SingleQuotedString(text) => Some(text),
            _ => None,
        }
    }
}

/// Returns `None` if the text ends inside a literal or a block comment.
pub(super) fn tokenize_sql(sql: &str) -> Option<Vec<LocatedToken>> {
    let tokens = Tokenizer::new(&DuckDbDialect {}, sql).tokenize_with_location().ok()?;
    let (mut characters, mut location) = (sql.char_indices(), Location::new(1, 1));
    let locate_token = |TokenWithSpan { token, span }| {
        while location < span.start
            && let Some((_, character)) = characters.next()
        {
            location.column += 1;
            if character == '\n' {
                location = Location::new(location.line + 1, 1);
            }
        }
        LocatedToken { token, byte_offset: characters.offset() }
    };
    let is_blank = |token: &Token| matches!(token, Token::Whitespace(_) | Token::Char('\u{feff}' | '\u{200b}'));
    Some(tokens.into_iter().filter(|token| !is_blank(&token.token)).map(locate_token).collect())
}

/// Returns true for statements that end with `;`, and for nothing but comments.
pub fn is_complete_sql(sql: &str) -> bool {
    tokenize_sql(sql).is_some_and(|tokens| tokens.last().is_none_or(|last| last.token == Token::SemiColon))
}

/// Splits at each `;` that is outside literals and comments, and leaves out empty statements.
pub fn split_statements(sql: &str) -> Vec<&str> {
    let Some(tokens) = tokenize_sql(sql) else { return vec![sql] };
    let mut start = 0;
    let get_text = |tokens: &[LocatedToken]| {
        let separator = tokens.last().filter(|last| last.token == Token::SemiColon);
        let end = separator.map_or(sql.len(), |separator| separator.byte_offset);
        let text = &sql[std::mem::replace(&mut start, end + 1)..end];
        (tokens[0].token != Token::SemiColon).then_some(text)
    };
    tokens.split_inclusive(|token| token.token == Token::SemiColon).filter_map(get_text).collect()
}

/// Returns the identifiers, keywords and string literals in lowercase.
pub(super) fn list_names(sql: &str) -> Vec<String> {
    tokenize_sql(sql).iter().flatten().filter_map(LocatedToken::get_name).map(str::to_lowercase).collect()
}

/// Also quotes a plain name, which may be a keyword.
pub(crate) fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn semicolons_in_literals_and_comments_end_no_statement() {
        let first_statement = "SELECT 'é;' AS \"a;b\" /* ; */ -- ;\r\n";
        assert!(!is_complete_sql(first_statement));
        assert!(!is_complete_sql("SELECT 'a;"));
        assert!(is_complete_sql("SELECT 1; -- done"));
        assert_eq!(split_statements(&format!("{first_statement};;SELECT 2; -- c")), [first_statement, "SELECT 2"]);
    }
}
