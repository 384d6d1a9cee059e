//! Splits CSV text into fields.
//!
//! The `csv` crate does not report whether a field was quoted, which decides whether its spaces and an empty row count,
//! and it takes a quote after a space for text.

use std::borrow::Cow;

use anyhow::{Context, Result, ensure};

pub struct Field<'a> {
    /// Trimmed unless it is quoted.
    pub text: Cow<'a, str>,
    is_quoted: bool,
}

pub struct Record<'a> {
    pub line_number: usize,
    pub fields: Vec<Field<'a>>,
}

/// Skips empty lines and rows of only separators, which spreadsheets save for their formatted empty rows.
pub struct RecordReader<'a> {
    /// With LF, CRLF or CR line ends.
    rest: &'a str,
    delimiter: char,
    line_number: usize,
}

impl<'a> RecordReader<'a> {
    pub fn new(text: &'a str, delimiter: char, first_line_number: usize) -> Self {
        Self { rest: text, delimiter, line_number: first_line_number }
    }

    fn skip_spaces(&mut self) {
        let terminators = [self.delimiter, '\n', '\r'];
        self.rest = self.rest.trim_start_matches(|next: char| next.is_whitespace() && !terminators.contains(&next));
    }

    /// Stops before the delimiter or the line end.
    fn read_field(&mut self) -> Result<Field<'a>> {
        let (terminators, line_number) = ([self.delimiter, '\n', '\r'], self.line_number);
        self.skip_spaces();
        let Some(quoted) = self.rest.strip_prefix('"') else {
            let (text, rest) = self.rest.split_at(self.rest.find(terminators).unwrap_or(self.rest.len()));
            self.rest = rest;
            return Ok(Field { text: text.trim_end().into(), is_quoted: false });
        };
        let mut length = 0;
        loop {
            let offset = quoted[length..].find('"');
            length += offset.with_context(|| format!("line {line_number} has a `\"` without its closing quote"))?;
            if !quoted[length + 1..].starts_with('"') {
                break;
            }
            length += 2;
        }
        let text = &quoted[..length];
        self.rest = &quoted[length + 1..];
        self.line_number += text.matches(['\n', '\r']).count() - text.matches("\r\n").count();
        self.skip_spaces();
        ensure!(
            self.rest.is_empty() || self.rest.starts_with(terminators),
            "the field that starts with `\"` in line {line_number} has text after its closing quote; quote the whole \
             field, and double each `\"` in it"
        );
        Ok(Field {
            text: if text.contains('"') { text.replace("\"\"", "\"").into() } else { text.into() },
            is_quoted: true,
        })
    }

    fn read_record(&mut self) -> Result<Record<'a>> {
        let mut record = Record { line_number: self.line_number, fields: vec![self.read_field()?] };
        while let Some(rest) = self.rest.strip_prefix(self.delimiter) {
            self.rest = rest;
            record.fields.push(self.read_field()?);
        }
        self.rest = self.rest.strip_prefix("\r\n").or_else(|| self.rest.strip_prefix(['\n', '\r'])).unwrap_or_default();
        self.line_number += 1;
        Ok(record)
    }
}

impl<'a> Iterator for RecordReader<'a> {
    type Item = Result<Record<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.rest.is_empty() {
            match self.read_record() {
                Ok(record) if record.fields.iter().all(|field| field.text.is_empty() && !field.is_quoted) => {}
                Ok(record) => return Some(Ok(record)),
                Err(error) => {
                    self.rest = "";
                    return Some(Err(error));
                }
            }
        }
        None
    }
}
