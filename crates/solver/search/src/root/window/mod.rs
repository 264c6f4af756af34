//! The engine for a model whose node LPs are too slow for the simplex method (`journal/decisions/full-size-tree.md`).
//!
//! A node has a dual vector for the first-order root with its cuts. A child starts from that of its
//! parent, and solves again only a window of rows around the branching column. The window only proposes
//! duals: each finite bound is certified against all rows, and capped by the objective limit of the cuts.

mod candidates;
mod lp;
mod node;
#[cfg(test)]
mod tests;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shunter_clock::Instant;
use shunter_engine::{NodeEngine, NodeResult, Request, SearchContext};
use shunter_first_order::Certification;
use shunter_presolve::Presolved;
use shunter_relax::CertifiedBound;
use shunter_task::RootRelaxation;
use shunter_tree::{Branch, Decision, Exploration, Hint, OpenLeaf, Side, Subtree, SubtreeNode};

pub(super) use self::candidates::list_fractional_columns;
use self::{
    candidates::Candidates,
    lp::{WindowChild, WindowLp},
    node::{DualChanges, NodeState},
};
use super::{
    RootInput,
    special::{Fallback, create_special_formulation},
};
use crate::formulation::Formulation;

/// Larger windows gain more. Their row count adapts within this range to this duration of a probe.
const ROW_LIMIT_RANGE: (usize, usize) = (500, 20_000);
const INITIAL_ROW_LIMIT: usize = 2000;
const PROBE_DURATION: Duration = Duration::from_millis(120);
/// A process probes this many columns before it branches, because the first branches are in every path.
const MIN_SCORE_COUNT: usize = 30;
/// A node probes the columns with the best scores, until one reaches this share of the next score.
const MAX_PROBE_COUNT: usize = 3;
const SUFFICIENT_SCORE_SHARE: f64 = 0.7;
/// The stronger child adds this share of its gain to the score, up to the gain of the weaker one.
const STRONGER_GAIN_SHARE: f64 = 0.2;
/// A node without a hint solves the windows of at most this many decisions again.
const MAX_WINDOW_COUNT: usize = 32;
/// The estimated microseconds of one node.
const NODE_WORK: f64 = 5e5;

/// The general engine takes a node whose bounds exclude every fractional value of `root`.
pub(super) fn create_formulation(presolved: &Arc<Presolved>, root: Arc<WindowRoot>) -> Formulation {
    let fallback = Fallback::new(&RootInput::from_presolved(presolved, false), None);
    let create_engine =
        move || WindowEngine { root: root.clone(), path: Vec::new(), inherited: None };
    let mut formulation = create_special_formulation(fallback, NODE_WORK, create_engine);
    (formulation.is_best_first, formulation.is_interim) = (true, true);
    formulation
}

/// What the engines of one process share for one solution of the first-order root.
pub(super) struct WindowRoot {
    relaxation: Arc<RootRelaxation>,
    /// After the root's certification, so its duals are the repaired ones.
    certification: Certification,
    candidates: Mutex<Candidates>,
    row_limit: AtomicUsize,
}

impl WindowRoot {
    /// Takes over what `previous` has learned about the same columns.
    pub fn new(relaxation: Arc<RootRelaxation>, previous: Option<&Self>) -> Self {
        let problem = &relaxation.problem;
        let mut certification = Certification::new(problem);
        let bounds = (&*problem.column_lower, &*problem.column_upper);
        let point = (&*relaxation.values, &*relaxation.duals);
        certification.certify_duals(problem, bounds, point);
        if certification.bound == CertifiedBound::TRIVIAL {
            certification.certify_unbounded_columns(problem, bounds, point);
        }
        tracing::debug!(bound = certification.bound.get_value(), relaxation.bound, "window root");
        let candidates =
            Candidates::new(&relaxation, previous.map(|root| root.candidates.lock()).as_deref())
                .into();
        let row_limit =
            previous.map_or(INITIAL_ROW_LIMIT, |root| root.row_limit.load(Relaxed)).into();
        Self { relaxation, certification, candidates, row_limit }
    }

    pub fn get_bound(&self) -> f64 {
        self.certification.bound.get_value()
    }

    pub fn get_objective_limit(&self) -> f64 {
        self.relaxation.objective_limit
    }

    fn solve_window(&self, node: &NodeState, column: usize) -> WindowLp {
        let RootRelaxation { problem, values, .. } = &*self.relaxation;
        WindowLp::solve_around(problem, values, node, column, self.row_limit.load(Relaxed))
    }

    fn is_branchable(&self, node: &NodeState, column: usize) -> bool {
        node.contains_value(column, self.relaxation.values[column])
    }

    /// Solves both children of `column`, and records its score.
    fn probe_column(&self, node: &NodeState, column: usize) -> Probe {
        let (started_at, row_limit) = (Instant::now(), self.row_limit.load(Relaxed));
        let branch =
            Branch { column: column as u32, value: self.relaxation.values[column].floor() as i64 };
        let mut window = self.solve_window(node, column);
        let children =
            [Side::Down, Side::Up].map(|side| window.solve_child(Decision { branch, side }));
        let (weaker, stronger) =
            (children[0].gain.min(children[1].gain), children[0].gain.max(children[1].gain));
        let score = weaker + weaker.min(STRONGER_GAIN_SHARE * stronger);
        self.candidates.lock().set_score(column, score);
        let factor = PROBE_DURATION.div_duration_f64(started_at.elapsed()).powf(0.05);
        self.row_limit.store(
            ((factor * row_limit as f64) as usize).clamp(ROW_LIMIT_RANGE.0, ROW_LIMIT_RANGE.1),
            Relaxed,
        );
        Probe { branch, children, score }
    }

    /// Returns `None` if the bounds of `node` exclude every fractional value of the root.
    fn select_branch(&self, node: &NodeState) -> Option<Probe> {
        let mut unprobed = std::iter::from_fn(|| self.candidates.lock().take_unprobed(usize::MAX));
        let new_column = unprobed.find(|&column| self.is_branchable(node, column));
        let mut probes = Vec::from_iter(new_column.map(|column| self.probe_column(node, column)));
        for _ in 0..MAX_PROBE_COUNT {
            let is_new = |column| probes.iter().all(|probe| probe.branch.column as usize != column);
            let best = self
                .candidates
                .lock()
                .find_best(|column| self.is_branchable(node, column) && is_new(column));
            match best {
                Some((column, score))
                    if probes.iter().all(|probe| probe.score < SUFFICIENT_SCORE_SHARE * score) =>
                {
                    probes.push(self.probe_column(node, column))
                }
                _ => break,
            }
        }
        probes.into_iter().max_by(|left, right| left.score.total_cmp(&right.score))
    }

    /// Returns the columns of `path` whose windows a node without a hint solves.
    fn list_replayed_columns(&self, node: &NodeState, path: &[Decision]) -> Vec<usize> {
        let columns = path.iter().map(|decision| decision.branch.column as usize);
        columns.filter(|&column| !self.is_branchable(node, column)).take(MAX_WINDOW_COUNT).collect()
    }

    fn certify_node(&self, node: &NodeState) -> CertifiedBound {
        let mut certification = self.certification.clone();
        certification.certify_duals(
            &self.relaxation.problem,
            (&node.lower, &node.upper),
            (&self.relaxation.values, &node.duals),
        );
        certification.bound
    }

    /// Returns one child of `probe`, and its certified bound.
    fn build_child(&self, node: &NodeState, probe: &Probe, side: Side) -> (NodeState, f64) {
        let (mut child, solution) = (node.clone(), &probe.children[side as usize]);
        child.apply_decision(Decision { branch: probe.branch, side });
        child.apply_duals(solution.duals.clone());
        let bound = match solution.is_excluded {
            true => CertifiedBound::INFEASIBLE,
            false => self.certify_node(&child),
        };
        let bound = bound.get_value().min(self.relaxation.objective_limit);
        if bound <= self.get_bound() {
            // The duals of a failed window would weaken every descendant.
            child.changes.pop();
        }
        (child, bound)
    }

    /// Returns the subtree of `node` with the two children of `probe`.
    fn build_subtree(&self, node: &NodeState, probe: &Probe, threshold: f64) -> Exploration {
        let (mut nodes, mut open_leaves) = (vec![SubtreeNode::Branch(probe.branch)], Vec::new());
        for side in [Side::Down, Side::Up] {
            let (child, bound) = self.build_child(node, probe, side);
            if bound > threshold {
                nodes.push(SubtreeNode::Closed { solution_count: 0 });
            } else {
                nodes.push(SubtreeNode::Open { bound });
                open_leaves
                    .push(OpenLeaf { hint: Some(Arc::new(child.changes)), is_unsolvable: false });
            }
        }
        Exploration {
            subtree: Subtree::try_from(nodes).expect("the branch has two children"),
            open_leaves,
        }
    }
}

struct Probe {
    branch: Branch,
    children: [WindowChild; 2],
    score: f64,
}

/// Each task is one node, so the search is strictly best-first, and an idle engine holds no memory.
struct WindowEngine {
    root: Arc<WindowRoot>,
    path: Vec<Decision>,
    inherited: Option<Vec<DualChanges>>,
}

impl NodeEngine for WindowEngine {
    fn load_task(&mut self, path: &[Decision], hint: Option<&Hint>) {
        (self.path, self.inherited) =
            (path.to_vec(), hint.and_then(|hint| hint.downcast_ref().cloned()));
    }

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        let (root, started_at) = (&*self.root, Instant::now());
        let mut node =
            NodeState::new(&root.relaxation.problem, &root.certification.duals, &self.path);
        if let Some(inherited) = self.inherited.take() {
            inherited.into_iter().for_each(|changes| node.apply_duals(changes));
        } else {
            for column in root.list_replayed_columns(&node, &self.path) {
                if context.poll_request() == Request::Stop {
                    return NodeResult::postpone_node(CertifiedBound::TRIVIAL, None);
                }
                node.apply_duals(root.solve_window(&node, column).get_duals());
            }
        }
        for column in std::iter::from_fn(|| root.candidates.lock().take_unprobed(MIN_SCORE_COUNT)) {
            if root.is_branchable(&node, column) {
                root.probe_column(&node, column);
            }
            if context.poll_request() == Request::Stop {
                return NodeResult::postpone_node(CertifiedBound::TRIVIAL, None);
            }
        }
        let Some(probe) = root.select_branch(&node) else {
            return NodeResult::abandon_node(CertifiedBound::TRIVIAL);
        };
        let exploration = root.build_subtree(&node, &probe, context.get_threshold());
        tracing::trace!(depth = self.path.len(), row_limit = root.row_limit.load(Relaxed), gains = ?probe.children.map(|child| child.gain), seconds = started_at.elapsed().as_secs_f32(), "window node");
        NodeResult::Suspended(exploration.into())
    }

    fn enter_child(&mut self, _parent_depth: usize, _decision: Decision, _is_last_child: bool) {
        unreachable!("no node is left as branched")
    }
}
