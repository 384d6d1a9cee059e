//! Makes one word of the key type, and one of the value type, of `MAP(..)`. sqlparser takes it for a custom type, whose
//! parameters cannot have parentheses, brackets or several words.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{is_word, iterate_top_level};

/// Returns the text of a type in the form that `parse_type` reads.
fn format_type_tokens(tokens: &[TokenWithSpan]) -> String {
    let (mut text, mut previous) = (String::new(), &Token::EOF);
    for TokenWithSpan { token, .. } in tokens {
        let is_separate =
            matches!((previous, token), (Token::Comma, _) | (Token::Word(_) | Token::RParen, Token::Word(_)));
        text.push_str(if is_separate { " " } else { "" });
        text.push_str(&token.to_string());
        previous = token;
    }
    text
}

pub(super) fn join_map_parameters(input: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut output: Vec<TokenWithSpan> = Vec::with_capacity(input.len());
    // For each open parenthesis, whether it is that of a cast, and whether it encloses the fields of a struct type.
    let (mut levels, mut index) = (Vec::<(bool, bool)>::new(), 0);
    while let Some(current) = input.get(index) {
        let get_previous =
            |distance: usize| index.checked_sub(distance).map_or(&Token::EOF, |index| &input[index].token);
        let (is_in_cast, is_in_struct) = levels.last().copied().unwrap_or_default();
        let follows_type_name =
            is_in_struct || *get_previous(2) == Token::DoubleColon || (is_in_cast && is_word(get_previous(2), "as"));
        output.push(current.clone());
        match current.token {
            Token::LParen if follows_type_name && is_word(get_previous(1), "map") => {
                let rest = &input[index + 1..];
                let comma_index = iterate_top_level(rest).find(|(_, token)| **token == Token::Comma);
                if let Some(((comma_index, _), (last_index, _))) = comma_index.zip(iterate_top_level(rest).last()) {
                    let [key, value] = [&rest[..comma_index], &rest[comma_index + 1..=last_index]]
                        .map(|tokens| Token::make_word(&format_type_tokens(tokens), None));
                    output.extend([key, Token::Comma, value].map(|token| TokenWithSpan::new(token, current.span)));
                    index += last_index + 1;
                }
                levels.push((false, false));
            }
            Token::LParen => levels.push((
                is_word(get_previous(1), "cast") || is_word(get_previous(1), "try_cast"),
                follows_type_name && is_word(get_previous(1), "struct"),
            )),
            Token::RParen => drop(levels.pop()),
            _ => {}
        }
        index += 1;
    }
    output
}
