//! The engine for general problems: propagation and the sparse dual simplex at each node.

mod accurate_node;
mod basis_cache;
mod branching;
mod calibration;
mod dispatch;
mod hint;
mod history;
mod kernel;
mod lockstep;
mod mobility;
mod node;
mod node_cuts;
mod plunge;
mod preparation;
mod probing;
mod regions;
mod root_probing;
mod stack;
mod strong_branching;
mod sums;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::{NodeEngine, NodeResult, SearchContext};
use shunter_relax::{Basis, CertifiedBound};
use shunter_tree::{Decision, Hint, Side};

pub(crate) use self::{
    basis_cache::BasisCache,
    calibration::Calibration,
    dispatch::Dispatcher,
    hint::NodeHint,
    kernel::KernelSchedule,
    node_cuts::{CutMemory, RootCuts},
    root_probing::{Shard, probe_root},
    sums::{SumLayout, SumTable},
};
use self::{
    basis_cache::{NodeKey, compute_node_key},
    branching::Brancher,
    dispatch::Workspace,
    hint::{BranchingPoint, ChangeChain},
    history::History,
    node_cuts::CutList,
    plunge::PlungeLimit,
    preparation::{Advance, Schedules},
    regions::RegionTable,
    stack::NodeStack,
    sums::SumSet,
};
use crate::{
    Witness,
    domain::{BoundChange, Infeasible},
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
    /// The columns that `relaxation` adds to `root`.
    sums: SumSet,
    /// The last rows of its LP. `None` stands for the cuts of `root`.
    cuts: Option<Arc<CutList>>,
    /// What the rounds of cuts of the current task have cost.
    cut_work: f64,
    schedules: Arc<Schedules>,
    advance: Advance,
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
    /// The trail length before the task, if its region is the whole problem.
    root_task_start: Option<usize>,
    task_depth: usize,
    plunge: PlungeLimit,
    has_ended_plunge: bool,
    may_restart: bool,
    /// Whether the first node of a task may get new sums and cuts.
    may_change_relaxation: bool,
    is_restart_due: bool,
    witness: Option<Witness>,
}

impl GeneralEngine {
    fn new(
        Workspace { root, relaxation, sums, cuts, learner, witness }: Workspace,
        schedules: Arc<Schedules>,
        context: &mut ThreadContext,
    ) -> Self {
        Self {
            shared: context.shared.clone(),
            brancher: Brancher::new(
                History::new(context.shared.pseudocosts.clone(), &root.model),
                context,
            ),
            sums,
            cuts,
            cut_work: 0.0,
            schedules,
            advance: Advance::default(),
            learner,
            stack: NodeStack::new(&relaxation),
            entry: NodeEntry::UNKNOWN,
            task_hint: None,
            uncached_key: None,
            fractionals: Vec::new(),
            root_trail_length: 0,
            root_task_start: None,
            task_depth: 0,
            plunge: PlungeLimit::new(&context.shared.settings),
            has_ended_plunge: false,
            may_restart: context.shared.settings.uses_restarts,
            may_change_relaxation: true,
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
        let is_behind = threshold < f64::MAX
            && self.entry.bound.get_value()
                > self.plunge.compute_bound_limit(queued_bound, threshold);
        // Only the first node of a task gets new cuts.
        let awaits_cuts = self.cut_work > 0.0 && !self.plunge.is_deep();
        self.stack.get_depth() > 0 && (is_behind || awaits_cuts || self.is_node_expensive())
    }

    fn check_witness(&self, result: &NodeResult, threshold: f64) {
        if let Some(witness) =
            self.witness.as_ref().and_then(|witness| witness.filter_by_threshold(threshold))
        {
            witness.check_bound(self.entry.bound.get_value(), "a node LP");
            witness
                .append_sums(&self.relaxation.problem)
                .check_domain(&self.relaxation.domain, "a node");
            assert!(!matches!(result, NodeResult::Closed { .. }), "propagation pruned the witness");
        }
    }

    /// Leaves the current node open, with the hint of its parent.
    fn postpone_node(&mut self) -> NodeResult {
        let hint = match self.stack.get_depth().checked_sub(1) {
            Some(depth) => {
                Some(self.export_child_hint(depth, self.entry.origin.map(|(_, side)| side)))
            }
            None => self.task_hint.clone(),
        };
        NodeResult::postpone_node(self.entry.bound, hint)
    }

    /// Leaves the first node of the task open, with the basis that its LP has reached.
    fn defer_node(&mut self, is_solved: bool) -> NodeResult {
        self.has_ended_plunge = true;
        let hint = NodeHint {
            is_solved,
            iteration_count: self.advance.iteration_count,
            point: self.entry.origin.take().map(|(point, _)| point).filter(|_| !is_solved),
            ..self.create_hint(self.relaxation.lp.get_basis(), self.stack.get_task_changes())
        };
        NodeResult::postpone_node(self.entry.bound, Some(Arc::new(hint)))
    }

    fn export_child_hint(&mut self, parent_depth: usize, side: Option<Side>) -> Hint {
        let (basis, changes) =
            self.stack.export_start(parent_depth, side, &self.relaxation, &self.sums.layout);
        let point = self.stack.get_frame(parent_depth).point;
        Arc::new(NodeHint { point, ..self.create_hint(basis, changes) })
    }

    fn create_hint(&self, basis: Basis, changes: Arc<ChangeChain>) -> NodeHint {
        let register_cuts =
            |cuts| self.shared.cut_memory.register_cuts(cuts, self.entry.bound.get_value());
        NodeHint {
            root: Arc::downgrade(&self.root),
            columns: self.root.model.columns.clone(),
            sums: self.sums.layout.clone(),
            cuts: self.cuts.clone().map(register_cuts),
            basis,
            changes,
            point: None,
            is_solved: false,
            iteration_count: 0,
        }
    }
}

impl NodeEngine for GeneralEngine {
    fn load_task(&mut self, path: &[Decision], hint: Option<&Hint>) {
        (self.task_hint, self.task_depth) = (hint.cloned(), path.len());
        self.plunge.start_plunge();
        let hint = hint.and_then(|hint| hint.downcast_ref::<NodeHint>());
        let own_hint = hint.filter(|hint| hint.fits_root(&self.root));
        let changes = (own_hint.map(|hint| hint.changes.clone()))
            .or_else(|| Some(hint?.convert_changes(&self.root.model.columns)));
        let Relaxation { domain, lp, .. } = &mut self.relaxation;
        self.root_task_start =
            (path.is_empty() && self.learner.is_global).then(|| domain.get_trail_length());
        // Propagating the path gives reasons to the inherited changes, which shortens conflicts.
        let (ancestors, last) = path.split_at(path.len().saturating_sub(1));
        let layout = &self.sums.layout;
        let mut inherited =
            (changes.iter().flat_map(|changes| changes.iter_changes())).filter_map(|change| {
                Some(BoundChange { column: layout.import_column(change.column)?, ..change })
            });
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
        let start = (own_hint.map(|hint| (&hint.sums, &hint.basis)))
            .or(cached.as_ref().map(|(sums, basis)| (sums, basis)));
        let model = &self.root.model;
        match (self.advance.basis.take(), start) {
            (Some(basis), _) => lp.set_basis(&basis),
            (None, Some((sums, basis))) => lp.set_basis(&sums.convert_basis(basis, &layout.ids)),
            (None, None) if layout.ids.is_empty() => lp.restore_state(&model.lp_state),
            (None, None) => lp.set_basis(
                &SumSet::empty(model)
                    .layout
                    .convert_basis(&model.lp_state.get_basis(), &layout.ids),
            ),
        }
        let origin =
            own_hint.and_then(|hint| hint.point).zip(path.last()).map(|(mut point, last)| {
                // The column of a sum changes with the layout.
                point.fractional.column = last.branch.column as usize;
                (point, last.side)
            });
        self.entry = NodeEntry { is_infeasible: !is_feasible, origin, ..NodeEntry::UNKNOWN };
    }

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        if self.should_end_plunge(context.get_threshold()) {
            self.has_ended_plunge = true;
            return self.postpone_node();
        }
        let holds_witness = (self.witness.as_ref()).is_some_and(|witness| {
            !self.entry.is_infeasible
                && witness.append_sums(&self.relaxation.problem).is_inside(&self.relaxation.domain)
        });
        let result = self.process_node(context).unwrap_or(NodeResult::PRUNED);
        self.advance.deferral = None;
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
        Some(self.export_child_hint(parent_depth, Some(decision.side)))
    }
}
