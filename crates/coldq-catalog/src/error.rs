//! Errors of the catalog and of reads from users' files.

use std::fmt::Display;

use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use coldq_aws::{CloudError, CloudErrorKind, ObjectLocation};
use coldq_protocol::TaskError;

pub type Result<T, E = CatalogError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    #[error(transparent)]
    Store(#[from] CloudError),

    #[error("file `{0}` was deleted after it was indexed; run `coldq table add` again")]
    FileDeleted(ObjectLocation),

    #[error("file `{0}` was overwritten after it was indexed; run `coldq table add` again")]
    FileOverwritten(ObjectLocation),

    #[error("file `{location}` is corrupt or is not a supported Parquet file: {cause}")]
    CorruptFile { location: ObjectLocation, cause: String },

    #[error(
        "schema conflict: column `{column}` is {second_type} in `{second_file}`, but {first_type} in `{first_file}`"
    )]
    SchemaConflict {
        column: String,
        first_type: Box<DataType>,
        first_file: String,
        second_type: Box<DataType>,
        second_file: String,
    },

    #[error("file `{second_file}` has the partition directories {second:?}, but `{first_file}` has {first:?}")]
    PartitionConflict { first: Vec<String>, first_file: String, second: Vec<String>, second_file: String },

    #[error("the partition value of column `{column}` in key `{key}` is not a valid {data_type}")]
    InvalidPartitionValue { column: String, key: String, data_type: DataType },

    #[error("no Parquet files were found under `{0}`")]
    NoFiles(ObjectLocation),

    #[error("`{0}` is not a valid pattern: {1}")]
    InvalidPattern(ObjectLocation, &'static str),

    #[error(
        "`{directory}` is {format} table, whose log coldq does not read, so deleted and replaced rows would count; \
         if it has none, use `{directory}**/*.parquet`"
    )]
    TableFormat { directory: ObjectLocation, format: &'static str },

    #[error(
        "`{url}` has {file_count} files, and a query reads at most {limit} by URL; index them with `coldq table add`"
    )]
    TooManyFiles { url: ObjectLocation, file_count: usize, limit: usize },

    #[error("table `{0}` does not exist")]
    TableNotFound(String),

    #[error("table URL `{url}` contains coldq's own objects under `{catalog}`; name the directory of the table")]
    TableContainsCatalog { url: ObjectLocation, catalog: ObjectLocation },

    #[error("table name `{0}` is empty or is given twice")]
    InvalidTableName(String),

    #[error("dataset version {0} does not exist")]
    VersionNotFound(u64),

    #[error("dataset version {number} could not be committed: {cause}")]
    CommitFailed { number: u64, cause: String },

    #[error("{object} has format version {actual}, but this program reads only version {expected}")]
    UnknownFormat { object: String, actual: u32, expected: u32 },

    #[error("a catalog record is corrupt: {0}")]
    CorruptRecord(String),
}

impl CatalogError {
    pub fn corrupt_file(location: &ObjectLocation, cause: impl Display) -> Self {
        Self::CorruptFile { location: location.clone(), cause: cause.to_string() }
    }

    /// Classifies the failure of a read with `If-Match`.
    pub(crate) fn from_pinned_read(location: &ObjectLocation, error: CloudError) -> Self {
        match error.kind {
            CloudErrorKind::NotFound => Self::FileDeleted(location.clone()),
            CloudErrorKind::PreconditionFailed => Self::FileOverwritten(location.clone()),
            _ => Self::Store(error),
        }
    }
}

impl From<ArrowError> for CatalogError {
    fn from(error: ArrowError) -> Self {
        Self::CorruptRecord(error.to_string())
    }
}

impl From<postcard::Error> for CatalogError {
    fn from(error: postcard::Error) -> Self {
        Self::CorruptRecord(error.to_string())
    }
}

impl From<std::io::Error> for CatalogError {
    fn from(error: std::io::Error) -> Self {
        Self::CorruptRecord(error.to_string())
    }
}

impl From<CatalogError> for TaskError {
    fn from(error: CatalogError) -> Self {
        match &error {
            CatalogError::Store(cause) if cause.is_retryable() => Self::Transient(error.to_string()),
            _ => Self::Deterministic(error.to_string()),
        }
    }
}
