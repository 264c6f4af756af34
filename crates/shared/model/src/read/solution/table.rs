//! Solutions as spreadsheets and data frames save them: CSV with a comma, a semicolon or a tab.

use super::{
    SolutionParser,
    header::{Header, is_header, is_index_header},
    iter_lines,
    numbers::{DecimalSeparators, may_group_digits, parse_value},
    pairs::is_plain_pair,
    records::RecordReader,
    rows::{Row, describe_bad_row, starts_with_comment},
    strip_keyword,
};
use crate::read::error::{ParseResult, bail};

/// By descending priority: a name or a number is most likely to contain a comma.
pub(super) const DELIMITERS: [char; 3] = [';', '\t', ','];

/// A table may have this many cells, plus `MAX_CELLS_PER_COLUMN` for each column of the model.
const UNRESTRICTED_CELL_COUNT: usize = 16_000_000;
const MAX_CELLS_PER_COLUMN: usize = 64;

/// Returns the delimiter of Excel's first line `sep=;`.
pub(super) fn parse_separator_line(line: &str) -> Option<char> {
    let text = strip_keyword(line.trim_matches('"'), "sep=")?;
    text.chars().next().or(Some('\t')).filter(char::is_ascii)
}

/// Returns the delimiter of a table that has no header and names no column.
pub(super) fn find_last_delimiter(text: &str) -> Option<char> {
    let line = text.rsplit('\n').find(|line| !line.trim().is_empty() && !line.starts_with('#'))?;
    DELIMITERS.into_iter().find(|&delimiter| line.contains(delimiter))
}

impl SolutionParser<'_> {
    /// Counts the cells under all delimiters, since each of them is tried.
    pub(super) fn check_cell_count(&self, text: &str) -> ParseResult {
        let count_delimiters = |text: &str| text.matches(DELIMITERS).count();
        let counts = self.model.column_names.iter().map(|name| count_delimiters(name));
        let max_count = counts.map(|count| count + MAX_CELLS_PER_COLUMN).sum::<usize>()
            + UNRESTRICTED_CELL_COUNT;
        let cell_count = count_delimiters(text);
        if cell_count > max_count {
            bail!(
                "the file has {cell_count} cells, which exceeds the limit of {max_count} for this model"
            );
        }
        Ok(())
    }

    /// Returns the first line up to `last_line_number` that shows a delimiter, and that delimiter.
    pub(super) fn find_first_table_row(
        &self,
        text: &str,
        last_line_number: u64,
    ) -> Option<(u64, char)> {
        let (line_number, line) = iter_lines(text).next()?;
        if let Some(delimiter) = parse_separator_line(line) {
            return Some((line_number, delimiter));
        }
        let (mut first_row, mut last_line_number) = (None, last_line_number);
        for delimiter in DELIMITERS.into_iter().filter(|&delimiter| text.contains(delimiter)) {
            let mut records = RecordReader::new(text, delimiter);
            while let Ok(Some(record)) = records.read_record()
                && record.line_number <= last_line_number
            {
                if !starts_with_comment(&record)
                    && (delimiter == '\t' || !is_plain_pair(record.text))
                    && (is_header(&record) || self.is_column_row(&record))
                {
                    first_row = Some((record.line_number, delimiter));
                    last_line_number = record.line_number - 1;
                }
            }
        }
        first_row
    }

    /// Returns the line of the first header, or 0 if a row with a column precedes it.
    fn find_first_header(&self, text: &str, delimiter: char) -> u64 {
        let (mut records, mut index_header) = (RecordReader::new(text, delimiter), None);
        while let Ok(Some(record)) = records.read_record() {
            if is_header(&record) {
                return record.line_number;
            } else if !starts_with_comment(&record) && self.is_column_row(&record) {
                // Beside further cells, a number may be a row number that also names a column.
                let has_index = record.get_cell(0).is_some_and(|cell| {
                    self.columns.is_column(cell)
                        && (record.count_cells() == 2 || cell.parse::<u64>().is_err())
                });
                return index_header
                    .filter(|&(_, cell_count)| has_index && cell_count == record.count_cells())
                    .map_or(0, |(line_number, _)| line_number);
            } else if is_index_header(&record) {
                index_header = Some((record.line_number, record.count_cells()));
            }
        }
        0
    }

    pub(super) fn parse_table(&mut self, text: &str, delimiter: char) -> ParseResult {
        let header_line_number = self.find_first_header(text, delimiter);
        let (mut records, mut header) = (RecordReader::new(text, delimiter), None);
        let (mut separators, mut grouped_values) = (DecimalSeparators::default(), Vec::new());
        // The error about a title below the first values, unless a header follows it.
        let mut title_error = None;
        // Without a header, `Plan;12.03` may be a title, and shows no decimal separator.
        let mut is_below_titles = false;
        while let Some(record) = records.read_record()? {
            self.line_number = record.line_number;
            if record.has_open_quote(|cell| self.columns.is_column(cell)) {
                bail!("a quoted cell does not end");
            }
            let row = match &header {
                _ if record.iter_cells().next().is_none() => Row::Skipped,
                Some(header) => self.classify_labelled_row(&record, header)?,
                None if record.line_number < header_line_number => self.classify_title(&record)?,
                None if record.line_number == header_line_number => {
                    Row::Header(Header::parse_record(&record)?)
                }
                None => self.classify_unlabelled_row(&record)?,
            };
            match row {
                Row::Entry { name, value } => {
                    title_error.take().map_or(Ok(()), Err)?;
                    self.add_number(name, parse_value(value)?)?;
                    is_below_titles |= header.is_some() || self.columns.is_column(name);
                    if may_group_digits(value) {
                        grouped_values.push((record.line_number, value.to_owned()));
                    } else if is_below_titles {
                        separators.add_value(value);
                    }
                }
                Row::Header(next_header) => (header, title_error) = (Some(next_header), None),
                Row::Title if header.is_some() || is_below_titles => {
                    let error = || describe_bad_row(&record).with_line_number(record.line_number);
                    title_error.get_or_insert_with(error);
                }
                Row::Title => {}
                Row::Skipped => self.handle_comment(record.text.trim_end_matches(delimiter))?,
            }
        }
        title_error.map_or(Ok(()), Err)?;
        grouped_values.iter().try_for_each(|(line_number, value)| {
            self.line_number = *line_number;
            separators.check_value(value, delimiter)
        })
    }
}
