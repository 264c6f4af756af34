//! The rows of a window as a small system of `>=` constraints in nonnegative integer variables.
//!
//! Each column is measured from its nearest bound, and columns with equal coefficients in the window
//! are summed into one variable. The system is a relaxation: each feasible point maps to a solution.

use rustc_hash::FxHashMap;

use crate::{Cut, CutKind, point::Point};

/// A window has at most one row for each bit of a mask.
pub const ROW_LIMIT: usize = 64;
/// With bounds and coefficients up to this magnitude, all sums are exact in `i64` and `f64`.
pub const MAGNITUDE_LIMIT: f64 = 1e5;
/// A variable with a higher value is replaced by its most favourable bound in each constraint.
const VALUE_LIMIT: f64 = 4.0;
/// A range this large counts as infinite.
const UNBOUNDED: i64 = 1 << 28;

#[derive(Clone, Debug, Default)]
pub struct Variable {
    /// `(constraint, coefficient)`.
    pub entries: Vec<(usize, i64)>,
    pub row_mask: u64,
    /// The variable takes the values `0..=largest_value`.
    pub largest_value: i64,
    /// Whether `largest_value` also stands for all larger values. The weight must then be at least 0.
    pub is_truncated: bool,
    pub value: f64,
    /// `(column, is_complemented)`.
    columns: Vec<(usize, bool)>,
}

/// `entries * variables >= demands`.
pub struct System {
    pub demands: Vec<i64>,
    pub variables: Vec<Variable>,
}

/// Returns the bound that `column` is measured from, and the direction of measurement.
fn get_origin(point: &Point, column: usize, is_complemented: bool) -> (i64, i64) {
    let state = &point.variables[column];
    if is_complemented { (state.upper as i64, -1) } else { (state.lower as i64, 1) }
}

impl System {
    /// `rows` have integer coefficients and integral columns, each with a bound, all within
    /// [`MAGNITUDE_LIMIT`]. Constraints `2 k` and `2 k + 1` are the two sides of `rows[k]`.
    pub fn new(point: &Point, rows: &[usize]) -> Self {
        let (mut demands, mut columns) = (Vec::new(), Vec::<Variable>::new());
        let mut positions = FxHashMap::default();
        for (index, &row) in rows.iter().enumerate() {
            let row_state = point.get_row_variable(row);
            let sides = [(row_state.lower, 1), (-row_state.upper, -1)];
            let mut constant = 0;
            for (column, coefficient) in point.problem.get_row(row).iter() {
                let position = *positions.entry(column).or_insert_with(|| {
                    columns.push(Variable::from_column(point, column));
                    columns.len() - 1
                });
                let variable = &mut columns[position];
                let (origin, direction) = get_origin(point, column, variable.columns[0].1);
                constant += coefficient as i64 * origin;
                variable.row_mask |= 1 << index;
                for (constraint, (side, sign)) in (2 * index..).zip(sides) {
                    let entry = (constraint, sign * direction * coefficient as i64);
                    variable.entries.extend(side.is_finite().then_some(entry));
                }
            }
            let get_demand = |(side, sign): (f64, i64)| match side.is_finite() {
                true => side as i64 - sign * constant,
                false => 0,
            };
            demands.extend(sides.map(get_demand));
        }
        let mut system = Self { demands, variables: merge_parallel_variables(columns) };
        system.tighten_ranges();
        system.truncate_ranges();
        system
    }

    fn tighten_ranges(&mut self) {
        // `None` is infinite.
        let mut surpluses: Vec<_> = self.demands.iter().map(|demand| Some(-demand)).collect();
        for variable in &self.variables {
            let range = Some(variable.largest_value).filter(|&range| range < UNBOUNDED);
            for &(constraint, coefficient) in variable.entries.iter().filter(|entry| entry.1 > 0) {
                let surplus = &mut surpluses[constraint];
                *surplus = surplus.zip(range).map(|(surplus, range)| surplus + coefficient * range);
            }
        }
        for variable in &mut self.variables {
            for &(constraint, coefficient) in variable.entries.iter().filter(|entry| entry.1 < 0) {
                if let Some(surplus @ 0..) = surpluses[constraint] {
                    variable.largest_value = variable.largest_value.min(surplus / -coefficient);
                }
            }
        }
    }

    /// Leaves each variable the few values near its own.
    fn truncate_ranges(&mut self) {
        for variable in &mut self.variables {
            let is_monotone = variable.entries.iter().all(|entry| entry.1 > 0);
            let is_single_cover = is_monotone
                && variable.entries.iter().all(|entry| self.demands[entry.0] <= entry.1);
            let limit = match variable.value {
                value if value > VALUE_LIMIT => 0,
                _ if is_single_cover => 1,
                value => value as i64 + 2,
            };
            variable.is_truncated = variable.largest_value > limit + i64::from(!is_monotone);
            if variable.is_truncated {
                variable.largest_value = limit;
            }
        }
    }

    /// Returns `weights * variables >= side` in the columns of the problem.
    pub fn create_cut(&self, point: &Point, weights: &[i64], side: i64) -> Cut {
        let (mut terms, mut upper) = (Vec::new(), -side);
        for (variable, &weight) in self.variables.iter().zip(weights).filter(|pair| *pair.1 != 0) {
            for &(column, is_complemented) in &variable.columns {
                let (origin, direction) = get_origin(point, column, is_complemented);
                terms.push((column as u32, (-weight * direction) as f64));
                upper -= weight * direction * origin;
            }
        }
        terms.sort_unstable_by_key(|term| term.0);
        let (indices, values) = terms.into_iter().unzip();
        Cut { indices, values, upper: upper as f64, kind: CutKind::Local }
    }
}

impl Variable {
    /// Returns the lowest absolute reduced cost of the columns.
    pub fn find_lowest_cost(&self, get_reduced_cost: impl Fn(usize) -> f64) -> f64 {
        let costs = self.columns.iter().map(|&(column, _)| get_reduced_cost(column).abs());
        costs.fold(f64::INFINITY, f64::min)
    }

    fn from_column(point: &Point, column: usize) -> Self {
        let state = &point.variables[column];
        let is_complemented = state.upper - state.value < state.value - state.lower;
        Self {
            largest_value: (state.upper - state.lower).min(UNBOUNDED as f64) as i64,
            value: state.get_bound_distance(),
            columns: vec![(column, is_complemented)],
            ..Self::default()
        }
    }
}

fn merge_parallel_variables(mut variables: Vec<Variable>) -> Vec<Variable> {
    variables.retain(|variable| variable.largest_value > 0);
    variables.sort_by(|first, second| {
        first.row_mask.cmp(&second.row_mask).then_with(|| first.entries.cmp(&second.entries))
    });
    variables.dedup_by(|variable, sum| {
        let is_parallel = variable.entries == sum.entries;
        if is_parallel {
            sum.largest_value = (sum.largest_value + variable.largest_value).min(UNBOUNDED);
            sum.value += variable.value;
            sum.columns.append(&mut variable.columns);
        }
        is_parallel
    });
    variables
}
