//! Errors of the catalog and of reads from users' files.

use std::fmt::Display;

use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use coldq_aws::{CloudError, CloudErrorKind, ObjectLocation};
use coldq_protocol::TaskError;
use itertools::Itertools;

use crate::{TableFormat, TableLog};

pub type Result<T, E = CatalogError> = std::result::Result<T, E>;

const STALE_VERSION_HINT: &str = "so its rows are no longer readable in this dataset version; `coldq table add` commits a version of the current files";

const ADD_AGAIN_HINT: &str = "`coldq table remove` and `coldq table add` would keep only the rows of the current files, so \
     first save any inserted or promoted rows with CREATE TABLE AS";
const PLAIN_FILES_HINT: &str = "declare them plain with `coldq table add --plain-files` or the option `plain_files = true` of read_parquet and read_csv";
const HIDDEN_NAME_HINT: &str = "move them, or use a pattern that excludes that character, as `[!._]*/*.parquet` does, or that \
     names it, as `[._0-9A-Za-z]*/*.parquet` does; `coldq table add` gives a table such a pattern and keeps its \
     inserted rows";

const MAX_NAMED_KEY_COUNT: usize = 10;

fn format_all_keys(keys: &[String]) -> String {
    Vec::from_iter(keys.iter().map(|key| format!("`{key}`"))).join(", ")
}

fn format_removal_hint(removed_keys: &[String]) -> String {
    if removed_keys.is_empty() {
        return String::new();
    }
    format!(
        ". The table does not keep the rows of {}, which are gone, so accept any copy of those",
        format_keys(removed_keys)
    )
}

/// `day_columns` has the columns that may have the day of a file, unless exactly one does.
pub fn format_day_hint(day_columns: Option<&[String]>) -> String {
    let cause = match day_columns {
        None => return String::new(),
        Some([]) => "No column shows the day of a file, so all may be of one day".to_owned(),
        Some(names) => format!("An overlap in any of {} counts", format_keys(names)),
    };
    format!(". {cause}, until `--day-column COLUMN` stores which column has the day")
}

fn format_delivery_hint(delivery_columns: &[String]) -> String {
    if delivery_columns.is_empty() {
        return String::new();
    }
    format!(
        ". A difference in {} does not count, since that may be the time of a delivery. Files of one day need no decision \
         if their event times do not overlap, and that column is the `--day-column`, or a timestamp in `--sort-by` of \
         `coldq table optimize`",
        format_keys(delivery_columns)
    )
}

fn format_keys(keys: &[String]) -> String {
    let names = format_all_keys(&keys[..keys.len().min(MAX_NAMED_KEY_COUNT)]);
    match keys.len().saturating_sub(MAX_NAMED_KEY_COUNT) {
        0 => names,
        other_count => format!("{names} and {other_count} more"),
    }
}

fn format_promotion_warning(related_keys: &[String]) -> String {
    if related_keys.is_empty() {
        return String::new();
    }
    format!(
        ". After a promotion, rows that were moved or delivered again in {} would count twice, unless you DELETE the old ones",
        format_keys(related_keys)
    )
}

/// No type holds the values of a column in all files.
#[derive(Debug)]
pub struct SchemaConflict {
    pub(crate) column: String,
    /// Each type with the URL of a file that has it, or `None` for a declared type.
    pub(crate) types: [(DataType, Option<String>); 2],
}

impl SchemaConflict {
    pub fn format_message(&self, format_type: fn(&DataType) -> String) -> String {
        let [first, second] = self.types.each_ref().map(|(data_type, url)| match url {
            Some(url) => format!("{} in `{url}`", format_type(data_type)),
            None => format!("declared as {}", format_type(data_type)),
        });
        format!(
            "schema conflict: column `{0}` is {second}, but {first}, and no type holds the values of both exactly; \
             choose one with `coldq table add --type '{0}=TYPE'`",
            self.column
        )
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    #[error("`{0}` is a view, not a table")]
    NameOfView(String),

    #[error("`{0}` is now a table or a plain view; drop that first")]
    NameOfOtherRelation(String),

    #[error(
        "files that `table optimize` sorted are missing: {}; restore them, remove their rows with `--missing-files drop`, \
         or keep their rows with `coldq table promote`{}",
        format_keys(missing_keys),
        format_promotion_warning(related_keys)
    )]
    SourcesMissing { missing_keys: Vec<String>, related_keys: Vec<String> },

    #[error(
        "`table restore` ended the promotion of these files, and they are now missing or overwritten: {}; to keep their \
         rows, restore the files, or the version before that `table restore`. Or remove the rows with `--missing-files \
         drop` for the missing files, and with `--accept KEY` for each overwritten one",
        format_all_keys(.0)
    )]
    UnpromotedFilesLost(Vec<String>),

    /// The errors of one listing, of which one's remedy may also answer another.
    #[error("{}", .0.iter().join(". Also, "))]
    SeveralRefusals(Vec<CatalogError>),

    #[error(
        "the catalog is a copy, and its original may have promoted these files before they were overwritten: {}; keep \
         a file's old rows with `coldq table promote NAME --source KEY`, or replace those with `--accept KEY`. A KEY that \
         ends in `/` names a directory",
        format_all_keys(.0)
    )]
    SourcesOverwrittenAfterCopy(Vec<String>),

    #[error(
        "the catalog is a copy, and in its original the new files {} may have replaced rows of {}; add further rows with \
         `--accept KEY`, and skip each correction with `--retire KEY` until you have run its DELETE again. A KEY that ends \
         in `/` names a directory's new files",
        format_all_keys(added_keys),
        format_keys(overlapped_keys)
    )]
    FilesOverlapAfterCopy { added_keys: Vec<String>, overlapped_keys: Vec<String> },

    #[error(
        "the catalog is a copy, and the new files {} overlap other new ones, which may have replaced them in its original; \
         skip each outdated file with `--retire KEY`, and add the others with `--accept KEY`. A KEY that ends in `/` names \
         a directory's new files",
        format_all_keys(.0)
    )]
    NewFilesOverlapAfterCopy(Vec<String>),

    #[error(
        "a changed file or column invalidates a part of `table optimize`, but these of its sources are archived: {}; \
         restore them, or keep the part's rows as they are with `coldq table promote`",
        format_keys(.0)
    )]
    SourcesArchived(Vec<String>),

    #[error(
        "deleting some rows of a part of `table optimize` needs its sources, but these are missing, overwritten or \
         archived: {}; restore them, or run `coldq table promote` first, or `coldq table refresh` for overwritten ones",
        format_keys(.0)
    )]
    SourcesUnreadable(Vec<String>),

    #[error(
        "the condition selects row_count={part_row_count} in a part of `table optimize`, but {source_row_count} in its \
         sources, so nothing was deleted; compute any float aggregate first with SET VARIABLE"
    )]
    SelectionsDiffer { part_row_count: u64, source_row_count: u64 },

    #[error(
        "the bitmaps of the table's deleted rows would exceed the limit of {0} bytes; delete fewer rows at a time, and \
         run `coldq table optimize` in between"
    )]
    BitmapsTooLarge(usize),

    #[error(
        "DELETE has changed table `{0}`, and following a log would return those rows; use another name, or `coldq table remove` first"
    )]
    LogAfterDeletion(String),

    #[error(
        "the new files {} may repeat rows of {}, which were retired or lost rows; skip each with `--retire KEY` if the \
         table keeps its rows, or add all its rows with `--accept KEY` (row_count={row_count} in total). That removes no \
         promoted row, so DELETE those that it replaces first, and afterwards repeat any DELETE that should apply to it. \
         A KEY that ends in `/` names a directory's new files{}{}{}",
        format_all_keys(added_keys),
        format_keys(retired_keys),
        format_removal_hint(removed_keys),
        format_day_hint(day_columns.as_deref()),
        format_delivery_hint(delivery_columns)
    )]
    RetiredRowsReturned {
        added_keys: Vec<String>,
        row_count: u64,
        retired_keys: Vec<String>,
        /// The base files that the refresh would remove or overwrite.
        removed_keys: Vec<String>,
        day_columns: Option<Vec<String>>,
        /// The columns that separate no files, because they may have the time of a delivery.
        delivery_columns: Box<[String]>,
    },

    #[error(
        "the retired files {} may belong with files that this refresh accepts or removes, and the table may lack their \
         rows; also give `--accept KEY` for each that is still valid and whose rows the table does not keep, and \
         `--retire KEY` for the others. Only `--retire` can name their directory{}",
        format_all_keys(keys),
        format_day_hint(day_columns.as_deref())
    )]
    RetiredFilesUndecided { keys: Vec<String>, day_columns: Option<Vec<String>> },

    #[error(
        "`--day-column {name}` must name a partition, date or timestamp column, a column that is named like a day or \
         a time, or the first or a BIGINT sort column of `coldq table optimize`; the table has [{}]",
        format_all_keys(valid_names)
    )]
    InvalidDayColumn { name: String, valid_names: Vec<String> },

    #[error(
        "`--retire` skips {}, and this refresh removes files that may have the same rows; keep those rows with \
         `--accept KEY` instead, or confirm their removal with `--missing-files drop`",
        format_all_keys(.0)
    )]
    RetirementRemovesRows(Vec<String>),

    #[error(
        "the files {} may be several deliveries of the same rows, since they have equal row counts and overlapping \
         ranges; confirm that all are needed with `--accept KEY`, or delete any outdated ones and run `coldq table refresh` \
         and `coldq table optimize`. A KEY that ends in `/` names a directory",
        format_all_keys(.0)
    )]
    RepeatedDeliveries(Vec<String>),

    #[error("`{name}` is not the key or the URL of a file of `{url}`, nor a directory of some that ends in `/`")]
    NamedFileNotListed { name: String, url: ObjectLocation },

    #[error("the table has the rows of `{0}` already, and `--retire` only skips new files")]
    BaseFileRetired(String),

    #[error("both `--retire` and `--accept` name `{0}`")]
    FileRetiredAndAccepted(String),

    #[error("these files are in no part, so the table would still need them: {}; run `coldq table optimize` first, \
         after restoring any archived ones, or promote only other partitions", format_keys(.0))]
    UnsortedFiles(Vec<String>),

    #[error(
        "the table lacks the rows of these new or overwritten files: {}; run `coldq table refresh` and `coldq table optimize` first",
        format_keys(.0)
    )]
    UnlistedFiles(Vec<String>),

    #[error(
        "the sorted file `{0}` is missing, damaged or archived, so its sources are still needed; restore it, or delete it \
         and run `coldq table refresh`"
    )]
    PartUnreadable(String),

    #[error("the table has no rows in the partition `{0}`")]
    PartitionNotFound(String),

    #[error(
        "the new type of column `{0}` cannot hold the values of its promoted files; declare one that does with `--type`"
    )]
    PromotedTypeChanged(String),

    #[error(
        "column `{0}` would become text, but its promoted files store UUIDs as bytes; keep its present type by declaring \
         that with `--type`"
    )]
    PromotedUuidBytes(String),

    #[error(
        "`{column}` would become a partition column, but the rows of `{key}` were promoted without its value; save the \
         promoted rows with CREATE TABLE AS, DELETE them, refresh, and INSERT them with a value for `{column}`"
    )]
    PromotedWithoutPartition { column: String, key: String },

    #[error(
        "no file gives column `{0}` a type yet, so an inserted value would be stored as an INTEGER; declare the type \
         with `coldq table refresh NAME --type '{0}=TYPE'`"
    )]
    UntypedColumn(String),

    #[error(
        "table `{0}` has inserted or optimized files, which another URL would drop; use another name, or a pattern in the \
         same directory that matches all its files apart from refused names. {ADD_AGAIN_HINT}"
    )]
    WrittenFiles(String),

    #[error("the written file `{0}` is missing, or is not the file that its table recorded; restore it from a backup")]
    WrittenFileDamaged(ObjectLocation),

    #[error("table `{0}` was made by CREATE TABLE, so it has no snapshot and its types cannot be declared")]
    CreatedTable(String),

    #[error("other commands kept changing the tables for timeout={0:?}, and nothing was committed")]
    TablesKeepChanging(std::time::Duration),

    #[error(
        "an earlier release may have misread {subject} of table `{table}`: {cause}. Run `coldq table refresh`, or set \
         COLDQ_ACCEPT_VALUES={table} to read this dataset version as it is stored"
    )]
    OutdatedValues { table: String, subject: String, cause: String },

    #[error(
        "an earlier release may have misread {subject} of table `{table}`: {cause}. No original can replace \
         those values; set COLDQ_ACCEPT_VALUES={table} to inspect them, and run `coldq table accept-values {table}` to keep them"
    )]
    UnverifiedValues { table: String, subject: String, cause: String },

    #[error(
        "files under a name that starts with `.` or `_` may be data or copies of data: file_count={file_count}, the first \
         is `{first_key}`; {HIDDEN_NAME_HINT}"
    )]
    HiddenFiles { first_key: String, file_count: usize },

    #[error("`{0}` was indexed in an earlier format; run `coldq table refresh` first")]
    RefreshRequired(ObjectLocation),

    #[error("garbage collection has deleted the files under `{0}`, because they were not committed within a day")]
    WriteExpired(ObjectLocation),

    #[error("the directory `{0}` belongs to another write, or lacks a file of this one, so nothing was committed")]
    WriteDirectoryLost(ObjectLocation),

    #[error("the transaction was rolled back, because {0} was changed by another statement meanwhile; run it again")]
    TransactionConflict(String),

    #[error(transparent)]
    Store(#[from] CloudError),

    #[error("file `{0}` was deleted after it was indexed, {STALE_VERSION_HINT}")]
    FileDeleted(ObjectLocation),

    #[error("file `{0}` was overwritten after it was indexed, {STALE_VERSION_HINT}")]
    FileOverwritten(ObjectLocation),

    #[error("file `{location}` is corrupt or is not a supported Parquet file: {cause}")]
    CorruptFile { location: ObjectLocation, cause: String },

    #[error("{}", .0.format_message(ToString::to_string))]
    SchemaConflict(Box<SchemaConflict>),

    #[error("a type is declared for column `{0}`, which no file or directory has")]
    DeclaredColumnNotFound(String),

    #[error("the partition value of column `{column}` in `{key}` is not valid for the column's type")]
    InvalidPartitionValue { column: String, key: String },

    #[error(
        "the `DECIMAL` type of column `{column}` would round or overflow its value in `{key}`; \
         declare a larger precision or scale with `--type`"
    )]
    RoundedPartitionValue { column: String, key: String },

    #[error(
        "archived files cannot be read: file_count={file_count}, byte_count={byte_count}, the first is `{first}`; \
         restore them and run `coldq table add`, or exclude them"
    )]
    ArchivedFiles { first: ObjectLocation, file_count: usize, byte_count: u64 },

    #[error("no Parquet files were found under `{0}`")]
    NoFiles(ObjectLocation),

    #[error("`{0}` is not a valid pattern: {1}")]
    InvalidPattern(ObjectLocation, &'static str),

    #[error(
        "the URL matches files of {0}, which may hold replaced or deleted rows; only the table's log tells which rows \
         are current, so use the URL of that directory alone"
    )]
    LoggedFiles(TableLog),

    #[error(
        "`{0}` is named like a data file of an Iceberg table, which may hold replaced or deleted rows; use the URL of \
         that table's metadata or, if no table has the files, {PLAIN_FILES_HINT}"
    )]
    IcebergDataFile(String),

    #[error(
        "`{0}` belongs to the commit log of a Spark job, which coldq does not read, so the URL may match files of failed \
         attempts or replaced files; if it matches none, {PLAIN_FILES_HINT}"
    )]
    UnreadJobLog(ObjectLocation),

    #[error(
        "listing `{0}` is denied, so the URL may match files of a Spark job or of a Delta Lake, Iceberg or Hudi table, \
         which may hold replaced or deleted rows; allow s3:ListBucket for the bucket or, if no table has the files, \
         {PLAIN_FILES_HINT}"
    )]
    LogListingDenied(ObjectLocation),

    #[error(
        "listing `{0}` is denied, so the URL may match files of a COPY that can still fail; allow s3:ListBucket for that \
         prefix or, if every COPY there has been confirmed, {PLAIN_FILES_HINT}"
    )]
    MarkerListingDenied(ObjectLocation),

    #[error(
        "the URL matches files of a COPY that has not finished; if it was killed, the text of `{0}` says what to delete"
    )]
    UnconfirmedExport(ObjectLocation),

    #[error("cannot read {log}: {cause}")]
    UnreadableSnapshot { log: TableLog, cause: String },

    /// A manifest or a manifest list exists, but lacks entries. The expiration of a snapshot never causes that.
    #[error("cannot read {log}: {cause}")]
    IncompleteSnapshot { log: TableLog, cause: String },

    #[error("`{url}` has no {} log", format.map_or("Delta Lake or Iceberg".into(), |format| format.to_string()))]
    LogNotFound { url: ObjectLocation, format: Option<TableFormat> },

    #[error("the log of `{0}` decides its files and types, and coldq does not write it; copy it with CREATE TABLE AS")]
    ReadOnlyTable(ObjectLocation),

    #[error(
        "`{url}` has {file_count} files, and a query reads at most {limit} by URL; index them with `coldq table add`"
    )]
    TooManyFiles { url: ObjectLocation, file_count: usize, limit: usize },

    #[error("table `{0}` does not exist")]
    TableNotFound(String),

    #[error("table URL `{url}` contains coldq's own objects under `{catalog}`; name the directory of the table")]
    TableContainsCatalog { url: ObjectLocation, catalog: ObjectLocation },

    #[error("table URL `{0}` is in a saved result, which `gc` may delete; copy its rows with `CREATE TABLE ... AS`")]
    TableIsResult(ObjectLocation),

    #[error("table name `{0}` is empty or is given twice")]
    InvalidTableName(String),

    #[error("dataset version {0} does not exist")]
    VersionNotFound(u64),

    #[error("dataset version {number} was expired by `coldq gc --version-retention`; the oldest is now {first_number}")]
    VersionExpired { number: u64, first_number: u64 },

    #[error("`{0}` is missing; if `coldq gc --version-retention` expired this dataset version, run the command again")]
    WriteRecordMissing(ObjectLocation),

    #[error("dataset version {number} has no table `{name}`")]
    TableNotInVersion { name: String, number: u64 },

    #[error("another command changed table `{0}` during the restore, which committed nothing")]
    TableChangedDuringRestore(String),

    #[error(
        "`{root}` mixes two histories at dataset version {number}, because a catalog was copied over it or is incomplete; \
         copy the source to an empty location, or run `coldq table recover`, which keeps the tables of both"
    )]
    HistoriesDiverge { root: ObjectLocation, number: u64 },

    #[error("no history ends with version `{0}`; `coldq table recover` lists them")]
    HistoryNotFound(String),

    #[error("the catalog has one history, and needs no recovery")]
    RecoveryNotNeeded,

    #[error("dataset version {number} requires the feature `{feature}` of a later release of coldq")]
    UnknownFeature { number: u64, feature: String },

    #[error("dataset version {0} has fields of a later release of coldq; use that release for changes and for `gc`")]
    UnknownFields(u64),

    #[error("dataset version {number} could not be committed: {cause}")]
    CommitFailed { number: u64, cause: String },

    #[error(
        "the outcome is unknown, because the store did not confirm the commit of dataset version {number}: {cause}; \
        check that version before you repeat the statement"
    )]
    CommitUnknown { number: u64, cause: String },

    #[error("interrupted before the statement changed anything")]
    Interrupted,

    #[error("the statement did not finish within its timeout of {0:?}, and changed nothing")]
    TimedOut(std::time::Duration),

    #[error("{object} has format version {actual}, but this program reads only versions up to {expected}")]
    UnknownFormat { object: String, actual: u32, expected: u32 },

    #[error("a catalog record is corrupt: {0}")]
    CorruptRecord(String),
}

impl CatalogError {
    /// Fails with all of `refusals`, unless there is none.
    pub(crate) fn combine_refusals(mut refusals: Vec<Self>) -> Result<()> {
        if refusals.len() > 1 { Err(Self::SeveralRefusals(refusals)) } else { refusals.pop().map_or(Ok(()), Err) }
    }

    pub fn corrupt_file(location: &ObjectLocation, cause: impl Display) -> Self {
        Self::CorruptFile { location: location.clone(), cause: cause.to_string() }
    }

    /// Fails unless `files`, given by key and size, is empty.
    pub fn refuse_archived_files<'a>(bucket: &str, files: impl Iterator<Item = (&'a str, u64)>) -> Result<()> {
        let (keys, sizes): (Vec<&str>, Vec<u64>) = files.unzip();
        let Some(first_key) = keys.first() else { return Ok(()) };
        Err(Self::ArchivedFiles {
            first: crate::locate_file(bucket, first_key),
            file_count: keys.len(),
            byte_count: sizes.iter().sum(),
        })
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
