//! Rewrites `[WITH ...] DELETE FROM table [[AS] alias] [USING ...] [WHERE ...]` as a query. Parameters keep their order.

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;

use super::{CommandParser, Delete};
use crate::TableName;
use crate::text::quote_name;

const CLAUSE_KEYWORDS: [&str; 3] = ["using", "where", "returning"];

impl<'a> CommandParser<'a> {
    fn is_at_keyword(&self, keywords: &[&str]) -> bool {
        keywords.iter().any(|keyword| CommandParser { ..*self }.accept_words(keyword))
    }

    /// Consumes and returns the text before the first of `keywords` outside parentheses, or before an unmatched `)`.
    fn take_text_until(&mut self, keywords: &[&str]) -> &'a str {
        let (start, mut depth, mut follows_period) = (self.get_byte_offset(), 0, false);
        while let Some((next, rest)) = self.tokens.split_first()
            && (depth > 0 || next.token != Token::RParen && (follows_period || !self.is_at_keyword(keywords)))
        {
            depth += i32::from(next.token == Token::LParen) - i32::from(next.token == Token::RParen);
            (follows_period, self.tokens) = (next.token == Token::Period, rest);
        }
        &self.sql[start..self.get_byte_offset()]
    }

    /// Consumes `DELETE`, and returns the `WITH` clause before it, which may be empty.
    pub(super) fn accept_delete(&mut self) -> Option<&'a str> {
        let with_clause =
            if self.is_at_keyword(&["with"]) { self.take_text_until(&["delete", "select", "from"]) } else { "" };
        self.accept_words("delete").then_some(with_clause)
    }

    pub(super) fn parse_delete(&mut self, with_clause: &str) -> Result<Delete> {
        self.expect_words("from")?;
        let parts = self.parse_path()?;
        let table_name = TableName::from_parts(&parts);
        // No common table expression hides a qualified name.
        let mut tables = match table_name.attached_key {
            Some(_) => parts.iter().map(|part| quote_name(part)).join("."),
            None => format!("memory.{}", quote_name(&table_name.shared_name)),
        };
        if self.accept_words("as") || !self.tokens.is_empty() && !self.is_at_keyword(&CLAUSE_KEYWORDS) {
            tables += &format!(" AS {}", quote_name(&self.parse_name()?));
        }
        // Each text may end in a comment.
        if self.accept_words("using") {
            tables += &format!(", {}\n", self.take_text_until(&CLAUSE_KEYWORDS[1..]));
            if tables.ends_with(", \n") {
                return Err(self.create_error("a table"));
            }
        }
        let condition = if self.accept_words("where") { self.take_text_until(&CLAUSE_KEYWORDS[2..]) } else { "true" };
        if condition.is_empty() {
            return Err(self.create_error("a condition"));
        } else if self.accept_words("returning") {
            return plan_err!("RETURNING is not supported; select the rows before the DELETE");
        }
        self.expect_end()?;
        // The parentheses exclude further clauses. Alone, they would make a subquery of a condition such as `SELECT 1`.
        Ok(Delete { table_name, query: format!("{with_clause}SELECT * FROM {tables} WHERE (true AND {condition}\n)") })
    }
}
