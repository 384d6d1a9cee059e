//! The name of a query.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const TIME_BIT_COUNT: u32 = 44;
const USER_SHIFT: u32 = 32;
const FUNCTION_SET_SHIFT: u32 = 48;
const TIME_SHIFT: u32 = 52;
const DIGIT_COUNT: usize = ((TIME_BIT_COUNT + TIME_SHIFT) / 4) as usize;
const MAX_UNIX_MS: u64 = (1 << TIME_BIT_COUNT) - 1;

/// The functions that run a query. Each set has its own IAM role.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum FunctionSet {
    /// Any analyst can invoke them with any plan.
    #[default]
    Shared = 0,
    /// Only catalog writers can invoke them.
    Writer = 1,
}

/// 24 hexadecimal digits, with which the keys of a query's objects start. `deploy/coldq.yaml` grants access by them.
///
/// | Digits | Contents |
/// |---|---|
/// | 11 | The complement of the creation time. S3 lists keys in ascending order only, so the newest come first |
/// | 1 | The [`FunctionSet`] |
/// | 4 | The start of the SHA-256 of the user's name, or random bits in an ID of no query |
/// | 8 | Random bits |
///
/// In the IDs of earlier releases, all digits after the time are random.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct QueryId(u128);

impl QueryId {
    /// Returns an ID of [`FunctionSet::Shared`].
    pub fn new(created_unix_ms: u64, random_bits: u64) -> Self {
        let time_bits = u128::from(MAX_UNIX_MS - (created_unix_ms & MAX_UNIX_MS)) << TIME_SHIFT;
        Self(time_bits | u128::from(random_bits >> (64 - TIME_SHIFT))).with_function_set(FunctionSet::Shared)
    }

    pub fn with_function_set(self, function_set: FunctionSet) -> Self {
        Self(self.0 & !(0xF << FUNCTION_SET_SHIFT) | (function_set as u128) << FUNCTION_SET_SHIFT)
    }

    pub fn with_user_hash(self, user_hash: u16) -> Self {
        Self(self.0 & !(u128::from(u16::MAX) << USER_SHIFT) | u128::from(user_hash) << USER_SHIFT)
    }

    pub fn get_created_unix_ms(self) -> u64 {
        MAX_UNIX_MS - (self.0 >> TIME_SHIFT) as u64
    }

    pub fn get_function_set(self) -> FunctionSet {
        let is_writer = (self.0 >> FUNCTION_SET_SHIFT) % 16 == FunctionSet::Writer as u128;
        if is_writer { FunctionSet::Writer } else { FunctionSet::Shared }
    }

    /// Returns a random number that all processes of the query agree on.
    pub fn get_random_bits(self) -> u32 {
        self.0 as u32
    }

    /// Parses the ID at the start of an object's name.
    pub fn parse_prefix(name: &str) -> Option<Self> {
        name.get(..DIGIT_COUNT)?.parse().ok()
    }
}

impl fmt::Display for QueryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:0DIGIT_COUNT$x}", self.0)
    }
}

impl FromStr for QueryId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_valid = text.len() == DIGIT_COUNT && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let bits = u128::from_str_radix(text, 16).ok().filter(|_| is_valid);
        bits.map(Self).ok_or_else(|| format!("query ID `{text}` is not {DIGIT_COUNT} hexadecimal digits"))
    }
}

impl From<QueryId> for String {
    fn from(query_id: QueryId) -> Self {
        query_id.to_string()
    }
}

impl TryFrom<String> for QueryId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_id_sorts_first_and_keeps_its_time() {
        let older = QueryId::new(1_800_000_000_000, 0);
        let newer = QueryId::new(1_800_000_000_001, u64::MAX);
        assert!(newer.to_string() < older.to_string());
        assert_eq!(newer.to_string().parse::<QueryId>().unwrap().get_created_unix_ms(), 1_800_000_000_001);
    }

    #[test]
    fn digits_after_the_time_name_the_functions_and_the_user() {
        for (function_set, expected_digits) in
            [(FunctionSet::Shared, "02bd8ffffffff"), (FunctionSet::Writer, "12bd8ffffffff")]
        {
            let query_id = QueryId::new(0, u64::MAX).with_function_set(function_set).with_user_hash(0x2bd8);
            assert_eq!((&query_id.to_string()[11..], query_id.get_function_set()), (expected_digits, function_set));
        }
    }

    #[test]
    fn text_that_could_change_a_key_is_refused() {
        for text in ["", "../catalog/versions/0001", "+00000000000000000000000", "abc"] {
            assert!(text.parse::<QueryId>().is_err(), "text={text}");
        }
    }
}
