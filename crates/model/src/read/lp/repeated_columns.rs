//! Finds distinct columns with one name, which Gurobi and SCIP write without a change.
//!
//! Both list a column at most once in an expression, in `Bounds`, and in the integer sections.

use super::LpParser;
use crate::read::{
    error::{ParseError, ParseResult},
    text::quote_text,
    writer::Writer,
};

const SHARED_NAME_WARNING: &str = "this name is read as one column, although it is in a row with a \
    repeated label; Gurobi also writes distinct columns with one name, so give them distinct names, \
    or write MPS";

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
            if std::mem::replace(&mut state.is_in_row, true) && has_repeated_label {
                state.repeated_label_line_number = line_number;
            }
        }
    }

    pub(super) fn check_repeated_columns(&mut self) -> ParseResult {
        let writer = match self.lexer.writer {
            Some(Writer::Gurobi) => "Gurobi",
            Some(Writer::Scip) if self.lexer.stated_column_count > Some(self.columns.len()) => {
                "SCIP"
            }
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
        if self.lexer.writer == Some(Writer::Gurobi) {
            self.add_shared_name_warnings();
        }
        Ok(())
    }

    /// Only its rows list a continuous column without a cost or a bound, so a second one leaves no evidence.
    fn add_shared_name_warnings(&mut self) {
        for (column, state) in self.columns.iter().enumerate() {
            let is_listed = state.has_cost || state.is_in_bounds || state.is_in_integers;
            if state.repeated_label_line_number > 0 && !is_listed {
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
