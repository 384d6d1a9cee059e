//! Background tasks without which a node would look healthy and not keep its guarantees.

use std::future::poll_fn;
use std::pin::pin;

use tokio::task::JoinHandle;

/// Like `tokio::spawn`, but a panic of `task` aborts the process, which its peers notice.
pub fn spawn_essential_task<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(async move {
        let mut task = pin!(task);
        poll_fn(|context| {
            let _guard = AbortOnPanic;
            task.as_mut().poll(context)
        })
        .await
    })
}

/// Aborts the process if a panic drops it.
pub struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            std::process::abort();
        }
    }
}
