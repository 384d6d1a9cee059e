//! Errors of the slice and result codecs.

use arrow::error::ArrowError;
use parquet::errors::ParquetError;

#[derive(Debug, thiserror::Error)]
pub enum ExchangeError {
    /// The bytes are not what a writer produced. Reading the object again may help.
    #[error("corrupt data: {0}")]
    Corrupt(String),

    #[error("format version {actual_version} is not supported, expected version {expected_version}")]
    UnknownVersion { actual_version: String, expected_version: u8 },

    #[error(
        "column `{column_name}` holds UUIDs, but '{text}' is not a UUID; for a column of text, cast the UUIDs to \
         VARCHAR, or declare it with `coldq table add --type`"
    )]
    InvalidUuid { column_name: String, text: String },

    #[error(transparent)]
    Arrow(#[from] ArrowError),

    #[error(transparent)]
    Parquet(#[from] ParquetError),
}

impl ExchangeError {
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt(_))
    }
}

pub(crate) type Result<T, E = ExchangeError> = std::result::Result<T, E>;
