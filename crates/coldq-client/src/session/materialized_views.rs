//! `CREATE MATERIALIZED VIEW` and `REFRESH MATERIALIZED VIEW`.

use coldq_catalog::{DatasetVersion, Materialization, VALUE_RANGE};
use coldq_functions::kernels::calendar::Zone;
use coldq_sql::{Definition, ObjectKind};
use itertools::Itertools;

use super::StatementContext;
use super::resolve_conflict;
use super::shared::has_shared_object;
use crate::{Change, ClientError, Result, ViewRefresher, format_count};

impl StatementContext<'_> {
    /// Stores no partition. Those of a replaced view stay, and are valid if its definition is the same.
    pub(super) async fn create_materialized_view(
        &self,
        definition: &Definition,
        partition_column: &str,
    ) -> Result<Change> {
        let (catalog, Definition { kind, name, sql, .. }) = (self.get_catalog(), definition);
        definition.refuse_parameters()?;
        let (key, time_zone) = (&name.to_ascii_lowercase(), Zone::parse(&self.options.sql.time_zone)?.get_name());
        let materialization =
            &Materialization { partition_column: partition_column.to_owned(), time_zone: time_zone.to_owned() };
        let whole_inputs = &parking_lot::Mutex::new(String::new());
        let connection = &self.connection.with_only_catalog(self.connection.get_catalog_url().clone());
        let edit_version = |mut version: DatasetVersion| async move {
            if resolve_conflict(definition, has_shared_object(&version, *kind, name)?)?.is_some() {
                return Ok(None);
            }
            version.views.insert(key.clone(), sql.clone());
            version.materializations.insert(key.clone(), materialization.clone());
            if !self.connection.attached_catalogs.is_empty() {
                self.check_stored_query(&self.connection.format_description(name), &version).await?;
            }
            let state = connection.inspect_view(&version, key).await?;
            // This refuses what no refresh could store. No row has the partition, so no file is planned.
            let range = VALUE_RANGE.start..VALUE_RANGE.start + 1;
            connection.plan_partitions(&version, (key, &state), range, &self.options, self.watcher).await?;
            *whole_inputs.lock() = state.list_whole_inputs().iter().map(|name| format!("`{name}`")).join(" or ");
            Result::Ok(Some(version))
        };
        let Some(number) = catalog.update_version(catalog.load_version(None).await?, edit_version).await? else {
            return Ok(resolve_conflict(definition, true)?.unwrap_or_default());
        };
        let mut description = format!("created {kind} `{name}`, whose partitions a refresh stores");
        if let names = whole_inputs.lock()
            && !names.is_empty()
        {
            description +=
                &format!("; any change of {names} invalidates all, since no join matches it by `{partition_column}`");
        }
        Ok(Change::new(description).with_dataset_version(number))
    }

    /// The statement's timeout and cost limit cover all steps.
    pub(super) async fn refresh_view(&self, name: &str) -> Result<Change> {
        if self.options.dataset_version.is_some() {
            return Err(ClientError::Planning(
                "REFRESH reads the latest version, so it takes no dataset_version".into(),
            ));
        }
        let version = self.get_catalog().load_version(None).await?;
        if has_shared_object(&version, ObjectKind::MaterializedView, name)?
            && !self.connection.attached_catalogs.is_empty()
        {
            // The refresh sees only the view's catalog, and so would not notice an input in another.
            self.check_stored_query(&self.connection.format_description(name), &version).await?;
        }
        let mut refresher = ViewRefresher {
            connection: &self.connection.with_only_catalog(self.connection.get_catalog_url().clone()),
            options: self.options.clone(),
            remaining_dollars: self.options.max_cost_dollars,
            watcher: self.watcher,
        };
        let total = parking_lot::Mutex::new(Change { row_count: Some(0), ..Change::default() });
        let add_step = |step: &Change| {
            let mut total = total.lock();
            total.row_count = total.row_count.zip(step.row_count).map(|(earlier, later)| earlier + later);
            match (&mut total.result, &step.result) {
                (Some(earlier), Some(later)) => earlier.report.append_query(&later.report),
                (earlier, later) => earlier.clone_from(later),
            }
        };
        let number = refresher.refresh_view(name, add_step).await?;
        let total = total.into_inner();
        let description = format!("wrote {} to view `{name}`", format_count(total.row_count.unwrap_or(0), "row"));
        Ok(Change { description, ..total }.with_dataset_version(number))
    }
}
