//! The keys of version records. Numbers are inverted, so that a listing starts with the newest.
//!
//! | Key | Contents |
//! |---|---|
//! | `versions/0-NUMBER-HASH` | A head: a copy of a recent record, under a key that no other history has |
//! | `versions/0-reserved-...` | A [reservation](super::reservations) |
//! | `versions/NUMBER` | The record. Creating it is the commit |
//! | `latest` | A copy of the latest record, which may be stale |

use coldq_aws::{ObjectLocation, ObjectSummary};

use crate::Catalog;

/// Sorts before every inverted number.
const HEAD_PREFIX: &str = "0-";
const NUMBER_LENGTH: usize = 20;

pub(super) fn get_object_name(object: &ObjectSummary) -> &str {
    object.key.rsplit('/').next().unwrap_or_default()
}

/// Other names are not coldq's.
pub(super) fn parse_padded_number(name: &str) -> Option<u64> {
    name.parse().ok().filter(|_| name.len() == NUMBER_LENGTH)
}

pub(super) fn parse_version_number(object: &ObjectSummary) -> Option<u64> {
    Some(u64::MAX - parse_padded_number(get_object_name(object))?)
}

/// Returns the number and the hash of a head.
pub(super) fn parse_head(object: &ObjectSummary) -> Option<(u64, u128)> {
    let (number, hash) = get_object_name(object).strip_prefix(HEAD_PREFIX)?.split_once('-')?;
    Some((u64::MAX - parse_padded_number(number)?, u128::from_str_radix(hash, 16).ok()?))
}

impl Catalog {
    pub(super) fn locate_versions(&self) -> ObjectLocation {
        self.root.join("versions/")
    }

    pub(super) fn locate_version(&self, number: u64) -> ObjectLocation {
        self.locate_versions().join(&format!("{:020}", u64::MAX - number))
    }

    pub(super) fn locate_head(&self, number: u64, hash: u128) -> ObjectLocation {
        self.locate_versions().join(&format!("{HEAD_PREFIX}{:020}-{hash:032x}", u64::MAX - number))
    }

    pub(super) fn locate_latest_copy(&self) -> ObjectLocation {
        self.root.join("latest")
    }
}
