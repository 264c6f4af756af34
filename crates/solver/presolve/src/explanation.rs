//! Finds a small set of rows that is infeasible together with the column bounds.

use std::sync::atomic::{AtomicBool, Ordering};

use shunter_model::Problem;

use crate::{
    Mode, Options,
    working::{Conflict, WorkingProblem},
};

/// The work after which the set is returned, minimal or not.
const WORK_LIMIT: u64 = 100_000_000;

pub struct Explainer<'a> {
    pub problem: &'a Problem,
    pub lower: &'a [f64],
    pub upper: &'a [f64],
    pub stop: &'a AtomicBool,
    pub work: u64,
}

impl Explainer<'_> {
    /// Returns ascending original rows. A set replaces all rows only after presolve has proven it
    /// infeasible by itself, so the record of reasons is a hint that need not be complete.
    pub fn explain_conflict(&mut self, working: &WorkingProblem, conflict: Conflict) -> Vec<usize> {
        let mut rows = self.collect_reasons(working, conflict);
        if !self.is_infeasible(&rows) {
            rows = (0..self.problem.row_count()).collect();
        }
        let mut chunk_size = rows.len();
        while chunk_size > 1 {
            chunk_size = chunk_size.min(rows.len()).div_ceil(2);
            let mut start = 0;
            while start < rows.len() && self.work < WORK_LIMIT && !self.stop.load(Ordering::Relaxed)
            {
                let end = (start + chunk_size).min(rows.len());
                let remaining = [&rows[..start], &rows[end..]].concat();
                if self.is_infeasible(&remaining) {
                    rows = remaining;
                } else {
                    start = end;
                }
            }
        }
        rows
    }

    /// Walks back from the conflict through the rows that changed the columns involved.
    fn collect_reasons(&self, working: &WorkingProblem, conflict: Conflict) -> Vec<usize> {
        let mut is_row_needed = vec![false; self.problem.row_count()];
        let mut is_column_needed = vec![false; self.problem.column_count()];
        let reasons = working.reasons.iter().rev().map(|&(column, row)| {
            (
                Some(working.original_columns[column as usize] as usize),
                working.original_rows[row as usize] as usize,
            )
        });
        for (column, row) in conflict.0.map(|row| (None, row)).into_iter().chain(reasons) {
            if column.is_none_or(|column| is_column_needed[column]) && !is_row_needed[row] {
                is_row_needed[row] = true;
                self.problem
                    .get_row(row)
                    .iter()
                    .for_each(|(column, _)| is_column_needed[column] = true);
            }
        }
        (0..is_row_needed.len()).filter(|&row| is_row_needed[row]).collect()
    }

    fn is_infeasible(&mut self, rows: &[usize]) -> bool {
        let subsystem = self.problem.extract_subsystem(rows, self.lower, self.upper);
        self.work += 1000 + 10 * subsystem.nonzero_count() as u64;
        let (lower, upper) = (&subsystem.column_lower, &subsystem.column_upper);
        let Ok(mut working) =
            WorkingProblem::new(&subsystem, lower, upper, &Options::new(Mode::Full), self.stop)
        else {
            return true;
        };
        let is_infeasible = working.run_reductions().is_err();
        self.work += working.work;
        is_infeasible
    }
}
