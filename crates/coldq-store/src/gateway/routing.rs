//! Finds the index group of a key, and keeps the directory rows that let a listing find nested keys.
//!
//! Invariant: before a key is written to a group, every directory above the key's own either is in that group or
//! names it in its mask. A listing therefore needs only the group of its prefix and the groups in that one mask.

use std::sync::Arc;

use coldq_profile::RateLimitScope;
use futures::future::try_join_all;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

use super::Gateway;
use crate::error::{StoreError, StoreResult};
use crate::index::deadline::Deadline;
use crate::index::protocol::{Charge, Command, Query, WriteOutcome};
use crate::object::{ObjectName, list_ancestor_directories};
use crate::topology::GroupIndex;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

pub struct Route {
    pub group: GroupIndex,
    /// To be sent with the request's first call to `group`.
    pub charge: Option<Charge>,
}

impl Gateway {
    pub(super) async fn route_request(&self, bucket: &str, directory: &str, access: Access) -> StoreResult<Route> {
        let topology = &self.index.topology;
        let group = topology.find_group(bucket, directory);
        let Some(scope) = self.rate_limit_scope else { return Ok(Route { group, charge: None }) };
        let limited_directory = if scope == RateLimitScope::Prefix { directory } else { "" };
        let scope_hash = xxh3_64_with_seed(limited_directory.as_bytes(), xxh3_64(bucket.as_bytes()));
        let charge = Some(Charge { scope_hash, is_write: access == Access::Write });
        let limiting_group = topology.find_group(bucket, limited_directory);
        if limiting_group == group {
            return Ok(Route { group, charge });
        }
        Box::pin(self.index.run_query::<()>(limiting_group, charge, Query::ConfirmLeader)).await?;
        Ok(Route { group, charge: None })
    }

    pub(super) async fn route_key(&self, name: &ObjectName, access: Access) -> StoreResult<Route> {
        self.route_request(&name.bucket, name.get_directory(), access).await
    }

    /// Routes a request that may create the key.
    pub(super) async fn route_new_key(&self, name: &ObjectName) -> StoreResult<Route> {
        let route = self.route_key(name, Access::Write).await?;
        self.register_key(name, route.group).await?;
        Ok(route)
    }

    /// Like `commit_command`, for a command that may create the key.
    pub(super) async fn commit_new_key(
        &self,
        route: Route,
        name: &ObjectName,
        command: Arc<Command>,
        deadline: Option<Deadline>,
    ) -> StoreResult<WriteOutcome> {
        let group = route.group;
        let outcome = self.commit_command_before(route, command, deadline).await?;
        // The index may have been restored from a backup since `route_new_key`. Otherwise this is a cache hit.
        self.register_key(name, group).await.map_err(|_| StoreError::OutcomeUnknown)?;
        Ok(outcome)
    }

    async fn register_key(&self, name: &ObjectName, group: GroupIndex) -> StoreResult<()> {
        let Some(parent) = list_ancestor_directories(name.get_directory()).next() else { return Ok(()) };
        let seed = xxh3_64_with_seed(name.bucket.as_bytes(), group.into());
        let cache_key = (xxh3_128_with_seed(parent.as_bytes(), seed), self.index.get_connection_generation());
        if self.registered_directories.get(&cache_key).await.is_none() {
            let registration = self.register_group(&name.bucket, parent, group);
            let result = Box::pin(self.registered_directories.try_get_with(cache_key, registration)).await;
            result.map_err(Arc::unwrap_or_clone)?;
        }
        Ok(())
    }

    /// Adds `group` to the masks of `parent` and its ancestors.
    async fn register_group(&self, bucket: &str, parent: &str, group: GroupIndex) -> StoreResult<()> {
        let mut registrations = Vec::new();
        for directory in std::iter::once(parent).chain(list_ancestor_directories(parent)) {
            registrations.push(self.index.add_nested_group(bucket, directory, group));
        }
        try_join_all(registrations).await.map(drop)
    }

    /// Runs `command`, and deletes the blocks that it frees.
    pub(super) async fn commit_command(&self, route: Route, command: Command) -> StoreResult<WriteOutcome> {
        self.commit_command_before(route, command.into(), None).await
    }

    async fn commit_command_before(
        &self,
        route: Route,
        command: Arc<Command>,
        deadline: Option<Deadline>,
    ) -> StoreResult<WriteOutcome> {
        let mut outcome = self.index.run_command_before(route.group, route.charge, command, deadline).await?;
        self.blocks.delete_freed_blocks(std::mem::take(&mut outcome.freed_blocks));
        Ok(outcome)
    }
}
