//! The cluster secret and the credentials derived from it.
//!
//! An access key ID encodes its class and a number, and its secret key is an HMAC of the ID. So any node can verify
//! any key and choose its limits without a lookup, and nobody can change a key's class without the cluster secret.

use std::fmt;
use std::io::Write;
use std::path::{Path, PathBuf};

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};

/// The region that the stand-ins report.
pub const REGION: &str = "us-east-1";

const KEY_ID_PREFIX: &str = "CQK";
const MIN_SECRET_LENGTH: usize = 16;

/// Determines the bandwidth and invoke rate limits of a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum KeyClass {
    /// Not limited.
    Loader,
    Client,
    /// One execution of a worker.
    Worker,
    /// One execution of a worker whose bandwidth is divided by the profile's `slow_factor`.
    SlowWorker,
}

/// A parsed access key ID. `Display` gives the 20-character ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct AccessKey {
    pub class: KeyClass,
    pub number: u64,
}

impl AccessKey {
    /// The key in a cloud's `env` file.
    pub const CLIENT: Self = Self { class: KeyClass::Client, number: 0 };
    /// The key in a cloud's `loader.env` file.
    pub const LOADER: Self = Self { class: KeyClass::Loader, number: 0 };

    /// Returns `None` unless `access_key_id` is in the form that `Display` produces.
    pub fn parse(access_key_id: &str) -> Option<Self> {
        let (class_letter, digits) = access_key_id.strip_prefix(KEY_ID_PREFIX)?.split_at_checked(1)?;
        let class = match class_letter {
            "L" => KeyClass::Loader,
            "C" => KeyClass::Client,
            "W" => KeyClass::Worker,
            "S" => KeyClass::SlowWorker,
            _ => return None,
        };
        let is_canonical = digits.len() == 16 && digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'A'..=b'F'));
        let number = u64::from_str_radix(digits, 16).ok().filter(|_| is_canonical)?;
        Some(Self { class, number })
    }
}

impl fmt::Display for AccessKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let class_letter = match self.class {
            KeyClass::Loader => 'L',
            KeyClass::Client => 'C',
            KeyClass::Worker => 'W',
            KeyClass::SlowWorker => 'S',
        };
        write!(formatter, "{KEY_ID_PREFIX}{class_letter}{:016X}", self.number)
    }
}

#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
}

#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    #[error("cannot access the cluster secret file `{}`: {cause}", path.display())]
    Io { path: PathBuf, cause: std::io::Error },
    #[error("the cluster secret in `{}` has {length} bytes, expected at least {MIN_SECRET_LENGTH}", path.display())]
    TooShort { path: PathBuf, length: usize },
}

/// The secret that all nodes of a cluster share.
#[derive(Clone)]
pub struct ClusterSecret(Hmac<Sha256>);

impl fmt::Debug for ClusterSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterSecret(..)")
    }
}

impl ClusterSecret {
    pub fn from_text(text: &str) -> Self {
        Self(Hmac::new_from_slice(&Sha256::digest(text)).expect("HMAC accepts keys of any length"))
    }

    /// Reads a secret file. A byte order mark and surrounding white space are not part of the secret.
    pub fn read_file(path: &Path) -> Result<Self, SecretError> {
        let text = std::fs::read_to_string(path).map_err(|cause| SecretError::Io { path: path.to_owned(), cause })?;
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.len() < MIN_SECRET_LENGTH {
            return Err(SecretError::TooShort { path: path.to_owned(), length: text.len() });
        }
        Ok(Self::from_text(text))
    }

    /// Reads a secret file, first creating it with a random secret and mode 0600 if it does not exist.
    pub fn read_or_create_file(path: &Path) -> Result<Self, SecretError> {
        let create_file = || {
            let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            file.write_all(format!("{}\n", hex::encode(rand::random::<[u8; 32]>())).as_bytes())?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path).map(drop).map_err(std::io::Error::from)
        };
        // An existing secret is readable on a full disk.
        match if path.exists() { Ok(()) } else { create_file() } {
            Err(cause) if cause.kind() != std::io::ErrorKind::AlreadyExists => {
                Err(SecretError::Io { path: path.to_owned(), cause })
            }
            _ => Self::read_file(path),
        }
    }

    pub fn derive_credentials(&self, key: AccessKey) -> Credentials {
        let access_key_id = key.to_string();
        let code = self.start_code("secret-access-key").chain_update(&access_key_id).finalize().into_bytes();
        Credentials { access_key_id, secret_access_key: hex::encode(&code[..20]) }
    }

    /// Starts an HMAC that is valid only for `purpose`.
    pub(crate) fn start_code(&self, purpose: &str) -> Hmac<Sha256> {
        self.0.clone().chain_update(purpose).chain_update([0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn access_key_ids_round_trip_and_malformed_ids_are_refused() {
        for class in [KeyClass::Loader, KeyClass::Client, KeyClass::Worker, KeyClass::SlowWorker] {
            let key = AccessKey { class, number: 0xABC };
            assert_eq!(AccessKey::parse(&key.to_string()), Some(key));
        }
        for malformed_id in ["", "CQK", "CQKé", "CQKW1", "CQKW+000000000000001", "CQKX0000000000000001"] {
            assert_eq!(AccessKey::parse(malformed_id), None, "{malformed_id}");
        }
    }

    #[test]
    fn secret_key_depends_on_the_class_and_the_cluster_secret() {
        let derive_secret_key = |text, class| {
            ClusterSecret::from_text(text).derive_credentials(AccessKey { class, number: 1 }).secret_access_key
        };
        assert_eq!(derive_secret_key("a", KeyClass::Client), derive_secret_key("a", KeyClass::Client));
        assert_ne!(derive_secret_key("a", KeyClass::Client), derive_secret_key("a", KeyClass::Loader));
        assert_ne!(derive_secret_key("a", KeyClass::Client), derive_secret_key("b", KeyClass::Client));
    }

    #[test]
    fn existing_secret_file_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let key = AccessKey { class: KeyClass::Client, number: 0 };
        let read_secret_key = || {
            let secret = ClusterSecret::read_or_create_file(&directory.path().join("secret")).unwrap();
            secret.derive_credentials(key).secret_access_key
        };
        assert_eq!(read_secret_key(), read_secret_key());
    }
}
