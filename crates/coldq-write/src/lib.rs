//! Writes Parquet files on workers, exactly once.
//!
//! A write is a query whose last operator is [`WriteFiles`]. Every attempt stores its files under unique names, and
//! emits one row for each. So the query's result names each written row once, whatever attempts crashed or ran twice.
//! `COPY` then [publishes](plan_publication) those files under names that other programs read.

mod file_encoder;
mod operator;
mod parquet_writer;
mod publication;

pub use file_encoder::FILE_COUNT_ADVICE;
pub use operator::{FileSink, WriteFiles, WrittenFile};
pub use publication::{
    MAX_JOINED_FILE_BYTES, Publication, decode_uploaded_parts, find_published_etag, plan_publication,
    run_publication_task,
};
