//! The combiner's tasks: which one a process gets next, and where its result goes.

use std::{collections::BTreeMap, time::Duration};

use enum_map::{Enum, EnumMap};
use shunter_clock::Instant;
use shunter_task::{Job, Recipient, TaskContext};

use super::{Combiner, MIN_PROMISING_BLOCK_COUNT, cutting::CutState, is_large};
use crate::{
    dispatcher::{Dispatcher, Slot},
    evaluation::ProofTarget,
    improvement::{GroupTarget, MasterTarget},
    protocol::{
        ContentHash, Message, Report, Request, Response, Task, TaskResult, encode_value,
        send_message,
    },
    shares::Shares,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_TIME_LIMIT_SECONDS: f64 = 0.05;
/// Relative to the weight of pricing.
const PASS_WEIGHT: f64 = 10.0;
const SOLUTION_WEIGHT: f64 = 0.125;
const GAP_SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Searches of adjacent blocks never run out, but other kinds of tasks use further threads better.
const MAX_GROUP_SHARE: f64 = 0.15;

pub(super) enum Purpose {
    Cuts { block: usize },
    Pricing { block: usize, round_count: usize },
    Proof(ProofTarget),
    Group(GroupTarget),
    Master(MasterTarget),
}

#[derive(Clone, Copy, Debug, PartialEq, Enum)]
enum Kind {
    Cuts,
    Pricing,
    Proof,
    Group,
    Master,
}

impl Purpose {
    fn get_kind(&self) -> Kind {
        match self {
            Self::Cuts { .. } => Kind::Cuts,
            Self::Pricing { .. } => Kind::Pricing,
            Self::Proof(_) => Kind::Proof,
            Self::Group(_) => Kind::Group,
            Self::Master(_) => Kind::Master,
        }
    }
}

impl Combiner {
    pub fn handle_report(&mut self, process_index: usize, report: &Report) {
        if report.structure_hash == self.bundle.structure.structure_hash {
            self.dispatcher.handle_report(process_index, report, Instant::now());
        }
    }

    pub fn handle_result(&mut self, context: &dyn TaskContext, result: TaskResult) {
        let TaskResult { task_id, seconds, is_preempted, response } = result;
        let Some((purpose, is_expired)) = self.dispatcher.take_lease(task_id) else { return };
        tracing::trace!(kind = ?purpose.get_kind(), seconds, is_preempted, is_expired, "result");
        self.budget.record_task(seconds);
        self.has_unpublished_results = true;
        match (purpose, response) {
            (Purpose::Cuts { block }, Response::Cuts(result)) => {
                if let CutState::Separating(pass) = &mut self.cut_state {
                    pass.handle_result(block, result);
                }
            }
            (Purpose::Pricing { block, round_count }, Response::Search(result)) => {
                self.pricing.handle_result(&mut self.bundle, block, result);
                if !is_expired {
                    self.pricing.finish_task(round_count);
                }
            }
            (Purpose::Proof(target), Response::Proof(result)) => {
                for bytes in &result.points {
                    self.bundle.add_encoded_point(target.block, bytes);
                }
                let (is_audited, evaluation) =
                    (self.job.is_audited(), &mut self.bounding.evaluation);
                let had_result = evaluation.proofs[target.block].has_result;
                if !is_expired {
                    evaluation.release_target(&target);
                }
                evaluation.handle_result(&target, result, seconds, is_preempted, is_audited);
                if evaluation.proofs[target.block].has_result && !had_result {
                    self.bounding.first_pass_seconds += seconds;
                    self.record_expected_gain(context, target.block);
                }
            }
            (Purpose::Group(target), Response::Search(result)) => {
                self.improvement.handle_search_result(&mut self.bundle, target, result, seconds);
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
        let gain = share * (value - self.get_job_bound()).min(self.get_gap()) - proof.get_gap();
        if gain > 0.0 && self.budget.is_promising() {
            context.record_gain(gain);
        }
    }

    /// The tree of a small problem can end the job, which linked blocks rarely do.
    pub(super) fn is_tree_preferred(&self) -> bool {
        self.job.get_assignment().has_tree
            && !self.bundle.centre.is_empty()
            && !is_large(&self.bundle.structure.problem)
    }

    fn choose_shares(&self) -> Shares {
        let (is_pass_running, are_blocks_hard) =
            (self.estimates.result_fraction < 1.0, self.are_blocks_hard());
        let is_limited = self.budget.get_task_limit(self.get_thread_count()) < usize::MAX;
        let has_many_blocks = self.bundle.pools.len() as f64 >= MIN_PROMISING_BLOCK_COUNT;
        if !self.budget.is_promising() || self.is_waiting_for_root {
            Shares::default()
        } else if self.is_tree_preferred() {
            Shares::BESIDE_TREE
        } else if is_limited {
            Shares::STAGNATION
        } else if self.bundle.centre.is_empty() && has_many_blocks && !are_blocks_hard {
            Shares::INDEPENDENT_BLOCKS
        } else if has_many_blocks && !are_blocks_hard && !self.improvement.is_stagnant() {
            Shares::EASY_BLOCKS
        } else if is_pass_running || self.are_cuts_pending() {
            Shares::HARD_PASS
        } else {
            Shares::HARD_BLOCKS
        }
    }

    fn broadcast_message(&self, message: &Message) {
        for recipient in [Recipient::Others, Recipient::Combiner] {
            send_message(&self.job, recipient, message);
        }
    }

    pub(super) fn poll_processes(&mut self, now: Instant) {
        let shares = self.choose_shares();
        let has_changed = self.shares.replace(shares) != Some(shares);
        let structure_hash =
            self.budget.is_promising().then_some(self.bundle.structure.structure_hash);
        if has_changed || (structure_hash.is_some() && now >= self.next_poll_at) {
            self.next_poll_at = now + POLL_INTERVAL;
            self.broadcast_message(&Message::Poll { structure_hash, shares });
        }
        if has_changed && structure_hash.is_none() {
            self.broadcast_message(&Message::GapBlocks(Vec::new()));
        } else if now >= self.next_gap_sample_at
            && self.has_raised_bound
            && self.budget.is_promising()
            && self.estimates.result_fraction == 1.0
            && let Some(blocks) =
                self.improvement.sample_gap_blocks(&self.bundle, &self.bounding.evaluation.proofs)
        {
            self.next_gap_sample_at = now + GAP_SAMPLE_INTERVAL;
            self.broadcast_message(&Message::GapBlocks(blocks));
        }
    }

    pub(super) fn assign_tasks(&mut self, now: Instant) {
        let (own_index, structure_hash) =
            (self.job.get_assignment().process_index, self.bundle.structure.structure_hash);
        let mut task_limit = self.budget.get_task_limit(self.get_thread_count());
        if self.is_tree_preferred() {
            task_limit = task_limit.min(self.get_thread_count().div_ceil(3));
        }
        let (mut counts, mut slots) = (EnumMap::default(), self.dispatcher.list_slots());
        self.dispatcher.iter_purposes().for_each(|purpose| counts[purpose.get_kind()] += 1.0);
        let is_solving_lp =
            self.is_cut_pass_complete() || matches!(self.cut_state, CutState::Solving);
        slots.retain(|slot| {
            if slot.process_index == own_index {
                !is_solving_lp
            } else {
                self.budget.is_promising()
            }
        });
        slots.truncate(task_limit.saturating_sub(self.dispatcher.iter_purposes().count()));
        let mut tasks = BTreeMap::<_, Vec<_>>::new();
        for Slot { process_index, .. } in slots {
            let Some((purpose, request, seconds)) =
                self.select_request(&mut counts, process_index == own_index)
            else {
                break;
            };
            self.sequence_number = self.sequence_number.wrapping_add(1);
            let (sequence_number, time_limit_seconds) =
                (self.sequence_number, seconds.max(MIN_TIME_LIMIT_SECONDS));
            let task = encode_value(&Task {
                structure_hash,
                sequence_number,
                time_limit_seconds,
                request,
            });
            let task_id = ContentHash::from_bytes(&task);
            self.dispatcher.add_lease(task_id, purpose, process_index, time_limit_seconds, now);
            tasks.entry(process_index).or_default().push(task);
        }
        for (process_index, tasks) in tasks {
            send_message(&self.job, Recipient::Process(process_index), &Message::Assign(tasks));
        }
    }

    /// Creates a task of the kind with the fewest tasks per weight. A kind without work gets an infinite
    /// entry in `counts`.
    fn select_request(
        &mut self,
        counts: &mut EnumMap<Kind, f64>,
        is_local: bool,
    ) -> Option<(Purpose, Request, f64)> {
        // Pricing cannot converge until each block has a point, and only a proof task keeps the tree
        // that finds a hard first point or refutes the block.
        let proof_weight =
            if self.estimates.result_fraction == 1.0 && self.bundle.has_point_for_each_block() {
                (self.estimates.open_gap / self.get_gap()).clamp(0.1, 0.3)
            } else {
                PASS_WEIGHT
            };
        let is_stagnant = self.improvement.is_stagnant();
        let dual_gap = 0.5 * self.estimates.open_gap + self.forecast_multiplier_gain();
        let is_primal_gap_dominant = !is_stagnant && dual_gap < 0.6 * self.get_gap();
        let compute_load = |(kind, count): (Kind, &f64)| {
            let weight = match kind {
                Kind::Cuts => PASS_WEIGHT,
                Kind::Pricing => 1.0,
                Kind::Proof => proof_weight,
                Kind::Group if is_primal_gap_dominant => 1.5,
                Kind::Master if is_primal_gap_dominant => 0.5,
                Kind::Group | Kind::Master => SOLUTION_WEIGHT,
            };
            (kind, (count + 0.1) / weight)
        };
        loop {
            let loads = counts.iter().map(compute_load).filter(|(_, load)| load.is_finite());
            let (kind, _) = loads.min_by(|left, right| left.1.total_cmp(&right.1))?;
            let is_capped = kind == Kind::Group
                && !is_primal_gap_dominant
                && counts[kind] >= MAX_GROUP_SHARE * self.get_thread_count() as f64;
            if !is_capped && let Some(request) = self.create_request(kind, is_local) {
                counts[kind] += 1.0;
                return Some(request);
            }
            counts[kind] = f64::INFINITY;
        }
    }

    /// Also returns the time limit in seconds.
    fn create_request(&mut self, kind: Kind, is_local: bool) -> Option<(Purpose, Request, f64)> {
        match kind {
            Kind::Cuts => {
                let CutState::Separating(pass) = &mut self.cut_state else { return None };
                let (request, seconds) = pass.create_request(&self.bundle)?;
                Some((Purpose::Cuts { block: request.block }, Request::Cuts(request), seconds))
            }
            Kind::Proof if self.are_cuts_pending() => None,
            Kind::Proof => self.create_proof_request(),
            _ if self.bundle.centre.is_empty() => None,
            Kind::Pricing if !self.is_pricing_useful() => None,
            Kind::Pricing => {
                let (block, request, seconds) = self.pricing.create_request(&self.bundle)?;
                let round_count = self.pricing.state.round_count;
                Some((Purpose::Pricing { block, round_count }, Request::Search(request), seconds))
            }
            _ if !self.budget.is_promising()
                || !(self.has_raised_bound || self.is_pricing_useful()) =>
            {
                None
            }
            Kind::Group => {
                let (target, request, seconds) = self
                    .improvement
                    .create_search(&self.bundle, &self.bounding.evaluation.proofs)?;
                Some((Purpose::Group(target), Request::Search(request), seconds))
            }
            Kind::Master => {
                // A master over all blocks is too large a message.
                let is_partial = !is_local || !self.sequence_number.is_multiple_of(4);
                let (target, request, seconds) = self.improvement.create_master(
                    &self.bundle,
                    &self.bounding.evaluation.proofs,
                    is_partial,
                )?;
                Some((Purpose::Master(target), Request::Master(request), seconds))
            }
        }
    }

    fn create_proof_request(&mut self) -> Option<(Purpose, Request, f64)> {
        let block = self.bounding.select_block(&self.estimates)?;
        let magnitude = self.get_job_bound().max(self.bounding.best_bound.get_value()).abs();
        let thread_count =
            self.get_thread_count().div_ceil(if self.bundle.centre.is_empty() { 1 } else { 3 });
        let (target, request, seconds) =
            self.bounding.evaluation.create_request(&self.bundle, block, magnitude, thread_count);
        Some((Purpose::Proof(target), Request::Proof(request), seconds))
    }
}

pub(super) fn cancel_tasks(
    job: &Job,
    dispatcher: &mut Dispatcher<Purpose>,
    is_obsolete: impl Fn(&Purpose) -> bool,
) {
    for (process_index, ids) in dispatcher.cancel_leases(is_obsolete) {
        send_message(job, Recipient::Process(process_index), &Message::Cancel(ids));
    }
}
