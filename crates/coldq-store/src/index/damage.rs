//! Reports that a replica's files cannot be trusted.

use std::io;
use std::sync::Arc;

use tokio::sync::SetOnce;

/// Holds the first cause that any part of a replica reports. The replica is then discarded, and rebuilt from its peers.
#[derive(Debug, Clone, Default)]
pub struct DamageSignal(Arc<SetOnce<String>>);

impl DamageSignal {
    /// Returns the error with which the reporting operation fails.
    pub fn report_damage(&self, cause: String) -> io::Error {
        let _ = self.0.set(cause.clone());
        io::Error::new(io::ErrorKind::InvalidData, cause)
    }

    pub fn get_cause(&self) -> Option<&str> {
        self.0.get().map(String::as_str)
    }

    pub async fn wait_for_damage(&self) {
        self.0.wait().await;
    }
}
