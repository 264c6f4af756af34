//! No result may exclude a point that was planted in a model with decimal or rounded data.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models and `SHUNTER_FIRST_SEED` the first seed. Models
//! that fail are written to `SHUNTER_FAILURE_DIRECTORY` if it is set.

use std::{path::Path, time::Duration};

use crate::exact_data::build_canonical_problem;
use shunter_generate::planted::{PlantedModel, generate_planted_model};
use shunter_model::{Problem, write_mps_file};
use shunter_relax::{ExactResult, solve_exactly};
use shunter_search::{Settings, SolveOptions, SolveStatus, solve};
use shunter_tree::get_optimality_tolerance;

const SEED_COUNT: u64 = 2000;
/// Rows that are parallel up to rounding, sides over 1e9, a sole solution below the exact bound,
/// leaves that only rational arithmetic closes, and a bound just above a lattice point.
const REGRESSION_SEEDS: [u64; 10] =
    [34_118, 9359, 28_699, 63_879, 34_949, 129_563, 138_942, 141_116, 326_171, 454_382];

/// Runs `check` on the model of each seed, and reports all failures together.
fn check_models(mut check: impl FnMut(u64, &PlantedModel) -> Result<(), String>) {
    let mut failures = Vec::new();
    for seed in crate::seeds::list_seeds(SEED_COUNT).chain(REGRESSION_SEEDS) {
        let planted = generate_planted_model(seed);
        let Err(message) = check(seed, &planted) else { continue };
        failures.push(format!("seed {seed} ({:?}): {message}", planted.kind));
        if let Ok(directory) = std::env::var("SHUNTER_FAILURE_DIRECTORY") {
            let path = Path::new(&directory).join(format!("{seed}.mps"));
            write_mps_file(&planted.model, &path).unwrap();
            std::fs::write(path.with_extension("txt"), format!("{:?}", planted.values)).unwrap();
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}

/// Solves `problem` with the integer values of the planted point.
fn complete_planted_point(problem: &Problem, planted: &PlantedModel) -> ExactResult {
    let fix_integers = |bounds: &[f64]| {
        let select = |column: usize| {
            if problem.is_integer[column] { planted.values[column] } else { bounds[column] }
        };
        (0..bounds.len()).map(select).collect()
    };
    let (column_lower, column_upper) =
        (fix_integers(&problem.column_lower), fix_integers(&problem.column_upper));
    solve_exactly(&Problem { column_lower, column_upper, ..problem.clone() }, &|| false)
}

/// Returns the objective that an optimum may not exceed, or `None` if the allowances exclude the planted point.
fn get_objective_limit(problem: &Problem, planted: &PlantedModel) -> Option<f64> {
    let objective = match planted.uses_tolerance.then(|| complete_planted_point(problem, planted)) {
        None => planted.objective,
        Some(ExactResult::Optimal(values)) => problem.compute_objective(&values),
        Some(_) => return None,
    };
    Some(objective + 2.0 * get_optimality_tolerance(objective))
}

#[test]
fn optimum_is_no_worse_than_the_planted_point() {
    check_models(|seed, planted| {
        let settings = Settings { uses_special_engines: seed / 4 % 2 == 0, ..Settings::default() };
        let time_limit = Some(Duration::from_secs(10));
        let options = SolveOptions { seed, time_limit, settings, ..SolveOptions::default() };
        let problem = build_canonical_problem(&planted.model.problem);
        let result = solve(&problem, &options);
        let (status, bound, limit) =
            (result.status, result.bound, get_objective_limit(&problem, planted));
        match result.objective {
            Some(objective)
                if status == SolveStatus::Optimal
                    && limit.is_some_and(|limit| objective > limit) =>
            {
                Err(format!("wrong optimum {objective}, planted {}", planted.objective))
            }
            Some(objective) if bound > objective => {
                Err(format!("bound {bound} is above objective {objective}"))
            }
            None if status == SolveStatus::Infeasible && limit.is_none() => Ok(()),
            _ if status != SolveStatus::Optimal => Err(format!("status {status:?}")),
            _ => Ok(()),
        }
    });
}
