//! Tests of clusters of real node processes.

mod durability;
mod format_upgrade;
mod index_recovery;
mod limits;
mod linearizability;
mod support;
