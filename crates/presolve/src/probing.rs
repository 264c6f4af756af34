//! Sets each binary column to 0 and to 1 and propagates, to find fixings, equivalences and
//! implications.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Literal,
    number::Number,
    postsolve::Constraint,
    propagator::{Bound, Propagator},
    schedule::LARGE_NONZERO_COUNT,
    working::{Conflict, Kind, Outcome, WorkingProblem},
};

/// If `literal` holds, `column` is at most (`is_upper`) or at least `bound`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Implication {
    pub literal: Literal,
    pub column: u32,
    pub is_upper: bool,
    pub bound: f64,
}

/// The most implications that one probe records.
const IMPLICATION_LIMIT: usize = 64;
/// With longer rows, the budget would last for a negligible share of the columns.
const MEAN_ROW_LENGTH_LIMIT: u64 = 2000;

/// From [`LARGE_NONZERO_COUNT`] on, rare successes can keep the probes going for many seconds, while all
/// other threads wait. So they end at this limit (`journal/construction.md`).
const TOTAL_WORK_LIMIT: u64 = 40_000_000;

/// Longer rows are rarely redundant in a probe.
const STRENGTHENED_ROW_LENGTH_LIMIT: u32 = 50;
/// Relative to the coefficient, a smaller slack is not worth a change.
const MIN_SLACK_FRACTION: f64 = 0.01;

/// What probing remembers between its calls.
#[derive(Default)]
pub struct ProbingState {
    /// Implications between binary columns that a single row states are omitted.
    pub implications: Vec<Implication>,
    probe_counts: Vec<u8>,
    /// The work of all probes of a large problem so far.
    work: u64,
}

/// `column = offset + scale * binary`
struct Equivalence {
    column: usize,
    binary: usize,
    offset: f64,
    scale: f64,
}

/// The reductions that wait for the end of a pass.
#[derive(Default)]
struct Findings {
    equivalences: Vec<Equivalence>,
    /// By row: a literal, and the slack that it leaves in the row. Those of two literals do not add up.
    slacks: BTreeMap<usize, (Literal, f64)>,
}

impl WorkingProblem<'_> {
    /// Stops after `budget` work without a reduction, and when `work` reaches `hard_limit`.
    pub fn probe_binaries(
        &mut self,
        state: &mut ProbingState,
        budget: u64,
        hard_limit: u64,
    ) -> Outcome {
        if state.work >= TOTAL_WORK_LIMIT {
            return Ok(());
        }
        state.probe_counts.resize(self.columns.len(), 0);
        let mut candidates = self.list_active_columns();
        candidates
            .retain(|&column| self.columns[column].is_binary() && state.probe_counts[column] < 2);
        let (row_count, nonzero_count) = self
            .rows
            .iter()
            .filter(|row| row.length > 0)
            .fold((0, 0), |sums, row| (sums.0 + 1, sums.1 + u64::from(row.length)));
        if candidates.is_empty() || nonzero_count > MEAN_ROW_LENGTH_LIMIT * row_count {
            return Ok(());
        }
        // Columns in many short rows imply the most for the least work.
        candidates.sort_by_cached_key(|&column| {
            let score: u32 =
                self.iterate_column(column).map(|(row, _)| 1000 / self.rows[row].length).sum();
            (state.probe_counts[column], u32::MAX - score)
        });
        let mut propagator = Propagator::new(self);
        let mut findings = Findings::default();
        let mut work_limit = self.work + budget;
        for column in candidates {
            if self.should_stop(work_limit.min(hard_limit)) || state.work >= TOTAL_WORK_LIMIT {
                break;
            } else if !propagator.is_fixed(column) {
                state.probe_counts[column] += 1;
                let is_successful =
                    self.probe_column(column, &mut propagator, state, &mut findings)?;
                state.work += propagator.work * u64::from(nonzero_count >= LARGE_NONZERO_COUNT);
                self.work += std::mem::take(&mut propagator.work);
                if is_successful {
                    work_limit = (work_limit + budget / 8).min(self.work + budget);
                }
            }
        }
        for (row, (literal, slack)) in findings.slacks {
            self.strengthen_coefficient(row, literal, slack);
        }
        for column in self.list_active_columns() {
            let (lower, upper) = propagator.get_bounds(column);
            if self.columns[column].is_integral() {
                let (lower, upper) = self.filter_bounds(column, lower, upper);
                self.tighten_bounds(column, lower, upper);
            }
        }
        findings
            .equivalences
            .into_iter()
            .try_for_each(|equivalence| self.apply_equivalence(equivalence))
    }

    fn probe_column(
        &self,
        column: usize,
        propagator: &mut Propagator,
        state: &mut ProbingState,
        findings: &mut Findings,
    ) -> Outcome<bool> {
        let bounds = [true, false].map(|value| Bound::from_literal(Literal::new(column, value)));
        let mut consequences = Vec::new();
        for (bound, opposite) in [(bounds[0], bounds[1]), (bounds[1], bounds[0])] {
            let literal = Literal::new(column, !bound.is_upper());
            let find_slacks =
                |propagator: &mut Propagator| self.find_slacks(literal, propagator, findings);
            let Some(changes) = propagator.probe_bound(bound, find_slacks) else {
                return propagator.commit_bound(opposite).then_some(true).ok_or(Conflict(None));
            };
            consequences.push(changes);
        }
        for (value, changes) in [true, false].into_iter().zip(&consequences) {
            if state.probe_counts[column] == 1 {
                let new = changes.iter().filter(|(bound, is_direct)| {
                    !is_direct || !self.columns[bound.get_column()].is_binary()
                });
                state.implications.extend(new.take(IMPLICATION_LIMIT).map(|(bound, _)| {
                    Implication {
                        literal: Literal::new(column, value),
                        column: bound.get_column() as u32,
                        is_upper: bound.is_upper(),
                        bound: bound.get_column_value(),
                    }
                }));
            }
        }
        let mut if_false = consequences.pop().expect("both values were probed");
        if_false.sort_unstable_by_key(|change| change.0.index);
        let find_if_false = |index: usize| {
            if_false
                .binary_search_by_key(&index, |change| change.0.index)
                .ok()
                .map(|position| if_false[position].0)
        };
        let mut is_successful = false;
        for &(bound, _) in consequences[0]
            .iter()
            .filter(|change| self.columns[change.0.get_column()].is_integral())
        {
            if let Some(other) = find_if_false(bound.index) {
                let weaker = Bound { value: bound.value.min(other.value), ..bound };
                is_successful = true;
                propagator.commit_bound(weaker).then_some(()).ok_or(Conflict(None))?;
            } else if let Some(other) = find_if_false(bound.index ^ 1)
                && propagator.is_fixing(bound)
                && propagator.is_fixing(other)
            {
                let offset = other.get_column_value();
                let scale = bound.get_column_value() - offset;
                findings.equivalences.push(Equivalence {
                    column: bound.get_column(),
                    binary: column,
                    offset,
                    scale,
                });
                is_successful = true;
            }
        }
        Ok(is_successful)
    }

    /// Records the inequalities that `literal` relaxes, and that have slack for all values within the
    /// integer bounds that it implies in `propagator`.
    fn find_slacks(&self, literal: Literal, propagator: &mut Propagator, findings: &mut Findings) {
        if self.nonzero_count >= LARGE_NONZERO_COUNT {
            return;
        }
        for (row, value) in self.iterate_column(literal.get_column()) {
            let sign = if literal.get_value() { -value.signum() } else { value.signum() };
            let state = &self.rows[row];
            if state.get_side(-sign).is_finite() || state.length > STRENGTHENED_ROW_LENGTH_LIMIT {
                continue;
            }
            propagator.work += u64::from(state.length);
            let terms = self.iterate_row(row).map(|(column, value)| {
                let (lower, upper) = match &self.columns[column] {
                    state if state.kind == Kind::Integer => propagator.get_bounds(column),
                    state => (state.lower, state.upper),
                };
                (sign * value, if sign * value > 0.0 { upper } else { lower })
            });
            let maximum: f64 = terms.clone().map(|(value, bound)| value * bound).sum();
            if state.get_side(sign) - maximum > MIN_SLACK_FRACTION * value.abs()
                && self.is_row_exact(row)
            {
                let subtract_term =
                    |slack: Number, (value, bound)| slack - Number::from(bound) * value;
                let slack = terms.fold(state.get_side(sign).into(), subtract_term);
                findings
                    .slacks
                    .extend(slack.get_exact_value().map(|slack| (row, (literal, slack))));
            }
        }
    }

    /// Tightens `row` by up to `slack` where `literal` holds.
    fn strengthen_coefficient(&mut self, row: usize, literal: Literal, slack: f64) -> Option<()> {
        let old_value = self.get_coefficient(row, literal.get_column());
        let change = Number::from(slack.min(old_value.abs()).copysign(old_value));
        let value = (-change + old_value).get_exact_value()?;
        self.set_coefficient(row, literal.get_column(), value);
        if !literal.get_value() {
            self.rows[row].shift_sides(change, change);
        }
        self.change_count += 1;
        Some(())
    }

    fn apply_equivalence(&mut self, equivalence: Equivalence) -> Outcome {
        let Equivalence { column, binary, offset, scale } = equivalence;
        let entries = vec![(binary as u32, -scale)];
        let equality = Constraint { lower: offset, upper: offset, coefficient: 1.0, entries };
        if self.is_column_active[column]
            && self.is_column_active[binary]
            && self.can_substitute(column, &equality, None)
        {
            self.substitute_doubleton(column, equality, None)?;
        }
        Ok(())
    }
}
