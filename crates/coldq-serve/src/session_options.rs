//! The actions with which JDBC's `setCatalog` and `close` manage a session. `arrow-flight` lacks their messages.

use std::collections::HashMap;

use arrow_flight::Action;
use bytes::Bytes;
use prost::Message;
use tonic::Status;

use crate::metadata::SHARED_CATALOG;
use crate::statements::Result;

const CLOSED_STATUS: i32 = 1;

#[derive(Message)]
struct SetSessionOptionsRequest {
    #[prost(map = "string, message", tag = "1")]
    session_options: HashMap<String, SessionOptionValue>,
}

#[derive(PartialEq, Message)]
struct SessionOptionValue {
    #[prost(string, tag = "1")]
    string_value: String,
}

#[derive(Message)]
struct CloseSessionResult {
    #[prost(int32, tag = "1")]
    status: i32,
}

/// Returns the body of the response. All connections share one session, so an option may only name its current value.
pub fn run_session_action(action: Action) -> Result<Bytes> {
    match action.r#type.as_str() {
        "CloseSession" => Ok(CloseSessionResult { status: CLOSED_STATUS }.encode_to_vec().into()),
        "SetSessionOptions" => {
            let request = SetSessionOptionsRequest::decode(action.body);
            let options = request.map_err(|error| Status::invalid_argument(error.to_string()))?.session_options;
            match options.iter().all(|(name, value)| name == "catalog" && value.string_value == SHARED_CATALOG) {
                true => Ok(Bytes::new()),
                false => Err(Status::invalid_argument(format!(
                    "the only session option is catalog={SHARED_CATALOG}; qualify the tables of another catalog"
                ))),
            }
        }
        other => Err(Status::unimplemented(format!("the action `{other}` is not supported"))),
    }
}
