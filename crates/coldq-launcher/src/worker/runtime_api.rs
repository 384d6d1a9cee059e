//! The Lambda Runtime API of one worker.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener as StdTcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use coldq_profile::{REGION, accept_connection, bind_listener, get_unix_ms};
use futures::stream::{FuturesUnordered, StreamExt};
use http::{Method, Request, StatusCode};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::front::format_function_name;
use crate::http_server::{HttpResponse, build_json_response, serve_http, set_header};
use crate::invocation::{Invocation, Outcome};
use crate::node::NodeContext;

/// Gives each worker its own loopback address, all with one port.
///
/// The Runtime API identifies a worker only by the address that it calls. A port per worker would compete with the
/// workers' connections for the ephemeral ports.
pub(super) struct RuntimeAddresses {
    port_reservation: StdTcpListener,
    address_count: AtomicU32,
}

impl RuntimeAddresses {
    pub fn reserve_port() -> io::Result<Self> {
        Ok(Self { port_reservation: StdTcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, address_count: AtomicU32::new(0) })
    }

    pub fn bind_listener(&self) -> io::Result<TcpListener> {
        // Cycles over 127.64.0.0/10.
        let offset = self.address_count.fetch_add(1, Ordering::Relaxed) % (1 << 22);
        let address = Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() + offset);
        bind_listener(SocketAddr::from((address, self.port_reservation.local_addr()?.port())))
    }
}

/// The worker's progress, as seen through its calls.
pub(super) enum RuntimeEvent {
    /// It asked for an event, and gets the invocation that is sent here.
    EventRequested(oneshot::Sender<Invocation>),
    Responded(Outcome),
    InitializationFailed,
}

/// Serves one process until it is dropped.
pub(super) struct RuntimeServer {
    pub events: mpsc::UnboundedReceiver<RuntimeEvent>,
    /// Set while the process waits for an event.
    pub event_request: Option<oneshot::Sender<Invocation>>,
    _task: AbortOnDropHandle<Infallible>,
}

impl RuntimeServer {
    pub fn start(context: Arc<NodeContext>, listener: TcpListener) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let api = RuntimeApi { context, events: sender, request_id: Mutex::default(), has_responded: false.into() };
        let task = tokio::spawn(async move { api.serve_worker(listener).await });
        Self { events, event_request: None, _task: AbortOnDropHandle::new(task) }
    }
}

struct RuntimeApi {
    context: Arc<NodeContext>,
    events: mpsc::UnboundedSender<RuntimeEvent>,
    /// Of the latest event.
    request_id: Mutex<Option<String>>,
    has_responded: AtomicBool,
}

impl RuntimeApi {
    async fn serve_worker(&self, listener: TcpListener) -> Infallible {
        let mut connections = FuturesUnordered::new();
        loop {
            tokio::select! {
                stream = accept_connection(&listener) => {
                    connections.push(serve_http(stream, |request| self.handle_request(request)));
                }
                Some(()) = connections.next() => {}
            }
        }
    }

    async fn handle_request(&self, request: Request<Incoming>) -> HttpResponse {
        let (request, body) = request.into_parts();
        let path = request.uri.path().strip_prefix("/2018-06-01/runtime/").unwrap_or_default();
        match (&request.method, &path.split('/').collect::<Vec<_>>()[..]) {
            (&Method::GET, ["invocation", "next"]) => self.deliver_event().await,
            (&Method::POST, ["invocation", request_id, _]) if self.request_id.lock().as_deref() != Some(request_id) => {
                build_error_response(StatusCode::BAD_REQUEST, "InvalidRequestID", "the request ID is unknown")
            }
            (&Method::POST, ["invocation", _, "response"]) => self.receive_outcome(body, false).await,
            (&Method::POST, ["invocation", _, "error"]) => self.receive_outcome(body, true).await,
            (&Method::POST, ["init", "error"]) => {
                let response = self.receive_outcome(body, true).await;
                self.send_event(RuntimeEvent::InitializationFailed);
                response
            }
            _ => build_error_response(StatusCode::NOT_FOUND, "UnknownOperation", request.uri.path()),
        }
    }

    async fn deliver_event(&self) -> HttpResponse {
        let (sender, receiver) = oneshot::channel();
        self.send_event(RuntimeEvent::EventRequested(sender));
        let Ok(invocation) = receiver.await else { return std::future::pending().await };
        *self.request_id.lock() = Some(invocation.request_id.to_string());
        self.has_responded.store(false, Ordering::Relaxed);
        let deadline_unix_ms = get_unix_ms() + (self.context.profile.launcher.worker.timeout_seconds * 1e3) as u64;
        let function_name = format_function_name(invocation.function_index);
        let function_arn = format!("arn:aws:lambda:{REGION}:000000000000:function:{function_name}");
        let mut response = build_json_response(StatusCode::OK, invocation.payload.clone());
        set_header(&mut response, "lambda-runtime-aws-request-id", &invocation.request_id.to_string());
        set_header(&mut response, "lambda-runtime-deadline-ms", &deadline_unix_ms.to_string());
        set_header(&mut response, "lambda-runtime-invoked-function-arn", &function_arn);
        response
    }

    async fn receive_outcome(&self, body: Incoming, is_function_error: bool) -> HttpResponse {
        let limit_bytes = self.context.profile.launcher.request_response_payload_bytes;
        let (outcome, response) = match Limited::new(body, limit_bytes).collect().await {
            Ok(body) => (
                Outcome { payload: body.to_bytes(), is_function_error },
                build_json_response(StatusCode::ACCEPTED, r#"{"status":"OK"}"#),
            ),
            Err(error) if error.is::<LengthLimitError>() => {
                let message = format!("the response exceeds the limit of {limit_bytes} bytes");
                let outcome = Outcome::from_error("Function.ResponseSizeTooLarge", &message);
                (outcome, build_error_response(StatusCode::PAYLOAD_TOO_LARGE, "RequestEntityTooLarge", &message))
            }
            Err(error) => return build_error_response(StatusCode::BAD_REQUEST, "InvalidBody", &error.to_string()),
        };
        if self.has_responded.swap(true, Ordering::Relaxed) {
            return build_error_response(StatusCode::FORBIDDEN, "InvalidStateTransition", "already responded");
        }
        self.send_event(RuntimeEvent::Responded(outcome));
        response
    }

    fn send_event(&self, event: RuntimeEvent) {
        let _ = self.events.send(event);
    }
}

fn build_error_response(status: StatusCode, error_type: &str, message: &str) -> HttpResponse {
    build_json_response(status, Outcome::from_error(error_type, message).payload)
}
