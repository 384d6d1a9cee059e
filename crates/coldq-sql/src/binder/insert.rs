//! Converts a query's columns to those of the table that gets its rows.

use coldq_functions::types::{format_type, normalize_type};
use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::{Binder, Relation, ScopeColumn, is_same_name, plan};
use crate::overloads::Typed;
use crate::parser::parse_expression;
use crate::{InsertColumns, InsertTarget};

impl InsertTarget {
    /// If `query` is `VALUES`, casts each entry to its column's type. The rows' common type could round it.
    pub(super) fn cast_values(&self, query: &ast::Query) -> Option<ast::Query> {
        if let ast::SetExpr::Query(inner) = &*query.body {
            let body = Box::new(ast::SetExpr::Query(Box::new(self.cast_values(inner)?)));
            return Some(ast::Query { body, ..query.clone() });
        }
        let mut query = matches!(*query.body, ast::SetExpr::Values(_)).then(|| query.clone())?;
        let ast::SetExpr::Values(values) = &mut *query.body else { return None };
        let find_column = |name: &String| self.column_types.iter().find(|(known, _)| is_same_name(known, name));
        let columns: Vec<_> = match &self.columns {
            InsertColumns::ByPosition => self.column_types.iter().collect(),
            InsertColumns::Listed(names) => names.iter().map(find_column).collect::<Option<_>>()?,
            InsertColumns::ByName => return None,
        };
        for (index, (_, data_type)) in columns.into_iter().enumerate() {
            let template =
                parse_expression(&format!("CAST(NULL AS {})", format_type(&normalize_type(data_type)))).ok()?;
            for entry in values.rows.iter_mut().filter_map(|row| row.get_mut(index)) {
                let value = std::mem::replace(entry, template.clone());
                let ast::Expr::Cast { expr, .. } = entry else { return None };
                **expr = value;
            }
        }
        Some(query)
    }
}

impl Binder<'_> {
    /// A column of the table that gets no value is NULL.
    pub(super) fn convert_to_target(&mut self, mut relation: Relation, target: &InsertTarget) -> Result<Relation> {
        let (columns, mut definitions) = (std::mem::take(&mut relation.columns), Vec::new());
        let table_names = target.column_types.iter().map(|(name, _)| name).collect_vec();
        let names = match &target.columns {
            InsertColumns::ByPosition => table_names.clone(),
            InsertColumns::ByName => columns.iter().map(|column| &column.name).collect(),
            InsertColumns::Listed(names) => names.iter().collect(),
        };
        if names.len() != columns.len() {
            return plan_err!(
                "INSERT expects {} columns ({}), but its query has {}",
                names.len(),
                names.iter().join(", "),
                columns.len()
            );
        } else if let Some(name) = names.iter().find(|name| !table_names.iter().any(|known| is_same_name(known, name)))
        {
            return plan_err!("the table of the INSERT has no column `{name}`");
        } else if let Some(name) = names.iter().duplicates_by(|name| name.to_ascii_lowercase()).next() {
            return plan_err!("INSERT has two values for column `{name}`");
        }
        for (name, data_type) in &target.column_types {
            let data_type = normalize_type(data_type);
            let value = match names.iter().position(|other| is_same_name(other, name)) {
                Some(index) => self.resolver.cast(&columns[index].value, &data_type)?,
                None => Typed::create_null(&data_type)?,
            };
            relation.columns.push(ScopeColumn::new(name, self.define_column(&value, name, &mut definitions)));
        }
        Ok(Relation { plan: plan::extend(relation.plan, definitions)?, ..relation })
    }
}
