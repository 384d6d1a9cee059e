//! Resolves the host of one endpoint, and spreads connections over its addresses.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

/// The time to live of S3's address records.
const CACHE_DURATION: Duration = Duration::from_secs(5);

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<std::io::Error>>>>;

/// A scan opens about 100 connections at once, and each `getaddrinfo` call occupies a thread. They share one call.
#[derive(Debug, Clone, Default)]
pub(crate) struct CachingResolver(Arc<Mutex<Option<(Instant, Lookup)>>>);

impl tower_service::Service<Name> for CachingResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = Arc<std::io::Error>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let new_lookup = async move { Ok(tokio::net::lookup_host((name.as_str(), 0)).await?.collect()) };
        let mut cached = self.0.lock();
        cached.take_if(|(time, lookup)| time.elapsed() > CACHE_DURATION || lookup.peek().is_some_and(Result::is_err));
        let lookup = cached.get_or_insert_with(|| (Instant::now(), new_lookup.boxed().shared())).1.clone();
        Box::pin(async move {
            let mut addresses = lookup.await?;
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.into_iter())
        })
    }
}
