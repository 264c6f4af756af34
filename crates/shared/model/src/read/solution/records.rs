//! The records of a CSV text, with their lines and within a size limit.

use std::io::{self, Read};

use super::numbers::is_value;
use crate::read::error::{ParseError, ParseResult};

/// A record takes 8 bytes of memory per cell.
const MAX_RECORD_BYTES: u64 = 1 << 20;

pub(super) struct Record<'a> {
    /// The first line of the record.
    pub line_number: u64,
    /// As in the file, trimmed.
    pub text: &'a str,
    pub delimiter: char,
    cells: &'a csv::StringRecord,
}

impl<'a> Record<'a> {
    pub fn count_cells(&self) -> usize {
        self.cells.len()
    }

    pub fn get_cell(&self, index: usize) -> Option<&'a str> {
        self.cells.get(index).map(str::trim)
    }

    /// Yields the index and the text of each cell that is not blank.
    pub fn iter_cells(&self) -> impl Iterator<Item = (usize, &'a str)> + Clone + use<'a> {
        let cells = self.cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty());
        cells.map(|(index, cell)| (index, cell.trim())).filter(|(_, cell)| !cell.is_empty())
    }

    /// Whether a stray quote has joined lines: a cell with a line break is not quoted as a whole, or
    /// one of its later lines has a value and a cell that satisfies `is_column`.
    pub fn has_open_quote(&self, is_column: impl Fn(&str) -> bool) -> bool {
        let is_row = |line: &str| {
            let mut cells = line.split(self.delimiter).map(|cell| cell.trim().trim_matches('"'));
            cells.clone().any(&is_column) && cells.any(is_value)
        };
        let mut rest = self.text;
        self.cells.iter().filter(|cell| cell.contains('\n')).any(|cell| {
            let quoted_cell = format!("\"{}\"", cell.replace('"', "\"\""));
            let Some((_, tail)) = rest.split_once(&quoted_cell) else { return true };
            rest = tail;
            cell.split('\n').skip(1).any(is_row)
        })
    }
}

pub(super) struct RecordReader<'a> {
    text: &'a str,
    delimiter: char,
    reader: csv::Reader<io::Take<&'a [u8]>>,
    cells: csv::StringRecord,
}

impl<'a> RecordReader<'a> {
    /// `delimiter` is ASCII.
    pub fn new(text: &'a str, delimiter: char) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(delimiter as u8).has_headers(false).flexible(true);
        let reader = builder.from_reader(text.as_bytes().take(0));
        Self { text, delimiter, reader, cells: csv::StringRecord::new() }
    }

    pub fn read_record(&mut self) -> ParseResult<Option<Record<'_>>> {
        let start = self.reader.position().clone();
        let rest = &self.text[start.byte() as usize..];
        let blank_line_count = (rest.len() - rest.trim_start_matches('\n').len()) as u64;
        let line_number = start.line() + blank_line_count;
        self.reader.get_mut().set_limit(blank_line_count + MAX_RECORD_BYTES);
        let result = self.reader.read_record(&mut self.cells);
        let length = self.reader.position().byte() - start.byte();
        if result.is_err() || length >= blank_line_count + MAX_RECORD_BYTES {
            let message = format!(
                "the row exceeds the limit of {} MiB, or a quoted cell does not end",
                MAX_RECORD_BYTES >> 20
            );
            return Err(ParseError::new(message).with_line_number(line_number));
        }
        let text = rest[..length as usize].trim();
        Ok(matches!(result, Ok(true)).then_some(Record {
            line_number,
            text,
            delimiter: self.delimiter,
            cells: &self.cells,
        }))
    }
}
