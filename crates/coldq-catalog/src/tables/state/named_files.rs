//! Matches the values of `--retire` or `--accept` against keys.

use std::collections::HashSet;

use coldq_aws::ObjectLocation;

use crate::{CatalogError, Result, locate_file};

/// How a name matches a key. A greater one is more specific.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum NameMatch {
    Directory { length: usize },
    Key,
}

pub(super) struct NamedFiles {
    keys: HashSet<String>,
    directories: Vec<String>,
}

impl NamedFiles {
    /// Fails if one of `names` matches none of `keys`.
    pub fn new<'a>(
        url: &ObjectLocation,
        names: &[String],
        keys: impl Iterator<Item = &'a str> + Clone,
    ) -> Result<Self> {
        let mut named = Self { keys: HashSet::new(), directories: Vec::new() };
        for name in names {
            let (ObjectLocation { bucket, key }, is_directory) = (locate_file(&url.bucket, name), name.ends_with('/'));
            let is_match = |other: &str| other == key || is_directory && other.starts_with(&key);
            if bucket != url.bucket || !keys.clone().any(is_match) {
                return Err(CatalogError::NamedFileNotListed { name: name.clone(), url: url.clone() });
            } else if is_directory {
                named.directories.push(key);
            } else {
                named.keys.insert(key);
            }
        }
        Ok(named)
    }

    /// Returns the most specific match.
    pub fn find_match(&self, key: &str) -> Option<NameMatch> {
        if self.keys.contains(key) {
            return Some(NameMatch::Key);
        }
        let directories = self.directories.iter().filter(|directory| key.starts_with(*directory));
        directories.map(|directory| NameMatch::Directory { length: directory.len() }).max()
    }
}
