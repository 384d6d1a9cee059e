//! Converts one field of each row of a block to a column.
//!
//! Invariant: a value of an inferred column is accepted only if inference would have kept the column's type and notation
//! with that value in the sample. So the size of the sample decides between an answer and an error, and rounds nothing.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{
    Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, NullBufferBuilder, PrimitiveArray, StringArray, StringBuilder,
    StringViewArray, make_view,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float64Type, Int64Type, TimeUnit};
use coldq_functions::kernels::calendar::Zone;
use coldq_functions::kernels::{TimestampFormat, try_cast_array};
use coldq_functions::types::{VARCHAR, format_type, get_ticks_per_second, is_zoned};

use crate::format::{Column, Layout, Notation};
use crate::inference::{convert_inferred_texts, find_literal_offset};
use crate::plain_values::{PlainNumber, parse_date, parse_time, parse_timestamp};
use crate::records::{Field, trim_spaces};
use crate::rows::{Rows, format_excerpt};

impl Layout {
    #[inline(always)]
    pub fn is_null_string(&self, text: &str) -> bool {
        if self.null_strings.is_empty() { text.is_empty() } else { self.null_strings.iter().any(|other| other == text) }
    }

    /// Returns the trimmed text of a field that is not `VARCHAR`, or `None` for NULL.
    #[inline(always)]
    fn map_value<T>(&self, field: Field<'_>, map_text: impl FnOnce(&str) -> T) -> Option<T> {
        let text = field.decode_text(false);
        let trimmed = trim_spaces(&text);
        (!trimmed.is_empty() && !self.is_null_string(trimmed) && !self.is_null_string(&text)).then(|| map_text(trimmed))
    }

    /// Returns the texts from which the values of `fields` are parsed. Some regions write the minus as U+2212.
    pub fn collect_texts<'a>(&self, fields: impl Iterator<Item = Field<'a>>) -> StringArray {
        let mut texts = StringBuilder::new();
        for field in fields {
            let append_text = |text: &str| match text.is_ascii() {
                true => texts.append_value(text),
                false => texts.append_value(text.replace('−', "-")),
            };
            if self.map_value(field, append_text).is_none() {
                texts.append_null();
            }
        }
        texts.finish()
    }
}

/// `format` may be meant for other columns, so a text that starts with an ISO 8601 date need not match it. A literal zone in
/// `format`, such as `Z`, is kept.
fn convert_to_iso_texts(texts: &StringArray, format: &str, unit: TimeUnit) -> Result<ArrayRef> {
    let converted = cast(&parse_formatted_texts(texts, format, &DataType::Timestamp(unit, None))?, &DataType::Utf8)?;
    let has_iso_date = |text: &&str| text.as_bytes().get(..10).and_then(parse_date).is_some();
    let offset = find_literal_offset(format).unwrap_or_default();
    let convert_text = |(converted, text): (Option<&str>, Option<&str>)| {
        converted.map(|converted| format!("{converted}{offset}")).or_else(|| text.filter(has_iso_date).map(Into::into))
    };
    Ok(Arc::new(converted.as_string::<i32>().iter().zip(texts).map(convert_text).collect::<StringViewArray>()))
}

/// Gives NULL for a text that does not match `format`, or has more digits than `data_type`. As in DuckDB, a `DATE` ignores
/// the text's zone, and a timestamp without a zone ignores a name (`%Z`) but is moved to UTC by an offset (`%z`).
pub(crate) fn parse_formatted_texts(texts: &StringArray, format: &str, data_type: &DataType) -> Result<ArrayRef> {
    let ignores_zone = *data_type == DataType::Date32 || !is_zoned(data_type) && format.contains("%Z");
    let format = TimestampFormat::parse(format)?;
    let instants = texts.iter().map(|text| {
        format.parse_local_time(text?).map(|(local, offset)| if ignores_zone { local } else { local - offset })
    });
    if *data_type == DataType::Date32 {
        let days = instants.map(|instant| Some(instant?.date_naive().to_epoch_days()));
        return Ok(Arc::new(days.collect::<PrimitiveArray<Date32Type>>()));
    }
    let ticks = instants.map(|instant| match get_ticks_per_second(data_type) {
        1_000_000 => instant?.timestamp_subsec_nanos().is_multiple_of(1000).then_some(instant?.timestamp_micros()),
        _ => instant?.timestamp_nanos_opt(),
    });
    Ok(cast(&ticks.collect::<PrimitiveArray<Int64Type>>(), data_type)?)
}

/// The fields of one column in one block.
pub(crate) struct ColumnBlock<'a> {
    pub layout: &'a Layout,
    pub column: &'a Column,
    pub rows: &'a Rows<'a>,
}

impl ColumnBlock<'_> {
    #[inline]
    fn list_fields(&self) -> impl ExactSizeIterator<Item = Field<'_>> {
        let field_index = self.column.field_index;
        self.rows.list_records().map(move |record| record.get_field(field_index))
    }

    /// `zone` is that of a declared `TIMESTAMPTZ` without an offset.
    pub fn convert_fields(&self, zone: &Zone) -> Result<ArrayRef> {
        if self.column.data_type == VARCHAR {
            return Ok(Arc::new(self.convert_strings()));
        }
        self.convert_plain_values().map_or_else(|| self.convert_any_values(zone), Ok)
    }

    fn convert_strings(&self) -> StringViewArray {
        let (field_index, is_trimmed) = (self.column.field_index, self.layout.drops_padding);
        let (is_verbatim, mut long_values) = (!is_trimmed && !self.rows.has_quotes, Vec::<u8>::new());
        let mut create_view = |field: Field<'_>| {
            let text = field.decode_text(is_trimmed);
            let view = make_view(text.as_bytes(), 0, long_values.len() as u32);
            if text.len() > MAX_INLINE_VIEW_LEN as usize {
                long_values.extend(text.as_bytes());
            }
            view
        };
        let views = Vec::from_iter(self.rows.list_records().map(|record| {
            let range = record.get_field_range(field_index);
            match record.text.as_bytes()[range.start..].first_chunk() {
                // Masking a fixed number of bytes takes no branch on the length, which varies from row to row.
                Some(&bytes) if is_verbatim && range.len() <= MAX_INLINE_VIEW_LEN as usize => {
                    (u128::from_le_bytes(bytes) & ((1 << (8 * range.len())) - 1)) << 32 | range.len() as u128
                }
                _ => create_view(record.get_field(field_index)),
            }
        }));
        let (views, buffers) = (ScalarBuffer::from(views), Arc::<[Buffer]>::from([Buffer::from_vec(long_values)]));
        // SAFETY: each view has a whole field of UTF-8 text, either inline with zero padding or in `long_values`.
        let create_array =
            |nulls| unsafe { StringViewArray::new_unchecked(views.clone(), Arc::clone(&buffers), nulls) };
        let (strings, row_count) = (create_array(None), views.len());
        let validity = match self.layout.null_strings.is_empty() {
            true => BooleanBuffer::collect_bool(row_count, |index| views[index] as u32 != 0),
            false => BooleanBuffer::collect_bool(row_count, |index| !self.layout.is_null_string(strings.value(index))),
        };
        create_array(Some(NullBuffer::new(validity)).filter(|nulls| nulls.null_count() > 0))
    }

    #[inline]
    fn parse_each<T: ArrowPrimitiveType>(
        &self,
        parse_value: impl Fn(&[u8]) -> Option<T::Native>,
    ) -> Option<PrimitiveArray<T>> {
        let (records, field_index) = (self.rows.list_records(), self.column.field_index);
        let (mut values, mut nulls) = (Vec::with_capacity(records.len()), NullBufferBuilder::new(records.len()));
        // A placeholder such as `-1` is also a value.
        let has_plain_nulls = self.layout.null_strings.iter().any(|text| parse_value(text.as_bytes()).is_some());
        for record in records {
            let value = match parse_value(&record.text.as_bytes()[record.get_field_range(field_index)]) {
                Some(value) if !has_plain_nulls => value,
                _ => self
                    .layout
                    .map_value(record.get_field(field_index), |text| parse_value(text.as_bytes()))
                    .unwrap_or_else(|| {
                        nulls.append_n_non_nulls(values.len() - nulls.len());
                        nulls.append_null();
                        Some(T::Native::default())
                    })?,
            };
            values.push(value);
        }
        nulls.append_n_non_nulls(values.len() - nulls.len());
        Some(PrimitiveArray::new(values.into(), nulls.finish()))
    }

    /// Returns `None` unless every value has the usual spelling of its type.
    fn convert_plain_values(&self) -> Option<ArrayRef> {
        let (data_type, is_declared) = (&self.column.data_type, self.column.notation == Notation::Declared);
        if !is_declared && self.column.notation != Notation::Standard {
            return None;
        }
        let time_scale = get_ticks_per_second(data_type).ilog10() as usize;
        let integers: PrimitiveArray<Int64Type> = match *data_type {
            DataType::Float64 => {
                return Some(Arc::new(self.parse_each::<Float64Type>(
                    #[inline(always)]
                    |text| {
                        let number = PlainNumber::parse(text, is_declared)?;
                        number
                            .convert_to_double()
                            .or_else(|| str::from_utf8(text).ok()?.parse().ok().filter(|_| number.has_fraction()))
                    },
                )?));
            }
            DataType::Decimal128(precision, scale) => {
                let limit = 10_i128.pow(precision.into());
                let decimals = self.parse_each::<Decimal128Type>(
                    #[inline(always)]
                    |text| {
                        let value =
                            i128::from(PlainNumber::parse(text, is_declared)?.convert_to_fixed_point(scale as usize)?);
                        (value.abs() < limit).then_some(value)
                    },
                )?;
                return Some(Arc::new(decimals.with_data_type(data_type.clone())));
            }
            DataType::Date32 => {
                return Some(Arc::new(self.parse_each::<Date32Type>(parse_date)?));
            }
            DataType::Time64(_) => self.parse_each(|text| parse_time(text, time_scale))?,
            DataType::Timestamp(_, ref zone) => {
                self.parse_each(|text| parse_timestamp(text, time_scale, zone.is_some()))?
            }
            _ if data_type.is_integer() => self.parse_each(
                #[inline(always)]
                |text| PlainNumber::parse(text, is_declared)?.convert_to_fixed_point(0),
            )?,
            _ => return None,
        };
        cast(&integers, data_type).ok().filter(|values| values.null_count() == integers.null_count())
    }

    fn convert_any_values(&self, zone: &Zone) -> Result<ArrayRef> {
        let Column { name, data_type, notation, .. } = self.column;
        let texts = self.layout.collect_texts(self.list_fields());
        let (values, advice) = match notation {
            Notation::Declared => (try_cast_array(&cast(&texts, &VARCHAR)?, data_type, zone)?, String::new()),
            Notation::Formatted(format) => {
                let values = match *data_type {
                    DataType::Timestamp(unit, Some(_)) if !format.to_lowercase().contains("%z") => {
                        try_cast_array(&convert_to_iso_texts(&texts, format, unit)?, data_type, zone)?
                    }
                    _ => parse_formatted_texts(&texts, format, data_type)?,
                };
                (values, format!(" in the format `{format}`"))
            }
            _ => (
                convert_inferred_texts(&texts, notation, data_type)?,
                " like the values from which the type was inferred; name its type with `types` or `columns`".to_owned(),
            ),
        };
        let mut records = self.rows.list_records().enumerate();
        let Some((index, record)) = records.find(|&(index, _)| texts.is_valid(index) && values.is_null(index)) else {
            return Ok(values);
        };
        let (value, type_name) = (format_excerpt(texts.value(index)), format_type(data_type));
        Err(record.create_error(format!("has {value} in column `{name}`, which is no {type_name}{advice}")).into())
    }
}

#[cfg(test)]
mod tests {
    use coldq_functions::types::parse_type;
    use rand::prelude::*;

    use super::*;
    use crate::CsvOptions;
    use crate::inference::infer_format;
    use crate::rows::RowSplitter;

    /// Replaces, inserts or deletes up to two characters.
    fn mutate_text(text: &str, random: &mut StdRng) -> String {
        let mut text = text.to_owned();
        for _ in 0..random.random_range(0..3) {
            let index = random.random_range(0..text.len());
            let character = char::from(*b"00112345678999.-+:eZT ".choose(random).unwrap()).to_string();
            text.replace_range(index..index + random.random_range(0..2), &character[random.random_range(0..5) / 4..]);
        }
        text
    }

    #[test]
    fn plain_values_equal_those_of_casts_and_of_inference() -> Result<()> {
        let (zone, mut random) = (Zone::parse("America/New_York")?, StdRng::seed_from_u64(1));
        for (type_name, example, is_inferable) in [
            ("BIGINT", "-9223372036854775807", true),
            ("BIGINT", "100", true),
            ("UTINYINT", "250", false),
            ("DOUBLE", "-0.00", true),
            ("DOUBLE", "1234567.12345678", true),
            ("DOUBLE", "900719925474099", true),
            ("DECIMAL(5,2)", "999.5", false),
            ("DECIMAL(38,2)", "-1234567890123456.25", true),
            ("DATE", "2024-02-29", true),
            ("TIME", "23:59:59.12345", true),
            ("TIME_NS", "09:30:00.12345678", true),
            ("TIMESTAMP", "1969-12-31 23:50:50.12345", true),
            ("TIMESTAMP_NS", "2262-04-11T23:47:16.85477580", true),
            ("TIMESTAMPTZ", "2026-01-05 09:30:00-05:30", true),
            ("TIMESTAMPTZ", "2026-01-05 09:30:00.5+10", true),
        ] {
            let columns = Some(vec![("v".to_owned(), parse_type(type_name)?)]);
            let options = CsvOptions { columns, has_header: Some(false), ..CsvOptions::default() };
            let (mut format, mut plain_count) = (infer_format(&options, &[])?, 0);
            // Each text is a first line, but none is a header.
            format.layout.number_field_indices.clear();
            for _ in 0..5000 {
                let is_inferred = is_inferable && random.random();
                format.columns[0].notation = if is_inferred { Notation::Standard } else { Notation::Declared };
                let (layout, text) = (&format.layout, mutate_text(example, &mut random));
                let rows = RowSplitter::new(layout, true, true).split_block(layout, &text, true)?;
                let block = ColumnBlock { layout, column: &format.columns[0], rows: &rows };
                if let Some(values) = block.convert_plain_values() {
                    assert_eq!(
                        Some(&values),
                        block.convert_any_values(&zone).ok().as_ref(),
                        "{text}, is_inferred={is_inferred}"
                    );
                    plain_count += 1;
                }
            }
            assert!(plain_count > 1500, "{type_name}: plain_count={plain_count}");
        }
        Ok(())
    }
}
