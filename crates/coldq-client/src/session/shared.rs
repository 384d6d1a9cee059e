//! Creates and drops the views and macros of the dataset version, which all users share.

use coldq_catalog::DatasetVersion;
use coldq_sql::{Definition, ObjectKind, is_table_macro};

use super::StatementContext;
use super::macros::{drops_table_macro, has_macro, remove_macro, replace_macro};
use super::resolve_conflict;
use crate::{Change, ClientError, QueryOptions, Result};

/// Returns whether `version` has an object of `kind` and `name`. Fails if a table has a view's name, or the reverse.
pub(crate) fn has_shared_object(version: &DatasetVersion, kind: ObjectKind, name: &str) -> Result<bool> {
    let key = name.to_ascii_lowercase();
    let actual_kind = match kind {
        ObjectKind::Macro => return Ok(version.macros.contains_key(&key)),
        _ if version.materializations.contains_key(&key) => ObjectKind::MaterializedView,
        _ if version.views.contains_key(&key) => ObjectKind::View,
        _ if version.find_table(name).is_some() => ObjectKind::Table,
        _ => return Ok(false),
    };
    if actual_kind != kind {
        return Err(ClientError::Planning(format!("`{name}` is a {actual_kind}, not a {kind}")));
    }
    Ok(true)
}

impl StatementContext<'_> {
    /// Plans `query` on `version` of the catalog that the statement changes.
    pub(super) async fn check_stored_query(&self, query: &str, version: &DatasetVersion) -> Result<()> {
        // Other users have neither this session's definitions nor its local tables.
        let mut options = QueryOptions { local_tables: Vec::new(), ..self.options.clone() };
        options.sql.session = Default::default();
        self.connection.prepare_query(query, &options, Some(version), None, self.watcher).await.map(drop)
    }

    pub(super) async fn create_shared_definition(&self, definition: &Definition) -> Result<Change> {
        let (catalog, Definition { kind, name, sql, .. }) = (self.get_catalog(), definition);
        definition.refuse_parameters()?;
        let edit_version = |mut version: DatasetVersion| async move {
            let key = name.to_ascii_lowercase();
            let has_conflict = has_shared_object(&version, *kind, name)?
                && (*kind != ObjectKind::Macro || has_macro(&version.macros[&key], is_table_macro(sql)));
            if resolve_conflict(definition, has_conflict)?.is_some() {
                return Ok(None);
            }
            if *kind == ObjectKind::View {
                version.views.insert(key, sql.clone());
            } else {
                let entry = replace_macro(version.macros.get(&key), sql);
                version.macros.insert(key, entry);
            }
            let query = match kind {
                ObjectKind::Macro => format!("{sql}\n;{}", definition.create_check_query()),
                _ => self.connection.format_description(name),
            };
            self.check_stored_query(&query, &version).await?;
            Result::Ok(Some(version))
        };
        Ok(match catalog.update_version(catalog.load_version(None).await?, edit_version).await? {
            Some(number) => Change::new(format!("created {kind} `{name}`")).with_dataset_version(number),
            None => resolve_conflict(definition, true)?.unwrap_or_default(),
        })
    }

    pub(super) async fn drop_shared_object(
        &self,
        kind: ObjectKind,
        name: &str,
        may_be_missing: bool,
        requires_table_macro: bool,
    ) -> Result<Change> {
        let catalog = &self.get_catalog();
        let describe_absence =
            || format!("{}{kind} `{name}` does not exist", if requires_table_macro { "table " } else { "" });
        let edit_version = |mut version: DatasetVersion| async move {
            if !has_shared_object(&version, kind, name)?
                || (requires_table_macro && !has_macro(&version.macros[&name.to_ascii_lowercase()], true))
            {
                return if may_be_missing { Ok(None) } else { Err(ClientError::Planning(describe_absence())) };
            }
            match kind {
                ObjectKind::View | ObjectKind::MaterializedView => {
                    version.views.remove(&name.to_ascii_lowercase());
                    version.materializations.remove(&name.to_ascii_lowercase());
                }
                ObjectKind::Macro => {
                    let (key, entry) = version.macros.remove_entry(&name.to_ascii_lowercase()).expect("it was found");
                    let rest = remove_macro(&entry, drops_table_macro(&entry, requires_table_macro));
                    version.macros.extend(rest.map(|rest| (key, rest)));
                }
                _ if version.find_table(name).is_some_and(|table| table.is_created()) => {
                    self.check_definition_reads(&version, name, &[])?;
                    version.remove_table(name);
                }
                // A script that drops its temporary table twice must not remove the archive for all users.
                _ => {
                    let message = format!("`{name}` was indexed by `coldq table add`; `coldq table remove` drops it");
                    return Err(ClientError::Planning(message));
                }
            }
            Ok(Some(version))
        };
        Ok(match catalog.update_version(catalog.load_version(None).await?, edit_version).await? {
            Some(number) => Change::new(format!("dropped {kind} `{name}`")).with_dataset_version(number),
            None => Change::new(describe_absence()),
        })
    }
}
