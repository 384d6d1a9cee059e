//! String functions. Positions count characters from 1.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, ListBuilder, MAX_INLINE_VIEW_LEN, StringViewArray, StringViewBuilder,
};
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use itertools::Itertools;
use unicode_segmentation::UnicodeSegmentation;

use super::arguments::{Row, RowResult};
use super::string_writer::{Pieces, write_strings};
use super::{Arguments, Evaluate};
use crate::cancellation::{CancellableText, Text};

/// `repeat`, `lpad` and `rpad` refuse to build a longer string.
const MAX_GENERATED_LENGTH: i64 = 1 << 26;

/// The kernels that read only the views of short strings, which is faster than finding the distinct ones.
pub(super) const VIEW_KERNELS: &[&str] = &["length", "concat"];

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("lower", |arguments| map_strings(arguments, |text| change_case(text, char::to_lowercase, ('İ', 'i')))),
    ("upper", |arguments| map_strings(arguments, |text| change_case(text, char::to_uppercase, ('ß', 'ẞ')))),
    ("reverse", |arguments| {
        map_strings(arguments, |text| {
            if text.is_ascii() { text.chars().rev().collect() } else { text.graphemes(true).rev().collect() }
        })
    }),
    ("hex", |arguments| arguments.map_rows(|row| Ok(Some(format!("{:X}", row.get_integer(0)))))),
    ("bin", |arguments| arguments.map_rows(|row| Ok(Some(format!("{:b}", row.get_integer(0)))))),
    ("wide_hex", |arguments| arguments.map_rows(|row| Ok(Some(format!("{:X}", row.get_decimal(0)))))),
    ("wide_bin", |arguments| arguments.map_rows(|row| Ok(Some(format!("{:b}", row.get_decimal(0)))))),
    ("bar", draw_bars),
    ("length", |arguments| {
        let texts = arguments.get_array(0)?;
        let texts = texts.as_string_view();
        // A short ASCII string is measured from its view alone.
        let measure = |(row, &view): (usize, &u128)| match view as u32 {
            length @ ..=MAX_INLINE_VIEW_LEN if (view >> 32) & 0x8080_8080_8080_8080_8080_8080 == 0 => length.into(),
            _ => count_characters(texts.value(row)),
        };
        Ok(Arc::new(Int64Array::new(texts.views().iter().enumerate().map(measure).collect(), texts.nulls().cloned())))
    }),
    ("unicode", |arguments| {
        arguments
            .map_rows(|row| Ok(Some(row.get_string(0).chars().next().map_or(row.get_integer(1), |first| first as i64))))
    }),
    ("chr", |arguments| {
        arguments.map_rows(|row| match row.get_integer(0).try_into().ok().and_then(char::from_u32) {
            Some(character) => Ok(Some(character.to_string())),
            None => exec_err!("{} is not a Unicode code point", row.get_integer(0)),
        })
    }),
    ("contains", |arguments| arguments.map_rows(|row| Ok(Some(row.get_string(0).contains(row.get_string(1)))))),
    ("starts_with", |arguments| arguments.map_rows(|row| Ok(Some(row.get_string(0).starts_with(row.get_string(1)))))),
    ("ends_with", |arguments| arguments.map_rows(|row| Ok(Some(row.get_string(0).ends_with(row.get_string(1)))))),
    ("strpos", |arguments| {
        arguments.map_rows(|row| {
            let text = row.get_string(0);
            Ok(Some(text.find(row.get_string(1)).map_or(0, |offset| count_characters(&text[..offset]) + 1)))
        })
    }),
    ("levenshtein", |arguments| {
        map_pairs(arguments, |left, right| {
            Some(strsim::generic_levenshtein(&CancellableText(left), &Text(right)) as i64)
        })
    }),
    ("damerau_levenshtein", |arguments| {
        map_pairs(arguments, |left, right| Some(strsim::damerau_levenshtein(left, right) as i64))
    }),
    ("hamming", |arguments| {
        map_pairs(arguments, |left, right| strsim::hamming(left, right).ok().map(|count| count as i64))
    }),
    // DuckDB gives 0 for two empty strings.
    ("jaro_similarity", |arguments| {
        map_pairs(arguments, |left, right| {
            Some(if left.is_empty() { 0.0 } else { strsim::generic_jaro(&CancellableText(left), &Text(right)) })
        })
    }),
    ("jaro_winkler_similarity", |arguments| {
        map_pairs(arguments, |left, right| {
            Some(if left.is_empty() { 0.0 } else { strsim::generic_jaro_winkler(&CancellableText(left), &Text(right)) })
        })
    }),
    ("jaccard", |arguments| {
        map_pairs(arguments, |left, right| {
            let [left, right] = [left, right].map(|text| text.chars().collect::<HashSet<_>>());
            let similarity = left.intersection(&right).count() as f64 / left.union(&right).count() as f64;
            (!left.is_empty() && !right.is_empty()).then_some(similarity)
        })
    }),
    ("format_bytes", |arguments| format_sizes(arguments, 1024, ["KiB", "MiB", "GiB", "TiB", "PiB"])),
    ("format_decimal_bytes", |arguments| format_sizes(arguments, 1000, ["kB", "MB", "GB", "TB", "PB"])),
    ("substring", |arguments| map_slices(arguments, take_substring)),
    ("string_slice", |arguments| {
        map_slices(arguments, |row| {
            let text = row.get_string(0);
            let range = super::list::resolve_slice(count_characters(text), row.get_integer(1), row.get_integer(2));
            slice_characters(text, range.start, range.end)
        })
    }),
    ("left", |arguments| {
        map_slices(arguments, |row| match (row.get_string(0), row.get_integer(1)) {
            (text, count @ 0..) => slice_characters(text, 0, count),
            (text, count) => slice_characters(text, 0, count_characters(text) + count),
        })
    }),
    ("right", |arguments| {
        map_slices(arguments, |row| match (row.get_string(0), row.get_integer(1)) {
            (text, count @ 0..) => slice_characters(text, count_characters(text) - count, i64::MAX),
            (text, count) => slice_characters(text, count.saturating_neg(), i64::MAX),
        })
    }),
    ("trim", |arguments| map_slices(arguments, |row| row.get_string(0).trim_matches(match_any(row.get_string(1))))),
    ("ltrim", |arguments| {
        map_slices(arguments, |row| row.get_string(0).trim_start_matches(match_any(row.get_string(1))))
    }),
    ("rtrim", |arguments| {
        map_slices(arguments, |row| row.get_string(0).trim_end_matches(match_any(row.get_string(1))))
    }),
    ("split_part", |arguments| map_slices(arguments, take_split_part)),
    ("replace", |arguments| {
        arguments.map_rows(|row| match row.get_string(1) {
            "" => Ok(Some(row.get_string(0).to_owned())),
            pattern => Ok(Some(row.get_string(0).replace(pattern, row.get_string(2)))),
        })
    }),
    ("translate", translate_characters),
    ("repeat", |arguments| {
        arguments.map_rows(|row| {
            let (text, count) = (row.get_string(0), row.get_integer(1).max(0));
            check_generated_length(count.saturating_mul(text.len() as i64))?;
            Ok(Some(text.repeat(count as usize)))
        })
    }),
    ("lpad", |arguments| arguments.map_rows(|row| create_padding(row).map(|(text, padding)| Some(padding + text)))),
    ("rpad", |arguments| {
        arguments.map_rows(|row| create_padding(row).map(|(text, padding)| Some(text.to_owned() + &padding)))
    }),
    ("concat", concatenate_strings),
    ("concat_ws", join_strings),
    ("string_split", |arguments| {
        split_strings(arguments, arguments.get_array(1)?, |text, separator| {
            split_string(text, separator).into_iter().map(Some).collect()
        })
    }),
];

/// Takes a value, its minimum and maximum, and the width in characters. The last block shows eighths.
fn draw_bars(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let [value, minimum, maximum, width] = std::array::from_fn(|index| row.get_double(index));
        if !(1.0..=1000.0).contains(&width) {
            return exec_err!("the width of a bar must be between 1 and 1000, but is {width}");
        }
        let length = match value {
            _ if value.is_nan() || minimum.is_nan() || maximum.is_nan() || value <= minimum => 0.0,
            _ if value >= maximum => width,
            _ => width * (value - minimum) / (maximum - minimum),
        };
        if !length.is_finite() {
            return exec_err!("a bar has no finite length for value={value}, min={minimum}, max={maximum}");
        }
        let eighth_count = (length * 8.0) as usize;
        let last_block = ["", "▏", "▎", "▍", "▌", "▋", "▊", "▉"][eighth_count % 8];
        Ok(Some(format!("{:1$}", "█".repeat(eighth_count / 8) + last_block, width as usize)))
    })
}

/// `compare` gives `None` for strings that it cannot compare.
fn map_pairs<T: RowResult>(arguments: &Arguments, compare: impl Fn(&str, &str) -> Option<T>) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let (left, right) = (row.get_string(0), row.get_string(1));
        compare(left, right)
            .map(Some)
            .ok_or_else(|| exec_datafusion_err!("the lengths of '{left}' and '{right}' do not suit the function"))
    })
}

/// Shows a number of bytes in the largest unit that it reaches, cut off after one fractional digit.
fn format_sizes(arguments: &Arguments, base: u64, units: [&str; 5]) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let (sign, size) = (if row.get_integer(0) < 0 { "-" } else { "" }, row.get_integer(0).unsigned_abs());
        Ok(Some(match size.checked_ilog(base).unwrap_or(0).min(units.len() as u32) {
            0 => format!("{sign}{size} byte{}", if size == 1 { "" } else { "s" }),
            exponent => {
                let tenth_count = size / base.pow(exponent - 1) * 10 / base;
                format!("{sign}{}.{} {}", tenth_count / 10, tenth_count % 10, units[exponent as usize - 1])
            }
        }))
    })
}

fn count_characters(text: &str) -> i64 {
    text.chars().count() as i64
}

fn map_strings(arguments: &Arguments, function: impl Fn(&str) -> String) -> Result<ArrayRef> {
    arguments.map_rows(|row| Ok(Some(function(row.get_string(0)))))
}

/// Builds the result from slices of the arguments, with no allocation for each row.
pub(super) fn map_slices(arguments: &Arguments, function: impl for<'a> Fn(&Row<'a>) -> &'a str) -> Result<ArrayRef> {
    let mut builder = StringViewBuilder::with_capacity(arguments.row_count);
    arguments.visit_rows(|row| {
        builder.append_option(row.map(&function));
        Ok(())
    })?;
    Ok(Arc::new(builder.finish()))
}

/// Maps each character to one character, as DuckDB does. `exception` replaces a mapping to several characters.
fn change_case<I: ExactSizeIterator<Item = char>>(
    text: &str,
    convert: impl Fn(char) -> I,
    exception: (char, char),
) -> String {
    let keep_character = |character| if character == exception.0 { exception.1 } else { character };
    text.chars()
        .map(|character| convert(character).exactly_one().unwrap_or_else(|_| keep_character(character)))
        .collect()
}

fn match_any(characters: &str) -> impl Fn(char) -> bool {
    move |character| characters.contains(character)
}

/// Returns the characters from the zero-based `start` up to `end`, both clamped to the text.
fn slice_characters(text: &str, start: i64, end: i64) -> &str {
    let find_offset =
        |index: i64| text.char_indices().nth(index.max(0) as usize).map_or(text.len(), |(offset, _)| offset);
    &text[find_offset(start)..find_offset(end.max(start))]
}

/// A negative position counts from the end, and a negative length takes the characters before the position.
fn take_substring<'a>(row: &Row<'a>) -> &'a str {
    let (text, position, length) = (row.get_string(0), row.get_integer(1), row.get_integer(2));
    let start = if position < 0 { count_characters(text).saturating_add(position) } else { position - 1 };
    let end = start.saturating_add(length);
    slice_characters(text, start.min(end), start.max(end))
}

fn split_string<'a>(text: &'a str, separator: &str) -> Vec<&'a str> {
    match separator {
        "" => text.split_inclusive(|_| true).collect(),
        _ => text.split(separator).collect(),
    }
}

fn take_split_part<'a>(row: &Row<'a>) -> &'a str {
    let parts = split_string(row.get_string(0), row.get_string(1));
    super::list::resolve_index(parts.len() as i64, row.get_integer(2)).map_or("", |index| parts[index as usize])
}

pub(super) fn split_strings(
    arguments: &Arguments,
    separators: ArrayRef,
    split: impl for<'a> Fn(&'a str, &str) -> Vec<Option<&'a str>>,
) -> Result<ArrayRef> {
    let mut builder = ListBuilder::new(StringViewBuilder::new());
    for (text, separator) in arguments.get_array(0)?.as_string_view().iter().zip(separators.as_string_view()) {
        let parts = text.map(|text| separator.map_or_else(|| vec![Some(text)], |separator| split(text, separator)));
        builder.append_option(parts);
    }
    Ok(Arc::new(builder.finish()))
}

fn translate_characters(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let translate = |character| match row.get_string(1).chars().position(|source| source == character) {
            Some(index) => row.get_string(2).chars().nth(index),
            None => Some(character),
        };
        Ok(Some(row.get_string(0).chars().filter_map(translate).collect::<String>()))
    })
}

fn check_generated_length(length: i64) -> Result<()> {
    if length > MAX_GENERATED_LENGTH {
        return exec_err!("a string of length {length} exceeds the limit of {MAX_GENERATED_LENGTH}");
    }
    Ok(())
}

/// Returns the text cut to the requested length, and the padding that fills it.
fn create_padding<'a>(row: &Row<'a>) -> Result<(&'a str, String)> {
    let (length, fill) = (row.get_integer(1).max(0), row.get_string(2));
    check_generated_length(length)?;
    let text = slice_characters(row.get_string(0), 0, length);
    let missing_count = (length - count_characters(text)) as usize;
    if missing_count > 0 && fill.is_empty() {
        return exec_err!("cannot pad '{text}' with an empty string");
    }
    Ok((text, fill.chars().cycle().take(missing_count).collect()))
}

fn concatenate_strings(arguments: &Arguments) -> Result<ArrayRef> {
    let (left, right) = (arguments.get_compact_array(0)?, arguments.get_compact_array(1)?);
    let nulls = arguments.combine_nulls([left.as_ref(), right.as_ref()]);
    let (left, right) = (Pieces::new(left.as_string_view()), Pieces::new(right.as_string_view()));
    let (row_count, mut views) = (arguments.row_count, Vec::with_capacity(arguments.row_count));
    views.extend((0..row_count).map_while(|row| {
        // A view is a 32-bit length, followed by the bytes of a short string and zeros.
        let (left_view, right_view) = (left.get_view(row), right.get_view(row));
        (u64::from(left_view as u32) + u64::from(right_view as u32) <= MAX_INLINE_VIEW_LEN.into())
            .then(|| left_view + u128::from(right_view as u32) + ((right_view >> 32) << (8 * left_view as u32) << 32))
    }));
    if views.len() == row_count {
        // SAFETY: each view is inline, and holds two whole UTF-8 strings.
        return Ok(Arc::new(unsafe { StringViewArray::new_unchecked(views.into(), [].into(), nulls) }));
    }
    let byte_count = left.count_bytes(row_count) + right.count_bytes(row_count);
    Ok(Arc::new(write_strings(row_count, byte_count, nulls, |writer, row| {
        writer.append_piece(&left, row);
        writer.append_piece(&right, row);
    })))
}

/// Joins the other arguments that are not NULL with the first.
fn join_strings(arguments: &Arguments) -> Result<ArrayRef> {
    let arrays: Vec<_> = (0..arguments.get_count()).map(|index| arguments.get_compact_array(index)).try_collect()?;
    let mut columns = arrays.iter().map(|array| Pieces::new(array.as_string_view())).collect_vec();
    let (separators, row_count) = (columns.remove(0), arguments.row_count);
    let separator_bytes = separators.count_bytes(row_count);
    let byte_count = columns.iter().map(|column| column.count_bytes(row_count) + separator_bytes).sum();
    Ok(Arc::new(write_strings(row_count, byte_count, arguments.combine_nulls([arrays[0].as_ref()]), |writer, row| {
        let mut needs_separator = false;
        for column in columns.iter().filter(|column| column.is_valid(row)) {
            if needs_separator {
                writer.append_piece(&separators, row);
            }
            writer.append_piece(column, row);
            needs_separator = separator_bytes > 0;
        }
    })))
}
