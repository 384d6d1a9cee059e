//! The part of the Lambda API that the engine uses.

use std::fmt::Debug;

use async_trait::async_trait;
use bytes::Bytes;

use crate::CloudError;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InvocationType {
    Event,
    RequestResponse,
}

#[derive(Debug, Clone)]
pub struct InvokeOutput {
    /// The function's response, or its error document. Empty for an `Event`.
    pub payload: Bytes,
    /// True if the function failed, crashed or timed out.
    pub is_function_error: bool,
}

#[async_trait]
pub trait FunctionInvoker: Debug + Send + Sync {
    /// Sends one Invoke request, without retries. `payload` must be JSON.
    async fn invoke_function(
        &self,
        function_name: &str,
        invocation_type: InvocationType,
        payload: Bytes,
    ) -> Result<InvokeOutput, CloudError>;
}
