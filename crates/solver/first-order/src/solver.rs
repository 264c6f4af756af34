//! The resumable solver: batches of iterations, restarts, and certification.

mod polishing;

use std::sync::mpsc::Receiver;

use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{CertifiedBound, ReducedCosts};

use crate::certification::Certification;
use crate::evaluation::{Evaluation, Point, fill_values, get_dual_range};
use crate::executor::Executor;
use crate::iteration::{Iteration, StepMeasures};
use crate::locality::Locality;
use crate::options::{Progress, RunOptions, RunStatus};
use crate::preconditioner::Preconditioner;
use crate::restart::RestartPolicy;
use crate::working_set::{Screening, WorkingSet};

/// Iterations between restart checks and progress reports.
const BATCH_SIZE: u64 = 100;

/// `should_stop` is polled after about this many multiplications.
const POLL_INTERVAL_NONZEROS: usize = 50_000_000;

/// Certification waits until the iteration count has grown by this share, and for this many iterations.
const CERTIFICATION_GROWTH: f64 = 0.15;
const MIN_CERTIFICATION_INTERVAL: u64 = 2 * BATCH_SIZE;
/// The iteration count includes at most this many iterations of earlier runs.
const WARM_ITERATION_LIMIT: u64 = 20_000;

/// A warm start counts as having run for this long, so that its first epochs are not tiny.
const WARM_RESTART_ITERATIONS: u64 = 1500;

/// The part of its correction that a damped primal weight gets at a restart.
const DAMPED_WEIGHT_EXPONENT: f64 = 0.2;

const DIVERGENCE_FACTOR: f64 = 2.0;

/// The linear relaxation of a problem. All arguments and results are unscaled, offset included.
#[derive(Clone, Debug)]
pub struct FirstOrderSolver {
    problem: Problem,
    lower: Vec<f64>,
    upper: Vec<f64>,
    preconditioner: Preconditioner,
    executor: Executor,
    locality: Locality,
    /// Empty until the first run.
    working_set: WorkingSet,
    iteration: Iteration,
    policy: RestartPolicy,
    anchor: Point,
    /// The end of the last measured step, or the point that the caller set.
    current: Point,
    evaluation: Evaluation,
    /// Whether the next run must start a new epoch from `current`.
    is_modified: bool,
    iteration_count: u64,
    certification: Certification,
    /// Whether the bound accounts for `current`.
    is_certified: bool,
    /// The highest dual objective without a residual since the last certification, and its duals. That
    /// objective is not monotonic, and can be far lower at the end of a run.
    best_duals: (f64, Vec<f64>),
    has_periodic_certification: bool,
}

impl FirstOrderSolver {
    /// Creates a solver at the point nearest to 0.
    pub fn new(problem: &Problem) -> Self {
        let preconditioner = Preconditioner::new(problem);
        let mut solver = Self {
            problem: problem.clone(),
            lower: problem.column_lower.to_vec(),
            upper: problem.column_upper.to_vec(),
            executor: Executor::default(),
            locality: Locality::new(problem),
            working_set: WorkingSet::default(),
            iteration: Iteration::default(),
            policy: RestartPolicy::new(preconditioner.estimate_primal_weight(problem)),
            preconditioner,
            anchor: Point::new(problem),
            current: Point::new(problem),
            evaluation: Evaluation::UNKNOWN,
            is_modified: true,
            iteration_count: 0,
            certification: Certification::new(problem),
            is_certified: false,
            best_duals: (f64::NEG_INFINITY, Vec::new()),
            has_periodic_certification: true,
        };
        solver.set_iterate(&vec![0.0; problem.column_count()], &vec![0.0; problem.row_count()]);
        solver
    }

    /// Switches to `problem`, which has the same columns and bounds and other rows. Its row `k` is
    /// row `old_rows[k]` of the current problem, or new. Keeps the iterate, the adapted step sizes and
    /// the current column bounds, and discards the certified bound. Later bounds hold for the points
    /// that also meet the removed rows, as all points of interest do when those are cuts.
    pub fn replace_rows(&mut self, problem: &Problem, old_rows: &[Option<usize>]) {
        assert_eq!(old_rows.len(), problem.row_count(), "expected one entry per new row");
        let Self { executor, locality, preconditioner, current, anchor, .. } = self;
        let ((), mut certification) = executor
            .join(|| locality.replace_rows(problem, old_rows), || Certification::new(problem));
        preconditioner.replace_rows(executor, problem, old_rows);
        let old_duals = std::mem::replace(&mut current.duals, vec![0.0; old_rows.len()]);
        fill_values(executor, &mut current.duals, |row| {
            let dual = old_rows[row].map_or(0.0, |old_row| old_duals[old_row]);
            project(dual, get_dual_range(problem, row))
        });
        for values in [&mut current.activities, &mut anchor.duals, &mut anchor.activities] {
            values.clear();
            values.resize(old_rows.len(), 0.0);
        }
        certification.inherit_state(&self.certification);
        (self.problem, self.certification) = (problem.clone(), certification);
        (self.working_set, self.iteration) = Default::default();
        self.policy.reset_errors();
        (self.evaluation, self.best_duals.0) = (Evaluation::UNKNOWN, f64::NEG_INFINITY);
        (self.is_modified, self.is_certified) = (true, false);
    }

    /// Keeps a certification from solving an LP over the rows of the unbounded columns, which polls no
    /// `should_stop`. The bounds may be weaker.
    pub fn disable_ray_row_optimization(&mut self) {
        self.certification.can_optimize_ray_rows = false;
    }

    /// For a caller that needs only the iterates. [`Self::certify`] still works.
    pub fn disable_periodic_certification(&mut self) {
        self.has_periodic_certification = false;
    }

    pub fn get_problem(&self) -> &Problem {
        &self.problem
    }

    /// Sets bounds within those of the problem. Loosening one discards the certified bound.
    pub fn set_column_bounds(&mut self, column: usize, lower: f64, upper: f64) {
        debug_assert!(
            lower >= self.problem.column_lower[column]
                && upper <= self.problem.column_upper[column],
            "bounds {lower}..={upper} of column {column} exceed those of the problem"
        );
        if lower < self.lower[column] || upper > self.upper[column] {
            self.certification.discard_bound();
        }
        if (lower, upper) != (self.lower[column], self.upper[column]) {
            (self.lower[column], self.upper[column]) = (lower, upper);
            self.current.primal[column] = project(self.current.primal[column], (lower, upper));
            (self.is_modified, self.is_certified) = (true, false);
        }
    }

    pub fn get_column_lower(&self) -> &[f64] {
        &self.lower
    }

    pub fn get_column_upper(&self) -> &[f64] {
        &self.upper
    }

    /// Sets the starting point, projected onto the column bounds and the signs of the duals.
    pub fn set_iterate(&mut self, primal: &[f64], duals: &[f64]) {
        assert_eq!(primal.len(), self.problem.column_count(), "expected one value per column");
        assert_eq!(duals.len(), self.problem.row_count(), "expected one dual per row");
        let (executor, current) = (&self.executor, &mut self.current);
        fill_values(executor, &mut current.primal, |j| {
            project(primal[j], (self.lower[j], self.upper[j]))
        });
        fill_values(executor, &mut current.duals, |i| {
            project(duals[i], get_dual_range(&self.problem, i))
        });
        (self.is_modified, self.is_certified) = (true, false);
    }

    /// Returns the balance of the step sizes. A warm start on a similar problem should carry it over.
    pub fn get_primal_weight(&self) -> f64 {
        self.policy.primal_weight
    }

    pub fn set_primal_weight(&mut self, primal_weight: f64) {
        assert!(
            primal_weight.is_normal() && primal_weight > 0.0,
            "primal weight {primal_weight} is not positive"
        );
        (self.policy.primal_weight, self.is_modified) = (primal_weight, true);
    }

    /// Lowers the primal weight to the ratio of the norms of the duals and the primal values. A converged
    /// solve can end far above that, and new rows would then make its duals overshoot.
    pub fn limit_primal_weight(&mut self) {
        let sum_squares = |values: &[f64], steps: &[f64]| -> f64 {
            values.iter().zip(steps).map(|(value, step)| value * value / step).sum()
        };
        let Preconditioner { columns, rows, .. } = &self.preconditioner;
        let ratio = (sum_squares(&self.current.duals, &rows.steps)
            / sum_squares(&self.current.primal, &columns.steps))
        .sqrt();
        if ratio.is_normal() && ratio < self.policy.primal_weight {
            self.set_primal_weight(ratio);
        }
    }

    /// Damping suits an iterate near the optimum, whose weight is about right. Full corrections can resonate with
    /// the slow modes of long paths, and raise it a thousandfold (`journal/decisions/dual-polishing.md`).
    pub fn set_weight_damping(&mut self, is_damped: bool) {
        self.policy.weight_exponent = if is_damped { DAMPED_WEIGHT_EXPONENT } else { 1.0 };
    }

    /// Returns how far the step sizes have adapted, in one byte for each column and row. That takes
    /// thousands of iterations, so a warm start on the same problem should carry it over.
    pub fn export_step_adaptations(&self) -> Vec<i8> {
        self.preconditioner.export_adaptations()
    }

    pub fn set_step_adaptations(&mut self, adaptations: &[i8]) {
        self.preconditioner.set_adaptations(&self.executor, &self.problem, adaptations);
        self.is_modified = true;
    }

    /// Returns a point within the column bounds.
    pub fn get_primal_values(&self) -> &[f64] {
        &self.current.primal
    }

    /// A positive dual belongs to the lower side of its row.
    pub fn get_row_duals(&self) -> &[f64] {
        &self.current.duals
    }

    /// Returns the reduced costs at the end of the last run, which are not certified.
    pub fn get_estimated_reduced_costs(&self) -> &[f64] {
        &self.current.reduced_costs
    }

    /// Returns the threads of the last run.
    pub fn get_executor(&self) -> &Executor {
        &self.executor
    }

    /// Returns the duals of the last [`Self::certify`], which it adjusted for the unbounded columns.
    pub fn get_repaired_duals(&self) -> &[f64] {
        &self.certification.duals
    }

    /// Returns whether the dual objective is so far above the primal one that the problem is likely to
    /// be infeasible. With unbounded columns, an approximate ray proves only a finite bound or none.
    pub fn is_diverging(&self) -> bool {
        let Evaluation { primal_objective, dual_objective, .. } = self.evaluation;
        let magnitude = 1.0 + (primal_objective - self.problem.objective_offset).abs();
        self.certification.is_infeasible()
            || self.certification.bound.get_value().max(dual_objective)
                > primal_objective + DIVERGENCE_FACTOR * magnitude
    }

    /// Returns the certified reduced costs behind the best bound.
    pub fn get_reduced_costs(&self) -> &ReducedCosts {
        &self.certification.reduced_costs
    }

    /// Returns the row multipliers behind [`RunStatus::Infeasible`], signed like the duals.
    pub fn get_farkas_ray(&self) -> &[f64] {
        &self.certification.farkas_ray
    }

    pub fn get_progress(&self) -> Progress<'_> {
        let Evaluation { primal_objective, dual_objective, primal_residual, dual_residual, .. } =
            self.evaluation;
        Progress {
            iteration_count: self.iteration_count,
            primal_objective,
            dual_objective,
            lagrangian: self.evaluation.lagrangian,
            primal_residual,
            dual_residual,
            bound: self.certification.bound,
            certificate: self.certification.certificate.as_ref(),
            primal_values: &self.current.primal,
        }
    }

    /// Iterates until a limit of `options`. Calls `on_progress` every 100 iterations. The bound in
    /// its argument lags: call [`Self::certify`] for that of the final iterate.
    pub fn run(
        &mut self,
        options: &RunOptions,
        mut on_progress: impl FnMut(&Progress),
    ) -> RunStatus {
        self.executor.set_thread_count(options.thread_count);
        if std::mem::take(&mut self.is_modified) {
            self.certification.certify_crossed_bounds(&self.problem, (&self.lower, &self.upper));
            self.evaluation =
                self.current.evaluate(&self.executor, &self.problem, (&self.lower, &self.upper));
            self.policy.finished_iteration_count =
                self.iteration_count.min(WARM_RESTART_ITERATIONS);
            self.update_working_set();
            self.restart();
        }
        let first_iteration = self.iteration_count;
        let schedule_certification = |used_count: u64| {
            let count = used_count + first_iteration.min(WARM_ITERATION_LIMIT);
            used_count + (CERTIFICATION_GROWTH * count as f64) as u64 + MIN_CERTIFICATION_INTERVAL
        };
        let mut next_certification = schedule_certification(0);
        let (mut is_interrupted, mut pending) = (false, None::<Receiver<Certification>>);
        let status = loop {
            if let Some(certification) = pending.as_ref().and_then(|result| result.try_recv().ok())
            {
                (self.certification, pending) = (certification, None);
            }
            let remaining_count =
                options.iteration_limit - (self.iteration_count - first_iteration);
            if self.certification.is_infeasible() {
                break RunStatus::Infeasible;
            } else if self.evaluation.get_relative_error() <= options.tolerance {
                break RunStatus::Converged;
            } else if is_interrupted {
                break RunStatus::Interrupted;
            } else if remaining_count == 0 {
                break RunStatus::IterationLimit;
            }
            is_interrupted = !self.run_batch(remaining_count.min(BATCH_SIZE), options.should_stop);
            let measures = self.iteration.measure_step(&self.executor);
            if !measures.fixed_point_error.is_finite() {
                // Single precision overflowed. The last point is finite.
                self.restart();
                continue;
            }
            self.load_candidate();
            self.record_best_duals();
            let used_count = self.iteration_count - first_iteration;
            if (next_certification..options.iteration_limit).contains(&used_count)
                && !is_interrupted
                && self.has_periodic_certification
                && pending.is_none()
            {
                next_certification = schedule_certification(used_count);
                pending = self.start_certification();
            }
            self.restart_if_due(&measures);
            on_progress(&self.get_progress());
        };
        if let Some(result) = pending {
            self.certification = result.recv().expect("the certification does not panic");
        }
        status
    }

    /// Certifies the current duals. That is serial, so with several threads it runs beside the next
    /// iterations, and `self.certification` has only the old bound until the result replaces it.
    fn start_certification(&mut self) -> Option<Receiver<Certification>> {
        if self.executor.get_thread_count() == 1 || self.has_diverging_duals() {
            self.certify();
            return None;
        }
        let mut placeholder = Certification::new(&ProblemBuilder::default().build());
        placeholder.bound = self.certification.bound;
        placeholder.certificate.clone_from(&self.certification.certificate);
        let mut certification = std::mem::replace(&mut self.certification, placeholder);
        let vectors = [&self.lower, &self.upper, &self.current.primal, &self.current.duals];
        let (problem, copies) =
            (self.problem.clone(), self.executor.map(vectors.into_iter(), Vec::clone));
        Some(self.executor.spawn_task(move || {
            let [lower, upper, primal, duals] = &copies[..] else { unreachable!() };
            certification.certify_duals(&problem, (lower, upper), (primal, duals));
            certification
        }))
    }

    /// The duals of an infeasible problem diverge along a Farkas ray, and take their objective along.
    fn has_diverging_duals(&self) -> bool {
        let Evaluation { primal_objective, dual_objective, .. } = self.evaluation;
        dual_objective - primal_objective > 0.1 * primal_objective.abs()
    }

    /// Returns false if `should_stop` ended the batch.
    fn run_batch(
        &mut self,
        mut iteration_count: u64,
        should_stop: Option<&dyn Fn() -> bool>,
    ) -> bool {
        let poll_interval =
            (POLL_INTERVAL_NONZEROS / (2 * self.problem.nonzero_count() + 1)) as u64 + 1;
        while iteration_count > 0 {
            if should_stop.is_some_and(|should_stop| should_stop()) {
                return false;
            }
            let count = iteration_count.min(poll_interval);
            (0..count).for_each(|_| self.iteration.iterate(&self.executor));
            iteration_count -= count;
            self.iteration_count += count;
        }
        true
    }

    fn restart_if_due(&mut self, measures: &StepMeasures) {
        let omitted_error = self.create_screening().measure_omitted_error(&self.working_set);
        let is_forced = omitted_error > measures.fixed_point_error;
        if self.policy.finish_epoch_if_due(measures, self.iteration.epoch_length, is_forced) {
            self.preconditioner.adapt(&self.executor, &self.problem, &self.anchor, &self.current);
            self.update_working_set();
            self.restart();
        }
    }

    fn create_screening(&self) -> Screening<'_> {
        let Self { executor, problem, lower, upper, current: point, preconditioner, .. } = self;
        let primal_weight = self.policy.primal_weight;
        Screening { executor, problem, lower, upper, point, preconditioner, primal_weight }
    }

    fn update_working_set(&mut self) {
        let error = self.policy.get_last_error();
        if let Some(set) = self.create_screening().propose_working_set(&self.working_set, error) {
            self.iteration = Iteration::new(&self.executor, &self.problem, &self.locality, &set);
            self.working_set = set;
        }
    }

    fn restart(&mut self) {
        self.anchor.copy_from(&self.executor, &self.current);
        let (bounds, weight) =
            ((self.lower.as_slice(), self.upper.as_slice()), self.policy.primal_weight);
        self.iteration.set_anchor(
            &self.executor,
            &self.problem,
            bounds,
            &self.anchor,
            &self.preconditioner,
            weight,
        );
        self.policy.start_epoch(&self.iteration.measure_step(&self.executor));
    }

    /// Moves `current` to the end of the last measured step.
    fn load_candidate(&mut self) {
        let (anchor, iteration) = (&self.anchor, &self.iteration);
        fill_values(&self.executor, &mut self.current.primal, |column| {
            let bounds = (self.lower[column], self.upper[column]);
            add_change(anchor.primal[column], iteration.get_primal_candidate(column), bounds)
        });
        fill_values(&self.executor, &mut self.current.duals, |row| {
            add_change(
                anchor.duals[row],
                iteration.get_dual_candidate(row),
                get_dual_range(&self.problem, row),
            )
        });
        self.evaluation =
            self.current.evaluate(&self.executor, &self.problem, (&self.lower, &self.upper));
        self.is_certified = false;
    }

    fn record_best_duals(&mut self) {
        let Evaluation { dual_objective, dual_residual, .. } = self.evaluation;
        if self.has_periodic_certification
            && dual_residual == 0.0
            && dual_objective > self.best_duals.0
        {
            self.best_duals.0 = dual_objective;
            self.best_duals.1.clone_from(&self.current.duals);
        }
    }

    /// Certifies the current duals, and returns the best bound so far.
    pub fn certify(&mut self) -> CertifiedBound {
        let Self { problem, certification, current, .. } = self;
        if std::mem::replace(&mut self.is_certified, true) {
            return certification.bound;
        }
        let bounds = (self.lower.as_slice(), self.upper.as_slice());
        let best_objective = std::mem::replace(&mut self.best_duals.0, f64::NEG_INFINITY);
        if best_objective > certification.bound.get_value().max(self.evaluation.dual_objective) {
            certification.certify_duals(problem, bounds, (&current.primal, &self.best_duals.1));
        }
        certification.certify_duals(problem, bounds, (&current.primal, &current.duals));
        self.certify_infeasibility();
        self.certification.bound
    }

    /// Certifies the direction of the duals as a Farkas ray, if they diverge.
    pub(crate) fn certify_infeasibility(&mut self) {
        let has_diverging_duals = self.has_diverging_duals();
        let Self { problem, certification, current, anchor, .. } = self;
        if has_diverging_duals && !certification.is_infeasible() {
            fill_values(&self.executor, &mut certification.farkas_ray, |row| {
                project(current.duals[row] - anchor.duals[row], get_dual_range(problem, row))
            });
            certification.certify_ray(problem, (&self.lower, &self.upper));
        }
    }
}

/// Unlike `f64::clamp`, accepts crossed bounds. A value that is not finite counts as 0.
fn project(value: f64, (lower, upper): (f64, f64)) -> f64 {
    (if value.is_finite() { value } else { 0.0 }).max(lower).min(upper)
}

/// Returns `anchor + change`, exactly on a bound if single precision put it there.
fn add_change(anchor: f64, change: f64, (lower, upper): (f64, f64)) -> f64 {
    if change as f32 <= (lower - anchor) as f32 {
        lower
    } else if change as f32 >= (upper - anchor) as f32 {
        upper
    } else {
        anchor + change
    }
}
