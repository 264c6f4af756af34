//! The LP of the rows around one column, with all other rows dualized.

use std::collections::BinaryHeap;

use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{CertifiedBound, Limits, LpStatus, Simplex, State};
use shunter_tree::{Decision, Side};

use super::node::{DualChanges, NodeState};

/// A change of the branching column reaches a column at its bound, and a row without a dual, with these
/// shares of the usual weight.
const BOUNDED_COLUMN_WEIGHT: f32 = 0.03;
const SLACK_ROW_WEIGHT: f32 = 0.3;
/// A child keeps the duals that it has reached by then.
const CHILD_ITERATION_LIMIT: u64 = 400;

/// The solution of a window under one more bound.
pub(super) struct WindowChild {
    /// Uncertified.
    pub gain: f64,
    /// Whether the rows of the window are certified to exclude the child.
    pub is_excluded: bool,
    pub duals: DualChanges,
}

pub(super) struct WindowLp {
    rows: Vec<u32>,
    /// Its column 0 is the centre of the window.
    lp: Simplex,
    state: State,
    objective: f64,
}

/// Returns up to `row_limit` rows that a change of column `centre` is likely to affect, and their columns.
/// A weight spreads from the centre as in a random walk, and the row with the most is next.
fn select_window(
    problem: &Problem,
    values: &[f64],
    duals: &[f64],
    centre: usize,
    row_limit: usize,
) -> (Vec<u32>, Vec<usize>) {
    let get_column_weight = |column: usize| {
        let distance = (values[column] - problem.column_lower[column])
            .min(problem.column_upper[column] - values[column]);
        if distance > 1e-6 { 1.0 } else { BOUNDED_COLUMN_WEIGHT }
    };
    let mut is_column_selected = vec![false; problem.column_count()];
    // `None` for a selected row.
    let mut row_weights = vec![Some(0.0f32); problem.row_count()];
    let (mut rows, mut columns, mut queue) = (Vec::new(), Vec::new(), BinaryHeap::new());
    let mut reached = vec![(centre, 1.0)];
    loop {
        for (column, weight) in reached.drain(..) {
            if std::mem::replace(&mut is_column_selected[column], true) {
                continue;
            }
            columns.push(column);
            let column_rows = problem.get_column(column).indices;
            for &row in column_rows {
                if let Some(row_weight) = &mut row_weights[row as usize] {
                    let share = if duals[row as usize] == 0.0 { SLACK_ROW_WEIGHT } else { 1.0 };
                    *row_weight += share * weight / column_rows.len() as f32;
                    queue.push((row_weight.to_bits(), row));
                }
            }
        }
        let Some((_, row)) = queue.pop().filter(|_| rows.len() < row_limit) else {
            return (rows, columns);
        };
        if let Some(weight) = row_weights[row as usize].take() {
            rows.push(row);
            let weights = problem
                .get_row(row as usize)
                .iter()
                .map(|(column, _)| (column, get_column_weight(column)));
            let total: f32 = weights.clone().map(|entry| entry.1).sum();
            reached.extend(weights.map(|(column, share)| (column, weight * share / total)));
        }
    }
}

impl WindowLp {
    /// Builds and solves the window around column `centre` at `node`. `values` are those of the root.
    pub fn solve_around(
        problem: &Problem,
        values: &[f64],
        node: &NodeState,
        centre: usize,
        row_limit: usize,
    ) -> Self {
        let (rows, columns) = select_window(problem, values, &node.duals, centre, row_limit);
        let mut is_row_inside = vec![false; problem.row_count()];
        rows.iter().for_each(|&row| is_row_inside[row as usize] = true);
        let (mut builder, mut window_columns) =
            (ProblemBuilder::default(), vec![0; problem.column_count()]);
        for &column in &columns {
            let outside = problem.get_column(column).iter().filter(|&(row, _)| !is_row_inside[row]);
            let cost = problem.objective[column]
                - outside.map(|(row, value)| value * node.duals[row]).sum::<f64>();
            window_columns[column] = builder.add_column(
                cost,
                node.lower[column],
                node.upper[column],
                problem.is_integer[column],
            ) as u32;
        }
        for row in rows.iter().map(|&row| row as usize) {
            let entries = problem
                .get_row(row)
                .iter()
                .map(|(column, value)| (window_columns[column] as usize, value));
            builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
        }
        let mut lp = Simplex::new(&builder.build());
        let window_duals = Vec::from_iter(rows.iter().map(|&row| node.duals[row as usize]));
        lp.cross_over(
            &Vec::from_iter(columns.iter().map(|&column| values[column])),
            &window_duals,
            None,
        );
        lp.solve(&Limits {
            iteration_limit: CHILD_ITERATION_LIMIT + rows.len() as u64,
            ..Limits::default()
        });
        let mut state = State::default();
        lp.save_state(&mut state);
        Self { rows, objective: lp.get_objective_value(), lp, state }
    }

    /// Returns the duals of the last solve.
    pub fn get_duals(&mut self) -> DualChanges {
        self.rows.iter().copied().zip(self.lp.get_row_duals().iter().copied()).collect()
    }

    /// `decision` is on the centre of the window.
    pub fn solve_child(&mut self, decision: Decision) -> WindowChild {
        let (lower, upper) =
            (self.lp.get_problem().column_lower[0], self.lp.get_problem().column_upper[0]);
        let value = decision.branch.value as f64;
        match decision.side {
            Side::Down => self.lp.set_column_bounds(0, lower, value),
            Side::Up => self.lp.set_column_bounds(0, value + 1.0, upper),
        }
        self.lp.restore_state(&self.state);
        let status =
            self.lp.solve(&Limits { iteration_limit: CHILD_ITERATION_LIMIT, ..Limits::default() });
        let is_excluded = status == LpStatus::Infeasible
            && self.lp.certify(f64::INFINITY).bound == CertifiedBound::INFEASIBLE;
        // A numerical failure leaves an infinite objective.
        let difference = self.lp.get_objective_value() - self.objective;
        let gain = if difference.is_finite() { difference.max(0.0) } else { 0.0 };
        WindowChild {
            gain: if is_excluded { f64::INFINITY } else { gain },
            is_excluded,
            duals: self.get_duals(),
        }
    }
}
