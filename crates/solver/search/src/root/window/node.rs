//! The column bounds and the duals of a node.

use std::sync::Arc;

use shunter_model::Problem;
use shunter_tree::{Decision, Side};

/// `(row, dual)` for the rows of one window.
pub(super) type DualChanges = Arc<[(u32, f64)]>;

#[derive(Clone)]
pub(super) struct NodeState {
    pub lower: Vec<f64>,
    pub upper: Vec<f64>,
    pub duals: Vec<f64>,
    /// What turns the duals of the root into `duals`, in order. It is the hint of the node.
    pub changes: Vec<DualChanges>,
}

impl NodeState {
    pub fn new(problem: &Problem, root_duals: &[f64], path: &[Decision]) -> Self {
        let (lower, upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        let mut node = Self { lower, upper, duals: root_duals.to_vec(), changes: Vec::new() };
        path.iter().for_each(|&decision| node.apply_decision(decision));
        node
    }

    pub fn apply_decision(&mut self, Decision { branch, side }: Decision) {
        let (column, value) = (branch.column as usize, branch.value as f64);
        match side {
            Side::Down => self.upper[column] = self.upper[column].min(value),
            Side::Up => self.lower[column] = self.lower[column].max(value + 1.0),
        }
    }

    pub fn apply_duals(&mut self, changes: DualChanges) {
        changes.iter().for_each(|&(row, dual)| self.duals[row as usize] = dual);
        self.changes.push(changes);
    }

    pub fn contains_value(&self, column: usize, value: f64) -> bool {
        (self.lower[column]..=self.upper[column]).contains(&value)
    }
}
