//! Removes integer rays of zero cost, along which branching never ends.
//!
//! Adding such a ray to a feasible point gives a feasible point with the same objective. So the rows
//! and bounds that the ray moves away from are dropped, since postsolve meets them by adding a
//! multiple of it. What remains is periodic, and one column is restricted to a single period.

use shunter_model::ProblemBuilder;
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::{
    activity::{ERROR_LIMIT, Sum},
    postsolve::{Constraint, Shift, Step},
    working::{Column, Entry, Kind, WorkingProblem},
};

/// The largest entry of a ray. A longer period leaves too many values to branch on.
const ENTRY_LIMIT: f64 = 10_000.0;
/// The product of a ray with a row counts as 0 below this share of the magnitude of its terms, up to
/// [`ERROR_LIMIT`].
const ZERO_SHARE: f64 = 1e-14;
/// Above this share it is a step, and in between the ray is refused.
const STEP_SHARE: f64 = 1e-6;

/// A column and the sign in which it has no bound.
type Direction = (usize, f64);

fn is_unbounded(column: &Column, sign: f64) -> bool {
    if sign > 0.0 { column.upper.is_infinite() } else { column.lower.is_infinite() }
}

/// Returns the sum of `terms`, or `None` if rounding error leaves its sign in doubt.
fn compute_rate(terms: impl Iterator<Item = f64>) -> Option<f64> {
    let (mut sum, mut magnitude) = (Sum::default(), 0.0);
    for term in terms {
        sum.add(term);
        magnitude += term.abs();
    }
    match sum.get_value() {
        rate if rate.abs() <= (ZERO_SHARE * magnitude).min(ERROR_LIMIT) => Some(0.0),
        rate => (rate.abs() >= STEP_SHARE * magnitude).then_some(rate),
    }
}

impl WorkingProblem<'_> {
    pub fn remove_zero_cost_rays(&mut self) {
        let work_limit = self.get_work_limit(1, 1_000_000);
        while self.remove_one_ray(work_limit) {}
    }

    /// The LP only proposes rays. [`Self::apply_ray`] checks each against the rows.
    fn remove_one_ray(&mut self, work_limit: u64) -> bool {
        let directions = self.list_unbounded_directions();
        let mut leaders: Vec<usize> = (0..directions.len()).collect();
        leaders.retain(|&index| self.columns[directions[index].0].kind == Kind::Integer);
        if leaders.is_empty() || self.should_stop(work_limit) {
            return false;
        }
        let mut lp = self.build_cone_lp(&directions);
        let solve_work = (directions.len() + lp.get_problem().nonzero_count()) as u64;
        for leader in leaders {
            let (column, sign) = directions[leader];
            let opposite = directions.iter().position(|&other| other == (column, -sign));
            lp.set_column_bounds(leader, 1.0, 1.0);
            opposite.inspect(|&index| lp.set_column_bounds(index, 0.0, 0.0));
            let iteration_limit = work_limit.saturating_sub(self.work) / solve_work;
            let iteration_count = lp.get_iteration_count();
            let status = lp.solve(&Limits { iteration_limit, ..Limits::default() });
            self.work += solve_work * (1 + lp.get_iteration_count() - iteration_count);
            if status == LpStatus::Optimal
                && let Some(ray) = self.scale_to_integers(&directions, lp.get_column_values())
                && self.apply_ray(ray).is_some()
            {
                return true;
            } else if self.should_stop(work_limit) {
                break;
            }
            for index in opposite.into_iter().chain([leader]) {
                lp.set_column_bounds(index, 0.0, f64::INFINITY);
            }
        }
        false
    }

    /// Omits the directions that raise the objective if none lowers it, as in most models.
    fn list_unbounded_directions(&mut self) -> Vec<Direction> {
        self.work += self.columns.len() as u64;
        let mut directions: Vec<Direction> = (self.list_active_columns().into_iter())
            .flat_map(|column| [(column, 1.0), (column, -1.0)])
            .filter(|&(column, sign)| is_unbounded(&self.columns[column], sign))
            .collect();
        let get_cost = |&(column, sign): &Direction| sign * self.columns[column].cost;
        if directions.iter().all(|direction| get_cost(direction) >= 0.0) {
            directions.retain(|direction| get_cost(direction) == 0.0);
        }
        directions
    }

    /// Returns the LP for the ray of zero cost with the least 1-norm, with one column per direction.
    fn build_cone_lp(&self, directions: &[Direction]) -> Simplex {
        let mut builder = ProblemBuilder::default();
        let (mut rows, mut costs) = (vec![Vec::new(); self.rows.len()], Vec::new());
        for &(column, sign) in directions {
            let index = builder.add_column(1.0, 0.0, f64::INFINITY, false);
            costs.push((index, sign * self.columns[column].cost));
            for (row, value) in self.iterate_column(column) {
                rows[row].push((index, sign * value));
            }
        }
        builder.add_row(0.0, 0.0, costs);
        let get_cone_side = |side: f64| if side.is_finite() { 0.0 } else { side };
        for (row, entries) in self.rows.iter().zip(rows).filter(|pair| !pair.1.is_empty()) {
            builder.add_row(get_cone_side(row.lower), get_cone_side(row.upper), entries);
        }
        Simplex::new(&builder.build())
    }

    /// Returns the least multiple of an LP solution that is integral in the integral columns.
    fn scale_to_integers(
        &mut self,
        directions: &[Direction],
        values: &[f64],
    ) -> Option<Vec<Entry>> {
        let entries: Vec<(usize, f64)> = (directions.iter().zip(values))
            .filter(|(_, value)| **value > 1e-9)
            .map(|(&(column, sign), value)| (column, sign * value))
            .collect();
        let largest = entries.iter().fold(1.0f64, |largest, entry| largest.max(entry.1.abs()));
        let is_near_integer = |value: f64| (value - value.round()).abs() <= 1e-10 * value.abs();
        let max_factor = (ENTRY_LIMIT / largest) as u32;
        self.work += u64::from(max_factor);
        let factor = (1..=max_factor).map(f64::from).find(|factor| {
            entries.iter().all(|&(column, value)| {
                !self.columns[column].is_integral() || is_near_integer(factor * value)
            })
        })?;
        let scale = |(column, value): (usize, f64)| {
            let value = factor * value;
            (column as u32, if is_near_integer(value) { value.round() } else { value })
        };
        Some(entries.into_iter().map(scale).collect())
    }

    /// Returns `None`, and changes nothing, unless `ray` keeps the objective and violates no row.
    fn apply_ray(&mut self, ray: Vec<Entry>) -> Option<()> {
        let entries = || ray.iter().map(|&(column, value)| (column as usize, value));
        let costs = entries().map(|(column, value)| value * self.columns[column].cost);
        if compute_rate(costs)? != 0.0 || !ray.is_sorted_by(|first, second| first.0 < second.0) {
            return None;
        }
        let rates = self.list_row_rates(&ray)?;
        let (anchor, anchor_step) = entries()
            .filter(|entry| self.columns[entry.0].kind == Kind::Integer)
            .min_by(|first, second| first.1.abs().total_cmp(&second.1.abs()))?;
        let Column { lower, upper, .. } = self.columns[anchor];
        let width = anchor_step.abs() - 1.0;
        let anchor_lower =
            [lower, upper - width].into_iter().find(|bound| bound.is_finite()).unwrap_or(0.0);

        let mut constraints = Vec::new();
        for (row, coefficient) in rates {
            let (lower, upper) = (self.rows[row].lower, self.rows[row].upper);
            let entries = self.iterate_row(row).map(|(column, a)| (column as u32, a)).collect();
            constraints.push(Constraint { lower, upper, coefficient, entries });
            self.remove_row(row);
        }
        for (column, coefficient) in entries() {
            let state = &mut self.columns[column];
            let lower = std::mem::replace(&mut state.lower, f64::NEG_INFINITY);
            let upper = std::mem::replace(&mut state.upper, f64::INFINITY);
            let entries = vec![(column as u32, 1.0)];
            constraints.push(Constraint { lower, upper, coefficient, entries });
        }
        let shift = Shift { ray, constraints, anchor: (anchor as u32, anchor_step), anchor_lower };
        self.steps.push(Step::Shift(Box::new(shift)));
        self.tighten_bounds(anchor, anchor_lower, anchor_lower + width);
        Some(())
    }

    /// Returns the nonzero products of `ray` with the rows, unless one moves toward a finite side.
    fn list_row_rates(&self, ray: &[Entry]) -> Option<Vec<(usize, f64)>> {
        let mut terms = Vec::new();
        for &(column, step) in ray {
            terms.extend(self.iterate_column(column as usize).map(|(row, a)| (row, a * step)));
        }
        terms.sort_by_key(|term| term.0);
        let mut rates = Vec::new();
        for terms in terms.chunk_by(|first, second| first.0 == second.0) {
            let (row, rate) = (terms[0].0, compute_rate(terms.iter().map(|term| term.1))?);
            if rate != 0.0 && self.is_locked_by(row, rate, 1.0) {
                return None;
            }
            rates.extend((rate != 0.0).then_some((row, rate)));
        }
        Some(rates)
    }
}
