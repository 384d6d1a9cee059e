//! Finds the statements of a SQL text without parsing it.

use datafusion::common::Result;
use datafusion::sql::sqlparser::tokenizer::Token;

use crate::parser::{LocatedToken, scan_tokens};

/// Fails if the text ends inside a literal or a block comment.
pub(crate) fn tokenize_sql(sql: &str) -> Result<Vec<LocatedToken>> {
    let (tokens, status) = scan_tokens(sql);
    status.map(|()| tokens)
}

/// Returns true for statements that end with `;`, and for nothing but comments.
pub fn is_complete_sql(sql: &str) -> bool {
    tokenize_sql(sql).is_ok_and(|tokens| tokens.last().is_none_or(|last| last.token == Token::SemiColon))
}

/// Splits at each `;` that is outside literals and comments, and leaves out empty statements. After an unterminated
/// literal or comment, the rest of the text belongs to the last statement.
pub fn split_statements(sql: &str) -> Vec<&str> {
    let ((tokens, status), mut statements) = (scan_tokens(sql), Vec::new());
    let (mut start, mut has_token) = (0, false);
    for LocatedToken { token, byte_offset, .. } in tokens {
        let is_separator = token == Token::SemiColon;
        if is_separator {
            statements.extend(has_token.then(|| &sql[start..byte_offset]));
            start = byte_offset + 1;
        }
        has_token = !is_separator;
    }
    statements.extend((has_token || status.is_err()).then(|| &sql[start..]));
    statements
}

/// Returns `statement` from its first token on.
pub fn trim_leading_comments(statement: &str) -> &str {
    &statement[scan_tokens(statement).0.first().map_or(0, |first| first.byte_offset)..]
}

/// Also quotes a plain name, which may be a keyword.
pub fn quote_name(name: &str) -> String {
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

    #[test]
    fn comments_and_literals_end_where_the_parser_ends_them() {
        assert!(split_statements("/* /* note */ ; DROP TABLE t; */").is_empty());
        assert!(!is_complete_sql("/* /* note */ ; DROP TABLE t;"));
        assert_eq!(split_statements("a; -- it's\rb 'x\ry'; c"), ["a", " -- it's\rb 'x\ry'", " c"]);
        assert_eq!(split_statements(r"a E'\';'; b"), [r"a E'\';'", " b"]);
        assert_eq!(split_statements("a; 'b; c"), ["a", " 'b; c"]);
    }
}
