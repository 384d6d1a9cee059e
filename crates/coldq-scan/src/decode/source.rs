//! The fetched bytes of one column chunk, as the Parquet crate's page reader sees them.

use std::io::Read;
use std::sync::Arc;

use bytes::Bytes;
use coldq_catalog::{ChunkLocation, FetchedRanges};
use parquet::basic::CompressionCodec;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;

#[derive(Clone)]
pub(crate) struct ChunkSource {
    pub bytes: Arc<FetchedRanges>,
    pub location: ChunkLocation,
    /// If set, pages without selected rows may be missing from `bytes`.
    pub pages: Option<Arc<[PageLocation]>>,
    pub row_count: usize,
}

impl ChunkSource {
    /// The reader decompresses pages with `codec`, and checks their CRCs where they have one.
    pub(super) fn open_page_reader(
        &self,
        leaf: ColumnDescPtr,
        codec: CompressionCodec,
    ) -> Result<SerializedPageReader<Self>> {
        let metadata = ColumnChunkMetaData::builder(leaf)
            .set_compression_codec(codec)
            .set_data_page_offset(self.location.offset as i64)
            .set_total_compressed_size(self.location.length as i64)
            .build()?;
        SerializedPageReader::new(
            Arc::new(self.clone()),
            &metadata,
            self.row_count,
            self.pages.as_deref().map(<[_]>::to_vec),
        )
    }
}

impl Length for ChunkSource {
    fn len(&self) -> u64 {
        self.location.get_byte_range().end
    }
}

impl ChunkReader for ChunkSource {
    type T = SequentialReader;

    fn get_read(&self, offset: u64) -> Result<SequentialReader> {
        Ok(SequentialReader { bytes: Arc::clone(&self.bytes), next_offset: offset, current: Bytes::new() })
    }

    fn get_bytes(&self, offset: u64, length: usize) -> Result<Bytes> {
        let bytes = self.bytes.get_bytes(offset..offset + length as u64);
        bytes.ok_or_else(|| {
            ParquetError::EOF(format!("a page of {length} bytes at offset {offset} is outside its chunk"))
        })
    }
}

/// Reads a page header, which may span two responses.
pub(crate) struct SequentialReader {
    bytes: Arc<FetchedRanges>,
    next_offset: u64,
    current: Bytes,
}

impl Read for SequentialReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        if self.current.is_empty() {
            self.current = self.bytes.get_contiguous_bytes(self.next_offset).unwrap_or_default();
            self.next_offset += self.current.len() as u64;
        }
        let length = buffer.len().min(self.current.len());
        bytes::Buf::copy_to_slice(&mut self.current, &mut buffer[..length]);
        Ok(length)
    }
}
