//! The arguments and results of a run.

use std::sync::Arc;

use shunter_relax::{CertifiedBound, DualCertificate};

/// The limits of one run.
#[derive(Clone, Copy)]
pub struct RunOptions<'a> {
    pub thread_count: usize,
    /// Iterations of this run.
    pub iteration_limit: u64,
    /// For the relative residuals and the relative duality gap.
    pub tolerance: f64,
    pub should_stop: Option<&'a dyn Fn() -> bool>,
}

impl Default for RunOptions<'_> {
    fn default() -> Self {
        Self { thread_count: 1, iteration_limit: u64::MAX, tolerance: 1e-4, should_stop: None }
    }
}

/// How a run ended. An unbounded problem runs until a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunStatus {
    Converged,
    /// Certified: the bound is infinite.
    Infeasible,
    IterationLimit,
    Interrupted,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    /// Iterations of all runs so far.
    pub iteration_count: u64,
    pub primal_objective: f64,
    /// An estimate that ignores the dual residual.
    pub dual_objective: f64,
    /// The primal objective with the rows priced at their duals. It converges faster than either objective.
    pub lagrangian: f64,
    /// The Euclidean norm of the row violations, over 1 plus that of the right-hand sides.
    pub primal_residual: f64,
    /// The Euclidean norm of the reduced costs that lack a bound, over 1 plus that of the costs.
    pub dual_residual: f64,
    /// The best bound so far that holds under the current column bounds.
    pub bound: CertifiedBound,
    /// The multipliers behind `bound`. They prove it only if the column bounds are those of the problem.
    pub certificate: Option<&'a Arc<DualCertificate>>,
    pub primal_values: &'a [f64],
}
