//! Encodings of exchange slices and result files.
//!
//! A slice is a sequence of checksummed frames without a schema. Result files are ordinary Parquet.

mod column;
mod entropy;
mod error;
mod file_schema;
mod frame;
mod identifiers;
mod integer_format;
mod integers;
mod leaves;
mod parquet_footer;
mod result_file;
mod result_types;
mod slice_buffer;
mod strings;
mod substituted_types;
mod wire;

pub use error::ExchangeError;
pub use file_schema::FileSchema;
pub use frame::{SliceDecoder, decode_slice};
pub use leaves::{list_leaf_types, replace_leaf_arrays, replace_leaf_types, replace_parquet_leaves};
pub use parquet_footer::finish_parquet_file;
pub use result_file::{ResultFile, ResultFileJoiner, ResultFileReader, ResultFileWriter, ResultParquetWriter};
pub use result_types::{convert_array, convert_batch, get_portable_schema, get_storage_schema, get_table_schema};
pub use slice_buffer::{EncodedSlice, SliceBuffer};
pub use substituted_types::{
    SubstitutedType, SubstitutedTypes, UUID_TEXT_FIELD_ID, attach_substituted_types, encode_parameter, format_uuid,
    format_uuids, get_substituted_types, has_unchecked_uuids, is_substitute, list_leaf_substitutions,
    mark_unchecked_uuids, parse_uuid,
};
