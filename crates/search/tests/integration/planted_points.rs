//! No result may exclude a point that was planted in a model with decimal or rounded data.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models and `SHUNTER_FIRST_SEED` the first seed. Models
//! that fail are written to `SHUNTER_FAILURE_DIRECTORY` if it is set.

use std::{path::Path, time::Duration};

use crate::strict_oracle::{StrictOracle, check_excused_seeds};
use shunter_generate::planted::{PlantedModel, generate_planted_model};
use shunter_model::{Problem, SparseMatrix, write_mps_file};
use shunter_relax::{ExactResult, solve_exactly, widen_problem};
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

/// A number that lies 1e-6 from a short one by chance states a strict inequality. If the planted point
/// undoes one, returns the problem with more decimal places in those numbers.
fn remove_undone_margins(planted: &PlantedModel) -> Option<Problem> {
    let problem = &planted.model.problem;
    let (oracle, widened) = (StrictOracle::new(problem), widen_problem(problem, 1e-6));
    let strict = oracle.select_limits(&widened);
    let is_refused = planted.uses_tolerance
        && strict != widened
        && complete_planted_point(&strict, planted) == ExactResult::Infeasible;
    let lengthen_numbers = |numbers: &[f64]| {
        let lengthen = |&value: &f64| match oracle.is_margin(value) {
            true => value + 1e-10 + 8.0 * f64::EPSILON * value.abs(),
            false => value,
        };
        numbers.iter().map(lengthen).collect()
    };
    let rows =
        SparseMatrix { values: lengthen_numbers(&problem.rows.values), ..problem.rows.clone() };
    is_refused.then(|| Problem {
        row_lower: lengthen_numbers(&problem.row_lower),
        row_upper: lengthen_numbers(&problem.row_upper),
        column_lower: lengthen_numbers(&problem.column_lower),
        column_upper: lengthen_numbers(&problem.column_upper),
        columns: rows.transpose(problem.column_count()),
        rows,
        ..problem.clone()
    })
}

/// Returns the objective value that an optimal result may not exceed.
fn get_objective_limit(planted: &PlantedModel) -> f64 {
    // Bounds cover the integer values of a point that needs the tolerance, but not its objective.
    let problem = &planted.model.problem;
    if !planted.uses_tolerance || !problem.is_integer.contains(&false) {
        return planted.objective + 2.0 * get_optimality_tolerance(planted.objective);
    }
    let objective = match complete_planted_point(problem, planted) {
        ExactResult::Optimal(values) => problem.compute_objective(&values),
        _ if planted.is_shifted => return f64::INFINITY,
        _ => planted.objective + 1e-2,
    };
    objective + 2.0 * get_optimality_tolerance(objective)
}

#[test]
fn optimum_is_no_worse_than_the_planted_point() {
    let mut excused_seeds = Vec::new();
    check_models(|seed, planted| {
        let settings = Settings { uses_special_engines: seed / 4 % 2 == 0, ..Settings::default() };
        let time_limit = Some(Duration::from_secs(10));
        let options = SolveOptions { seed, time_limit, settings, ..SolveOptions::default() };
        let mut result = solve(&planted.model.problem, &options);
        if result.status == SolveStatus::Infeasible
            && let Some(problem) = remove_undone_margins(planted)
        {
            excused_seeds.push(seed);
            result = solve(&problem, &options);
        }
        let (status, bound, limit) = (result.status, result.bound, get_objective_limit(planted));
        match result.objective {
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
    check_excused_seeds(&excused_seeds, crate::seeds::list_seeds(SEED_COUNT).count(), 0.001);
}
