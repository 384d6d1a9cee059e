//! UUIDs, which the engine represents by their lowercase, hyphenated text.

use std::sync::Arc;

use coldq_encoding::{format_uuid, is_substitute, parse_uuid, replace_leaf_arrays};
use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewArray, StringViewArray};
use datafusion::common::Result;

use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    // Shows the planner that its argument is no longer a UUID or a zoned time.
    ("explicit_cast", |arguments| arguments.get_array(0)),
    // Shows the planner which leaves of a parameter are UUIDs, with the mask of `normalize_uuids`.
    ("mark_uuids", |arguments| arguments.get_array(0)),
    // Likewise for zoned times. The third argument is the name of the variable that holds them.
    ("mark_zoned_times", |arguments| arguments.get_array(0)),
    // Shows the planner that the text in its argument is no longer a UUID. Times keep their marks.
    ("unmark_uuids", |arguments| arguments.get_array(0)),
    // Shows the planner a time that is added to a date, its ID, and whether the binder has taken it for zoned.
    ("mark_added_time", |arguments| arguments.get_array(0)),
    // Shows the planner that its first argument is zoned if the second is.
    ("copy_marks", |arguments| arguments.get_array(0)),
    ("normalize_uuids", normalize_uuids),
    ("parse_uuid_blobs", parse_uuid_blobs),
];

/// Takes a value, and a mask with `1` or `0` for each of its leaves that `is_substitute`. In the leaves with `1`, each
/// spelling of a UUID becomes the one of `format_uuid`. Other text is unchanged.
fn normalize_uuids(arguments: &Arguments) -> Result<ArrayRef> {
    let mut mask = arguments.get_constant_string(1)?.chars();
    replace_leaf_arrays(&arguments.get_array(0)?, &mut |leaf| {
        if !is_substitute(leaf.data_type()) || mask.next() != Some('1') {
            return Ok(Arc::clone(leaf));
        }
        let normalize_text = |text: &str| parse_uuid(text).map_or_else(|| text.to_owned(), |uuid| format_uuid(&uuid));
        Ok(Arc::new(leaf.as_string_view().iter().map(|text| text.map(normalize_text)).collect::<StringViewArray>()))
    })
}

/// Takes a value, and a mask with `1` or `0` for each of its leaves. In the `BLOB` leaves with `1`, the text of each UUID
/// becomes its 16 bytes.
fn parse_uuid_blobs(arguments: &Arguments) -> Result<ArrayRef> {
    let mut mask = arguments.get_constant_string(1)?.chars();
    replace_leaf_arrays(&arguments.get_array(0)?, &mut |leaf| {
        if mask.next() != Some('1') {
            return Ok(Arc::clone(leaf));
        }
        let parse_blob =
            |blob: &[u8]| str::from_utf8(blob).ok().and_then(parse_uuid).map_or_else(|| blob.to_vec(), Vec::from);
        Ok(Arc::new(leaf.as_binary_view().iter().map(|blob| blob.map(parse_blob)).collect::<BinaryViewArray>()))
    })
}
