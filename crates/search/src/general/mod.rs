//! The engine for general problems: propagation and the sparse dual simplex at each node.

mod branching;
mod hint;
mod history;
mod lockstep;
mod node;
mod probing;
mod proofs;
mod stack;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::{NodeEngine, NodeResult, SearchContext, explore_task};
use shunter_relax::CertifiedBound;
use shunter_tree::{Decision, Exploration, Hint, Side, Subtree};

pub(crate) use self::hint::NodeHint;
use self::{
    branching::Brancher, hint::BranchingPoint, history::History, proofs::ProofPool,
    stack::NodeStack,
};
use crate::{
    Witness,
    domain::Infeasible,
    formulation::{Formulation, TaskEngine},
    pool::{Signals, ThreadContext},
    relaxation::{Fractional, Relaxation, apply_reduced_costs},
    root::{RootModel, schedule_restart},
};

/// The estimated microseconds for deriving, storing and undoing one bound change.
const BOUND_CHANGE_WORK: f64 = 0.1;

/// Returns the formulation that searches `root` with this engine.
pub(crate) fn create_formulation(root: Arc<RootModel>) -> Formulation {
    let (columns, poll_work) = (root.columns.clone(), 10.0 * root.relaxation.get_iteration_work());
    let exported_root = root.clone();
    let create_engine = move |context: &mut ThreadContext| -> Box<dyn TaskEngine> {
        Box::new(GeneralEngine::new(root.clone(), context, context.shared.settings.uses_restarts))
    };
    let mut formulation = Formulation::new(columns, poll_work, Box::new(create_engine));
    formulation.is_best_first = true;
    formulation.root = Some(exported_root);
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

pub(crate) struct GeneralEngine {
    root: Arc<RootModel>,
    signals: Arc<Signals>,
    relaxation: Relaxation,
    brancher: Brancher,
    proofs: Option<ProofPool>,
    stack: NodeStack,
    entry: NodeEntry,
    task_hint: Option<Hint>,
    fractionals: Vec<Fractional>,
    /// The trail below this length holds in every task.
    root_trail_length: usize,
    /// The threshold for which the root's reduced costs were last applied.
    root_threshold: f64,
    plunge_gap_fraction: f64,
    has_ended_plunge: bool,
    may_restart: bool,
    is_restart_due: bool,
    witness: Option<Witness>,
}

impl GeneralEngine {
    pub fn new(root: Arc<RootModel>, context: &mut ThreadContext, may_restart: bool) -> Self {
        let relaxation = root.relaxation.clone();
        Self {
            signals: context.shared.signals.clone(),
            brancher: Brancher::new(
                History::new(context.shared.pseudocosts.clone(), root.columns.clone()),
                context,
            ),
            proofs: context
                .shared
                .settings
                .uses_dual_proofs
                .then(|| ProofPool::new(&relaxation.domain)),
            stack: NodeStack::new(&relaxation),
            entry: NodeEntry::UNKNOWN,
            task_hint: None,
            fractionals: Vec::new(),
            root_trail_length: relaxation.domain.get_trail_length(),
            root_threshold: f64::MAX,
            plunge_gap_fraction: context.shared.settings.plunge_gap_fraction,
            has_ended_plunge: false,
            may_restart,
            is_restart_due: false,
            witness: context
                .shared
                .get_witness()
                .map(|witness| witness.restrict_columns(&root.columns)),
            relaxation,
            root,
        }
    }

    /// Applies the root's reduced costs after the threshold fell.
    fn tighten_root(&mut self, context: &mut ThreadContext) -> Result<(), Infeasible> {
        let (domain, threshold) = (&mut self.relaxation.domain, context.get_threshold());
        domain.backtrack(self.root_trail_length);
        if threshold < self.root_threshold {
            apply_reduced_costs(domain, &self.root.reduced_costs, threshold)?;
            (self.root_threshold, self.root_trail_length) = (threshold, domain.get_trail_length());
            self.is_restart_due = self.may_restart
                && !context.is_in_pass()
                && self.root.is_restart_worthwhile(domain);
        }
        if self.is_restart_due && !self.root.is_superseded.swap(true, Relaxed) {
            schedule_restart(context.shared, self.root.clone(), domain.clone());
        }
        Ok(())
    }

    /// Returns whether a queued node is so much better than the current one that the task ends.
    fn should_end_plunge(&self, threshold: f64) -> bool {
        let queued_bound = self.signals.queued_bound.load();
        self.stack.get_depth() > 0
            && threshold < f64::MAX
            && self.entry.bound.get_value()
                > queued_bound + self.plunge_gap_fraction * (threshold - queued_bound)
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
            ) as Hint),
            None => self.task_hint.clone(),
        };
        NodeResult::postpone_node(self.entry.bound, hint)
    }
}

impl TaskEngine for GeneralEngine {
    fn explore_task(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Exploration {
        if self.tighten_root(context).is_err() {
            if !context.is_in_pass() {
                context.shared.raise_root_bound(CertifiedBound::INFEASIBLE);
            }
            return Subtree::closed(0).into();
        }
        let exploration = explore_task(self, context, path, hint);
        if std::mem::take(&mut self.has_ended_plunge) {
            context.retract_node();
        }
        // Unbounded integer columns can make a trail far longer than the LP is large.
        let change_count = self.relaxation.domain.get_trail_length() - self.root_trail_length;
        context.add_work(self.relaxation.take_work() + BOUND_CHANGE_WORK * change_count as f64);
        exploration
    }
}

impl NodeEngine for GeneralEngine {
    fn load_task(&mut self, path: &[Decision], hint: Option<&Hint>) {
        self.task_hint = hint.cloned();
        let hint = hint.and_then(|hint| hint.downcast_ref::<NodeHint>());
        let Relaxation { domain, lp, .. } = &mut self.relaxation;
        domain.backtrack(self.root_trail_length);
        let mut inherited = hint.iter().flat_map(|hint| hint.changes.iter_changes());
        let is_feasible = inherited.all(|change| domain.tighten_bound(change).is_ok());
        self.stack.reset(domain.get_trail_length(), hint.map(|hint| hint.changes.clone()));
        let is_feasible = is_feasible
            && path.iter().all(|&decision| domain.tighten_bound(decision.into()).is_ok());
        match hint {
            Some(hint) => lp.set_basis(&hint.basis),
            None => lp.restore_state(&self.root.lp_state),
        }
        let origin = hint.and_then(|hint| hint.point).zip(path.last().map(|last| last.side));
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
        Some(self.stack.export_hint(parent_depth, Some(decision.side), &self.relaxation))
    }
}
