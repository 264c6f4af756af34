//! The state of the process that creates the tasks and combines their results.

mod cutting;
mod planning;
mod publication;
mod tasks;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_clock::Instant;
use shunter_relax::CertifiedBound;
use shunter_task::{Job, TaskContext, TaskKind};
use shunter_tree::get_optimality_tolerance;

use self::{cutting::CutState, tasks::Purpose};
use crate::{
    assembly::Assembly,
    bounding::{Bounding, Estimates},
    budget::{Budget, Rating},
    bundle::Bundle,
    dispatcher::Dispatcher,
    evaluation::get_first_time_limit,
    improvement::Improvement,
    pricing::{Pricing, PricingState},
    shares::Shares,
    snapshot::{CertificateTerms, Snapshot, encode_partition},
    structure::Structure,
};

const PLANNING_INTERVAL: Duration = Duration::from_millis(200);
/// A pass over the whole problem is followed by a pause of this many times its duration.
const PAUSE_FACTOR: u32 = 10;
/// Blocks of a typical size above this are tried only within the exploration share.
const MAX_PROMISING_SIZE: f64 = 60_000.0;
/// Fewer linked blocks of the typical size are rarely natural ones.
const MIN_PROMISING_BLOCK_COUNT: f64 = 9.0;
/// A smaller problem soon has a tree, which a sample should not slow down.
const LARGE_ROW_COUNT: usize = 8000;
const LARGE_NONZERO_COUNT: usize = 80_000;
/// Stands in for the relative gap of a job without an incumbent.
const DEFAULT_RELATIVE_GAP: f64 = 0.01;

pub(crate) struct Combiner {
    job: Arc<Job>,
    bundle: Bundle,
    pricing: Pricing,
    bounding: Bounding,
    improvement: Improvement,
    dispatcher: Dispatcher<Purpose>,
    cut_state: CutState,
    /// The solution of the LP that gave the multipliers, where that need not be the root's.
    lp_values: Option<Vec<f64>>,
    estimates: Estimates,
    budget: Budget,
    /// Whether a bound has exceeded that of the other kinds of tasks.
    has_raised_bound: bool,
    /// The job's bound at a takeover. The previous combiner may have reached it after its last state.
    inherited_bound: f64,
    is_waiting_for_root: bool,
    /// The latest round of root cuts, and when it was first seen.
    cut_round: (usize, Instant),
    sequence_number: u64,
    /// The objectives of the latest incumbent that was split, and of the latest submitted assembly.
    adopted_objective: f64,
    submitted_objective: f64,
    has_unpublished_results: bool,
    planned_at: Instant,
    next_adoption_at: Instant,
    next_poll_at: Instant,
    next_gap_sample_at: Instant,
    /// `None` until the partition is in a state.
    next_publication_at: Option<Instant>,
    encoded_partition: Bytes,
    /// That of the best bound.
    certificate: Option<Arc<CertificateTerms>>,
    is_certificate_offered: bool,
    is_conflict_reported: bool,
    /// Those of the latest poll.
    shares: Option<Shares>,
}

fn is_large(problem: &shunter_model::Problem) -> bool {
    problem.row_count() >= LARGE_ROW_COUNT && problem.nonzero_count() >= LARGE_NONZERO_COUNT
}

impl Combiner {
    /// `is_named` says that the modeller has chosen the blocks.
    pub fn new(job: Arc<Job>, bundle: Bundle, is_named: bool, seed: u64) -> Self {
        let sizes = bundle.structure.blocks.iter().map(|block| block.get_size());
        let total_size: f64 = sizes.clone().sum();
        let typical_size = sizes.map(|size| size * size).sum::<f64>() / total_size;
        let is_sample_due = is_large(&bundle.structure.problem)
            && total_size >= MIN_PROMISING_BLOCK_COUNT * typical_size;
        let rating = match typical_size {
            MAX_PROMISING_SIZE.. => Rating::Weaker,
            _ if is_sample_due || is_named || bundle.centre.is_empty() => Rating::SampleStronger,
            _ => Rating::ForecastStronger,
        };
        let budget = Budget::new(rating, get_first_time_limit(typical_size));
        let bounding = Bounding::new(&bundle, job.get_assignment().cluster_thread_count);
        Self::from_parts(job, bundle, PricingState::default(), bounding, budget, seed)
    }

    pub fn with_lp_values(self, lp_values: Option<Vec<f64>>) -> Self {
        Self { lp_values, ..self }
    }

    pub fn from_snapshot(
        job: Arc<Job>,
        structure: Arc<Structure>,
        (snapshot, certificate): (Snapshot, Option<Arc<CertificateTerms>>),
        seed: u64,
    ) -> Option<Self> {
        let Snapshot { centre, points, pricing, mut bounding, budget } = snapshot;
        bounding.evaluation.release_all_targets();
        let evaluation = &bounding.evaluation;
        let link_counts = [centre.len(), evaluation.multipliers.len()];
        if link_counts != [structure.links.len(); 2]
            || [points.len(), evaluation.proofs.len()] != [structure.blocks.len(); 2]
        {
            return None;
        }
        let mut bundle = Bundle::new(structure, centre);
        for (block, points) in points.iter().enumerate() {
            points.iter().for_each(|bytes| _ = bundle.add_encoded_point(block, bytes));
        }
        let combiner = Self::from_parts(job, bundle, pricing, bounding, budget, seed);
        let byte_count =
            combiner.job.get_state(TaskKind::Decompose).map_or(0, |state| state.payload.len());
        let next_publication_at = Some(combiner.plan_publication(Instant::now(), byte_count));
        Some(Self {
            certificate,
            inherited_bound: combiner.get_job_bound(),
            next_publication_at,
            ..combiner
        })
    }

    fn from_parts(
        job: Arc<Job>,
        bundle: Bundle,
        pricing: PricingState,
        bounding: Bounding,
        budget: Budget,
        seed: u64,
    ) -> Self {
        let now = Instant::now();
        Self {
            has_raised_bound: budget.is_promising() && bounding.best_bound.get_value().is_finite(),
            job,
            pricing: Pricing::new(&bundle.structure, pricing),
            improvement: Improvement::new(
                bundle.pools.len(),
                Xoshiro256PlusPlus::seed_from_u64(seed),
            ),
            encoded_partition: encode_partition(&bundle.structure),
            bundle,
            bounding,
            dispatcher: Dispatcher::new(),
            cut_state: CutState::Idle,
            lp_values: None,
            estimates: Estimates::default(),
            budget,
            inherited_bound: f64::NEG_INFINITY,
            is_waiting_for_root: false,
            cut_round: (0, now),
            sequence_number: seed,
            adopted_objective: f64::INFINITY,
            submitted_objective: f64::INFINITY,
            has_unpublished_results: true,
            planned_at: now,
            next_adoption_at: now,
            next_poll_at: now,
            next_gap_sample_at: now,
            next_publication_at: None,
            certificate: None,
            is_certificate_offered: false,
            is_conflict_reported: false,
            shares: None,
        }
    }

    pub fn get_structure(&self) -> &Arc<Structure> {
        &self.bundle.structure
    }

    pub fn get_bound(&self) -> CertifiedBound {
        CertifiedBound::from_remote_bound(self.bounding.best_bound.get_value())
    }

    /// Returns a positive estimate of the job's absolute gap.
    fn get_gap(&self) -> f64 {
        let bound = self.get_job_bound().max(self.bounding.best_bound.get_value());
        let bound = if bound.is_finite() { bound } else { 0.0 };
        let gap = self.adopted_objective.min(self.improvement.get_objective()) - bound;
        let default_gap = DEFAULT_RELATIVE_GAP * bound.abs().max(self.bundle.structure.cost_scale);
        gap.min(default_gap).max(get_optimality_tolerance(bound))
    }

    fn get_job_bound(&self) -> f64 {
        self.job.get_bound().max(self.job.get_assignment().job_bound)
    }

    fn get_thread_count(&self) -> usize {
        self.job.get_assignment().cluster_thread_count.max(1)
    }

    /// Returns when [`Self::run_step`] is due even without a message.
    pub fn poll_timeout(&self) -> Instant {
        let is_master_pending = self.is_pricing_useful() && self.pricing.is_master_pending();
        let interval = if is_master_pending && self.budget.is_promising() {
            Duration::ZERO
        } else {
            PLANNING_INTERVAL
        };
        let delay = self.budget.get_delay(self.get_thread_count());
        self.planned_at + interval + delay
    }

    /// Returns the values of the best assembly, if it improves on the incumbent and on earlier results.
    pub fn take_solution(&mut self) -> Option<Vec<f64>> {
        let best = self.improvement.best.as_ref()?;
        let (known, gap) = (self.submitted_objective.min(self.adopted_objective), self.get_gap());
        (best.objective + 0.1 * get_optimality_tolerance(best.objective) < known).then(|| {
            self.submitted_objective = best.objective;
            self.budget.record_gain(known - best.objective, gap);
            best.collect_values(&self.bundle.structure)
        })
    }

    /// Draws the conclusions from the results so far, and assigns further tasks.
    pub fn run_step(&mut self, context: &dyn TaskContext) {
        let now = Instant::now();
        self.update_bound();
        self.offer_bound(context);
        if now >= self.next_adoption_at {
            self.adopt_incumbent();
            self.next_adoption_at = now + PLANNING_INTERVAL.max(PAUSE_FACTOR * now.elapsed());
        }
        let mut proofs = self.bounding.evaluation.proofs.iter();
        self.budget.is_feasibility_open = self.adopted_objective == f64::INFINITY
            && proofs.any(|proof| proof.has_result && proof.best_value == f64::INFINITY);
        if now >= self.planned_at + PLANNING_INTERVAL {
            self.update_plan(now);
        }
        self.start_cut_pass_if_due();
        self.poll_processes(now);
        if self.budget.get_task_limit(self.get_thread_count()) > 0 && !self.is_waiting_for_root {
            if self.is_pricing_useful() {
                let gap = self.get_gap();
                let gain = self.pricing.advance_round(&mut self.bundle, gap);
                if gain > 0.0 && self.budget.is_promising() {
                    context.record_gain(gain.min(gap));
                }
            }
            self.assign_tasks(now);
        }
        self.publish_state_if_due();
        self.budget.record_task(now.elapsed().as_secs_f64());
    }

    fn adopt_incumbent(&mut self) {
        let incumbent =
            self.job.get_incumbent().filter(|known| known.objective < self.adopted_objective);
        let split = incumbent.and_then(|incumbent| {
            self.adopted_objective = incumbent.objective;
            Assembly::from_values(&mut self.bundle, &incumbent.values)
        });
        for assembly in split.into_iter().chain(Assembly::from_best_points(&self.bundle)) {
            self.improvement.offer_assembly(assembly);
        }
    }
}
