//! The state of the process that creates the tasks and combines their results.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_relax::CertifiedBound;
use shunter_task::{Job, Recipient, RootRelaxation, TaskContext, TaskKind};
use shunter_tree::get_optimality_tolerance;

use crate::{
    assembly::Assembly,
    bounding::{Bounding, Estimates},
    budget::{Budget, Rating},
    bundle::Bundle,
    dispatcher::Dispatcher,
    evaluation::{ProofTarget, get_first_time_limit},
    improvement::{GroupTarget, Improvement, MasterTarget},
    merging::merge_blocks,
    pricing::{Pricing, PricingState},
    protocol::{ContentHash, Message, Report, Request, Response, Task, TaskResult, encode_value},
    snapshot::{Snapshot, encode_state},
    structure::Structure,
};

const PLANNING_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(8);
/// A pass over the whole problem is followed by a pause of this many times its duration.
const PAUSE_FACTOR: u32 = 10;
/// Blocks of a typical size above this are tried only within the exploration share.
const MAX_PROMISING_SIZE: f64 = 100_000.0;
/// A smaller problem soon has a tree, which a sample should not slow down.
const LARGE_ROW_COUNT: usize = 15_000;
/// The forecast expects block trees to close this fraction of the gap.
const TREE_GAIN_FRACTION: f64 = 0.25;
/// It extrapolates the gain of pricing over this many rounds.
const FORECAST_ROUND_COUNT: f64 = 10.0;
/// Two bounds differ significantly if by this fraction of the gap.
const SIGNIFICANT_FRACTION: f64 = 0.02;
/// Blocks are merged once trees and multipliers can close less than this fraction of the gap.
const MERGE_FRACTION: f64 = 0.2;
/// Stands in for the relative gap of a job without an incumbent.
const DEFAULT_RELATIVE_GAP: f64 = 0.01;
/// Blocks count as easy if this fraction of their size is closed.
const EASY_FRACTION: f64 = 0.4;
const MIN_TIME_LIMIT_SECONDS: f64 = 0.05;
const SAVED_POINT_COUNT: usize = 6;

enum Purpose {
    Pricing { block: usize, round_count: usize },
    Proof(ProofTarget),
    Group(GroupTarget),
    Master(MasterTarget),
}

impl Purpose {
    fn get_index(&self) -> usize {
        match self {
            Self::Pricing { .. } => 0,
            Self::Proof(_) => 1,
            Self::Group(_) => 2,
            Self::Master(_) => 3,
        }
    }
}

pub(crate) struct Combiner {
    job: Arc<Job>,
    bundle: Bundle,
    pricing: Pricing,
    bounding: Bounding,
    improvement: Improvement,
    dispatcher: Dispatcher<Purpose>,
    estimates: Estimates,
    budget: Budget,
    /// Whether a bound has exceeded that of the other kinds of tasks.
    has_raised_bound: bool,
    sequence_number: u64,
    /// The objectives of the latest incumbent that was split, and of the latest submitted assembly.
    adopted_objective: f64,
    submitted_objective: f64,
    has_unpublished_results: bool,
    planned_at: Instant,
    next_adoption_at: Instant,
    next_poll_at: Instant,
    next_publication_at: Instant,
}

impl Combiner {
    /// `is_named` says that the modeller has chosen the blocks.
    pub fn new(job: Arc<Job>, bundle: Bundle, is_named: bool, seed: u64) -> Self {
        let sizes = bundle.structure.blocks.iter().map(|block| block.get_size());
        let typical_size = sizes.clone().map(|size| size * size).sum::<f64>() / sizes.sum::<f64>();
        let is_large = bundle.structure.problem.row_count() >= LARGE_ROW_COUNT
            && !job.get_assignment().has_tree;
        let rating = match typical_size {
            MAX_PROMISING_SIZE.. => Rating::Weaker,
            _ if is_large || is_named || bundle.centre.is_empty() => Rating::SampleStronger,
            _ => Rating::ForecastStronger,
        };
        let budget = Budget::new(rating, get_first_time_limit(typical_size));
        let bounding = Bounding::new(&bundle, job.get_assignment().cluster_thread_count);
        Self::from_parts(job, bundle, PricingState::default(), bounding, budget, seed)
    }

    pub fn from_snapshot(
        job: Arc<Job>,
        structure: Arc<Structure>,
        snapshot: Snapshot,
        seed: u64,
    ) -> Option<Self> {
        let Snapshot { centre, points, pricing, bounding, budget } = snapshot;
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
        Some(Self::from_parts(job, bundle, pricing, bounding, budget, seed))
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
            has_raised_bound: budget.is_promising() && bounding.best_bound.is_finite(),
            job,
            pricing: Pricing::new(&bundle.structure, pricing),
            improvement: Improvement::new(
                bundle.pools.len(),
                Xoshiro256PlusPlus::seed_from_u64(seed),
            ),
            bundle,
            bounding,
            dispatcher: Dispatcher::new(),
            estimates: Estimates::default(),
            budget,
            sequence_number: seed,
            adopted_objective: f64::INFINITY,
            submitted_objective: f64::INFINITY,
            has_unpublished_results: true,
            planned_at: now,
            next_adoption_at: now,
            next_poll_at: now,
            next_publication_at: now,
        }
    }

    pub fn get_structure(&self) -> &Arc<Structure> {
        &self.bundle.structure
    }

    pub fn get_bound(&self) -> CertifiedBound {
        CertifiedBound::from_remote_bound(self.bounding.best_bound)
    }

    /// Returns a positive estimate of the job's absolute gap.
    fn get_gap(&self) -> f64 {
        let bound = self.get_job_bound().max(self.bounding.best_bound);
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
        self.planned_at + interval + self.budget.get_delay(self.get_thread_count())
    }

    pub fn handle_report(&mut self, process_index: usize, report: &Report) {
        if report.structure_hash == self.bundle.structure.structure_hash {
            self.dispatcher.handle_report(process_index, report, Instant::now());
        }
    }

    pub fn handle_result(&mut self, context: &dyn TaskContext, result: TaskResult) {
        let TaskResult { task_id, seconds, is_preempted, response } = result;
        let Some((purpose, is_expired)) = self.dispatcher.take_lease(task_id) else { return };
        tracing::trace!(purpose = purpose.get_index(), seconds, is_preempted, is_expired, "result");
        self.budget.record_task(seconds);
        self.has_unpublished_results = true;
        match (purpose, response) {
            (Purpose::Pricing { block, round_count }, Response::Search(result)) => {
                self.bounding.pricing_seconds += seconds;
                self.pricing.handle_result(&mut self.bundle, block, result);
                if !is_expired {
                    self.pricing.finish_task(round_count);
                }
            }
            (Purpose::Proof(target), Response::Proof(result)) => {
                for bytes in &result.points {
                    self.bundle.add_encoded_point(target.block, bytes);
                }
                let evaluation = &mut self.bounding.evaluation;
                let had_result = evaluation.proofs[target.block].has_result;
                let thread_count = self.job.get_assignment().cluster_thread_count;
                evaluation.handle_result(target, result, is_preempted, thread_count);
                if evaluation.proofs[target.block].has_result && !had_result {
                    self.bounding.first_pass_seconds += seconds;
                    self.record_expected_gain(context, target.block);
                }
            }
            (Purpose::Group(target), Response::Search(result)) => {
                self.improvement.handle_search_result(&mut self.bundle, target, result);
            }
            (Purpose::Master(target), Response::Master(values, is_optimal)) => {
                let structure = &self.bundle.structure;
                self.improvement.handle_master_result(
                    structure,
                    target,
                    values.as_deref(),
                    is_optimal,
                );
            }
            _ => {}
        }
    }

    /// The bound rises only at the end of a pass, so each block is credited with its part of the rise.
    fn record_expected_gain(&self, context: &dyn TaskContext, block: usize) {
        let proof = &self.bounding.evaluation.proofs[block];
        let share = 1.0 / self.bundle.pools.len() as f64;
        let value = self.bundle.compute_model_value(&self.bounding.evaluation.multipliers);
        let gain = share * (value - self.get_job_bound()).min(self.get_gap())
            - (proof.best_value - proof.get_bound());
        if gain > 0.0 && self.budget.is_promising() {
            context.record_gain(gain);
        }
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
        let limit = CertifiedBound::from_remote_bound(self.bundle.structure.cuts.objective_limit);
        let bound = self.bounding.evaluation.compute_bound().min(limit);
        if bound > self.get_bound() {
            self.budget.record_gain(bound.get_value() - self.bounding.best_bound, self.get_gap());
            self.has_raised_bound |=
                bound.get_value() > self.get_job_bound() + SIGNIFICANT_FRACTION * self.get_gap();
            self.bounding.best_bound = bound.get_value();
            context.raise_bound(bound);
        }
        if now >= self.next_adoption_at {
            self.adopt_incumbent();
            self.next_adoption_at = now + PLANNING_INTERVAL.max(PAUSE_FACTOR * now.elapsed());
        }
        if now >= self.planned_at + PLANNING_INTERVAL {
            self.update_plan(now);
        }
        if self.budget.get_task_limit(self.get_thread_count()) > 0 {
            if self.is_pricing_useful() {
                let gap = self.get_gap();
                let gain = self.pricing.advance_round(&mut self.bundle, gap);
                if gain > 0.0 && self.budget.is_promising() {
                    context.record_gain(gain.min(gap));
                }
            }
            self.assign_tasks(now);
        }
        if self.has_unpublished_results && now >= self.next_publication_at {
            self.publish_state();
            self.next_publication_at = now + PUBLICATION_INTERVAL;
        }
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

    /// Pricing from poor points is slow, so it precedes the first pass only if the sample is too weak.
    fn is_pricing_useful(&self) -> bool {
        let Estimates { is_tractable, result_fraction, .. } = self.estimates;
        self.bounding.has_searched_blocks(&self.estimates)
            || (self.bounding.is_sampling() && is_tractable && result_fraction == 1.0)
    }

    /// Returns by how much further pricing and a new evaluation are expected to raise the bound.
    fn forecast_multiplier_gain(&self) -> f64 {
        self.estimates.multiplier_gain + FORECAST_ROUND_COUNT * self.pricing.state.round_gain
    }

    fn are_blocks_hard(&self) -> bool {
        self.estimates.closed_fraction < EASY_FRACTION * self.estimates.result_fraction
    }

    fn is_sample_stronger(&self) -> bool {
        let Estimates { bound, multiplier_gain, is_tractable, .. } = self.estimates;
        let lead = bound + multiplier_gain - self.get_job_bound();
        self.bounding.is_sampling() && is_tractable && lead > SIGNIFICANT_FRACTION * self.get_gap()
    }

    fn rate_bound(&self) -> Rating {
        let (gap, job_bound) = (self.get_gap(), self.get_job_bound());
        let tree_gain = if self.estimates.is_tractable { TREE_GAIN_FRACTION * gap } else { 0.0 };
        let forecast = self.estimates.bound + self.forecast_multiplier_gain() + tree_gain;
        if self.has_raised_bound
            && self.bounding.best_bound >= job_bound - SIGNIFICANT_FRACTION * gap
        {
            Rating::Strongest
        } else if self.is_sample_stronger() {
            Rating::SampleStronger
        } else if forecast > job_bound + SIGNIFICANT_FRACTION * gap {
            Rating::ForecastStronger
        } else {
            Rating::Weaker
        }
    }

    fn update_plan(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.planned_at, now);
        self.budget.record_elapsed_time(elapsed, self.get_thread_count());
        let (pricing, evaluation) = (&mut self.pricing, &mut self.bounding.evaluation);
        self.dispatcher.expire_leases(now, |purpose| match *purpose {
            Purpose::Pricing { round_count, .. } => pricing.finish_task(round_count),
            Purpose::Proof(target) => evaluation.release_part(target),
            _ => {}
        });
        let (gap, job_bound, relaxation) =
            (self.get_gap(), self.get_job_bound(), self.job.get_relaxation());
        self.estimates = self
            .bounding
            .compute_estimates(&self.bundle, relaxation.as_ref().map(|root| &*root.values));
        let (estimates, rating) = (self.estimates, self.rate_bound());
        let is_pass_complete = estimates.result_fraction == 1.0;

        let objective = self.improvement.get_objective();
        tracing::trace!(?estimates, job_bound, ?rating, objective, "plan");
        self.pricing.check_convergence(&self.bundle, gap);
        let is_duality_gap_left = self.improvement.check_stagnation(gap)
            && is_pass_complete
            && !self.bounding.is_sampling()
            && estimates.open_gap + self.forecast_multiplier_gain() < MERGE_FRACTION * gap;
        let advanced = relaxation.filter(|relaxation| self.has_root_advanced(relaxation));
        let is_sample_passed = self.is_sample_stronger() && advanced.is_none();
        if is_pass_complete || is_sample_passed {
            self.budget.set_rating(rating, estimates.pass_seconds);
        }
        if let Some(relaxation) =
            advanced.filter(|_| is_pass_complete && self.budget.get_task_limit(1) > 0)
        {
            let Structure { problem, partition, .. } = &*self.bundle.structure;
            let bundle = Bundle::from_relaxation(
                problem,
                partition.clone(),
                Some(&relaxation),
                self.job.get_incumbent(),
            );
            self.replace_bundle(bundle, true);
        } else if is_duality_gap_left
            && self.budget.is_promising()
            && let Some(bundle) = merge_blocks(&self.bundle)
        {
            self.replace_bundle(bundle, false);
        } else if is_sample_passed
            || self.bounding.is_evaluation_due(&estimates, gap, self.pricing.is_converged)
        {
            tracing::debug!(?estimates, job_bound, "new evaluation");
            self.bounding.start_evaluation(&self.bundle);
            self.estimates.result_fraction = 0.0;
        }
        let evaluation = &self.bounding.evaluation;
        cancel_tasks(
            &self.job,
            &mut self.dispatcher,
            |purpose| matches!(purpose, Purpose::Proof(target) if !evaluation.is_open(*target)),
        );
    }

    /// Returns whether the cuts of `relaxation` would add more to hard blocks than their trees have.
    fn has_root_advanced(&self, relaxation: &RootRelaxation) -> bool {
        let root_bound = relaxation.bound;
        let lead = self.estimates.bound - root_bound;
        let limit = self.bundle.structure.cuts.objective_limit;
        if self.bounding.best_bound >= limit {
            return self.adopted_objective.is_finite() && self.adopted_objective > limit;
        }
        self.estimates.closed_fraction < EASY_FRACTION
            && root_bound - self.bundle.structure.cuts.root_bound
                > lead.max(MERGE_FRACTION * self.get_gap())
            && (lead < 0.0 || !self.bundle.structure.links.is_empty())
    }

    fn replace_bundle(&mut self, mut bundle: Bundle, starts_with_sample: bool) {
        tracing::debug!(
            block_count = bundle.pools.len(),
            link_count = bundle.centre.len(),
            "new structure"
        );
        bundle.import_points(&self.bundle);
        cancel_tasks(&self.job, &mut self.dispatcher, |_| true);
        let values =
            self.improvement.best.as_ref().map(|best| best.collect_values(&self.bundle.structure));
        let assembly = values.and_then(|values| Assembly::from_values(&mut bundle, &values));
        let mut bounding = self.bounding.clone();
        if starts_with_sample {
            bounding = Bounding::new(&bundle, self.get_thread_count());
            bounding.best_bound = self.bounding.best_bound;
        } else {
            bounding.start_evaluation(&bundle);
            bounding.evaluation.release_all_parts();
        }
        *self = Self::from_parts(
            self.job.clone(),
            bundle,
            self.pricing.state.clone(),
            bounding,
            self.budget.clone(),
            self.sequence_number,
        );
        assembly.into_iter().for_each(|assembly| _ = self.improvement.offer_assembly(assembly));
    }

    fn assign_tasks(&mut self, now: Instant) {
        let (own_index, structure_hash) =
            (self.job.get_assignment().process_index, self.bundle.structure.structure_hash);
        if self.budget.is_promising() && now >= self.next_poll_at {
            self.next_poll_at = now + POLL_INTERVAL;
            send_message(&self.job, Recipient::Others, &Message::Poll { structure_hash });
        }
        let mut task_limit = self.budget.get_task_limit(self.get_thread_count());
        if self.are_blocks_hard() {
            // Hard blocks need the cuts and the solutions of the other kinds of tasks.
            task_limit = task_limit.min(self.get_thread_count().div_ceil(2));
        }
        let (mut counts, mut task_count) = ([0.0; 4], self.dispatcher.iter_purposes().count());
        self.dispatcher.iter_purposes().for_each(|purpose| counts[purpose.get_index()] += 1.0);
        for (process_index, capacity) in self.dispatcher.list_capacities() {
            let is_local = process_index == own_index;
            let mut tasks = Vec::new();
            while tasks.len() < capacity
                && task_count < task_limit
                && (is_local || self.budget.is_promising())
                && let Some((purpose, request, seconds)) =
                    self.create_request(&mut counts, is_local)
            {
                self.sequence_number = self.sequence_number.wrapping_add(1);
                let (sequence_number, time_limit_seconds) =
                    (self.sequence_number, seconds.max(MIN_TIME_LIMIT_SECONDS));
                let task = encode_value(&Task {
                    structure_hash,
                    sequence_number,
                    time_limit_seconds,
                    request,
                });
                self.dispatcher.add_lease(
                    ContentHash::from_bytes(&task),
                    purpose,
                    process_index,
                    time_limit_seconds,
                    now,
                );
                tasks.push(task);
                task_count += 1;
            }
            if !tasks.is_empty() {
                send_message(&self.job, Recipient::Process(process_index), &Message::Assign(tasks));
            }
        }
    }

    /// Creates a task for the purpose with the fewest tasks per weight. `counts` has those numbers by
    /// [`Purpose::get_index`], or infinity for a purpose without work.
    fn create_request(
        &mut self,
        counts: &mut [f64; 4],
        is_local: bool,
    ) -> Option<(Purpose, Request, f64)> {
        let is_first_pass = self.estimates.result_fraction < 1.0;
        let open_fraction = (self.estimates.open_gap / self.get_gap()).min(1.0);
        let proof_weight = if is_first_pass { 4.0 } else { 0.3 + 4.0 * open_fraction };
        let weights = [4.0, proof_weight, 0.5, 0.5];
        let has_links = !self.bundle.structure.links.is_empty();
        loop {
            let get_load = |&index: &usize| (counts[index] + 0.1) / weights[index];
            let index = (0..counts.len())
                .min_by(|left, right| get_load(left).total_cmp(&get_load(right)))?;
            let request = match index {
                _ if counts[index].is_infinite() => return None,
                1 => self.create_proof_request(),
                _ if !self.is_pricing_useful() => None,
                0 if self.are_blocks_hard() => None,
                0 => self.pricing.create_request(&self.bundle).map(|(block, request, seconds)| {
                    let round_count = self.pricing.state.round_count;
                    (Purpose::Pricing { block, round_count }, Request::Search(request), seconds)
                }),
                _ if !self.budget.is_promising() || (is_first_pass && !has_links) => None,
                2 => (self.improvement.create_search(&self.bundle)).map(
                    |(target, request, seconds)| {
                        (Purpose::Group(target), Request::Search(request), seconds)
                    },
                ),
                _ if !has_links => None,
                // A master over all blocks is too large a message.
                _ => (self.improvement.create_master(
                    &self.bundle,
                    !is_local || !self.sequence_number.is_multiple_of(4),
                ))
                .map(|(target, request, seconds)| {
                    (Purpose::Master(target), Request::Master(request), seconds)
                }),
            };
            counts[index] += if request.is_some() { 1.0 } else { f64::INFINITY };
            if request.is_some() {
                return request;
            }
        }
    }

    fn create_proof_request(&mut self) -> Option<(Purpose, Request, f64)> {
        let target = self.bounding.select_target()?;
        let magnitude = self.get_job_bound().max(self.bounding.best_bound).abs();
        let (request, seconds) =
            self.bounding.evaluation.create_request(&self.bundle, target, magnitude);
        Some((Purpose::Proof(target), Request::Proof(request), seconds))
    }

    fn publish_state(&mut self) {
        let bundle = &self.bundle;
        let list_points = |block: usize| -> Vec<Bytes> {
            bundle.pools[block].list_best_points(&bundle.get_block_centre(block), SAVED_POINT_COUNT)
        };
        let snapshot = Snapshot {
            centre: bundle.centre.clone(),
            points: (0..bundle.pools.len()).map(list_points).collect(),
            pricing: self.pricing.state.clone(),
            bounding: self.bounding.clone(),
            budget: self.budget.clone(),
        };
        let payload = encode_state(&bundle.structure, &snapshot);
        tracing::debug!(
            byte_count = payload.len(),
            bound = self.bounding.best_bound,
            "decomposition state"
        );
        self.job.publish_state(TaskKind::Decompose, self.bounding.best_bound, payload);
        self.has_unpublished_results = false;
    }
}

fn cancel_tasks(
    job: &Job,
    dispatcher: &mut Dispatcher<Purpose>,
    is_obsolete: impl Fn(&Purpose) -> bool,
) {
    for (process_index, ids) in dispatcher.cancel_leases(is_obsolete) {
        send_message(job, Recipient::Process(process_index), &Message::Cancel(ids));
    }
}

pub(crate) fn send_message(job: &Job, recipient: Recipient, message: &Message) {
    job.send_message(TaskKind::Decompose, recipient, encode_value(message));
}
