//! The client of the Lambda Runtime API, through which a function receives its events.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;

use crate::{CloudError, CloudErrorKind, ConfigError};

#[derive(Debug, Clone)]
pub struct FunctionEvent {
    pub request_id: String,
    /// When the platform ends the invocation.
    pub deadline: SystemTime,
    pub payload: Bytes,
}

#[derive(Debug)]
pub struct FunctionRuntime {
    client: Client<HttpConnector, Full<Bytes>>,
    base_url: String,
}

impl FunctionRuntime {
    pub fn from_environment() -> Result<Self, ConfigError> {
        let name = "AWS_LAMBDA_RUNTIME_API";
        let address = std::env::var(name)
            .map_err(|error| ConfigError::InvalidValue { name: name.into(), cause: error.to_string() })?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).pool_idle_timeout(None).build(connector);
        Ok(Self { client, base_url: format!("http://{address}/2018-06-01/runtime/invocation") })
    }

    /// Waits without a timeout. The platform may freeze or end the process during this call.
    pub async fn receive_event(&self) -> Result<FunctionEvent, CloudError> {
        let (head, payload) = self.send_request(Method::GET, "next", Bytes::new()).await?.into_parts();
        let get_header = |name| head.headers.get(name)?.to_str().ok();
        let parse_event = || {
            let deadline = UNIX_EPOCH + Duration::from_millis(get_header("lambda-runtime-deadline-ms")?.parse().ok()?);
            Some(FunctionEvent { request_id: get_header("lambda-runtime-aws-request-id")?.into(), deadline, payload })
        };
        parse_event()
            .ok_or_else(|| CloudError::new(CloudErrorKind::Rejected, "the event has no request ID or deadline"))
    }

    pub async fn send_response(&self, request_id: &str, payload: Bytes) -> Result<(), CloudError> {
        self.send_request(Method::POST, &format!("{request_id}/response"), payload).await.map(drop)
    }

    /// Fails the invocation. The platform then retries it if it is an `Event`.
    pub async fn send_error(&self, request_id: &str, error_type: &str, message: &str) -> Result<(), CloudError> {
        let document = serde_json::json!({ "errorType": error_type, "errorMessage": message });
        self.send_request(Method::POST, &format!("{request_id}/error"), document.to_string().into()).await.map(drop)
    }

    async fn send_request(&self, method: Method, path: &str, body: Bytes) -> Result<Response<Bytes>, CloudError> {
        let url = format!("{}/{path}", self.base_url);
        let send = async {
            let request = Request::builder().method(method).uri(&url).body(Full::new(body))?;
            let (head, body) = self.client.request(request).await?.into_parts();
            Ok::<_, Box<dyn std::error::Error>>(Response::from_parts(head, body.collect().await?.to_bytes()))
        };
        let response =
            send.await.map_err(|error| CloudError::new(CloudErrorKind::Transient, format!("{url}: {error}")))?;
        match response.status() {
            StatusCode::OK | StatusCode::ACCEPTED => Ok(response),
            status => {
                let message = format!("{url}: {status}: {}", String::from_utf8_lossy(response.body()));
                Err(CloudError::new(CloudErrorKind::Rejected, message))
            }
        }
    }
}
