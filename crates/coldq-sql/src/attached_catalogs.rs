//! Presents the shared catalog and the attached ones as one dataset version, in which table `t` of catalog `mine` has
//! the key `mine.t`.
//!
//! Invariants: as in DuckDB, a name without a catalog in a stored view is looked up in the view's own catalog, and then
//! in the shared one. A materialized view that can be read uses only objects of its own catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use coldq_catalog::DatasetVersion;
use datafusion::common::{Result, plan_datafusion_err, plan_err};
use datafusion::sql::sqlparser::tokenizer::{Span, Token};

use crate::definitions::get_name;
use crate::parser::{LocatedToken, scan_tokens};
use crate::references::list_table_paths;
use crate::{References, TableName, quote_name};

/// Replaces the name under which a view's own catalog was attached at its creation. It never falls back to the shared
/// catalog, and has the same meaning if the catalog is used as `COLDQ_URL`.
const OWN_CATALOG_QUALIFIER: &str = "main.main";

/// What the binder needs to know of the attached catalogs. All names are in ASCII lowercase.
#[derive(Debug, Clone, Default)]
pub struct AttachedNames {
    pub catalog_names: BTreeSet<String>,
    /// Why a statement cannot read a table or view, by its key.
    pub errors: BTreeMap<String, String>,
}

impl AttachedNames {
    /// Returns the attached catalog of `key`, and the object's name there.
    pub fn split_key<'k>(&self, key: &'k str) -> Option<(&'k str, &'k str)> {
        key.split_once('.').filter(|(catalog_name, _)| self.catalog_names.contains(&catalog_name.to_ascii_lowercase()))
    }

    /// Returns the key of `name` and its name in its catalog, if that is an attached one.
    pub(crate) fn resolve_name<'n>(&self, name: &'n TableName) -> Option<(&'n str, &'n str)> {
        let key = name.attached_key.as_deref()?;
        Some((key, self.split_key(key)?.1))
    }

    /// Returns the names that `keys` have in one catalog. `None` selects the shared one.
    pub fn select_names(&self, keys: &BTreeSet<String>, catalog_name: Option<&str>) -> BTreeSet<String> {
        let select_name = |key: &String| match self.split_key(key) {
            Some((owner, name)) => (Some(owner) == catalog_name).then(|| name.to_owned()),
            None => catalog_name.is_none().then(|| key.clone()),
        };
        keys.iter().filter_map(select_name).collect()
    }
}

pub struct MergedCatalogs {
    /// It has the macros of only the shared catalog, and no stored partitions of the attached ones.
    pub version: DatasetVersion,
    pub names: AttachedNames,
}

fn has_relation(version: &DatasetVersion, name: &str) -> bool {
    version.find_table(name).is_some() || version.views.contains_key(&name.to_ascii_lowercase())
}

/// Returns the byte range of `qualifier` and any `main` in each `qualifier.table.column` whose table is in `table_names`.
fn find_column_qualifiers(tokens: &[LocatedToken], qualifier: &[&str], table_names: &[String]) -> Vec<Range<usize>> {
    let find_range = |start: usize| {
        let is_period = |index: usize| tokens.get(index).is_some_and(|next| next.token == Token::Period);
        let is_qualifier = |part_index: usize, name: &str| {
            let index = start + 2 * part_index;
            is_period(index + 1) && tokens[index].get_name().is_some_and(|part| part.eq_ignore_ascii_case(name))
        };
        let part_count = qualifier.len() + usize::from(is_qualifier(qualifier.len(), "main"));
        let is_match = !is_period(start - 1)
            && qualifier.iter().enumerate().all(|(part_index, name)| is_qualifier(part_index, name))
            && table_names.iter().any(|name| is_qualifier(part_count, name));
        is_match.then(|| tokens[start].byte_offset..tokens[start + 2 * part_count].byte_offset)
    };
    (1..tokens.len()).filter_map(find_range).collect()
}

/// Returns `sql` with an identifier for each table name that is written as a string. The parser gives those no position.
fn quote_table_strings(sql: &str) -> Result<String> {
    let list_string_names = |sql: &str| -> Result<Vec<String>> {
        let parts = list_table_paths(sql)?.into_iter().flat_map(|(path, _)| path.0);
        let names = parts.filter_map(|part| part.as_ident().filter(|name| name.span == Span::empty()).cloned());
        Ok(names.map(|name| name.value).filter(|name| !name.contains('/')).collect())
    };
    let (mut names, mut quoted_sql, mut end) = (list_string_names(sql)?, sql.to_owned(), sql.len());
    for token in scan_tokens(sql).0.iter().rev() {
        let range = token.byte_offset..std::mem::replace(&mut end, token.byte_offset);
        if let Token::SingleQuotedString(text) = &token.token
            && names.contains(text)
        {
            let mut candidate = quoted_sql.clone();
            candidate.replace_range(range, &format!("{} ", quote_name(text)));
            // Otherwise the token is a value.
            if let Some(other_names) = list_string_names(&candidate).ok().filter(|other| other.len() < names.len()) {
                (names, quoted_sql) = (other_names, candidate);
            }
        }
    }
    Ok(quoted_sql)
}

/// Returns the statement `CREATE TEMP VIEW` for `view_name`. Each name in it that `choose_prefix` selects starts with
/// the returned text instead of the returned number of its parts. The Boolean is true inside a recursive table of that name.
/// In the name of a column, `new_qualifier` replaces `old_qualifier`.
fn rewrite_view(
    sql: &str,
    view_name: &str,
    (old_qualifier, new_qualifier): (&[&str], &str),
    choose_prefix: impl Fn(&TableName, &str, bool) -> Result<Option<(String, usize)>>,
) -> Result<String> {
    let sql = &quote_table_strings(sql)?;
    let tokens = scan_tokens(sql).0;
    let byte_offsets: BTreeMap<_, _> = tokens.iter().map(|token| (token.span.start, token.byte_offset)).collect();
    let (paths, mut edits) = (list_table_paths(sql)?, BTreeMap::new());
    let table_names: Vec<_> = paths.iter().map(|(path, _)| get_name(path)).collect();
    for range in find_column_qualifiers(&tokens, old_qualifier, &table_names) {
        edits.insert(range.start, (range.end, format!("{new_qualifier}.")));
    }
    for (path, may_be_recursive) in paths {
        let (name, parts) = (TableName::from_path(&path), path.0.iter().filter_map(|part| part.as_ident()));
        let parts: Vec<_> = parts.collect();
        let qualifiers: Vec<_> = parts[..parts.len() - 1].iter().map(|part| part.value.to_ascii_lowercase()).collect();
        let Some((prefix, part_count)) = choose_prefix(&name, &qualifiers.join("."), may_be_recursive)? else {
            continue;
        };
        let find_offset = |index: usize| {
            let offset = byte_offsets.get(&parts[index].span.start).copied();
            offset.ok_or_else(|| plan_datafusion_err!("the name `{path}` cannot be qualified in this position"))
        };
        edits.insert(find_offset(0)?, (find_offset(part_count)?, format!("{prefix}.")));
    }
    let [_, _, _, name_token, next_token, ..] = &tokens[..] else { return plan_err!("the statement has no query") };
    edits.insert(name_token.byte_offset, (next_token.byte_offset, format!("{} ", quote_name(view_name))));
    let mut sql = sql.to_owned();
    edits.into_iter().rev().for_each(|(start, (end, text))| sql.replace_range(start..end, &text));
    Ok(sql)
}

/// Returns the statement that the catalog `catalog_name` stores for its view `view_name`. It works under any other name
/// of that catalog.
pub fn format_stored_view(sql: &str, catalog_name: &str, view_name: &str) -> Result<String> {
    rewrite_view(sql, view_name, (&[catalog_name], OWN_CATALOG_QUALIFIER), |name, _, _| {
        let owner = name.attached_key.as_ref().and_then(|key| key.split_once('.'));
        Ok(owner.filter(|(owner, _)| *owner == catalog_name).map(|_| (OWN_CATALOG_QUALIFIER.to_owned(), 1)))
    })
}

/// Returns the statement of the view `key` of `own`, with `catalog_name` before each name of that catalog.
fn qualify_view(
    (key, sql): (&str, &str),
    (catalog_name, own): (&str, &DatasetVersion),
    shared: &DatasetVersion,
) -> Result<String> {
    let references = References::from_sql(sql)?;
    if let Some(name) = references.function_names.iter().find(|name| own.macros.contains_key(*name)) {
        return plan_err!("it calls `{name}`, and the macros of an attached catalog are not supported");
    }
    let (_, macro_references) = references.select_definitions(BTreeMap::new(), shared.macros.clone())?;
    if let Some(name) = macro_references.temporary_names.iter().find(|name| has_relation(own, name)) {
        return plan_err!("a shared macro reads `{name}`, which may be `memory.{name}` or `{catalog_name}.{name}`");
    }
    let own_qualifier: Vec<_> = OWN_CATALOG_QUALIFIER.split('.').collect();
    rewrite_view(sql, key, (&own_qualifier, &quote_name(catalog_name)), |name, qualifiers, may_be_recursive| {
        let is_own = qualifiers.starts_with(OWN_CATALOG_QUALIFIER)
            || name.temporary_name.is_some() && has_relation(own, &name.shared_name);
        if is_own && may_be_recursive {
            return plan_err!("`{}` names both a recursive table and one of its catalog; rename one", name.shared_name);
        }
        Ok(is_own.then(|| (quote_name(catalog_name), 0)))
    })
}

/// Returns why `catalog_name` cannot qualify names while `shared` has the table or view `key`.
fn describe_ambiguity(key: &str, catalog_name: &str) -> String {
    format!(
        "`{key}` may name the shared object of that name or one of the attached catalog `{catalog_name}`; attach that \
         under another name, or drop the shared object before ATTACH"
    )
}

fn iterate_relation_names(version: &DatasetVersion) -> impl Iterator<Item = &String> {
    version.tables.keys().chain(version.views.keys())
}

/// Fails if the name of a table or view of `shared` starts with `catalog_name` and a dot.
pub fn check_catalog_name(catalog_name: &str, shared: &DatasetVersion) -> Result<()> {
    let names = AttachedNames { catalog_names: [catalog_name.to_owned()].into(), ..AttachedNames::default() };
    match iterate_relation_names(shared).find(|key| names.split_key(key).is_some()) {
        Some(key) => plan_err!("{}", describe_ambiguity(key, catalog_name)),
        None => Ok(()),
    }
}

impl MergedCatalogs {
    pub fn new(shared: &DatasetVersion, attached: &BTreeMap<String, DatasetVersion>) -> Self {
        let mut names = AttachedNames { catalog_names: attached.keys().cloned().collect(), ..AttachedNames::default() };
        let mut version = shared.clone();
        for (catalog_name, own) in attached {
            let format_key = |name: &String| format!("{catalog_name}.{name}");
            version.tables.extend(own.tables.iter().map(|(name, table)| (format_key(name), table.clone())));
            let materializations = own.materializations.iter();
            version.materializations.extend(materializations.map(|(name, value)| (format_key(name), value.clone())));
            for (name, sql) in &own.views {
                let key = format_key(name);
                let sql = qualify_view((&key, sql), (catalog_name, own), shared).unwrap_or_else(|error| {
                    names.errors.insert(key.clone(), format!("in view `{key}`: {}", error.find_root().message()));
                    // The view is still listed, and binding this query reports its error.
                    format!("CREATE TEMP view {0} AS FROM {0}", quote_name(&key))
                });
                version.views.insert(key, sql);
            }
        }
        for key in iterate_relation_names(shared) {
            if let Some((catalog_name, _)) = names.split_key(key) {
                names.errors.insert(key.to_ascii_lowercase(), describe_ambiguity(key, catalog_name));
            }
        }
        Self { version, names }
    }

    /// Records an error for each materialized view among `keys` that uses an object of another catalog.
    pub fn check_materialized_views(&mut self, keys: &BTreeSet<String>) {
        let Self { version, names } = self;
        if names.catalog_names.is_empty() {
            return;
        }
        for key in version.materializations.keys().filter(|key| keys.contains(*key)) {
            let reader = References { table_names: [key.clone()].into(), ..References::default() };
            let Ok((_, references)) = reader.select_definitions(version.views.clone(), version.macros.clone()) else {
                continue;
            };
            let find_owner = |key: &str| names.split_key(key).map(|(catalog_name, _)| catalog_name.to_owned());
            let is_foreign = |input: &&String| find_owner(input) != find_owner(key) && has_relation(version, input);
            let is_foreign_macro = |name: &&String| find_owner(key).is_some() && version.macros.contains_key(*name);
            let input = references.table_names.iter().find(is_foreign);
            if let Some(input) = input.or_else(|| references.function_names.iter().find(is_foreign_macro)) {
                let message = format!(
                    "the materialized view `{key}` cannot depend on `{input}` of another catalog; use a plain view or \
                     CREATE TABLE AS"
                );
                names.errors.insert(key.clone(), message);
            }
        }
    }
}
