//! Reads a saved result.

use std::collections::HashMap;

use arrow::datatypes::{FieldRef, SchemaRef};
use coldq_client::{QueryResult, ResultStream};
use coldq_encoding::{convert_batch, get_portable_schema};
use futures::TryStreamExt;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::arrow_stream::ArrowStream;
use crate::blocking::BlockingRuntime;
use crate::process_local::ProcessLocal;
use crate::{convert_error, create_error};

#[pyclass(frozen)]
pub struct SavedResult {
    result: ProcessLocal<QueryResult>,
    runtime: ProcessLocal<BlockingRuntime>,
}

impl SavedResult {
    pub fn new(result: QueryResult, runtime: &BlockingRuntime) -> Self {
        Self { result: ProcessLocal::new(result), runtime: ProcessLocal::new(runtime.clone()) }
    }
}

#[pymethods]
impl SavedResult {
    /// Returns JSON.
    fn get_statistics(&self) -> String {
        self.result.report.get_statistics().to_string()
    }

    fn get_table_name(&self) -> String {
        self.result.get_table_name()
    }

    fn describe_summary(&self) -> String {
        self.result.report.describe_summary()
    }

    fn render_timeline(&self) -> PyResult<String> {
        self.result.report.render_timeline().map_err(convert_error)
    }

    /// Returns the metadata that marks each column's UUIDs and zoned times, which the schema of a reader omits.
    fn list_column_metadata(&self) -> PyResult<Vec<HashMap<String, String>>> {
        let schema = self.result.get_schema().map_err(convert_error)?;
        let copy_entries =
            |field: &FieldRef| field.metadata().iter().map(|(key, value)| (key.clone(), value.clone())).collect();
        Ok(schema.fields().iter().map(copy_entries).collect())
    }

    fn open_reader(&self) -> PyResult<BatchReader> {
        let (schema, batches) = self.result.read_batches().map_err(convert_error)?;
        Ok(BatchReader {
            schema: get_portable_schema(&schema),
            batches: ProcessLocal::new(Mutex::new(batches)),
            runtime: ProcessLocal::new(self.runtime.clone()),
        })
    }
}

#[pyclass]
pub struct BatchReader {
    schema: SchemaRef,
    /// The mutex only makes the class `Sync`, as Python requires.
    batches: ProcessLocal<Mutex<ResultStream>>,
    runtime: ProcessLocal<BlockingRuntime>,
}

#[pymethods]
impl BatchReader {
    /// Returns a stream without batches.
    fn get_schema(&self) -> ArrowStream {
        ArrowStream { schema: self.schema.clone(), batches: Vec::new() }
    }

    fn read_next_batch(&mut self, py: Python) -> PyResult<Option<ArrowStream>> {
        let batches = self.batches.get_mut();
        let batch = self.runtime.wait_for(py, async { Ok(batches.try_next().await?) })?;
        batch.map(|batch| Ok(convert_batch(&batch, &self.schema).map_err(create_error)?.into())).transpose()
    }
}
