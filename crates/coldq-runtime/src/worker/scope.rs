//! Runs futures as part of the invocation's future, whichever thread submits them.

use std::convert::Infallible;
use std::future::pending;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;

pub struct Scope {
    sender: UnboundedSender<BoxFuture<'static, ()>>,
}

impl Scope {
    /// Returns the scope, and the future that drives everything spawned in it.
    pub fn new() -> (Self, impl Future<Output = Infallible>) {
        let (sender, receiver) = unbounded();
        let driver = receiver.for_each_concurrent(None, |future| future).then(|()| pending());
        (Self { sender }, driver)
    }

    /// The future runs until it ends, or until the scope does.
    pub fn spawn_detached(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.sender.unbounded_send(future.boxed()).ok();
    }

    /// Dropping the handle cancels the future. The handle never resolves if the scope ends first.
    pub fn spawn_future<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (mut output_sender, output_receiver) = oneshot::channel();
        let run_until_cancelled = async move {
            tokio::select! {
                biased;
                () = output_sender.closed() => {}
                output = future => drop(output_sender.send(output)),
            }
        };
        self.spawn_detached(run_until_cancelled);
        Box::pin(async move {
            match output_receiver.await {
                Ok(output) => output,
                Err(_) => pending().await,
            }
        })
    }
}
