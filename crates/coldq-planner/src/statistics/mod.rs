//! Estimates of row counts.

mod cardinality;
mod key_origins;
mod key_skew;
mod list_lengths;
mod repeated_keys;

pub(crate) use cardinality::CardinalityEstimator;
pub(crate) use list_lengths::estimate_unnest_factor;
