//! Converts a query's columns to those of the table that gets its rows.

use coldq_functions::types::normalize_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::{Binder, Relation, ScopeColumn, is_same_name, plan};
use crate::overloads::Typed;
use crate::{InsertColumns, InsertTarget};

/// The name of a type that stands for that of a column of the table. Its modifier is the column's index.
const COLUMN_TYPE_MARKER: &str = "#column";

impl InsertTarget {
    /// If `query` is `VALUES`, casts each entry to its column's type. The rows' common type could round it.
    pub(super) fn cast_values(&self, query: &ast::Query) -> Option<ast::Query> {
        if let ast::SetExpr::Query(inner) = &*query.body {
            let body = Box::new(ast::SetExpr::Query(Box::new(self.cast_values(inner)?)));
            return Some(ast::Query { body, ..query.clone() });
        }
        let mut query = matches!(*query.body, ast::SetExpr::Values(_)).then(|| query.clone())?;
        let ast::SetExpr::Values(values) = &mut *query.body else { return None };
        let find_column = |name: &String| self.column_types.iter().position(|(known, _)| is_same_name(known, name));
        let column_indices: Vec<_> = match &self.columns {
            InsertColumns::ByPosition => (0..self.column_types.len()).collect(),
            InsertColumns::Listed(names) => names.iter().map(find_column).collect::<Option<_>>()?,
            InsertColumns::ByName => return None,
        };
        for (entry, column_index) in values.rows.iter_mut().flat_map(|row| row.iter_mut().zip(&column_indices)) {
            let expr = Box::new(std::mem::replace(entry, ast::Expr::value(ast::Value::Null)));
            let data_type =
                ast::DataType::Custom(ast::Ident::new(COLUMN_TYPE_MARKER).into(), vec![column_index.to_string()]);
            *entry = ast::Expr::Cast { kind: ast::CastKind::Cast, expr, data_type, format: None };
        }
        Some(query)
    }
}

impl Binder<'_> {
    /// Returns the type of the table's column, if [`InsertTarget::cast_values`] has made `data_type`.
    pub(super) fn find_inserted_type(&self, data_type: &ast::DataType) -> Option<DataType> {
        let ast::DataType::Custom(name, modifiers) = data_type else { return None };
        let column_index: usize = modifiers.first().filter(|_| name.to_string() == COLUMN_TYPE_MARKER)?.parse().ok()?;
        Some(normalize_type(&self.options.insert_target.as_ref()?.column_types[column_index].1))
    }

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
