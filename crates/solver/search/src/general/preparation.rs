//! Gives the relaxation the sums and cuts for a task, and changes both for its first node when that is due.

use shunter_engine::{NodeEngine, SearchContext};
use shunter_relax::{Basis, LpStatus};
use shunter_tree::{Decision, Hint};

use super::{GeneralEngine, NodeHint, node_cuts::CutSchedule, sums::SumSchedule};
use crate::{NodeCuts, domain::Infeasible, pool::ThreadContext};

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
        let cuts =
            node_hint.filter(|hint| hint.fits_root(&self.root)).and_then(|hint| hint.cuts.clone());
        self.require_sums(context, path, node_hint, cuts.as_deref())?;
        self.install_cuts(cuts);
        let selects_sums =
            may_change && self.shared.settings.branches_on_sums && self.claim_sum_selection();
        let changes_cuts = may_change && !context.is_in_pass() && self.are_node_cuts_due();
        self.cut_work = 0.0;
        if !selects_sums && !changes_cuts {
            return Ok(self.import_path(path));
        }
        let mut status = self.solve_in_advance(context, path, hint);
        if changes_cuts && status == Some(LpStatus::Optimal) {
            let start_work = self.relaxation.get_work();
            status = Some(self.run_cut_rounds(context));
            self.cut_work = self.relaxation.get_work() - start_work;
        }
        self.advance.basis = status.map(|_| self.relaxation.lp.get_basis());
        if selects_sums && status == Some(LpStatus::Optimal) {
            self.select_candidates(context, path)?;
        } else {
            self.relaxation.domain.backtrack_to_global_bounds();
        }
        Ok(self.import_path(path))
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
