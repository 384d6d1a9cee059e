//! Writes rows to stdout, or to a file that appears only when it is complete.

mod arrow_file;
mod descriptors;
mod table;
mod text;
mod text_types;
mod values;

use std::io::{BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::ipc::writer::FileWriter;
use atomic_write_file::AtomicWriteFile;
use clap::{Args, ValueEnum};
use coldq_client::QueryResult;
use coldq_encoding::{
    ExchangeError, FileSchema, ResultFileJoiner, ResultParquetWriter, SubstitutedType, attach_substituted_types,
    get_substituted_types, has_unchecked_uuids,
};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use self::arrow_file::ArrowFileSchema;
use self::descriptors::open_inherited_file;
use crate::terminal::{LAYOUT_CHARACTERS, StdoutClosed, escape_control_characters};

/// A result in smaller files is encoded again, because tiny row groups would be slow to read.
const MIN_COPIED_FILE_ROW_COUNT: u64 = 10_000;
const DEFAULT_TERMINAL_ROW_COUNT: u64 = 40;

type BatchStream = BoxStream<'static, Result<RecordBatch>>;
type Sink<'a> = &'a mut (dyn Write + Send);

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum OutputFormat {
    #[value(alias = "txt")]
    Table,
    Csv,
    Tsv,
    Json,
    #[value(alias = "ndjson")]
    Jsonl,
    Parquet,
    #[value(alias = "feather")]
    Arrow,
}

#[derive(Debug, Clone, Default, Args)]
pub struct OutputArgs {
    /// Write the rows to this file, in the format of its extension
    #[arg(long, short, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// Format of the rows [default: table on a terminal, otherwise csv]
    #[arg(long, value_enum)]
    pub format: Option<OutputFormat>,
    /// Show at most this many rows of a table [default: 40 on a terminal]
    #[arg(long = "max-rows", value_name = "N")]
    pub max_row_count: Option<u64>,
}

impl OutputArgs {
    /// Reports now what would otherwise fail only after the query has been paid for.
    pub fn check_output(&self) -> Result<()> {
        self.choose_format()?;
        self.output.as_deref().map_or(Ok(()), check_file_is_writable)
    }

    fn is_terminal(&self) -> bool {
        self.output.is_none() && std::io::stdout().is_terminal()
    }

    fn choose_format(&self) -> Result<OutputFormat> {
        let format = match (self.format, &self.output) {
            (Some(format), _) => format,
            (None, None) if self.is_terminal() => OutputFormat::Table,
            (None, None) => OutputFormat::Csv,
            (None, Some(path)) => {
                let format = OutputFormat::from_str(&path.extension().unwrap_or_default().to_string_lossy(), true);
                format.ok().with_context(|| {
                    let extensions = ".parquet, .csv, .tsv, .json, .jsonl, .arrow or .txt";
                    format!("`{}` has no known extension: use {extensions}, or pass --format", path.display())
                })?
            }
        };
        let is_binary = matches!(format, OutputFormat::Parquet | OutputFormat::Arrow);
        ensure!(!(is_binary && self.is_terminal()), "{format:?} is a binary format: write it to a file");
        Ok(format)
    }

    pub async fn write_result(&self, result: &QueryResult) -> Result<()> {
        let (mut schema, batches) = result.read_batches()?;
        if self.choose_format()? == OutputFormat::Parquet {
            schema = resolve_unchecked_uuids(result).await?;
        }
        let has_large_files = result.count_rows() >= MIN_COPIED_FILE_ROW_COUNT * result.count_files() as u64;
        if self.choose_format()? == OutputFormat::Parquet && has_large_files && !has_substituted_type(&schema) {
            return write_output(self.output.as_deref(), async |sink| {
                let (mut joiner, mut files) = (ResultFileJoiner::new(sink, &schema)?, result.fetch_files());
                while let Some(file) = files.try_next().await? {
                    joiner.append_file(&file)?;
                }
                Ok(joiner.finish().map(drop)?)
            })
            .await;
        }
        self.write_rows(schema, batches.err_into().boxed(), result.count_rows()).await
    }

    pub async fn write_batch(&self, batch: RecordBatch) -> Result<()> {
        let (schema, row_count) = (batch.schema(), batch.num_rows() as u64);
        self.write_rows(schema, futures::stream::iter([Ok(batch)]).boxed(), row_count).await
    }

    /// Writes plain text, or one row for each line if another format was requested.
    pub async fn write_explanation(&self, text: &str) -> Result<()> {
        if (self.output.is_some() || self.format.is_some()) && self.choose_format()? != OutputFormat::Table {
            let lines: ArrayRef = Arc::new(StringArray::from_iter_values(text.lines()));
            return self.write_batch(RecordBatch::try_from_iter([("plan", lines)])?).await;
        }
        // A plan has the literals and names of other users' views.
        let text = escape_control_characters(text, LAYOUT_CHARACTERS);
        write_output(self.output.as_deref(), async |sink| Ok(sink.write_all(text.as_bytes())?)).await
    }

    async fn write_rows(&self, schema: SchemaRef, mut batches: BatchStream, row_count: u64) -> Result<()> {
        let format = self.choose_format()?;
        write_output(self.output.as_deref(), async |sink| match format {
            OutputFormat::Table => {
                let default_row_count = if self.is_terminal() { DEFAULT_TERMINAL_ROW_COUNT } else { u64::MAX };
                let limits = table::TableLimits {
                    max_row_count: self.max_row_count.unwrap_or(default_row_count),
                    max_line_width: self.is_terminal().then(|| console::Term::stdout().size().1.into()),
                };
                table::write_table(&schema, batches, row_count, limits, sink).await
            }
            OutputFormat::Csv => text::write_delimited(&schema, batches, b',', sink).await,
            OutputFormat::Tsv => text::write_delimited(&schema, batches, b'\t', sink).await,
            OutputFormat::Json => text::write_json_array(batches, sink).await,
            OutputFormat::Jsonl => text::write_json_lines(batches, sink).await,
            OutputFormat::Parquet => {
                let mut writer = ResultParquetWriter::new(sink, &schema)?;
                while let Some(batch) = batches.try_next().await? {
                    writer.write_batch(&batch)?;
                }
                Ok(writer.finish().map(drop)?)
            }
            OutputFormat::Arrow => {
                let file_schema = ArrowFileSchema::new(&schema)?;
                let mut writer = FileWriter::try_new(sink, &file_schema.schema)?;
                while let Some(batch) = batches.try_next().await? {
                    writer.write(&file_schema.convert_rows(&batch)?)?;
                }
                Ok(writer.finish()?)
            }
        })
        .await
    }
}

/// Returns true if `schema` has a UUID or a zoned time, which the files of one result may store in different types.
fn has_substituted_type(schema: &SchemaRef) -> bool {
    schema.fields().iter().any(|field| !get_substituted_types(field).is_empty())
}

/// Returns the schema of `result`, in which a column's UUIDs are text if it also has other text. A Parquet file's types
/// precede its rows, so a result in which UUIDs were merged with text is read once more.
async fn resolve_unchecked_uuids(result: &QueryResult) -> Result<SchemaRef> {
    let (schema, mut batches) = result.read_batches()?;
    let (mut fields, file_schema) = (schema.fields().to_vec(), FileSchema::new(&schema, &[])?);
    while fields.iter().any(|field| has_unchecked_uuids(field))
        && let Some(batch) = batches.try_next().await?
    {
        for (index, field) in fields.iter_mut().enumerate().filter(|(_, field)| has_unchecked_uuids(field)) {
            if let Err(ExchangeError::InvalidUuid { .. }) = file_schema.convert_column(batch.column(index), index) {
                let allow_text =
                    |leaf: SubstitutedType| if leaf.is_uuid() { SubstitutedType::UuidOrText } else { leaf };
                let types: Vec<_> = get_substituted_types(field).into_iter().map(|leaf| leaf.map(allow_text)).collect();
                *field = Arc::new(attach_substituted_types(Field::clone(field), &types));
            }
        }
    }
    Ok(Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone())))
}

/// Returns a file that has no name until its commit, so that a killed process leaves nothing. A symbolic link keeps
/// pointing at its file.
fn create_temporary_file(path: &Path) -> Result<AtomicWriteFile> {
    let create_file = || {
        let target = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        ensure!(target.metadata().ok().is_none_or(|metadata| metadata.is_file()), "it is not a regular file");
        ensure!(target.parent().is_some_and(Path::is_dir), "its directory does not exist");
        Ok(AtomicWriteFile::open(target)?)
    };
    create_file().with_context(|| format!("cannot write `{}`", path.display()))
}

pub fn check_file_is_writable(path: &Path) -> Result<()> {
    match open_inherited_file(path).with_context(|| format!("cannot write `{}`", path.display()))? {
        Some(_) => Ok(()),
        None => create_temporary_file(path).map(drop),
    }
}

pub async fn write_file(path: &Path, text: &str) -> Result<()> {
    write_output(Some(path), async |sink| Ok(sink.write_all(text.as_bytes())?)).await
}

/// Writes to stdout if there is no `path`. An existing file is replaced only after `write_contents` has succeeded.
async fn write_output(path: Option<&Path>, write_contents: impl AsyncFnOnce(Sink) -> Result<()>) -> Result<()> {
    let Some(path) = path else {
        let mut stdout = BufWriter::new(std::io::stdout());
        let result = write_contents(&mut stdout).await.and_then(|()| Ok(stdout.flush()?));
        return result.map_err(|error| match error.root_cause().downcast_ref::<std::io::Error>() {
            Some(cause) if cause.kind() == std::io::ErrorKind::BrokenPipe => StdoutClosed.into(),
            _ => error,
        });
    };
    let describe_error = || format!("cannot write `{}`", path.display());
    if let Some(file) = open_inherited_file(path).with_context(describe_error)? {
        let mut writer = BufWriter::new(file);
        return write_contents(&mut writer).await.and_then(|()| Ok(writer.flush()?)).with_context(describe_error);
    }
    let file = create_temporary_file(path)?;
    let write_and_rename = async {
        let mut writer = BufWriter::with_capacity(1 << 20, file);
        write_contents(&mut writer).await?;
        writer.into_inner().map_err(|error| error.into_error())?.commit()?;
        anyhow::Ok(())
    };
    write_and_rename.await.with_context(describe_error)
}
