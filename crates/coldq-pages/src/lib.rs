//! Encodes the Parquet pages of flat, optional columns, a whole page at a time. The `parquet` crate writes the headers,
//! the indexes and the footer.
//!
//! Invariant: the block sizes, run rules, statistics and page bounds are those of that crate's writer. Callers keep their
//! own dictionaries: the generator's is an array of codes, and a table writer's a hash table. See
//! `journal/page-encoder.md`.

mod chunk;
mod encodings;
mod page;

pub use chunk::ColumnChunk;
pub use encodings::find_bounds;
pub use page::{PageEncoder, PageSummary};
