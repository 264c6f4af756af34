//! Branching on sums of integer columns (`journal/decisions/sum-branching.md`).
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
use shunter_engine::SearchContext;
use shunter_relax::Basis;
use shunter_tree::{Branch, Decision, Exploration, SubtreeNode};

pub(super) use self::table::SumSet;
pub(crate) use self::{layout::SumLayout, table::SumTable};
use super::{CutList, GeneralEngine, NodeHint, branching::MAX_DUAL_DEGENERACY};
use crate::{
    domain::Infeasible, pool::ThreadContext, relaxation::INTEGRALITY_TOLERANCE,
    sum_columns::SumCatalog,
};

/// The work for changing the sums per unit of search work, and the candidates of a selection. Each goes
/// from the first value to the second with the share of the branches that are on sums.
const WORK_SHARES: (f64, f64) = (0.005, 0.15);
const CANDIDATE_COUNTS: (f64, f64) = (8.0, 64.0);
/// Nodes that change their cuts anyway get this multiple of that work.
const OWN_CUTS_WORK_FACTOR: f64 = 3.0;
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
    pub fn record_task(
        &self,
        work: f64,
        exploration: &Exploration,
        set: &SumSet,
        has_own_cuts: bool,
    ) {
        let state = &mut *self.0.lock();
        state.search_work += work;
        state.credit += work
            * if has_own_cuts { OWN_CUTS_WORK_FACTOR } else { 1.0 }
            * state.interpolate_limits(WORK_SHARES);
        for node in exploration.subtree.nodes() {
            if let SubtreeNode::Branch(branch) = node {
                state.branch_share += 0.02 * (f64::from(branch.is_on_sum()) - state.branch_share);
                set.record_use(branch.column, state.search_work);
            }
        }
    }
}

impl GeneralEngine {
    /// Gives the relaxation the sums of `path`, of the basis in `hint`, and of `cuts`.
    pub(super) fn require_sums(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&NodeHint>,
        cuts: Option<&CutList>,
    ) -> Result<(), Infeasible> {
        let own_hint = hint.filter(|hint| hint.fits_root(&self.root));
        let required_ids =
            list_required_ids(path, own_hint.map(|hint| (&*hint.sums, &hint.basis)), cuts);
        if !self.sums.contains_all(&required_ids) {
            // The open nodes of another root need its other sums next.
            let is_first = self.root.sums.get_latest().is_none();
            let inherited_ids = hint.filter(|_| is_first).map_or(&[][..], |hint| &hint.sums.ids);
            let start_work = self.relaxation.get_work();
            self.replace_sums(context, [&required_ids, inherited_ids], None, cuts.is_none())?;
            self.schedules.sums.0.lock().credit -= self.relaxation.get_work() - start_work;
        }
        let search_work = self.schedules.sums.0.lock().search_work;
        required_ids.iter().for_each(|&id| self.sums.record_use(id, search_work));
        Ok(())
    }

    /// Returns whether a selection is due, and then charges its estimated work, so that no other thread starts one.
    pub(super) fn claim_sum_selection(&self) -> bool {
        let state = &mut *self.schedules.sums.0.lock();
        let is_due = state.credit >= 0.0;
        state.credit -= if is_due { self.estimate_rebuild_work() } else { 0.0 };
        is_due
    }

    pub(super) fn import_path(&self, path: &[Decision]) -> Vec<Decision> {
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

    /// Replaces the unused sums with the best ones for the solved first node of the task at `path`, and
    /// returns to the global bounds.
    pub(super) fn select_candidates(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
    ) -> Result<(), Infeasible> {
        let state = *self.schedules.sums.0.lock();
        let paid_work = self.relaxation.get_work() + self.estimate_rebuild_work();
        let mut ids = Vec::new();
        if self.relaxation.lp.get_dual_degeneracy() <= MAX_DUAL_DEGENERACY {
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
        let (layout, basis, cuts) =
            (self.sums.layout.clone(), self.relaxation.lp.get_basis(), self.cuts.clone());
        let required_ids = list_required_ids(path, Some((&layout, &basis)), cuts.as_deref());
        let min_work = state.search_work - RETENTION_FACTOR * self.estimate_rebuild_work();
        if !ids.is_empty() || !layout.ids.is_empty() {
            self.replace_sums(context, [&required_ids, &ids], Some(min_work), cuts.is_none())?;
            self.install_cuts(cuts);
        }
        self.advance.basis = Some(layout.convert_basis(&basis, &self.sums.layout.ids));
        self.schedules.sums.0.lock().credit -= (self.relaxation.get_work() - paid_work).max(0.0);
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
        Ok(())
    }

    /// Changes to the set of the required and the optional `ids`. Without `min_work`, it drops no sum for its age.
    /// The caller then installs its cuts, and says with `needs_root_cuts` whether they are those of the root.
    fn replace_sums(
        &mut self,
        context: &mut ThreadContext,
        ids: [&[u32]; 2],
        min_work: Option<f64>,
        needs_root_cuts: bool,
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
                let template = std::sync::Arc::new(set.build_relaxation(model, needs_root_cuts));
                self.root.sums.publish_set(set.clone(), template.clone());
                (set, template)
            }
        };
        work += self.relaxation.get_work();
        self.relaxation = self.learner.replace_relaxation(context, &template);
        self.relaxation.add_work(work);
        let [row_count, root_row_count] = [&self.relaxation, &self.root.model.relaxation]
            .map(|relaxation| relaxation.lp.get_problem().row_count());
        let has_root_cuts = row_count == root_row_count + set.layout.ids.len();
        self.set_cuts((!has_root_cuts).then(Default::default));
        (self.brancher.history.sums, self.sums) = (set.layout.clone(), set);
        self.learner.synchronize_root(&mut self.relaxation, context)
    }
}

/// Returns the sums of `path`, and those that its basis and its cuts need.
fn list_required_ids(
    path: &[Decision],
    start: Option<(&SumLayout, &Basis)>,
    cuts: Option<&CutList>,
) -> Vec<u32> {
    let branches = path.iter().map(|decision| decision.branch).filter(|branch| branch.is_on_sum());
    let mut ids = Vec::from_iter(branches.map(|branch| branch.column));
    ids.extend(start.into_iter().flat_map(|(layout, basis)| layout.iter_nonbasic_ids(basis)));
    ids.extend(cuts.into_iter().flat_map(CutList::iter_sum_ids));
    ids.sort_unstable();
    ids.dedup();
    ids
}
