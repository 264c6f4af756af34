//! The tasks of [`shunter_task::TaskKind::Improve`]: neighbourhood searches around the incumbent and
//! around other solutions, their recombination, and the merging of the results of all processes.
//!
//! Invariants:
//! - Threads read immutable snapshots and queue their results, so no attempt waits for a merge.
//! - Every point that is shared is feasible in the presolved problem, whatever a message contains.
//! - No message is acknowledged, and no process waits for one.

mod alternation;
mod attempt_limits;
mod exchange;
mod lineage;
mod message;
mod methods;
mod neighbourhood;
mod ownership;
mod population;
mod region_context;
mod repair;
mod restart;
mod selection;
mod source;
mod strategy;
#[cfg(test)]
mod testing;
mod time_share;

pub use restart::restart_problem;
pub use source::ImproveSource;
