//! The COLUMNS section.

use super::{ColumnState, MpsParser, RowTarget};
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
        let last_column = self.columns.len().checked_sub(1);
        if last_column.is_none_or(|column| self.draft.column_names.get_name(column) != name) {
            let column = self.draft.add_column(name)?;
            self.draft.start_vector()?;
            self.draft.is_integer[column] = self.is_in_integer_block;
            let state = ColumnState { line_number: self.line_number, ..Default::default() };
            try_push(&mut self.columns, state)?;
        }
        let column = self.columns.len() - 1;
        for (index, (row, value)) in row_values.into_iter().flatten().enumerate() {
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
                let (column, row) = (quote_text(name), quote_text(fields[2 * index]));
                bail!("column {column} has two entries in row {row}");
            }
        }
        Ok(())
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
