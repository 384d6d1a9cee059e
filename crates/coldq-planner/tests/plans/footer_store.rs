//! A read-only store of Parquet footers. Each file has zeros before its footer, which take no memory.

use std::collections::BTreeMap;

use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{CloudError, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode, StorageClass};

/// All column chunks start at one offset, and end before this one.
const FOOTER_OFFSET: u64 = 4_000_000;

/// The footers, by key.
#[derive(Debug)]
pub struct FooterStore(pub BTreeMap<String, Vec<u8>>);

#[async_trait]
impl ObjectStore for FooterStore {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        let (footer, range) = (&self.0[&location.key], options.range.expect("indexing reads ranges"));
        let object_size = FOOTER_OFFSET + footer.len() as u64;
        let mut body = vec![0; range.end.min(FOOTER_OFFSET).saturating_sub(range.start) as usize];
        let [start, end] =
            [range.start, range.end].map(|offset| offset.clamp(FOOTER_OFFSET, object_size) - FOOTER_OFFSET);
        body.extend(&footer[start as usize..end as usize]);
        Ok(GetOutput {
            body: body.into(),
            etag: format!("\"{:032x}\"", footer.len()),
            object_size,
            storage_class: StorageClass::Standard,
        })
    }

    async fn put_object(&self, _: &ObjectLocation, _: Vec<Bytes>, _: PutMode) -> Result<String, CloudError> {
        unreachable!("planning writes no object")
    }

    async fn list_page(&self, _: &ObjectLocation, _: Option<&str>, _: usize) -> Result<ListPage, CloudError> {
        unreachable!("planning lists no object")
    }

    async fn delete_objects(&self, _: &str, _: &[String]) -> Result<(), CloudError> {
        unreachable!("planning deletes no object")
    }
}
