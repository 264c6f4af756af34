//! A start that needs a repair, and the report of its outcome.

use std::sync::Arc;

use shunter_clock::Instant;

/// Receives whether a repair gave a solution. Several repairs work on one start, and each can call it.
pub type StartCallback = Arc<dyn Fn(bool) + Send + Sync>;

/// A start that is partial or infeasible, such as last week's plan.
pub struct StartPlan {
    /// In the presolved columns. They are finite, with 0 for an undecided column.
    pub values: Vec<f64>,
    pub on_end: StartCallback,
    /// The runs of the chains from `values`. A stop request discards the state of a run.
    pub chain_run_count: usize,
    pub(crate) offered_at: Instant,
}

impl StartPlan {
    pub fn new(values: Vec<f64>, on_end: StartCallback) -> Self {
        Self { values, on_end, chain_run_count: 0, offered_at: Instant::now() }
    }

    /// Calls `on_end`, unless an earlier call has done so.
    pub fn report_outcome(&mut self, is_repaired: bool) {
        std::mem::replace(&mut self.on_end, Arc::new(|_| {}))(is_repaired);
    }
}

/// A good point with a few violations.
pub struct OfferedPlan {
    pub objective: f64,
    pub values: Vec<f64>,
    /// The callback of the start that `values` stem from.
    pub on_end: Option<StartCallback>,
}
