//! The LP relaxation of a node, kept in step with its propagated domain.

use std::cell::RefCell;

use shunter_engine::{Request, SearchContext, Submission};
use shunter_first_order::create_crossover_source;
use shunter_model::Problem;
use shunter_relax::{CertifiedBound, Limits, LpStatus, ReducedCosts, Simplex, State};
use shunter_tree::Side;

use crate::{
    domain::{BoundChange, Domain, Infeasible},
    learning::ProofPool,
};

/// The estimated microseconds per matrix entry that propagation reads.
const PROPAGATION_ENTRY_WORK: f64 = 0.004;

pub(crate) const CYCLES_PER_MICROSECOND: f64 = 3000.0;

/// A value closer to an integer is left to rounding. The acceptance test decides whether that worked.
pub(crate) const INTEGRALITY_TOLERANCE: f64 = 1e-6;

/// Brings the primal tolerance below the smallest allowance of a row, which is 1e-8.
pub(crate) const PRIMAL_TOLERANCE_FACTOR: f64 = 3e-3;

/// An integer column with a fractional LP value.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fractional {
    pub column: usize,
    pub value: f64,
    pub floor: f64,
}

impl Fractional {
    /// Returns how far the branch to `side` moves the column.
    #[inline]
    pub fn get_distance(self, side: Side) -> f64 {
        match side {
            Side::Down => self.value - self.floor,
            Side::Up => self.floor + 1.0 - self.value,
        }
    }

    pub fn get_nearest_side(self) -> Side {
        if self.get_distance(Side::Down) < 0.5 { Side::Down } else { Side::Up }
    }

    pub fn get_change(self, side: Side) -> BoundChange {
        match side {
            Side::Down => BoundChange::upper(self.column, self.floor),
            Side::Up => BoundChange::lower(self.column, self.floor + 1.0),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Relaxation {
    /// Without cuts.
    pub problem: Problem,
    /// May have cuts as further rows. It receives the bounds of integer columns only.
    pub lp: Simplex,
    pub domain: Domain,
    pub proofs: Option<Box<ProofPool>>,
    pub has_continuous_column: bool,
    /// Whether `lp` has cuts that hold only in the current subtree.
    pub has_local_cuts: bool,
    /// See [`Self::raise_accuracy`].
    is_accurate: bool,
    solve_count: u64,
    /// The estimated microseconds spent outside `lp`.
    extra_work: f64,
    accounted_iteration_count: u64,
    accounted_approximation_cycles: u64,
    accounted_entry_count: u64,
}

impl Relaxation {
    pub fn new(problem: &Problem) -> Self {
        let mut lp = Simplex::new(problem);
        lp.enable_crossover(create_crossover_source);
        Self::from_parts(problem, lp, Domain::new(problem))
    }

    /// `lp` and `domain` have the columns of `problem`, and equal bounds on the integer ones.
    pub fn from_parts(problem: &Problem, lp: Simplex, domain: Domain) -> Self {
        Self {
            problem: problem.clone(),
            accounted_entry_count: domain.get_visited_entry_count(),
            domain,
            proofs: None,
            accounted_iteration_count: lp.get_iteration_count(),
            accounted_approximation_cycles: lp.get_approximation_cycles(),
            lp,
            has_continuous_column: problem.is_integer.contains(&false),
            has_local_cuts: false,
            is_accurate: false,
            solve_count: 0,
            extra_work: 0.0,
        }
    }

    /// Returns the estimated microseconds of one simplex iteration.
    pub fn get_iteration_work(&self) -> f64 {
        let problem = self.lp.get_problem();
        let (rows, columns) = (problem.row_count() as f64, problem.column_count() as f64);
        0.5 + 0.01 * rows + 0.002 * columns + 0.0005 * problem.nonzero_count() as f64
    }

    pub fn add_work(&mut self, work: f64) {
        self.extra_work += work;
    }

    /// Returns the estimated microseconds spent since the last [`Self::take_work`].
    pub fn get_work(&self) -> f64 {
        let iteration_count = self.lp.get_iteration_count() - self.accounted_iteration_count;
        (iteration_count + 3 * self.solve_count) as f64 * self.get_iteration_work()
            + (self.domain.get_visited_entry_count() - self.accounted_entry_count) as f64
                * PROPAGATION_ENTRY_WORK
            + (self.lp.get_approximation_cycles() - self.accounted_approximation_cycles) as f64
                / CYCLES_PER_MICROSECOND
            + self.extra_work
    }

    pub fn take_work(&mut self) -> f64 {
        let work = self.get_work();
        self.accounted_iteration_count = self.lp.get_iteration_count();
        self.accounted_entry_count = self.domain.get_visited_entry_count();
        self.accounted_approximation_cycles = self.lp.get_approximation_cycles();
        (self.solve_count, self.extra_work) = (0, 0.0);
        work
    }

    /// Lowers the primal tolerance, once.
    pub fn raise_accuracy(&mut self) {
        if !std::mem::replace(&mut self.is_accurate, true) {
            self.lp.scale_primal_tolerances(PRIMAL_TOLERANCE_FACTOR);
        }
    }

    pub fn push_bounds_to_lp(&mut self) {
        let lp = &mut self.lp;
        self.domain.drain_changed_columns(|column, lower, upper| {
            lp.set_column_bounds(column, lower, upper)
        });
    }

    /// Solves to optimality, or until the objective passes the threshold of `context`.
    pub fn solve_lp(&mut self, context: &mut dyn SearchContext) -> LpStatus {
        let objective_limit = context.get_threshold().next_up();
        self.solve_with_limits(context, Limits { objective_limit, ..Limits::default() })
    }

    /// As [`Self::solve_lp`], with an iteration limit and an approximate objective.
    pub fn estimate_lp(
        &mut self,
        context: &mut dyn SearchContext,
        iteration_limit: u64,
    ) -> LpStatus {
        let objective_limit = context.get_threshold().next_up();
        let limits =
            Limits { objective_limit, iteration_limit, is_estimate: true, ..Limits::default() };
        self.solve_with_limits(context, limits)
    }

    /// As [`Self::solve_lp`], with a stop condition of its own.
    pub fn solve_root_lp(&mut self, threshold: f64, should_stop: &dyn Fn() -> bool) -> LpStatus {
        self.push_bounds_to_lp();
        self.solve_count += 1;
        let (objective_limit, should_stop) = (threshold.next_up(), Some(should_stop));
        self.lp.solve(&Limits { objective_limit, should_stop, ..Limits::default() })
    }

    pub fn solve_with_limits(
        &mut self,
        context: &mut dyn SearchContext,
        limits: Limits,
    ) -> LpStatus {
        self.push_bounds_to_lp();
        self.solve_count += 1;
        let context = RefCell::new(context);
        let should_stop = || context.borrow_mut().poll_request() == Request::Stop;
        self.lp.solve(&Limits { should_stop: Some(&should_stop), ..limits })
    }

    /// See [`Simplex::sample_directions`].
    pub fn sample_directions<const N: usize>(
        &mut self,
        objective_step: f64,
    ) -> Vec<(u32, [f32; N])> {
        self.add_work((2 + N / 4) as f64 * self.get_iteration_work());
        self.lp.sample_directions(objective_step)
    }

    /// Returns the bound that the duals of the last solve prove.
    pub fn certify_bound(&mut self, context: &mut dyn SearchContext) -> CertifiedBound {
        self.lp.certify(context.get_threshold().next_up()).bound
    }

    /// Applies the reduced costs of the last certificate, and propagates.
    pub fn fix_by_reduced_costs(&mut self, threshold: f64) -> Result<(), Infeasible> {
        apply_reduced_costs(&mut self.domain, self.lp.get_reduced_costs(), threshold)
    }

    /// Returns whether a change since `trail_length` cuts off the LP solution.
    pub fn is_solution_cut_off(&self, trail_length: usize) -> bool {
        let values = self.lp.get_column_values();
        self.domain.iter_changes(trail_length..self.domain.get_trail_length()).any(|change| {
            self.problem.is_integer[change.column as usize]
                && change.get_violation(values[change.column as usize]) > INTEGRALITY_TOLERANCE
        })
    }

    /// Replaces `fractionals` with the columns that are more than `tolerance` from an integer and
    /// strictly inside their bounds.
    pub fn collect_fractionals(&self, tolerance: f64, fractionals: &mut Vec<Fractional>) {
        fractionals.clear();
        let (values, is_integer) = (self.lp.get_column_values(), &self.problem.is_integer);
        let (lower, upper) = (self.domain.get_lower(), self.domain.get_upper());
        for column in self.lp.get_basic_variables().iter().map(|&variable| variable as usize) {
            if is_integer.get(column) != Some(&true) {
                continue;
            }
            let value = values[column];
            if value > lower[column] && value < upper[column] {
                let floor = value.floor();
                if (value - floor).min(floor + 1.0 - value) > tolerance {
                    fractionals.push(Fractional { column, value, floor });
                }
            }
        }
    }

    /// Submits the LP solution, whose integer columns are within the tolerance. If rounding them
    /// breaks a row, it solves for the continuous columns again.
    pub fn submit_lp_solution(&mut self, context: &mut dyn SearchContext) -> Submission {
        let submission = context.submit_solution(self.lp.get_column_values());
        if submission != Submission::Rejected || !self.has_continuous_column {
            return submission;
        }
        let values = self.lp.get_column_values().to_vec();
        self.complete_solution(context, &values)
    }

    /// Fixes the integer columns at the rounded `values`, and submits the best continuous
    /// completion. The bounds and the LP solution are the same afterwards.
    pub fn complete_solution(
        &mut self,
        context: &mut dyn SearchContext,
        values: &[f64],
    ) -> Submission {
        let mut state = State::default();
        self.lp.save_state(&mut state);
        let trail_length = self.domain.get_trail_length();
        let is_inside =
            (0..values.len()).filter(|&column| self.problem.is_integer[column]).all(|column| {
                let value = values[column].round();
                self.domain.tighten_bound(BoundChange::lower(column, value)).is_ok()
                    && self.domain.tighten_bound(BoundChange::upper(column, value)).is_ok()
            });
        let submission = if is_inside && self.solve_lp(context) == LpStatus::Optimal {
            context.submit_solution(self.lp.get_column_values())
        } else {
            Submission::Rejected
        };
        self.domain.backtrack(trail_length);
        self.lp.restore_state(&state);
        self.solve_lp(context);
        submission
    }
}

/// Smaller steps would add a trail entry for each wide integer column at each node of a path.
const MAX_REMAINING_RANGE_FRACTION: f64 = 0.75;

/// Returns the uncertified reduced cost of each column.
pub(crate) fn compute_reduced_costs(lp: &mut Simplex) -> Vec<f64> {
    price_columns(&lp.get_problem().clone(), lp.get_row_duals())
}

/// Returns the reduced cost of each column under the row multipliers `duals`.
pub(crate) fn price_columns(problem: &Problem, duals: &[f64]) -> Vec<f64> {
    let get_reduced_cost = |column: usize| {
        let entries = problem.get_column(column).iter();
        problem.objective[column] - entries.map(|(row, value)| duals[row] * value).sum::<f64>()
    };
    (0..problem.column_count()).map(get_reduced_cost).collect()
}

/// Tightens `domain` by reduced costs that were certified for a region containing it.
pub(crate) fn apply_reduced_costs(
    domain: &mut Domain,
    reduced_costs: &ReducedCosts,
    threshold: f64,
) -> Result<(), Infeasible> {
    for tightening in reduced_costs.get_tightenings(threshold.next_up()) {
        let column = tightening.column;
        let (lower, upper) = (domain.get_lower()[column], domain.get_upper()[column]);
        let new_range = tightening.upper.min(upper) - tightening.lower.max(lower);
        if new_range <= MAX_REMAINING_RANGE_FRACTION * (upper - lower) {
            domain.tighten_bound(if tightening.upper.is_finite() {
                BoundChange::upper(column, tightening.upper)
            } else {
                BoundChange::lower(column, tightening.lower)
            })?;
        }
    }
    domain.propagate()
}
