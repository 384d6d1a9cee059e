//! Verifies the size and the checksums that a `CompleteMultipartUpload` declares for the whole object.
//!
//! The index stores no checksums, so a declared one costs a read of all parts.

use std::collections::HashMap;
use std::pin::pin;

use futures::TryStreamExt;
use http::HeaderMap;
use s3s::{S3Result, s3_error};
use tokio::time::Instant;

use super::Gateway;
use super::bandwidth::Pacer;
use super::checksums::{ChecksumHasher, create_checksum_hashers, create_mismatch_error};
use super::download::Download;
use crate::error::{StoreError, StoreResult};
use crate::index::protocol::{ObjectSlice, Query, UploadId};
use crate::object::{ObjectName, ObjectSummary};
use crate::topology::GroupIndex;

#[derive(Clone, Copy)]
pub struct CompletedUpload<'a> {
    pub group: GroupIndex,
    pub name: &'a ObjectName,
    pub upload_id: UploadId,
    /// The number and the digest of each part. The digests tie what is verified here to what is committed.
    pub parts: &'a [(u16, [u8; 16])],
}

impl Gateway {
    pub(super) async fn verify_completed_upload(
        &self,
        upload: CompletedUpload<'_>,
        expected_size: Option<i64>,
        headers: &HeaderMap,
    ) -> S3Result<()> {
        let hashers = create_checksum_hashers(headers)?;
        if let Some(expected_size) = expected_size {
            let size = self.fetch_upload_size(upload).await?;
            if u64::try_from(expected_size) != Ok(size) {
                let message = format!("x-amz-mp-object-size is {expected_size}, but the parts have {size} bytes");
                return Err(s3_error!(InvalidRequest, "{message}"));
            }
        }
        for hasher in hashers {
            let name = hasher.header_name.clone();
            let (full_value, composite_value) = self.compute_upload_checksums(upload, hasher).await?;
            let counted_value = format!("{composite_value}-{}", upload.parts.len());
            // The type is chosen when the upload is created, and need not be repeated.
            let values = [("FULL_OBJECT", full_value), ("COMPOSITE", composite_value), ("COMPOSITE", counted_value)];
            let is_declared = |(checksum_type, value): &(&str, String)| {
                headers.get("x-amz-checksum-type").is_none_or(|declared_type| declared_type == checksum_type)
                    && headers.get(&name).is_some_and(|declared_value| declared_value == value)
            };
            if !values.iter().any(is_declared) {
                return Err(create_mismatch_error(&name));
            }
        }
        Ok(())
    }

    async fn fetch_upload_size(&self, upload: CompletedUpload<'_>) -> StoreResult<u64> {
        let query = Query::ListParts { name: upload.name.clone(), upload_id: upload.upload_id };
        let summaries: Vec<(u16, ObjectSummary)> = self.index.run_query(upload.group, None, query).await?;
        let sizes: HashMap<_, _> =
            summaries.into_iter().map(|(number, summary)| ((number, summary.etag.digest), summary.size)).collect();
        upload.parts.iter().map(|part| sizes.get(part).ok_or(StoreError::InvalidPart(part.0))).sum()
    }

    /// Returns the checksum of all bytes, and the checksum of the parts' checksums.
    async fn compute_upload_checksums(
        &self,
        upload: CompletedUpload<'_>,
        mut full_hasher: ChecksumHasher,
    ) -> S3Result<(String, String)> {
        let mut composite_hasher = ChecksumHasher::new(&full_hasher.header_name)?;
        for &(part_number, digest) in upload.parts {
            let query = Query::GetPart { name: upload.name.clone(), upload_id: upload.upload_id, part_number, digest };
            let slice: ObjectSlice = self.index.run_query(upload.group, None, query).await?;
            let mut pieces =
                pin!(Download::new(self, slice, Pacer::create_unlimited(Instant::now())).into_stream(None));
            let mut part_hasher = ChecksumHasher::new(&full_hasher.header_name)?;
            while let Some(piece) = pieces.try_next().await? {
                full_hasher.add_bytes(&piece);
                part_hasher.add_bytes(&piece);
            }
            composite_hasher.add_bytes(&part_hasher.compute_digest());
        }
        Ok((full_hasher.encode_digest(), composite_hasher.encode_digest()))
    }
}
