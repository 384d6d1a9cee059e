//! Object listings, merged from the index groups that hold keys under the prefix.

use futures::future::try_join_all;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::routing::{Access, Route};
use super::s3_format::{convert_etag, convert_time};
use super::{Gateway, RequestContext};
use crate::error::StoreResult;
use crate::index::protocol::{ListPage, ListQuery, Query};
use crate::object::get_directory;

pub const MAX_PAGE_SIZE: usize = 1000;
const URL_ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'*').remove(b'/');

/// Writes names as the request's `encoding-type` demands.
struct NameEncoder {
    is_url_encoded: bool,
}

impl NameEncoder {
    fn new(encoding_type: Option<&EncodingType>) -> Self {
        Self { is_url_encoded: encoding_type.is_some_and(|encoding| encoding.as_str() == EncodingType::URL) }
    }

    fn encode_name(&self, name: Option<String>) -> Option<String> {
        name.map(|name| if self.is_url_encoded { utf8_percent_encode(&name, URL_ESCAPED).to_string() } else { name })
    }

    fn convert_page(&self, page: ListPage) -> (Option<ObjectList>, Option<CommonPrefixList>) {
        let (mut objects, mut common_prefixes) = (Vec::new(), Vec::new());
        for (name, summary) in page.entries {
            let name = self.encode_name(Some(name));
            match summary {
                Some(summary) => objects.push(Object {
                    key: name,
                    size: Some(summary.size as i64),
                    e_tag: convert_etag(summary.etag),
                    last_modified: convert_time(summary.modified_time_ms),
                    storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                    ..Default::default()
                }),
                None => common_prefixes.push(CommonPrefix { prefix: name }),
            }
        }
        (Some(objects), Some(common_prefixes))
    }
}

impl Gateway {
    async fn read_page(&self, query: ListQuery) -> StoreResult<ListPage> {
        let Route { group, charge } =
            self.route_request(&query.bucket, get_directory(&query.prefix), Access::Read).await?;
        let list_group =
            |group, charge| self.index.run_query::<ListPage>(group, charge, Query::ListObjects(query.clone()));
        let mut page = list_group(group, charge).await?;
        let nested_groups = page.nested_groups & !(1 << group);
        let groups = (0..self.index.topology.get_group_count()).filter(|group| nested_groups & 1 << group != 0);
        for nested_page in try_join_all(groups.map(|group| list_group(group, None))).await? {
            page.entries.extend(nested_page.entries);
            page.is_truncated |= nested_page.is_truncated;
        }
        page.entries.sort_by(|left, right| left.0.cmp(&right.0));
        page.entries.dedup_by(|left, right| left.0 == right.0);
        page.is_truncated = query.max_count > 0 && (page.is_truncated || page.entries.len() > query.max_count);
        page.entries.truncate(query.max_count);
        Ok(page)
    }

    pub(super) async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
        _: RequestContext,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        let max_count = parse_page_size(input.max_keys)?;
        let start_after = match &input.continuation_token {
            Some(token) => hex::decode(token)
                .ok()
                .and_then(|bytes| String::from_utf8(bytes).ok())
                .ok_or_else(|| s3_error!(InvalidArgument, "the continuation token is not valid"))?,
            None => input.start_after.clone().unwrap_or_default(),
        };
        let (prefix, delimiter) = (input.prefix.unwrap_or_default(), input.delimiter.clone().unwrap_or_default());
        let query =
            ListQuery { bucket: input.bucket.clone(), prefix: prefix.clone(), delimiter, start_after, max_count };
        let page = self.read_page(query).await?;
        let (key_count, next_marker) = (page.entries.len(), get_next_marker(&page));
        let encoder = NameEncoder::new(input.encoding_type.as_ref());
        let (contents, common_prefixes) = encoder.convert_page(page);
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: encoder.encode_name(Some(prefix)),
            delimiter: encoder.encode_name(input.delimiter),
            start_after: encoder.encode_name(input.start_after),
            max_keys: Some(max_count as i32),
            key_count: Some(key_count as i32),
            is_truncated: Some(next_marker.is_some()),
            continuation_token: input.continuation_token,
            next_continuation_token: next_marker.map(hex::encode),
            encoding_type: input.encoding_type,
            contents,
            common_prefixes,
            ..Default::default()
        }))
    }

    pub(super) async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<ListObjectsOutput>> {
        let input = request.input;
        let query = ListQuery {
            bucket: input.bucket,
            prefix: input.prefix.unwrap_or_default(),
            delimiter: input.delimiter.clone().unwrap_or_default(),
            start_after: input.marker.unwrap_or_default(),
            max_count: parse_page_size(input.max_keys)?,
        };
        let page = self.read_page(query.clone()).await?;
        let next_marker = get_next_marker(&page);
        let encoder = NameEncoder::new(input.encoding_type.as_ref());
        let (contents, common_prefixes) = encoder.convert_page(page);
        Ok(S3Response::new(ListObjectsOutput {
            name: Some(query.bucket),
            prefix: encoder.encode_name(Some(query.prefix)),
            delimiter: encoder.encode_name(input.delimiter),
            marker: encoder.encode_name(Some(query.start_after)),
            max_keys: Some(query.max_count as i32),
            is_truncated: Some(next_marker.is_some()),
            next_marker: encoder.encode_name(next_marker),
            encoding_type: input.encoding_type,
            contents,
            common_prefixes,
            ..Default::default()
        }))
    }
}

fn get_next_marker(page: &ListPage) -> Option<String> {
    page.entries.last().filter(|_| page.is_truncated).map(|(name, _)| name.clone())
}

pub fn parse_page_size(requested_size: Option<i32>) -> S3Result<usize> {
    let size = requested_size.map_or(Ok(MAX_PAGE_SIZE), usize::try_from);
    Ok(size.map_err(|_| s3_error!(InvalidArgument, "the page size is negative"))?.min(MAX_PAGE_SIZE))
}
