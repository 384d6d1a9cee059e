//! What the text and time leaves of a value stand for.

use std::collections::BTreeSet;
use std::sync::Arc;

use coldq_encoding::{SubstitutedType, is_substitute, list_leaf_types};
use coldq_sql::LeafMasks;
use datafusion::arrow::datatypes::DataType;

/// Where values are merged, the greatest mark holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Mark {
    #[default]
    Plain,
    Uuid,
    /// A UUID, or text that it was merged with. A write stores it as a UUID, and refuses other text.
    UncheckedUuid,
    /// A UUID, or a literal such as `'none'`.
    UuidOrText,
    /// A time from text, which may have had an offset. Has the IDs of the implicit casts that may have parsed it.
    ParsedText(BTreeSet<u64>),
    /// A time from a literal or an instant with an offset from UTC, which its cast has dropped.
    DroppedOffset,
    /// Has the name of the stored column.
    ZonedTime(Arc<str>),
}

/// Has an entry for each result of [`list_substitutes`], or none if all are plain.
pub(super) type Marks = Vec<Mark>;

impl Mark {
    pub fn from_types(types: &[Option<SubstitutedType>], column_name: &str) -> Marks {
        let create_mark = |substituted_type: &Option<SubstitutedType>| match substituted_type {
            Some(SubstitutedType::Uuid) => Self::Uuid,
            Some(SubstitutedType::UuidOrText) => Self::UuidOrText,
            Some(SubstitutedType::ZonedTime) => Self::ZonedTime(column_name.into()),
            None => Self::Plain,
        };
        remove_plain_marks(types.iter().map(create_mark).collect())
    }

    pub fn get_stored_type(&self) -> Option<SubstitutedType> {
        match self {
            Self::Uuid | Self::UncheckedUuid => Some(SubstitutedType::Uuid),
            Self::UuidOrText => Some(SubstitutedType::UuidOrText),
            Self::ZonedTime(_) => Some(SubstitutedType::ZonedTime),
            Self::Plain | Self::ParsedText(_) | Self::DroppedOffset => None,
        }
    }

    fn merge_with(self, other: Self) -> Self {
        match (self, other) {
            (Self::ParsedText(mut cast_ids), Self::ParsedText(other_ids)) => {
                cast_ids.extend(other_ids);
                Self::ParsedText(cast_ids)
            }
            (left, right) => left.max(right),
        }
    }

    pub fn is_uuid(&self) -> bool {
        matches!(self, Self::Uuid | Self::UncheckedUuid | Self::UuidOrText)
    }
}

pub(super) fn list_substitutes(data_type: &DataType) -> Vec<DataType> {
    list_leaf_types(data_type).into_iter().filter(is_substitute).collect()
}

pub(super) fn remove_plain_marks(marks: Marks) -> Marks {
    if marks.iter().all(|mark| *mark == Mark::Plain) { Marks::new() } else { marks }
}

pub(super) fn remove_uuid_marks(marks: &Marks) -> Marks {
    remove_plain_marks(marks.iter().map(|mark| if mark.is_uuid() { Mark::Plain } else { mark.clone() }).collect())
}

pub(super) fn merge_marks<'a>(operands: impl IntoIterator<Item = &'a Marks>) -> Marks {
    let marked_operands = operands.into_iter().filter(|marks| !marks.is_empty()).cloned();
    let merge_pair =
        |left: Marks, right: Marks| std::iter::zip(left, right).map(|(left, right)| left.merge_with(right)).collect();
    marked_operands.reduce(merge_pair).unwrap_or_default()
}

/// Updates `merged` for an operand with `marks`, whose plain leaves may have any text.
pub(super) fn mark_merged_text(merged: &mut Marks, marks: &Marks) {
    for (index, mark) in merged.iter_mut().enumerate() {
        if *mark == Mark::Uuid && !marks.get(index).is_some_and(Mark::is_uuid) {
            *mark = Mark::UncheckedUuid;
        }
    }
}

/// Returns true if a value of `data_type` has the leaves that `marks` describe.
pub(super) fn can_keep_marks(marks: &Marks, data_type: &DataType) -> bool {
    let leaf_types = list_substitutes(data_type);
    let is_compatible =
        |(mark, leaf_type): (&Mark, &DataType)| *mark == Mark::Plain || mark.is_uuid() == leaf_type.is_string();
    marks.len() == leaf_types.len() && marks.iter().zip(&leaf_types).all(is_compatible)
}

pub(super) fn find_zoned_column<'a>(marks: impl IntoIterator<Item = &'a Mark>) -> Option<&'a str> {
    marks.into_iter().find_map(|mark| if let Mark::ZonedTime(name) = mark { Some(&**name) } else { None })
}

/// Returns the masks with which the marker kernels give a plain value the UUIDs and zoned times of `marks`.
pub(super) fn format_masks(marks: &Marks) -> LeafMasks {
    let format_mask = |get_flag: fn(&Mark) -> char| {
        Some(String::from_iter(marks.iter().map(get_flag))).filter(|mask| mask.contains(['1', '2']))
    };
    LeafMasks {
        uuid_mask: format_mask(|mark| match mark {
            Mark::Uuid | Mark::UncheckedUuid => '1',
            Mark::UuidOrText => '2',
            _ => '0',
        }),
        zoned_time_mask: format_mask(|mark| if matches!(mark, Mark::ZonedTime(_)) { '1' } else { '0' }),
    }
}
