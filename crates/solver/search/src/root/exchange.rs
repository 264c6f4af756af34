//! Strengthens the root beside the tree, gives it to all processes, and restarts a tree that was built
//! on a much weaker one.
//!
//! Threads with different seeds add cuts to the root, others probe shards of its columns, and all offer
//! the results to the combiner of [`TaskKind::Tree`].
//! It merges and publishes them, which starts the next generation.

use std::{
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use shunter_clock::Instant;
use shunter_engine::SearchContext;
use shunter_task::{Job, Recipient, TaskKind};

use super::{
    RootEnd, RootModel,
    large::get_first_order_root,
    portable::{PortableRoot, merge_roots, probe_shard, separate_root},
    publish_result,
    race::LOG_TREE_SIZE,
    restart_policy::{Progress, RestartPolicy},
};
use crate::{
    general::{self, Shard},
    heuristics,
    pool::{Shared, ThreadContext},
    sources::get_search_age,
};

/// One thread in this many runs a cut loop in each generation, up to [`MAX_SEPARATOR_COUNT`].
const THREADS_PER_SEPARATOR: usize = 4;
const MAX_SEPARATOR_COUNT: usize = 32;
/// The fractions of the gap, net of the cost of its size, that a root has to close in order to start a
/// generation, and to replace the root of the tree.
const MIN_GENERATION_GAIN: f64 = 0.005;
const MIN_ADOPTION_GAIN: f64 = 0.03;
/// Nodes with their own cuts find much of what a generation would. The next one then follows at once only
/// after this gain, and the pauses are longer by this factor.
const MIN_GAIN_WITH_NODE_CUTS: f64 = 0.05;
const NODE_CUT_PAUSE_FACTOR: u32 = 2;
/// No round of cuts starts after a loop has run for this fraction of the age of the search.
const SEPARATION_AGE_FRACTION: f64 = 0.3;
const MIN_SEPARATION_DURATION: Duration = Duration::from_secs(1);
/// The time in which the other processes adopt a root.
const ADOPTION_DELAY: Duration = Duration::from_millis(400);
/// For this long, a single process with a small tree keeps its threads for that tree.
const SHORT_SEARCH_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
struct ExchangeState {
    /// The root of this process's tree at the latest step.
    tree_root: Weak<RootModel>,
    /// That root with the published cuts.
    strongest_root: Option<Arc<RootModel>>,
    /// They wait for the commit of the solution that their threshold assumes. Each running cut loop
    /// holds a reference.
    unsent_offers: Arc<Mutex<Vec<PortableRoot>>>,
    /// The strongest result of this process's cut loops that has the columns of its start. A merge begins
    /// there, and so does not repeat its pivots.
    own_offer: Arc<Mutex<Option<Arc<RootModel>>>>,
    is_separation_due: bool,
    /// Whether the nodes of this or an earlier root have had cuts of their own.
    has_node_cuts: bool,
    /// The LP objective of the root on which the latest cut loops began.
    separated_objective: Option<f64>,
    /// When the latest cut loops were queued.
    separated_at: Option<Instant>,
    /// When they are repeated with other seeds, and how often they were since the last new root.
    retry_at: Option<Instant>,
    retry_count: u32,
    /// The combiner's offers since the last new root.
    offers: Vec<PortableRoot>,
    /// The latest published root, and its version.
    published: Option<PortableRoot>,
    version: u64,
    restart_policy: Option<RestartPolicy>,
    /// When the tree last changed to a published root.
    adopted_at: Option<Instant>,
    /// The round count of the first-order root whose cuts were last offered.
    first_order_round_count: usize,
}

#[derive(Default)]
pub(crate) struct RootExchange(Arc<Mutex<ExchangeState>>);

impl RootExchange {
    /// Queues one step, unless one is in progress. `job_bound` is the bound of the whole tree.
    pub fn schedule_step(&self, shared: &Shared, job_bound: f64) {
        let job = (shared.job.clone())
            .filter(|job| job.get_assignment().cluster_thread_count >= THREADS_PER_SEPARATOR);
        if let Some((job, root)) = job.zip(get_current_root(shared))
            && (job.get_assignment().process_count > 1 || is_search_long(shared))
            && Arc::strong_count(&self.0) == 1
        {
            let state = self.0.clone();
            let step = move |context: &mut ThreadContext| {
                if let Err(end) = state.lock().run_step(context, &job, &root, job_bound) {
                    publish_result(context.shared, Err(end));
                }
            };
            shared.update_state(|state| state.jobs.push_back(Box::new(step)));
        }
    }
}

/// Returns whether this process has no tree yet, and would get one sooner from the published cuts.
pub(super) fn is_behind_published_root(shared: &Shared) -> bool {
    let has_state = shared.job.as_ref().is_some_and(|job| {
        job.get_assignment().cluster_thread_count >= THREADS_PER_SEPARATOR
            && job.get_state(TaskKind::Tree).is_some()
    });
    has_state && !shared.lock_state().is_root_solved()
}

pub(super) fn is_search_long(shared: &Shared) -> bool {
    super::restart::is_tree_large(shared) || get_search_age(shared) > SHORT_SEARCH_DURATION
}

pub(super) fn get_current_root(shared: &Shared) -> Option<Arc<RootModel>> {
    let state = shared.lock_state();
    let formulation = state.formulation.as_ref().filter(|_| !state.frontier.is_provisional())?;
    formulation.root.clone()?.downcast().ok()
}

impl ExchangeState {
    fn run_step(
        &mut self,
        context: &mut ThreadContext,
        job: &Job,
        tree_root: &Arc<RootModel>,
        job_bound: f64,
    ) -> Result<(), RootEnd> {
        let (shared, assignment) = (context.shared, job.get_assignment());
        let mut has_news = self.read_state(job);
        if !std::mem::replace(&mut self.tree_root, Arc::downgrade(tree_root))
            .ptr_eq(&self.tree_root)
        {
            (self.strongest_root, has_news) = (None, true);
            if assignment.process_index < MAX_SEPARATOR_COUNT {
                self.unsent_offers.lock().push(PortableRoot::from_model(shared, tree_root));
            }
        }
        send_offers(job, &self.unsent_offers);
        self.has_node_cuts |= tree_root.has_node_cuts.load(Relaxed);
        let mut root = self.strongest_root.get_or_insert_with(|| tree_root.clone()).clone();
        if has_news && self.published.is_some() {
            root = merge_roots(context, &root, self.published.as_slice())?;
        }
        if assignment.is_combiner[TaskKind::Tree] {
            self.request_restart_if_due(shared, job, tree_root, job_bound);
            self.offer_first_order_cuts(shared, job, &root);
            if let Some(merged) = self.merge_offers(context, job, &root)? {
                (root, has_news) = (merged, true);
            }
        }
        if has_news && self.published.is_some() {
            self.strongest_root = Some(root.clone());
            self.is_separation_due |= self.is_gain_promising(shared, &root);
            let [new, old] = [&root, tree_root].map(|root| PortableRoot::from_model(shared, root));
            if compute_net_gain(shared, &new, &old) >= MIN_ADOPTION_GAIN {
                heuristics::register_lp_heuristics(shared, &root);
                publish_result(shared, Ok(general::create_formulation(root.clone())));
                self.tree_root = Arc::downgrade(&root);
                self.adopted_at = Some(Instant::now());
            }
        }
        if self.poll_separation(Instant::now()) {
            self.separated_objective = Some(root.relaxation.lp.get_objective_value());
            self.schedule_separation(shared, job, &root);
        }
        Ok(())
    }

    /// Returns whether the new `root` calls for the next cut loops at once.
    fn is_gain_promising(&self, shared: &Shared, root: &RootModel) -> bool {
        self.separated_objective.filter(|_| self.has_node_cuts).is_none_or(|start| {
            let gain = root.relaxation.lp.get_objective_value() - start;
            gain >= MIN_GAIN_WITH_NODE_CUTS
                * estimate_gap(shared.signals.threshold.load(), start, gain)
        })
    }

    /// Offers the cuts of the first-order root if it is ahead of `root`, each time that its rounds double.
    fn offer_first_order_cuts(&mut self, shared: &Shared, job: &Job, root: &RootModel) {
        let start = root.relaxation.lp.get_objective_value();
        if let Some(other) = get_first_order_root(job)
            && other.round_count >= 2 * self.first_order_round_count
            && other.bound - start
                > MIN_ADOPTION_GAIN * estimate_gap(shared.signals.threshold.load(), start, 0.0)
        {
            self.first_order_round_count = other.round_count;
            let offer =
                PortableRoot::from_cuts(shared, &other.problem, other.bound, other.objective_limit);
            self.unsent_offers.lock().push(offer);
        }
    }

    /// Returns whether cut loops are due. After each fruitless generation, the pause triples.
    fn poll_separation(&mut self, now: Instant) -> bool {
        if Arc::strong_count(&self.unsent_offers) > 1 {
            return false;
        }
        if let Some(separated_at) = self.separated_at.take() {
            let factor = if self.has_node_cuts { NODE_CUT_PAUSE_FACTOR } else { 1 };
            self.retry_at =
                Some(now + (now - separated_at) * factor * 3_u32.saturating_pow(self.retry_count));
        }
        if std::mem::take(&mut self.is_separation_due) {
            self.retry_count = 0;
        } else if self.retry_at.is_some_and(|time| now >= time) {
            self.retry_count += 1;
        } else {
            return false;
        }
        self.separated_at = Some(now);
        true
    }

    fn schedule_separation(&self, shared: &Shared, job: &Job, root: &Arc<RootModel>) {
        let assignment = job.get_assignment();
        let stride =
            THREADS_PER_SEPARATOR.max(assignment.cluster_thread_count / MAX_SEPARATOR_COUNT);
        let age = get_search_age(shared);
        let deadline =
            Instant::now() + MIN_SEPARATION_DURATION.max(age.mul_f64(SEPARATION_AGE_FRACTION));
        let thread_indices = (assignment.first_thread_index..).take(shared.thread_count);
        // A retry has the same root, so its probes would only repeat their results.
        let is_probing_due = assignment.process_count > 1 && self.retry_count == 0;
        for index in thread_indices.filter(|index| index % stride <= usize::from(is_probing_due)) {
            let (root, offers) = (root.clone(), self.unsent_offers.clone());
            let own_offer = self.own_offer.clone();
            let count = (assignment.cluster_thread_count - 1).div_ceil(stride);
            let strengthen_root = move |context: &mut ThreadContext| {
                let result = match index % stride {
                    0 => separate_root(context, &root, deadline).map(|model| {
                        let offer = PortableRoot::from_model(context.shared, &model);
                        let own_offer = &mut *own_offer.lock();
                        if is_better_start(&model, own_offer.as_ref().unwrap_or(&root)) {
                            *own_offer = Some(model.into());
                        }
                        offer
                    }),
                    _ => probe_shard(context, &root, Shard { index: index / stride, count }),
                };
                match result {
                    Ok(offer) => offers.lock().push(offer),
                    Err(end) => publish_result(context.shared, Err(end)),
                }
                context.shared.job.iter().for_each(|job| send_offers(job, &offers));
            };
            shared.update_state(|state| state.jobs.push_back(Box::new(strengthen_root)));
        }
    }

    /// Returns whether another process has published a new root.
    fn read_state(&mut self, job: &Job) -> bool {
        let Some(state) =
            job.get_state(TaskKind::Tree).filter(|state| state.version > self.version)
        else {
            return false;
        };
        let Some(root) = decode_root(&state.payload).filter(|root| is_justified(job, root)) else {
            return false;
        };
        // Another combiner has judged the tree meanwhile, and may have restarted it.
        self.restart_policy = None;
        (self.version, self.published) = (state.version, Some(root));
        true
    }

    /// Returns `None` unless it has published a stronger root.
    fn merge_offers(
        &mut self,
        context: &mut ThreadContext,
        job: &Job,
        root: &RootModel,
    ) -> Result<Option<Arc<RootModel>>, RootEnd> {
        let (shared, messages) = (context.shared, job.take_messages(TaskKind::Tree));
        let offers = messages.iter().filter_map(|message| decode_root(&message.payload));
        let offers = Vec::from_iter(offers.filter(|offer| is_justified(job, offer)));
        let Some(strongest) = offers.iter().map(|offer| offer.lp_objective).reduce(f64::max) else {
            return Ok(None);
        };
        // The race for the first tree is won by the strongest of the roots that end first.
        if self.published.is_none() {
            self.restart_policy.get_or_insert_with(|| {
                RestartPolicy::new(strongest, context.get_threshold(), Instant::now())
            });
        }
        self.offers.splice(..self.offers.len().saturating_sub(MAX_SEPARATOR_COUNT), offers);
        let own_offer = self.own_offer.lock().take().filter(|own| is_better_start(own, root));
        if own_offer.is_some() {
            // The fixings of `root` may be newer than that loop.
            self.offers.push(PortableRoot::from_model(shared, root));
        }
        let model = merge_roots(context, own_offer.as_deref().unwrap_or(root), &self.offers)?;
        let merged = PortableRoot::from_model(shared, &model);
        let gain =
            self.published.as_ref().map(|published| compute_net_gain(shared, &merged, published));
        tracing::debug!(
            offer_count = self.offers.len(),
            merged.lp_objective,
            merged.size,
            gain,
            "merged roots"
        );
        if gain.is_some_and(|gain| gain < MIN_GENERATION_GAIN) {
            return Ok(None);
        } else if !is_justified(job, &merged) {
            self.unsent_offers.lock().push(merged);
            return Ok(None);
        }
        job.publish_state(TaskKind::Tree, merged.lp_objective, encode_root(&merged).into());
        self.adopted_at.get_or_insert_with(Instant::now);
        self.published = Some(merged);
        self.offers.clear();
        Ok(Some(model))
    }

    fn request_restart_if_due(
        &mut self,
        shared: &Shared,
        job: &Job,
        tree_root: &RootModel,
        job_bound: f64,
    ) {
        let Some(published) = &self.published else { return };
        let root_objective =
            published.lp_objective.min(tree_root.relaxation.lp.get_objective_value());
        let progress = Progress {
            root_objective,
            root_size: published.size,
            job_bound,
            threshold: shared.signals.threshold.load(),
        };
        // An inherited tree may have been built on the published root, which is stronger than the first
        // roots of the new processes.
        let policy = self.restart_policy.get_or_insert_with(|| {
            RestartPolicy::new(published.lp_objective, progress.threshold, Instant::now())
                .with_inherited_age(Duration::from_secs_f32(job.get_assignment().tree_age_seconds))
        });
        if self.adopted_at.is_none_or(|time| time.elapsed() >= ADOPTION_DELAY)
            && policy.poll_restart(progress, Instant::now())
        {
            job.request_restart();
        }
    }
}

fn is_better_start(model: &RootModel, other: &RootModel) -> bool {
    let [objective, other_objective] =
        [model, other].map(|root| root.relaxation.lp.get_objective_value());
    Arc::ptr_eq(&model.columns, &other.columns) && objective > other_objective
}

fn send_offers(job: &Job, offers: &Mutex<Vec<PortableRoot>>) {
    for offer in offers.lock().extract_if(.., |offer| is_justified(job, offer)) {
        job.send_message(TaskKind::Tree, Recipient::Combiner, encode_root(&offer).into());
    }
}

/// A root is sent and used only under a cutoff that a committed solution justifies.
pub(super) fn is_justified(job: &Job, root: &PortableRoot) -> bool {
    root.threshold >= job.get_committed_threshold()
}

/// Without an incumbent, a `gain` is taken for a third of the gap.
pub(super) fn estimate_gap(threshold: f64, lp_objective: f64, gain: f64) -> f64 {
    let gap = if threshold < f64::MAX { threshold - lp_objective } else { 3.0 * gain.abs() };
    gap.max(1e-6 * (1.0 + lp_objective.abs()))
}

/// Returns the fraction of the gap of `old` that `new` closes, minus what its slower nodes are worth.
fn compute_net_gain(shared: &Shared, new: &PortableRoot, old: &PortableRoot) -> f64 {
    let gain = new.lp_objective - old.lp_objective;
    if gain < 0.0 {
        return gain;
    }
    let growth = (1 + new.size) as f64 / (1 + old.size) as f64;
    // A tree that has lasted this long is larger than the one that the first root assumes.
    gain / estimate_gap(shared.signals.threshold.load(), old.lp_objective, gain)
        - growth.ln() / (1.4 * LOG_TREE_SIZE)
}

pub(super) fn encode_root(root: &PortableRoot) -> Vec<u8> {
    postcard::to_stdvec(root).expect("plain data")
}

pub(super) fn decode_root(bytes: &[u8]) -> Option<PortableRoot> {
    postcard::from_bytes(bytes).ok()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use shunter_task::{JobEvent, PublishedState};

    use super::*;
    use crate::root::testing::{create_pool, generate_rail};

    #[test]
    fn root_is_neither_sent_nor_adopted_while_its_solution_is_lost() {
        let (sender, events) = mpsc::channel();
        let job = Job::new(1, true, move |event| _ = sender.send(event));
        let shared = create_pool(&generate_rail(1), 0, |_| Default::default(), None);
        let root = PortableRoot::from_cuts(&shared, shared.prepared.get_problem(), 0.0, 100.0);
        let payload = encode_root(&root).into();
        job.set_state(TaskKind::Tree, PublishedState { version: 1, bound: 0.0, payload });
        let (offers, mut state) = (Mutex::new(vec![root]), ExchangeState::default());
        for (committed_threshold, expected) in [(f64::MAX, false), (101.0, false), (100.0, true)] {
            job.lower_committed_threshold(committed_threshold);
            send_offers(&job, &offers);
            let is_sent = job.has_messages(TaskKind::Tree)
                || events.try_iter().any(|event| matches!(event, JobEvent::SendMessage { .. }));
            assert_eq!([is_sent, state.read_state(&job)], [expected; 2], "{committed_threshold}");
        }
    }
}
