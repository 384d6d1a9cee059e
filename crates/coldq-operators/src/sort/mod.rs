//! `ORDER BY`, with and without a limit. [`packed::run_sort`] chooses among the other modules from its input.

pub(crate) mod early_stop;
pub(crate) mod external;
pub(crate) mod packed;
mod presorted;
pub(crate) mod top_k;
mod values;
