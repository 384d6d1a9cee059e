//! The scalar kernels and aggregates that workers evaluate, and the types that they work on.

pub mod aggregates;
mod calendar_frame;
mod cancellation;
mod co_moment;
mod counting_sort;
mod distinct_rows;
mod excluding_aggregate;
mod identifiers;
pub mod kernels;
mod ordered_multiset;
pub mod row_order;
mod running_functions;
mod session;
mod sliding_aggregate;
pub mod types;
mod variable_lead;
mod variable_nth_value;
mod vectorized;

pub use aggregates::get_aggregate;
pub use calendar_frame::{count_wrapper_arguments, create_calendar_frame};
pub use cancellation::set_thread_cancellation;
pub use co_moment::CoMomentState;
pub use counting_sort::{sort_by_group, sort_integers};
pub use distinct_rows::DistinctRows;
pub use excluding_aggregate::create_excluding_aggregate;
pub use identifiers::{AggregateId, KernelId, parse_call};
pub use kernels::get_kernel;
pub use running_functions::RunningFunction;
pub use session::{configure_session, create_task_context};
pub use variable_lead::create_variable_lead;
pub use variable_nth_value::create_variable_nth_value;
pub use vectorized::{map_values, map_vectorized, prefetch_indices, prefetch_value, run_vectorized};

/// Clears the sign of a NaN, so that Arrow orders it above every number. Every float that is computed must pass this.
#[inline]
pub fn canonicalize_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}
