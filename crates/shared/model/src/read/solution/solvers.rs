//! The line formats of Xpress, HiGHS, CBC and python-mip.

use foldhash::HashSet;

use super::{SolutionParser, is_number, iter_lines, split_last_word, strip_comment, strip_keyword};
use crate::read::{
    error::{ParseError, ParseResult, bail},
    escapes::{parse_escape_comment, unescape_name},
    text::{decode_text, is_keyword, parse_number, quote_text},
};

fn is_slx_comment(line: &str) -> bool {
    line.starts_with(['*', '#'])
}

/// Splits `INDEX NAME VALUE COST`; `**` marks an infeasible value.
fn split_cbc_line(line: &str) -> ParseResult<(u64, &str, &str)> {
    let split_fields = |line| {
        let (index, rest) = str::split_once(line, char::is_whitespace)?;
        let (entry, cost) = split_last_word(rest.trim_start()).ok()?;
        let (name, value) = split_last_word(entry).ok()?;
        is_number(cost).then_some((index.parse().ok()?, name, value))
    };
    let fields = line.trim_start_matches('*').trim_start();
    match split_fields(fields).or_else(|| split_fields(strip_comment(fields))) {
        Some(fields) => Ok(fields),
        None => bail!("expected INDEX NAME VALUE COST, found {}", quote_text(line.as_bytes())),
    }
}

impl SolutionParser<'_> {
    pub(super) fn is_slx(&self, text: &str) -> bool {
        let mut lines = iter_lines(text).map(|(_, line)| line).filter(|line| !is_slx_comment(line));
        let starts_with = |line: &str, keyword| {
            line.split_whitespace()
                .next()
                .is_some_and(|word| is_keyword(word.as_bytes(), &[keyword]))
        };
        lines.next().zip(lines.next()).is_some_and(|(first, second)| {
            starts_with(first, "NAME")
                && starts_with(second, "C")
                && strip_comment(second).split_whitespace().nth(2).is_some()
                    | second[1..].trim_start().starts_with(['#', '/'])
                && !split_last_word(second).is_ok_and(|(name, _)| self.columns.is_column(name))
        })
    }

    /// Xpress: `C NAME VALUE` for a column. Slacks, duals and reduced costs have other letters.
    pub(super) fn parse_slx(&mut self, text: &str) -> ParseResult {
        let (mut escape_byte, mut has_name, mut has_end) = (None, false, false);
        for (line_number, line) in iter_lines(text) {
            self.line_number = line_number;
            match line.split_once(char::is_whitespace) {
                _ if is_slx_comment(line) => {
                    escape_byte = parse_escape_comment(&line.as_bytes()[1..]).or(escape_byte);
                }
                _ if has_end => bail!("{} follows ENDATA", quote_text(line.as_bytes())),
                _ if !has_name => has_name = true,
                Some(("C" | "c", entry)) => {
                    let (name, value) = split_last_word(strip_comment(entry.trim_start()))?;
                    let unescaped_name =
                        escape_byte.map(|byte| decode_text(unescape_name(name.as_bytes(), byte)));
                    self.add_value(unescaped_name.as_deref().unwrap_or(name), value)?;
                }
                Some(("S" | "s" | "D" | "d" | "R" | "r", entry))
                    if split_last_word(entry.trim_start()).is_ok() => {}
                None if line.eq_ignore_ascii_case("ENDATA") => has_end = true,
                _ => bail!("expected C NAME VALUE, found {}", quote_text(line.as_bytes())),
            }
        }
        if !has_end {
            bail!("the file ends without ENDATA, so it is probably truncated");
        }
        Ok(())
    }

    /// The raw and the sparse style. The sparse one has a negative count and an index per line.
    pub(super) fn parse_highs<'a>(
        &mut self,
        lines: impl Iterator<Item = (u64, &'a str)>,
    ) -> ParseResult {
        let (mut lines, mut has_values) = (lines.peekable(), false);
        // The first line is the status. Its words, as in "Time limit reached", are no names.
        lines.next_if(|(_, line)| line.chars().all(|c| c.is_alphabetic() || c == ' '));
        while let Some((line_number, line)) = lines.next() {
            self.line_number = line_number;
            let column_count = strip_keyword(line, "# Columns");
            if let Some(count) = column_count.or_else(|| strip_keyword(line, "# Rows")) {
                let count = parse_number(count.trim_end_matches(" sparse").as_bytes())?;
                if column_count.is_some() && !has_values {
                    has_values = true;
                    self.parse_highs_values(&mut lines, count)?;
                    continue;
                }
                // Row activities, duals or a basis.
                let is_entry = |(_, line): &(u64, &str)| !line.starts_with("# ");
                (0..count.abs() as u64).map_while(|_| lines.next_if(is_entry)).for_each(drop);
            } else if line.starts_with("# Dual") && !has_values {
                return Ok(());
            } else if let Some(objective) =
                strip_keyword(line, "Objective ").filter(|_| !has_values)
            {
                self.set_objective(objective)?;
            } else if !line.starts_with("# ")
                && line.contains([' ', '\t', ',', ';'])
                && let Some(name) = self.columns.find_cell(line)
            {
                let name = quote_text(name.as_bytes());
                bail!("column {name} is outside the lines that \"# Columns\" counts");
            }
        }
        Ok(())
    }

    fn parse_highs_values<'a>(
        &mut self,
        lines: &mut impl Iterator<Item = (u64, &'a str)>,
        count: f64,
    ) -> ParseResult {
        self.omits_zeros = count <= 0.0;
        for index in 0..count.abs() as u64 {
            let is_entry = |(_, line): &(u64, &str)| strip_keyword(line, "# Rows").is_none();
            let Some((line_number, line)) = lines.next().filter(is_entry) else {
                bail!("the file is truncated after {index} of {} columns", count.abs());
            };
            self.line_number = line_number;
            let line = strip_comment(line);
            let entry = if self.omits_zeros { split_last_word(line)?.0 } else { line };
            let (name, value) = split_last_word(entry)?;
            self.add_value(name, value)?;
        }
        Ok(())
    }

    /// The nonzero columns, or all of them. With `printingOptions all` or `rows`, the rows come first.
    pub(super) fn parse_cbc<'a>(
        &mut self,
        lines: impl Iterator<Item = (u64, &'a str)> + Clone,
    ) -> ParseResult {
        self.omits_zeros = true;
        let entries =
            lines.filter(|(_, line)| !line.starts_with('#')).map(|(line_number, line)| {
                let locate_error = |error: ParseError| error.with_line_number(line_number);
                split_cbc_line(line).map(|fields| (line_number, fields)).map_err(locate_error)
            });
        let fields =
            entries.clone().map_while(Result::ok).map(|(_, (index, name, _))| (index, name));
        for entry in entries.skip(self.count_cbc_rows(fields)) {
            let (line_number, (_, name, value)) = entry?;
            self.line_number = line_number;
            self.add_value(name, value)?;
        }
        Ok(())
    }

    /// Returns how many of the first `(index, name)` entries are rows. The columns restart the index,
    /// unless the first ones are omitted.
    fn count_cbc_rows<'a>(&self, entries: impl Iterator<Item = (u64, &'a str)>) -> usize {
        let row_names: HashSet<&str> = self.model.row_names.iter().map(String::as_str).collect();
        let (mut row_count, mut previous_index) = (0, None);
        for (count, (index, name)) in entries.enumerate() {
            if previous_index.replace(index).is_some_and(|previous| index <= previous) {
                return count;
            }
            match (row_names.contains(name), self.columns.is_column(name)) {
                (true, false) => row_count = count + 1,
                (false, true) => break,
                _ => {}
            }
        }
        row_count
    }
}
