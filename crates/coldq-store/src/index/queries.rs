//! Answers queries from a consistent view of the rows.

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use coldq_profile::ImpairedNodes;
use openraft::type_config::alias::LogIdOf;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use super::RaftTypes;
use super::client::IndexClient;
use super::damage::DamageSignal;
use super::deadline::LeaderTime;
use super::directory_rows::list_enclosing_directories;
use super::hot_ranges::ReadTracker;
use super::protocol::{
    BucketRecord, BucketState, FileOwner, FileOwners, FoundObject, ListPage, ListQuery, NarrowBlock, ObjectSlice,
    PendingUpload, Query, UploadId,
};
use super::replica::Replica;
use super::rows::*;
use super::state_machine::RowView;
use crate::error::StoreError;
use crate::health::{HealthAssessment, HealthReport};
use crate::object::{Block, BlockId, ByteRange, Content, LocatedBlock, ObjectName, ObjectSummary, get_directory};
use crate::rpc::Reply;
use crate::topology::{GroupMask, NodeIndex, Role};

const BLOCKS_PER_PAGE: usize = 2000;

/// What a node remembers of recent requests, to tell gateways which store nodes to use. It is not replicated.
pub struct PlacementHints {
    read_tracker: ReadTracker,
    health: Mutex<HealthAssessment>,
    index: Arc<IndexClient>,
}

impl PlacementHints {
    pub fn new(index: Arc<IndexClient>) -> Self {
        let store_node_count = index.topology.get_addresses(Role::Store).len();
        Self {
            read_tracker: ReadTracker::default(),
            health: Mutex::new(HealthAssessment::new(store_node_count, Instant::now())),
            index,
        }
    }

    fn assess_health(&self, mut report: Option<HealthReport>) -> ImpairedNodes {
        // A group whose leader this node does not find either says nothing about the observer.
        if let Some(report) = report.as_mut().filter(|report| report.unreachable_groups != 0) {
            self.index.start_leader_searches(report.unreachable_groups);
            report.unreachable_groups &= !self.index.find_unreachable_groups();
        }
        self.health.lock().assess_health(report, Instant::now())
    }

    fn add_to_object(&self, mut object: FoundObject, gateway: NodeIndex) -> FoundObject {
        if let Some(slice) = &mut object.slice
            && let Content::Blocks(blocks) = &slice.content
            && let Some(first_block) = blocks.first()
        {
            slice.hot_sources = self.read_tracker.record_read(first_block.block.id, slice.range.clone(), gateway);
        }
        object
    }
}

/// `has_complete_directory_rows` must have been read before the replica confirmed its leadership.
pub fn answer_query(
    replica: &Replica,
    rows: &RowView,
    hints: &PlacementHints,
    has_complete_directory_rows: bool,
    query: Query,
    reply: Reply,
) {
    let reply = QueryReply { reply, damage: &replica.damage };
    match query {
        Query::ConfirmLeader => reply.send_result(Ok(())),
        Query::GetObject { name, range, gateway } => {
            reply.send_result(get_object(rows, name, range).map(|object| hints.add_to_object(object, gateway)));
        }
        Query::ListObjects(query) => reply.send_result(list_objects(rows, &query, has_complete_directory_rows)),
        Query::GetBucket { bucket } => reply.send_result(get_bucket(rows, &bucket, replica.read_leader_time())),
        Query::GetLeaderTime => reply.send_result(Ok(replica.read_leader_time())),
        Query::ListBuckets => reply.send_result(list_buckets(rows)),
        Query::GetNestedGroups { bucket, directory } => {
            reply.send_result(get_nested_groups(rows, &bucket, &directory));
        }
        Query::ListParts { name, upload_id } => reply.send_result(list_parts(rows, &name, &upload_id)),
        Query::ListUploads { bucket, prefix, after, max_count } => {
            reply.send_result(list_uploads(rows, bucket, &prefix, after, max_count));
        }
        Query::AssessHealth(report) => reply.send_result(Ok(hints.assess_health(report))),
        Query::ListBlocks { node, after } => reply.send_result(list_blocks(rows, node, after)),
        Query::ListNarrowBlocks { after } => reply.send_result(list_narrow_blocks(rows, after)),
        Query::GetPart { name, upload_id, part_number, digest } => {
            reply.send_result(get_part(rows, &name, &upload_id, part_number, digest));
        }
        Query::LocateFiles(file_ids) => reply.send_result(locate_files(rows, &file_ids)),
        Query::ListEnclosingDirectories { owner, start } => {
            reply.send_result(list_enclosing_directories(rows, &replica.topology, owner, &start));
        }
        Query::LocateBlock(block) => reply.send_result(rows.locate_block(block).map_err(RowError::from)),
    }
}

struct QueryReply<'a> {
    reply: Reply,
    damage: &'a DamageSignal,
}

impl QueryReply<'_> {
    fn send_result<T: Serialize>(self, result: RowResult<T>) {
        self.reply.send(result.map_err(|error| match error {
            RowError::Refused(error) => error,
            // The replica is about to stop, and the gateway repeats the query at the next leader.
            RowError::Storage(_) if self.damage.get_cause().is_some() => StoreError::NotLeader,
            RowError::Storage(error) => error.into(),
        }));
    }
}

fn get_object(rows: &impl ReadRows, name: ObjectName, range: Option<ByteRange>) -> RowResult<FoundObject> {
    let Some(record) = rows.read_row::<ObjectRecord>(&encode_object_key(&name.bucket, &name.key))? else {
        rows.read_bucket(&name.bucket)?;
        return Err(StoreError::NoSuchKey(name.key).into());
    };
    let range = range.and_then(|range| range.resolve(record.summary.size));
    let slice = range.map(|range| read_slice(rows, &name, record.is_inline, range)).transpose()?;
    Ok(FoundObject { summary: record.summary, headers: record.headers, slice })
}

fn read_slice(rows: &impl ReadRows, name: &ObjectName, is_inline: bool, range: Range<u64>) -> io::Result<ObjectSlice> {
    let create_slice = |content, first_block_offset| ObjectSlice {
        range: range.clone(),
        content,
        first_block_offset,
        hot_sources: None,
    };
    if range.is_empty() {
        return Ok(create_slice(Content::Inline(Bytes::new()), 0));
    }
    let row = rows.get(&encode_content_key(&name.bucket, &name.key)[..]).map_err(io::Error::other)?;
    let row = row.ok_or_else(|| io::Error::other(format!("key `{}` has no content row", name.key)))?;
    if is_inline {
        let bytes = Bytes::copy_from_slice(&row.value()[range.start as usize..range.end as usize]);
        return Ok(create_slice(Content::Inline(bytes), 0));
    }
    let (mut blocks, mut first_block_offset, mut block_start) = (Vec::new(), 0, 0);
    for block in decode_row::<Vec<Block>>(row.value())? {
        let block_end = block_start + u64::from(block.size);
        if block_start < range.end && range.start < block_end {
            if blocks.is_empty() {
                first_block_offset = (range.start - block_start) as u32;
            }
            blocks.push(rows.locate_block(block)?);
        }
        block_start = block_end;
    }
    Ok(create_slice(Content::Blocks(blocks), first_block_offset))
}

fn list_objects(rows: &impl ReadRows, query: &ListQuery, has_complete_directory_rows: bool) -> RowResult<ListPage> {
    rows.read_bucket(&query.bucket)?;
    // After a loss, other groups keep the keys that lost rows referred to, and gateways cache those rows.
    let nested_groups = match has_complete_directory_rows && rows.read_row::<()>(ACCEPTED_LOSS_KEY)?.is_none() {
        true => get_nested_groups(rows, &query.bucket, get_directory(&query.prefix))?,
        false => GroupMask::MAX,
    };
    let mut page = ListPage { entries: Vec::new(), is_truncated: false, nested_groups };
    let row_prefix = encode_object_key(&query.bucket, &query.prefix);
    let key_offset = row_prefix.len() - query.prefix.len();
    let mut next_start = Some([&encode_object_key(&query.bucket, &query.start_after)[..], b"\0"].concat());
    while let Some(start) = next_start {
        let resume_position = rows.scan_rows(&row_prefix, &start, |row_key, value| {
            let key = str::from_utf8(&row_key[key_offset..]).map_err(io::Error::other)?;
            let common_prefix = find_common_prefix(key, query);
            if common_prefix.is_none_or(|common_prefix| *common_prefix > *query.start_after) {
                if page.entries.len() == query.max_count {
                    page.is_truncated = true;
                    return Ok(ControlFlow::Break(None));
                }
                let summary = if common_prefix.is_none() { Some(decode_row(value)?) } else { None };
                page.entries.push((common_prefix.unwrap_or(key).to_owned(), summary));
            }
            // UTF-8 never contains 0xFF, so the next scan starts after all keys with the common prefix.
            Ok(common_prefix.map_or(ControlFlow::Continue(()), |common_prefix| {
                ControlFlow::Break(Some([&row_key[..key_offset + common_prefix.len()], b"\xFF"].concat()))
            }))
        })?;
        next_start = resume_position.flatten();
    }
    Ok(page)
}

fn find_common_prefix<'a>(key: &'a str, query: &ListQuery) -> Option<&'a str> {
    if query.delimiter.is_empty() {
        return None;
    }
    let position = key[query.prefix.len()..].find(&query.delimiter)?;
    Some(&key[..query.prefix.len() + position + query.delimiter.len()])
}

fn get_nested_groups(rows: &impl ReadRows, bucket: &str, directory: &str) -> RowResult<GroupMask> {
    Ok(rows.read_row(&encode_directory_key(bucket, directory))?.unwrap_or_default())
}

fn get_bucket(rows: &impl ReadRows, bucket: &str, leader_time: LeaderTime) -> RowResult<BucketState> {
    Ok(BucketState { record: rows.read_bucket(bucket)?, epoch: rows.read_epochs()?.current, leader_time })
}

fn list_buckets(rows: &impl ReadRows) -> RowResult<Vec<(String, BucketRecord)>> {
    let mut buckets = Vec::new();
    rows.scan_rows(BUCKET_TAG, &[], |row_key, value| {
        buckets.push((String::from_utf8_lossy(&row_key[BUCKET_TAG.len()..]).into_owned(), decode_row(value)?));
        Ok(ControlFlow::<()>::Continue(()))
    })?;
    Ok(buckets)
}

fn list_parts(rows: &impl ReadRows, name: &ObjectName, upload_id: &UploadId) -> RowResult<Vec<(u16, ObjectSummary)>> {
    rows.read_upload(name, upload_id)?;
    Ok(rows.read_parts(upload_id)?.into_iter().map(|part| (part.part_number, part.summary)).collect())
}

fn get_part(
    rows: &impl ReadRows,
    name: &ObjectName,
    upload_id: &UploadId,
    part_number: u16,
    digest: [u8; 16],
) -> RowResult<ObjectSlice> {
    rows.read_upload(name, upload_id)?;
    let part = rows.read_row::<PartRecord>(&encode_part_key(upload_id, part_number))?;
    let part = part.filter(|part| part.summary.etag.digest == digest).ok_or(StoreError::InvalidPart(part_number))?;
    let blocks = part.blocks.into_iter().map(|block| rows.locate_block(block)).collect::<io::Result<_>>()?;
    let (range, content) = (0..part.summary.size, Content::Blocks(blocks));
    Ok(ObjectSlice { range, content, first_block_offset: 0, hot_sources: None })
}

fn list_uploads(
    rows: &impl ReadRows,
    bucket: String,
    prefix: &str,
    (after_key, after_upload_id): (String, UploadId),
    max_count: usize,
) -> RowResult<Vec<PendingUpload>> {
    rows.read_bucket(&bucket)?;
    let row_prefix = encode_name(UPLOAD_TAG, &bucket, prefix);
    let after = encode_upload_key(&ObjectName { bucket, key: after_key }, &after_upload_id);
    let convert_record = |UploadRecord { name, upload_id, creation_time_ms, .. }| PendingUpload {
        key: name.key,
        upload_id,
        creation_time_ms,
    };
    Ok(rows.collect_rows(&row_prefix, &after, max_count)?.into_iter().map(convert_record).collect())
}

fn list_narrow_blocks(rows: &impl ReadRows, after: Option<BlockId>) -> RowResult<Vec<NarrowBlock>> {
    let blocks = rows.collect_rows(NARROW_TAG, &after.map(encode_narrow_key).unwrap_or_default(), BLOCKS_PER_PAGE)?;
    let locate_block = |block: Block| {
        Ok(NarrowBlock {
            located: rows.read_location(block)?,
            successor_nodes: rows.read_location(block.get_successor())?.nodes,
        })
    };
    blocks.into_iter().map(locate_block).collect()
}

fn list_blocks(rows: &impl ReadRows, node: NodeIndex, after: Option<BlockId>) -> RowResult<Vec<LocatedBlock>> {
    let after = after.map(|block_id| encode_inventory_key(node, block_id)).unwrap_or_default();
    let blocks = rows.collect_rows(&encode_inventory_prefix(node), &after, BLOCKS_PER_PAGE)?;
    Ok(blocks.into_iter().map(|block| rows.locate_block(block)).collect::<io::Result<_>>()?)
}

fn find_file_owner(rows: &impl ReadRows, file_id: BlockId) -> io::Result<FileOwner> {
    let (prefix, mut blocks) = (encode_location_prefix(file_id), Vec::new());
    rows.scan_rows(&prefix, &[], |row_key, value| {
        let block_id = BlockId::from_bytes(&row_key[1..]).ok_or_else(|| io::Error::other("invalid location key"))?;
        let nodes: Vec<NodeIndex> = decode_row(value)?;
        let block = rows.read_row(&encode_inventory_key(nodes[0], block_id))?;
        blocks.extend(block.map(|block| LocatedBlock { block, nodes }));
        Ok(ControlFlow::<()>::Continue(()))
    })?;
    let has_successor_file = |located: &LocatedBlock| {
        located.is_narrow() && located.block.list_successor_files().iter().any(|file| file.id == file_id)
    };
    if blocks.iter().any(has_successor_file) {
        return Ok(FileOwner::NarrowBlock);
    }
    let find_positions = |located: LocatedBlock| {
        let mut positions = (0..located.nodes.len()).filter(|&position| located.get_shard(position).id == file_id);
        let first_position = positions.next()?;
        let positions = first_position..positions.next_back().unwrap_or(first_position) + 1;
        Some(FileOwner::Block { located, positions })
    };
    Ok(blocks.into_iter().find_map(find_positions).unwrap_or(FileOwner::Unknown))
}

fn locate_files(rows: &impl ReadRows, file_ids: &[BlockId]) -> RowResult<FileOwners> {
    let owners = file_ids.iter().map(|&file_id| find_file_owner(rows, file_id)).collect::<io::Result<_>>()?;
    let epochs = rows.read_epochs()?;
    let first_ids: Vec<LogIdOf<RaftTypes>> = rows.collect_rows(HISTORY_TAG, &[], 1)?;
    let index_id = first_ids.first().map(|log_id| format!("{:x}", log_id.leader_id.node_id)).unwrap_or_default();
    Ok(FileOwners { owners, index_id, closed_epochs: epochs.first..epochs.previous })
}
