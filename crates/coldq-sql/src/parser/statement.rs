//! Parses a text that is planned as one query. [`Command`] reads each statement up to its body, and sqlparser the body.

use std::ops::ControlFlow;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{self, Expr, Ident, MacroArg, MacroDefinition, Query, Visit, Visitor};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::clauses::require_unique;
use super::lexer::{LocatedToken, tokenize_text};
use super::tokens::{get_keyword, is_word};
use super::{parse_query, parse_tokens};
use crate::command::{Command, Definition, ObjectKind, find_closing_parenthesis};

const MAX_SQL_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(crate) enum Statement {
    /// A query, or any statement that [`Command`] does not know.
    Query(ast::Statement),
    /// `SET`, `INSTALL` or `LOAD`.
    Setting(ast::Statement),
    /// `name` is in ASCII lowercase.
    Definition { name: String, body: DefinitionBody },
    /// A statement that only a session runs, with its first keyword.
    Command(String),
}

#[derive(Debug)]
pub(crate) enum DefinitionBody {
    Variable(Expr),
    Macro { parameters: Vec<MacroArg>, body: MacroDefinition },
    Table(Box<Query>),
    View { columns: Vec<Ident>, query: Box<Query> },
}

impl Visit for Statement {
    fn visit<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break> {
        match self {
            Self::Query(statement) | Self::Setting(statement) => statement.visit(visitor),
            Self::Definition { body, .. } => match body {
                DefinitionBody::Variable(value) => value.visit(visitor),
                DefinitionBody::Macro { parameters, body } => {
                    parameters.visit(visitor)?;
                    body.visit(visitor)
                }
                DefinitionBody::Table(query) | DefinitionBody::View { query, .. } => query.visit(visitor),
            },
            Self::Command(_) => ControlFlow::Continue(()),
        }
    }
}

pub(crate) fn parse_statements(sql: &str) -> Result<Vec<Statement>> {
    if sql.len() > MAX_SQL_BYTES {
        return plan_err!("the SQL text has {} bytes; the limit is {MAX_SQL_BYTES}", sql.len());
    }
    let parse_delimited_statement = |tokens: &[LocatedToken]| {
        let (sql, tokens) = match tokens {
            [tokens @ .., last] if last.token == Token::SemiColon => (&sql[..last.byte_offset], tokens),
            _ => (sql, tokens),
        };
        (!tokens.is_empty()).then(|| parse_statement(sql, tokens))
    };
    tokenize_text(sql)?
        .split_inclusive(|next| next.token == Token::SemiColon)
        .filter_map(parse_delimited_statement)
        .collect()
}

/// `tokens` are those of the last statement of `sql`.
fn parse_statement(sql: &str, tokens: &[LocatedToken]) -> Result<Statement> {
    let parse_all_tokens = || parse_tokens(tokens, |parser| parser.parse_statement());
    Ok(match Command::parse_tokens(sql, tokens)? {
        (Command::Query, _) => Statement::Query(parse_all_tokens()?),
        (Command::Setting, _) => Statement::Setting(parse_all_tokens()?),
        (Command::Create(definition), body_tokens) if definition.can_precede_query() => {
            let body = parse_body(&definition, body_tokens)?;
            Statement::Definition { name: definition.name.to_ascii_lowercase(), body }
        }
        _ => Statement::Command(tokens[0].token.to_string().to_uppercase()),
    })
}

fn parse_body(definition: &Definition, tokens: &[LocatedToken]) -> Result<DefinitionBody> {
    let parse_query_tokens = |tokens| parse_tokens(tokens, |parser| parser.parse_query());
    Ok(match definition.kind {
        ObjectKind::Variable => DefinitionBody::Variable(match tokens.first().map(|first| get_keyword(&first.token)) {
            Some(Keyword::SELECT | Keyword::WITH) => Expr::Subquery(parse_query_tokens(tokens)?),
            _ => parse_tokens(tokens, |parser| parser.parse_expr())?,
        }),
        // The command has turned a list of columns into a query.
        ObjectKind::Table if tokens.is_empty() => DefinitionBody::Table(parse_query(&definition.sql)?),
        ObjectKind::Table => DefinitionBody::Table(parse_query_tokens(tokens)?),
        ObjectKind::View | ObjectKind::MaterializedView => {
            let (columns, tokens) =
                parse_signature(tokens, |parser| parser.parse_parenthesized_column_list(IsOptional::Optional, true))?;
            DefinitionBody::View { columns, query: parse_query_tokens(tokens)? }
        }
        ObjectKind::Macro => {
            let (parameters, tokens) = parse_signature(tokens, parse_macro_parameters)?;
            require_unique("parameter", parameters.iter().map(|parameter| &parameter.name))?;
            let body = match tokens {
                [first, tokens @ ..] if is_word(&first.token, "table") => {
                    MacroDefinition::Table(parse_query_tokens(tokens)?)
                }
                _ => MacroDefinition::Expr(parse_tokens(tokens, |parser| parser.parse_expr())?),
            };
            DefinitionBody::Macro { parameters, body }
        }
    })
}

/// Parses any list in parentheses and the following `AS`. Returns the list and the remaining tokens.
fn parse_signature<Item: Visit>(
    tokens: &[LocatedToken],
    parse_list: impl FnOnce(&mut Parser) -> Result<Vec<Item>, ParserError>,
) -> Result<(Vec<Item>, &[LocatedToken])> {
    let list_length = match tokens {
        [first, rest @ ..] if first.token == Token::LParen => find_closing_parenthesis(rest).unwrap_or(rest.len()) + 2,
        _ => 0,
    };
    let (signature, body) = tokens.split_at(tokens.len().min(list_length + 1));
    let items = parse_tokens(signature, |parser| {
        let items = parse_list(parser)?;
        parser.expect_keyword_is(Keyword::AS).map(|()| items)
    })?;
    Ok((items, body))
}

fn parse_macro_parameters(parser: &mut Parser) -> Result<Vec<MacroArg>, ParserError> {
    let parse_parameter = |parser: &mut Parser| {
        let name = parser.parse_identifier()?;
        let has_default = parser.consume_token(&Token::Assignment) || parser.consume_token(&Token::RArrow);
        Ok(MacroArg { name, default_expr: has_default.then(|| parser.parse_expr()).transpose()? })
    };
    parser.expect_token(&Token::LParen)?;
    let parameters = parser.parse_comma_separated0(parse_parameter, Token::RParen)?;
    parser.expect_token(&Token::RParen).map(|_| parameters)
}
