//! The COLUMNS section.

use super::{ColumnState, MpsParser, RowTarget, RowValues};
use crate::read::{
    error::{ParseError, ParseResult, SOS_MARKERS, bail, try_push},
    text::{check_coefficient, quote_text},
};

impl MpsParser {
    #[inline]
    pub(super) fn handle_column(&mut self, name: &[u8], fields: &[&[u8]]) -> ParseResult {
        if fields[0].eq_ignore_ascii_case(b"'MARKER'") {
            return self.handle_marker(fields[1]);
        }
        if fields[1].eq_ignore_ascii_case(b"'MARKER'") {
            return self.handle_marker(fields[fields.len() - 1]);
        }
        let row_values = self.resolve_row_values(fields)?;
        self.select_column(name)?;
        self.add_entries(row_values)
    }

    /// Starts a column, unless the last one has `name`.
    pub(super) fn select_column(&mut self, name: &[u8]) -> ParseResult {
        let last_column = self.columns.len().checked_sub(1);
        if last_column.is_none_or(|column| self.draft.column_names.get_name(column) != name) {
            let column = self.draft.add_column(name)?;
            self.draft.start_vector()?;
            self.draft.is_integer[column] = self.is_in_integer_block;
            let state = ColumnState { line_number: self.line_number, ..Default::default() };
            try_push(&mut self.columns, state)?;
        }
        Ok(())
    }

    #[inline(always)]
    pub(super) fn add_entries(&mut self, row_values: RowValues) -> ParseResult {
        let column = self.columns.len() - 1;
        for &(row, value) in row_values.iter().flatten() {
            let is_duplicate = match row {
                RowTarget::Objective => {
                    self.draft.objective[column] = check_coefficient(value)?;
                    std::mem::replace(&mut self.columns[column].has_cost, true)
                }
                RowTarget::Constraint(row) => {
                    self.draft.add_entry(row, check_coefficient(value)?)?;
                    let count = column as u32 + 1;
                    std::mem::replace(&mut self.last_column_counts[row], count) == count
                }
                RowTarget::Prioritized(index) => {
                    let entries = &mut self.draft.objectives[index].entries;
                    let has_entry = entries.last().is_some_and(|entry| entry.0 == column);
                    try_push(entries, (column, check_coefficient(value)?))?;
                    has_entry
                }
                RowTarget::Dropped => false,
            };
            if is_duplicate {
                return self.refuse_duplicate_entry(column, row);
            }
        }
        Ok(())
    }

    #[cold]
    fn refuse_duplicate_entry(&self, column: usize, row: RowTarget) -> ParseResult {
        let row = quote_text(match row {
            RowTarget::Constraint(row) => self.draft.row_names.get_name(row),
            RowTarget::Prioritized(index) => self.draft.free_rows.get_name(index),
            _ => self.objective_name.as_deref().unwrap_or_default(),
        });
        let column = quote_text(self.draft.column_names.get_name(column));
        bail!("column {column} has two entries in row {row}")
    }

    fn handle_marker(&mut self, marker: &[u8]) -> ParseResult {
        match marker.to_ascii_uppercase().as_slice() {
            b"'INTORG'" => self.is_in_integer_block = true,
            b"'INTEND'" => self.is_in_integer_block = false,
            b"'SOSORG'" => return Err(ParseError::refuse_feature(SOS_MARKERS)),
            _ => bail!("marker {} is neither 'INTORG' nor 'INTEND'", quote_text(marker)),
        }
        Ok(())
    }
}
