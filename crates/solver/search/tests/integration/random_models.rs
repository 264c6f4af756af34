//! Compares the search with exact enumeration on small random models.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models in each test.

use std::{sync::atomic::AtomicBool, time::Duration};

use shunter_generate::random::{
    Answer, RandomOptions, enumerate_feasible_points, generate_random_model, solve_by_enumeration,
};
use shunter_model::Problem;
use shunter_presolve::{Mode, Options, presolve};
use shunter_search::{
    PrepareOptions, Settings, SolveOptions, SolveStatus, Witness, prepare, solve,
};

fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("SHUNTER_SEED_COUNT").map_or(1500, |count| count.parse().unwrap())
}

fn create_settings(variant: u64) -> Settings {
    let default = Settings::default();
    match variant {
        0 => default,
        1 => Settings { heuristic_share: 0.25, ..default },
        2 => Settings { reliability: 4 * default.reliability, plunge_gap_fraction: 0.1, ..default },
        3 => Settings { reliability: 1, conflict_score_weight: 1.0, ..default },
        4 => Settings { local_root_work_factor: Some(2.0), conflict_score_weight: 0.0, ..default },
        5 => Settings { local_root_work_factor: None, plunge_gap_fraction: 0.9, ..default },
        6 => Settings { conflict_score_weight: 0.2, heuristic_share: 0.12, ..default },
        _ => Settings { reliability: 1, uses_conflict_search: false, ..default },
    }
}

/// Varies the engine, the settings and the thread count with the seed.
fn create_options(seed: u64) -> SolveOptions {
    let settings = create_settings(seed / 4 % 8);
    SolveOptions {
        seed,
        thread_count: if seed.is_multiple_of(7) { 3 } else { 1 },
        max_open_node_count: if seed.is_multiple_of(5) { 1 } else { 1000 },
        time_limit: Some(Duration::from_secs(60)),
        settings: Settings {
            cut_round_limit: if seed.is_multiple_of(3) { 0 } else { 100 },
            uses_special_engines: seed.is_multiple_of(4),
            ..settings
        },
        ..SolveOptions::default()
    }
}

/// The oracle gets the problem before `prepare` declares unbounded slack columns integer.
fn find_witness(problem: &Problem) -> Option<Witness> {
    let stop = AtomicBool::new(false);
    let options = Options { add_cardinality_column: true, ..Options::new(Mode::Full) };
    let optimum =
        solve_by_enumeration(&presolve(problem, &options, &stop).ok()?.problem).into_optimum()?;
    Witness::new(prepare(problem, &PrepareOptions::default(), &stop).get_problem(), optimum.values)
}

#[test]
fn status_and_optimum_match_enumeration() {
    let mut failures = Vec::new();
    for seed in list_seeds() {
        let problem = generate_random_model(seed, &RandomOptions::default()).problem;
        let mut options = create_options(seed);
        options.settings.witness = find_witness(&problem);
        let (expected, result) = (solve_by_enumeration(&problem), solve(&problem, &options));
        let is_correct = match &expected {
            Answer::Infeasible => result.status == SolveStatus::Infeasible,
            Answer::Unbounded => result.status == SolveStatus::Unbounded,
            Answer::Optimal(optimum) => {
                let is_pure_integer = !problem.is_integer.contains(&false);
                let tolerance =
                    if is_pure_integer { 2e-6 } else { 1e-5 * (1.0 + optimum.objective.abs()) };
                let is_close = |objective: f64| (objective - optimum.objective).abs() <= tolerance;
                result.status == SolveStatus::Optimal && result.objective.is_some_and(is_close)
            }
        };
        if !is_correct {
            failures.push(format!("seed {seed}: expected {expected:?}, got {result:?}"));
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn count_matches_enumeration_with_and_without_a_limit() {
    let options = RandomOptions { max_continuous_count: 0, ..RandomOptions::default() };
    for seed in list_seeds() {
        let problem = generate_random_model(seed, &options).problem;
        let points = enumerate_feasible_points(&problem);
        let objectives: Vec<_> =
            points.iter().map(|point| problem.compute_objective(point)).collect();
        let objective_limit =
            objectives.get(objectives.len() / 2).copied().filter(|_| seed % 2 == 0);
        let is_within =
            |objective: &&f64| objective_limit.is_none_or(|limit| **objective <= limit + 1e-7);
        let expected = objectives.iter().filter(is_within).count() as u128;
        let options = SolveOptions { is_counting: true, objective_limit, ..create_options(seed) };
        let result = solve(&problem, &options);
        assert_eq!(
            (result.status, result.solution_count),
            (SolveStatus::Counted, expected),
            "seed {seed}"
        );
    }
}

#[test]
fn unbounded_model_reports_a_solution_within_the_objective_limit() {
    let mut builder = shunter_model::ProblemBuilder::default();
    let [x, y] = [(); 2].map(|()| builder.add_column(-1.0, 0.0, f64::INFINITY, true));
    builder.add_row(1.0, 1.0, [(x, 2.0), (y, -3.0)]);
    let options = SolveOptions { objective_limit: Some(-100.0), ..create_options(4) };
    let result = solve(&builder.build(), &options);
    assert_eq!(result.status, SolveStatus::Unbounded);
    assert!(result.objective.is_some_and(|objective| objective <= -100.0), "{result:?}");
}
