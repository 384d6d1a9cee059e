//! Keeps a forked child from destroying what it inherited.

use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};

/// Drops its value only in the process that created it. A forked child has none of the threads that a runtime's destructor
/// waits for, and shares the sockets and the epoll instance with its parent.
pub struct ProcessLocal<T> {
    value: ManuallyDrop<T>,
    process_id: u32,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { value: ManuallyDrop::new(value), process_id: std::process::id() }
    }
}

impl<T> Deref for ProcessLocal<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for ProcessLocal<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if std::process::id() == self.process_id {
            // SAFETY: `value` is not used after this call.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}
