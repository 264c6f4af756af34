//! Solution files of MIPLIB, Gurobi, HiGHS, CPLEX, Xpress, SCIP, CBC and python-mip, and CSV.
//!
//! The format is decided once for a file. Every line is then used, is a comment, a title or empty,
//! or is an error. A name may contain any delimiter or comment marker, so where a line has two
//! readings, the one that names a column of the model holds.

mod columns;
mod cplex;
mod header;
mod numbers;
mod pairs;
mod records;
mod rows;
mod solvers;
mod table;

use std::{io::Read, path::Path};

use indexmap::IndexMap;

use self::columns::ColumnIndex;
use super::{
    encoding::FileEncoding,
    error::{ParseResult, ReadError, bail},
    lines::{LineReader, open_file, parse_stream},
    text::{
        check_line_spacing, check_name_length, decode_text, is_invisible, parse_number, quote_text,
    },
};
use crate::{Model, NamedSolution};

/// See [`LineReader::check_expansion`]. A line with a distinct name takes about 2 compressed bytes.
const LINE_DENSITY_LIMIT: (u64, u64) = (1_000_000, 2);
/// A file may have this size, plus the name and `MAX_ENTRY_BYTES` for each row and column.
const UNRESTRICTED_BYTES: usize = 64 << 20;
const MAX_ENTRY_BYTES: usize = 512;
/// A file may list this many names more than the model has columns.
const MAX_EXCESS_NAME_COUNT: usize = 2_000_000;

pub fn read_solution(path: impl AsRef<Path>, model: &Model) -> Result<NamedSolution, ReadError> {
    parse_solution(open_file(path.as_ref())?, &path.as_ref().to_string_lossy(), model)
}

/// Reads a solution for `model` from a stream. `file_name` appears in messages.
pub fn parse_solution(
    input: impl Read,
    file_name: &str,
    model: &Model,
) -> Result<NamedSolution, ReadError> {
    parse_stream(input, file_name, |lines| {
        let text = read_text(lines, model)?;
        let mut parser = SolutionParser {
            model,
            columns: ColumnIndex::new(model),
            line_number: 0,
            objective: None,
            violated_row_count: None,
            omits_zeros: false,
            values: Default::default(),
        };
        parser.parse_file(&text).map_err(|error| error.with_line_number(parser.line_number))?;
        let SolutionParser { objective, violated_row_count, omits_zeros, values, .. } = parser;
        if objective.is_none() && !omits_zeros && values.is_empty() {
            bail!("the file contains no solution");
        }
        let values = values.into_iter().collect();
        Ok(NamedSolution { objective, violated_row_count, omits_zeros, values })
    })
}

/// Returns the decoded file, with LF after each line.
fn read_text(lines: &mut LineReader, model: &Model) -> ParseResult<String> {
    let names = model.column_names.iter().chain(&model.row_names);
    let max_bytes =
        UNRESTRICTED_BYTES + names.map(|name| name.len() + MAX_ENTRY_BYTES).sum::<usize>();
    let (mut bytes, mut encoding, mut is_xml) = (Vec::new(), FileEncoding::default(), None);
    while lines.read_line()?.is_some() {
        let line = lines.get_line();
        lines.check_expansion("lines", lines.line_number, LINE_DENSITY_LIMIT)?;
        if bytes.len() + line.len() > max_bytes {
            bail!("the solution exceeds the limit of {} MiB for this model", max_bytes >> 20);
        }
        encoding.check_text(line)?;
        bytes.extend(line);
        bytes.push(b'\n');
        if !line.trim_ascii().is_empty()
            && *is_xml.get_or_insert_with(|| cplex::starts_document(line))
            && cplex::ends_solution(line)
        {
            break;
        }
    }
    Ok(decode_text(bytes))
}

struct SolutionParser<'a> {
    model: &'a Model,
    columns: ColumnIndex<'a>,
    /// The line being interpreted.
    line_number: u64,
    objective: Option<f64>,
    violated_row_count: Option<usize>,
    omits_zeros: bool,
    values: IndexMap<String, f64, foldhash::fast::RandomState>,
}

/// Yields the number and the trimmed text of each line that is not blank.
fn iter_lines(text: &str) -> impl Iterator<Item = (u64, &str)> + Clone {
    (1..).zip(text.split('\n').map(str::trim)).filter(|(_, line)| !line.is_empty())
}

/// Splits off the last word. The rest may be a name with spaces.
fn split_last_word(line: &str) -> ParseResult<(&str, &str)> {
    match line.rsplit_once(char::is_whitespace) {
        Some((rest, word)) => Ok((rest.trim_end(), word)),
        None => bail!("expected NAME VALUE, found {}", quote_text(line.as_bytes())),
    }
}

fn strip_keyword<'a>(line: &'a str, keyword: &str) -> Option<&'a str> {
    let (prefix, rest) = line.split_at_checked(keyword.len())?;
    prefix.eq_ignore_ascii_case(keyword).then(|| rest.trim())
}

/// Removes a comment that follows the first word and starts with `#` or `//`.
fn strip_comment(line: &str) -> &str {
    let start = line.len() - line.trim_start().len();
    let end = line.match_indices(char::is_whitespace).find(|&(index, space)| {
        let rest = &line[index + space.len()..];
        index > start && (rest.starts_with('#') || rest.starts_with("//"))
    });
    end.map_or(line, |(index, _)| line[..index].trim_end())
}

fn is_number(text: &str) -> bool {
    parse_number(text.as_bytes()).is_ok()
}

impl SolutionParser<'_> {
    fn parse_file(&mut self, text: &str) -> ParseResult {
        let mut lines = iter_lines(text);
        let Some((line_number, line)) = lines.next() else { return Ok(()) };
        self.line_number = line_number;
        if pairs::has_objective_header(text) {
            self.parse_pairs(text)
        } else if cplex::starts_document(line.as_bytes()) {
            self.parse_cplex(text)
        } else if line.eq_ignore_ascii_case("Model status") {
            self.parse_highs(lines)
        } else if let Some((_, objective)) = line.split_once(" - objective value") {
            self.set_objective(objective.trim())?;
            self.parse_cbc(lines)
        } else if strip_keyword(line, "Feasible solution - objective").is_some() {
            // python-mip may state an objective of 0 for any solution.
            self.parse_cbc(lines)
        } else if self.is_slx(text) {
            self.parse_slx(text)
        } else {
            self.parse_pairs_or_table(text)
        }
    }

    /// The first line that is a table header or gives a value to a column decides the format.
    fn parse_pairs_or_table(&mut self, text: &str) -> ParseResult {
        self.check_cell_count(text)?;
        let pair_line_number = self.find_first_pair(text).unwrap_or(u64::MAX);
        let delimiter = match self.find_first_table_row(text, pair_line_number) {
            Some((line_number, delimiter)) if line_number < pair_line_number => {
                return self.parse_table(text, delimiter);
            }
            // A name, a tab and a value belong to both formats.
            Some((_, delimiter)) => Some(delimiter),
            None if pair_line_number == u64::MAX => table::find_last_delimiter(text),
            None => None,
        };
        match (self.parse_pairs(text), delimiter) {
            (Err(_), Some(delimiter)) if !self.omits_zeros => {
                self.values.clear();
                self.parse_table(text, delimiter)
            }
            (result, _) => result,
        }
    }

    fn set_objective(&mut self, text: &str) -> ParseResult {
        self.objective = Some(parse_number(text.as_bytes())?);
        Ok(())
    }

    fn add_value(&mut self, name: &str, text: &str) -> ParseResult {
        self.add_number(name, parse_number(text.as_bytes())?)
    }

    fn add_number(&mut self, name: &str, value: f64) -> ParseResult {
        let name = match self.columns.find_column(name) {
            Some(column_name) => column_name,
            None => self.check_unknown_name(name).map(|()| name)?,
        };
        if !value.is_finite() {
            bail!("{} has the value {value}", quote_text(name.as_bytes()));
        }
        if let Some(other) = self.values.insert(name.into(), value).filter(|&other| other != value)
        {
            bail!("{} has two values: {other} and {value}", quote_text(name.as_bytes()));
        }
        if self.values.len() > self.model.column_names.len() + MAX_EXCESS_NAME_COUNT {
            bail!("the names that the model lacks exceed the limit of {MAX_EXCESS_NAME_COUNT}");
        }
        Ok(())
    }

    /// Refuses a name that is a column together with a remark, a further field or punctuation.
    fn check_unknown_name(&self, name: &str) -> ParseResult {
        check_name_length(name.as_bytes())?;
        let is_compound = name.contains(is_invisible) || name.ends_with(columns::NAME_DELIMITERS);
        let is_column = |word| self.columns.find_typed_column(word).is_some();
        if is_compound
            && (name.split_whitespace().any(is_column) || self.columns.find_cell(name).is_some())
        {
            let cause = match check_line_spacing(name.as_bytes()) {
                Ok(()) => "the line must have only a name, a value and an optional # comment",
                Err(_) => "it contains an invisible or non-breaking character",
            };
            bail!("{} is not a column; {cause}", quote_text(name.as_bytes()));
        }
        Ok(())
    }
}
