//! The wall clock of the stand-ins.

use std::time::SystemTime;

pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Clients take their clock from this header. Hyper's own stays frozen after the clock is set back, until it catches up.
pub fn add_date_header<B>(mut response: http::Response<B>) -> http::Response<B> {
    let date = httpdate::fmt_http_date(SystemTime::now());
    response.headers_mut().insert(http::header::DATE, date.try_into().expect("a date is ASCII"));
    response
}
