//! Branching on sums of integer columns (`journal/sum-branching.md`).
//!
//! Between two tasks, a thread can replace the sum columns of its relaxation. It always has those on the
//! path of its task. Within a share of the work, it also adds the most promising ones for that node, and
//! strong branching then treats them like any other column.

mod layout;
mod selection;
mod table;
#[cfg(test)]
mod tests;

use parking_lot::Mutex;
use shunter_engine::{NodeEngine, SearchContext};
use shunter_relax::{Basis, LpStatus};
use shunter_tree::{Branch, Decision, Exploration, Hint, SubtreeNode};

pub(super) use self::table::SumSet;
pub(crate) use self::{layout::SumLayout, table::SumTable};
use super::{GeneralEngine, NodeHint, branching::MAX_DUAL_DEGENERACY};
use crate::{
    domain::Infeasible, pool::ThreadContext, relaxation::INTEGRALITY_TOLERANCE,
    sum_columns::SumCatalog,
};

/// The work for changing the sums per unit of search work, and the candidates of a selection. Each goes
/// from the first value to the second with the share of the branches that are on sums.
const WORK_SHARES: (f64, f64) = (0.005, 0.15);
const CANDIDATE_COUNTS: (f64, f64) = (8.0, 64.0);
/// The estimated microseconds per entry, column and row for a relaxation with other sums.
const REBUILD_WORK: (f64, f64) = (0.03, 0.2);
/// A selection drops the sums that were not used during this multiple of that work.
const RETENTION_FACTOR: f64 = 100.0;

/// Decides for all threads of a formulation when sums are selected.
pub(super) struct SumSchedule(Mutex<ScheduleState>);

#[derive(Clone, Copy)]
struct ScheduleState {
    search_work: f64,
    credit: f64,
    /// The recent fraction of the branches that were on sums.
    branch_share: f64,
}

impl Default for SumSchedule {
    fn default() -> Self {
        Self(Mutex::new(ScheduleState { search_work: 0.0, credit: 0.0, branch_share: 0.8 }))
    }
}

impl ScheduleState {
    fn interpolate_limits(&self, (low, high): (f64, f64)) -> f64 {
        low + self.branch_share * (high - low)
    }
}

impl SumSchedule {
    /// Accounts for a task that cost `work` and has the result `exploration` on the sums `set`.
    pub fn record_task(&self, work: f64, exploration: &Exploration, set: &SumSet) {
        let state = &mut *self.0.lock();
        state.search_work += work;
        state.credit += work * state.interpolate_limits(WORK_SHARES);
        for node in exploration.subtree.nodes() {
            if let SubtreeNode::Branch(branch) = node {
                state.branch_share += 0.02 * (f64::from(branch.is_on_sum()) - state.branch_share);
                set.record_use(branch.column, state.search_work);
            }
        }
    }
}

impl GeneralEngine {
    /// Gives the relaxation the sums that the task needs, and new candidates if a selection is due and
    /// `may_select`. Returns `path` in the columns of the relaxation.
    pub(super) fn prepare_sums(
        &mut self,
        context: &mut ThreadContext,
        (path, hint): (&[Decision], Option<&Hint>),
        may_select: bool,
    ) -> Result<Vec<Decision>, Infeasible> {
        let (start_work, state) = (self.relaxation.get_work(), *self.sum_schedule.0.lock());
        let node_hint = hint.and_then(|hint| hint.downcast_ref::<NodeHint>());
        let own_hint = node_hint.filter(|hint| hint.belongs_to(&self.root));
        let required_ids = list_required_ids(path, own_hint.map(|hint| (&*hint.sums, &hint.basis)));
        if !self.sums.contains_all(&required_ids) {
            // The open nodes of another root need its other sums next.
            let is_first = own_hint.is_none() && self.root.sums.get_latest().is_none();
            let inherited_ids =
                node_hint.filter(|_| is_first).map_or(&[][..], |hint| &hint.sums.ids);
            self.replace_sums(context, [&required_ids, inherited_ids], None)?;
        }
        required_ids.iter().for_each(|&id| self.sums.record_use(id, state.search_work));
        let advance =
            if may_select && state.credit >= 0.0 { self.estimate_rebuild_work() } else { 0.0 };
        if advance > 0.0 {
            self.sum_schedule.0.lock().credit -= advance;
            self.select_candidates(context, (path, hint), state)?;
        }
        self.sum_schedule.0.lock().credit -=
            (self.relaxation.get_work() - start_work - advance).max(0.0);
        Ok(self.import_path(path))
    }

    fn import_path(&self, path: &[Decision]) -> Vec<Decision> {
        let import_decision = |&Decision { branch, side }: &Decision| {
            let column = self
                .sums
                .layout
                .import_column(branch.column)
                .expect("a sum of the path is required");
            Decision { branch: Branch { column, ..branch }, side }
        };
        path.iter().map(import_decision).collect()
    }

    fn estimate_rebuild_work(&self) -> f64 {
        let problem = self.relaxation.lp.get_problem();
        100.0
            + REBUILD_WORK.0 * problem.nonzero_count() as f64
            + REBUILD_WORK.1 * (problem.column_count() + problem.row_count()) as f64
    }

    /// Solves the first node of the task, and replaces the unused sums with the best ones for it.
    fn select_candidates(
        &mut self,
        context: &mut ThreadContext,
        (path, hint): (&[Decision], Option<&Hint>),
        state: ScheduleState,
    ) -> Result<(), Infeasible> {
        self.load_task(&self.import_path(path), hint);
        let (start_work, first_iteration) =
            (self.relaxation.get_work(), self.relaxation.lp.get_iteration_count());
        let is_solved = !self.entry.is_infeasible
            && self.relaxation.domain.propagate().is_ok()
            && self.relaxation.solve_lp(context) == LpStatus::Optimal;
        // The node itself saves that solve.
        self.sum_schedule.0.lock().credit += self.relaxation.get_work() - start_work;
        self.advance_iteration_count = self.relaxation.lp.get_iteration_count() - first_iteration;
        let mut ids = Vec::new();
        if is_solved && self.relaxation.lp.get_dual_degeneracy() <= MAX_DUAL_DEGENERACY {
            self.relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut self.fractionals);
            let step = self
                .brancher
                .history
                .choose_objective_step(&self.relaxation, context.get_threshold());
            ids = selection::select_sums(
                SumCatalog::new(self.shared.prepared.get_problem()),
                &self.root.model.columns,
                (&mut self.relaxation, &self.fractionals),
                step,
                state.interpolate_limits(CANDIDATE_COUNTS) as usize,
            );
        }
        self.relaxation.domain.backtrack_to_global_bounds();
        if is_solved {
            let (layout, basis) = (self.sums.layout.clone(), self.relaxation.lp.get_basis());
            let required_ids = list_required_ids(path, Some((&layout, &basis)));
            let min_work = state.search_work - RETENTION_FACTOR * self.estimate_rebuild_work();
            if !ids.is_empty() || !layout.ids.is_empty() {
                self.replace_sums(context, [&required_ids, &ids], Some(min_work))?;
            }
            self.solved_basis = Some(layout.convert_basis(&basis, &self.sums.layout.ids));
            if self.shared.settings.logs_progress {
                let (sum_count, candidate_count) = (self.sums.layout.ids.len(), ids.len());
                tracing::trace!(
                    depth = path.len(),
                    sum_count,
                    candidate_count,
                    state.branch_share,
                    "selected sums"
                );
            }
        }
        Ok(())
    }

    /// Changes to the set of the required and the optional `ids`. Without `min_work`, it drops no sum for its age.
    fn replace_sums(
        &mut self,
        context: &mut ThreadContext,
        ids: [&[u32]; 2],
        min_work: Option<f64>,
    ) -> Result<(), Infeasible> {
        let (model, mut work) = (&self.root.model, self.estimate_rebuild_work());
        let (set, template) = match self.root.sums.get_latest() {
            Some(latest) if min_work.is_none() && latest.0.contains_all(ids[0]) => {
                work /= 3.0;
                latest
            }
            latest => {
                let catalog = SumCatalog::new(self.shared.prepared.get_problem());
                let previous = latest.as_ref().map_or(&self.sums, |latest| &latest.0);
                let set = previous.derive_set(
                    (catalog, model),
                    ids,
                    min_work.unwrap_or(f64::NEG_INFINITY),
                );
                let template = std::sync::Arc::new(set.build_relaxation(model));
                self.root.sums.publish_set(set.clone(), template.clone());
                (set, template)
            }
        };
        work += self.relaxation.get_work();
        self.relaxation = self.learner.replace_relaxation(context, &template);
        self.relaxation.add_work(work);
        (self.brancher.history.sums, self.sums) = (set.layout.clone(), set);
        self.learner.synchronize_root(&mut self.relaxation, context)
    }
}

/// Returns the sums of `path`, and those that its basis needs.
fn list_required_ids(path: &[Decision], start: Option<(&SumLayout, &Basis)>) -> Vec<u32> {
    let branches = path.iter().map(|decision| decision.branch).filter(|branch| branch.is_on_sum());
    let mut ids = Vec::from_iter(branches.map(|branch| branch.column));
    ids.extend(start.into_iter().flat_map(|(layout, basis)| layout.iter_nonbasic_ids(basis)));
    ids.sort_unstable();
    ids.dedup();
    ids
}
