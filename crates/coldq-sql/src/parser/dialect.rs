//! sqlparser's DuckDB dialect with DuckDB's operator precedence, which is PostgreSQL's, and further syntax.

use std::any::TypeId;

use datafusion::sql::sqlparser::ast::{BinaryOperator, DateTimeField, Expr, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, DuckDbDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::MAX_CHAIN_LENGTH;
use super::tokens::is_word;

/// `a < b = ANY (..)` is `a < (b = ANY (..))`, and likewise after `BETWEEN` and `LIKE`.
const QUANTIFIED_COMPARISON_PRECEDENCE: u8 = 21;
/// `||`, `&`, `<<`, `~` and other operators without a precedence of their own.
const OTHER_OPERATOR_PRECEDENCE: u8 = 25;
const EXPONENT_PRECEDENCE: u8 = 43;
const SIGN_PRECEDENCE: u8 = 47;

#[derive(Debug)]
pub(super) struct AnalystDialect;

macro_rules! enable_features {
    ($($feature:ident),* $(,)?) => {$(
        fn $feature(&self) -> bool {
            true
        }
    )*};
}

impl Dialect for AnalystDialect {
    enable_features!(
        allow_extract_single_quotes,
        support_map_literal_syntax,
        supports_array_typedef_with_brackets,
        supports_bitwise_shift_operators,
        supports_comma_separated_trim,
        supports_dictionary_syntax,
        supports_explain_with_utility_options,
        supports_filter_during_aggregation,
        supports_from_first_select,
        supports_group_by_expr,
        supports_install,
        supports_lambda_functions,
        supports_load_extension,
        supports_named_fn_args_with_assignment_operator,
        supports_nested_comments,
        supports_notnull_operator,
        supports_numeric_literal_underscores,
        supports_order_by_all,
        supports_select_wildcard_exclude,
        supports_select_wildcard_ilike,
        supports_select_wildcard_rename,
        supports_select_wildcard_replace,
        supports_string_escape_constant,
        supports_trailing_commas,
        supports_values_as_table_factor,
        supports_window_clause_named_window_reference,
        supports_window_function_null_treatment_arg,
    );

    fn dialect(&self) -> TypeId {
        DuckDbDialect.dialect()
    }

    fn is_identifier_start(&self, character: char) -> bool {
        DuckDbDialect.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        DuckDbDialect.is_identifier_part(character)
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        character == '"'
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        match precedence {
            Precedence::Eq => 18,
            Precedence::Like | Precedence::Between => 20,
            Precedence::Ampersand | Precedence::Caret | Precedence::Pipe => OTHER_OPERATOR_PRECEDENCE,
            Precedence::AtTz => 45,
            other => DuckDbDialect.prec_value(other),
        }
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        Some(Ok(match parser.peek_token_ref().token {
            Token::Caret => EXPONENT_PRECEDENCE,
            Token::StringConcat
            | Token::CaretAt
            | Token::Tilde
            | Token::ExclamationMarkTilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::ExclamationMarkDoubleTilde => OTHER_OPERATOR_PRECEDENCE,
            Token::Eq | Token::DoubleEq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq
                if ["any", "some", "all"].iter().any(|word| is_word(&parser.peek_nth_token_ref(1).token, word)) =>
            {
                QUANTIFIED_COMPARISON_PRECEDENCE
            }
            Token::Colon => self.prec_unknown(),
            _ => return None,
        }))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if parser.parse_keyword(Keyword::INTERVAL) {
            return Some(parse_interval(parser));
        }
        let (op, precedence) = match parser.peek_token_ref().token {
            Token::Minus => (UnaryOperator::Minus, SIGN_PRECEDENCE),
            Token::Plus => (UnaryOperator::Plus, SIGN_PRECEDENCE),
            Token::Tilde => (UnaryOperator::BitwiseNot, OTHER_OPERATOR_PRECEDENCE),
            Token::AtSign => (UnaryOperator::PGAbs, OTHER_OPERATOR_PRECEDENCE),
            _ => return None,
        };
        parser.advance_token();
        Some(parser.parse_subexpr(precedence).map(|operand| Expr::UnaryOp { op, expr: Box::new(operand) }))
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Result<Expr, ParserError>> {
        // The parser builds a chain in a loop, so its recursion limit does not see the depth.
        if std::iter::successors(Some(left), |expr| get_left_operand(expr)).nth(MAX_CHAIN_LENGTH).is_some() {
            let message = format!("an expression exceeds the limit of {MAX_CHAIN_LENGTH} chained operators");
            return Some(Err(ParserError::ParserError(message)));
        }
        if let Some(membership) = parser.maybe_parse(|parser| parse_membership(parser, left, precedence)).transpose() {
            return Some(membership);
        }
        let create_expr: fn(_, _) -> Expr = if parser.parse_keyword(Keyword::GLOB) {
            |left, right| Expr::BinaryOp { left, op: BinaryOperator::Glob, right }
        } else if parser.parse_keywords(&[Keyword::NOT, Keyword::GLOB]) {
            |left, right| {
                let expr = Box::new(Expr::BinaryOp { left, op: BinaryOperator::Glob, right });
                Expr::UnaryOp { op: UnaryOperator::Not, expr }
            }
        } else if parser.parse_keywords(&[Keyword::IS, Keyword::DISTINCT, Keyword::FROM]) {
            Expr::IsDistinctFrom
        } else if parser.parse_keywords(&[Keyword::IS, Keyword::NOT, Keyword::DISTINCT, Keyword::FROM]) {
            Expr::IsNotDistinctFrom
        } else {
            return None;
        };
        Some(parser.parse_subexpr(precedence).map(|right| create_expr(Box::new(left.clone()), Box::new(right))))
    }
}

/// Adds the units that sqlparser would take for an alias.
fn parse_interval(parser: &mut Parser) -> Result<Expr, ParserError> {
    const PLURAL_UNITS: [(&str, DateTimeField); 4] = [
        ("quarters", DateTimeField::Quarter),
        ("decades", DateTimeField::Decade),
        ("centuries", DateTimeField::Century),
        ("millennia", DateTimeField::Millennium),
    ];
    let mut expr = parser.parse_interval()?;
    if let Expr::Interval(interval) = &mut expr
        && interval.leading_field.is_none()
        && let Some((_, unit)) =
            PLURAL_UNITS.into_iter().find(|(name, _)| is_word(&parser.peek_token_ref().token, name))
    {
        parser.advance_token();
        interval.leading_field = Some(unit);
    }
    Ok(expr)
}

/// Parses `IN list`, and `IN (..)` whose content starts with a subquery in parentheses. sqlparser handles the other forms.
fn parse_membership(parser: &mut Parser, value: &Expr, precedence: u8) -> Result<Expr, ParserError> {
    let negated = parser.parse_keyword(Keyword::NOT);
    let is_in = parser.parse_keyword(Keyword::IN);
    match parser.peek_tokens() {
        [Token::LParen, Token::LParen, Token::Word(word)] if is_in && word.keyword == Keyword::SELECT => {
            let expr = Box::new(value.clone());
            let mut candidates = parser.parse_prefix()?;
            while let Expr::Nested(inner) = candidates {
                candidates = *inner;
            }
            return Ok(match candidates {
                Expr::Tuple(list) => Expr::InList { expr, list, negated },
                Expr::Subquery(subquery) => Expr::InSubquery { expr, subquery, negated },
                candidate => Expr::InList { expr, list: vec![candidate], negated },
            });
        }
        [first, ..] if is_in && first != Token::LParen => {
            let array_expr = Box::new(parser.parse_subexpr(precedence)?);
            return Ok(Expr::InUnnest { expr: Box::new(value.clone()), array_expr, negated });
        }
        _ => {}
    }
    Err(ParserError::ParserError(String::new()))
}

fn get_left_operand(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::BinaryOp { left: operand, .. }
        | Expr::AnyOp { left: operand, .. }
        | Expr::AllOp { left: operand, .. }
        | Expr::AtTimeZone { timestamp: operand, .. }
        | Expr::Cast { expr: operand, .. }
        | Expr::Between { expr: operand, .. }
        | Expr::InList { expr: operand, .. }
        | Expr::InUnnest { expr: operand, .. }
        | Expr::InSubquery { expr: operand, .. }
        | Expr::Like { expr: operand, .. }
        | Expr::ILike { expr: operand, .. }
        | Expr::SimilarTo { expr: operand, .. }
        | Expr::IsDistinctFrom(operand, _)
        | Expr::IsNotDistinctFrom(operand, _)
        | Expr::IsNull(operand)
        | Expr::IsNotNull(operand)
        | Expr::IsTrue(operand)
        | Expr::IsNotTrue(operand)
        | Expr::IsFalse(operand)
        | Expr::IsNotFalse(operand)
        | Expr::IsUnknown(operand)
        | Expr::IsNotUnknown(operand) => Some(operand),
        _ => None,
    }
}
