//! `ATTACH` and `DETACH`, and the choice of the catalog that a statement changes.

use std::sync::Arc;

use coldq_sql::{
    Attach, Command, ConflictAction, Definition, ObjectKind, TableName, check_catalog_name, format_stored_view,
    quote_name,
};

use super::{Session, StatementContext};
use crate::attached_catalogs::{AttachedCatalog, AttachedCatalogs};
use crate::{Change, ClientError, Result};

const RESERVED_NAMES: [&str; 6] = ["information_schema", "main", "memory", "pg_catalog", "system", "temp"];

fn create_refusal<T>(message: String) -> Result<T> {
    Err(ClientError::Planning(message))
}

impl Session {
    /// An attachment outlasts its text, as in DuckDB, unless that is only estimated or detached.
    fn set_catalog(&self, context: &mut StatementContext<'_>, name: &str, catalog: Option<AttachedCatalog>) {
        let edit_catalogs = |catalogs: &mut AttachedCatalogs| match &catalog {
            Some(catalog) => Arc::make_mut(catalogs).insert(name.to_owned(), catalog.clone()),
            None => Arc::make_mut(catalogs).remove(name),
        };
        edit_catalogs(&mut context.connection.attached_catalogs);
        if context.keeps_attachments {
            edit_catalogs(&mut self.attached_catalogs.lock());
        }
    }

    /// Writes nothing: the first commit creates the catalog.
    pub(super) async fn attach_catalog(&self, context: &mut StatementContext<'_>, attach: Attach) -> Result<Change> {
        let Attach { url, name, on_conflict, is_read_only, dataset_version } = attach;
        let mut connection = context.connection.clone();
        if RESERVED_NAMES.contains(&name.as_str()) || name.contains('.') {
            return create_refusal(format!("a catalog cannot have the name `{name}`; choose another with AS"));
        } else if let Some(catalog) = Arc::make_mut(&mut connection.attached_catalogs).remove(&name) {
            let message = format!("catalog `{name}` is attached already, at `{}`", catalog.url);
            match on_conflict {
                ConflictAction::Fail => return create_refusal(format!("{message}; use ATTACH OR REPLACE")),
                ConflictAction::Skip => return Ok(Change::new(message)),
                ConflictAction::Replace => {}
            }
        }
        let (url, prefix) = (connection.parse_catalog_url(&url)?, format!("{name}."));
        let mut temporary_names = context.definitions.list_relation_names().into_iter();
        if let Some(other) = temporary_names.find(|other| other.to_ascii_lowercase().starts_with(&prefix)) {
            return create_refusal(format!("a temporary table or view has the name `{other}`; choose another with AS"));
        }
        let catalog = AttachedCatalog { url: url.clone(), is_read_only, dataset_version };
        connection.attached_catalogs = Arc::new([(name.clone(), catalog.clone())].into());
        let versions = connection.pin_versions(context.options.dataset_version, None);
        let versions = context.options.create_deadline(context.watcher).run_step(versions).await?;
        check_catalog_name(&name, &versions.shared)?;
        let state = match versions.attached[&name].number {
            0 if is_read_only && dataset_version.is_none() => {
                return create_refusal(format!("`{url}` has no catalog, and READ_ONLY creates none"));
            }
            0 => "which is empty".to_owned(),
            number => format!("at its version {number}"),
        };
        self.set_catalog(context, &name, Some(catalog));
        Ok(Change::new(format!("attached `{url}` as `{name}`, {state}")))
    }

    pub(super) fn detach_catalog(
        &self,
        context: &mut StatementContext<'_>,
        name: &str,
        may_be_missing: bool,
    ) -> Result<Change> {
        if !context.connection.attached_catalogs.contains_key(name) {
            let message = format!("no attached catalog has the name `{name}`");
            return if may_be_missing { Ok(Change::new(message)) } else { create_refusal(message) };
        }
        self.set_catalog(context, name, None);
        Ok(Change::new(format!("detached `{name}`")))
    }
}

impl StatementContext<'_> {
    /// Returns `name` after that of any attached catalog that the statement changes.
    pub(crate) fn qualify_name(&self, name: &str) -> String {
        self.connection.written_catalog_name.as_ref().map_or(name.to_owned(), |owner| format!("{owner}.{name}"))
    }

    /// If `key` is in an attached catalog, makes that the one that the statement changes, and returns the name there.
    fn select_catalog_of(&mut self, key: Option<&str>) -> Result<Option<String>> {
        let Some((catalog_name, name)) = key.and_then(|key| key.split_once('.')) else { return Ok(None) };
        let Some(catalog) = self.connection.attached_catalogs.get(catalog_name) else { return Ok(None) };
        if catalog.is_read_only {
            return create_refusal(format!("cannot change `{name}`: catalog `{catalog_name}` is attached read-only"));
        }
        self.connection.written_catalog_name = Some(catalog_name.to_owned());
        Ok(Some(name.to_owned()))
    }

    /// A shared name that starts with `mine.` would keep all users from attaching a catalog as `mine`.
    fn check_shared_name(&self, Definition { kind, name, attached_key, is_temporary, .. }: &Definition) -> Result<()> {
        let Some((prefix, _)) = name.split_once('.').filter(|_| *kind != ObjectKind::Variable) else { return Ok(()) };
        if self.connection.attached_catalogs.contains_key(&prefix.to_ascii_lowercase()) {
            create_refusal(format!("cannot create {kind} `{name}` outside the attached catalog `{prefix}`"))
        } else if attached_key.is_some() && *is_temporary != Some(true) {
            create_refusal(format!(
                "cannot create {kind} `{name}`: no catalog `{prefix}` is attached. Run ATTACH first, or write {} for a \
                 shared {kind} with a dot in its name",
                quote_name(name)
            ))
        } else {
            Ok(())
        }
    }

    fn remove_catalog_name(&mut self, name: &mut TableName) -> Result<()> {
        if let Some(own_name) = self.select_catalog_of(name.attached_key.as_deref())? {
            (name.shared_name, name.temporary_name) = (own_name, None);
        }
        Ok(())
    }

    /// Selects the catalog that `command` changes, and gives its object the name that it has there.
    pub(super) fn select_written_catalog(&mut self, command: &mut Command) -> Result<()> {
        self.connection.written_catalog_name = None;
        match command {
            Command::Drop { name, .. } | Command::Refresh(name) => self.remove_catalog_name(name)?,
            Command::Delete(delete) => self.remove_catalog_name(&mut delete.table_name)?,
            Command::Insert(name, insert) => {
                self.remove_catalog_name(name)?;
                insert.table_name.clone_from(&name.shared_name);
            }
            Command::Create(definition) => {
                let Some(name) = self.select_catalog_of(definition.attached_key.as_deref())? else {
                    return self.check_shared_name(definition);
                };
                let catalog_name = self.connection.written_catalog_name.as_deref().unwrap_or_default();
                if definition.is_temporary == Some(true) {
                    return create_refusal(format!(
                        "cannot create `{name}`: `{catalog_name}.` names a stored object, and TEMP a temporary one"
                    ));
                } else if matches!(definition.kind, ObjectKind::View | ObjectKind::MaterializedView) {
                    definition.sql = format_stored_view(&definition.sql, catalog_name, &name)?;
                }
                definition.name = name;
            }
            _ => {}
        }
        Ok(())
    }
}
