//! Rewrites DuckDB syntax that sqlparser lacks into syntax that it has.
//!
//! | DuckDB | After the rewrite |
//! |---|---|
//! | `ASOF [LEFT] JOIN` | `GLOBAL [LEFT] JOIN`, which sets `Join::global` |
//! | `FROM t WHERE ..` | `SELECT * FROM t WHERE ..` |
//! | `lag(f(x) IGNORE NULLS) OVER` | `lag(f(x)) IGNORE NULLS OVER`, so that the clause is not taken for `f`'s |
//! | `AS MATERIALIZED (..)` | `AS (..)`; the binder decides |
//! | `AS NOT MATERIALIZED (..)` | `AS (WITH "#not materialized" AS (SELECT 1) (..))` |
//! | `(PARTITION BY a .. EXCLUDE CURRENT ROW)` | `(PARTITION BY a, "#exclude CurrentRow" ..)` |
//! | `a ** b` | `a ^ b` |
//! | `FILTER (condition)` | `FILTER (WHERE condition)` |
//! | `'a'`, a line end, `'b'` | `'ab'` |
//! | `{ts: value}` | `{"ts": value}` |
//! | `x ISNULL` | `x IS NULL` |
//! | `TIMESTAMP_NS '..'` | `('..'::TIMESTAMP_NS)` |
//! | `f(*COLUMNS(..))`, `f(UNPACK(COLUMNS(..)))` | `f("#unpack"(..))` |
//! | `GROUP BY *`, `ORDER BY *` | `GROUP BY ALL`, `ORDER BY ALL` |
//! | `SELECT name: expression` | `SELECT expression AS name` |

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::dialect::AnalystDialect;
use super::shorthand::rewrite_shorthand;
use super::{Exclusion, MAX_CHAIN_LENGTH, MAX_NESTING_DEPTH, NOT_MATERIALIZED_MARKER, UNPACK_MARKER};

/// Words that other dialects reserve, and that are plain identifiers in DuckDB.
const UNRESERVED_KEYWORDS: &[Keyword] = &[
    Keyword::CLUSTER,
    Keyword::CONNECT,
    Keyword::DISTRIBUTE,
    Keyword::DIV,
    Keyword::FORMAT,
    Keyword::GLOBAL,
    Keyword::MATCH,
    Keyword::MEMBER,
    Keyword::MINUS,
    Keyword::OPEN,
    Keyword::OUTPUT,
    Keyword::PRIOR,
    Keyword::SETTINGS,
    Keyword::SORT,
    Keyword::START,
    Keyword::TOP,
    Keyword::VIEW,
    Keyword::XOR,
];
/// Functions with a syntax of their own, which sqlparser rejects in a chained call such as `s.trim()`.
const SPECIAL_FUNCTION_KEYWORDS: &[Keyword] =
    &[Keyword::CEIL, Keyword::FLOOR, Keyword::SUBSTR, Keyword::SUBSTRING, Keyword::TRIM];
const JOIN_KEYWORDS: &[Keyword] =
    &[Keyword::JOIN, Keyword::INNER, Keyword::LEFT, Keyword::RIGHT, Keyword::FULL, Keyword::SEMI, Keyword::ANTI];
const ECHOED_TYPE_KEYWORDS: &[Keyword] = &[
    Keyword::BOOL,
    Keyword::DATE,
    Keyword::DOUBLE,
    Keyword::HUGEINT,
    Keyword::STRING,
    Keyword::TEXT,
    Keyword::TIMESTAMPTZ,
];
/// Types whose literals sqlparser does not know.
const LITERAL_TYPE_NAMES: &[&str] = &["time_ns", "timestamp_s", "timestamp_ms", "timestamp_ns", "timestamptz_ns"];
pub(super) const SET_OPERATION_KEYWORDS: &[Keyword] = &[Keyword::UNION, Keyword::INTERSECT, Keyword::EXCEPT];
const QUERY_PREFIX_KEYWORDS: &[Keyword] =
    &[Keyword::ALL, Keyword::DISTINCT, Keyword::BY, Keyword::EXPLAIN, Keyword::ANALYZE];
/// Keywords that end a select list.
const CLAUSE_KEYWORDS: &[Keyword] =
    &[Keyword::FROM, Keyword::WHERE, Keyword::GROUP, Keyword::ORDER, Keyword::LIMIT, Keyword::QUALIFY, Keyword::HAVING];

pub(super) fn get_keyword(token: &Token) -> Keyword {
    match token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    }
}

pub(super) fn is_word(token: &Token, text: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
}

/// Returns the tokens of a constant text.
pub(super) fn tokenize(text: &str) -> Vec<TokenWithSpan> {
    let tokens = Tokenizer::new(&AnalystDialect, text).tokenize().expect("the text is a constant");
    tokens.into_iter().filter(|token| !matches!(token, Token::Whitespace(_))).map(TokenWithSpan::wrap).collect()
}

/// The state of the rewrite inside one pair of brackets.
#[derive(Default)]
struct Level {
    /// Whether a token has ruled out that `FROM` starts a query here.
    has_started: bool,
    /// Set from `WITH` up to the query that it belongs to.
    is_in_with_clause: bool,
    is_in_select_list: bool,
    /// The alias to write when the current select item ends.
    prefix_alias: Option<Token>,
}

/// Joins the string literals that a line end separates. sqlparser would take the second of two literals for an alias.
fn join_string_literals(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut output: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    for token in tokens {
        match (output.last_mut(), &token.token) {
            (Some(TokenWithSpan { token: Token::SingleQuotedString(text), span }), Token::SingleQuotedString(rest))
                if span.end.line < token.span.start.line =>
            {
                text.push_str(rest);
                span.end = token.span.end;
            }
            (Some(previous), Token::SingleQuotedString(_))
                if matches!(
                    previous.token,
                    Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) | Token::DollarQuotedString(_)
                ) =>
            {
                return plan_err!("syntax error: no comma or operator between {previous} and {token}");
            }
            _ => output.push(token),
        }
    }
    Ok(output)
}

pub(super) fn rewrite_tokens(input: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut input = join_string_literals(input)?;
    input.push(TokenWithSpan::wrap(Token::SemiColon));
    check_limits(&input)?;
    let mut output: Vec<TokenWithSpan> = Vec::with_capacity(input.len());
    let (mut level, mut outer_levels) = (Level::default(), Vec::new());
    let (mut index, mut rewrite_count, mut rewritten_index) = (0, 0, None);
    while let Some(TokenWithSpan { token, span }) = input.get(index).cloned() {
        let is_query_start = !level.has_started || level.is_in_with_clause;
        let previous = output.last().map_or(Token::EOF, |previous| previous.token.clone());
        if rewritten_index != Some(index)
            && let Some((length, replacement)) = rewrite_shorthand(&input[index..], &previous, is_query_start)?
                .or_else(|| mark_not_materialized(&input[index..], &previous))
        {
            // Each rewrite moves all later tokens.
            (rewrite_count, rewritten_index) = (rewrite_count + 1, Some(index));
            if rewrite_count > MAX_CHAIN_LENGTH {
                return plan_err!("the SQL text exceeds the limit of {MAX_CHAIN_LENGTH} shorthand constructs");
            }
            input.splice(index..index + length, replacement);
            continue;
        }
        if token == Token::LParen {
            mark_exclusion(&mut input, index + 1);
        }
        if previous != Token::Period && move_null_treatment(&mut input[index..]) {
            continue;
        }
        let peek = |offset: usize| input.get(index + offset).map_or(&Token::EOF, |next| &next.token);
        let keyword = if previous == Token::Period { Keyword::NoKeyword } else { get_keyword(&token) };
        let mut emit = |token: Token| output.push(TokenWithSpan::new(token, span));
        let is_clause_end = (CLAUSE_KEYWORDS.contains(&keyword) && get_keyword(&previous) != Keyword::DISTINCT)
            || SET_OPERATION_KEYWORDS.contains(&keyword)
            || token == Token::SemiColon;
        if (is_clause_end || matches!(token, Token::Comma | Token::RParen))
            && let Some(alias) = level.prefix_alias.take()
        {
            emit(Token::make_keyword("AS"));
            emit(alias);
        }
        if keyword == Keyword::FROM && is_query_start {
            emit(Token::make_keyword("SELECT"));
            emit(Token::Mul);
        }
        level.is_in_with_clause = (keyword == Keyword::WITH && !level.has_started)
            || (level.is_in_with_clause && !matches!(keyword, Keyword::SELECT | Keyword::FROM));
        level.has_started = !(SET_OPERATION_KEYWORDS.contains(&keyword)
            || (!level.has_started && QUERY_PREFIX_KEYWORDS.contains(&keyword))
            || (!level.has_started && (get_keyword(&previous), keyword) == (Keyword::BY, Keyword::NAME)));
        level.is_in_select_list = keyword == Keyword::SELECT || (level.is_in_select_list && !is_clause_end);
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => outer_levels.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket | Token::RBrace => level = outer_levels.pop().unwrap_or_default(),
            _ => {}
        }
        match token {
            Token::Word(_) if level.is_in_select_list && *peek(1) == Token::Colon => {
                level.prefix_alias = Some(token);
                index += 1;
            }
            Token::Word(_) if keyword == Keyword::ASOF && JOIN_KEYWORDS.contains(&get_keyword(peek(1))) => {
                emit(Token::make_keyword("GLOBAL"));
            }
            Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull") => {
                emit(Token::make_keyword("IS"));
                emit(Token::make_keyword("NULL"));
            }
            Token::Word(_)
                if matches!(peek(1), Token::SingleQuotedString(_))
                    && LITERAL_TYPE_NAMES.iter().any(|name| is_word(&token, name)) =>
            {
                [Token::LParen, peek(1).clone(), Token::DoubleColon, token, Token::RParen].into_iter().for_each(emit);
                index += 1;
            }
            // sqlparser takes `{d`, `{t` and `{ts` for the start of an ODBC literal.
            Token::Word(word)
                if previous == Token::LBrace
                    && *peek(1) == Token::Colon
                    && ["d", "t", "ts"].contains(&word.value.as_str()) =>
            {
                emit(Token::make_word(&word.value, Some('"')));
            }
            // At the start of a frame bound, sqlparser takes a string for the whole offset.
            Token::SingleQuotedString(_)
                if *peek(1) == Token::DoubleColon
                    && matches!(get_keyword(&previous), Keyword::RANGE | Keyword::BETWEEN | Keyword::AND) =>
            {
                [Token::LParen, token, Token::RParen].into_iter().for_each(emit);
            }
            Token::Word(_) if is_word(&token, "unpack") && *peek(1) == Token::LParen && is_word(peek(2), "columns") => {
                input[index + 2].token = Token::make_word(UNPACK_MARKER, Some('"'));
            }
            Token::Mul
                if matches!(previous, Token::LParen | Token::LBracket | Token::Comma)
                    && is_word(peek(1), "columns") =>
            {
                emit(Token::make_word(UNPACK_MARKER, Some('"')));
                index += 1;
            }
            Token::EscapedStringLiteral(text) => emit(Token::SingleQuotedString(text)),
            // As the name of a custom type, it keeps its spelling, which DuckDB repeats in column names.
            Token::Word(mut word)
                if ECHOED_TYPE_KEYWORDS.contains(&keyword)
                    && (previous == Token::DoubleColon
                        || (get_keyword(&previous) == Keyword::AS && *peek(1) == Token::RParen))
                    && get_keyword(peek(1)) != Keyword::PRECISION
                    && !matches!(peek(1), Token::LParen | Token::Period) =>
            {
                word.keyword = Keyword::NoKeyword;
                emit(Token::Word(word));
            }
            Token::Mul if get_keyword(&previous) == Keyword::BY => emit(Token::make_keyword("ALL")),
            // The sample's own `SORT BY` has no position in the text.
            Token::Word(_) if keyword == Keyword::SORT && span.start.line == 0 => emit(token),
            Token::Word(mut word)
                if UNRESERVED_KEYWORDS.contains(&keyword)
                    || (previous == Token::Period && SPECIAL_FUNCTION_KEYWORDS.contains(&word.keyword))
                    || (keyword == Keyword::INTERVAL && is_interval_a_name(&previous, peek(1))) =>
            {
                word.keyword = Keyword::NoKeyword;
                emit(Token::Word(word));
            }
            Token::Word(_) if keyword == Keyword::FILTER && previous == Token::RParen && *peek(1) == Token::LParen => {
                [token, Token::LParen, Token::make_keyword("WHERE")].into_iter().for_each(emit);
                outer_levels.push(std::mem::take(&mut level));
                index += 1 + usize::from(get_keyword(peek(2)) == Keyword::WHERE);
            }
            Token::Word(_)
                if get_keyword(&previous) == Keyword::AS
                    && (keyword, peek(1)) == (Keyword::MATERIALIZED, &Token::LParen) => {}
            Token::Mul if *peek(1) == Token::Mul => {
                emit(Token::Caret);
                index += 1;
            }
            _ => emit(token),
        }
        index += 1;
    }
    Ok(output)
}

/// If `tokens` start with `IGNORE NULLS) [FILTER (..)] OVER`, or with `RESPECT`, moves the two words before `OVER`.
fn move_null_treatment(tokens: &mut [TokenWithSpan]) -> bool {
    let [first, second, third, rest @ ..] = &*tokens else { return false };
    if !matches!(get_keyword(&first.token), Keyword::IGNORE | Keyword::RESPECT)
        || get_keyword(&second.token) != Keyword::NULLS
        || third.token != Token::RParen
    {
        return false;
    }
    // Of the filter's parentheses, only the closing one is at the top level.
    let following = Vec::from_iter(iterate_top_level(rest).take(3).map(|(index, token)| (index, get_keyword(token))));
    let ([(offset, Keyword::OVER), ..] | [(_, Keyword::FILTER), _, (offset, Keyword::OVER)]) = following[..] else {
        return false;
    };
    tokens[..3 + offset].rotate_left(2);
    true
}

/// If `tokens` start with `NOT MATERIALIZED (..)`, returns the length and the replacement of that clause.
fn mark_not_materialized(tokens: &[TokenWithSpan], previous: &Token) -> Option<(usize, Vec<TokenWithSpan>)> {
    let [first, second, third, ..] = tokens else { return None };
    let keywords = [previous, &first.token, &second.token].map(get_keyword);
    if keywords != [Keyword::AS, Keyword::NOT, Keyword::MATERIALIZED] || third.token != Token::LParen {
        return None;
    }
    let length = 3 + iterate_top_level(&tokens[2..]).next()?.0;
    let prefix = tokenize(&format!("(WITH \"{NOT_MATERIALIZED_MARKER}\" AS (SELECT 1)"));
    Some((length, [&prefix, &tokens[2..length], &tokenize(")")].concat()))
}

/// Returns the tokens outside brackets, with their indices, up to the end of the enclosing brackets or statement.
pub(super) fn iterate_top_level(tokens: &[TokenWithSpan]) -> impl Iterator<Item = (usize, &Token)> {
    let mut depth = 0;
    let tokens = tokens.iter().map(|token| &token.token).enumerate().map(move |(index, token)| {
        depth += i32::from(matches!(token, Token::LParen | Token::LBracket | Token::LBrace));
        depth -= i32::from(matches!(token, Token::RParen | Token::RBracket | Token::RBrace));
        (depth, index, token)
    });
    let tokens = tokens.take_while(|(depth, _, token)| *depth >= 0 && **token != Token::SemiColon);
    tokens.filter(|(depth, ..)| *depth == 0).map(|(_, index, token)| (index, token))
}

/// Whether the word `interval` between these tokens names a column, and neither a type nor the start of a literal.
fn is_interval_a_name(previous: &Token, next: &Token) -> bool {
    let is_type = *previous == Token::DoubleColon || get_keyword(previous) == Keyword::AS;
    let starts_value =
        matches!(next, Token::SingleQuotedString(_) | Token::Number(..) | Token::LParen | Token::Placeholder(_));
    !is_type && !starts_value
}

/// Replaces `EXCLUDE ..` at the end of the parentheses whose content starts at `start`.
fn mark_exclusion(tokens: &mut Vec<TokenWithSpan>, start: usize) {
    let keywords: Vec<_> =
        iterate_top_level(&tokens[start..]).map(|(index, token)| (start + index, get_keyword(token))).collect();
    let (exclusion, range) = match keywords[..] {
        [.., (first, Keyword::EXCLUDE), (_, Keyword::CURRENT), (last, Keyword::ROW)] => {
            (Exclusion::CurrentRow, first..=last)
        }
        [.., (first, Keyword::EXCLUDE), (last, Keyword::GROUP)] => (Exclusion::Group, first..=last),
        [.., (first, Keyword::EXCLUDE), (last, Keyword::TIES)] => (Exclusion::Ties, first..=last),
        [.., (first, Keyword::EXCLUDE), (_, Keyword::NO), (last, _)] if is_word(&tokens[last].token, "others") => {
            tokens.drain(first..=last);
            return;
        }
        _ => return,
    };
    let is_after_partitioning =
        |keyword: &Keyword| matches!(keyword, Keyword::ORDER | Keyword::ROWS | Keyword::RANGE | Keyword::GROUPS);
    let Some(&(marker_index, _)) = keywords.iter().find(|(_, keyword)| is_after_partitioning(keyword)) else { return };
    let mut marker = match keywords.iter().any(|(_, keyword)| *keyword == Keyword::PARTITION) {
        true => vec![Token::Comma],
        false => vec![Token::make_keyword("PARTITION"), Token::make_keyword("BY")],
    };
    marker.push(Token::make_word(&exclusion.get_marker(), Some('"')));
    tokens.drain(range);
    tokens.splice(marker_index..marker_index, marker.into_iter().map(TokenWithSpan::wrap));
}

fn check_limits(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut depth, mut relation_count) = (0_usize, 0);
    // `CASE` nests without brackets, and so do the suffixes of `INTEGER[][]`.
    let (mut case_depth, mut suffix_count) = (0_usize, 0);
    for (index, TokenWithSpan { token, .. }) in tokens.iter().enumerate() {
        if *token == Token::LBracket {
            suffix_count = if index > 0 && tokens[index - 1].token == Token::RBracket { suffix_count + 1 } else { 0 };
        }
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => depth += 1,
            Token::RParen | Token::RBracket | Token::RBrace => depth = depth.saturating_sub(1),
            _ => {}
        }
        let keyword = get_keyword(token);
        relation_count += usize::from(keyword == Keyword::JOIN || SET_OPERATION_KEYWORDS.contains(&keyword));
        case_depth =
            (case_depth + usize::from(keyword == Keyword::CASE)).saturating_sub(usize::from(keyword == Keyword::END));
        if depth.max(case_depth).max(suffix_count) > MAX_NESTING_DEPTH {
            return plan_err!("the SQL text exceeds the limit of {MAX_NESTING_DEPTH} levels of nesting");
        }
        if relation_count > MAX_CHAIN_LENGTH {
            return plan_err!("the SQL text exceeds the limit of {MAX_CHAIN_LENGTH} joins and set operations");
        }
    }
    Ok(())
}
