//! `NAME VALUE` lines, as Shunter, MIPLIB, SCIP and Gurobi have them.

use super::{SolutionParser, is_number, iter_lines, split_last_word, strip_comment, strip_keyword};
use crate::{
    named_solution::VIOLATED_ROW_COMMENT,
    read::error::{ParseResult, bail},
};

/// A file with one of these omits its zeros.
const OBJECTIVE_HEADERS: [&str; 2] = ["=obj=", "objective value:"];
const NO_SOLUTION_HEADERS: [&str; 2] = ["=infeas=", "no solution available"];
const STATUS_HEADER: &str = "solution status:";

fn strip_header<'a>(line: &'a str, headers: &[&str]) -> Option<&'a str> {
    headers.iter().find_map(|header| strip_keyword(line, header))
}

/// Whether the first line that is not a comment is the header of Shunter, MIPLIB or SCIP.
pub(super) fn has_objective_header(text: &str) -> bool {
    iter_lines(text).find(|(_, line)| !line.starts_with('#')).is_some_and(|(_, line)| {
        [&OBJECTIVE_HEADERS[..], &NO_SOLUTION_HEADERS, &[STATUS_HEADER]]
            .iter()
            .any(|headers| strip_header(line, headers).is_some())
    })
}

/// Splits `NAME VALUE`, `NAME = VALUE` or SCIP's `NAME VALUE (obj:COST)`.
fn split_entry(line: &str) -> ParseResult<(&str, &str)> {
    let entry = match line.rsplit_once("(obj:") {
        Some((entry, cost)) if cost.ends_with(')') => entry.trim_end(),
        _ => line,
    };
    let (name, value) = split_last_word(entry)?;
    let assigned_name = name.strip_suffix('=').filter(|name| name.ends_with(char::is_whitespace));
    Ok((assigned_name.map_or(name, str::trim_end), value))
}

/// Whether `line` is one word and a number.
pub(super) fn is_plain_pair(line: &str) -> bool {
    split_last_word(line).is_ok_and(|(name, value)| {
        !name.contains(char::is_whitespace) && !name.ends_with([',', ';']) && is_number(value)
    })
}

impl SolutionParser<'_> {
    /// Returns the name and the value if `line` gives a number to a column.
    fn find_column_entry<'a>(&self, line: &'a str) -> Option<(&'a str, &'a str)> {
        let is_entry =
            |&(name, value): &(&str, &str)| is_number(value) && self.columns.is_column(name);
        (line.rsplit_once(char::is_whitespace).map(|(name, value)| (name.trim_end(), value)))
            .filter(is_entry)
            .or_else(|| split_entry(line).ok().filter(is_entry))
            .or_else(|| split_entry(strip_comment(line)).ok().filter(is_entry))
    }

    /// Returns the number of the first line that gives a number to a column.
    pub(super) fn find_first_pair(&self, text: &str) -> Option<u64> {
        let pair = iter_lines(text).find(|(_, line)| self.find_column_entry(line).is_some());
        pair.map(|(line_number, _)| line_number)
    }

    pub(super) fn parse_pairs(&mut self, text: &str) -> ParseResult {
        for (index, (line_number, line)) in iter_lines(text).enumerate() {
            self.line_number = line_number;
            let objective = strip_header(line, &OBJECTIVE_HEADERS);
            let is_header = index == 0 && objective.is_some_and(is_number);
            let entry = self.find_column_entry(line).filter(|_| !is_header);
            if let Some((name, value)) = entry {
                self.add_value(name, value)?;
            } else if let Some(objective) = objective {
                self.omits_zeros = true;
                self.set_objective(strip_comment(objective))?;
                self.violated_row_count = (objective.split_once(VIOLATED_ROW_COMMENT))
                    .and_then(|(_, count)| count.trim().parse().ok());
            } else if strip_header(line, &NO_SOLUTION_HEADERS).is_some() {
                bail!("the file states that there is no solution");
            } else if self.is_comment(line) {
                self.handle_comment(line)?;
            } else if strip_keyword(line, STATUS_HEADER).is_none() {
                let (name, value) = split_entry(strip_comment(line))?;
                self.add_value(name, value)?;
            }
        }
        Ok(())
    }

    /// A name may start with `#`, so `#x 1` is an entry, and so is any line that starts with a column.
    fn is_comment(&self, line: &str) -> bool {
        let is_entry = || {
            let mut words = line.split([' ', '\t', ',', ';']);
            words.next().is_some_and(|word| word != "#" && self.columns.is_column(word))
                || is_plain_pair(line) && !line[1..].starts_with(char::is_whitespace)
        };
        line.starts_with('#') && !is_entry()
    }

    /// Gurobi states the objective in a comment.
    pub(super) fn handle_comment(&mut self, line: &str) -> ParseResult {
        strip_keyword(line, "# Objective value =").map_or(Ok(()), |text| self.set_objective(text))
    }
}
