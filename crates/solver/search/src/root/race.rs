//! Decides whether the root's cuts are worth their cost.
//!
//! The cut loop is sequential. In a pool with several threads the others meanwhile search a
//! provisional tree. While the cuts pay, that tree starts again on the stronger LP after ever more
//! rounds. Once they do not, the tree is kept and no time was lost.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_relax::Simplex;
use shunter_tree::LeafId;

use super::RootModel;
use crate::{domain::Domain, general, heuristics, pool::Shared};

/// With fewer threads, the heuristics need the ones that the cut loop leaves.
pub(super) const MIN_THREAD_COUNT: usize = 3;
/// The assumed logarithm of the tree size. Cuts that close a fraction `g` of the gap then shrink
/// the tree by `exp(g * LOG_TREE_SIZE)`.
pub(super) const LOG_TREE_SIZE: f64 = 5.0;
/// An early incumbent overstates the gap, so the estimate is its geometric mean with this fraction of the objective.
const PLAUSIBLE_RELATIVE_GAP: f64 = 0.02;
/// An incumbent with a larger gap relative to the bound, such as one that pays penalties, does not estimate the optimum.
const MAX_INFORMATIVE_RELATIVE_GAP: f64 = 10.0;
/// A tree that has closed this fraction of the gap that the cuts leave is not given up.
const DECISIVE_GAP_FRACTION: f64 = 0.5;
/// A tree starts again if it is behind cuts that close this fraction of its gap.
const OVERTAKING_GAP_FRACTION: f64 = 0.2;
/// A provisional tree may be discarded, so heuristics get this multiple of their share.
const HEURISTIC_SHARE_FACTOR: f64 = 2.0;
const FIRST_STAGE_ROUND_COUNT: usize = 3;
/// The tree starts again only for this logarithm of the speedup. For less, it goes on with the new LP.
const RESTART_LOG_SPEEDUP: f64 = 0.7;
/// Beyond this multiple of the model's rows, the cuts also multiply the pivots of a node.
const FREE_ROW_FACTOR: f64 = 2.0;
/// Below this, later rounds are unlikely to repay the size of the LP.
const MIN_LOG_SPEEDUP: f64 = -0.7;
/// With this fraction of the integer columns fixed, the loop and the tree go on in a smaller problem.
const EARLY_RESTART_FIXED_FRACTION: f64 = 0.4;

pub(super) struct CutRace<'a> {
    shared: &'a Shared,
    /// What the search goes on from if the later cuts lose.
    pub root: Arc<RootModel>,
    /// The root leaf of the job, if a provisional tree runs below it.
    tree_leaf: Option<LeafId>,
    round_count: usize,
    next_stage_round_count: usize,
    is_restart_due: bool,
}

impl<'a> CutRace<'a> {
    /// `root` is the relaxation before the cuts. A tree starts only if the pool holds the root leaf
    /// of the job and has no formulation yet, because other bounds are not comparable.
    pub fn start(shared: &'a Shared, root: &Arc<RootModel>) -> Self {
        let is_allowed = shared.thread_count >= MIN_THREAD_COUNT && shared.settings.races_cuts;
        let tree_leaf = shared.update_state(|state| {
            let holds_root = state.frontier.iter_queued_nodes().any(|node| node.depth == 0);
            if !is_allowed || !holds_root || state.formulation.is_some() || state.is_stopped {
                return None;
            }
            state.heuristics.base_share *= HEURISTIC_SHARE_FACTOR;
            state.frontier.iter_held_leaves().next()
        });
        let next_stage_round_count = FIRST_STAGE_ROUND_COUNT;
        let race = Self {
            shared,
            root: root.clone(),
            tree_leaf,
            round_count: 0,
            next_stage_round_count,
            is_restart_due: false,
        };
        race.restart_tree();
        race
    }

    /// Returns whether the cut loop goes on after a round that ended with `lp`.
    pub fn finish_round(
        &mut self,
        lp: &mut Simplex,
        domain: &Domain,
        create_root: impl FnOnce(&mut Simplex) -> RootModel,
    ) -> bool {
        self.round_count += 1;
        self.is_restart_due = self.tree_leaf.is_some()
            && self.root.get_fixed_fraction(domain) > EARLY_RESTART_FIXED_FRACTION;
        let are_cuts_too_dense =
            self.tree_leaf.is_some() && self.estimate_log_speedup(lp) < MIN_LOG_SPEEDUP;
        if self.is_restart_due || are_cuts_too_dense || self.is_tree_ahead(lp) {
            return false;
        }
        if self.shared.thread_count >= MIN_THREAD_COUNT
            && self.round_count >= self.next_stage_round_count
            && self.is_restart_worthwhile(lp)
        {
            self.next_stage_round_count = 2 * self.round_count;
            self.root = Arc::new(create_root(lp));
            heuristics::register_lp_heuristics(self.shared, &self.root);
            self.restart_tree();
        }
        true
    }

    /// Returns whether the search should go on from `lp` rather than from [`Self::root`].
    pub fn are_cuts_worthwhile(&self, lp: &Simplex) -> bool {
        self.estimate_log_speedup(lp) >= 0.0 && (self.is_restart_due || !self.is_tree_ahead(lp))
    }

    /// Returns whether a new tree on `lp` is expected to overtake the provisional one.
    pub fn is_restart_worthwhile(&self, lp: &Simplex) -> bool {
        self.is_restart_due || self.estimate_log_speedup(lp) > RESTART_LOG_SPEEDUP
    }

    /// Returns whether the cuts of `lp` have gained far more than the tree, whose branches then mean little.
    pub fn is_tree_overtaken(&self, lp: &Simplex) -> bool {
        let (gain, gap) = self.measure_progress(lp);
        let state = self.shared.lock_state();
        gain > OVERTAKING_GAP_FRACTION * gap
            && state.frontier.get_lowest_bound()
                <= state.cutoff_rule.round_bound(state.root_bound.get_value())
    }

    /// Ends the race. Returns whether a tree was kept, whose formulation is then published.
    pub fn finish(&self, keeps_tree: bool) -> bool {
        self.tree_leaf.is_some()
            && self.shared.update_state(|state| {
                state.heuristics.base_share /= HEURISTIC_SHARE_FACTOR;
                // Stopping the pool has already kept the tree.
                if keeps_tree || state.is_stopped {
                    state.frontier.keep_provisional_subtrees();
                } else {
                    state.frontier.discard_provisional_subtrees();
                    state.formulation = None;
                }
                keeps_tree
            })
    }

    fn restart_tree(&self) {
        if self.tree_leaf.is_none() {
            return;
        }
        self.root.is_superseded.store(true, Relaxed);
        let formulation = Arc::new(general::create_formulation(self.root.clone()));
        self.shared.update_state(|state| {
            if !state.is_stopped {
                state.frontier.discard_provisional_subtrees();
                state.frontier.begin_provisional_search();
                state.formulation = Some(formulation);
            }
        });
    }

    /// Returns by how much `lp` raises the bound of [`Self::root`], and the gap of that root.
    fn measure_progress(&self, lp: &Simplex) -> (f64, f64) {
        let start = self.root.relaxation.lp.get_objective_value();
        let gain = lp.get_objective_value() - start;
        let plausible_gap = (PLAUSIBLE_RELATIVE_GAP * start.abs()).max(2.0 * gain);
        // Without an incumbent, the threshold is `f64::MAX`.
        let gap = self.shared.signals.threshold.load() - start;
        if gap > MAX_INFORMATIVE_RELATIVE_GAP * start.abs().max(lp.get_objective_value().abs()) {
            (gain, plausible_gap)
        } else {
            (gain, (plausible_gap * gap).sqrt().min(gap))
        }
    }

    fn estimate_log_speedup(&self, lp: &Simplex) -> f64 {
        let (gain, gap) = self.measure_progress(lp);
        let row_limit = FREE_ROW_FACTOR * (1 + self.root.relaxation.problem.row_count()) as f64;
        let [old_size, new_size] = [&self.root.relaxation.lp, lp].map(|lp| {
            let problem = lp.get_problem();
            (1 + problem.nonzero_count()) as f64 * row_limit.max(problem.row_count() as f64)
        });
        LOG_TREE_SIZE * gain / gap.max(1e-9) - (new_size / old_size).ln()
    }

    fn is_tree_ahead(&self, lp: &Simplex) -> bool {
        let start = self.root.relaxation.lp.get_objective_value();
        let (gain, gap) =
            (lp.get_objective_value() - start, self.shared.signals.threshold.load() - start);
        let state = self.shared.lock_state();
        // Another process may have won the root leaf.
        if !state.frontier.iter_held_leaves().any(|leaf| Some(leaf) == self.tree_leaf) {
            return false;
        }
        let tree_bound = state.frontier.get_lowest_bound();
        // The cut loop raises the bounds of the tree too.
        if tree_bound <= state.cutoff_rule.round_bound(state.root_bound.get_value()) {
            return false;
        }
        let tree_gain = tree_bound - state.cutoff_rule.round_bound(start);
        // The first nodes gain quickly with or without cuts, so only a large lead counts.
        tree_gain - gain > DECISIVE_GAP_FRACTION * (gap - gain).max(0.0)
    }
}
