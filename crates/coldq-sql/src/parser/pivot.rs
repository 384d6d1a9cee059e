//! Rewrites DuckDB's `PIVOT` and `UNPIVOT` statements as queries.
//!
//! | DuckDB | After the rewrite |
//! |---|---|
//! | `PIVOT t ON keys USING calls GROUP BY g` | `SELECT * FROM (SELECT "#pivot"(keys), calls FROM t GROUP BY g)` |
//! | `UNPIVOT t ON columns INTO NAME n VALUE v` | `SELECT * FROM t UNPIVOT ((v) FOR n IN (columns))` |

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::PIVOT_MARKER;
use super::tokens::{get_keyword, is_word, iterate_top_level, tokenize};

const CLAUSE_KEYWORDS: [Keyword; 4] = [Keyword::ON, Keyword::USING, Keyword::GROUP, Keyword::INTO];
const END_KEYWORDS: [Keyword; 7] = [
    Keyword::ORDER,
    Keyword::LIMIT,
    Keyword::OFFSET,
    Keyword::FETCH,
    Keyword::UNION,
    Keyword::INTERSECT,
    Keyword::EXCEPT,
];
/// Clauses of a `SELECT`, which the rewrite would accept.
const REFUSED_KEYWORDS: [Keyword; 4] = [Keyword::WHERE, Keyword::HAVING, Keyword::WINDOW, Keyword::QUALIFY];

/// Whether `PIVOT` or `UNPIVOT` at `tokens[0]` starts a statement, and is not a name.
pub(super) fn is_pivot_statement(tokens: &[TokenWithSpan]) -> bool {
    matches!(&tokens[1].token, Token::LParen | Token::Word(_) | Token::SingleQuotedString(_))
        && get_keyword(&tokens[1].token) != Keyword::AS
}

/// Rewrites the statement that starts at `tokens[0]`. Returns its length and its replacement.
pub(super) fn rewrite_pivot(tokens: &[TokenWithSpan]) -> Result<(usize, Vec<TokenWithSpan>)> {
    let own_tokens = iterate_top_level(tokens).map(|(index, token)| (index, get_keyword(token)));
    let own_tokens: Vec<_> = own_tokens.take_while(|(_, keyword)| !END_KEYWORDS.contains(keyword)).collect();
    let length = own_tokens.last().map_or(1, |(index, _)| index + 1);
    let clause_starts: Vec<_> = own_tokens.iter().filter(|(_, keyword)| CLAUSE_KEYWORDS.contains(keyword)).collect();
    let get_tokens_after = |start: usize| {
        &tokens[start + 1..clause_starts.iter().map(|(index, _)| *index).find(|&index| index > start).unwrap_or(length)]
    };
    let get_clause =
        |keyword| clause_starts.iter().find(|clause| clause.1 == keyword).map(|(start, _)| get_tokens_after(*start));
    let (source, Some(keys)) = (get_tokens_after(0), get_clause(Keyword::ON)) else {
        return plan_err!("{} needs an ON clause", tokens[0].token);
    };
    if !clause_starts.iter().map(|(_, keyword)| keyword).is_sorted_by(|first, second| first != second) {
        return plan_err!("{} takes one table; put a join in parentheses", tokens[0].token);
    }
    let is_pivot = get_keyword(&tokens[0].token) == Keyword::PIVOT;
    let valid_clauses = if is_pivot { &CLAUSE_KEYWORDS[..3] } else { &[Keyword::ON, Keyword::INTO] };
    let mut remaining_clauses = valid_clauses.iter();
    let misplaced_clause =
        clause_starts.iter().copied().find(|clause| !remaining_clauses.any(|valid| *valid == clause.1));
    let refused_clause = own_tokens.iter().find(|(_, keyword)| REFUSED_KEYWORDS.contains(keyword));
    if let Some((index, _)) = refused_clause.or(misplaced_clause) {
        return plan_err!("{} takes no {} clause here", tokens[0].token, tokens[*index].token);
    }
    let replacement = if is_pivot {
        let calls = get_clause(Keyword::USING).map_or_else(|| tokenize("count(*)"), <[_]>::to_vec);
        let grouping = get_clause(Keyword::GROUP).map(|keys| [&tokenize("GROUP"), keys].concat()).unwrap_or_default();
        let start = tokenize(&format!("SELECT * FROM (SELECT \"{PIVOT_MARKER}\"("));
        [&start, keys, &tokenize("),"), &calls, &tokenize("FROM"), source, &grouping, &tokenize(")")].concat()
    } else {
        let default_names = tokenize("NAME name VALUE value");
        let (name, values) = match get_clause(Keyword::INTO).unwrap_or(&default_names) {
            [first, name, second, values @ ..]
                if is_word(&first.token, "name")
                    && ["value", "values"].iter().any(|word| is_word(&second.token, word)) =>
            {
                (std::slice::from_ref(name), values)
            }
            _ => return plan_err!("expected `INTO NAME name VALUE value` in UNPIVOT"),
        };
        [
            &tokenize("SELECT * FROM"),
            source,
            &tokenize("UNPIVOT (("),
            values,
            &tokenize(") FOR"),
            name,
            &tokenize("IN ("),
            keys,
            &tokenize("))"),
        ]
        .concat()
    };
    Ok((length, replacement))
}
