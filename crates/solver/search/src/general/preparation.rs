//! Gives the relaxation the sums and cuts for a task, and changes both for its first node when that is due.

use shunter_engine::{NodeEngine, SearchContext};
use shunter_relax::{Basis, LpStatus};
use shunter_tree::{Decision, Hint};

use super::{GeneralEngine, NodeHint, node_cuts::CutSchedule, sums::SumSchedule};
use crate::{NodeCuts, domain::Infeasible, pool::ThreadContext};

/// In mean gains of a branch.
const MIN_DEFERRAL_LEAD: f64 = 0.1;

/// Shared by the threads of a formulation.
#[derive(Default)]
pub(super) struct Schedules {
    pub sums: SumSchedule,
    pub cuts: CutSchedule,
}

/// What the preparation of a task has already done for its first node.
#[derive(Default)]
pub(super) struct Advance {
    pub basis: Option<Basis>,
    pub iteration_count: u64,
    /// That of the LP before its new cuts, which the pseudocosts must not count.
    pub objective: Option<f64>,
    /// Whether the node returns to the queue after its LP.
    pub is_deferred: bool,
    /// Whether it has done so before. Its LP then says nothing about the cost of a node.
    pub is_resumed: bool,
}

impl GeneralEngine {
    /// Returns `path` in the columns of the relaxation. Without `may_change`, it adds only what the task needs.
    pub(super) fn prepare_task(
        &mut self,
        context: &mut ThreadContext,
        (path, hint): (&[Decision], Option<&Hint>),
        may_change: bool,
    ) -> Result<Vec<Decision>, Infeasible> {
        self.advance = Advance::default();
        let node_hint = hint.and_then(|hint| hint.downcast_ref::<NodeHint>());
        let cuts = node_hint.filter(|hint| hint.fits_root(&self.root)).and_then(NodeHint::get_cuts);
        self.require_sums(context, path, node_hint, cuts.as_deref())?;
        self.install_cuts(cuts);
        self.advance.is_resumed =
            node_hint.is_some_and(|hint| hint.is_solved && hint.fits_root(&self.root));
        let may_select_sums = may_change && self.shared.settings.branches_on_sums;
        let changes_cuts = may_change && !context.is_in_pass() && self.are_node_cuts_due();
        let is_expensive = may_change && !context.is_in_pass() && self.is_node_expensive();
        let mut selects_sums = may_select_sums && !is_expensive && self.claim_sum_selection();
        self.cut_work = 0.0;
        if !selects_sums && !changes_cuts && !is_expensive {
            return Ok(self.import_path(path));
        }
        let mut status = self.solve_in_advance(context, path, hint);
        self.advance.is_deferred =
            is_expensive && status == Some(LpStatus::Optimal) && self.is_deferral_due();
        if status == Some(LpStatus::Optimal) && !self.advance.is_deferred {
            // Without a queued node, the threads that would share the budget for sums have no use for it.
            selects_sums |= may_select_sums
                && is_expensive
                && (self.claim_sum_selection() || !context.has_queued_work());
            if changes_cuts {
                let start_work = self.relaxation.get_work();
                status = Some(self.run_cut_rounds(context));
                self.cut_work = self.relaxation.get_work() - start_work;
            }
        }
        self.advance.basis = status.map(|_| self.relaxation.lp.get_basis());
        if selects_sums && status == Some(LpStatus::Optimal) {
            self.select_candidates(context, path)?;
        } else {
            self.relaxation.domain.backtrack_to_global_bounds();
        }
        Ok(self.import_path(path))
    }

    /// Returns whether a time slice holds too few nodes to reach a leaf. Each node is then a task of its own.
    pub(super) fn is_node_expensive(&self) -> bool {
        self.shared.settings.expensive_node_work.is_some_and(|limit| {
            self.brancher.get_mean_iteration_count() * self.relaxation.get_iteration_work() > limit
        })
    }

    /// Returns whether the solved first node is so far above the best queued one that the search may end
    /// without its cuts and probes.
    fn is_deferral_due(&self) -> bool {
        let lead =
            self.relaxation.lp.get_objective_value() - self.shared.signals.queued_bound.load();
        !self.advance.is_resumed
            && lead > MIN_DEFERRAL_LEAD * self.shared.pseudocosts.get_mean_gain()
    }

    fn are_node_cuts_due(&self) -> bool {
        match self.shared.settings.node_cuts {
            NodeCuts::Never => false,
            NodeCuts::WhereExpensive => self.schedules.cuts.has_own_cuts(),
            NodeCuts::Always => true,
        }
    }

    /// Loads the task and solves its first node. Returns `None` if propagation prunes it.
    fn solve_in_advance(
        &mut self,
        context: &mut dyn SearchContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Option<LpStatus> {
        self.load_task(&self.import_path(path), hint);
        if self.entry.is_infeasible || self.relaxation.domain.propagate().is_err() {
            return None;
        }
        let first_iteration = self.relaxation.lp.get_iteration_count();
        let status = self.relaxation.solve_lp(context);
        let lp = &self.relaxation.lp;
        self.advance.iteration_count = lp.get_iteration_count() - first_iteration;
        self.advance.objective = (status == LpStatus::Optimal).then(|| lp.get_objective_value());
        self.cache_basis();
        Some(status)
    }

    /// Offers the basis of the first node of a task without one to its relatives.
    pub(super) fn cache_basis(&mut self) {
        if let Some(key) = self.uncached_key.take().filter(|_| self.cuts.is_none()) {
            self.root
                .bases
                .insert_basis(key, (self.sums.layout.clone(), self.relaxation.lp.get_basis()));
        }
    }
}
