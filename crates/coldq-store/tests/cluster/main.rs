//! Tests of clusters of real node processes.

mod delayed_commands;
mod durability;
mod erasure_coding;
mod format_upgrade;
mod index_histories;
mod index_recovery;
mod index_restores;
mod limits;
mod linearizability;
mod one_way_failures;
mod partial_failures;
mod recoding;
mod support;
