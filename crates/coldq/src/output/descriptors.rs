//! Finds the inherited file descriptor behind a path such as `/dev/stdout`.
//!
//! Replacing its file would destroy what a shell has redirected there, such as the earlier lines of a log.

use std::fs::File;
use std::io::{self, stderr, stdout};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Returns `None` unless `path` is the file of stdout or stderr, or names a descriptor by its number.
pub fn open_inherited_file(path: &Path) -> io::Result<Option<File>> {
    let Ok(target) = path.metadata() else { return Ok(None) };
    for descriptor in [stdout().as_fd(), stderr().as_fd()] {
        // A duplicate shares the offset, so that later output follows this one.
        let file = File::from(descriptor.try_clone_to_owned()?);
        let metadata = file.metadata()?;
        if (metadata.dev(), metadata.ino()) == (target.dev(), target.ino()) {
            return Ok(Some(file));
        }
    }
    let is_numbered = ["/dev/fd", "/proc/self/fd"].into_iter().any(|directory| path.starts_with(directory));
    is_numbered.then(|| File::options().append(true).open(path)).transpose()
}
