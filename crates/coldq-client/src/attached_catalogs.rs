//! The catalogs that a connection uses besides the one at `COLDQ_URL`.
//!
//! Invariants: a statement reads one version of each catalog, and changes at most one catalog. A catalog's versions
//! name only its own written files, and no catalog is inside a directory that another, or the installation, deletes from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldq_aws::ObjectLocation;
use coldq_catalog::{CatalogError, DatasetVersion, PartitionRange, ReadSet};
use coldq_sql::{MaterializedView, MergedCatalogs, PartitionSource, quote_name};
use futures::future::try_join_all;
use itertools::Itertools;

use crate::{ClientError, Connection, Result};

/// Those under `catalog/`. They identify a catalog that is not attached.
const CATALOG_DIRECTORY_NAMES: [&str; 4] = ["data", "manifests", "retained", "versions"];

#[derive(Debug, Clone)]
pub(crate) struct AttachedCatalog {
    /// It ends with `/`, unless its key is empty.
    pub url: ObjectLocation,
    pub is_read_only: bool,
    /// The version that queries read instead of the latest.
    pub dataset_version: Option<u64>,
}

/// By name in ASCII lowercase.
pub(crate) type AttachedCatalogs = Arc<BTreeMap<String, AttachedCatalog>>;

/// The versions that one statement reads.
pub(crate) struct PinnedVersions {
    pub shared: DatasetVersion,
    pub attached: BTreeMap<String, DatasetVersion>,
}

impl PinnedVersions {
    pub fn merge_catalogs(&self) -> MergedCatalogs {
        MergedCatalogs::new(&self.shared, &self.attached)
    }
}

fn is_inside(location: &ObjectLocation, directory: &ObjectLocation) -> bool {
    location.bucket == directory.bucket && location.key.starts_with(&directory.key)
}

impl Connection {
    /// Returns a connection whose only catalog is the one at `url`. Its queries still belong to the installation.
    pub fn select_catalog(&self, url: &str) -> Result<Self> {
        Ok(self.with_only_catalog(self.parse_catalog_url(url)?))
    }

    pub(crate) fn with_only_catalog(&self, catalog_url: ObjectLocation) -> Self {
        Self { catalog_url, attached_catalogs: Default::default(), written_catalog_name: None, ..self.clone() }
    }

    /// Returns the catalog that the current statement may change.
    pub(crate) fn get_catalog_url(&self) -> &ObjectLocation {
        self.written_catalog_name.as_ref().map_or(&self.catalog_url, |name| &self.attached_catalogs[name].url)
    }

    /// Returns the URL by which query records name the catalog `url`, or `None` for the installation's own.
    pub(crate) fn format_recorded_url(&self, url: &ObjectLocation) -> Option<String> {
        (*url != self.deployment.root.join("")).then(|| url.to_string())
    }

    /// Returns a query whose planning checks the view `name` of the catalog that the current statement may change.
    pub(crate) fn format_description(&self, name: &str) -> String {
        let parts = self.written_catalog_name.iter().map(String::as_str).chain([name]);
        format!("DESCRIBE {}", parts.map(quote_name).join("."))
    }

    pub(crate) fn list_catalog_roots(&self) -> Vec<ObjectLocation> {
        let urls = self.attached_catalogs.values().map(|catalog| &catalog.url).chain([&self.catalog_url]);
        urls.map(|url| self.open_catalog(url).get_root().clone()).collect()
    }

    /// Fails unless the catalog at `text` shares no object with this connection's catalogs or with the installation.
    pub(crate) fn parse_catalog_url(&self, text: &str) -> Result<ObjectLocation> {
        let refuse = |cause: String| Err(ClientError::Planning(format!("cannot use `{text}` as a catalog: {cause}")));
        let url = match text.parse::<ObjectLocation>() {
            Ok(url) => url.join(""),
            Err(cause) => return refuse(cause),
        };
        if url.key.split_terminator('/').any(|segment| ["", ".", ".."].contains(&segment) || segment.contains('*')) {
            return refuse("its path has a doubled slash, `.`, `..` or `*`".into());
        } else if url
            .key
            .split('/')
            .tuple_windows()
            .any(|(parent, name)| parent == "catalog" && CATALOG_DIRECTORY_NAMES.contains(&name))
        {
            return refuse("its path overlaps a directory of another catalog".into());
        } else if url == self.catalog_url {
            return refuse("it is COLDQ_URL, whose catalog has the name `memory`".into());
        } else if let Some((name, _)) = self.attached_catalogs.iter().find(|(_, catalog)| catalog.url == url) {
            return refuse(format!("it is attached already as `{name}`"));
        } else if url.bucket.starts_with(&self.deployment.format_scratch_bucket_prefix()) {
            return refuse("objects in a scratch bucket expire".into());
        }
        let (deployment, root) = (&self.deployment, self.open_catalog(&url).get_root().clone());
        let directories =
            [deployment.locate_record_prefix(), deployment.locate_outcome_prefix(), deployment.locate_result_prefix()];
        let mut directories = self.list_catalog_roots().into_iter().chain(directories);
        match directories.find(|directory| is_inside(&root, directory) || is_inside(directory, &root)) {
            Some(directory) => refuse(format!("its directory `{root}` overlaps `{directory}`, which coldq manages")),
            None => Ok(url),
        }
    }

    /// `shared_number` selects the version of the shared catalog. `written_version` replaces that of the catalog that
    /// the statement may change.
    pub(crate) async fn pin_versions(
        &self,
        shared_number: Option<u64>,
        written_version: Option<&DatasetVersion>,
    ) -> Result<PinnedVersions> {
        let load_version = |url, number| async move {
            match written_version.filter(|_| url == self.get_catalog_url()) {
                Some(version) => Ok(version.clone()),
                None => self.open_catalog(url).load_version(number).await,
            }
        };
        let mut loads = Vec::new();
        for (name, catalog) in self.attached_catalogs.iter() {
            loads.push(async move {
                match load_version(&catalog.url, catalog.dataset_version).await {
                    Ok(version) => Ok((name.clone(), version)),
                    // Its message has the object's URL.
                    Err(error @ CatalogError::Store(_)) => Err(error.into()),
                    Err(error) => Err(ClientError::Planning(format!("in catalog `{name}`: {error}"))),
                }
            });
        }
        let load_shared = async { Result::Ok(load_version(&self.catalog_url, shared_number).await?) };
        let (shared, attached) = futures::try_join!(load_shared, try_join_all(loads))?;
        Ok(PinnedVersions { shared, attached: attached.into_iter().collect() })
    }

    fn list_catalog_versions<'v>(
        &'v self,
        versions: &'v PinnedVersions,
    ) -> Vec<(Option<&'v str>, &'v ObjectLocation, &'v DatasetVersion)> {
        let attached = versions.attached.iter();
        let attached = attached.map(|(name, version)| (Some(&**name), &self.attached_catalogs[name].url, version));
        attached.chain([(None, &self.catalog_url, &versions.shared)]).collect()
    }

    /// Returns the number of each version by its [`Self::format_recorded_url`].
    pub(crate) fn list_version_numbers(&self, versions: &PinnedVersions) -> BTreeMap<Option<String>, u64> {
        let catalogs = self.list_catalog_versions(versions).into_iter();
        catalogs.map(|(_, url, version)| (self.format_recorded_url(url), version.number)).collect()
    }

    /// Returns the statements that give a later session the same attached versions.
    pub(crate) fn format_attach_statements(&self, versions: &PinnedVersions) -> Vec<String> {
        let format_statement = |(name, version): (&String, &DatasetVersion)| {
            let url = self.attached_catalogs[name].url.to_string().replace('\'', "''");
            format!("ATTACH '{url}' AS {} (DATASET_VERSION {})", quote_name(name), version.number)
        };
        versions.attached.iter().map(format_statement).collect()
    }

    /// Opens what `reads` has of each catalog, and updates those tables in `merged`. Returns the materialized views, and
    /// the reads of each catalog by its URL. `step` is that of [`Self::open_materialized_views`].
    pub(crate) async fn open_catalogs(
        &self,
        versions: &PinnedVersions,
        merged: &mut MergedCatalogs,
        reads: &ReadSet,
        step: Option<&(String, PartitionRange)>,
    ) -> Result<(BTreeMap<String, MaterializedView>, BTreeMap<ObjectLocation, ReadSet>)> {
        merged.check_materialized_views(&reads.relation_names);
        let (mut openings, mut reads_by_url) = (Vec::new(), BTreeMap::new());
        let mut views = MaterializedView::select_views(&merged.version, &reads.relation_names);
        let is_readable = |key: &&String| !merged.names.errors.contains_key(*key);
        let readable_keys: BTreeSet<_> = reads.relation_names.iter().filter(is_readable).cloned().collect();
        for (catalog_name, url, version) in self.list_catalog_versions(versions) {
            let (connection, mut version) = (self.with_only_catalog(url.clone()), version.clone());
            let mut relation_names = merged.names.select_names(&reads.relation_names, catalog_name);
            // A view has looked up each name in its own catalog first.
            if relation_names.iter().any(|name| version.views.contains_key(name)) {
                relation_names.extend(reads.relation_names.iter().cloned());
            }
            let catalog_reads = ReadSet { relation_names, ..reads.clone() };
            reads_by_url.insert(url.clone(), catalog_reads.clone());
            connection.record_reads(catalog_reads);
            let names = merged.names.select_names(&readable_keys, catalog_name);
            openings.push(async move {
                connection.open_catalog_tables(&mut version, &names).await?;
                let views = connection.open_materialized_views(&version, &names, step).await?;
                Result::Ok((catalog_name, version, views))
            });
        }
        for (catalog_name, version, own_views) in try_join_all(openings).await? {
            let format_key = |name: String| catalog_name.into_iter().chain([name.as_str()]).join(".");
            merged.version.tables.extend(version.tables.into_iter().map(|(name, table)| (format_key(name), table)));
            for (name, own_view) in own_views {
                let view = views.get_mut(&format_key(name)).expect("the merged version has each view");
                if !matches!(view.source, PartitionSource::Error(_)) {
                    (view.source, view.reads_uuids) = (own_view.source, own_view.reads_uuids);
                }
            }
        }
        Ok((views, reads_by_url))
    }
}
