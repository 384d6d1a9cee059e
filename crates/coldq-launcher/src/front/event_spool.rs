//! Keeps on disk the events that have no backup node: one file per event, with a version byte, postcard and a CRC-32.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use coldq_profile::{TEMPORARY_EXTENSION, write_file_atomically};

use crate::invocation::{Invocation, RequestId};

/// Version 1 had no checksum.
const FORMAT_VERSION: u8 = 2;

pub(super) struct EventSpool {
    directory: PathBuf,
}

impl EventSpool {
    /// Also returns the result of reading each event that the directory holds.
    pub fn open(directory: &Path) -> anyhow::Result<(Self, Vec<anyhow::Result<Invocation>>)> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create `{}`", directory.display()))?;
        let mut invocations = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION) {
                fs::remove_file(path)?;
            } else {
                invocations.push(read_event(&path).with_context(|| format!("cannot read `{}`", path.display())));
            }
        }
        Ok((Self { directory: directory.to_owned() }, invocations))
    }

    /// Returns once the event survives a power loss.
    pub async fn write_event(&self, invocation: &Invocation) -> anyhow::Result<()> {
        let mut contents = postcard::to_extend(invocation, vec![FORMAT_VERSION])?;
        contents.extend(crc32fast::hash(&contents).to_le_bytes());
        let path = self.get_path(invocation.request_id);
        let write = tokio::task::spawn_blocking(move || write_file_atomically(&path, &contents));
        write.await?.with_context(|| format!("cannot write to `{}`", self.directory.display()))
    }

    /// A failure only causes a duplicate execution after the next restart.
    pub async fn remove_event(&self, request_id: RequestId) {
        if let Err(error) = tokio::fs::remove_file(self.get_path(request_id)).await {
            tracing::warn!(%request_id, %error, "cannot remove the spooled event");
        }
    }

    fn get_path(&self, request_id: RequestId) -> PathBuf {
        self.directory.join(request_id.to_string())
    }
}

fn read_event(path: &Path) -> anyhow::Result<Invocation> {
    let contents = fs::read(path)?;
    let (&version, encoded_event) = contents.split_first().context("the file is empty")?;
    ensure!((1..=FORMAT_VERSION).contains(&version), "format version is {version}, expected 1 to {FORMAT_VERSION}");
    let (invocation, checksum) = postcard::take_from_bytes(encoded_event)?;
    let expected_checksum = crc32fast::hash(&contents[..contents.len() - checksum.len()]).to_le_bytes();
    ensure!(checksum == if version == 1 { &[][..] } else { &expected_checksum }, "the file fails its checksum");
    Ok(invocation)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InvocationType;

    #[tokio::test]
    async fn event_is_read_from_both_format_versions_and_not_from_a_damaged_file() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let invocation = Invocation {
            request_id: RequestId(1),
            function_index: 2,
            invocation_type: InvocationType::Event,
            is_invoked_by_worker: false,
            fault_seed: 3,
            payload: "{}".into(),
        };
        let (spool, _) = EventSpool::open(directory.path())?;
        spool.write_event(&invocation).await?;
        let path = spool.get_path(invocation.request_id);
        let mut contents = fs::read(&path)?;
        assert_eq!(read_event(&path)?.payload, "{}");

        let checksum_offset = contents.len() - 4;
        fs::write(&path, [&[1], &contents[1..checksum_offset]].concat())?;
        assert_eq!(read_event(&path)?.payload, "{}");

        contents[checksum_offset - 1] ^= 1;
        fs::write(&path, contents)?;
        assert!(read_event(&path).is_err());
        Ok(())
    }
}
