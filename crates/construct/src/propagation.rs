//! Fix and propagate: assigns the integer columns one by one, without an LP.

use rand::{Rng, seq::SliceRandom};
use shunter_model::Problem;
use shunter_propagate::{BoundChange, Domain};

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
    pub const ALL: [Self; 3] = [Self::FewerLocks, Self::Up, Self::Cheaper];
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

/// Fixes the binary columns by `rule`, and then the others nearest to 0. A column without a feasible
/// value is skipped, so the point can violate rows.
pub fn fix_and_propagate(
    problem: &Problem,
    rule: FixingRule,
    random: &mut impl Rng,
    should_stop: &dyn Fn() -> bool,
) -> Option<Vec<f64>> {
    let mut domain = Domain::new(problem);
    domain.propagate().ok()?;
    let mut plan_fixing = |column: usize| {
        let [down_locks, up_locks] = count_locks(problem, column);
        let range = problem.column_upper[column] - problem.column_lower[column];
        if !problem.is_integer[column] || range > 1.0 {
            return (if problem.is_integer[column] { 2 } else { 3 }, column, 0.0);
        }
        let is_up = match (rule, problem.objective[column]) {
            (FixingRule::FewerLocks, _) if down_locks != up_locks => up_locks < down_locks,
            (FixingRule::FewerLocks | FixingRule::Up, _) => down_locks > 0,
            (FixingRule::Cheaper, 0.0) => random.random(),
            (FixingRule::Cheaper, cost) => cost < 0.0,
        };
        let is_late = rule != FixingRule::FewerLocks || down_locks.min(up_locks) > 0;
        (u8::from(is_late), column, problem.column_lower[column] + f64::from(is_up))
    };
    let mut fixings: Vec<_> = (0..problem.column_count()).map(&mut plan_fixing).collect();
    if random.random() {
        fixings.shuffle(random);
    }
    fixings.sort_by_key(|&(stage, ..)| stage);
    let get_nearest = |domain: &Domain, column: usize, value: f64| {
        value.max(domain.get_lower()[column]).min(domain.get_upper()[column])
    };
    for (index, &(_, column, target)) in fixings.iter().enumerate() {
        let value = get_nearest(&domain, column, target);
        if !domain.try_fix_column(column, value) && problem.is_integer[column] {
            let exclusion = match value == domain.get_upper()[column] {
                true => BoundChange::upper(column, value - 1.0),
                false => BoundChange::lower(column, value + 1.0),
            };
            domain.try_fix_column(column, exclusion.value);
        }
        if index % 256 == 0 && should_stop() {
            return None;
        }
    }
    Some((0..problem.column_count()).map(|column| get_nearest(&domain, column, 0.0)).collect())
}
