//! The branched ancestors of the current node, with what it takes to return to each.

use std::sync::Arc;

use shunter_relax::{Basis, CertifiedBound, State};
use shunter_tree::Side;

use super::hint::{BranchingPoint, ChangeChain};
use super::sums::SumLayout;
use crate::{domain::BoundChange, relaxation::Relaxation};

/// The memory for saved factorizations. Shallower frames fall back on their basis.
const STATE_BUDGET_BYTES: usize = 32 << 20;

pub(super) struct Frame {
    pub point: Option<BranchingPoint>,
    pub child_bounds: [CertifiedBound; 2],
    /// The bases that strong branching reached in the children.
    pub child_starts: [Option<Arc<State>>; 2],
    trail_length: usize,
    basis: Basis,
    changes: Option<Arc<ChangeChain>>,
}

pub(super) struct NodeStack {
    frames: Vec<Frame>,
    /// A ring: slot `depth % states.len()` holds the state of the frame at the stored depth.
    states: Vec<(usize, State)>,
    /// Whether the LP is still at the solution of the last frame.
    is_lp_at_top: bool,
    /// The end of the changes that the task inherited as `task_changes`.
    task_trail_length: usize,
    task_changes: Option<Arc<ChangeChain>>,
}

impl NodeStack {
    pub fn new(relaxation: &Relaxation) -> Self {
        let problem = relaxation.lp.get_problem();
        let state_bytes = 1 + 24 * problem.column_count() + 300 * problem.row_count();
        let state_count = (STATE_BUDGET_BYTES / state_bytes).clamp(2, 128);
        Self {
            frames: Vec::new(),
            states: (0..state_count).map(|_| (0, State::default())).collect(),
            is_lp_at_top: false,
            task_trail_length: 0,
            task_changes: None,
        }
    }

    pub fn reset(&mut self, task_trail_length: usize, task_changes: Option<Arc<ChangeChain>>) {
        self.frames.clear();
        (self.task_trail_length, self.task_changes) = (task_trail_length, task_changes);
    }

    /// Returns the depth of the node that is being evaluated.
    pub fn get_depth(&self) -> usize {
        self.frames.len()
    }

    pub fn get_frame(&self, depth: usize) -> &Frame {
        &self.frames[depth]
    }

    /// Saves the LP state of the current node, for strong branching and for its second child.
    pub fn save_lp_state(&mut self, relaxation: &mut Relaxation) -> &State {
        let (depth, state_count) = (self.frames.len(), self.states.len());
        let (owner, state) = &mut self.states[depth % state_count];
        *owner = depth;
        relaxation.lp.save_state(state);
        state
    }

    /// Records the current node as branched. Its LP state has to be saved already.
    pub fn push_frame(
        &mut self,
        relaxation: &Relaxation,
        point: Option<BranchingPoint>,
        child_bounds: [CertifiedBound; 2],
        child_starts: [Option<Arc<State>>; 2],
    ) {
        let (trail_length, basis) =
            (relaxation.domain.get_trail_length(), relaxation.lp.get_basis());
        self.frames.push(Frame {
            point,
            child_bounds,
            child_starts,
            trail_length,
            basis,
            changes: None,
        });
        self.is_lp_at_top = true;
    }

    /// Restores the node at `depth` and drops the deeper ones.
    pub fn return_to_frame(&mut self, depth: usize, relaxation: &mut Relaxation) {
        if std::mem::take(&mut self.is_lp_at_top) && depth + 1 == self.frames.len() {
            return;
        }
        self.frames.truncate(depth + 1);
        relaxation.domain.backtrack(self.frames[depth].trail_length);
        match &self.states[depth % self.states.len()] {
            (owner, state) if *owner == depth => relaxation.lp.restore_state(state),
            _ => relaxation.lp.set_basis(&self.frames[depth].basis),
        }
    }

    /// Returns the basis and the changes for the child on `side` of the frame at `depth`.
    pub fn export_start(
        &mut self,
        depth: usize,
        side: Option<Side>,
        relaxation: &Relaxation,
        sums: &SumLayout,
    ) -> (Basis, Arc<ChangeChain>) {
        let linked_count = self.frames[..=depth].partition_point(|frame| frame.changes.is_some());
        for index in linked_count..=depth {
            let (start, parent) = match index.checked_sub(1).map(|index| &self.frames[index]) {
                Some(parent) => (parent.trail_length, parent.changes.clone()),
                None => (self.task_trail_length, self.task_changes.clone()),
            };
            let changes = (relaxation.domain.iter_changes(start..self.frames[index].trail_length))
                .filter(|change| relaxation.problem.is_integer[change.column as usize])
                .map(|change| BoundChange { column: sums.export_column(change.column), ..change })
                .collect();
            self.frames[index].changes = Some(Arc::new(ChangeChain { changes, parent }));
        }
        let Frame { basis, changes, child_starts, .. } = &self.frames[depth];
        let basis = side
            .and_then(|side| child_starts[side as usize].as_ref())
            .map_or_else(|| basis.clone(), |state| state.get_basis());
        (basis, changes.clone().expect("the frames up to `depth` are linked"))
    }

    pub fn get_task_changes(&self) -> Arc<ChangeChain> {
        self.task_changes.clone().unwrap_or_default()
    }
}
