//! Estimates of row counts.

mod cardinality;

pub(crate) use cardinality::CardinalityEstimator;
