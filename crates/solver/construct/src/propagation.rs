//! Fix and propagate: assigns the integer columns one by one, without an LP.

use std::time::Duration;

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;
use shunter_propagate::Domain;

use crate::attempt::Attempt;

/// Long rows can make the fixings quadratic. After this timeout the repair takes over.
const MIN_TIMEOUT: Duration = Duration::from_millis(300);
const TIMEOUT_PER_NONZERO: Duration = Duration::from_nanos(500);

/// The value that a column is fixed at first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FixingRule {
    /// The bound that fewer rows can object to. Such columns go first, which opens all switches.
    FewerLocks,
    /// The upper bound, unless no row can object to the lower one.
    Up,
    Cheaper,
}

impl FixingRule {
    /// Returns the rule of attempt `index`, and whether it shuffles the columns.
    pub fn get_variant(index: usize) -> (Self, bool) {
        ([Self::FewerLocks, Self::Up, Self::Cheaper][index % 3], index >= 3)
    }
}

/// Returns the number of rows that a decrease of `column` can violate, and that an increase can.
pub fn count_locks(problem: &Problem, column: usize) -> [u32; 2] {
    let mut locks = [0; 2];
    for (row, value) in problem.get_column(column).iter() {
        locks[usize::from(value < 0.0)] += u32::from(problem.row_lower[row].is_finite());
        locks[usize::from(value > 0.0)] += u32::from(problem.row_upper[row].is_finite());
    }
    locks
}

/// Where [`fix_integer_columns`] first met a column without a feasible value.
pub struct FirstConflict {
    /// The share of the integer columns before that one.
    pub fixed_share: f64,
    /// The trail length of the domain before each earlier fixing.
    pub trail_lengths: Vec<usize>,
}

/// Fixes the binary columns by `rule`, and then the other integer columns nearest to 0, until
/// `should_stop` holds. Its argument says whether a column has been skipped for a conflict.
pub fn fix_integer_columns(
    problem: &Problem,
    domain: &mut Domain,
    (rule, is_shuffled): (FixingRule, bool),
    random: &mut impl Rng,
    should_stop: &dyn Fn(bool) -> bool,
) -> Option<FirstConflict> {
    let plan_fixing = |column: usize| {
        if problem.column_upper[column] - problem.column_lower[column] > 1.0 {
            return (2, column, 0.0);
        }
        let [down_locks, up_locks] = count_locks(problem, column);
        let is_up = match (rule, problem.objective[column]) {
            (FixingRule::FewerLocks, _) if down_locks != up_locks => up_locks < down_locks,
            (FixingRule::FewerLocks | FixingRule::Up, _) => down_locks > 0,
            (FixingRule::Cheaper, 0.0) => random.random(),
            (FixingRule::Cheaper, cost) => cost < 0.0,
        };
        let is_late = rule != FixingRule::FewerLocks || down_locks.min(up_locks) > 0;
        (u8::from(is_late), column, problem.column_lower[column] + f64::from(is_up))
    };
    let columns = (0..problem.column_count()).filter(|&column| problem.is_integer[column]);
    let mut fixings: Vec<_> = columns.map(plan_fixing).collect();
    if is_shuffled {
        fixings.shuffle(random);
    }
    fixings.sort_by_key(|&(stage, ..)| stage);
    let (mut trail_lengths, mut conflict) = (Vec::new(), None);
    for (index, &(_, column, target)) in fixings.iter().enumerate() {
        if domain.is_fixed(column) {
            continue;
        } else if should_stop(conflict.is_some()) {
            break;
        }
        trail_lengths.push(domain.get_trail_length());
        if !fix_near_target(domain, column, target) && conflict.is_none() {
            let fixed_share = index as f64 / fixings.len() as f64;
            conflict = Some(FirstConflict { fixed_share, trail_lengths: trail_lengths.clone() });
        }
    }
    conflict
}

/// Tries the value nearest to `target`, its neighbour, and the opposite bound.
fn fix_near_target(domain: &mut Domain, column: usize, target: f64) -> bool {
    let (lower, upper) = (domain.get_lower()[column], domain.get_upper()[column]);
    let value = target.clamp(lower, upper);
    let values =
        if value == upper { [value, value - 1.0, lower] } else { [value, value + 1.0, upper] };
    let count = if upper - lower > 1.0 && values[2].is_finite() { 3 } else { 2 };
    values[..count].iter().any(|&value| domain.try_fix_column(column, value))
}

impl Attempt<'_> {
    /// Fixes the integer columns, and solves for the others or repairs the point.
    pub fn fix_and_propagate(&mut self, variant: usize) -> Option<f64> {
        let (problem, mut domain) = (self.problem, Domain::new(self.problem));
        domain.propagate().ok()?;
        let timeout = (MIN_TIMEOUT + TIMEOUT_PER_NONZERO * problem.nonzero_count() as u32)
            .mul_f64(self.effort);
        let random = &mut Xoshiro256PlusPlus::from_rng(self.context.get_random());
        let is_late = || self.started_at.elapsed() > timeout;
        let should_stop = |_| is_late() || self.context.should_stop();
        let conflict = fix_integer_columns(
            problem,
            &mut domain,
            FixingRule::get_variant(variant),
            random,
            &should_stop,
        );
        let bounds = domain.get_lower().iter().zip(domain.get_upper());
        let mut values: Vec<_> = bounds.map(|(&lower, &upper)| 0f64.clamp(lower, upper)).collect();
        if conflict.is_none() && !is_late() {
            values = self.solve_continuous_columns(&values).unwrap_or(values);
        }
        self.repair_point(&values)
    }
}
