//! What an engine sees of the process around it.

use shunter_tree::{Exploration, Statistics};

/// What the owner of a search asks of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Continue,
    /// Another thread is idle: give away the shallowest open node and continue.
    Share,
    /// Return all open nodes once the node in progress is evaluated, as for a checkpoint.
    Yield,
    /// Return at once, also from inside a node.
    Stop,
}

/// The verdict on a candidate solution.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Submission {
    /// Feasible in the original model. The threshold now accounts for it.
    Feasible { objective: f64 },
    /// No completion was found, or it is just beyond the objective limit. That closes no node.
    Rejected,
}

/// The services of a search thread. Values and columns are those of the engine's problem.
pub trait SearchContext {
    /// Returns the highest objective of interest, offset included. It never increases. A certified
    /// bound strictly above it closes a node. It is `f64::MAX` while there is no cutoff.
    fn get_threshold(&self) -> f64;

    /// Cheap enough for each node. Inside a long node, engines poll for [`Request::Stop`].
    fn poll_request(&mut self) -> Request;

    /// Completes a candidate with one value per column, and makes it the incumbent if it is better.
    fn submit_solution(&mut self, values: &[f64]) -> Submission;

    /// Submits the best point with the integer columns of `values`, with exact continuous values.
    /// Returns whether a certificate excludes a better one. It is slow: the last resort for a leaf.
    fn solve_leaf_exactly(&mut self, _values: &[f64]) -> bool {
        false
    }

    /// Adds to the counters of the thread.
    fn record_statistics(&mut self, statistics: Statistics);

    /// Replaces the current task with `exploration`, and makes its open leaf `retained_index` the
    /// current task. Called only after [`Request::Share`].
    fn share_work(&mut self, exploration: Exploration, retained_index: usize);

    /// Reports that no point of the current task lies below both `bound` and the cutoff. For an
    /// engine that spends long on the first node of a task.
    fn raise_task_bound(&mut self, _bound: f64) {}
}
