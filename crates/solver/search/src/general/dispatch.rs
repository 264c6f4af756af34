//! Runs each task on the smallest [`LocalRoot`] that contains it.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::{Request, SearchContext, Submission, explore_task};
use shunter_relax::CertifiedBound;
use shunter_tree::{Branch, Decision, Exploration, Hint, Statistics, Subtree};

use super::{
    CutList, GeneralEngine,
    regions::{Region, RegionTable},
    sums::{SumLayout, SumSet},
};
use crate::{
    NodeCuts, Witness,
    domain::Infeasible,
    formulation::TaskEngine,
    learning::{ConflictLimits, Learner},
    pool::{Shared, ThreadContext},
    relaxation::Relaxation,
    restriction::Restriction,
    root::{Derivation, LocalRoot, RootModel},
};

/// The part of a [`GeneralEngine`] that belongs to one root.
pub(super) struct Workspace {
    pub root: Arc<LocalRoot>,
    pub relaxation: Relaxation,
    pub sums: SumSet,
    pub cuts: Option<Arc<CutList>>,
    pub learner: Learner,
    pub witness: Option<Witness>,
}

impl Workspace {
    /// `is_top` tells whether `root` is that of the formulation.
    pub fn new(shared: &Shared, root: &Arc<LocalRoot>, is_top: bool) -> Self {
        let (mut learner, relaxation) = Learner::new(shared, &root.model, ConflictLimits::TREE);
        learner.is_global = is_top;
        let witness = shared
            .get_witness()
            .filter(|witness| witness.has_fixed_values(&root.model.columns))
            .map(|witness| witness.restrict_columns(&root.model.columns));
        Self {
            root: root.clone(),
            relaxation,
            sums: SumSet::empty(&root.model),
            cuts: None,
            learner,
            witness,
        }
    }

    fn swap_with_engine(&mut self, engine: &mut GeneralEngine) {
        std::mem::swap(&mut self.root, &mut engine.root);
        std::mem::swap(&mut self.relaxation, &mut engine.relaxation);
        std::mem::swap(&mut self.learner, &mut engine.learner);
        std::mem::swap(&mut self.witness, &mut engine.witness);
        std::mem::swap(&mut self.sums, &mut engine.sums);
        std::mem::swap(&mut self.cuts, &mut engine.cuts);
        engine.brancher.history.sums = engine.sums.layout.clone();
        engine.brancher.history.columns = engine.root.model.columns.clone();
    }
}

pub(crate) struct Dispatcher {
    /// Between tasks it holds the workspace of the formulation's root.
    engine: GeneralEngine,
    regions: Arc<RegionTable>,
    /// The region of the latest task that had one.
    local: Option<(Arc<Region>, Workspace)>,
    /// The path of a node whose root is built at the start of the next task.
    due_path: Option<Vec<Decision>>,
}

impl Dispatcher {
    /// Creates the engine of one thread, for the nodes that another engine cannot solve.
    pub fn without_restarts(root: Arc<RootModel>, context: &mut ThreadContext) -> Self {
        let mut dispatcher = Self::new(Arc::new(RegionTable::new(LocalRoot::new(root))), context);
        (dispatcher.engine.may_restart, dispatcher.engine.may_change_relaxation) = (false, false);
        dispatcher
    }

    pub(super) fn new(regions: Arc<RegionTable>, context: &mut ThreadContext) -> Self {
        let engine = GeneralEngine::new(
            Workspace::new(context.shared, &regions.top, true),
            regions.schedules.clone(),
            context,
        );
        Self { engine, regions, local: None, due_path: None }
    }

    /// Calls `run` with the engine at the global bounds of `region`, and `path` in its columns.
    fn run_in_region<R>(
        &mut self,
        context: &mut ThreadContext,
        region: Option<&Arc<Region>>,
        path: &[Decision],
        run: impl FnOnce(&mut GeneralEngine, &mut ThreadContext, &[Decision]) -> R,
    ) -> Result<R, Infeasible> {
        let Some(region) = region else { return Ok(run(&mut self.engine, context, path)) };
        let root = region.root.as_ref().ok_or(Infeasible)?;
        let path = root.columns.restrict_path(path)?;
        // What a workspace has derived in a pass holds only under the cutoff of that pass.
        let is_reusable = !context.is_in_pass();
        if let Some((previous, workspace)) =
            self.local.take_if(|(previous, _)| !Arc::ptr_eq(previous, region))
            && is_reusable
        {
            *previous.idle_workspace.lock() = Some(workspace);
        }
        let (_, workspace) = self.local.get_or_insert_with(|| {
            let idle = region.idle_workspace.lock().take_if(|_| is_reusable);
            (region.clone(), idle.unwrap_or_else(|| Workspace::new(context.shared, root, false)))
        });
        workspace.learner.synchronize_root(&mut workspace.relaxation, context)?;
        let columns = context.columns.replace(root.model.columns.clone());
        workspace.swap_with_engine(&mut self.engine);
        let result = run(&mut self.engine, context, &path);
        workspace.swap_with_engine(&mut self.engine);
        context.columns = columns;
        Ok(result)
    }

    fn build_region(&mut self, context: &mut ThreadContext, path: &[Decision]) {
        let (start_work, columns) = (context.get_work(), context.columns.clone());
        let region = self.regions.find_region(path);
        let derivation =
            self.run_in_region(context, region.as_ref(), path, |engine, context, path| {
                let Ok(path) = engine.prepare_task(context, (path, None), false) else {
                    return Derivation::Closed;
                };
                engine.relaxation.domain.backtrack_to_global_bounds();
                engine.root.derive_root(context, &mut engine.relaxation, &path)
            });
        context.columns = columns;
        let is_rejected = matches!(derivation, Ok(Derivation::Rejected));
        self.regions.record_build(context.get_work() - start_work, is_rejected);
        let root = match derivation {
            Ok(Derivation::Rejected) => return,
            Ok(Derivation::Stronger(root)) => Some(root),
            Ok(Derivation::Closed) | Err(Infeasible) => None,
        };
        self.regions.insert_region(path, root, context.shared);
    }
}

impl TaskEngine for Dispatcher {
    fn explore_task(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Exploration {
        if let Some(path) = self.due_path.take() {
            self.build_region(context, &path);
        }
        if self.engine.tighten_root(context).is_err() {
            if !context.is_in_pass() {
                context.shared.raise_root_bound(CertifiedBound::INFEASIBLE);
            }
            return Subtree::closed(0).into();
        }
        let (region, start_work) = (self.regions.find_region(path), context.get_work());
        let exploration =
            self.run_in_region(context, region.as_ref(), path, |engine, context, path| {
                engine.explore_in_root(context, path, hint)
            });
        // The open nodes would lose their own cuts to a local root.
        if let Some(factor) = context.shared.settings.local_root_work_factor
            && !context.is_in_pass()
            && !self.regions.schedules.cuts.has_own_cuts()
        {
            let depth = self.regions.record_work(
                region.as_deref(),
                path,
                context.get_work() - start_work,
                factor,
            );
            self.due_path = depth.map(|depth| path[..depth].to_vec());
        }
        exploration.unwrap_or_else(|_| Subtree::closed(0).into())
    }
}

impl GeneralEngine {
    /// `path` is in the columns of the current root, and the result in those of the formulation.
    fn explore_in_root(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Exploration {
        let Ok(path) = self.prepare_task(context, (path, hint), self.may_change_relaxation) else {
            return Subtree::closed(0).into();
        };
        let (root, sums) = (self.root.clone(), self.sums.layout.clone());
        let mut root_context = RootContext { context, columns: &root.columns, sums: &sums };
        let mut exploration = explore_task(self, &mut root_context, &path, hint);
        root_context.export_branches(&mut exploration);
        self.schedules.sums.record_task(
            self.relaxation.get_work(),
            &exploration,
            &self.sums,
            self.cuts.is_some(),
        );
        if std::mem::take(&mut self.has_ended_plunge) {
            context.retract_node();
        }
        if !context.is_in_pass() && self.shared.settings.node_cuts != NodeCuts::Never {
            let work = self.relaxation.get_work() - self.cut_work;
            let node_count = context.get_node_count();
            self.schedules.cuts.record_nodes(node_count, work, self.estimate_row_change_work());
            self.root.model.has_node_cuts.store(self.schedules.cuts.has_own_cuts(), Relaxed);
        }
        self.learner.publish_conflicts(context);
        context.shared.kernels.record_search_work(self.relaxation.get_work());
        context.add_work(self.relaxation.take_work());
        exploration
    }
}

/// Converts the shared branches of a local root to the columns of the formulation.
struct RootContext<'a, 'b> {
    context: &'a mut ThreadContext<'b>,
    columns: &'a Restriction,
    sums: &'a SumLayout,
}

impl RootContext<'_, '_> {
    fn export_branches(&self, exploration: &mut Exploration) {
        let export_branch =
            |branch: Branch| Branch { column: self.sums.export_column(branch.column), ..branch };
        exploration.subtree.map_branches(export_branch);
        self.columns.expand_branches(exploration);
    }
}

impl SearchContext for RootContext<'_, '_> {
    fn get_threshold(&self) -> f64 {
        self.context.get_threshold()
    }

    fn poll_request(&mut self) -> Request {
        self.context.poll_request()
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        self.context.submit_solution(values)
    }

    fn solve_leaf_exactly(&mut self, values: &[f64]) -> bool {
        self.context.solve_leaf_exactly(values)
    }

    fn record_statistics(&mut self, statistics: Statistics) {
        self.context.record_statistics(statistics);
    }

    fn share_work(&mut self, mut exploration: Exploration, retained_index: usize) {
        self.export_branches(&mut exploration);
        self.context.share_work(exploration, retained_index);
    }

    fn raise_task_bound(&mut self, bound: f64) {
        self.context.raise_task_bound(bound);
    }
}
