//! Node directories of format version 1 open whole.
//!
//! `tests/data/format-1.tar.gz` holds the directories of three index nodes and three store nodes that commit ee8a928
//! wrote, and that were then killed. The objects under `checkpointed/` are in the database files, and those under
//! `logged/` only in the Raft logs. The key of an object ends with its size, and byte `i` of its body is `i % 251`.

use std::process::Command;

use anyhow::Result;
use coldq_aws::{GetOptions, ObjectStore};

use crate::support::samples::*;
use crate::support::*;

async fn verify_stored_objects(cluster: &Cluster) -> Result<()> {
    let client = cluster.create_client(1);
    for prefix in ["checkpointed", "logged"] {
        for size in [0, 1000, 100_000, 4_300_000] {
            let location = locate_key(format!("{prefix}/{size}/{size}"));
            let body = client.get_object(&location, GetOptions::default()).await?.body;
            assert!(body.into_iter().eq((0..size).map(|index| (index % 251) as u8)), "{location}");
        }
        assert_eq!(client.list_objects(&locate_key(format!("{prefix}/"))).await?.len(), 4);
    }
    Ok(())
}

#[tokio::test]
async fn directories_of_format_version_1_keep_their_objects_and_accept_new_ones() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let archive_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive_path]).current_dir(&directory).status()?.success());

    let mut cluster = Cluster::start_in_directory(directory, ClusterOptions::default()).await?;

    verify_stored_objects(&cluster).await?;
    assert!(cluster.list_nodes().into_iter().all(|node| !cluster.read_log(node).contains("rebuilt")));
    write_samples(&cluster, 0, "new").await?;
    for node in cluster.list_nodes() {
        cluster.kill_node(node)?;
        cluster.start_node(node)?;
    }
    cluster.wait_until_healthy().await?;
    cluster.destroy_node(Node::Store(0))?;
    verify_stored_objects(&cluster).await?;
    verify_samples(&cluster, 1, "new").await
}
