//! Deterministic simulation of the real cluster code under faults.
//!
//! Each simulated process is a tokio runtime with a paused clock. One thread steps them in turn,
//! with a simulated network and simulated disks in between.
//!
//! Invariants:
//! - A run depends only on its seed, so a failure replays.
//! - Faults stay within what the promises assume: at most a minority of the replicas has lost data.
//! - Checks run at each applied entry and each reply, and share no state with the code under test.

mod cluster;
mod context;
mod disk;
mod faults;
mod groups_scenario;
mod history_scenario;
mod instance;
mod jobs_workload;
mod ledger_checker;
mod levels_workload;
mod log_workload;
mod network;
mod pipe;
mod process;
mod restart_checker;
mod scenario;
mod solve_workload;
mod world;

pub use context::Outcome;

/// What the simulated cluster runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Replication alone, with clients that append to a list.
    Log,
    /// Coordinators, emulated workers and clients that solve and count.
    Solve,
    /// Replication through bootstraps, overrides, restores and resizes, with old disks.
    History,
    /// Up to three groups of workers that exchange task messages while their heads fail.
    Groups,
    /// As `solve`, with up to nine jobs whose priorities and thread limits keep changing.
    Jobs,
    /// Coordinators, and clients that add plans to a job with three objective levels and switch them.
    Levels,
}

pub fn run_simulation(scenario: Scenario, seed: u64) -> Outcome {
    match scenario {
        Scenario::Log => scenario::run_scenario::<log_workload::LogWorkload>(seed),
        Scenario::Solve => scenario::run_scenario::<solve_workload::SolveWorkload>(seed),
        Scenario::Groups => groups_scenario::run_scenario(seed),
        Scenario::Jobs => scenario::run_scenario::<jobs_workload::JobsWorkload>(seed),
        Scenario::Levels => scenario::run_scenario::<levels_workload::LevelsWorkload>(seed),
        Scenario::History => history_scenario::run_scenario(seed),
    }
}
