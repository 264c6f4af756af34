//! Finds distinct columns with one name, which Gurobi and SCIP write without a change.
//!
//! Both list a column at most once in an expression, in `Bounds`, and in the integer sections.

use super::{LpParser, columns::ColumnState};
use crate::read::{
    error::{ParseError, ParseResult},
    text::quote_text,
    writer::Writer,
};

const SHARED_NAME_WARNING: &str = "this name is read as one column, although it is in a row with a \
    repeated label; Gurobi also writes distinct columns with one name, so give them distinct names, \
    or write MPS";
const MISSING_COLUMN_WARNING: &str = "SCIP's header states these, but the file lacks them; they are read as \
    unused, although SCIP writes the same file if they have the name of another variable, so give each variable \
    its own name, or write MPS";

impl ColumnState {
    /// Returns whether the file has the column anywhere but in rows.
    fn is_listed(&self) -> bool {
        self.has_cost || self.is_in_bounds || self.is_in_integers
    }
}

impl LpParser<'_, '_> {
    /// Records that the last consumed token lists `column` a second time.
    #[cold]
    pub(super) fn record_repeated_column(&mut self, column: usize) {
        self.repeated_column.get_or_insert((column, self.lexer.previous_line_number));
    }

    /// Records the row with the current `terms`.
    pub(super) fn record_row(&mut self, has_repeated_label: bool, line_number: u64) {
        for &(column, _) in &self.terms {
            let state = &mut self.columns[column];
            state.is_in_several_rows = std::mem::replace(&mut state.is_in_row, true);
            if state.is_in_several_rows && has_repeated_label {
                state.repeated_label_line_number = line_number;
            }
        }
    }

    pub(super) fn check_repeated_columns(&mut self) -> ParseResult {
        let stated_count = self.lexer.stated_column_count.map(|(count, _)| count);
        let writer = match self.lexer.writer {
            Some(Writer::Gurobi) => "Gurobi",
            Some(Writer::Scip) if stated_count > Some(self.columns.len()) => "SCIP",
            _ => return Ok(()),
        };
        if let Some((column, line_number)) = self.repeated_column {
            let message = format!(
                "column {} is listed twice, which {writer} does if several variables have that name; \
                 give them distinct names or, if it is one variable, remove {writer}'s header comment",
                quote_text(self.draft.column_names.get_name(column))
            );
            return Err(ParseError::new(message).with_line_number(line_number));
        }
        if self.lexer.writer == Some(Writer::Scip) {
            return self.check_stated_column_count();
        }
        self.add_shared_name_warnings();
        Ok(())
    }

    /// SCIP omits the slack of each indicator constraint, and each unused continuous column with default bounds. It
    /// writes the same file if such a column is in a row under the name of another one.
    fn check_stated_column_count(&mut self) -> ParseResult {
        let written_count = self.columns.len() + self.draft.logic.indicators.len();
        let Some((count, line_number)) =
            self.lexer.stated_column_count.filter(|entry| entry.0 > written_count)
        else {
            return Ok(());
        };
        let missing_count = count - written_count;
        // Two alike columns with a cost, a bound or a type would be listed twice.
        let is_ambiguous = |state: &ColumnState| state.is_in_several_rows && !state.is_listed();
        let Some(column) = self.columns.iter().position(is_ambiguous) else {
            let subject = format!("{missing_count} of {count} variables");
            self.draft.add_warning(MISSING_COLUMN_WARNING, line_number, subject.as_bytes());
            return Ok(());
        };
        let message = format!(
            "the file lacks {missing_count} of the {count} variables that SCIP's header states, so they are unused \
             or share a name such as {}; give them distinct names, write MPS or, if all names are distinct, remove \
             this line",
            quote_text(self.draft.column_names.get_name(column))
        );
        Err(ParseError::new(message).with_line_number(line_number))
    }

    /// Only its rows list a continuous column without a cost or a bound, so a second one leaves no evidence.
    fn add_shared_name_warnings(&mut self) {
        for (column, state) in self.columns.iter().enumerate() {
            if state.repeated_label_line_number > 0 && !state.is_listed() {
                let name = self.draft.column_names.get_name(column).to_vec();
                self.draft.add_warning(
                    SHARED_NAME_WARNING,
                    state.repeated_label_line_number,
                    &name,
                );
            }
        }
    }
}
