//! Stops the constant folding of a statement that has timed out or was interrupted.

use std::cell::OnceCell;

use datafusion::common::{Result, exec_err};

thread_local! {
    static IS_CANCELLED: OnceCell<Box<dyn Fn() -> bool>> = const { OnceCell::new() };
}

/// Makes the kernels on this thread fail once `is_cancelled` returns true. Only a thread's first call has an effect.
pub fn set_thread_cancellation(is_cancelled: impl Fn() -> bool + 'static) {
    IS_CANCELLED.with(|cell| drop(cell.set(Box::new(is_cancelled))));
}

fn is_thread_cancelled() -> bool {
    IS_CANCELLED.with(|cell| cell.get().is_some_and(|is_cancelled| is_cancelled()))
}

pub(crate) fn check_thread_cancellation() -> Result<()> {
    if is_thread_cancelled() { exec_err!("the evaluation was cancelled") } else { Ok(()) }
}

/// The text of the outer loop of a quadratic algorithm. It ends early at a cancellation, whose result is discarded.
pub(crate) struct CancellableText<'a>(pub &'a str);

impl<'a> IntoIterator for &CancellableText<'a> {
    type Item = char;
    type IntoIter = std::iter::TakeWhile<std::str::Chars<'a>, fn(&char) -> bool>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.chars().take_while(|_| !is_thread_cancelled())
    }
}

/// The text of the inner loop.
pub(crate) struct Text<'a>(pub &'a str);

impl<'a> IntoIterator for &Text<'a> {
    type Item = char;
    type IntoIter = std::str::Chars<'a>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.chars()
    }
}
