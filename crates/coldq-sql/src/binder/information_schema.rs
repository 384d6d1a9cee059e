//! The leading columns of `information_schema.tables` and `information_schema.columns`.

use coldq_functions::types::{VARCHAR, format_type};
use datafusion::common::{Result, plan_err};

use super::{Binder, Relation};
use crate::overloads::Typed;

const TABLE_COLUMNS: &[&str] = &["table_catalog", "table_schema", "table_name", "table_type"];
const COLUMN_COLUMNS: &[&str] = &[
    "table_catalog",
    "table_schema",
    "table_name",
    "column_name",
    "ordinal_position",
    "column_default",
    "is_nullable",
    "data_type",
];

impl Binder<'_> {
    pub(super) fn bind_information_schema(&mut self, view_name: &str) -> Result<Relation> {
        let create_row = |table_name: &str, name: &str| ["memory", "main", table_name, name].map(Typed::from_text);
        let (names, mut rows) = match view_name {
            "tables" => {
                let views = self.options.shared.view_names.iter().map(|name| create_row(name, "VIEW").into());
                (
                    TABLE_COLUMNS,
                    self.tables.keys().map(|name| create_row(name, "BASE TABLE").into()).chain(views).collect(),
                )
            }
            "columns" => (COLUMN_COLUMNS, Vec::new()),
            _ => return plan_err!("information_schema has only `tables` and `columns`, not `{view_name}`"),
        };
        for (table_name, provider) in self.tables.iter().filter(|_| view_name == "columns") {
            for (position, column) in (1_i32..).zip(self.scan_table(table_name, provider)?.columns) {
                let details = [
                    Typed::from_value(position),
                    Typed::create_null(&VARCHAR)?,
                    Typed::from_text("YES"),
                    Typed::from_text(format_type(&column.value.data_type)),
                ];
                rows.push([create_row(table_name, &column.name), details].concat());
            }
        }
        let get_type =
            |name: &str| if name == "ordinal_position" { Typed::from_value(0_i32).data_type } else { VARCHAR };
        let columns = names.iter().map(|&name| (name.to_owned(), get_type(name))).collect();
        let mut relation = self.create_constant_relation(columns, &rows)?;
        relation.columns.iter_mut().for_each(|column| column.table_name = Some(view_name.to_owned()));
        Ok(relation)
    }
}
