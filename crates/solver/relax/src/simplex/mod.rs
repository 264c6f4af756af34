//! A bounded dual simplex for branch and bound.
//!
//! Changes are lazy: they queue variables in `pending`, and the next solve brings the derived data
//! up to date without a factorization. No status of a solve proves anything: see `certification`.

mod basic_values;
mod basis;
mod blocked_columns;
mod certification;
mod crossover;
mod directions;
mod driver;
mod dual;
mod enclosure;
mod exact_certification;
mod gain_estimator;
mod limits;
mod lockstep;
mod pricing;
mod primal;
mod race;
mod ratio_test;
mod scaling;
mod sifting;
mod synchronization;
mod warm_start;
mod working_set;

use std::sync::Arc;

use shunter_model::Problem;

use self::basic_values::BasicValues;
pub use self::basis::Basis;
use self::basis::BitSet;
pub use self::certification::Certificate;
pub use self::gain_estimator::GainEstimator;
pub use self::lockstep::{LockstepProber, ProbeResult};
use self::race::Race;
pub use self::race::{ApproximateSolver, ApproximateSolverFactory};
use self::ratio_test::RatioTest;
use self::scaling::{ScaledProblem, compute_column_scales};
use self::sifting::Sifting;
pub use self::warm_start::State;
use self::working_set::WorkingSet;
use crate::factor::BasisSolver;
use crate::work_vector::WorkVector;
use crate::{CertifiedBound, Certifier};

/// In scaled units. Variables with a large scale get less, to hold it in unscaled units too.
const PRIMAL_TOLERANCE: f64 = 1e-7;

/// The dual infeasibility that the ratio test may create. The final check is tighter.
const DUAL_TOLERANCE: f64 = 1e-7;

/// How a solve ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LpStatus {
    /// The values may violate a bound if the problem is infeasible by less than the tolerance.
    Optimal,
    Infeasible,
    /// The column values are feasible, and a ray satisfies the rows within a tolerance.
    Unbounded,
    /// The objective is certified to reach `Limits::objective_limit`.
    ObjectiveLimit,
    IterationLimit,
    Interrupted,
    NumericalFailure,
}

/// When a solve stops early.
#[derive(Clone, Copy)]
pub struct Limits<'a> {
    pub objective_limit: f64,
    /// Iterations of this solve.
    pub iteration_limit: u64,
    /// Skips the removal of the cost perturbation, so `Optimal` and its objective are approximate.
    pub is_estimate: bool,
    pub should_stop: Option<&'a dyn Fn() -> bool>,
}

impl Default for Limits<'_> {
    fn default() -> Self {
        Self {
            objective_limit: f64::INFINITY,
            iteration_limit: u64::MAX,
            is_estimate: false,
            should_stop: None,
        }
    }
}

/// A column or logical, in scaled units.
#[derive(Clone, Copy, Debug, Default)]
struct Variable {
    lower: f64,
    upper: f64,
    /// 0 while the variable is basic.
    value: f64,
    /// The cost with its perturbation.
    cost: f64,
    tolerance: f64,
}

impl Variable {
    fn is_boxed(&self) -> bool {
        self.upper - self.lower < f64::INFINITY
    }

    /// Returns the violation of `bound` that counts as feasible.
    #[inline]
    fn get_tolerance_at(&self, bound: f64) -> f64 {
        self.tolerance + 1e-14 * bound.abs()
    }

    #[inline]
    fn get_widened_bounds(&self) -> (f64, f64) {
        (
            self.lower - self.get_tolerance_at(self.lower),
            self.upper + self.get_tolerance_at(self.upper),
        )
    }

    fn get_nearest_bound(&self, value: f64) -> f64 {
        if value - self.lower <= self.upper - value { self.lower } else { self.upper }
    }

    fn is_free(&self) -> bool {
        self.lower == f64::NEG_INFINITY && self.upper == f64::INFINITY
    }
}

/// The linear relaxation of a problem. All arguments and results are unscaled, offset included.
#[derive(Clone, Debug)]
pub struct Simplex {
    scaled: Arc<ScaledProblem>,
    column_lower: Vec<f64>,
    column_upper: Vec<f64>,
    /// The columns and rows whose lower bound exceeds their upper bound.
    crossed_bound_count: usize,

    variables: Vec<Variable>,
    /// The variables whose bounds or status changed since they were last synchronized.
    pending: BitSet,
    /// Includes every variable that is free under the problem's bounds.
    free_variables: Vec<u32>,
    /// By column.
    is_unfixed: BitSet,
    unfixed_column_count: usize,
    /// The product of the matrix with the nonbasic values, and their true cost.
    nonbasic_activity: Vec<f64>,
    nonbasic_objective: f64,
    /// The sum of the changes to nonbasic values since the two sums above were recomputed.
    nonbasic_drift: f64,

    basis: Basis,
    basic_variables: Vec<u32>,
    basic: BasicValues,
    solver: BasisSolver,
    pivot_threshold: f64,
    working_set: WorkingSet,
    sifting: Sifting,
    ratio_test: RatioTest,

    is_factorized: bool,
    /// Whether the reduced costs belong to the basis and to `Variable::cost`.
    has_reduced_costs: bool,
    /// Whether any `Variable::cost` differs from the true cost.
    has_cost_changes: bool,
    /// Whether a cost was shifted by more than a perturbation.
    has_large_cost_shift: bool,
    is_perturbed: bool,
    is_phase_one: bool,
    has_new_objective: bool,

    inverse_row: WorkVector,
    entering_column: WorkVector,
    cross_products: WorkVector,
    scratch: WorkVector,
    column_list: Vec<u32>,

    /// The scaled objective of the current basic solution, without the offset.
    objective: f64,
    iteration_count: u64,
    /// The value of `iteration_count` up to which the working set has accounted for waste.
    accounted_iteration_count: u64,
    random_state: u64,
    race: Option<Race>,
    /// The estimated cycles of all pivots and factorizations.
    cycle_count: u64,
    approximation_cycles: u64,

    /// The result of the last solve, until the next change.
    status: Option<LpStatus>,
    column_values: Vec<f64>,
    row_duals: Vec<f64>,
    /// Whether `row_duals` belongs to the basis and to the true costs.
    has_row_duals: bool,
    farkas_ray: Vec<f64>,
    unbounded_ray: Vec<f64>,
    certifier: Certifier,
    /// The bound that the last solve has already certified.
    cached_bound: Option<CertifiedBound>,
    repair_failure_count: u32,
    /// The number of exact proofs still to skip after a failed one.
    skipped_proof_count: usize,
    /// `(variable, previous tolerance)` for the tolerances that hold only until the next solve.
    widened_tolerances: Vec<(usize, f64)>,
}

impl Simplex {
    /// Creates the relaxation of `problem`, with the basis of the logicals.
    pub fn new(problem: &Problem) -> Self {
        Self::from_scaled(ScaledProblem::new(problem, &compute_column_scales(problem)))
    }

    fn from_scaled(scaled: ScaledProblem) -> Self {
        let problem = &scaled.problem;
        let (column_count, row_count) = (problem.column_count(), problem.row_count());
        let variable_count = column_count + row_count;
        let bounds = problem.column_lower.iter().zip(problem.column_upper.iter());
        let bounds = bounds.chain(problem.row_lower.iter().zip(problem.row_upper.iter()));
        let is_free = |(variable, (&lower, &upper))| {
            scaled.scale_bounds(variable, lower, upper) == (f64::NEG_INFINITY, f64::INFINITY)
        };
        let create_variable = |(&cost, scale): (&f64, &f64)| {
            let tolerance = PRIMAL_TOLERANCE * (4.0 / scale.abs()).clamp(1e-6, 1.0);
            Variable { cost, tolerance, ..Variable::default() }
        };
        let mut basis = Basis::new(variable_count);
        (column_count..variable_count).for_each(|logical| basis.is_basic.set(logical, true));
        (0..column_count)
            .for_each(|column| basis.is_at_upper.set(column, scaled.costs[column] < 0.0));
        let mut simplex = Self {
            column_lower: problem.column_lower.to_vec(),
            column_upper: problem.column_upper.to_vec(),
            crossed_bound_count: bounds.clone().filter(|(lower, upper)| lower > upper).count(),
            variables: scaled.costs.iter().zip(&scaled.scales).map(create_variable).collect(),
            pending: BitSet::new(variable_count),
            free_variables: bounds
                .enumerate()
                .filter(|&b| is_free(b))
                .map(|entry| entry.0 as u32)
                .collect(),
            is_unfixed: BitSet::new(column_count),
            unfixed_column_count: 0,
            nonbasic_activity: vec![0.0; row_count],
            nonbasic_objective: 0.0,
            nonbasic_drift: 0.0,
            basis,
            basic_variables: (column_count as u32..variable_count as u32).collect(),
            basic: BasicValues::new(row_count),
            solver: BasisSolver::new(row_count),
            pivot_threshold: 0.1,
            working_set: WorkingSet::new(&scaled),
            sifting: Sifting::default(),
            ratio_test: RatioTest::default(),
            is_factorized: false,
            has_reduced_costs: false,
            has_cost_changes: false,
            has_large_cost_shift: false,
            is_perturbed: false,
            is_phase_one: false,
            has_new_objective: false,
            inverse_row: WorkVector::new(row_count),
            entering_column: WorkVector::new(row_count),
            cross_products: WorkVector::new(row_count),
            scratch: WorkVector::new(row_count),
            column_list: Vec::new(),
            objective: f64::NEG_INFINITY,
            iteration_count: 0,
            accounted_iteration_count: 0,
            random_state: 0,
            race: None,
            cycle_count: 0,
            approximation_cycles: 0,
            status: None,
            column_values: vec![0.0; column_count],
            row_duals: vec![0.0; row_count],
            has_row_duals: false,
            farkas_ray: vec![0.0; row_count],
            unbounded_ray: Vec::new(),
            certifier: Certifier::new(problem),
            cached_bound: None,
            repair_failure_count: 0,
            skipped_proof_count: 0,
            widened_tolerances: Vec::new(),
            scaled: Arc::new(scaled),
        };
        simplex.mark_all_pending();
        simplex
    }

    /// Selects the perturbation, and so one of the optimal bases.
    pub fn set_seed(&mut self, seed: u64) {
        self.random_state = seed;
    }

    /// Returns the problem with the added rows, the current objective and the original bounds.
    pub fn get_problem(&self) -> &Problem {
        &self.scaled.problem
    }

    #[inline]
    fn column_count(&self) -> usize {
        self.column_lower.len()
    }

    #[inline]
    fn count_iteration(&mut self) {
        let problem = &self.scaled.problem;
        let size =
            10 * problem.row_count() + 2 * problem.column_count() + problem.nonzero_count() / 2;
        shunter_clock::count_work(500 + size);
        self.iteration_count += 1;
    }

    fn invalidate_result(&mut self) {
        (self.status, self.cached_bound) = (None, None);
    }

    /// Sets bounds within those of the problem, in constant time.
    #[inline]
    pub fn set_column_bounds(&mut self, column: usize, lower: f64, upper: f64) {
        let old_lower = std::mem::replace(&mut self.column_lower[column], lower);
        let old_upper = std::mem::replace(&mut self.column_upper[column], upper);
        if (lower, upper) != (old_lower, old_upper) {
            let problem = &self.scaled.problem;
            debug_assert!(
                lower >= problem.column_lower[column] && upper <= problem.column_upper[column],
                "bounds {lower}..={upper} of column {column} exceed those of the problem"
            );
            self.crossed_bound_count += usize::from(lower > upper);
            self.crossed_bound_count -= usize::from(old_lower > old_upper);
            self.pending.set(column, true);
            self.invalidate_result();
        }
    }

    pub fn get_column_lower(&self) -> &[f64] {
        &self.column_lower
    }

    pub fn get_column_upper(&self) -> &[f64] {
        &self.column_upper
    }

    /// Replaces the objective, and keeps the basis and its factorization.
    pub fn set_objective(&mut self, objective: &[f64], offset: f64) {
        assert_eq!(objective.len(), self.column_count(), "expected one cost per column");
        let scaled = Arc::make_mut(&mut self.scaled);
        (scaled.problem.objective, scaled.problem.objective_offset) =
            (objective.to_vec().into(), offset);
        scaled.scale_costs();
        self.certifier = Certifier::new(&scaled.problem);
        self.variables
            .iter_mut()
            .zip(&scaled.costs)
            .for_each(|(variable, &cost)| variable.cost = cost);
        self.nonbasic_drift = f64::INFINITY;
        (self.has_reduced_costs, self.has_row_duals, self.has_new_objective) = (false, false, true);
        self.invalidate_result();
    }

    /// Returns the uncertified objective at the end of the last solve.
    pub fn get_objective_value(&self) -> f64 {
        self.objective * self.scaled.objective_scale + self.scaled.problem.objective_offset
    }

    /// Returns the basic solution of the last solve.
    pub fn get_column_values(&self) -> &[f64] {
        &self.column_values
    }

    pub fn get_row_activity(&self, row: usize) -> f64 {
        let entries = self.scaled.problem.get_row(row).iter();
        entries.map(|(column, value)| value * self.column_values[column]).sum()
    }

    /// Returns the duals of the current basis. A positive dual belongs to the lower side of its row.
    pub fn get_row_duals(&mut self) -> &[f64] {
        if !self.has_row_duals {
            self.ensure_factorized();
            self.solve_duals(true);
        }
        &self.row_duals
    }

    /// Returns the row multipliers behind [`LpStatus::Infeasible`], signed like the duals.
    pub fn get_farkas_ray(&self) -> &[f64] {
        &self.farkas_ray
    }

    /// Returns the direction, by column, behind [`LpStatus::Unbounded`].
    pub fn get_unbounded_ray(&self) -> &[f64] {
        &self.unbounded_ray
    }

    /// Multiplies the violation that each variable may have by `factor`, from the next solve on.
    pub fn scale_primal_tolerances(&mut self, factor: f64) {
        for index in 0..self.variables.len() {
            self.variables[index].tolerance *= factor;
            self.pending.set(index, true);
        }
    }

    /// Returns the iterations of all solves so far.
    pub fn get_iteration_count(&self) -> u64 {
        self.iteration_count
    }

    /// Returns the share of nonzeros in recent rows of the inverse. Near 0, pivots are hypersparse.
    pub fn get_inverse_density(&self) -> f64 {
        self.solver.get_row_density()
    }

    /// Returns the variable at each basis position: a column, or `column_count` plus a row. A solve
    /// or a certification may reorder the positions.
    pub fn get_basic_variables(&self) -> &[u32] {
        &self.basic_variables
    }

    pub fn is_row_basic(&self, row: usize) -> bool {
        self.basis.is_basic.contains(self.column_count() + row)
    }

    /// Returns `(row, multiplier)` of the row combination that has coefficient 1 on the basic column
    /// at `position` and 0 on the other basic columns. Call it after a solve.
    pub fn get_tableau_multipliers(&mut self, position: usize) -> Vec<(usize, f64)> {
        self.ensure_factorized();
        self.solver.solve_leaving_row(position, &mut self.inverse_row);
        let scales = &self.scaled.scales;
        let (scale, row_scales) =
            (scales[self.basic_variables[position] as usize], &scales[self.column_count()..]);
        self.inverse_row
            .iter()
            .map(|(row, value)| (row, value * scale / -row_scales[row]))
            .collect()
    }
}
