//! `gc --version-retention`: expires dataset versions, and deletes their files once nothing reads them.
//!
//! A catalog is read by the queries and the backups of several installations, and `COLDQ_URL` may name any of them. So
//! all that are known to use the catalog are consulted. The backup of any URL that encloses it copies it too.

use std::time::Duration;

use coldq_aws::{ObjectLocation, ObjectSummary};
use coldq_catalog::CatalogError;
use coldq_protocol::{Deployment, QueryRecord};
use coldq_runtime::{Platform, QueryClient};

use crate::{Connection, Result};

#[derive(Default)]
pub struct ExpiryReport {
    /// The versions whose files were deleted.
    pub version_count: u64,
    pub deleted_files: Vec<ObjectSummary>,
    /// Set if a running backup has deferred the deletion.
    pub backup_lease: Option<ObjectLocation>,
    /// Set if the denied listing of the leases at this enclosing URL has deferred some of the deletion.
    pub denied_url: Option<ObjectLocation>,
}

/// Returns the directories above `url`, up to its bucket.
fn list_enclosing_urls(url: &ObjectLocation) -> Vec<ObjectLocation> {
    let key = url.key.trim_end_matches('/');
    let lengths = (!key.is_empty()).then_some(0).into_iter().chain(key.match_indices('/').map(|(index, _)| index + 1));
    lengths.map(|length| ObjectLocation::new(&url.bucket, &key[..length])).collect()
}

impl Connection {
    /// Returns the first version of this catalog that a running query of the installation at `url` reads.
    async fn find_first_pinned_number(&self, url: &ObjectLocation) -> Result<Option<u64>> {
        let catalog_url = self.get_catalog_url();
        let find_pinned_number = |record: &QueryRecord| match url == catalog_url {
            true => record.dataset_version,
            false => record.context.attached_versions.get(&catalog_url.to_string()).copied(),
        };
        let deployment = Deployment { root: url.clone(), ..self.deployment.clone() };
        let records = QueryClient::new(Platform::new(&self.cloud), deployment).list_running_records().await?;
        Ok(records.iter().filter_map(find_pinned_number).min())
    }

    /// Expires the dataset versions that were superseded more than `retention` ago, and deletes the written files that only
    /// they name. During a backup, and from the first version that a running query reads, that is left to a later call.
    pub async fn expire_versions(&self, retention: Duration) -> Result<ExpiryReport> {
        let (catalog, clock) = (self.get_catalog(), &self.cloud.store_clock);
        let mut numbers = catalog.expire_versions(retention, clock).await?;
        if numbers.is_empty() {
            return Ok(ExpiryReport::default());
        }
        let mut urls = catalog.list_installations(numbers.start).await?;
        urls.extend([self.deployment.root.join(""), self.get_catalog_url().clone()]);
        let mut denied_url = None;
        for url in list_enclosing_urls(self.get_catalog_url()).iter().filter(|url| !urls.contains(url)) {
            match self.open_catalog(url).find_backup_lease(clock).await {
                // The credentials may be limited to the catalog's own prefix.
                Err(CatalogError::Store(error)) if error.get_code() == "AccessDenied" => denied_url = Some(url.clone()),
                Ok(None) => {}
                lease => return Ok(ExpiryReport { backup_lease: lease?, ..ExpiryReport::default() }),
            }
        }
        if denied_url.is_some() {
            let first_leased_number = catalog.find_first_leased_number(clock).await?;
            denied_url.take_if(|_| first_leased_number >= numbers.end);
            numbers.end = numbers.end.min(first_leased_number);
        }
        for url in &urls {
            match self.open_catalog(url).find_backup_lease(clock).await {
                // The installation's bucket is deleted.
                Err(CatalogError::Store(error)) if error.get_code() == "NoSuchBucket" => continue,
                Ok(None) => {}
                lease => return Ok(ExpiryReport { backup_lease: lease?, ..ExpiryReport::default() }),
            }
            numbers.end = self.find_first_pinned_number(url).await?.into_iter().fold(numbers.end, u64::min);
        }
        let version_count = numbers.end.saturating_sub(numbers.start);
        Ok(ExpiryReport {
            version_count,
            deleted_files: catalog.delete_expired_files(numbers).await?,
            backup_lease: None,
            denied_url,
        })
    }
}
