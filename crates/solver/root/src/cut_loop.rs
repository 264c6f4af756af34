//! The cut loop for models whose LP is too large for the simplex method: rounds of a first-order
//! method, each followed by separation at its approximate solution.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use shunter_clock::Instant;
use shunter_cuts::{ApproximateSolution, Cut, Separator};
use shunter_first_order::{FirstOrderSolver, Progress, RunOptions, RunStatus};
use shunter_model::Problem;

use shunter_relax::CertifiedBound;
use shunter_settings::define_switch;
use shunter_task::{BoundOffer, Fixings, RootRelaxation};
use shunter_tree::GuardedBound;

use crate::{
    certificate::create_offer,
    cut_lp::CutLp,
    division::{Divider, SeparationCapacity, is_small},
    method_scores::{METHOD_COUNT, MethodCosts, MethodScores},
    region::RegionSource,
    region_loop::{RoundSettings, SeparationResult},
    schedule::{RoundLength, RoundSchedule},
    separate_source::RegionBatch,
    view::LpView,
};

define_switch!(
    CONTINUED_REGIONS,
    "root.continued_regions",
    true,
    "Regions go on while the LP is solved"
);

const POLISHING_ITERATION_LIMIT: u64 = 600;
/// The iterations between the first two polishings during a separation. The interval then doubles.
const POLISHING_INTERVAL: u64 = 800;
/// The share of the time that short rounds may spend on polishing.
const POLISHING_SHARE: f64 = 0.3;
const MIN_LATE_VIOLATION: f64 = 1e-3;
/// Cuts may assume that the objective is at most this many times the first bound above it.
const OBJECTIVE_LIMIT_FACTOR: f64 = 100.0;

/// A resumable root solve. Every getter describes the relaxation of the last round.
pub struct FirstOrderRoot {
    pub lp: CutLp,
    /// The best bound of all rounds, including those of earlier combiners.
    pub bound: GuardedBound,
    /// The best bound whose certificate this process has offered.
    pub offered_bound: GuardedBound,
    /// The cuts hold for points up to this objective, so it caps the bound.
    pub objective_limit: f64,
    pub schedule: RoundSchedule,
    pub scores: MethodScores,
    /// What the cuts of the current round have cost.
    pub costs: MethodCosts,
    /// The cuts that the last change of the LP has removed, until they enter the pool.
    pub removed_cuts: Vec<Arc<Cut>>,
    pub divider: Divider,
    pub round_length: RoundLength,
    pub fixings: Arc<Fixings>,
    /// The mean thread time of a step in a region of the last round.
    pub step_duration: Duration,
    /// The iteration count from which an extended first round polishes its bound again.
    pub next_polishing: u64,
    /// The start and the duration of the last polishing in a short round.
    pub last_polishing: (Instant, Duration),
}

impl FirstOrderRoot {
    pub fn new(model: &Problem) -> Self {
        Self::from_lp(CutLp::new(model, Vec::new()))
    }

    pub fn from_lp(lp: CutLp) -> Self {
        Self {
            removed_cuts: Vec::new(),
            divider: Divider::new(&lp.model),
            round_length: RoundLength::Long,
            fixings: Arc::default(),
            step_duration: Duration::ZERO,
            next_polishing: 0,
            last_polishing: (Instant::now(), Duration::ZERO),
            lp,
            bound: f64::NEG_INFINITY.into(),
            offered_bound: f64::NEG_INFINITY.into(),
            objective_limit: f64::INFINITY,
            schedule: RoundSchedule::new(),
            scores: MethodScores::default(),
            costs: MethodCosts::default(),
        }
    }

    pub fn is_separation_due(&self) -> bool {
        self.schedule.remaining_iteration_count == 0
    }

    /// Runs up to `iteration_limit` iterations, and certifies the last one.
    pub fn run_solver(
        &mut self,
        thread_count: usize,
        iteration_limit: u64,
        should_stop: &dyn Fn() -> bool,
        on_offer: &mut dyn FnMut(BoundOffer),
    ) -> RunStatus {
        let options = self.create_options(thread_count, iteration_limit, should_stop);
        let status = self.iterate_solver(&options, on_offer);
        self.certify_bound(&options, false, on_offer);
        status
    }

    fn create_options<'a>(
        &self,
        thread_count: usize,
        iteration_limit: u64,
        should_stop: &'a dyn Fn() -> bool,
    ) -> RunOptions<'a> {
        let (tolerance, should_stop) = (self.schedule.get_tolerance(), Some(should_stop));
        RunOptions { thread_count, iteration_limit, tolerance, should_stop }
    }

    fn iterate_solver(
        &mut self,
        options: &RunOptions,
        on_offer: &mut dyn FnMut(BoundOffer),
    ) -> RunStatus {
        self.offer_bounds(on_offer, |solver, offer_bound| solver.run(options, offer_bound))
    }

    /// Offers the bound of the current duals, or that of polished ones.
    pub fn certify_bound(
        &mut self,
        options: &RunOptions,
        is_polished: bool,
        on_offer: &mut dyn FnMut(BoundOffer),
    ) {
        self.offer_bounds(on_offer, |solver, offer_bound| {
            if is_polished && !solver.is_diverging() {
                solver.polish_bound(&RunOptions {
                    iteration_limit: POLISHING_ITERATION_LIMIT,
                    ..*options
                });
            }
            solver.certify();
            offer_bound(&solver.get_progress());
        });
    }

    /// Calls `run` with the solver, and with a function that offers the bound of a progress if it is new.
    fn offer_bounds<Output>(
        &mut self,
        on_offer: &mut dyn FnMut(BoundOffer),
        run: impl FnOnce(&mut FirstOrderSolver, &mut dyn FnMut(&Progress)) -> Output,
    ) -> Output {
        let CutLp { model, cuts, solver, .. } = &mut self.lp;
        run(solver, &mut |progress| {
            let bound = progress.bound.min(CertifiedBound::from_remote_bound(self.objective_limit));
            if let Some(duals) = progress.certificate
                && self.offered_bound.raise_value(bound.get_value())
            {
                self.bound.raise_value(bound.get_value());
                on_offer(create_offer(
                    bound,
                    model.clone(),
                    (cuts.clone(), self.objective_limit),
                    duals.clone(),
                ));
            }
        })
    }

    /// Runs the remaining iterations of the current round.
    pub fn run_iterations(
        &mut self,
        thread_count: usize,
        should_stop: &dyn Fn() -> bool,
        on_offer: &mut dyn FnMut(BoundOffer),
    ) -> RunStatus {
        let first_iteration = self.lp.solver.get_progress().iteration_count;
        let options =
            self.create_options(thread_count, self.schedule.remaining_iteration_count, should_stop);
        let status = self.iterate_solver(&options, on_offer);
        let Progress { iteration_count, primal_objective, lagrangian, .. } =
            self.lp.solver.get_progress();
        self.schedule.remaining_iteration_count -= iteration_count - first_iteration;
        let is_unconverged = status == RunStatus::IterationLimit && !self.lp.solver.is_diverging();
        if is_unconverged
            && self
                .schedule
                .try_extend_round((primal_objective - lagrangian).abs(), primal_objective)
        {
            // The first round of a very large model takes minutes, and its unpolished duals prove nearly nothing.
            if self.schedule.lacks_useful_bound(self.bound.get_value(), lagrangian)
                && iteration_count >= self.next_polishing
            {
                self.next_polishing = 2 * iteration_count;
                self.certify_bound(&options, true, on_offer);
            }
            return RunStatus::Interrupted;
        }
        if !is_unconverged || self.round_length == RoundLength::Long {
            self.certify_bound(&options, is_unconverged, on_offer);
            let lag = primal_objective.min(lagrangian) - self.bound.get_value();
            if is_unconverged && self.schedule.try_extend_for_bound(lag, primal_objective) {
                return RunStatus::Interrupted;
            }
        }
        if status != RunStatus::Interrupted {
            self.schedule.finish_round(self.bound.get_value(), primal_objective);
        }
        status
    }

    /// Certifies the bound of a short round, once its regions have left. It does nothing if the last polishing is
    /// recent, because a polishing can take longer than the regions.
    pub fn certify_short_round(
        &mut self,
        thread_count: usize,
        should_stop: &dyn Fn() -> bool,
        on_offer: &mut dyn FnMut(BoundOffer),
    ) {
        if self.is_polishing_due() {
            let started_at = Instant::now();
            self.certify_bound(&self.create_options(thread_count, 0, should_stop), true, on_offer);
            self.last_polishing = (started_at, started_at.elapsed());
        }
    }

    fn is_polishing_due(&self) -> bool {
        let (started_at, duration) = self.last_polishing;
        self.round_length != RoundLength::Long
            && started_at.elapsed().mul_f64(POLISHING_SHARE) >= duration
    }

    /// Converges the iterate and polishes its bound in turn, until `should_stop` or the tolerance.
    pub fn converge_bound(
        &mut self,
        thread_count: usize,
        should_stop: &dyn Fn() -> bool,
        on_offer: &mut dyn FnMut(BoundOffer),
    ) {
        let mut options = self.create_options(thread_count, POLISHING_INTERVAL, should_stop);
        let primal_weight = self.lp.solver.get_primal_weight();
        while !should_stop() {
            match self.iterate_solver(&options, on_offer) {
                RunStatus::IterationLimit => self.certify_bound(&options, true, on_offer),
                RunStatus::Interrupted => {}
                _ => {
                    self.certify_bound(&options, false, on_offer);
                    break;
                }
            }
            options.iteration_limit *= 2;
        }
        // The weight that suits the last digits does not suit the next cuts.
        if self.schedule.has_settled() || self.lp.solver.get_primal_weight() > primal_weight {
            self.lp.solver.set_primal_weight(primal_weight);
        }
    }

    /// Returns the best bound of all rounds.
    pub fn get_bound(&self) -> CertifiedBound {
        CertifiedBound::from_remote_bound(self.bound.get_value())
    }

    /// Returns the presolved problem with the current cuts as its last rows.
    pub fn get_problem(&self) -> &Problem {
        self.lp.solver.get_problem()
    }

    /// Gives the iterates and the progress.
    pub fn get_solver(&self) -> &FirstOrderSolver {
        &self.lp.solver
    }

    pub fn get_round_count(&self) -> usize {
        self.schedule.get_round_count()
    }

    /// Returns whether further rounds are unlikely to raise the bound. Those of a model with several
    /// regions go on with more effort, as long as they gain anything.
    pub fn has_stalled(&self) -> bool {
        self.schedule.has_stalled(is_small(&self.lp.model))
            || self.get_bound().reaches(self.objective_limit)
    }

    /// Starts the rounds again under the higher `objective_limit`, for which the cuts do not hold.
    pub fn raise_objective_limit(&mut self, objective_limit: f64) {
        let fixings = self.fixings.clone();
        *self = Self { bound: self.bound, objective_limit, fixings, ..Self::new(&self.lp.model) };
    }

    pub fn export_relaxation(&self) -> RootRelaxation {
        RootRelaxation {
            problem: self.get_problem().clone(),
            values: self.lp.solver.get_primal_values().to_vec(),
            duals: self.lp.solver.get_row_duals().to_vec(),
            round_count: self.get_round_count(),
            bound: self.bound.get_value(),
            objective_limit: self.objective_limit,
        }
    }

    /// Credits the methods with the gains of the finished round, and divides its solution for
    /// `capacity`. Its iterations have taken `lp_duration`.
    pub fn create_batch(
        &mut self,
        lp_duration: Duration,
        capacity: SeparationCapacity,
        random: &mut impl Rng,
    ) -> RegionBatch {
        let bound = self.bound.get_value();
        if self.objective_limit == f64::INFINITY && bound.is_finite() {
            let magnitude = (bound - self.lp.model.objective_offset).abs().max(1.0);
            self.objective_limit = bound + OBJECTIVE_LIMIT_FACTOR * magnitude;
        }
        if self.get_round_count() == 1 {
            self.lp.solver.limit_primal_weight();
        }
        let regions =
            self.divider.divide_rows(&self.lp, capacity, self.schedule.get_size_factor(), random);
        self.lp.update_idle_weight();
        let mut gains = [0.0; METHOD_COUNT];
        for index in 0..self.lp.cuts.len() {
            if let Some(origin) = self.lp.origins[index].take()
                && let Some(gain) = gains.get_mut(origin.method)
            {
                *gain += f64::from(origin.violation) * self.lp.get_cut_dual(index);
            }
        }
        tracing::trace!("gains {gains:.2?} in seconds {:.2?}", self.costs.seconds);
        self.scores.record_round(gains, std::mem::take(&mut self.costs));
        let settings = RoundSettings {
            round_count: self.get_round_count(),
            objective_limit: self.objective_limit,
            scores: self.scores.clone(),
            step_limit: self.schedule.get_step_limit(),
            size_factor: self.schedule.get_size_factor(),
            is_continued: self.round_length == RoundLength::Overlapped && CONTINUED_REGIONS.is_on(),
        };
        let sweep_duration = match is_small(&self.lp.model) || self.step_duration.is_zero() {
            true => Duration::MAX,
            false => {
                self.step_duration.mul_f64(regions.len() as f64 / capacity.thread_count.max(1.0))
            }
        };
        let view = Arc::new(LpView::from_lp(&self.lp));
        let duration = self.schedule.compute_separation_duration(lp_duration, sweep_duration);
        let duration = match self.round_length {
            _ if !self.is_polishing_due() => duration,
            RoundLength::Overlapped => duration.max(self.last_polishing.1),
            // The threads of the LP separate after the polishing.
            _ => duration + self.last_polishing.1,
        };
        RegionBatch {
            duration,
            regions: regions
                .into_iter()
                .map(|rows| RegionSource::Rows(view.clone(), rows))
                .collect(),
            settings,
        }
    }

    /// Returns the earlier cuts that the current solution violates. It can run while regions are separated.
    pub fn select_pooled_cuts(&mut self, separator: &Separator) -> Vec<Cut> {
        self.lp.add_to_pool(std::mem::take(&mut self.removed_cuts));
        let CutLp { model, solver, pool, .. } = &mut self.lp;
        let solution = ApproximateSolution {
            problem: model,
            values: solver.get_primal_values(),
            tolerance: 0.0,
        };
        separator.select_for_solution(pool, Vec::new(), &solution)
    }

    /// Starts the next round. It takes all cuts of the current `results`, because the later steps of a
    /// region cut off points that the LP has not reached yet. Those of late results have to be violated.
    pub fn start_round(
        &mut self,
        pooled_cuts: Vec<Cut>,
        results: &[SeparationResult],
        length: RoundLength,
    ) {
        let (solver, round_count) = (&self.lp.solver, self.get_round_count());
        // A result for the regions of another combiner may assume more than this one does.
        let results =
            results.iter().filter(|result| result.objective_limit >= self.objective_limit);
        let parts = solver.get_executor().map(results.clone(), |result| {
            let cuts = result.cuts.iter().map(|(cut, origin)| (cut.unpack_cut(), *origin));
            Vec::from_iter(cuts.filter(|(cut, _)| {
                result.round_count == round_count
                    || cut.compute_violation(solver.get_primal_values()) > MIN_LATE_VIOLATION
            }))
        });
        self.divider.record_cuts(&self.lp.model, parts.iter().map(Vec::len).sum());
        let step_count: usize = results.clone().map(|result| result.step_count).sum();
        let seconds: f64 = results.clone().map(|result| result.seconds).sum();
        self.step_duration = Duration::from_secs_f64(seconds / step_count.max(1) as f64);
        results.for_each(|result| self.costs.add_multiple(&result.costs, 1.0));
        let pooled_cuts = pooled_cuts.into_iter().map(|cut| (cut, None));
        self.lp.update_idle_weight();
        self.removed_cuts =
            self.lp.replace_cuts(0, parts.into_iter().flatten().chain(pooled_cuts).collect());
        self.lp.solver.set_weight_damping(self.schedule.has_settled());
        self.round_length = length;
        self.schedule.start_round(length);
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    /// The rows add up to `0 >= 0`, so a common shift of their duals keeps the dual objective.
    #[test]
    fn bound_rises_after_duals_have_drifted_along_a_ray() {
        const DEMAND: f64 = 0.33333333;
        let mut builder = ProblemBuilder::default();
        let flows = [3.0, 5.0].map(|cost| builder.add_column(cost, 0.0, 1.0, false));
        for sign in [1.0, -1.0] {
            builder.add_row(sign * DEMAND, f64::INFINITY, flows.map(|flow| (flow, sign)));
        }
        let problem = builder.build();
        let mut root = FirstOrderRoot::new(&problem);
        root.bound = 0.95.into();
        root.lp.solver.set_iterate(&[DEMAND, 0.0], &[1e5 + 3.0, 1e5]);
        for _ in 0..3 {
            root.run_iterations(1, &|| false, &mut |_| {});
            root.start_round(Vec::new(), &[], RoundLength::Long);
        }
        let bound = root.get_bound().get_value();
        assert!((0.999..=3.0 * DEMAND).contains(&bound), "bound={bound}");
    }
}
