//! A fixed subset of the seeds, and the replay of a seed.

use std::collections::BTreeSet;

use clap::ValueEnum;
use shunter_sim::{Scenario, run_simulation};

/// Returns the names of the events that occurred.
fn assert_no_violation(scenario: Scenario, seed_count: u64) -> BTreeSet<&'static str> {
    let mut events = BTreeSet::new();
    for seed in 0..seed_count {
        let outcome = run_simulation(scenario, seed);
        assert_eq!(outcome.violation, None, "{scenario:?} seed {seed}");
        events.extend(outcome.event_counts.into_keys());
    }
    events
}

#[test]
fn log_scenario_has_no_violation() {
    assert_no_violation(Scenario::Log, 60);
}

#[test]
fn solve_scenario_has_no_violation() {
    let events = assert_no_violation(Scenario::Solve, 240);
    for expected in [
        "status with racing time",
        "probed fixings proposed",
        "restart proposed",
        "reformulation proposed",
        "further presolve proposed",
        "status with a failing worker",
        "root bound proposed",
        "status with a refuted author",
        "commit mark ahead of a replica",
    ] {
        assert!(events.contains(expected), "no seed has the event {expected:?}");
    }
}

#[test]
fn jobs_scenario_has_no_violation() {
    let events = assert_no_violation(Scenario::Jobs, 60);
    for expected in ["status with workers in several jobs", "status after a preemption"] {
        assert!(events.contains(expected), "no seed has the event {expected:?}");
    }
}

#[test]
fn levels_scenario_has_no_violation() {
    let events = assert_no_violation(Scenario::Levels, 40);
    for expected in ["start", "switch", "solution of a level", "solution of a guide"] {
        assert!(events.contains(expected), "no seed has the event {expected:?}");
    }
}

#[test]
fn history_scenario_has_no_violation() {
    let events = assert_no_violation(Scenario::History, 60);
    let procedures = ["second bootstrap", "override", "restore", "cluster resized"];
    for expected in procedures.into_iter().chain(["disk of another history emptied"]) {
        assert!(events.contains(expected), "no seed has the event {expected:?}");
    }
}

#[test]
fn groups_scenario_has_no_violation() {
    assert_no_violation(Scenario::Groups, 3);
}

#[test]
fn seed_replays_exactly_on_any_thread() {
    for &scenario in Scenario::value_variants() {
        let outcomes: Vec<_> = (100..105).map(|seed| run_simulation(scenario, seed)).collect();
        assert_ne!(outcomes[0].trace_hash, outcomes[1].trace_hash);
        for (seed, expected) in (100..).zip(outcomes) {
            let replay = std::thread::spawn(move || run_simulation(scenario, seed));
            assert_eq!(replay.join().unwrap(), expected, "{scenario:?} seed {seed}");
        }
    }
}
