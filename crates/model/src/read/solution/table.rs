//! Solutions as spreadsheets and data frames save them: CSV with a comma, a semicolon or a tab.

use super::{Line, SolutionParser, split_entry};
use crate::read::{
    error::{ParseError, ParseResult, bail},
    text::{is_keyword, parse_number, quote_text},
};

const NAME_HEADERS: &[&str] =
    &["name", "variable", "var", "varname", "variable name", "variable_name", "column"];
const VALUE_HEADERS: &[&str] = &["value", "val", "x", "varvalue", "solution", "level", "wert"];

/// Returns the cell delimiter if `lines` are a table, and not `NAME VALUE` lines.
pub(super) fn detect_delimiter(lines: &[Line]) -> Option<char> {
    let is_entry = |text: &str| {
        split_entry(text).is_ok_and(|(name, value)| {
            !name.ends_with([',', ';'])
                && !name.contains(['\t', '"'])
                && parse_number(value.as_bytes()).is_ok()
        })
    };
    [';', '\t', ','].into_iter().find(|&delimiter| {
        let mut delimited = lines.iter().filter(|line| line.text.contains(delimiter));
        let is_frequent = 2 * delimited.clone().count() >= lines.len()
            || lines.last().is_some_and(|line| line.text.contains(delimiter));
        is_frequent && delimited.any(|line| !is_entry(line.text.trim()))
    })
}

fn split_cells(lines: &[Line], delimiter: char) -> ParseResult<Vec<csv::StringRecord>> {
    let text: String = lines.iter().flat_map(|line| [&line.text, "\n"]).collect();
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter as u8).has_headers(false).flexible(true);
    let records = builder.from_reader(text.as_bytes()).into_records();
    (records.zip(lines))
        .map(|(record, line)| match record {
            Ok(mut record) if !record.as_slice().contains('\n') => {
                record.trim();
                Ok(record)
            }
            _ => Err(ParseError::new("a quoted cell does not end").with_line_number(line.number)),
        })
        .collect()
}

/// Returns the indices of the name and value cells if `record` is a header that names both.
fn find_header_cells(record: &csv::StringRecord) -> Option<(usize, usize)> {
    let find_cell = |headers: &[&str]| {
        (headers.iter())
            .find_map(|header| record.iter().position(|cell| cell.eq_ignore_ascii_case(header)))
    };
    find_cell(NAME_HEADERS).zip(find_cell(VALUE_HEADERS))
}

/// Whether `separator` in `cell` may group thousands, as in `1,234`.
fn may_group_digits(cell: &str, separator: char) -> bool {
    cell.trim_start_matches(['-', '+']).split_once(separator).is_some_and(|(head, tail)| {
        (1..=3).contains(&head.len())
            && !head.starts_with('0')
            && tail.len() == 3
            && head.bytes().chain(tail.bytes()).all(|byte| byte.is_ascii_digit())
    })
}

/// How a table writes numbers.
struct NumberFormat {
    has_decimal_comma: bool,
    has_decimal_point: bool,
}

impl NumberFormat {
    fn detect_format(records: &[csv::StringRecord], delimiter: char) -> Self {
        let is_decimal_separator = |separator: char| {
            records.iter().flatten().any(|cell| {
                cell.contains(separator)
                    && !may_group_digits(cell, separator)
                    && cell.replace(',', ".").parse::<f64>().is_ok()
            })
        };
        let (has_comma, has_point) = (is_decimal_separator(','), is_decimal_separator('.'));
        Self {
            has_decimal_comma: has_comma && !has_point,
            has_decimal_point: !has_comma && (has_point || delimiter != ';'),
        }
    }

    fn parse_cell(&self, cell: &str) -> ParseResult<f64> {
        if is_keyword(cell.as_bytes(), &["true", "false"]) {
            return Ok(f64::from(cell.eq_ignore_ascii_case("true")));
        }
        if may_group_digits(cell, ',') && !self.has_decimal_comma
            || may_group_digits(cell, '.') && !self.has_decimal_point
        {
            bail!(
                "the separator in {cell:?} marks either decimals or thousands; save the values \
                 without digit grouping and not with exactly 3 decimals"
            );
        }
        parse_number(cell.replace(',', ".").as_bytes()).or_else(|_| parse_number(cell.as_bytes()))
    }
}

impl SolutionParser<'_, '_> {
    pub(super) fn parse_table(&mut self, lines: &[Line], delimiter: char) -> ParseResult {
        let records = split_cells(lines, delimiter)?;
        let format = NumberFormat::detect_format(&records, delimiter);
        let header = (records.iter().enumerate())
            .find_map(|(index, record)| Some((index, find_header_cells(record)?)));
        for (index, (record, line)) in records.iter().zip(lines).enumerate() {
            self.line_number = line.number;
            let cells: Vec<&str> = record.iter().filter(|cell| !cell.is_empty()).collect();
            match header {
                _ if cells.is_empty() || find_header_cells(record).is_some() => {}
                Some((header_index, _)) if index < header_index => self.skip_title(cells[0], line),
                Some((header_index, (name_index, value_index))) => {
                    let cell_count = records[header_index].len();
                    let has_excess = record.iter().skip(cell_count).any(|cell| !cell.is_empty());
                    match record.get(name_index).zip(record.get(value_index)) {
                        Some((_, "")) if !has_excess => {}
                        Some((name, value)) if !has_excess && !name.is_empty() => {
                            self.add_number(name, format.parse_cell(value)?)?;
                        }
                        _ => bail!(
                            "expected a name and a value in {cell_count} cells, as in the header, \
                             found {}; quote a cell that contains {delimiter:?}",
                            quote_text(line.text.as_bytes())
                        ),
                    }
                }
                None => self.handle_unlabelled_row(&cells, record.len(), &format, line)?,
            }
        }
        Ok(())
    }

    /// Handles the nonempty `cells` of a row in a table without a known header.
    fn handle_unlabelled_row(
        &mut self,
        cells: &[&str],
        cell_count: usize,
        format: &NumberFormat,
        line: &Line,
    ) -> ParseResult {
        let has_no_digit = |cell: &str| !cell.contains(|c: char| c.is_ascii_digit());
        match *cells {
            [name] if cell_count > 1 && !name.contains(' ') => {}
            [title] if self.values.is_empty() => self.skip_title(title, line),
            [name, value] => match format.parse_cell(value) {
                Err(_) if self.values.is_empty() && has_no_digit(value) => {
                    self.skip_title(name, line);
                }
                value => self.add_number(name, value?)?,
            },
            _ => bail!(
                "expected a name cell and a value cell, found {}; a table with other cells needs \
                 a header with \"name\" and \"value\"",
                quote_text(line.text.as_bytes())
            ),
        }
        Ok(())
    }

    /// Skips a line above the values, on the condition that it does not start with a column name.
    fn skip_title(&mut self, first_cell: &str, line: &Line) {
        let name = first_cell.split_whitespace().next().unwrap_or_default();
        let text = quote_text(line.text.as_bytes());
        self.add_assumption(name, false, &format!("{text} has no value cell for column {name:?}"));
    }
}
