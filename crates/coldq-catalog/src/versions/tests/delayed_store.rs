//! A store in memory whose requests take time on Tokio's paused clock. It lists written files as two days old.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, GetOptions, GetOutput, InMemoryStore, ListPage, ObjectLocation, ObjectStore, PutMode};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::versions::written_paths::is_written_file;

#[derive(Debug)]
pub struct DelayedStore {
    inner: Arc<InMemoryStore>,
    rng: Mutex<SmallRng>,
    /// Applies to a request, and again to its response.
    draw_delay_ms: fn(&mut SmallRng) -> u64,
}

impl DelayedStore {
    pub fn new(inner: &Arc<InMemoryStore>, seed: u64, draw_delay_ms: fn(&mut SmallRng) -> u64) -> Arc<Self> {
        Arc::new(Self { inner: Arc::clone(inner), rng: Mutex::new(SmallRng::seed_from_u64(seed)), draw_delay_ms })
    }

    async fn delay_request<T>(&self, request: impl Future<Output = T>) -> T {
        let draw_delay = || Duration::from_millis((self.draw_delay_ms)(&mut self.rng.lock().unwrap()));
        tokio::time::sleep(draw_delay()).await;
        let response = request.await;
        tokio::time::sleep(draw_delay()).await;
        response
    }
}

#[async_trait]
impl ObjectStore for DelayedStore {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        self.delay_request(self.inner.get_object(location, options)).await
    }

    async fn put_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError> {
        self.delay_request(self.inner.put_object(location, chunks, mode)).await
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError> {
        let mut page = self.delay_request(self.inner.list_page(prefix, start_after, max_key_count)).await?;
        for file in page.objects.iter_mut().filter(|object| is_written_file(&object.key)) {
            file.modified_unix_ms -= Duration::from_hours(48).as_millis() as u64;
        }
        Ok(page)
    }

    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        self.delay_request(self.inner.delete_objects(bucket, keys)).await
    }
}
