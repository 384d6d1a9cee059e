//! Rewrites DuckDB constructs that span many tokens. Each function returns the number of tokens that it replaces,
//! and their replacement.
//!
//! | DuckDB | After the rewrite |
//! |---|---|
//! | `FROM t SELECT a` | `SELECT a FROM t` |
//! | `DESCRIBE t`, `SUMMARIZE query` | `SELECT "#describe"() FROM t`, `SELECT "#summarize"() FROM (query)` |
//! | `[e FOR x IN l IF c]` | `"#comprehension"(l, lambda x: e, lambda x: c)` |
//! | `LIMIT 5%` | `LIMIT "#percent"(5)` |
//! | `USING SAMPLE 5% (bernoulli)` | `SORT BY "#sample"("#percent"(5), 'bernoulli', NULL)` |
//! | `TABLESAMPLE 5 ROWS` | `TABLESAMPLE ("#sample"(5, '', NULL)) OFFSET 0` |
//! | `trim(LEADING FROM s)` | `ltrim(s)` |
//! | `* LIKE 'a%'` | `COLUMNS(lambda name: name LIKE 'a%')` |
//! | `ROLLUP ((a + b) * 2)` | `ROLLUP (((a + b) * 2))`, and likewise in `CUBE` and `GROUPING SETS` |

use datafusion::common::{Result, not_impl_err};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::pivot::{is_pivot_statement, rewrite_pivot};
use super::tokens::{SET_OPERATION_KEYWORDS, get_keyword, is_word, iterate_top_level, tokenize};
use super::{COMPREHENSION_MARKER, DESCRIBE_MARKER, PERCENT_MARKER, SAMPLE_MARKER, SUMMARIZE_MARKER};

pub(super) type Rewrite = (usize, Vec<TokenWithSpan>);

/// Keywords that end the select list of a query that starts with `FROM`.
const CLAUSE_KEYWORDS: &[Keyword] = &[
    Keyword::WHERE,
    Keyword::GROUP,
    Keyword::HAVING,
    Keyword::WINDOW,
    Keyword::QUALIFY,
    Keyword::USING,
    Keyword::ORDER,
    Keyword::LIMIT,
    Keyword::OFFSET,
    Keyword::FETCH,
];

/// Rewrites the construct that starts at `tokens[0]`, if there is one. The last token is a semicolon.
pub(super) fn rewrite_shorthand(
    tokens: &[TokenWithSpan],
    previous: &Token,
    is_query_start: bool,
) -> Result<Option<Rewrite>> {
    let [first, second, ..] = tokens else { return Ok(None) };
    let (first, second) = (&first.token, &second.token);
    let has_source = is_query_start
        && matches!(second, Token::Word(_) | Token::SingleQuotedString(_) | Token::LParen)
        && is_source(second);
    Ok(match get_keyword(first) {
        _ if *previous == Token::Period => None,
        Keyword::PIVOT | Keyword::UNPIVOT if is_query_start && is_pivot_statement(tokens) => {
            Some(rewrite_pivot(tokens)?)
        }
        Keyword::FROM if is_query_start => move_select_list(tokens),
        Keyword::DESCRIBE | Keyword::DESC if has_source => Some(rewrite_description(tokens, DESCRIBE_MARKER)),
        Keyword::SHOW
            if has_source && get_keyword(second) != Keyword::TABLES && count_remaining_tokens(tokens) == 2 =>
        {
            Some(rewrite_description(tokens, DESCRIBE_MARKER))
        }
        Keyword::LIMIT => rewrite_percentage(&tokens[1..])
            .map(|(length, percentage)| (1 + length, [&tokens[..1], &percentage].concat())),
        Keyword::USING if is_word(second, "sample") => Some(rewrite_sample(tokens, 2, &tokenize("SORT BY"), &[])?),
        Keyword::TABLESAMPLE => Some(rewrite_sample(tokens, 1, &tokenize("TABLESAMPLE ("), &tokenize(") OFFSET 0"))?),
        Keyword::TRIM if *second == Token::LParen => rewrite_trim(tokens),
        Keyword::CUBE | Keyword::ROLLUP | Keyword::SETS if *second == Token::LParen => enclose_grouping_keys(tokens),
        _ if has_source && is_word(first, "summarize") => Some(rewrite_description(tokens, SUMMARIZE_MARKER)),
        _ if *first == Token::LBracket => rewrite_comprehension(tokens),
        _ if *first == Token::Mul => rewrite_star_pattern(tokens),
        _ => None,
    })
}

fn is_source(token: &Token) -> bool {
    !matches!(get_keyword(token), Keyword::AS | Keyword::IS | Keyword::AND | Keyword::OR)
}

fn open_call(marker: &str) -> Vec<TokenWithSpan> {
    tokenize(&format!("\"{marker}\"("))
}

/// Returns the number of tokens up to the end of the enclosing brackets or statement.
fn count_remaining_tokens(tokens: &[TokenWithSpan]) -> usize {
    iterate_top_level(tokens).last().map_or(0, |(index, _)| index + 1)
}

fn move_select_list(tokens: &[TokenWithSpan]) -> Option<Rewrite> {
    let mut own_tokens = iterate_top_level(tokens)
        .map(|(index, token)| (index, get_keyword(token)))
        .filter(|(index, _)| *index == 0 || tokens[index - 1].token != Token::Period);
    let is_set_operation = |keyword: &Keyword| SET_OPERATION_KEYWORDS.contains(keyword);
    let (start, Keyword::SELECT) = own_tokens.find(|(_, word)| *word == Keyword::SELECT || is_set_operation(word))?
    else {
        return None;
    };
    let is_end = |(index, keyword): &(usize, Keyword)| {
        let is_clause = CLAUSE_KEYWORDS.contains(keyword) || is_set_operation(keyword);
        is_clause && !matches!(get_keyword(&tokens[index - 1].token), Keyword::WITHIN | Keyword::AS)
    };
    let end = own_tokens.find(is_end).map_or_else(|| count_remaining_tokens(tokens), |(index, _)| index);
    Some((end, [&tokens[start..end], &tokens[..start]].concat()))
}

fn rewrite_description(tokens: &[TokenWithSpan], marker: &str) -> Rewrite {
    let length = count_remaining_tokens(tokens).max(1);
    let source = &tokens[1..length];
    let start = tokenize(&format!("SELECT \"{marker}\"() FROM"));
    match source {
        [keyword, name @ ..] if get_keyword(&keyword.token) == Keyword::TABLE => (length, [&start, name].concat()),
        [_] => (length, [&start, source].concat()),
        [_, period, ..] if period.token == Token::Period => (length, [&start, source].concat()),
        _ => (length, [&start, &tokenize("("), source, &tokenize(")")].concat()),
    }
}

fn rewrite_comprehension(tokens: &[TokenWithSpan]) -> Option<Rewrite> {
    let content = &tokens[1..];
    let mut own_tokens = iterate_top_level(content);
    let mut find = |keyword| own_tokens.find(|(_, token)| get_keyword(token) == keyword).map(|(index, _)| index);
    let (for_index, in_index) = (find(Keyword::FOR)?, find(Keyword::IN)?);
    let if_index = own_tokens.find(|(index, token)| get_keyword(token) == Keyword::IF && *index > in_index + 1);
    let end = count_remaining_tokens(content);
    if content.get(end)?.token != Token::RBracket {
        return None;
    }
    let create_lambda =
        |body| [&tokenize(", lambda"), &content[for_index + 1..in_index], &tokenize(":"), body].concat();
    let condition = if_index.map(|(index, _)| create_lambda(&content[index + 1..end])).unwrap_or_default();
    let list = &content[in_index + 1..if_index.map_or(end, |(index, _)| index)];
    let element = create_lambda(&content[..for_index]);
    Some((end + 2, [&open_call(COMPREHENSION_MARKER), list, &element, &condition, &tokenize(")")].concat()))
}

/// Rewrites `5%` or `5 PERCENT`, but not `5 % 2`.
fn rewrite_percentage(tokens: &[TokenWithSpan]) -> Option<Rewrite> {
    let [number, unit, next, ..] = tokens else { return None };
    let is_unit = get_keyword(&unit.token) == Keyword::PERCENT
        || (unit.token == Token::Mod && !matches!(next.token, Token::Number(..) | Token::Placeholder(_)));
    (is_unit && matches!(number.token, Token::Number(..) | Token::Placeholder(_)))
        .then(|| (2, [&open_call(PERCENT_MARKER), &tokens[..1], &tokenize(")")].concat()))
}

/// Accepts `size [(method [, seed])]` and `method(size) [REPEATABLE (seed)]` after `keyword_count` tokens. The call goes
/// between `prefix` and `suffix`.
fn rewrite_sample(
    tokens: &[TokenWithSpan],
    keyword_count: usize,
    prefix: &[TokenWithSpan],
    suffix: &[TokenWithSpan],
) -> Result<Rewrite> {
    let get_token = |index: usize| tokens.get(index).map_or(&Token::EOF, |token| &token.token);
    let is_method_first =
        *get_token(keyword_count + 1) == Token::LParen && matches!(get_token(keyword_count), Token::Word(_));
    let start = keyword_count + if is_method_first { 2 } else { 0 };
    let (size_length, size) = rewrite_percentage(&tokens[start..]).unwrap_or_else(|| {
        let has_unit = get_keyword(get_token(start + 1)) == Keyword::ROWS;
        (1 + usize::from(has_unit), tokens[start..].iter().take(1).cloned().collect())
    });
    let end = start + size_length;
    let (method, mut length) = match get_token(end) {
        _ if is_method_first => (Some(get_token(keyword_count)), end + 1),
        Token::LParen => (Some(get_token(end + 1)), end + 3),
        _ => (None, end),
    };
    let mut seed = Token::make_keyword("NULL");
    if method.is_some() && *get_token(length - 1) == Token::Comma {
        (seed, length) = (get_token(length).clone(), length + 2);
    } else if get_keyword(get_token(length)) == Keyword::REPEATABLE && *get_token(length + 1) == Token::LParen {
        (seed, length) = (get_token(length + 2).clone(), length + 4);
    }
    if length >= tokens.len() || (length > end && *get_token(length - 1) != Token::RParen) {
        return not_impl_err!("this sample; expected `size [(method [, seed])]` or `method(size) [REPEATABLE (seed)]`");
    }
    let method = TokenWithSpan::wrap(Token::SingleQuotedString(method.map(Token::to_string).unwrap_or_default()));
    Ok((
        length,
        [
            prefix,
            &open_call(SAMPLE_MARKER),
            &size,
            &tokenize(","),
            &[method],
            &tokenize(","),
            &[TokenWithSpan::wrap(seed)],
            &tokenize(")"),
            suffix,
        ]
        .concat(),
    ))
}

/// Rewrites the start of `trim(LEADING [FROM] s, characters)`. sqlparser lacks that `FROM`, and drops the side.
fn rewrite_trim(tokens: &[TokenWithSpan]) -> Option<Rewrite> {
    let (name, side_length) = match get_keyword(&tokens.get(2)?.token) {
        Keyword::LEADING => ("ltrim", 1),
        Keyword::TRAILING => ("rtrim", 1),
        Keyword::BOTH => ("trim", 1),
        Keyword::FROM => ("trim", 0),
        _ => return None,
    };
    let mut arguments = iterate_top_level(&tokens[2 + side_length..]);
    let length = match arguments.find(|(_, token)| get_keyword(token) == Keyword::FROM) {
        Some((0, _)) => 3 + side_length,
        Some(_) => return None,
        None => 2 + side_length,
    };
    Some((length, tokenize(&format!("{name}("))))
}

/// Adds parentheses around each key that only starts with a pair of them, which sqlparser would take for a whole list of keys.
fn enclose_grouping_keys(tokens: &[TokenWithSpan]) -> Option<Rewrite> {
    let content = &tokens[2..];
    let commas = iterate_top_level(content).filter(|(_, token)| **token == Token::Comma).map(|(index, _)| index);
    let (mut output, mut length) = (tokens[..2].to_vec(), 2);
    for end in commas.chain([count_remaining_tokens(content)]).map(|index| 2 + index) {
        let key = &tokens[length..end];
        match key.first() {
            Some(first) if first.token == Token::LParen && iterate_top_level(key).count() > 1 => {
                output.extend([&tokenize("("), key, &tokenize(")")].concat());
            }
            _ => output.extend_from_slice(key),
        }
        output.push(tokens.get(end)?.clone());
        length = end + 1;
    }
    (output.len() > length).then_some((length, output))
}

fn rewrite_star_pattern(tokens: &[TokenWithSpan]) -> Option<Rewrite> {
    let is_operator = |token: &&TokenWithSpan| {
        matches!(
            get_keyword(&token.token),
            Keyword::NOT | Keyword::LIKE | Keyword::ILIKE | Keyword::SIMILAR | Keyword::TO
        )
    };
    let pattern_index = 1 + tokens[1..].iter().take_while(is_operator).count();
    (pattern_index > 1 && matches!(tokens[pattern_index].token, Token::SingleQuotedString(_))).then(|| {
        let condition = &tokens[1..=pattern_index];
        (pattern_index + 1, [&tokenize("COLUMNS(lambda name: name"), condition, &tokenize(")")].concat())
    })
}
