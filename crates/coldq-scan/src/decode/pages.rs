//! Reads and decompresses the pages of one column chunk.
//!
//! The Parquet crate creates a zstd context for each chunk, and the page faults of its fresh tables cost as much as
//! decompressing a small chunk. So that crate only locates and checks zstd pages, and one context serves the thread.

use std::cell::RefCell;

use bytes::{Buf, Bytes};
use parquet::basic::CompressionCodec;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;
use zstd::zstd_safe::zstd_sys::{ZSTD_ErrorCode, ZSTD_getErrorCode};
use zstd::zstd_safe::{DCtx, get_error_name, get_frame_content_size};

use super::ChunkSource;
use super::bit_packing::create_truncation_error;
use super::snappy::decompress_snappy;

/// A page header holds its size in 32 signed bits.
const MAX_PAGE_BYTES: usize = i32::MAX as usize;
/// The first guess at the compression ratio of a frame that does not state its size.
const ASSUMED_COMPRESSION_RATIO: usize = 8;
const MAX_LZ4_COMPRESSION_RATIO: usize = 255;

thread_local! {
    static ZSTD_CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Returns `prefix`, followed by the contents of `frames`.
fn decompress_zstd(prefix: &[u8], frames: &[u8]) -> Result<Bytes> {
    let stated_bytes = get_frame_content_size(frames).ok().flatten().map(|bytes| bytes as usize);
    let mut capacity = stated_bytes.unwrap_or(frames.len() * ASSUMED_COMPRESSION_RATIO).min(MAX_PAGE_BYTES);
    loop {
        let mut page = std::io::Cursor::new(Vec::with_capacity(prefix.len() + capacity));
        std::io::Write::write_all(&mut page, prefix)?;
        let Err(code) = ZSTD_CONTEXT.with_borrow_mut(|context| context.decompress(&mut page, frames)) else {
            return Ok(page.into_inner().into());
        };
        // SAFETY: the function only computes on its integer argument.
        let is_too_small = unsafe { ZSTD_getErrorCode(code) } == ZSTD_ErrorCode::ZSTD_error_dstSize_tooSmall;
        if !is_too_small || capacity == MAX_PAGE_BYTES {
            return Err(ParquetError::General(format!("a zstd page is invalid: {}", get_error_name(code))));
        }
        capacity = (4 * capacity + frames.len()).min(MAX_PAGE_BYTES);
    }
}

/// Hadoop's framing is a sequence of blocks. A block has its decompressed size, and then one or more parts of raw LZ4,
/// each after its own size. The Parquet crate reads only blocks of one part.
fn decompress_hadoop_lz4(prefix: &[u8], mut blocks: &[u8]) -> Result<Bytes> {
    let take_size =
        |bytes: &mut &[u8]| bytes.try_get_u32().map(|size| size as usize).map_err(|_| create_truncation_error());
    let mut page = prefix.to_vec();
    while !blocks.is_empty() {
        let (mut offset, block_bytes) = (page.len(), take_size(&mut blocks)?);
        if block_bytes > blocks.len() * MAX_LZ4_COMPRESSION_RATIO {
            return Err(create_truncation_error());
        }
        page.resize(offset + block_bytes, 0);
        while offset < page.len() {
            let part_bytes = take_size(&mut blocks)?;
            let part = blocks.split_off(..part_bytes).ok_or_else(create_truncation_error)?;
            offset += lz4_flex::decompress_into(part, &mut page[offset..])
                .map_err(|error| ParquetError::External(error.into()))?;
        }
    }
    Ok(page.into())
}

type Decompress = fn(&[u8], &[u8]) -> Result<Bytes>;

pub(super) struct ChunkPages {
    reader: SerializedPageReader<ChunkSource>,
    /// If set, `reader` returns pages that are still compressed.
    decompress: Option<Decompress>,
    /// True for a repeated leaf without a page index. Its version 2 pages should start at a row and state their row
    /// count, but those of pyarrow 10 do not.
    has_unaligned_pages: bool,
}

impl ChunkPages {
    pub fn new(source: &ChunkSource, leaf: ColumnDescPtr) -> Result<Self> {
        let open_pages = |decompress: Option<Decompress>| -> Result<Self> {
            let codec = if decompress.is_some() { CompressionCodec::UNCOMPRESSED } else { source.location.get_codec() };
            let has_unaligned_pages = leaf.max_rep_level() > 0 && source.pages.is_none();
            Ok(Self { reader: source.open_page_reader(leaf.clone(), codec)?, decompress, has_unaligned_pages })
        };
        open_pages(match source.location.get_codec() {
            CompressionCodec::SNAPPY => Some(decompress_snappy),
            CompressionCodec::ZSTD => Some(decompress_zstd),
            // Writers have given this codec three different framings.
            CompressionCodec::LZ4 if open_pages(Some(decompress_hadoop_lz4))?.get_next_page().is_ok() => {
                Some(decompress_hadoop_lz4)
            }
            _ => None,
        })
    }
}

impl Iterator for ChunkPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for ChunkPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let mut page = self.reader.get_next_page()?;
        let Some(decompress) = self.decompress else { return Ok(page) };
        // The levels of a version 2 page precede its compressed values.
        let (bytes, level_bytes) = match page.as_mut() {
            None | Some(Page::DataPageV2 { is_compressed: false, .. }) => return Ok(page),
            Some(Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. }) => (buf, 0),
            Some(Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. }) => {
                (buf, *def_levels_byte_len as usize + *rep_levels_byte_len as usize)
            }
        };
        let (levels, frames) = bytes.split_at_checked(level_bytes).ok_or_else(create_truncation_error)?;
        *bytes = decompress(levels, frames)?;
        Ok(page)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        let page = self.reader.peek_next_page()?;
        Ok(page.map(|page| PageMetadata { num_rows: page.num_rows.filter(|_| !self.has_unaligned_pages), ..page }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.reader.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        if self.has_unaligned_pages {
            Ok(self.reader.peek_next_page()?.is_none())
        } else {
            self.reader.at_record_boundary()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hadoop_block_may_have_several_parts() {
        let part = lz4_flex::compress(&[7; 1000]);
        let sized_part = [&(part.len() as u32).to_be_bytes()[..], &part].concat();
        let block = [&2000_u32.to_be_bytes()[..], &sized_part.repeat(2)].concat();
        assert_eq!(decompress_hadoop_lz4(&[7], &block.repeat(2)).unwrap(), vec![7; 4001]);
        assert!(decompress_hadoop_lz4(b"", &block[..block.len() - 1]).is_err());
    }

    #[test]
    fn frames_are_decompressed_whether_or_not_they_state_their_size() {
        let contents = vec![7; 300_000];
        let sized_frame = zstd::bulk::compress(&contents, 1).unwrap();
        let unsized_frame = zstd::stream::encode_all(&contents[..], 1).unwrap();
        assert_eq!(get_frame_content_size(&unsized_frame).ok(), Some(None));
        for (frames, copy_count) in [(vec![], 0), (unsized_frame, 1), (sized_frame.repeat(3), 3)] {
            assert_eq!(decompress_zstd(b"ab", &frames).unwrap(), [&b"ab"[..], &contents.repeat(copy_count)].concat());
        }
        assert!(decompress_zstd(b"", &sized_frame[..sized_frame.len() - 1]).is_err());
    }
}
