//! The Parquet types that the engine lacks, and represents by a similar type.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, FixedSizeBinaryArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use arrow::error::ArrowError;

use crate::leaves::find_plain_layout;
use crate::{list_leaf_types, replace_leaf_arrays};

/// In the metadata of a top-level field. It has one character for each entry of [`SubstitutedTypes`].
const METADATA_KEY: &str = "coldq.substituted_types";

/// In the metadata of a result's field whose UUIDs may have been merged with other text.
const UNCHECKED_KEY: &str = "coldq.has_unchecked_uuids";

/// The Parquet field ID of a text leaf in which a copy stores a UUID column that may also have other text.
pub const UUID_TEXT_FIELD_ID: i32 = i32::MIN + 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SubstitutedType {
    /// Represented by the text of [`format_uuid`], which has the same order.
    Uuid,
    /// Like `Uuid`, but some values may be other text. Only a result has this type; a written file stores it as text.
    UuidOrText,
    /// Represented by the time in UTC.
    ZonedTime,
}

impl SubstitutedType {
    pub fn is_uuid(self) -> bool {
        matches!(self, Self::Uuid | Self::UuidOrText)
    }
}

/// Has an entry for each leaf of a column that [`is_substitute`], or none if the column has no substituted type.
pub type SubstitutedTypes = Vec<Option<SubstitutedType>>;

/// Returns true if a leaf of `leaf_type` may represent a [`SubstitutedType`].
pub fn is_substitute(leaf_type: &DataType) -> bool {
    leaf_type.is_string() || matches!(leaf_type, DataType::Time64(_))
}

/// Returns the substituted type of every leaf of `field`.
pub fn list_leaf_substitutions(field: &Field) -> Vec<Option<SubstitutedType>> {
    let mut types = get_substituted_types(field).into_iter();
    let leaf_types = list_leaf_types(field.data_type());
    leaf_types.iter().map(|leaf_type| is_substitute(leaf_type).then(|| types.next().flatten()).flatten()).collect()
}

pub fn get_substituted_types(field: &Field) -> SubstitutedTypes {
    let decode_type = |code| match code {
        'u' => Some(SubstitutedType::Uuid),
        't' => Some(SubstitutedType::UuidOrText),
        'z' => Some(SubstitutedType::ZonedTime),
        _ => None,
    };
    field.metadata().get(METADATA_KEY).into_iter().flat_map(|codes| codes.chars()).map(decode_type).collect()
}

/// Replaces the metadata of `field`.
pub fn attach_substituted_types(field: Field, types: &[Option<SubstitutedType>]) -> Field {
    let encode_type = |substituted_type: &Option<SubstitutedType>| match substituted_type {
        Some(SubstitutedType::Uuid) => 'u',
        Some(SubstitutedType::UuidOrText) => 't',
        Some(SubstitutedType::ZonedTime) => 'z',
        None => '-',
    };
    let entry = (METADATA_KEY.to_owned(), types.iter().map(encode_type).collect::<String>());
    let entry = types.iter().any(Option::is_some).then_some(entry);
    field.with_metadata(entry.into_iter().collect::<HashMap<_, _>>())
}

/// Returns true if a [`SubstitutedType::Uuid`] of `field` may have other text, so that result files must store text.
pub fn has_unchecked_uuids(field: &Field) -> bool {
    field.metadata().contains_key(UNCHECKED_KEY)
}

/// Changes only a field that has a [`SubstitutedType::Uuid`]. See [`has_unchecked_uuids`].
pub fn mark_unchecked_uuids(field: Field) -> Field {
    let has_uuid = get_substituted_types(&field).contains(&Some(SubstitutedType::Uuid));
    let entries = field.metadata().iter().map(|(key, value)| (key.clone(), value.clone()));
    let metadata: HashMap<_, _> = entries.chain(has_uuid.then(|| (UNCHECKED_KEY.into(), "true".into()))).collect();
    field.with_metadata(metadata)
}

/// Returns the lowercase, hyphenated form of 16 bytes.
pub fn format_uuid(bytes: &[u8]) -> String {
    let digits = hex::encode(bytes);
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-")
}

/// `uuids` has the type `FixedSizeBinary(16)`.
pub fn format_uuids(uuids: &ArrayRef) -> ArrayRef {
    let texts = uuids.as_fixed_size_binary().iter().map(|bytes| bytes.map(format_uuid));
    Arc::new(texts.collect::<StringViewArray>())
}

/// Accepts any case, hyphens and braces.
pub fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    hex::FromHex::from_hex(text.replace(['-', '{', '}'], "")).ok()
}

/// Returns `values` as a parameter, in which a leaf has the type `FixedSizeBinary(16)` only if `field` marks it as a
/// UUID. A leaf with text that is no UUID stays text.
pub fn encode_parameter(field: &Field, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    encode_leaves(values, &mut list_leaf_substitutions(field).into_iter())
}

fn encode_leaves(
    values: &ArrayRef,
    substitutions: &mut dyn Iterator<Item = Option<SubstitutedType>>,
) -> Result<ArrayRef, ArrowError> {
    replace_leaf_arrays(values, &mut |leaf| match find_plain_layout(leaf.data_type()) {
        Some(plain_type) => encode_leaves(&cast(leaf, &plain_type)?, substitutions),
        None => encode_leaf(leaf, substitutions.next().flatten()),
    })
}

fn encode_leaf(leaf: &ArrayRef, substitution: Option<SubstitutedType>) -> Result<ArrayRef, ArrowError> {
    match (substitution, leaf.data_type()) {
        (Some(substituted_type), leaf_type) if substituted_type.is_uuid() && leaf_type.is_string() => {
            let texts = cast(leaf, &DataType::Utf8View)?;
            let uuids =
                texts.as_string_view().iter().map(|text| text.map_or(Some(None), |text| parse_uuid(text).map(Some)));
            let Some(uuids) = uuids.collect::<Option<Vec<_>>>() else { return Ok(Arc::clone(leaf)) };
            Ok(Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(uuids.into_iter(), 16)?) as ArrayRef)
        }
        (None, DataType::FixedSizeBinary(_)) => cast(leaf, &DataType::Binary),
        _ => Ok(Arc::clone(leaf)),
    }
}
