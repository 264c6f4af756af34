//! Gives the relaxation the sums and cuts for a task, and changes both for its first node when that is due.

use shunter_engine::{NodeEngine, SearchContext};
use shunter_relax::{Basis, CertifiedBound, Limits, LpStatus};
use shunter_tree::{Decision, Hint};

use super::{GeneralEngine, NodeHint, node_cuts::CutSchedule, sums::SumSchedule};
use crate::{NodeCuts, domain::Infeasible, pool::ThreadContext};

/// A node is deferred this far above the best queued bound, in mean gains of a branch: after its LP, and
/// within it.
const MIN_DEFERRAL_LEAD: f64 = 0.1;
const MIN_INTERRUPTION_LEAD: f64 = 0.5;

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
    /// Set if the node returns to the queue with its basis.
    pub deferral: Option<Deferral>,
    /// Whether it has done so after its LP. That LP then says nothing about the cost of a node.
    pub is_resumed: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Deferral {
    Solved,
    /// The LP has passed this bound, and is unfinished.
    Interrupted(CertifiedBound),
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
        let [solved_limit, objective_limit] =
            [MIN_DEFERRAL_LEAD, MIN_INTERRUPTION_LEAD].map(|lead| {
                let gain = self.shared.pseudocosts.get_mean_gain();
                match is_expensive && !self.advance.is_resumed && gain > 0.0 {
                    true => self.shared.signals.queued_bound.load() + lead * gain,
                    false => f64::INFINITY,
                }
            });
        let mut status = self.solve_in_advance(context, (path, hint), objective_limit);
        self.advance.iteration_count += node_hint.map_or(0, |hint| hint.iteration_count);
        self.advance.deferral = match status {
            Some(LpStatus::ObjectiveLimit) if objective_limit < context.get_threshold() => {
                Some(Deferral::Interrupted(self.relaxation.lp.certify(objective_limit).bound))
            }
            Some(LpStatus::Optimal) if self.relaxation.lp.get_objective_value() > solved_limit => {
                Some(Deferral::Solved)
            }
            _ => None,
        };
        if status == Some(LpStatus::Optimal) && self.advance.deferral.is_none() {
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

    fn are_node_cuts_due(&self) -> bool {
        match self.shared.settings.node_cuts {
            NodeCuts::Never => false,
            NodeCuts::WhereExpensive => self.schedules.cuts.has_own_cuts(),
            NodeCuts::Always => true,
        }
    }

    /// Loads the task and solves its first node up to `objective_limit`. Returns `None` if propagation prunes it.
    fn solve_in_advance(
        &mut self,
        context: &mut dyn SearchContext,
        (path, hint): (&[Decision], Option<&Hint>),
        objective_limit: f64,
    ) -> Option<LpStatus> {
        self.load_task(&self.import_path(path), hint);
        if self.entry.is_infeasible || self.relaxation.domain.propagate().is_err() {
            return None;
        }
        let first_iteration = self.relaxation.lp.get_iteration_count();
        let objective_limit = objective_limit.min(context.get_threshold().next_up());
        let status = self
            .relaxation
            .solve_with_limits(context, Limits { objective_limit, ..Limits::default() });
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
