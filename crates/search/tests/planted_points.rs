//! No result may exclude a point that was planted in a model with decimal or rounded data.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models and `SHUNTER_FIRST_SEED` the first seed. Models
//! that fail are written to `SHUNTER_FAILURE_DIRECTORY` if it is set.

mod seeds;

use std::{path::Path, time::Duration};

use shunter_generate::planted::{PlantedModel, generate_planted_model};
use shunter_model::{Problem, write_mps_file};
use shunter_relax::{ExactResult, solve_exactly};
use shunter_search::{Settings, SolveOptions, SolveStatus, find_strict_violations, solve};
use shunter_tree::get_optimality_tolerance;

/// Rows that are parallel up to rounding, sides over 1e9, a sole solution below the exact bound,
/// leaves that only rational arithmetic closes, and a bound just above a lattice point.
const REGRESSION_SEEDS: [u64; 10] =
    [34_118, 9359, 28_699, 63_879, 34_949, 129_563, 138_942, 141_116, 326_171, 454_382];

/// Runs `check` on the model of each seed, and reports all failures together.
fn check_models(check: impl Fn(u64, &PlantedModel) -> Result<(), String>) {
    let mut failures = Vec::new();
    for seed in seeds::list_seeds(2000).chain(REGRESSION_SEEDS) {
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

/// Returns the objective value that an optimal result may not exceed.
fn get_objective_limit(planted: &PlantedModel) -> f64 {
    // Bounds cover the integer values of a point that needs the tolerance, but not its objective.
    let problem = &planted.model.problem;
    if !planted.uses_tolerance || !problem.is_integer.contains(&false) {
        return planted.objective + 2.0 * get_optimality_tolerance(planted.objective);
    }
    let fix_integers = |bounds: &[f64]| {
        let select = |column: usize| {
            if problem.is_integer[column] { planted.values[column] } else { bounds[column] }
        };
        (0..bounds.len()).map(select).collect()
    };
    let (column_lower, column_upper) =
        (fix_integers(&problem.column_lower), fix_integers(&problem.column_upper));
    let fixed = Problem { column_lower, column_upper, ..problem.clone() };
    let objective = match solve_exactly(&fixed, &|| false) {
        ExactResult::Optimal(values) => problem.compute_objective(&values),
        _ if planted.is_shifted => return f64::INFINITY,
        _ => planted.objective + 1e-2,
    };
    objective + 2.0 * get_optimality_tolerance(objective)
}

#[test]
fn optimum_is_no_worse_than_the_planted_point() {
    check_models(|seed, planted| {
        let settings = Settings { uses_special_engines: seed / 4 % 2 == 0, ..Settings::default() };
        let time_limit = Some(Duration::from_secs(10));
        let options = SolveOptions { seed, time_limit, settings, ..SolveOptions::default() };
        let result = solve(&planted.model.problem, &options);
        let (status, bound, limit) = (result.status, result.bound, get_objective_limit(planted));
        // A side that lies 1e-6 from a short number by chance states a strict inequality.
        let is_refused = planted.uses_tolerance
            && !find_strict_violations(&planted.model.problem, &planted.values).is_empty();
        match result.objective {
            None if status == SolveStatus::Infeasible && is_refused => Ok(()),
            Some(objective) if status == SolveStatus::Optimal && objective > limit => {
                Err(format!("wrong optimum {objective}, planted {}", planted.objective))
            }
            Some(objective) if bound > objective => {
                Err(format!("bound {bound} is above objective {objective}"))
            }
            _ if status != SolveStatus::Optimal => Err(format!("status {status:?}")),
            _ => Ok(()),
        }
    });
}
