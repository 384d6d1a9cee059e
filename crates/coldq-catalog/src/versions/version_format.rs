//! The stored form of a dataset version: the format number, and then a compressed Protocol Buffers message.
//!
//! A later release can add a field under a new tag, at any depth, and must not store its default value:
//!
//! | Where | What this program does with such a record |
//! |---|---|
//! | In [`VersionMessage`], which describes one commit | Ignores the field |
//! | In [`DatasetMessage`], which successors inherit | Reads the record, but refuses to commit or to collect garbage |
//! | Either, with a name in `required_features` | Refuses to read the record |

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coldq_aws::{ObjectLocation, draw_system_random};
use prost::Message;

use crate::encoding::{compress_bytes, decompress_bytes};
use crate::versions::ancestry::{Ancestry, compute_record_hash};
use crate::versions::latest_version::ListingState;
use crate::versions::table_message::{PartitionsMessage, TableMessage};
use crate::{Catalog, CatalogError, DatasetVersion, Materialization, Result};

/// Covers version records and the manifests that they name.
pub(super) const FORMAT_VERSION: u32 = 4;
/// A table without a log may have deletion bitmaps, in its scan list or in the sources of its parts.
const DELETION_FEATURE: &str = "deletion bitmaps";
/// A program without it would read such a view in the time zone and row order of a plain one.
const MATERIALIZATION_FEATURE: &str = "materialized views";
const KNOWN_FEATURES: [&str; 2] = [DELETION_FEATURE, MATERIALIZATION_FEATURE];

#[derive(Message)]
struct VersionMessage {
    #[prost(string, repeated, tag = 1)]
    required_features: Vec<String>,
    #[prost(uint64, tag = 2)]
    number: u64,
    #[prost(int64, tag = 3)]
    created_unix_ms: i64,
    /// Random, so that a writer recognizes its own record.
    #[prost(fixed64, tag = 4)]
    nonce: u64,
    #[prost(string, tag = 5)]
    author: String,
    #[prost(string, tag = 6)]
    statement: String,
    /// By number. The last is the parent's.
    #[prost(btree_map = "uint64, bytes", tag = 7)]
    ancestor_hashes: BTreeMap<u64, Vec<u8>>,
    #[prost(fixed64, tag = 8)]
    ancestor_etag_hash: u64,
    #[prost(bool, tag = 9)]
    is_superseded_history: bool,
    /// An encoded [`DatasetMessage`]. Its length shows whether decoding dropped a field.
    #[prost(bytes = "bytes", tag = 10)]
    dataset: Bytes,
    /// See [`DatasetVersion::installation_url`].
    #[prost(string, optional, tag = 11)]
    installation_url: Option<String>,
    /// The root of the catalog at the commit. Earlier releases set it only with `installation_url`.
    #[prost(string, optional, tag = 12)]
    catalog_root: Option<String>,
    /// See [`DatasetVersion::last_copied_number`]. It is not in the dataset, so that earlier releases can still commit.
    #[prost(uint64, tag = 13)]
    last_copied_number: u64,
    /// See [`DatasetVersion::copied_table_names`]. It is not in the dataset for the same reason.
    #[prost(string, repeated, tag = 14)]
    copied_table_names: Vec<String>,
}

#[derive(Message)]
struct DatasetMessage {
    #[prost(btree_map = "string, message", tag = 1)]
    tables: BTreeMap<String, TableMessage>,
    #[prost(btree_map = "string, string", tag = 2)]
    views: BTreeMap<String, String>,
    #[prost(btree_map = "string, string", tag = 3)]
    macros: BTreeMap<String, String>,
    #[prost(uint64, tag = 4)]
    first_retained_number: u64,
    #[prost(btree_map = "string, uint64", tag = 5)]
    listing_numbers: BTreeMap<String, u64>,
    #[prost(btree_map = "string, message", tag = 6)]
    materializations: BTreeMap<String, Materialization>,
    #[prost(btree_map = "uint64, uint64", tag = 7)]
    ambiguous_ranges: BTreeMap<u64, u64>,
    #[prost(btree_map = "string, message", tag = 8)]
    stored_partitions: BTreeMap<String, PartitionsMessage>,
}

impl From<prost::DecodeError> for CatalogError {
    fn from(error: prost::DecodeError) -> Self {
        Self::CorruptRecord(error.to_string())
    }
}

fn encode_message(message: &VersionMessage) -> Result<Bytes> {
    Ok([&FORMAT_VERSION.to_le_bytes()[..], &compress_bytes(&message.encode_to_vec())?].concat().into())
}

pub(super) fn encode_version(version: &DatasetVersion, root: &ObjectLocation) -> Result<Bytes> {
    let tables = version.tables.iter().map(|(name, table)| Ok((name.clone(), TableMessage::from_record(table)?)));
    let stored_partitions = version
        .stored_partitions
        .iter()
        .map(|(name, stored)| Ok((name.clone(), PartitionsMessage::from_record(stored)?)));
    let dataset = DatasetMessage {
        materializations: version.materializations.clone(),
        stored_partitions: stored_partitions.collect::<Result<_>>()?,
        tables: tables.collect::<Result<_>>()?,
        views: version.views.clone(),
        macros: version.macros.clone(),
        first_retained_number: version.first_retained_number,
        listing_numbers: version.listing_numbers.clone(),
        ambiguous_ranges: version.ambiguous_ranges.clone(),
    };
    let hashes = version.ancestry.ancestor_hashes.iter();
    let has_deletions = version.tables.values().any(|table| table.settings.has_deletions);
    let features = [
        has_deletions.then_some(DELETION_FEATURE),
        (!version.materializations.is_empty()).then_some(MATERIALIZATION_FEATURE),
    ];
    encode_message(&VersionMessage {
        required_features: features.into_iter().flatten().map(str::to_owned).collect(),
        number: version.number,
        created_unix_ms: version.created_unix_ms,
        nonce: draw_system_random(),
        author: version.author.clone(),
        statement: version.statement.clone(),
        ancestor_hashes: hashes.map(|(&number, hash)| (number, hash.to_be_bytes().to_vec())).collect(),
        ancestor_etag_hash: version.listing_state.ancestor_etag_hash,
        is_superseded_history: version.is_superseded_history,
        dataset: dataset.encode_to_vec().into(),
        installation_url: version.installation_url.as_ref().map(ObjectLocation::to_string),
        catalog_root: Some(root.to_string()),
        last_copied_number: version.last_copied_number,
        copied_table_names: version.copied_table_names.iter().cloned().collect(),
    })
}

fn decode_current_format(record: &[u8], root: &ObjectLocation) -> Result<DatasetVersion> {
    let message = VersionMessage::decode(Bytes::from(decompress_bytes(record)?))?;
    if let Some(feature) = message.required_features.into_iter().find(|name| !KNOWN_FEATURES.contains(&name.as_str())) {
        return Err(CatalogError::UnknownFeature { number: message.number, feature });
    }
    let dataset = DatasetMessage::decode(message.dataset.clone())?;
    let has_unknown_fields = dataset.encoded_len() != message.dataset.len();
    let tables = dataset.tables.into_iter().map(|(name, table)| Ok((name, Arc::new(table.into_record()?))));
    let stored_partitions =
        dataset.stored_partitions.into_iter().map(|(name, stored)| Ok((name, Arc::new(stored.into_record()?))));
    let hashes = message.ancestor_hashes.into_iter().map(|(number, hash)| {
        let hash = hash.try_into().ok().filter(|_| number < message.number).map(u128::from_be_bytes);
        Ok((number, hash.ok_or_else(|| CatalogError::CorruptRecord(format!("ancestor {number} is invalid")))?))
    });
    let is_copied = message.catalog_root.is_some_and(|stored_root| stored_root != root.to_string());
    let installation_url = message.installation_url.filter(|_| !is_copied);
    Ok(DatasetVersion {
        number: message.number,
        created_unix_ms: message.created_unix_ms,
        author: message.author,
        statement: message.statement,
        installation_url: installation_url.map(|url| url.parse()).transpose().map_err(CatalogError::CorruptRecord)?,
        last_copied_number: if is_copied { message.number } else { message.last_copied_number },
        copied_table_names: message.copied_table_names.into_iter().collect(),
        format: FORMAT_VERSION,
        ancestry: Ancestry { hash: 0, ancestor_hashes: hashes.collect::<Result<_>>()? },
        listing_state: ListingState { ancestor_etag_hash: message.ancestor_etag_hash, ..ListingState::default() },
        first_retained_number: dataset.first_retained_number,
        is_superseded_history: message.is_superseded_history,
        has_unknown_fields,
        listing_numbers: dataset.listing_numbers,
        ambiguous_ranges: dataset.ambiguous_ranges,
        tables: tables.collect::<Result<_>>()?,
        views: dataset.views,
        macros: dataset.macros,
        materializations: dataset.materializations,
        stored_partitions: stored_partitions.collect::<Result<_>>()?,
    })
}

impl Catalog {
    pub(super) fn decode_version(&self, location: &ObjectLocation, body: &[u8]) -> Result<DatasetVersion> {
        let (header, record) = body
            .split_first_chunk()
            .ok_or_else(|| CatalogError::CorruptRecord(format!("`{location}` is truncated")))?;
        let format = u32::from_le_bytes(*header);
        let mut version = match format {
            FORMAT_VERSION => decode_current_format(record, &self.root)?,
            1..FORMAT_VERSION => self.decode_legacy_version(format, record)?,
            actual => {
                let object = format!("`{location}`");
                return Err(CatalogError::UnknownFormat { object, actual, expected: FORMAT_VERSION });
            }
        };
        (version.format, version.ancestry.hash) = (format, compute_record_hash(body));
        Ok(self.relocate_version(version))
    }
}

#[cfg(test)]
mod tests {
    use coldq_aws::InMemoryStore;

    use super::*;

    #[derive(Clone, PartialEq, Message)]
    struct LaterTableMessage {
        #[prost(string, tag = 1)]
        url: String,
        #[prost(uint64, tag = 1000)]
        later_field: u64,
    }

    #[derive(Message)]
    struct LaterDatasetMessage {
        #[prost(btree_map = "string, message", tag = 1)]
        tables: BTreeMap<String, LaterTableMessage>,
    }

    async fn store_later_version(later_field: u64, required_features: Vec<String>) -> Result<Catalog> {
        let catalog = Catalog::new(Arc::new(InMemoryStore::new()), &ObjectLocation::new("bucket", ""));
        let tables = [("t".into(), LaterTableMessage { url: "s3://bucket/t".into(), later_field })].into();
        let dataset = LaterDatasetMessage { tables }.encode_to_vec().into();
        let body = encode_message(&VersionMessage { number: 1, required_features, dataset, ..Default::default() })?;
        catalog.store.create_unique_object(&catalog.locate_version(1), vec![body]).await?;
        Ok(catalog)
    }

    #[tokio::test]
    async fn unknown_field_allows_reads_and_prevents_commits() -> Result<()> {
        for later_field in [0, 7] {
            let catalog = store_later_version(later_field, Vec::new()).await?;
            let version = catalog.load_version(None).await?;
            assert!(version.find_table("t").is_some());
            let commit = catalog.update_version(version, async |version| Result::<_>::Ok(Some(version))).await;
            for result in [commit.map(drop), catalog.find_live_files(1).await.map(drop)] {
                assert!(matches!((later_field, result), (0, Ok(())) | (7, Err(CatalogError::UnknownFields(1)))));
            }
        }
        Ok(())
    }

    #[tokio::test]
    async fn only_a_version_with_deletions_requires_their_feature() -> Result<()> {
        let mut version = store_later_version(0, Vec::new()).await?.load_version(None).await?;
        for (has_deletions, expected) in [(false, &[][..]), (true, &[DELETION_FEATURE])] {
            Arc::make_mut(version.find_table_mut("t").unwrap()).settings.has_deletions = has_deletions;
            let body = encode_version(&version, &ObjectLocation::new("bucket", "catalog/"))?;
            let message = VersionMessage::decode(&decompress_bytes(&body[4..])?[..])?;
            assert_eq!(message.required_features, expected);
        }
        Ok(())
    }

    #[tokio::test]
    async fn unknown_required_feature_prevents_reads() -> Result<()> {
        let catalog = store_later_version(7, vec!["later".into()]).await?;
        assert!(matches!(catalog.load_version(None).await, Err(CatalogError::UnknownFeature { .. })));
        Ok(())
    }
}
