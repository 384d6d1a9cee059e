//! The public side of a node: it accepts Invoke calls and owns them until they complete.

mod api_error;
mod dispatcher;
mod event_queue;
mod event_spool;
mod invoke_api;
mod quota_api;
mod signature;

pub(crate) use self::dispatcher::Dispatcher;
pub(crate) use self::event_queue::{EventQueue, HeldEvent};
pub(crate) use self::invoke_api::InvokeApi;

/// The number of functions. All of them run the same executable.
pub const FUNCTION_COUNT: usize = 16;

/// A signed GET of this path returns a [`crate::ClusterStatus`]. The query `invocations_since=UNIX_MS` adds records.
pub const STATUS_PATH: &str = "/coldq/status";

const FUNCTION_NAME_PREFIX: &str = "coldq-worker-";

pub fn format_function_name(function_index: usize) -> String {
    format!("{FUNCTION_NAME_PREFIX}{function_index}")
}

/// Accepts a name, a partial ARN or a full ARN, optionally qualified with `$LATEST`.
fn parse_function_name(text: &str) -> Option<usize> {
    let name = text.split_once(":function:").map_or(text, |(_, name)| name);
    let name = name.strip_suffix(":$LATEST").unwrap_or(name);
    // The stand-in has no roles, so the functions of catalog writers are the same ones.
    let name = name.replacen("coldq-writer-", FUNCTION_NAME_PREFIX, 1);
    let function_index = name.strip_prefix(FUNCTION_NAME_PREFIX)?.parse().ok()?;
    (function_index < FUNCTION_COUNT && format_function_name(function_index) == name).then_some(function_index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn function_names_and_arns_are_parsed() {
        assert_eq!(parse_function_name("coldq-worker-15"), Some(15));
        assert_eq!(parse_function_name("coldq-writer-2"), Some(2));
        assert_eq!(parse_function_name("arn:aws:lambda:us-east-1:0:function:coldq-worker-3:$LATEST"), Some(3));
        for name in ["coldq-worker-16", "coldq-worker-01", "coldq-worker-+1", "coldq-worker-1:alias", "/bin/sh", ""] {
            assert_eq!(parse_function_name(name), None, "{name}");
        }
    }
}
