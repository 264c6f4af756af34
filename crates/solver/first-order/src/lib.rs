//! A multithreaded first-order LP engine: restarted Halpern PDHG with reflection.
//!
//! Invariants: only [`Progress::bound`] and [`FirstOrderSolver::certify`] are proven; the iterates
//! and their objectives are estimates. The iterates do not depend on the thread count.

mod certification;
mod crossover;
mod dual_repair;
mod evaluation;
mod executor;
mod iteration;
mod kernel;
mod locality;
mod options;
mod preconditioner;
mod restart;
mod rounding;
mod sliced_matrix;
mod solver;
mod thread_team;
mod working_set;

pub use certification::Certification;
pub use crossover::create_crossover_source;
pub use executor::Executor;
pub use options::{Progress, RunOptions, RunStatus};
pub use rounding::{
    RoundedPoint, Rounding, RoundingRequest, RoundingSchedule, ThreadRequest,
    count_rounding_threads, estimate_column_magnitudes, estimate_cost_scale, find_all_budgets,
    find_budgets, is_dependent,
};
pub use solver::FirstOrderSolver;
