//! Runs planning on a thread of its own, so that a timeout or an interruption does not wait for a computation.

use coldq_functions::set_thread_cancellation;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{ClientError, Result};

/// Binding and optimizing recurse on the nesting of the SQL text, which the parser limits.
const STACK_BYTES: usize = 32 << 20;

/// Dropping the returned future ends `plan` at its next await point or kernel. A runtime would wait for a blocking task
/// when it shuts down, so this is a plain thread.
pub(crate) async fn run_on_planning_thread<T: Send + 'static>(
    plan: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (runtime, (mut sender, receiver)) = (Handle::current(), oneshot::channel());
    let cancellation = CancellationToken::new();
    let _cancel_on_drop = cancellation.clone().drop_guard();
    let run_thread = move || {
        set_thread_cancellation(move || cancellation.is_cancelled());
        runtime.block_on(async {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = plan() => drop(sender.send(result)),
            }
        })
    };
    let create_error = |cause: String| ClientError::Internal(format!("the planning thread failed: {cause}"));
    let thread = std::thread::Builder::new().name("planning".into()).stack_size(STACK_BYTES);
    thread.spawn(run_thread).map_err(|error| create_error(error.to_string()))?;
    receiver.await.map_err(|_| create_error("it panicked".into()))?
}
