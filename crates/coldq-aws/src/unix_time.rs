//! The representation of times in object summaries, query IDs and stored records.

use std::time::SystemTime;

/// Returns 0 for a `time` before 1970.
pub fn convert_to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
