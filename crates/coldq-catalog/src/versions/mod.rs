//! Dataset versions: their stored form, their commit, their expiry, and the deletion of files that none names.

mod ancestry;
mod commit;
mod copy_detection;
pub(crate) mod expiration;
pub(crate) mod garbage;
mod latest_version;
mod markers;
mod named_files;
mod numbered_versions;
mod orphaned_parts;
pub(crate) mod private_version;
pub(crate) mod read_log;
mod recovery;
pub(crate) mod reservations;
pub(crate) mod restore;
pub(crate) mod table_message;
pub(crate) mod version;
pub(crate) mod version_format;
mod version_keys;
pub(crate) mod written_paths;

#[cfg(test)]
mod tests;
