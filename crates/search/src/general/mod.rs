//! The engine for general problems: propagation and the sparse dual simplex at each node.

mod accurate_node;
mod basis_cache;
mod branching;
mod dispatch;
mod hint;
mod history;
mod kernel;
mod lockstep;
mod node;
mod plunge;
mod probing;
mod regions;
mod root_probing;
mod stack;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::{NodeEngine, NodeResult, SearchContext};
use shunter_relax::CertifiedBound;
use shunter_tree::{Decision, Hint, Side};

pub(crate) use self::{
    basis_cache::BasisCache,
    dispatch::Dispatcher,
    hint::NodeHint,
    kernel::KernelSchedule,
    root_probing::{Shard, probe_root},
};
use self::{
    basis_cache::{NodeKey, compute_node_key},
    branching::Brancher,
    dispatch::Workspace,
    hint::BranchingPoint,
    history::History,
    plunge::PlungeLimit,
    regions::RegionTable,
    stack::NodeStack,
};
use crate::{
    Witness,
    domain::Infeasible,
    formulation::{Formulation, TaskEngine},
    learning::Learner,
    pool::{Shared, ThreadContext},
    relaxation::{Fractional, Relaxation},
    root::{LocalRoot, RootModel, schedule_restart},
};

/// Returns the formulation that searches `root` with this engine.
pub(crate) fn create_formulation(root: Arc<RootModel>) -> Formulation {
    let (columns, poll_work) = (root.columns.clone(), 10.0 * root.relaxation.get_iteration_work());
    let regions = Arc::new(RegionTable::new(LocalRoot::new(root.clone())));
    let create_engine = move |context: &mut ThreadContext| -> Box<dyn TaskEngine> {
        Box::new(Dispatcher::new(regions.clone(), context))
    };
    let mut formulation = Formulation::new(columns, poll_work, Box::new(create_engine));
    formulation.is_best_first = true;
    formulation.has_portable_hints = true;
    formulation.root = Some(root);
    formulation
}

/// What is known about the current node before its LP is solved.
#[derive(Clone, Copy)]
struct NodeEntry {
    is_infeasible: bool,
    bound: CertifiedBound,
    origin: Option<(BranchingPoint, Side)>,
}

impl NodeEntry {
    const UNKNOWN: Self =
        Self { is_infeasible: false, bound: CertifiedBound::TRIVIAL, origin: None };
}

struct GeneralEngine {
    root: Arc<LocalRoot>,
    shared: Arc<Shared>,
    relaxation: Relaxation,
    brancher: Brancher,
    learner: Learner,
    stack: NodeStack,
    entry: NodeEntry,
    task_hint: Option<Hint>,
    /// Set until the first node of a task without a basis is solved.
    uncached_key: Option<NodeKey>,
    fractionals: Vec<Fractional>,
    /// The trail below this length holds in every task.
    root_trail_length: usize,
    /// Whether the region of the task is the whole problem.
    is_root_task: bool,
    task_depth: usize,
    plunge: PlungeLimit,
    has_ended_plunge: bool,
    may_restart: bool,
    is_restart_due: bool,
    witness: Option<Witness>,
}

impl GeneralEngine {
    fn new(
        Workspace { root, relaxation, learner, witness }: Workspace,
        context: &mut ThreadContext,
    ) -> Self {
        Self {
            shared: context.shared.clone(),
            brancher: Brancher::new(
                History::new(context.shared.pseudocosts.clone(), root.model.columns.clone()),
                context,
            ),
            learner,
            stack: NodeStack::new(&relaxation),
            entry: NodeEntry::UNKNOWN,
            task_hint: None,
            uncached_key: None,
            fractionals: Vec::new(),
            root_trail_length: 0,
            is_root_task: false,
            task_depth: 0,
            plunge: PlungeLimit::new(&context.shared.settings),
            has_ended_plunge: false,
            may_restart: context.shared.settings.uses_restarts,
            is_restart_due: false,
            witness,
            relaxation,
            root,
        }
    }

    /// Tightens the global bounds, and schedules a restart once they fix many columns.
    fn tighten_root(&mut self, context: &mut ThreadContext) -> Result<(), Infeasible> {
        self.learner.synchronize_root(&mut self.relaxation, context)?;
        let domain = &self.relaxation.domain;
        if domain.get_trail_length() != self.root_trail_length {
            self.root_trail_length = domain.get_trail_length();
            self.is_restart_due = self.may_restart
                && !context.is_in_pass()
                && self.root.model.is_restart_worthwhile(domain);
        }
        if self.is_restart_due && !self.root.model.is_superseded.swap(true, Relaxed) {
            schedule_restart(context.shared, self.root.model.clone(), domain.clone());
        }
        Ok(())
    }

    /// Returns whether a queued node is so much better than the current one that the task ends.
    fn should_end_plunge(&self, threshold: f64) -> bool {
        let queued_bound = self.shared.signals.queued_bound.load();
        self.stack.get_depth() > 0
            && threshold < f64::MAX
            && self.entry.bound.get_value()
                > self.plunge.compute_bound_limit(queued_bound, threshold)
    }

    fn check_witness(&self, result: &NodeResult, threshold: f64) {
        if let Some(witness) =
            self.witness.as_ref().and_then(|witness| witness.filter_by_threshold(threshold))
        {
            witness.check_bound(self.entry.bound.get_value(), "a node LP");
            witness.check_domain(&self.relaxation.domain, "a node");
            assert!(!matches!(result, NodeResult::Closed { .. }), "propagation pruned the witness");
        }
    }

    /// Leaves the current node open, with the hint of its parent.
    fn postpone_node(&mut self) -> NodeResult {
        let hint = match self.stack.get_depth().checked_sub(1) {
            Some(depth) => Some(self.stack.export_hint(
                depth,
                self.entry.origin.map(|(_, side)| side),
                &self.relaxation,
                &self.root,
            ) as Hint),
            None => self.task_hint.clone(),
        };
        NodeResult::postpone_node(self.entry.bound, hint)
    }
}

impl NodeEngine for GeneralEngine {
    fn load_task(&mut self, path: &[Decision], hint: Option<&Hint>) {
        (self.task_hint, self.task_depth) = (hint.cloned(), path.len());
        self.plunge.start_plunge();
        let hint = hint.and_then(|hint| hint.downcast_ref::<NodeHint>());
        let own_hint = hint.filter(|hint| hint.root.as_ptr() == Arc::as_ptr(&self.root));
        let changes = (own_hint.map(|hint| hint.changes.clone()))
            .or_else(|| Some(hint?.convert_changes(&self.root.model.columns)));
        let Relaxation { domain, lp, .. } = &mut self.relaxation;
        self.is_root_task = path.is_empty() && self.learner.is_global;
        // Propagating the path gives reasons to the inherited changes, which shortens conflicts.
        let (ancestors, last) = path.split_at(path.len().saturating_sub(1));
        let mut inherited = changes.iter().flat_map(|changes| changes.iter_changes());
        let is_feasible =
            ancestors.iter().all(|&decision| domain.tighten_bound(decision.into()).is_ok())
                && domain.propagate().is_ok()
                && inherited.all(|change| domain.tighten_bound(change).is_ok())
                && domain.propagate().is_ok();
        self.stack.reset(domain.get_trail_length(), changes.clone());
        let is_feasible = is_feasible
            && last.iter().all(|&decision| domain.tighten_bound(decision.into()).is_ok());
        self.uncached_key = own_hint.is_none().then(|| compute_node_key(path));
        let cached = self.uncached_key.as_ref().and_then(|key| self.root.bases.find_basis(key));
        match own_hint.map(|hint| &hint.basis).or(cached.as_ref()) {
            Some(basis) => lp.set_basis(basis),
            None => lp.restore_state(&self.root.model.lp_state),
        }
        let origin = own_hint.and_then(|hint| hint.point).zip(path.last().map(|last| last.side));
        self.entry = NodeEntry { is_infeasible: !is_feasible, origin, ..NodeEntry::UNKNOWN };
    }

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        if self.should_end_plunge(context.get_threshold()) {
            self.has_ended_plunge = true;
            return self.postpone_node();
        }
        let holds_witness = (self.witness.as_ref()).is_some_and(|witness| {
            !self.entry.is_infeasible && witness.is_inside(&self.relaxation.domain)
        });
        let result = self.process_node(context).unwrap_or(NodeResult::PRUNED);
        self.learner.collect_conflicts(&mut self.relaxation.domain);
        if holds_witness {
            self.check_witness(&result, context.get_threshold());
        }
        if let Some((point, side)) = self.entry.origin {
            let is_pruned = matches!(result, NodeResult::Closed { .. });
            self.brancher.history.record_outcome(point.fractional.column, side, is_pruned);
        }
        result
    }

    fn enter_child(&mut self, parent_depth: usize, decision: Decision, _is_last_child: bool) {
        self.stack.return_to_frame(parent_depth, &mut self.relaxation);
        let frame = self.stack.get_frame(parent_depth);
        if let Some(state) = &frame.child_starts[decision.side as usize] {
            self.relaxation.lp.restore_state(state);
        }
        self.entry = NodeEntry {
            is_infeasible: self.relaxation.domain.tighten_bound(decision.into()).is_err(),

            bound: frame.child_bounds[decision.side as usize],
            origin: frame.point.map(|point| (point, decision.side)),
        };
    }

    fn export_hint(&mut self, parent_depth: usize, decision: Decision) -> Option<Hint> {
        Some(self.stack.export_hint(
            parent_depth,
            Some(decision.side),
            &self.relaxation,
            &self.root,
        ))
    }
}
