//! The stored form of what a table's state has beyond its scan list.
//!
//! It is a sequence of chunks, each a [`StateMessage`] with some of the entries. An entry's own contents decide whether
//! it ends a chunk, so a commit that changes one part stores one chunk, and versions share the others.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use itertools::Itertools;
use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    ColumnInterpretation, Part, PositionKeys, PromotedPart, RememberedFile, RememberedFiles, TableOrder, TableState,
    index_by_key, iterate_keys,
};
use crate::tables::table_builder::{IndexSource, separate_layouts};
use crate::versions::table_message::ColumnMessage;
use crate::{CatalogError, DataFile, IndexedFile, Result, TableColumn};

/// Before compression. A million sources, of 130 bytes each, take about 130 chunks.
const MEAN_CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone, PartialEq, Message)]
pub(crate) struct StateMessage {
    #[prost(message, repeated, tag = "1")]
    parts: Vec<PartMessage>,
    #[prost(message, repeated, tag = "2")]
    promoted_parts: Vec<PartMessage>,
    #[prost(message, repeated, tag = "3")]
    remembered_files: Vec<RememberedFiles>,
    #[prost(message, repeated, tag = "4")]
    absent_columns: Vec<ColumnMessage>,
    #[prost(message, repeated, tag = "5")]
    unpromoted_files: Vec<RememberedFile>,
}

#[derive(Clone, PartialEq, Message)]
struct PartMessage {
    #[prost(string, repeated, tag = "1")]
    file_keys: Vec<String>,
    #[prost(message, repeated, tag = "2")]
    sources: Vec<SourceMessage>,
    #[prost(bytes = "bytes", repeated, tag = "3")]
    source_layouts: Vec<Bytes>,
    #[prost(message, required, tag = "4")]
    order: TableOrder,
    #[prost(message, repeated, tag = "5")]
    columns: Vec<InterpretationMessage>,
    /// See [`PromotedPart::position_key`] and [`Part::position_key`].
    #[prost(string, optional, tag = "6")]
    position_key: Option<String>,
}

#[derive(Clone, PartialEq, Message)]
struct InterpretationMessage {
    #[prost(message, required, tag = "1")]
    column: ColumnMessage,
    #[prost(uint32, repeated, tag = "2")]
    substituted_leaf_indices: Vec<u32>,
    #[prost(uint32, tag = "3")]
    reader_revision: u32,
}

/// A [`DataFile`] without its storage class, which each command that needs it lists anew.
#[derive(Clone, PartialEq, Message)]
struct SourceMessage {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    etag: String,
    #[prost(uint64, tag = "3")]
    size: u64,
    #[prost(uint64, tag = "4")]
    footer_length: u64,
    #[prost(uint64, tag = "5")]
    row_count: u64,
    #[prost(uint32, tag = "6")]
    row_group_count: u32,
    #[prost(uint32, tag = "7")]
    layout_index: u32,
    /// Encoded as in a manifest.
    #[prost(bytes = "vec", tag = "8")]
    value_traits: Vec<u8>,
    #[prost(string, optional, tag = "9")]
    partition_path: Option<String>,
    #[prost(bytes = "bytes", optional, tag = "10")]
    deleted_rows: Option<Bytes>,
    /// The file's index among the base files of its position, such as the inserted files.
    #[prost(uint64, tag = "11")]
    tie_index: u64,
}

impl PartMessage {
    fn new(
        sources: &[IndexedFile],
        order: &TableOrder,
        columns: &[ColumnInterpretation],
        tie_indices: &HashMap<&str, u64>,
    ) -> Result<Self> {
        let (sources, source_layouts) = separate_layouts(sources);
        let encode_source = |file: DataFile| -> Result<_> {
            Ok(SourceMessage {
                tie_index: tie_indices.get(file.key.as_str()).copied().unwrap_or(0),
                key: file.key,
                etag: file.etag,
                size: file.size,
                footer_length: file.footer_length,
                row_count: file.row_count,
                row_group_count: file.row_group_count,
                layout_index: file.layout_index,
                value_traits: postcard::to_stdvec(&file.value_traits)?,
                partition_path: file.partition_path,
                deleted_rows: file.deleted_rows,
            })
        };
        let encode_column = |interpretation: &ColumnInterpretation| -> Result<_> {
            Ok(InterpretationMessage {
                column: ColumnMessage::from_record(interpretation.column.clone())?,
                substituted_leaf_indices: interpretation.substituted_leaf_indices.clone(),
                reader_revision: interpretation.reader_revision,
            })
        };
        Ok(Self {
            sources: sources.into_iter().map(encode_source).try_collect()?,
            source_layouts,
            order: order.clone(),
            columns: columns.iter().map(encode_column).try_collect()?,
            ..Self::default()
        })
    }

    fn decode_part(&self) -> Result<PromotedPart> {
        let decode_source = |source: SourceMessage| -> Result<_> {
            let layout = self.source_layouts.get(source.layout_index as usize);
            let layout = layout.ok_or_else(|| create_error(&source.key, "has no layout"))?.clone();
            let file = DataFile {
                key: source.key,
                etag: source.etag,
                size: source.size,
                footer_length: source.footer_length,
                row_count: source.row_count,
                row_group_count: source.row_group_count,
                value_traits: postcard::from_bytes(&source.value_traits)?,
                partition_path: source.partition_path,
                deleted_rows: source.deleted_rows,
                ..DataFile::default()
            };
            Ok(IndexedFile { file, layout, index: IndexSource::Footer })
        };
        let decode_column = |message: InterpretationMessage| -> Result<_> {
            let InterpretationMessage { column, substituted_leaf_indices, reader_revision } = message;
            Ok(ColumnInterpretation { column: column.into_record()?, substituted_leaf_indices, reader_revision })
        };
        Ok(PromotedPart {
            file_keys: self.file_keys.clone(),
            position_key: self.position_key.clone(),
            sources: self.sources.iter().cloned().map(decode_source).try_collect()?,
            order: self.order.clone(),
            columns: self.columns.iter().cloned().map(decode_column).try_collect()?,
        })
    }
}

fn create_error(key: &str, cause: &str) -> CatalogError {
    CatalogError::CorruptRecord(format!("the file `{key}` of a part {cause}"))
}

impl StateMessage {
    /// Adds the entries of `chunk`. Fails if it has a field that this program would drop.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        let mut added = Self::decode(chunk).map_err(|error| CatalogError::CorruptRecord(error.to_string()))?;
        if added.encoded_len() != chunk.len() {
            return Err(CatalogError::CorruptRecord("a later release of coldq has written the table's parts".into()));
        }
        self.parts.append(&mut added.parts);
        self.promoted_parts.append(&mut added.promoted_parts);
        self.remembered_files.append(&mut added.remembered_files);
        self.absent_columns.append(&mut added.absent_columns);
        self.unpromoted_files.append(&mut added.unpromoted_files);
        Ok(())
    }

    /// Returns the keys that may be those of written files.
    pub fn iterate_keys_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let parts = self.parts.iter_mut().chain(&mut self.promoted_parts);
        parts.flat_map(|part| part.file_keys.iter_mut().chain(part.sources.iter_mut().map(|source| &mut source.key)))
    }

    /// Returns the key and the size of each base file that the scan list lacks.
    pub fn iterate_sources(&self) -> impl Iterator<Item = (&str, u64)> {
        self.parts.iter().flat_map(|part| &part.sources).map(|source| (source.key.as_str(), source.size))
    }

    /// The inverse of [`TableState::compute_scan_list`] and [`TableState::encode_chunks`].
    pub fn into_state(self, columns: Vec<TableColumn>, mut scan_list: Vec<IndexedFile>) -> Result<TableState> {
        let scanned_files = index_by_key(&scan_list);
        let decode_part = |message: &PartMessage| -> Result<_> {
            let PromotedPart { file_keys, position_key, sources, order, columns } = message.decode_part()?;
            let find_file = |key: &String| {
                scanned_files.get(key.as_str()).copied().cloned().ok_or_else(|| create_error(key, "is in no manifest"))
            };
            Ok(Part { files: file_keys.iter().map(find_file).try_collect()?, sources, position_key, order, columns })
        };
        let parts: Vec<Part> = self.parts.iter().map(decode_part).try_collect()?;
        let promoted_parts: Vec<_> = self.promoted_parts.iter().map(PartMessage::decode_part).try_collect()?;
        let part_keys: HashSet<&str> = parts.iter().flat_map(|part| iterate_keys(&part.files)).collect();
        scan_list.retain(|indexed| !part_keys.contains(indexed.file.key.as_str()));
        let tie_indices = self.parts.iter().flat_map(|part| &part.sources).map(|source| source.tie_index);
        let sources = parts.iter().flat_map(|part| &part.sources).zip(tie_indices).collect();
        Ok(TableState {
            columns,
            absent_columns: self.absent_columns.into_iter().map(ColumnMessage::into_record).try_collect()?,
            base_files: merge_sources(scan_list, sources, &PositionKeys::new(&promoted_parts)),
            parts,
            promoted_parts,
            remembered_files: self.remembered_files,
            unpromoted_files: self.unpromoted_files,
        })
    }
}

/// Returns the base files, from those in no part, which are in order, and the `sources` with their tie indices.
fn merge_sources(
    other_files: Vec<IndexedFile>,
    mut sources: Vec<(&IndexedFile, u64)>,
    position_keys: &PositionKeys<'_>,
) -> Vec<IndexedFile> {
    sources.sort_by_cached_key(|&(source, tie_index)| (position_keys.get_position(&source.file), tie_index));
    let (mut base_files, mut other_files) = (Vec::new(), other_files.into_iter().peekable());
    for (position, sources) in &sources.into_iter().chunk_by(|&(source, _)| position_keys.get_position(&source.file)) {
        base_files.extend(other_files.peeking_take_while(|other| position_keys.get_position(&other.file) < position));
        let start_index = base_files.len();
        for (source, tie_index) in sources {
            let preceding_count = (start_index + tie_index as usize).saturating_sub(base_files.len());
            base_files.extend(other_files.by_ref().take(preceding_count));
            base_files.push(source.clone());
        }
    }
    base_files.extend(other_files);
    base_files
}

impl TableState {
    /// Returns no chunk if the scan list and the columns are the whole state.
    pub(crate) fn encode_chunks(&self) -> Result<Vec<Vec<u8>>> {
        let (position_keys, mut tie_indices) = (PositionKeys::new(&self.promoted_parts), HashMap::new());
        let base_files = self.base_files.iter().map(|indexed| &indexed.file);
        for (_, files) in &base_files.chunk_by(|&file| position_keys.get_position(file)) {
            tie_indices.extend(files.map(|file| file.key.as_str()).zip(0..).skip(1));
        }
        let absent_columns = self.absent_columns.iter().cloned().map(ColumnMessage::from_record).try_collect()?;
        let mut entries = vec![StateMessage { absent_columns, ..StateMessage::default() }];
        for group in &self.remembered_files {
            entries.push(StateMessage { remembered_files: vec![group.clone()], ..StateMessage::default() });
        }
        for (key, etag) in self.list_stored_marks() {
            let unpromoted_files = vec![RememberedFile::new(key, etag, false)];
            entries.push(StateMessage { unpromoted_files, ..StateMessage::default() });
        }
        for PromotedPart { file_keys, position_key, sources, order, columns } in &self.promoted_parts {
            let part = PartMessage::new(sources, order, columns, &HashMap::new())?;
            let part = PartMessage { file_keys: file_keys.clone(), position_key: position_key.clone(), ..part };
            entries.push(StateMessage { promoted_parts: vec![part], ..StateMessage::default() });
        }
        for Part { files, sources, position_key, order, columns } in &self.parts {
            let part = PartMessage::new(sources, order, columns, &tie_indices)?;
            let file_keys = iterate_keys(files).map(str::to_owned).collect();
            let part = PartMessage { file_keys, position_key: position_key.clone(), ..part };
            entries.push(StateMessage { parts: vec![part], ..StateMessage::default() });
        }
        // The concatenation of encoded messages is the message with all their entries.
        let (mut chunks, mut chunk) = (Vec::new(), Vec::new());
        for entry in entries.iter().map(Message::encode_to_vec).filter(|entry| !entry.is_empty()) {
            chunk.extend_from_slice(&entry);
            if xxh3_64(&entry) % MEAN_CHUNK_BYTES < entry.len() as u64 {
                chunks.push(std::mem::take(&mut chunk));
            }
        }
        chunks.extend((!chunk.is_empty()).then_some(chunk));
        Ok(chunks)
    }
}
