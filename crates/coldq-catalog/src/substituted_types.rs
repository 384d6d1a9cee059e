//! The Parquet types that the engine lacks, and reads as a similar type.

use parquet::basic::LogicalType;

use crate::{FileLayout, TableRecord};

#[derive(Debug, Clone, Copy)]
pub enum SubstitutedType {
    /// Read as the text of [`format_uuid`], which has the same order.
    Uuid,
    /// Read as the time in UTC.
    ZonedTime,
}

pub fn format_uuid(bytes: &[u8]) -> String {
    let digits: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}

impl TableRecord {
    /// Returns the names of the columns that have such a type in some file.
    pub fn list_substituted_types(&self) -> Vec<(&str, SubstitutedType)> {
        let mut types = Vec::new();
        for file_column in
            self.layouts.iter().flat_map(|bytes| FileLayout::decode(bytes)).flat_map(|layout| layout.columns)
        {
            let find_column = || self.columns.iter().find(|column| column.name.eq_ignore_ascii_case(&file_column.name));
            types.extend(match file_column.flat_leaf.as_ref().and_then(|leaf| leaf.logical_type_ref()) {
                Some(LogicalType::Uuid) => find_column().map(|column| (column.name.as_str(), SubstitutedType::Uuid)),
                Some(LogicalType::Time(time)) if time.is_adjusted_to_u_t_c => find_column()
                    .filter(|column| !column.is_declared)
                    .map(|column| (column.name.as_str(), SubstitutedType::ZonedTime)),
                _ => None,
            });
        }
        types
    }
}
