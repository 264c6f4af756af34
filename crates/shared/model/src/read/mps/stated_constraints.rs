//! Compares a file of SCIP with the number of constraints that its header states.
//!
//! SCIP omits each constraint that MPS cannot state, and writes the same file for a row without a finite side.

use foldhash::HashMap;

use super::MpsParser;
use crate::read::{
    draft::ModelDraft,
    error::{ParseError, ParseResult},
};

impl MpsParser {
    /// SCIP counts an indicator constraint and its row separately, and the rows of an `and` constraint once.
    pub(super) fn check_stated_constraint_count(&self) -> ParseResult {
        let Some((stated_count, line_number)) = self.stated_constraint_count else { return Ok(()) };
        let ModelDraft { logic, free_rows, .. } = &self.draft;
        let count = self.rows.len() - self.count_operand_rows()
            + free_rows.count_names().saturating_sub(1)
            + logic.indicators.len()
            + logic.sets.len();
        if stated_count <= count {
            return Ok(());
        }
        let message = format!(
            "SCIP's header states {stated_count} constraints, but the file has {count}; SCIP omits rows \
             without a finite side, which have no effect, and constraints that MPS cannot state, such as xor; \
             write LP, which shows the difference, or remove this line to solve without them"
        );
        Err(ParseError::new(message).with_line_number(line_number))
    }

    /// Counts the rows that an `and` constraint has besides its main row. Together they have the same binary
    /// columns as that row, with the same signs.
    fn count_operand_rows(&self) -> usize {
        let mut operand_row_counts = HashMap::default();
        let mut main_rows = HashMap::default();
        for row in 0..self.rows.len() {
            let count = self.count_rows_with_operand_names(row);
            if count > 0 {
                operand_row_counts.insert(row, count);
                main_rows.extend((row - count..=row).map(|member| (member, row)));
            }
        }
        let draft = &self.draft;
        for column in 0..self.columns.len() {
            // By main row: the column's coefficient in that row, and its sum in the operand rows.
            let mut sums = HashMap::<usize, [f64; 2]>::default();
            for (row, value) in draft.list_entries(column) {
                if let Some(&main_row) = main_rows.get(&row) {
                    sums.entry(main_row).or_default()[usize::from(row != main_row)] += value;
                }
            }
            let is_binary = draft.is_integer[column] && draft.column_upper[column] <= 1.0;
            for (main_row, [main_sum, operand_sum]) in sums {
                if !is_binary || main_sum * operand_sum <= 0.0 {
                    operand_row_counts.remove(&main_row);
                }
            }
        }
        operand_row_counts.values().sum()
    }

    /// The main row of an `and` constraint is the G row `NAME`. It follows the L row `NAME_op`, or the L rows
    /// `NAME_0`, `NAME_1` and so on.
    fn count_rows_with_operand_names(&self, row: usize) -> usize {
        let names = &self.draft.row_names;
        let get_suffix = |other: usize| {
            let suffix =
                names.get_name(other).strip_prefix(names.get_name(row))?.strip_prefix(b"_");
            suffix.filter(|_| self.rows[other].kind == b'L')
        };
        if row == 0 || self.rows[row].kind != b'G' {
            return 0;
        }
        if get_suffix(row - 1) == Some(b"op") {
            return 1;
        }
        let parse_index = |other| str::from_utf8(get_suffix(other)?).ok()?.parse::<usize>().ok();
        let count = parse_index(row - 1).filter(|&index| index < row).map_or(0, |index| index + 1);
        let is_sequence = (0..count).all(|index| parse_index(row - count + index) == Some(index));
        if is_sequence { count } else { 0 }
    }
}
