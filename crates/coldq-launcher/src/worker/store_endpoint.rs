//! Selects the store node that a new worker gets as its S3 endpoint.
//!
//! A worker has one endpoint for its whole life, as with S3, and connects to it without a proxy. Workers that start
//! together share one search.

use std::sync::Arc;
use std::time::Duration;

use coldq_profile::probe_node_with_padding;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long workers wait for a search. This is enough to skip a node that refuses connections, and is shorter than the
/// median cold start.
const MAX_SEARCH_WAIT: Duration = Duration::from_millis(200);

pub(super) struct StoreEndpointSelector {
    /// In order of preference.
    endpoints: Vec<String>,
    /// The index of the endpoint that the latest search found.
    selection: watch::Sender<usize>,
    /// Set while a search runs.
    search_start_time: Mutex<Option<Instant>>,
}

impl StoreEndpointSelector {
    pub fn new(endpoints: Vec<String>) -> Arc<Self> {
        Arc::new(Self { endpoints, selection: watch::Sender::new(0), search_start_time: Mutex::default() })
    }

    /// Returns the first endpoint that served requests in the latest search, or the first of all if none did.
    pub async fn select_endpoint(self: &Arc<Self>) -> &str {
        let mut selection = self.selection.subscribe();
        if self.endpoints.len() > 1 {
            let search_start_time = *self.search_start_time.lock().get_or_insert_with(|| {
                tokio::spawn(self.clone().search_endpoints());
                Instant::now()
            });
            let _ = timeout_at(search_start_time + MAX_SEARCH_WAIT, selection.changed()).await;
        }
        &self.endpoints[*selection.borrow()]
    }

    async fn search_endpoints(self: Arc<Self>) {
        let mut endpoint_index = 0;
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            if probe_node_with_padding(endpoint.trim_start_matches("http://")).await.state.is_serving() {
                endpoint_index = index;
                break;
            }
            // A worker that stops waiting for the next probe must not get this node. Waiting workers are not woken.
            self.selection.send_if_modified(|selected_index| {
                if *selected_index == index {
                    *selected_index = (index + 1) % self.endpoints.len();
                }
                false
            });
        }
        // In this order, a worker that joins the search always gets its notification.
        *self.search_start_time.lock() = None;
        self.selection.send_replace(endpoint_index);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    async fn answer_probes(listener: TcpListener) {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n") && stream.read_buf(&mut request).await.is_ok_and(|size| size > 0) {}
            let _ = stream.write_all(b"HTTP/1.0 200 OK\r\n\r\n{\"state\":\"ready\",\"impaired_nodes\":{}}").await;
        }
    }

    async fn wait_until_selected(selector: &Arc<StoreEndpointSelector>, expected_endpoint: &str) {
        let poll = async {
            while selector.select_endpoint().await != expected_endpoint {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(60), poll).await.expect("the expected endpoint is selected");
    }

    #[tokio::test]
    async fn silent_node_is_skipped_until_it_answers() {
        let local_node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let other_node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoints = [&local_node, &other_node].map(|node| format!("http://{}", node.local_addr().unwrap()));
        let selector = StoreEndpointSelector::new(endpoints.to_vec());

        tokio::spawn(answer_probes(other_node));
        wait_until_selected(&selector, &endpoints[1]).await;

        tokio::spawn(answer_probes(local_node));
        wait_until_selected(&selector, &endpoints[0]).await;
    }
}
