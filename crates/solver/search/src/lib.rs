//! The search of one process: presolve, the thread pool, engine selection and the general engine.
//!
//! Invariants:
//! - The problem is exact data. No code here reads a tolerance from its digits or its size.
//! - A reduction after [`prepare`] excludes only points that are infeasible or not below the cutoff,
//!   so each leaf stays valid by itself. Only a sub-MIP may do more: it closes all leaves or none.
//! - Only a certified bound closes a node. A numerical failure leads to a branch or an open leaf.
//! - A solution prunes only after it passed the acceptance test in the original columns and was reported.

mod accurate_lp;
mod atomic_float;
mod certificate;
mod completion;
mod conflict_message;
mod count;
mod duals;
mod exact_leaf;
mod formulation;
mod general;
mod heuristics;
mod learning;
mod linear_program;
mod lp_session;
mod objective_row;
mod pool;
mod prepare;
mod proof_roots;
mod pseudocosts;
mod relaxation;
mod repetition;
mod reproducibility;
mod restriction;
mod root;
mod search_pool;
mod settings;
mod solve;
mod sources;
mod start_solution;
mod stored_result;
mod sub_mip;
mod sub_mip_proof;
mod sum_columns;
mod task_context;
mod witness;

pub use completion::{CompletedStart, complete_levels, complete_start, misses_side_by_rounding};
pub use conflict_message::explain_conflict;
pub use duals::{DualSolution, compute_duals};
pub use linear_program::{ProgramGoal, ProgramResult};
pub use lp_session::{BasisStatus, LpOutcome, LpSession};
pub use pool::{PoolConfig, SearchEvent, StartOutcome};
pub use prepare::{PrepareOptions, Prepared, prepare, prepare_reformulated, prepare_with_blocks};
pub use repetition::RegionResult;
pub use root::FurtherPresolve;
pub use search_pool::SearchPool;
pub use settings::{FirstOrderProbes, NodeCuts, Settings};
use shunter_propagate as domain;
pub use shunter_relax::run_with_factorization_stop;
pub use solve::{SolveOptions, SolveResult, SolveStatus, solve};
pub use stored_result::{
    derive_stored_lattice, may_gain_from_rounding, may_have_hidden_rounding_error,
    may_have_inexact_lattice, may_have_rounded_bound,
};
pub use sub_mip::presolve_proof;
pub use sum_columns::append_named_sums;
pub use task_context::run_with_task_context;
pub use witness::Witness;
