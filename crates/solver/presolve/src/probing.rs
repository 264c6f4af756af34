//! Sets each binary column to 0 and to 1 and propagates, to find fixings, equivalences and
//! implications.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shunter_parallel::{get_thread_count, map_indices, map_items, map_with_states, sort_unstable};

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
/// other threads wait. So they end at this limit (`journal/decisions/construction.md`).
const TOTAL_WORK_LIMIT: u64 = 40_000_000;

/// The work that the probes of a screened problem earn with each bound or equivalence.
const WORK_PER_FIXING: u64 = 30_000;

/// Each holds 34 bytes for a row and 16 for a column.
const MAX_PROPAGATOR_COUNT: usize = 8;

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

/// What the probes of one column, or of a pass, have found.
#[derive(Default)]
struct Findings {
    /// They hold for both values of the column.
    bounds: Vec<Bound>,
    implications: Vec<Implication>,
    equivalences: Vec<Equivalence>,
    /// By row: a literal, and the slack that it leaves in the row. Those of two literals do not add up.
    slacks: BTreeMap<usize, (Literal, f64)>,
    work: u64,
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
        let row_scores =
            map_indices(self.rows.len(), |row| (1000 / self.rows[row].length.max(1)) as u16);
        let mut keys = map_indices(candidates.len(), |index| {
            let column = candidates[index];
            let score: u32 =
                self.iterate_column(column).map(|(row, _)| u32::from(row_scores[row])).sum();
            (state.probe_counts[column], u32::MAX - score, column as u32)
        });
        sort_unstable(&mut keys);
        self.work += nonzero_count;
        let is_large = nonzero_count >= LARGE_NONZERO_COUNT;
        let total_limit = if is_large { TOTAL_WORK_LIMIT - state.work } else { u64::MAX };
        let max_work = hard_limit.saturating_sub(self.work).min(total_limit);
        let candidates = keys.into_iter().map(|key| key.2 as usize);
        let (findings, bounds) =
            self.probe_candidates(candidates, &mut state.probe_counts, budget, max_work)?;
        self.work += findings.work;
        state.work += findings.work * u64::from(is_large);
        state.implications.extend(findings.implications);
        for (row, (literal, slack)) in findings.slacks {
            self.strengthen_coefficient(row, literal, slack);
        }
        for column in self.list_active_columns() {
            let (lower, upper) = bounds[column];
            let state = &self.columns[column];
            if state.is_integral() && (lower, upper) != (state.lower, state.upper) {
                let (lower, upper) = self.filter_bounds(column, lower, upper);
                self.tighten_bounds(column, lower, upper);
            }
        }
        findings
            .equivalences
            .into_iter()
            .try_for_each(|equivalence| self.apply_equivalence(equivalence))
    }

    /// Returns the findings, and the bounds of all columns that follow from them.
    fn probe_candidates(
        &self,
        mut candidates: impl ExactSizeIterator<Item = usize>,
        probe_counts: &mut [u8],
        budget: u64,
        max_work: u64,
    ) -> Outcome<(Findings, Vec<(f64, f64)>)> {
        // All have the same bounds between two batches.
        let mut propagators = vec![Propagator::new(self)];
        propagators.extend(map_items(
            1..self.get_batch_size(get_thread_count().min(MAX_PROPAGATOR_COUNT)),
            |_| propagators[0].clone(),
        ));
        let (mut total, mut work_limit, mut batch_size) = (Findings::default(), budget, 1);
        while candidates.len() > 0
            && total.work <= work_limit.min(max_work)
            && !self.should_stop(u64::MAX)
        {
            let unfixed = candidates.by_ref().filter(|&column| !propagators[0].is_fixed(column));
            let (batch, start_work) = (Vec::from_iter(unfixed.take(batch_size)), total.work);
            let results = map_with_states(&mut propagators, batch.len(), |propagator, index| {
                let mut findings = Findings::default();
                propagator.work = 0;
                self.probe_column(
                    batch[index],
                    propagator,
                    probe_counts[batch[index]] == 0,
                    &mut findings,
                );
                Findings { work: propagator.work, ..findings }
            });
            batch.iter().for_each(|&column| probe_counts[column] += 1);
            for findings in results {
                total.work += findings.work;
                let change_count = (findings.bounds.len() + findings.equivalences.len()) as u64;
                if change_count > 0 {
                    let credit = if self.is_screened() {
                        WORK_PER_FIXING * change_count
                    } else {
                        budget / 8
                    };
                    work_limit = (work_limit + credit).min(total.work + budget);
                }
                total.bounds.extend(findings.bounds);
                total.implications.extend(findings.implications);
                total.equivalences.extend(findings.equivalences);
                total.slacks.extend(findings.slacks);
            }
            batch_size = self.choose_batch_size(batch_size, total.work - start_work);
            let bounds = std::mem::take(&mut total.bounds);
            if !bounds.is_empty() {
                let results = map_items(&mut propagators, |propagator| {
                    propagator.work = 0;
                    bounds
                        .iter()
                        .all(|&bound| propagator.commit_bound(bound))
                        .then_some(propagator.work)
                });
                total.work += results[0].ok_or(Conflict(None))?;
            }
        }
        Ok((total, map_indices(self.columns.len(), |column| propagators[0].get_bounds(column))))
    }

    fn probe_column(
        &self,
        column: usize,
        propagator: &mut Propagator,
        is_first_probe: bool,
        findings: &mut Findings,
    ) {
        let bounds = [true, false].map(|value| Bound::from_literal(Literal::new(column, value)));
        let mut consequences = Vec::new();
        for (bound, opposite) in [(bounds[0], bounds[1]), (bounds[1], bounds[0])] {
            let literal = Literal::new(column, !bound.is_upper());
            let find_slacks =
                |propagator: &mut Propagator| self.find_slacks(literal, propagator, findings);
            let Some(changes) = propagator.probe_bound(bound, find_slacks) else {
                return findings.bounds.push(opposite);
            };
            consequences.push(changes);
        }
        for (value, changes) in [true, false].into_iter().zip(&consequences) {
            if is_first_probe {
                let new = changes.iter().filter(|(bound, is_direct)| {
                    !is_direct || !self.columns[bound.get_column()].is_binary()
                });
                findings.implications.extend(new.take(IMPLICATION_LIMIT).map(|(bound, _)| {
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
        for &(bound, _) in consequences[0]
            .iter()
            .filter(|change| self.columns[change.0.get_column()].is_integral())
        {
            if let Some(other) = find_if_false(bound.index) {
                findings.bounds.push(Bound { value: bound.value.min(other.value), ..bound });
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
            }
        }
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
        (literal.get_value() || self.can_shift_sides(row, [change; 2])).then_some(())?;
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
