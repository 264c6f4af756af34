//! The cut loop for models whose LP is too large for the simplex method: rounds of a first-order
//! method, each followed by separation at its approximate solution.

use std::time::Duration;

use rand::Rng;
use shunter_cuts::{ApproximateSolution, Separator};
use shunter_first_order::{FirstOrderSolver, Progress, RunOptions, RunStatus};
use shunter_model::Problem;
use shunter_relax::CertifiedBound;
use shunter_task::{BoundOffer, RootRelaxation};
use shunter_tree::GuardedBound;

use crate::{
    certificate::create_offer,
    cut_lp::CutLp,
    method_scores::{METHOD_COUNT, MethodCosts, MethodScores},
    region::pack_regions,
    region_loop::{RoundSettings, SeparationResult},
    schedule::RoundSchedule,
    separate_source::RegionBatch,
};

/// The rows of a region. More threads get smaller regions, and then overlapping ones.
const MIN_REGION_SIZE: usize = 2000;
const MAX_REGION_SIZE: usize = 4000;
const MAX_DIVISION_COUNT: usize = 3;
/// Each thread that has separated recently gets this many regions, so that further threads find one.
const REGIONS_PER_THREAD: f64 = 2.0;
/// Keeps the regions and the cuts of a short round within the bandwidth of the relay.
const MAX_REGION_COUNT: usize = 180;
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
}

impl FirstOrderRoot {
    pub fn new(model: &Problem) -> Self {
        Self::from_lp(CutLp::new(model, Vec::new()))
    }

    pub fn from_lp(lp: CutLp) -> Self {
        Self {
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
        let options = RunOptions {
            thread_count,
            iteration_limit,
            tolerance: self.schedule.get_tolerance(),
            should_stop: Some(should_stop),
        };
        let CutLp { model, cuts, solver, .. } = &mut self.lp;
        let mut offer_bound = |progress: &Progress| {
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
        };
        let status = solver.run(&options, &mut offer_bound);
        solver.certify();
        offer_bound(&solver.get_progress());
        status
    }

    /// Runs the remaining iterations of the current round.
    pub fn run_iterations(
        &mut self,
        thread_count: usize,
        should_stop: &dyn Fn() -> bool,
        on_offer: &mut dyn FnMut(BoundOffer),
    ) -> RunStatus {
        let first_iteration = self.lp.solver.get_progress().iteration_count;
        let iteration_limit = self.schedule.remaining_iteration_count;
        let status = self.run_solver(thread_count, iteration_limit, should_stop, on_offer);
        self.schedule.remaining_iteration_count -=
            self.lp.solver.get_progress().iteration_count - first_iteration;
        let (bound, objective) =
            (self.bound.get_value(), self.lp.solver.get_progress().primal_objective);
        if status == RunStatus::IterationLimit
            && !self.lp.solver.is_diverging()
            && self.schedule.try_extend_round(bound, objective)
        {
            return RunStatus::Interrupted;
        } else if status != RunStatus::Interrupted {
            self.schedule.finish_round(bound, objective);
        }
        status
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
        let is_small = self.lp.model.row_count() <= MAX_REGION_SIZE;
        self.schedule.has_stalled(is_small) || self.get_bound().reaches(self.objective_limit)
    }

    /// Starts the rounds again under the higher `objective_limit`, for which the cuts do not hold.
    pub fn raise_objective_limit(&mut self, objective_limit: f64) {
        *self = Self { bound: self.bound, objective_limit, ..Self::new(&self.lp.model) };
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
    /// `thread_count` threads. Its iterations have taken `lp_duration`.
    pub fn create_batch(
        &mut self,
        lp_duration: Duration,
        thread_count: f64,
        random: &mut impl Rng,
    ) -> RegionBatch {
        let bound = self.bound.get_value();
        if self.objective_limit == f64::INFINITY && bound.is_finite() {
            let magnitude = (bound - self.lp.model.objective_offset).abs().max(1.0);
            self.objective_limit = bound + OBJECTIVE_LIMIT_FACTOR * magnitude;
        }
        self.lp.update_idle_weight();
        let mut gains = [0.0; METHOD_COUNT];
        for index in 0..self.lp.cuts.len() {
            if let Some(origin) = self.lp.origins[index].take() {
                gains[origin.method] += f64::from(origin.violation) * self.lp.get_cut_dual(index);
            }
        }
        tracing::trace!("gains {gains:.0?} in seconds {:.2?}", self.costs.seconds);
        self.scores.record_round(gains, std::mem::take(&mut self.costs));
        let settings = RoundSettings {
            round_count: self.get_round_count(),
            objective_limit: self.objective_limit,
            scores: self.scores.clone(),
            step_limit: self.schedule.get_step_limit(),
            size_factor: self.schedule.get_size_factor(),
        };
        let (row_count, region_count) = (
            self.lp.model.row_count(),
            ((REGIONS_PER_THREAD * thread_count) as usize)
                .min(MAX_REGION_COUNT * settings.size_factor),
        );
        let region_size = settings.size_factor
            * (row_count / region_count.max(1)).clamp(MIN_REGION_SIZE, MAX_REGION_SIZE);
        let division_count = (region_count / row_count.div_ceil(region_size).max(1))
            .clamp(1, MAX_DIVISION_COUNT * settings.size_factor);
        RegionBatch {
            duration: self.schedule.compute_separation_duration(lp_duration),
            regions: pack_regions(&self.lp, region_size, division_count, random),
            settings,
        }
    }

    /// Starts the next round. It takes all cuts of the current `results`, because the later steps of a
    /// region cut off points that the LP has not reached yet. Other cuts have to be violated.
    pub fn start_round(&mut self, separator: &Separator, results: &[SeparationResult]) {
        let (mut cuts, mut late_cuts) = (Vec::new(), Vec::new());
        // A result for the regions of another combiner may assume more than this one does.
        for result in results.iter().filter(|result| result.objective_limit >= self.objective_limit)
        {
            let unpacked = result.cuts.iter().map(|(cut, origin)| (cut.unpack_cut(), *origin));
            if result.round_count == self.schedule.get_round_count() {
                self.costs.add_multiple(&result.costs, 1.0);
                cuts.extend(unpacked);
            } else {
                late_cuts.extend(unpacked.map(|entry| entry.0));
            }
        }
        let CutLp { model, solver, pool, .. } = &mut self.lp;
        let solution = ApproximateSolution {
            problem: model,
            values: solver.get_primal_values(),
            tolerance: 0.0,
        };
        let pooled_cuts = separator.select_for_solution(pool, late_cuts, &solution);
        cuts.extend(pooled_cuts.into_iter().map(|cut| (cut, None)));
        self.lp.update_idle_weight();
        self.lp.replace_cuts(0, cuts);
        self.schedule.start_round();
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
        let separator = Separator::new(&problem, &Default::default(), &[], &[]).into_owned();
        let mut root = FirstOrderRoot::new(&problem);
        root.bound = 0.95.into();
        root.lp.solver.set_iterate(&[DEMAND, 0.0], &[1e5 + 3.0, 1e5]);
        for _ in 0..3 {
            root.run_iterations(1, &|| false, &mut |_| {});
            root.start_round(&separator, &[]);
        }
        let bound = root.get_bound().get_value();
        assert!((0.999..=3.0 * DEMAND).contains(&bound), "bound={bound}");
    }
}
