//! Parses DuckDB's syntax with sqlparser, within stated limits of size and nesting.

mod clauses;
mod dialect;
mod lexer;
mod map_types;
mod pivot;
mod shorthand;
mod statement;
mod tokens;

use std::collections::BTreeSet;

use datafusion::common::{DataFusionError, Result, plan_datafusion_err};
use datafusion::sql::sqlparser::ast::{Expr, Query, Visit};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use dialect::AnalystDialect;
pub use lexer::number_parameters;
pub(crate) use lexer::{LocatedToken, scan_tokens};
pub(crate) use statement::{DefinitionBody, Statement, parse_statements};

/// The function that holds the keys of a `PIVOT` statement, as the first select item.
pub(crate) const PIVOT_MARKER: &str = "#pivot";
// The functions that `shorthand` and `tokens` make from other syntax.
pub(crate) const COMPREHENSION_MARKER: &str = "#comprehension";
pub(crate) const DESCRIBE_MARKER: &str = "#describe";
pub(crate) const NOT_MATERIALIZED_MARKER: &str = "#not materialized";
pub(crate) const PERCENT_MARKER: &str = "#percent";
pub(crate) const SAMPLE_MARKER: &str = "#sample";
pub(crate) const SUMMARIZE_MARKER: &str = "#summarize";
pub(crate) const UNPACK_MARKER: &str = "#unpack";

/// The rows that `EXCLUDE` removes from a frame. The parser makes its marker the last `PARTITION BY` key.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Exclusion {
    CurrentRow,
    Group,
    Ties,
}

impl Exclusion {
    fn get_marker(self) -> String {
        format!("#exclude {self:?}")
    }

    pub fn from_marker(key: &Expr) -> Option<Self> {
        let is_marker =
            |exclusion: &Self| matches!(key, Expr::Identifier(name) if name.value == exclusion.get_marker());
        [Self::CurrentRow, Self::Group, Self::Ties].into_iter().find(is_marker)
    }
}

/// The deepest nesting of parentheses, calls and subqueries.
const MAX_NESTING_DEPTH: usize = 100;
/// The most operators in one chain such as `a OR b OR c`, and the most joins and set operations in a statement.
const MAX_CHAIN_LENGTH: usize = 1000;

pub(crate) fn parse_query(sql: &str) -> Result<Box<Query>> {
    parse_tokens(&lexer::tokenize_text(sql)?, |parser| parser.parse_query())
}

pub(crate) fn parse_expression(sql: &str) -> Result<Expr> {
    parse_tokens(&lexer::tokenize_text(sql)?, |parser| parser.parse_expr())
}

/// Returns the numbers of the `?` and `$1` parameters.
pub fn list_positional_parameters(sql: &str) -> Result<BTreeSet<usize>> {
    Ok(lexer::tokenize_text(sql)?.iter().filter_map(|token| lexer::get_parameter_number(&token.token)).collect())
}

/// Fails unless `parse_node` consumes all of `tokens`, and the binder applies every clause of the node.
fn parse_tokens<Node: Visit>(
    tokens: &[LocatedToken],
    parse_node: impl FnOnce(&mut Parser) -> Result<Node, ParserError>,
) -> Result<Node> {
    let tokens = tokens::rewrite_tokens(tokens.iter().map(LocatedToken::to_token_with_span).collect())?;
    let tokens = map_types::join_map_parameters(tokens);
    let node = check_subqueries(&tokens).and_then(|()| {
        let mut parser = create_parser(tokens);
        let node = parse_node(&mut parser)?;
        // The rewrite has appended a semicolon.
        if parser.consume_token(&Token::SemiColon) {
            Ok(node)
        } else {
            parser.expected("end of statement", parser.peek_token())
        }
    });
    let node = node.map_err(describe_error)?;
    clauses::check_clauses(&node).map(|()| node)
}

fn create_parser(tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    Parser::new(&AnalystDialect).with_recursion_limit(2 * MAX_NESTING_DEPTH).with_tokens_with_locations(tokens)
}

/// Parses each subquery alone, innermost first. After an error in a subquery, sqlparser tries other readings of the
/// enclosing parentheses, and reports the error of the last one.
fn check_subqueries(tokens: &[TokenWithSpan]) -> Result<(), ParserError> {
    let (mut pending, mut starts) = (Vec::new(), Vec::new());
    for token in tokens {
        pending.push(token.clone());
        if token.token == Token::LParen {
            starts.push(pending.len());
        } else if token.token == Token::RParen
            && let Some(start) = starts.pop()
            && matches!(tokens::get_keyword(&pending[start].token), Keyword::SELECT | Keyword::WITH)
        {
            let mut parser = create_parser(pending.splice(start.., tokens::tokenize("SELECT 1)")).collect());
            parser.parse_query()?;
            parser.expect_token(&Token::RParen)?;
        }
    }
    Ok(())
}

fn describe_error(error: ParserError) -> DataFusionError {
    match error {
        ParserError::RecursionLimitExceeded => {
            plan_datafusion_err!("the SQL text exceeds the limit of {MAX_NESTING_DEPTH} levels of nesting")
        }
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            plan_datafusion_err!("syntax error: {message}")
        }
    }
}
