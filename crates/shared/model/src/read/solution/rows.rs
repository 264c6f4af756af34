//! What a row of a table means. A row that names a column is an entry, has an empty value, or is
//! an error.

use super::{
    SolutionParser,
    header::{Header, is_header},
    numbers::is_value,
    records::Record,
    strip_comment,
    table::{DELIMITERS, parse_separator_line},
};
use crate::read::{
    error::{ParseError, ParseResult, bail},
    text::quote_text,
};

pub(super) enum Row<'a> {
    Entry {
        name: &'a str,
        value: &'a str,
    },
    Header(Header),
    /// Text that may stand only above a table.
    Title,
    /// A comment, an empty row, or a row with an empty value.
    Skipped,
}

/// A cell such as `#4711` or `#N/A` has no space after its `#`.
pub(super) fn starts_with_comment(record: &Record) -> bool {
    record.text.starts_with("# ")
}

/// Returns the index of the first cell from `start` on that has a comment, or the cell count.
fn find_comment_cell(record: &Record, start: usize) -> usize {
    let has_comment = |&(index, cell): &(usize, &str)| {
        index >= start && (strip_comment(cell) != cell || index > start && cell.starts_with("# "))
    };
    record.iter_cells().find(has_comment).map_or(record.count_cells(), |(index, _)| index)
}

pub(super) fn describe_bad_row(record: &Record) -> ParseError {
    ParseError::new(format!(
        "expected a name cell and a value cell, found {}; a table with other cells needs a header \
         with \"name\" and \"value\"",
        quote_text(record.text.as_bytes())
    ))
}

fn reject_column<T>(record: &Record, name: &str) -> ParseResult<T> {
    bail!(
        "{} has no value cell for column {}; expected a name cell and a value cell, with one \
         delimiter in the whole file",
        quote_text(record.text.as_bytes()),
        quote_text(name.as_bytes())
    )
}

impl SolutionParser<'_> {
    /// Whether `record` has a column and a value.
    pub(super) fn is_column_row(&self, record: &Record) -> bool {
        let mut cells = record.iter_cells();
        cells.find(|(_, cell)| self.columns.is_column(cell)).is_some_and(|(name_index, _)| {
            let mut cells = record.iter_cells().filter(|&(index, _)| index != name_index);
            cells.any(|(_, cell)| is_value(strip_comment(cell)))
        })
    }

    fn is_comment_row(&self, record: &Record) -> bool {
        starts_with_comment(record)
            || record.text.starts_with('#')
                && !self.is_column_row(record)
                && !DELIMITERS.iter().any(|&other| self.columns.has_entry(record.text, other))
    }

    /// Classifies a record that gives no value.
    pub(super) fn classify_title<'a>(&self, record: &Record) -> ParseResult<Row<'a>> {
        if self.is_comment_row(record) || parse_separator_line(record.text).is_some() {
            return Ok(Row::Skipped);
        }
        let mut cells = record.iter_cells().map(|(_, cell)| cell);
        let column = (cells.clone().find_map(|cell| self.columns.find_column(cell)))
            .or_else(|| self.columns.find_cell(cells.next()?))
            .or_else(|| self.columns.find_cell(record.text));
        column.map_or(Ok(Row::Title), |name| reject_column(record, name))
    }

    /// Classifies a record with a name cell and a value cell, which may be empty.
    fn classify_entry<'a>(
        &self,
        record: &Record,
        name: &'a str,
        value: &'a str,
    ) -> ParseResult<Row<'a>> {
        if !self.columns.is_column(name) {
            // The cell may be a part of a row with another delimiter.
            let find_head =
                |delimiter| self.columns.find_typed_column(name.split_once(delimiter)?.0);
            let column = DELIMITERS.into_iter().chain(['=']).find_map(find_head);
            // The name itself may contain commas.
            let has_entry = |other| {
                (value.is_empty() || other != ',' && other != record.delimiter)
                    && self.columns.has_entry(record.text, other)
            };
            if let Some(column) = column {
                return reject_column(record, column);
            } else if DELIMITERS.into_iter().any(has_entry) {
                return Err(describe_bad_row(record));
            }
        }
        Ok(if value.is_empty() { Row::Skipped } else { Row::Entry { name, value } })
    }

    pub(super) fn classify_labelled_row<'a>(
        &self,
        record: &Record<'a>,
        header: &Header,
    ) -> ParseResult<Row<'a>> {
        let delimiter = record.delimiter;
        let Header { name_index, value_index, cell_count, .. } = *header;
        let mut name = record.get_cell(name_index).unwrap_or_default();
        if name_index > value_index && !self.columns.is_column(name) {
            name = strip_comment(name);
        }
        let value = record.get_cell(value_index).map(strip_comment);
        let (is_column, has_value) = (self.columns.is_column(name), value.is_some_and(is_value));
        let quote_row = || quote_text(record.text.as_bytes());
        if record.text == header.text {
            return Ok(Row::Skipped);
        } else if starts_with_comment(record) && name_index > 0 && is_column && has_value {
            bail!("{} is either a comment or a row; remove the line or its \"# \"", quote_row());
        } else if record.text.starts_with('#') && name_index == 0 && !is_column {
            // `#x,1` is a row that is commented out. Its other cells may name columns.
            if self.is_comment_row(record) {
                return Ok(Row::Skipped);
            } else if let Some(value) = value.filter(|_| has_value) {
                return self.classify_entry(record, name, value).map(|_| Row::Skipped);
            }
        } else if !is_column && !has_value && is_header(record) && !starts_with_comment(record) {
            return Header::parse_record(record).map(Row::Header);
        } else if self.is_comment_row(record)
            && name_index > 0
            && !has_value
            && (!is_column || starts_with_comment(record))
        {
            return Ok(Row::Skipped);
        }
        let end = find_comment_cell(record, name_index.max(value_index));
        // `x,1,5,` under `name,value,remark` is 1.5 and an empty remark.
        let has_excess = record.iter_cells().any(|(index, _)| index >= cell_count && index <= end)
            || delimiter == ','
                && end == record.count_cells()
                && end > cell_count
                && record.get_cell(value_index + 1).is_some_and(|cell| cell.parse::<u64>().is_ok());
        let mut other_names =
            header.other_name_indices.iter().filter_map(|&index| record.get_cell(index));
        match value {
            _ if !is_column && other_names.any(|name| self.columns.is_column(name)) => bail!(
                "{} names a column in another cell than the name cell; label only that cell",
                quote_row()
            ),
            None => self.classify_title(record),
            Some(value) if !has_excess && (value.is_empty() || !name.is_empty()) => {
                self.classify_entry(record, name, value)
            }
            _ => bail!(
                "expected a name and a value in {cell_count} cells, as in the header, found {}; \
                 quote a cell that contains {delimiter:?}",
                quote_row()
            ),
        }
    }

    /// Without a header, a row has only a name and, in the next cell, a value.
    pub(super) fn classify_unlabelled_row<'a>(&self, record: &Record<'a>) -> ParseResult<Row<'a>> {
        let Some((name_index, name)) = record.iter_cells().next() else { return Ok(Row::Skipped) };
        let value = record.get_cell(name_index + 1).map(strip_comment);
        let is_column = self.columns.is_column(name);
        if is_header(record) && (self.values.is_empty() || !starts_with_comment(record)) {
            return Header::parse_record(record).map(Row::Header);
        } else if !is_column && self.is_comment_row(record) {
            return Ok(Row::Skipped);
        }
        let end = find_comment_cell(record, name_index + 1);
        if record.iter_cells().any(|(index, _)| index > name_index + 1 && index <= end) {
            return Err(describe_bad_row(record));
        }
        let is_numeric =
            |value: &str| value.starts_with(|c: char| c.is_ascii_digit() || "+-.".contains(c));
        match value {
            // Above the table it is a title, such as the `,0` of a pandas series.
            None | Some("") if !is_column && is_value(name) && !self.values.is_empty() => {
                Err(describe_bad_row(record))
            }
            Some("") if is_column || !name.contains(' ') => self.classify_entry(record, name, ""),
            Some(value) if is_value(value) || is_numeric(value) => {
                self.classify_entry(record, name, value)
            }
            Some(value) if is_column && !self.values.is_empty() => Ok(Row::Entry { name, value }),
            _ => self.classify_title(record),
        }
    }
}
