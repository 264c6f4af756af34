//! Takes from another point whatever improves a feasible one.
//!
//! Each column in which the points differ is taken or left. In each row, a change toward a side
//! draws on the slack, and then on the changes away from that side, which it thereby requires. Any
//! set of changes that is closed under these requirements keeps the point feasible, and the cheapest
//! closed set is a minimum cut. So a point that is worse as a whole, or infeasible, still gives up
//! its good parts.

use rand::{Rng, seq::SliceRandom};
use shunter_model::Problem;

use crate::{Move, Subproblem, WorkingPoint, closure::find_best_closure, point::TOLERANCE};

/// A row with more changes rarely binds, and pairing them would tie distant ones together. It adds
/// its requirements only if the result would violate it.
const MAX_PAIRED_COUNT: usize = 8;

/// A feasible point of a small problem, which absorbs other points.
pub struct Fusion {
    problem: Problem,
    values: Vec<f64>,
    activities: Vec<f64>,
}

/// The change of one column in one row.
#[derive(Clone, Copy)]
struct RowChange {
    row: usize,
    /// The index of the column among the changed ones.
    node: u32,
    amount: f64,
}

/// Returns the best move of `point` toward `target`, which has the columns of the model.
pub fn find_fusion_move(point: &WorkingPoint, target: &[f64], random: &mut impl Rng) -> Move {
    let is_changed = |&column: &u32| target[column as usize] != point.values[column as usize];
    let columns = (0..target.len() as u32).filter(is_changed).collect();
    let subproblem = Subproblem::with_priced_slacks(point, columns);
    let mut fusion = Fusion::new(&subproblem.problem, subproblem.start_values.clone());
    let values = subproblem.columns.iter().map(|&column| target[column as usize]);
    fusion.absorb_point((0..).zip(values), random);
    subproblem.convert_to_move(fusion.get_values())
}

/// Returns a move of `current` that gains as much as possible of what `step` gains at `start`. The
/// parts that still apply are added, and the others may replace the changes that they conflict with.
pub fn rebase_move(
    start: &WorkingPoint,
    step: Move,
    current: &WorkingPoint,
    random: &mut impl Rng,
) -> Move {
    if start.get_version() == current.get_version() {
        return step;
    }
    let (mut result, mut target) = (current.clone(), start.values.clone());
    step.0.iter().for_each(|&(column, change)| target[column as usize] += change);
    result.apply_move(&step);
    result.apply_move(&find_fusion_move(&result, &target, random));
    Move::from_difference(&current.values, &result.values)
}

impl Fusion {
    pub fn new(problem: &Problem, values: Vec<f64>) -> Self {
        let compute_activity = |row| {
            problem.get_row(row).iter().map(|(column, value)| value * values[column]).sum::<f64>()
        };
        let activities = (0..problem.row_count()).map(compute_activity).collect();
        Self { problem: problem.clone(), values, activities }
    }

    pub fn get_values(&self) -> &[f64] {
        &self.values
    }

    /// Adopts the subset of the `(column, value)` pairs of `target` that gains most without
    /// increasing a violation. Each column may occur once. Returns the gain.
    pub fn absorb_point(
        &mut self,
        target: impl IntoIterator<Item = (u32, f64)>,
        random: &mut impl Rng,
    ) -> f64 {
        let changes: Vec<_> = (target.into_iter())
            .map(|(column, value)| (column as usize, value - self.values[column as usize]))
            .filter(|(_, change)| change.abs() > 1e-12)
            .collect();
        let get_gain = |&(column, change): &(usize, f64)| -self.problem.objective[column] * change;
        let (gains, mut requirements): (Vec<_>, _) =
            (changes.iter().map(get_gain).collect(), Vec::new());
        let row_changes = self.list_row_changes(&changes, random);
        let (mut deferred_rows, mut due_rows): (Vec<_>, Vec<_>) = row_changes
            .chunk_by(|first, second| first.row == second.row)
            .partition(|changes| changes.len() > MAX_PAIRED_COUNT);
        let is_taken = loop {
            for changes in due_rows {
                self.add_requirements(changes, gains.len() as u32, &mut requirements);
            }
            let is_taken = find_best_closure(&gains, &requirements);
            (due_rows, deferred_rows) =
                deferred_rows.into_iter().partition(|changes| self.is_violated(changes, &is_taken));
            if due_rows.is_empty() {
                break is_taken;
            }
        };
        let taken = || changes.iter().zip(&is_taken).filter(|pair| *pair.1).map(|pair| pair.0);
        let gain = taken().map(get_gain).sum();
        taken().for_each(|&(column, change)| self.values[column] += change);
        for change in row_changes.iter().filter(|change| is_taken[change.node as usize]) {
            self.activities[change.row] += change.amount;
        }
        gain
    }

    /// Returns the entries of the changed columns by row, and in random order within a row.
    fn list_row_changes(&self, changes: &[(usize, f64)], random: &mut impl Rng) -> Vec<RowChange> {
        let mut row_changes = Vec::new();
        for (node, &(column, change)) in (0..).zip(changes) {
            row_changes.extend(
                self.problem.get_column(column).iter().map(|(row, value)| RowChange {
                    row,
                    node,
                    amount: value * change,
                }),
            );
        }
        row_changes.shuffle(random);
        row_changes.sort_by_key(|change| change.row);
        row_changes
    }

    /// Returns the sign of a change toward each side of `row`, and the slack to that side.
    fn get_slacks(&self, row: usize) -> [(f64, f64); 2] {
        let activity = self.activities[row];
        [
            (1.0, (self.problem.row_upper[row] - activity).max(0.0)),
            (-1.0, (activity - self.problem.row_lower[row]).max(0.0)),
        ]
    }

    fn is_violated(&self, changes: &[RowChange], is_taken: &[bool]) -> bool {
        let taken = changes.iter().filter(|change| is_taken[change.node as usize]);
        let total: f64 = taken.map(|change| change.amount).sum();
        self.get_slacks(changes[0].row).iter().any(|(sign, slack)| sign * total > slack + TOLERANCE)
    }

    /// A change that nothing makes up for requires `forbidden_node`.
    fn add_requirements(
        &self,
        changes: &[RowChange],
        forbidden_node: u32,
        requirements: &mut Vec<(u32, u32)>,
    ) {
        for (sign, slack) in self.get_slacks(changes[0].row) {
            let mut suppliers = changes.iter().filter(|change| sign * change.amount < 0.0);
            let (mut supplier, mut supply) = (None, slack + 0.5 * TOLERANCE);
            for change in changes.iter().filter(|change| sign * change.amount > 0.0) {
                let mut demand = change.amount.abs();
                let mut leftover = 0.0;
                while demand > supply {
                    // The tolerance is left over for the next supplier, but requires nothing.
                    if supply > TOLERANCE {
                        requirements.extend(supplier.map(|supplier| (change.node, supplier)));
                        demand -= supply;
                    } else {
                        leftover = supply;
                    }
                    let next = suppliers.next();
                    supplier = Some(next.map_or(forbidden_node, |next| next.node));
                    supply = next.map_or(f64::INFINITY, |next| next.amount.abs() + leftover);
                }
                requirements.extend(supplier.map(|supplier| (change.node, supplier)));
                supply -= demand;
            }
        }
    }
}
