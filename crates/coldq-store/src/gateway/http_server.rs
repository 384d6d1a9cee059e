//! HTTP connections and request authentication.

use std::io;
use std::num::NonZeroU32;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use coldq_profile::{AccessKey, ClusterSecret, add_date_header, is_probe_request};
use futures::TryFutureExt;
use http::header::{CONNECTION, EXPECT};
use http::{HeaderValue, Method, Request};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::auth::{S3Auth, SecretKey};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{HttpResponse, S3Error, S3Result, s3_error};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::Gateway;
use super::api::S3Api;
use super::fault_injection::CLOSE_CONNECTION_HEADER;
use super::request_validation::RequestValidator;
use crate::error::StoreError;
use crate::node::NodeContext;
use crate::topology::Role;

/// Also limits the size of a request's headers.
const CONNECTION_BUFFER_BYTES: usize = 64 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Holds 10,000 parts or 1,000 keys.
const MAX_XML_BYTES: usize = 4 << 20;
const MAX_DRAIN_BYTES: u64 = 256 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

pub struct HttpServer {
    gateway: Arc<Gateway>,
    service: S3Service,
    connection_slots: Semaphore,
    requests_per_connection: Option<NonZeroU32>,
}

impl HttpServer {
    pub fn new(gateway: Arc<Gateway>, context: &NodeContext) -> io::Result<Arc<Self>> {
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_XML_BYTES;
        // `s3s` would hold the file of a browser form upload in memory. Those uploads are not supported.
        config.post_object_max_file_size = 0;
        let mut builder = S3ServiceBuilder::new(S3Api(gateway.clone()));
        builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        builder.set_auth(DerivedCredentials(context.topology.secret.clone()));
        builder.set_access(RequestValidator);
        // Peer connections and block files need descriptors also when clients have taken all that they can.
        let reserved_count = 1024 + 2 * context.topology.get_addresses(Role::Store).len() as u64;
        // A busy connection takes about 40 KB outside the budgets, so one per MiB keeps that to 4% of the machine.
        let memory_mib = nix::sys::sysinfo::sysinfo()?.ram_total() >> 20;
        let slot_count = context.descriptor_limit.saturating_sub(reserved_count).min(memory_mib).max(256);
        Ok(Arc::new(Self {
            gateway,
            service: builder.build(),
            connection_slots: Semaphore::new(slot_count as usize),
            requests_per_connection: context.profile.store.requests_per_connection,
        }))
    }

    pub async fn serve_connection(&self, stream: TcpStream) {
        let Ok(_slot) = self.connection_slots.try_acquire() else {
            return tracing::warn!(
                "closed a client connection, because the node has as many as its descriptors or memory allow"
            );
        };
        let request_count = AtomicU32::new(0);
        let service = hyper::service::service_fn(|request| {
            let request_index = request_count.fetch_add(1, Ordering::Relaxed);
            let is_last_request = self.requests_per_connection.is_some_and(|limit| request_index >= limit.get() - 1);
            Box::pin(self.serve_request(request, is_last_request).map_ok(add_date_header))
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(CONNECTION_BUFFER_BYTES);
        if let Err(error) = builder.serve_connection(TokioIo::new(stream), service).await {
            tracing::debug!("a client connection failed: {error}");
        }
    }

    async fn serve_request(&self, request: Request<Incoming>, is_last_request: bool) -> io::Result<HttpResponse> {
        if is_probe_request(&request) {
            return Ok(self.gateway.get_health().create_response(request.headers()));
        }
        let min_size = request.body().size_hint().lower();
        if request.method() == Method::POST && min_size > MAX_XML_BYTES as u64 {
            let error = S3Error::from(StoreError::TooLarge { size: min_size, max_size: MAX_XML_BYTES as u64 });
            drop(DrainingBody(Some(request.into_body())));
            return error.to_http_response().map_err(io::Error::other);
        }
        let expects_continue = request.headers().contains_key(EXPECT);
        let has_empty_body = request.body().is_end_stream();
        let request = request.map(|body| match expects_continue || has_empty_body {
            true => s3s::Body::from(body),
            false => s3s::Body::http_body(DrainingBody(Some(body))),
        });
        let mut response = self.service.call(request).await.map_err(io::Error::other)?;
        let has_failed = !response.status().is_success();
        if has_failed && response.headers().contains_key(CLOSE_CONNECTION_HEADER) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        // After an error the client may or may not send the body, so the next request cannot be found in the stream.
        // An empty body gets no `100 Continue`, and botocore 1.43 then misreads the connection's next response.
        if is_last_request || expects_continue && (has_failed || has_empty_body) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }
}

struct DerivedCredentials(ClusterSecret);

#[async_trait::async_trait]
impl S3Auth for DerivedCredentials {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        let key = AccessKey::parse(access_key_id)
            .ok_or_else(|| s3_error!(InvalidAccessKeyId, "the access key ID does not belong to this cluster"))?;
        Ok(self.0.derive_credentials(key).secret_access_key.into())
    }
}

/// A request body whose unread rest is discarded in the background. Otherwise an early error response would close the
/// connection, and a client that is still sending would see a reset instead of the error.
struct DrainingBody(Option<Incoming>);

impl Body for DrainingBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.0.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(context))
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map(Body::size_hint).unwrap_or_default()
    }
}

impl Drop for DrainingBody {
    fn drop(&mut self) {
        let is_drainable = |body: &Incoming| body.size_hint().exact().is_some_and(|size| size <= MAX_DRAIN_BYTES);
        if let Some(mut body) = self.0.take().filter(|body| !body.is_end_stream() && is_drainable(body)) {
            let drain_body = async move { while let Some(Ok(_)) = body.frame().await {} };
            tokio::spawn(tokio::time::timeout(DRAIN_TIMEOUT, drain_body));
        }
    }
}
