//! Completes a group's directory rows after a start.
//!
//! A restore can return this group to an earlier time than the others, whose keys its rows then fail to name. No replica
//! can tell a restore from a restart. So its listings visit all groups, until it has compared the rows with their keys.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use super::client::IndexClient;
use super::protocol::{DirectoryPage, Query};
use super::replica::Replica;
use super::rows::{OBJECT_TAG, ReadRows, RowResult};
use crate::error::StoreResult;
use crate::object::{get_directory, list_ancestor_directories};
use crate::topology::{GroupIndex, Topology};

const KEYS_PER_PAGE: usize = 2000;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the directories of `owner` that are above the directory of one of a page of keys, from the row `start` on.
pub fn list_enclosing_directories(
    rows: &impl ReadRows,
    topology: &Topology,
    owner: GroupIndex,
    start: &[u8],
) -> RowResult<DirectoryPage> {
    let (mut directories, mut key_count) = (BTreeSet::new(), 0);
    let next_start = rows.scan_rows(OBJECT_TAG, start, |row_key, _| {
        key_count += 1;
        if key_count > KEYS_PER_PAGE {
            return Ok(ControlFlow::Break(row_key.to_vec()));
        }
        let name = String::from_utf8_lossy(&row_key[OBJECT_TAG.len()..]);
        let (bucket, key) = name.split_once('\0').unwrap_or_default();
        let ancestors = list_ancestor_directories(get_directory(key));
        let own_ancestors = ancestors.filter(|directory| topology.find_group(bucket, directory) == owner);
        directories.extend(own_ancestors.map(|directory| (bucket.to_owned(), directory.to_owned())));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(DirectoryPage { directories, next_start })
}

impl Replica {
    pub async fn complete_directory_rows(&self) -> Infallible {
        let index = IndexClient::new(self.topology.clone(), Duration::ZERO);
        for group in (0..self.topology.get_group_count()).filter(|&group| group != self.group) {
            while let Err(error) = self.register_nested_keys(&index, group).await {
                tracing::info!("the keys of index group {group} are not all registered yet: {error}");
                sleep(RETRY_INTERVAL).await;
            }
        }
        drop(index);
        self.has_complete_directory_rows.store(true, Ordering::SeqCst);
        std::future::pending().await
    }

    async fn register_nested_keys(&self, index: &IndexClient, group: GroupIndex) -> StoreResult<()> {
        let mut next_start = Some(Vec::new());
        while let Some(start) = next_start {
            let query = Query::ListEnclosingDirectories { owner: self.group, start };
            let page: DirectoryPage = index.run_query(group, None, query).await?;
            for (bucket, directory) in &page.directories {
                index.add_nested_group(bucket, directory, group).await?;
            }
            next_start = page.next_start;
        }
        Ok(())
    }
}
