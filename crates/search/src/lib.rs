//! The search of one process: presolve, the thread pool, engine selection and the general engine.
//!
//! Invariants:
//! - A reduction after [`prepare`] excludes only points that are infeasible or not below the cutoff,
//!   so each leaf stays valid by itself. Only a sub-MIP may do more: it closes all leaves or none.
//! - Only a certified bound closes a node. A numerical failure leads to a branch or an open leaf.
//! - A solution prunes only after it passed the verifier in the original columns and was reported.

mod amplification;
mod atomic_float;
mod completion;
mod conflict_message;
mod count;
mod dependent_rows;
mod exact_leaf;
mod formulation;
mod general;
mod heuristics;
mod learning;
mod least_violation;
mod nearest_point;
mod nested_search;
mod noise_charges;
mod objective_rounding;
mod objective_shift;
mod polish;
mod pool;
mod prepare;
mod proof_roots;
mod pseudocosts;
mod refined_bound;
mod relaxation;
mod reproducibility;
mod residual;
mod restriction;
mod root;
mod rule_check;
mod search_pool;
mod settings;
mod solve;
mod sources;
mod spare_tolerance;
mod start_solution;
mod strict;
mod sub_mip;
mod sub_mip_proof;
mod sum_columns;
mod task_context;
mod undercut;
mod witness;

pub use conflict_message::explain_conflict;
pub use objective_rounding::move_start_to_limit;
pub use pool::{PoolConfig, SearchEvent, StartOutcome};
pub use prepare::{PrepareOptions, Prepared, prepare, prepare_with_blocks};
pub use rule_check::{
    amplifies_tolerance, find_amplified_violations, find_strict_violations, has_only_fixed_margins,
};
pub use search_pool::SearchPool;
pub use settings::Settings;
use shunter_propagate as domain;
pub use solve::{
    SolveOptions, SolveResult, SolveStatus, solve, solve_small_problem, solve_until_stopped,
};
pub use sub_mip::presolve_proof;
pub use task_context::run_with_task_context;
pub use undercut::{StartAccuracy, check_start_accuracy};
pub use witness::Witness;
