//! Restricts Delta Kernel to reads through coldq's store.
//!
//! A log chooses the URLs of deletion vectors and of checkpoint sidecars. The kernel's default engine fetches a URL that
//! looks presigned with its own HTTP client, and ignores the scheme and the bucket of any other.

use std::sync::Arc;

use bytes::Bytes;
use coldq_aws::ObjectLocation;
use coldq_catalog::SnapshotRequest;
use delta_kernel::expressions::PredicateRef;
use delta_kernel::schema::SchemaRef;
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize, FileSlice, JsonHandler,
    KernelError, KernelResult, KernelResultIteratorStatic, ParquetFooter, ParquetHandler, StorageHandler,
};
use delta_kernel_default_engine::DefaultEngine;
use percent_encoding::percent_decode_str;
use url::Url;

use crate::delta_store::LogStore;
use crate::parse_location;

#[derive(Clone)]
pub struct LogEngine {
    default_engine: Arc<dyn Engine>,
    store: Arc<LogStore>,
    table_bucket: String,
}

fn parse_url(url: &Url) -> KernelResult<ObjectLocation> {
    let text = percent_decode_str(url.as_str()).decode_utf8().map_err(KernelError::generic)?;
    parse_location(&text).map_err(KernelError::generic)
}

fn refuse_write<T>() -> KernelResult<T> {
    Err(KernelError::unsupported("coldq does not write Delta Lake tables"))
}

impl LogEngine {
    pub fn new(request: &Arc<SnapshotRequest>) -> Self {
        let store = Arc::new(LogStore::new(Arc::clone(request)));
        let default_engine = Arc::new(DefaultEngine::builder(Arc::clone(&store) as _).build());
        Self { default_engine, store, table_bucket: request.log.root.bucket.clone() }
    }

    /// The protocol keeps checkpoints and their sidecars in the table's own `_delta_log`.
    fn check_log_url(&self, url: &Url) -> KernelResult<()> {
        match parse_url(url)? {
            location if location.bucket == self.table_bucket => Ok(()),
            location => Err(KernelError::generic(format!("its log file `{location}` is not in the table's bucket"))),
        }
    }
}

impl Engine for LogEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        self.default_engine.evaluation_handler()
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    /// It reads only listed files, and only through the store.
    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        self.default_engine.json_handler()
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for LogEngine {
    fn list_from(&self, url: &Url) -> KernelResult<KernelResultIteratorStatic<FileMeta>> {
        self.check_log_url(url)?;
        self.default_engine.storage_handler().list_from(url)
    }

    /// A shallow clone's deletion vectors may be in another bucket.
    fn read_files(&self, files: Vec<FileSlice>) -> KernelResult<KernelResultIteratorStatic<Bytes>> {
        let store = Arc::clone(&self.store);
        Ok(Box::new(files.into_iter().map(move |(url, range)| Ok(store.read_blocking(parse_url(&url)?, range)?))))
    }

    fn head(&self, url: &Url) -> KernelResult<FileMeta> {
        self.check_log_url(url)?;
        self.default_engine.storage_handler().head(url)
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        refuse_write()
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        refuse_write()
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        refuse_write()
    }
}

impl ParquetHandler for LogEngine {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        files.iter().try_for_each(|file| self.check_log_url(&file.location))?;
        self.default_engine.parquet_handler().read_parquet_files(files, schema, predicate)
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        self.check_log_url(&file.location)?;
        self.default_engine.parquet_handler().read_parquet_footer(file)
    }

    fn write_parquet_file(&self, _: Url, _: KernelResultIteratorStatic<Box<dyn EngineData>>) -> KernelResult<FileSize> {
        refuse_write()
    }
}
