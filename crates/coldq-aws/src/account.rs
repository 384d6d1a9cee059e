//! Finds the caller's AWS account, so that S3 can refuse a write to a bucket of another account.

use std::time::Duration;

use http::Method;
use serde::Deserialize;
use tokio::sync::OnceCell;

use crate::http_client::{HttpClient, HttpRequest, Service};
use crate::s3::classify_error;
use crate::s3_xml::{ErrorDocument, parse_document};
use crate::{CloudConfig, CloudError, TransferProgress};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
struct IdentityResponse {
    get_caller_identity_result: Option<Identity>,
    error: ErrorDocument,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Identity {
    account: String,
}

#[derive(Debug)]
pub(crate) struct CallerAccount {
    http_client: HttpClient,
    account_id: OnceCell<String>,
}

impl CallerAccount {
    pub fn new(sts_endpoint: &str, config: &CloudConfig) -> Self {
        Self { http_client: HttpClient::new(Service::Sts, sts_endpoint, config), account_id: OnceCell::new() }
    }

    /// The first call sends `GetCallerIdentity`, which needs no permission.
    pub async fn fetch_id(&self) -> Result<&String, CloudError> {
        let fetch_identity = async || {
            let request = HttpRequest::new(Method::GET, "/?Action=GetCallerIdentity&Version=2011-06-15".into());
            let response =
                self.http_client.send_request(request, RESPONSE_TIMEOUT, &TransferProgress::default()).await?;
            let document: IdentityResponse = parse_document(&response.body).unwrap_or_default();
            let identity = document.get_caller_identity_result;
            Ok(identity.ok_or_else(|| classify_error(response.status, &document.error))?.account)
        };
        let account_id = self.account_id.get_or_try_init(fetch_identity).await;
        account_id.map_err(|error: CloudError| error.add_context("STS", "GetCallerIdentity"))
    }
}
