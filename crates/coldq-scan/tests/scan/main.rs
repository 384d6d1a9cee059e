//! Scans of files in an in-memory store, from `table add` to the rows.

mod catalog;
mod catalog_size;
mod decoding;
mod fixture;
mod requests;
mod task_runner;
mod tasks;
