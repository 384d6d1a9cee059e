//! A set of objects of all kinds, and operations on the nodes' files.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use coldq_aws::{ObjectLocation, ObjectStore};

use super::{Cluster, list_files, locate_key, verify_object, write_object};

/// Empty, inline, one block and three blocks.
const SIZES: [usize; 4] = [0, 1000, 100_000, 9 << 20];
const DIRECTORY_COUNT: usize = 4;
pub const BLOCK_COUNT: usize = 4 * DIRECTORY_COUNT;

pub fn list_samples(prefix: &str) -> Vec<(ObjectLocation, usize)> {
    let list_directory = |index| SIZES.map(|size| (locate_key(format!("{prefix}/{index}/{size}")), size));
    (0..DIRECTORY_COUNT).flat_map(list_directory).collect()
}

pub async fn write_samples(cluster: &Cluster, store_index: usize, prefix: &str) -> Result<()> {
    let client = cluster.create_client(store_index);
    for (location, size) in list_samples(prefix) {
        write_object(&client, &location, size).await?;
    }
    Ok(())
}

pub async fn verify_samples(cluster: &Cluster, store_index: usize, prefix: &str) -> Result<()> {
    let (client, samples) = (cluster.create_client(store_index), list_samples(prefix));
    for (location, size) in &samples {
        verify_object(&client, location, *size).await?;
    }
    assert_eq!(client.list_objects(&locate_key(format!("{prefix}/"))).await?.len(), samples.len());
    Ok(())
}

pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for path in list_files(source) {
        let target_path = target.join(path.strip_prefix(source)?);
        fs::create_dir_all(target_path.with_file_name(""))?;
        fs::copy(path, target_path)?;
    }
    Ok(())
}

pub fn flip_bit(path: &Path, offset: usize) -> Result<()> {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset as u64)?;
    Ok(file.write_all_at(&[byte[0] ^ 1], offset as u64)?)
}
