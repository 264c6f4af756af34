//! Decides whether the root's cuts are worth their cost.
//!
//! The cut loop is sequential. In a pool with several threads the others meanwhile search a
//! provisional tree without the cuts, and whichever raises the bound more is kept.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use super::RootModel;
use crate::{general, pool::Shared};

/// With fewer threads, the heuristics need the ones that the cut loop leaves.
pub(super) const MIN_THREAD_COUNT: usize = 3;
/// The cuts lose when the tree has raised the bound by this multiple of their gain.
const TREE_GAIN_FACTOR: f64 = 1.0;
/// The assumed logarithm of the tree size. Cuts that close a fraction `g` of the gap then shrink
/// the tree by `exp(g * LOG_TREE_SIZE)`.
const LOG_TREE_SIZE: f64 = 5.0;
/// An early incumbent overstates the gap, so it is capped at this fraction of the objective.
const PLAUSIBLE_RELATIVE_GAP: f64 = 0.02;
/// A provisional tree may be discarded, so heuristics get this multiple of their share.
const HEURISTIC_SHARE_FACTOR: f64 = 4.0;

pub(super) struct CutRace<'a> {
    shared: &'a Shared,
    root: Arc<RootModel>,
    has_tree: bool,
}

impl<'a> CutRace<'a> {
    /// `root` is the relaxation before the cuts. A tree starts only if the pool holds the root leaf
    /// of the job and has no formulation yet, because other bounds are not comparable.
    pub fn start(shared: &'a Shared, root: &Arc<RootModel>) -> Self {
        let has_tree = shared.thread_count >= MIN_THREAD_COUNT
            && shared.settings.races_cuts
            && shared.update_state(|state| {
                let holds_root = state.frontier.iter_queued_nodes().any(|node| node.depth == 0);
                let can_start = holds_root && state.formulation.is_none() && !state.is_stopped;
                if can_start {
                    root.is_superseded.store(true, Relaxed);
                    state.frontier.begin_provisional_search();
                    state.formulation = Some(Arc::new(general::create_formulation(root.clone())));
                    state.heuristics.base_share *= HEURISTIC_SHARE_FACTOR;
                }
                can_start
            });
        Self { shared, root: root.clone(), has_tree }
    }

    /// Returns whether the tree has outrun cuts that give the LP objective `objective`.
    pub fn is_tree_ahead(&self, objective: f64) -> bool {
        let start = self.root.relaxation.lp.get_objective_value();
        self.has_tree && {
            let state = self.shared.lock_state();
            let tree_gain =
                state.frontier.get_lowest_bound() - state.cutoff_rule.round_bound(start);
            tree_gain > TREE_GAIN_FACTOR * (objective - start) + 1e-6 * (1.0 + start.abs())
        }
    }

    /// Returns whether the search should go on from `with_cuts`.
    pub fn are_cuts_worthwhile(&self, with_cuts: &RootModel) -> bool {
        let (before, after) = (&self.root.relaxation.lp, &with_cuts.relaxation.lp);
        let gain = after.get_objective_value() - before.get_objective_value();
        let threshold = self.shared.signals.threshold.load();
        let plausible_gap =
            (PLAUSIBLE_RELATIVE_GAP * before.get_objective_value().abs()).max(2.0 * gain);
        let gap = plausible_gap.min(threshold - before.get_objective_value());
        let [old_size, new_size] =
            [before, after].map(|lp| 1.0 + lp.get_problem().nonzero_count() as f64);
        let is_too_dense = (new_size / old_size).ln() * gap > LOG_TREE_SIZE * gain;
        if self.shared.settings.sub_mip_depth == 0 {
            tracing::debug!(
                gain,
                gap,
                old_size,
                new_size,
                tree = self.shared.lock_state().frontier.get_lowest_bound(),
                "cuts"
            );
        }
        !is_too_dense && !self.is_tree_ahead(after.get_objective_value())
    }

    /// Ends the race. Returns whether a tree was kept, whose formulation is then published.
    pub fn finish(self, keeps_tree: bool) -> bool {
        if self.has_tree {
            self.shared.update_state(|state| {
                state.heuristics.base_share /= HEURISTIC_SHARE_FACTOR;
                // Stopping the pool has already kept the tree.
                if keeps_tree || !state.frontier.is_provisional() {
                    state.frontier.keep_provisional_subtrees();
                    self.root.is_superseded.store(false, Relaxed);
                } else {
                    state.frontier.discard_provisional_subtrees();
                    state.formulation = None;
                }
            });
        }
        self.has_tree && keeps_tree
    }
}
