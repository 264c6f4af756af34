//! Gives all processes of a job the strongest root, and restarts a tree that was built on a weaker one.
//!
//! Processes with different seeds offer their roots to the combiner of [`TaskKind::Tree`], which merges
//! and publishes them. Each process adopts the result, adds cuts to it, and offers it again.

use std::{
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use shunter_task::{Job, Recipient, TaskKind};

use super::{
    RootModel, portable::PortableRoot, publish_result, race::LOG_TREE_SIZE, schedule_restart,
};
use crate::{
    general,
    pool::{Shared, ThreadContext},
};

/// The processes with a higher index only adopt roots.
const MAX_OFFERING_PROCESS_COUNT: usize = 32;
/// A root replaces another if it closes this fraction of that one's gap, net of the cost of its size.
const MIN_ADOPTION_GAIN: f64 = 0.02;
/// The tree restarts if the root has closed these fractions of the gap of the tree's own root, and of
/// what the tree has closed.
const MIN_RESTART_GAINS: (f64, f64) = (0.1, 0.4);
/// The time in which the other processes adopt a root, besides the time for its LP.
const ADOPTION_DELAY: Duration = Duration::from_millis(400);

#[derive(Default)]
struct ExchangeState {
    /// The latest root of this process that was exported or adopted.
    known_root: Weak<RootModel>,
    /// Waits for the commit of the solution that its threshold assumes.
    unsent_offer: Option<PortableRoot>,
    /// The latest published root, and its version.
    published: Option<PortableRoot>,
    version: u64,
    /// The LP objective of the weakest root that the current tree was searched with.
    tree_objective: Option<f64>,
    restart_at: Option<Instant>,
    has_restarted: bool,
}

#[derive(Default)]
pub(crate) struct RootExchange(Arc<Mutex<ExchangeState>>);

impl RootExchange {
    /// Queues one step, unless one is in progress. `job_bound` is the bound of the whole tree.
    pub fn schedule_step(&self, shared: &Shared, job_bound: f64) {
        let job = shared.job.clone().filter(|job| {
            job.get_assignment().process_count > 1 || job.get_state(TaskKind::Tree).is_some()
        });
        if let Some((job, root)) = job.zip(get_current_root(shared))
            && Arc::strong_count(&self.0) == 1
        {
            let state = self.0.clone();
            let step = move |context: &mut ThreadContext| {
                state.lock().run_step(context, &job, &root, job_bound);
            };
            shared.update_state(|state| state.jobs.push_back(Box::new(step)));
        }
    }
}

fn get_current_root(shared: &Shared) -> Option<Arc<RootModel>> {
    let state = shared.lock_state();
    let formulation = state.formulation.as_ref().filter(|_| !state.frontier.is_provisional())?;
    formulation.root.clone()?.downcast().ok()
}

impl ExchangeState {
    fn run_step(
        &mut self,
        context: &mut ThreadContext,
        job: &Job,
        root: &Arc<RootModel>,
        job_bound: f64,
    ) {
        let (shared, assignment) = (context.shared, job.get_assignment());
        let may_offer = assignment.process_index < MAX_OFFERING_PROCESS_COUNT;
        if !std::mem::replace(&mut self.known_root, Arc::downgrade(root)).ptr_eq(&self.known_root)
            && may_offer
        {
            let offer = PortableRoot::from_model(shared, root);
            let published_objective = self.published.as_ref().map(|root| root.lp_objective);
            self.unsent_offer =
                Some(offer).filter(|offer| Some(offer.lp_objective) > published_objective);
        }
        if let Some(offer) = self.unsent_offer.take_if(|offer| is_justified(job, offer)) {
            job.send_message(TaskKind::Tree, Recipient::Combiner, encode_root(&offer).into());
        }
        let mut has_news = self.read_state(job);
        if assignment.is_combiner[TaskKind::Tree] {
            self.request_restart_if_due(shared, job, job_bound);
            has_news |= self.merge_offers(context, job).is_some();
        }
        let Some(published) = self.published.as_ref().filter(|_| has_news) else { return };
        let (own, started_at) = (PortableRoot::from_model(shared, root), Instant::now());
        if is_stronger(shared, published, &own) {
            let adopted = published.merge_roots(context, &[own]);
            let separated = adopted.as_ref().ok().cloned();
            publish_result(shared, adopted.map(general::create_formulation));
            if let Some(root) = separated {
                self.known_root = Arc::downgrade(&root);
                if may_offer && shared.thread_count > 1 && !root.is_superseded.swap(true, Relaxed) {
                    schedule_restart(shared, root.clone(), root.relaxation.domain.clone());
                }
            }
        }
        self.restart_at = Some(Instant::now() + ADOPTION_DELAY + started_at.elapsed() / 2);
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
        (self.version, self.published) = (state.version, Some(root));
        true
    }

    /// Returns `None` unless it has published a stronger root.
    fn merge_offers(&mut self, context: &mut ThreadContext, job: &Job) -> Option<()> {
        let (shared, messages) = (context.shared, job.take_messages(TaskKind::Tree));
        let offers = messages.iter().filter_map(|message| decode_root(&message.payload));
        let mut roots = Vec::from_iter(offers.filter(|offer| is_justified(job, offer)));
        let weakest = roots.iter().map(|root| root.lp_objective).reduce(f64::min)?;
        if !self.has_restarted {
            self.tree_objective =
                Some(self.tree_objective.map_or(weakest, |known| known.min(weakest)));
        }
        roots.extend(self.published.clone());
        roots.sort_by(|first, second| first.lp_objective.total_cmp(&second.lp_objective));
        let best = roots.pop()?;
        let merged = match best.merge_roots(context, &roots) {
            Ok(merged) => PortableRoot::from_model(shared, &merged),
            Err(end) => {
                publish_result(shared, Err(end));
                best.clone()
            }
        };
        let objectives = [weakest, best.lp_objective, merged.lp_objective];
        let sizes = [best.nonzero_count, merged.nonzero_count];
        tracing::debug!(root_count = roots.len() + 1, ?objectives, ?sizes, "merged roots");
        let root = if compute_net_gain(shared, &merged, &best) >= 0.0 { merged } else { best };
        if !is_justified(job, &root) {
            self.unsent_offer = Some(root);
            return None;
        }
        self.published.as_ref().is_none_or(|published| is_stronger(shared, &root, published)).then(
            || {
                job.publish_state(TaskKind::Tree, root.lp_objective, encode_root(&root).into());
                self.published = Some(root);
            },
        )
    }

    fn request_restart_if_due(&mut self, shared: &Shared, job: &Job, job_bound: f64) {
        let is_due = self.restart_at.take_if(|time| Instant::now() >= *time).is_some();
        let Some((root, start)) =
            self.published.as_ref().zip(self.tree_objective).filter(|_| is_due)
        else {
            return;
        };
        let gain = root.lp_objective - start;
        if gain >= MIN_RESTART_GAINS.0 * estimate_gap(shared, start, gain)
            && gain >= MIN_RESTART_GAINS.1 * (job_bound - start)
        {
            tracing::debug!(start, gain, job_bound, "requesting a restart of the tree");
            (self.tree_objective, self.has_restarted) = (Some(root.lp_objective), true);
            job.request_restart();
        }
    }
}

/// A root is sent and used only under a cutoff that a committed solution justifies.
fn is_justified(job: &Job, root: &PortableRoot) -> bool {
    root.threshold >= job.get_committed_threshold()
}

/// Without an incumbent, a `gain` is taken for a third of the gap.
fn estimate_gap(shared: &Shared, lp_objective: f64, gain: f64) -> f64 {
    let threshold = shared.signals.threshold.load();
    let gap = if threshold < f64::MAX { threshold - lp_objective } else { 3.0 * gain.abs() };
    gap.max(1e-6 * (1.0 + lp_objective.abs()))
}

/// Returns the fraction of the gap of `old` that `new` closes, minus what its slower nodes are worth.
fn compute_net_gain(shared: &Shared, new: &PortableRoot, old: &PortableRoot) -> f64 {
    let gain = new.lp_objective - old.lp_objective;
    let growth = (1 + new.nonzero_count) as f64 / (1 + old.nonzero_count) as f64;
    // A tree that needs a cluster is far larger than the one that a single root assumes.
    gain / estimate_gap(shared, old.lp_objective, gain) - growth.ln() / (2.0 * LOG_TREE_SIZE)
}

fn is_stronger(shared: &Shared, new: &PortableRoot, old: &PortableRoot) -> bool {
    new.lp_objective >= old.lp_objective && compute_net_gain(shared, new, old) >= MIN_ADOPTION_GAIN
}

fn encode_root(root: &PortableRoot) -> Vec<u8> {
    postcard::to_stdvec(root).expect("plain data")
}

fn decode_root(bytes: &[u8]) -> Option<PortableRoot> {
    postcard::from_bytes(bytes).ok()
}
