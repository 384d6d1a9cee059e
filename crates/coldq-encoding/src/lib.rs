//! Encodings of exchange slices and result files.
//!
//! A slice is a sequence of checksummed frames without a schema. Result files are ordinary Parquet.

mod column;
mod error;
mod frame;
mod identifiers;
mod integers;
mod result_file;
mod result_types;
mod slice_buffer;
mod strings;
mod wire;

pub use error::ExchangeError;
pub use frame::{SliceDecoder, decode_slice};
pub use result_file::{ResultFile, ResultFileJoiner, ResultFileReader, ResultFileWriter, ResultParquetWriter};
pub use result_types::{convert_batch, get_portable_schema, get_storage_schema, get_table_schema};
pub use slice_buffer::{EncodedSlice, SliceBuffer};
