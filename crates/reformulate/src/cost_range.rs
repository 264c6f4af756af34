//! An upper bound on the cost that the removal of violations can add.
//!
//! The bounds here describe a box into which every feasible point can be moved without raising its
//! cost or the violation of any relaxed row. They need not hold for every feasible point.

use shunter_model::Problem;

/// The passes visit at most this many nonzeros.
const WORK_LIMIT: usize = 50_000_000;
/// With more costs, the range is that of the widest column. A penalty above their sum hides the costs
/// from the heuristics, on which a model of that size depends.
const MAX_SUMMED_COLUMN_COUNT: usize = 5000;
/// Stands in for the range of an unbounded column. The LP relaxation prices the units that it needs,
/// so this only has to cover the rounding to integers.
const ASSUMED_RANGE: f64 = 10.0;
const MAX_PASS_COUNT: usize = 10_000;
/// Another pass follows if a bound has moved by this fraction of its magnitude.
const MIN_RELATIVE_IMPROVEMENT: f64 = 0.1;

pub(crate) struct CostRange {
    /// The difference between the highest and the lowest cost in the box.
    pub width: f64,
    /// Whether `width` is a proven bound for all columns, and not an estimate.
    pub is_complete: bool,
}

/// For each column, the upper bounds on `-x` and on `x`.
type Extents = Vec<[f64; 2]>;

/// A sum of terms that are finite or positive infinity.
#[derive(Default)]
struct UpperSum {
    finite_sum: f64,
    magnitude: f64,
    infinite_count: usize,
}

impl UpperSum {
    fn add_term(&mut self, term: f64) {
        if term.is_finite() {
            self.finite_sum += term;
            self.magnitude += term.abs();
        } else {
            self.infinite_count += 1;
        }
    }

    /// Returns an upper bound on the sum without `term`.
    fn exclude_term(&self, term: f64) -> f64 {
        if self.infinite_count > usize::from(term.is_infinite()) {
            return f64::INFINITY;
        }
        self.finite_sum - if term.is_finite() { term } else { 0.0 } + 1e-12 * self.magnitude
    }
}

/// The costs of the columns with `is_slack` are left out.
pub(crate) fn compute_cost_range(problem: &Problem, is_slack: &[bool]) -> CostRange {
    let get_extents = |column: usize| match is_slack[column] {
        true => [0.0; 2],
        false => [-problem.column_lower[column], problem.column_upper[column]],
    };
    let mut extents = Vec::from_iter((0..problem.column_count()).map(get_extents));
    let pass_count = WORK_LIMIT / (problem.nonzero_count() + problem.column_count() + 1);
    let mut passes = 0..pass_count.clamp(10, MAX_PASS_COUNT);
    passes.find(|_| !tighten_extents(problem, is_slack, &mut extents));
    let widths = compute_widths(problem, &extents);
    if widths.len() > MAX_SUMMED_COLUMN_COUNT {
        let width = widths.into_iter().filter(|width| width.is_finite()).fold(0.0, f64::max);
        return CostRange { width, is_complete: false };
    }
    let sum_finite = |widths: &[f64]| widths.iter().filter(|width| width.is_finite()).sum::<f64>();
    let is_complete = widths.iter().all(|width| width.is_finite());
    while !is_complete && passes.next().is_some() && assume_extents(problem, &mut extents) {
        passes.find(|_| !tighten_extents(problem, is_slack, &mut extents));
    }
    let width = sum_finite(&widths).max(sum_finite(&compute_widths(problem, &extents)));
    CostRange { width, is_complete }
}

/// Returns the range of the cost of each column that has one.
fn compute_widths(problem: &Problem, extents: &Extents) -> Vec<f64> {
    let costs = problem.objective.iter().zip(extents).filter(|entry| *entry.0 != 0.0);
    costs.map(|(cost, [down, up])| cost.abs() * (down + up).max(0.0)).collect()
}

/// Gives `ASSUMED_RANGE` to each unbounded column whose coefficients are the largest among the unbounded
/// columns of its rows, so that the others follow from it. Returns whether there was such a column.
fn assume_extents(problem: &Problem, extents: &mut Extents) -> bool {
    let is_unbounded = Vec::from_iter(extents.iter().map(|[down, up]| (down + up).is_infinite()));
    let largest_values = Vec::from_iter((0..problem.row_count()).map(|row| {
        let entries = problem.get_row(row).iter().filter(|entry| is_unbounded[entry.0]);
        entries.fold(0.0f64, |largest, (_, value)| largest.max(value.abs()))
    }));
    let mut has_changed = false;
    for column in (0..extents.len()).filter(|&column| is_unbounded[column]) {
        if problem.get_column(column).iter().all(|(row, value)| value.abs() == largest_values[row])
        {
            let [down, up] = extents[column];
            let limit_extent = |extent: f64, opposite: f64| match extent.is_finite() {
                true => extent,
                false => ASSUMED_RANGE - opposite.min(0.0),
            };
            (extents[column], has_changed) =
                ([limit_extent(down, up), limit_extent(up, down)], true);
        }
    }
    has_changed
}

/// Returns whether another pass is worthwhile.
fn tighten_extents(problem: &Problem, is_slack: &[bool], extents: &mut Extents) -> bool {
    // Up to its safe extent, a column violates no row, whatever the other columns are.
    let (mut implied, mut safe) = (extents.clone(), extents.clone());
    for row in 0..problem.row_count() {
        let entries = problem.get_row(row);
        let is_relaxed = entries.iter().any(|(column, _)| is_slack[column]);
        for (direction, side) in [(-1.0, -problem.row_lower[row]), (1.0, problem.row_upper[row])] {
            if side.is_infinite() {
                continue;
            }
            let terms = entries
                .iter()
                .map(|(column, value)| (column, value.abs(), usize::from(direction * value > 0.0)));
            let (mut maximum, mut negated_minimum) = (UpperSum::default(), UpperSum::default());
            for (column, scale, index) in terms.clone() {
                maximum.add_term(scale * extents[column][index]);
                negated_minimum.add_term(scale * extents[column][1 - index]);
            }
            for (column, scale, index) in terms {
                let others = maximum.exclude_term(scale * extents[column][index]);
                safe[column][index] = safe[column][index].min((side - others) / scale);
                if !is_relaxed {
                    let others = negated_minimum.exclude_term(scale * extents[column][1 - index]);
                    implied[column][index] = implied[column][index].min((side + others) / scale);
                }
            }
        }
    }
    let mut has_improved = false;
    for column in (0..extents.len()).filter(|&column| !is_slack[column]) {
        for (index, direction) in [(0, -1.0), (1, 1.0)] {
            let limit = safe[column][index].min(implied[column][index]);
            // A move in `direction` up to `limit` adds no cost and no violation.
            if direction * problem.objective[column] <= 0.0 && limit.is_finite() {
                let limit = if problem.is_integer[column] { limit.floor() } else { limit };
                implied[column][1 - index] = implied[column][1 - index].min(-limit);
            }
        }
        for (old, new) in extents[column].into_iter().zip(implied[column]) {
            has_improved |= old - new > MIN_RELATIVE_IMPROVEMENT * new.abs().max(1.0);
        }
    }
    *extents = implied;
    has_improved
}
