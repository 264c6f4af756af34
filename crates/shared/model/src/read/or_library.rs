//! The OR-Library and knapsack formats: whitespace-separated numbers that describe a binary model.
//! Columns are named `x1`, `x2`, ... and rows `r1`, `r2`, ...

use super::{
    Format,
    draft::{Layout, ModelDraft},
    error::{ParseResult, bail, try_push},
    lines::LineReader,
    names::MAX_DIMENSION,
    text::{check_coefficient, parse_number, quote_text, split_words},
};

const INFINITY: f64 = f64::INFINITY;

struct NumberParser<'a, 'b> {
    lines: &'a mut LineReader<'b>,
    /// The start of the unread part of the current line.
    position: usize,
    draft: ModelDraft,
}

pub(super) fn parse_or_library(lines: &mut LineReader, format: Format) -> ParseResult<ModelDraft> {
    let mut parser = NumberParser { lines, position: usize::MAX, draft: ModelDraft::default() };
    parser.draft.layout = Layout::ByRow;
    match format {
        Format::Scp => parser.parse_scp()?,
        Format::Rail => parser.parse_by_column(INFINITY)?,
        Format::Spp => parser.parse_by_column(1.0)?,
        Format::Stein => parser.parse_stein()?,
        Format::Mknap => parser.parse_mknap()?,
        Format::Jooken => parser.parse_jooken()?,
        Format::Pisinger => parser.parse_pisinger()?,
        Format::Mps | Format::Lp => unreachable!("{format:?} has its own parser"),
    }
    if parser.has_number()? {
        let number = parser.read_number_up_to("number", 0.0)?;
        bail!("unexpected number {number} after the end of the model");
    }
    Ok(parser.draft)
}

impl NumberParser<'_, '_> {
    /// Moves `position` to the next word, if there is one.
    fn has_number(&mut self) -> ParseResult<bool> {
        loop {
            let rest = self.lines.get_line().get(self.position..).unwrap_or_default();
            if let Some(offset) = rest.iter().position(|&byte| byte > b' ') {
                self.position += offset;
                return Ok(true);
            }
            if self.lines.read_line()?.is_none() {
                self.position = usize::MAX;
                return Ok(false);
            }
            self.position = 0;
        }
    }

    fn read_number(&mut self, field: &str) -> ParseResult<f64> {
        self.read_number_up_to(field, INFINITY)
    }

    /// The formats have no end marker, so a last number is refused if a further digit would be valid.
    fn read_number_up_to(&mut self, field: &str, maximum: f64) -> ParseResult<f64> {
        if !self.has_number()? {
            bail!("the file ends before a {field}: it is truncated or has another format");
        }
        self.draft.check_density(self.lines)?;
        let word = split_words(&self.lines.get_line()[self.position..]).next().unwrap_or_default();
        self.position += word.len();
        let Ok(number) = parse_number(word) else {
            bail!("{} is not a number; check --format", quote_text(word))
        };
        let ends_file =
            self.position == self.lines.get_line().len() && !self.lines.has_terminator();
        if ends_file && 10.0 * number.max(1.0) <= maximum {
            bail!(
                "the file ends in the {field} {number} without a final newline, so it may be \
                 truncated; if that number is complete, append a newline"
            );
        }
        check_coefficient(number)
    }

    fn read_integer(&mut self, field: &str, minimum: usize, maximum: usize) -> ParseResult<usize> {
        let number = self.read_number_up_to(field, maximum as f64)?;
        if number.fract() != 0.0 || number < minimum as f64 || number > maximum as f64 {
            bail!("{field} {number} is not an integer in {minimum}..={maximum}");
        }
        Ok(number as usize)
    }

    fn read_count(&mut self, field: &str) -> ParseResult<usize> {
        self.read_integer(field, 0, MAX_DIMENSION)
    }

    fn add_column(&mut self, cost: f64) -> ParseResult<usize> {
        let name = format!("x{}", self.draft.objective.len() + 1);
        let column = self.draft.add_column(name.as_bytes())?;
        self.draft.objective[column] = cost;
        self.draft.column_upper[column] = 1.0;
        self.draft.is_integer[column] = true;
        Ok(column)
    }

    fn read_column(&mut self, field: &str) -> ParseResult<usize> {
        let cost = self.read_number(field)?;
        self.add_column(cost)
    }

    fn add_row(&mut self, lower: f64, upper: f64) -> ParseResult {
        let name = format!("r{}", self.draft.row_lower.len() + 1);
        self.draft.add_row(name.as_bytes(), lower, upper).map(drop)
    }

    fn read_capacity(&mut self) -> ParseResult {
        let capacity = self.read_number("capacity")?;
        self.draft.is_maximization = true;
        self.add_row(-INFINITY, capacity)
    }

    /// Reads a vector of `count` 1-based indices with coefficient 1. A repeated index counts once.
    fn read_index_set(&mut self, count: usize, field: &str, dimension: usize) -> ParseResult {
        let mut indices = Vec::new();
        for _ in 0..count {
            try_push(&mut indices, self.read_integer(field, 1, dimension)? as u32)?;
        }
        indices.sort_unstable();
        indices.dedup();
        self.draft.start_vector()?;
        indices.into_iter().try_for_each(|index| self.draft.add_entry(index as usize - 1, 1.0))
    }

    /// Refuses a header whose `count` would allocate far more memory than the file has data.
    fn check_declared_count(&self, field: &str, count: usize) -> ParseResult {
        const MAX_UNUSED_COUNT: usize = 1_000_000;
        let entry_count = self.draft.count_nonzeros();
        if count > entry_count + MAX_UNUSED_COUNT {
            bail!("{field} is {count}, but the file has only {entry_count} entries");
        }
        Ok(())
    }

    fn parse_scp(&mut self) -> ParseResult {
        let row_count = self.read_count("row count")?;
        let column_count = self.read_count("column count")?;
        for _ in 0..column_count {
            self.read_column("cost")?;
        }
        for _ in 0..row_count {
            let entry_count = self.read_count("row entry count")?;
            self.read_index_set(entry_count, "column index", column_count)?;
            self.add_row(1.0, INFINITY)?;
        }
        Ok(())
    }

    fn parse_by_column(&mut self, row_upper: f64) -> ParseResult {
        self.draft.layout = Layout::ByColumn;
        let row_count = self.read_count("row count")?;
        for _ in 0..self.read_count("column count")? {
            self.read_column("cost")?;
            let entry_count = self.read_count("column entry count")?;
            self.read_index_set(entry_count, "row index", row_count)?;
        }
        self.check_declared_count("row count", row_count)?;
        (0..row_count).try_for_each(|_| self.add_row(1.0, row_upper))
    }

    fn parse_stein(&mut self) -> ParseResult {
        let column_count = self.read_count("column count")?;
        let row_count = self.read_count("row count")?;
        for _ in 0..row_count {
            self.read_index_set(3, "column index", column_count)?;
            self.add_row(1.0, INFINITY)?;
        }
        self.check_declared_count("column count", column_count)?;
        (0..column_count).try_for_each(|_| self.add_column(1.0).map(drop))
    }

    fn parse_mknap(&mut self) -> ParseResult {
        let problem_count = self.read_count("problem count")?;
        if problem_count != 1 {
            bail!("problem count is {problem_count}; split the file into files of one problem");
        }
        let column_count = self.read_integer("column count", 1, MAX_DIMENSION)?;
        let row_count = self.read_integer("row count", 1, MAX_DIMENSION)?;
        self.read_number("reference objective")?;
        for _ in 0..column_count {
            self.read_column("profit")?;
        }
        for _ in 0..row_count {
            self.draft.start_vector()?;
            (0..column_count).try_for_each(|column| self.read_weight(column))?;
        }
        (0..row_count).try_for_each(|_| self.read_capacity())
    }

    fn read_weight(&mut self, column: usize) -> ParseResult {
        let weight = self.read_number("weight")?;
        self.draft.add_entry(column, weight)
    }

    fn parse_jooken(&mut self) -> ParseResult {
        self.draft.start_vector()?;
        for _ in 0..self.read_count("item count")? {
            self.read_number("item identifier")?;
            let column = self.read_column("profit")?;
            self.read_weight(column)?;
        }
        self.read_capacity()
    }

    fn parse_pisinger(&mut self) -> ParseResult {
        let item_count = self.read_count("item count")?;
        self.read_capacity()?;
        self.draft.start_vector()?;
        for _ in 0..item_count {
            let column = self.read_column("profit")?;
            self.read_weight(column)?;
        }
        // The reference solution at the end of the file is skipped: it must not help the solver.
        if self.has_number()? {
            (0..item_count)
                .try_for_each(|_| self.read_integer("solution value", 0, 1).map(drop))?;
        }
        Ok(())
    }
}
