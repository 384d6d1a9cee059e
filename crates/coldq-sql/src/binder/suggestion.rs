//! Finds the name that a misspelled one probably stands for.

use datafusion::common::DataFusionError;
use itertools::{Itertools, iproduct};

use super::scope::Scope;
use super::window::is_window_function;
use crate::overloads::Typed;
use crate::overloads::aggregate::is_aggregate;

const MIN_SIMILARITY: f64 = 0.6;
const MAX_LISTED_NAME_COUNT: usize = 50;
const MAX_FUNCTION_NAME_LENGTH: usize = 40;

/// Returns the end of the message for an unknown `name`: the closest of `candidates`, or else all. `kind` is a plural.
pub(super) fn describe_candidates<'c>(name: &str, kind: &str, candidates: impl Iterator<Item = &'c String>) -> String {
    let candidates = candidates.unique().collect_vec();
    let measure_similarity =
        |candidate: &str| strsim::normalized_damerau_levenshtein(&name.to_lowercase(), &candidate.to_lowercase());
    let scored = candidates.iter().rev().map(|candidate| (measure_similarity(candidate), candidate));
    match scored.max_by(|left, right| left.0.total_cmp(&right.0)) {
        Some((MIN_SIMILARITY..1.0, closest)) => format!("; the closest name is `{closest}`"),
        Some(_) => format!("; the {kind} are: {}", candidates.iter().take(MAX_LISTED_NAME_COUNT).join(", ")),
        None => String::new(),
    }
}

/// Returns the names that differ from `name`, which is ASCII, by one deletion, transposition, replacement or insertion.
fn list_single_edits(name: &str) -> impl Iterator<Item = String> {
    let splits = (0..=name.len()).map(|index| name.split_at(index));
    let deletions = splits.clone().filter_map(|(start, end)| Some([start, end.get(1..)?].concat()));
    let transpositions =
        splits.clone().filter_map(|(start, end)| Some([start, end.get(1..2)?, &end[..1], &end[2..]].concat()));
    let additions =
        iproduct!([1, 0], splits, ('a'..='z').chain(['_'])).filter_map(|(replaced_count, (start, end), letter)| {
            Some(format!("{start}{letter}{}", end.get(replaced_count..)?))
        });
    deletions.chain(transpositions).chain(additions)
}

impl Scope<'_, '_> {
    /// Adds to `error`, that of a call of `name`, a function with a similar name that takes `arguments`.
    pub fn suggest_function(&mut self, error: DataFusionError, name: &str, arguments: &[Typed]) -> DataFusionError {
        if let DataFusionError::Plan(message) = &error
            && message.starts_with(&format!("function {name}"))
            && name.is_ascii()
            && name.len() <= MAX_FUNCTION_NAME_LENGTH
            && let Some(closest) = list_single_edits(name).find(|candidate| {
                is_aggregate(candidate)
                    || is_window_function(candidate)
                    || self.call_scalar_function(candidate, arguments).is_ok()
            })
        {
            return DataFusionError::Plan(format!("{message}; the closest name is `{closest}`"));
        }
        error
    }
}
