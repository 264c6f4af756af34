//! A model has one set of solutions, whatever its size, the cutoff, the start and the thread count.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models and `SHUNTER_FIRST_SEED` the first seed.

mod model;
mod oracle;
#[path = "../integration/seeds/mod.rs"]
mod seeds;

use std::time::Duration;

use model::FixedModel;
use oracle::{Assignment, Completion};
use shunter_model::ProblemBuilder;
use shunter_search::{SolveOptions, SolveResult, SolveStatus, solve};
use shunter_tree::get_optimality_tolerance;

/// Above the nonzero counts at which presolve and the exact solves change their method.
const PADDING_NONZERO_COUNT: usize = 5_200;
/// Above that for sub-MIPs. An infeasible model of this size may search 10 s for its conflict.
const LARGE_PADDING_NONZERO_COUNT: usize = 21_000;
/// The objective of a point that needs the tolerance depends on how it spreads its violations.
const MAX_TOLERANCE_GAIN: f64 = 0.01;

#[derive(Clone, Copy, Debug)]
enum Variant {
    Plain,
    Padding,
    DistantCutoff,
    CutoffAtOptimum,
    Start,
    /// A start that uses the whole tolerance, in a model that may be large.
    InexactStart,
    FourThreads,
}

/// Adds redundant rows on the first column and on further ones without a cost.
fn add_padding(builder: &mut ProblemBuilder, nonzero_count: usize) {
    let columns = Vec::from_iter((0..9).map(|_| builder.add_column(0.0, 0.0, 1.0, true)));
    for _ in 0..nonzero_count / 10 {
        builder.add_row(-99.0, 99.0, columns.iter().chain([&0]).map(|&column| (column, 1.0)));
    }
}

fn find_lowest_objective<'a>(completions: impl Iterator<Item = &'a Completion>) -> f64 {
    completions.fold(f64::INFINITY, |lowest, completion| lowest.min(completion.objective))
}

fn solve_variant(
    model: &FixedModel,
    assignments: &[Assignment],
    variant: Variant,
    seed: u64,
) -> SolveResult {
    let (mut builder, time_limit) = (model.create_builder(), Some(Duration::from_secs(60)));
    let mut options = SolveOptions { seed, time_limit, ..SolveOptions::default() };
    let mut exact_points = assignments.iter().filter_map(|assignment| assignment.exact.as_ref());
    match variant {
        Variant::Plain => {}
        Variant::Padding if seed.is_multiple_of(7) && exact_points.next().is_some() => {
            add_padding(&mut builder, LARGE_PADDING_NONZERO_COUNT);
        }
        Variant::Padding => add_padding(&mut builder, PADDING_NONZERO_COUNT),
        Variant::DistantCutoff => options.objective_limit = Some(1e10),
        Variant::CutoffAtOptimum => {
            let optimum = Some(find_lowest_objective(exact_points)).filter(|x| x.is_finite());
            options.objective_limit = optimum.map(|value| (value * 1e9 + 0.01).ceil() / 1e9);
        }
        Variant::Start => {
            let start = exact_points.next_back().or(assignments.last().map(|last| &last.loose));
            options.start_solution =
                start.map(|start| start.values.iter().copied().map(Some).collect());
        }
        Variant::InexactStart => {
            if seed.is_multiple_of(7) && exact_points.next().is_some() {
                add_padding(&mut builder, LARGE_PADDING_NONZERO_COUNT);
            }
            let starts = assignments.iter().map(|assignment| &assignment.loose);
            let start = starts.min_by(|first, second| first.objective.total_cmp(&second.objective));
            options.start_solution = start.map(|start| {
                let get_value = |column| Some(start.values.get(column).copied().unwrap_or(0.0));
                (0..builder.objective.len()).map(get_value).collect()
            });
        }
        Variant::FourThreads => options.thread_count = 4,
    }
    solve(&builder.build(), &options)
}

fn check_result(
    model: &FixedModel,
    assignments: &[Assignment],
    result: &SolveResult,
) -> Result<(), String> {
    let exact = find_lowest_objective(assignments.iter().filter_map(|one| one.exact.as_ref()));
    let inexact = assignments.iter().filter(|one| one.exact.is_none());
    let covered = find_lowest_objective(inexact.filter_map(|one| one.covered.as_ref()));
    let (objective, values) = match (result.status, result.objective, &result.values) {
        (SolveStatus::Infeasible, ..) if exact.min(covered).is_infinite() => return Ok(()),
        (SolveStatus::Optimal, Some(objective), Some(values)) => (objective, values),
        (status, ..) => return Err(format!("{status:?}; exact {exact}, covered {covered}")),
    };
    let has_same_integers = |assignment: &&Assignment| {
        let mut columns = model.columns.iter().zip(&assignment.loose.values).zip(&**values);
        columns.all(|((column, expected), value)| !column.is_integer || expected == value)
    };
    let own = assignments.iter().find(has_same_integers).ok_or(format!("refused {values:?}"))?;
    let tolerance = 1.01 * get_optimality_tolerance(objective);
    let lowest = match &own.exact {
        Some(_) => model.complete_with_data_noise(values).ok_or("no completion")?.objective,
        // Where such rows conflict, each point between them needs the tolerance.
        None if model.has_nearly_parallel_rows() => own.loose.objective,
        None => own.loose.objective.max(own.least.objective - MAX_TOLERANCE_GAIN),
    };
    if objective < lowest - tolerance {
        Err(format!("objective {objective} gains from the tolerance; expected {lowest}"))
    } else if objective > exact + tolerance || result.bound > objective.min(exact + tolerance) {
        Err(format!("objective {objective}, bound {}; exact {exact}", result.bound))
    } else if objective > covered + MAX_TOLERANCE_GAIN {
        Err(format!("objective {objective}; covered {covered}"))
    } else {
        Ok(())
    }
}

/// Returns the assignments that the rule accepts. There are two alternatives if only a chain of columns
/// amplifies the tolerance, since a solve does not examine every chain, or if no proof covers a strict solution.
fn list_solution_sets(model: &FixedModel) -> Vec<Vec<Assignment>> {
    if model.has_strict_continuous_part() {
        return vec![model.enumerate_assignments(true)];
    }
    let loose = model.enumerate_assignments(false);
    if !model.amplifies_tolerance(model.columns.len()) {
        return vec![loose];
    }
    let strict = model.enumerate_assignments(true);
    if strict.is_empty() {
        vec![loose]
    } else if model.amplifies_tolerance(1) && strict.iter().any(|one| one.meets_strict_rule) {
        vec![strict]
    } else {
        vec![loose, strict]
    }
}

fn check_seeds(seeds: impl IntoIterator<Item = u64>) {
    use Variant::*;
    let mut failures = Vec::new();
    for seed in seeds {
        let model = FixedModel::generate_from_seed(seed);
        let mut alternatives = list_solution_sets(&model);
        for variant in
            [Plain, Padding, DistantCutoff, CutoffAtOptimum, Start, InexactStart, FourThreads]
        {
            let result = solve_variant(&model, &alternatives[0], variant, seed);
            // One alternative has to accept all variants.
            while alternatives.len() > 1
                && let Some(index) =
                    alternatives.iter().position(|set| check_result(&model, set, &result).is_err())
            {
                alternatives.remove(index);
            }
            if let Err(message) = check_result(&model, &alternatives[0], &result) {
                eprintln!("{model:?} gives {:?}", result.values);
                failures.push(format!("seed {seed} {:?} {variant:?}: {message}", model.features));
            }
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn every_variant_has_the_optimum_of_the_rule() {
    check_seeds(seeds::list_seeds(600));
}

/// Strict, nearly parallel rows conflict by 1e-11.
#[test]
fn tiny_strict_conflict_is_refused() {
    check_seeds([19_194, 27_034]);
}

/// A violation of 8e-10 is worth 27.
#[test]
fn rows_parallel_within_their_rounding_give_no_gain() {
    check_seeds([30_595]);
    check_seeds([12_550; 20]);
}

/// The coefficients 2999.999999997 and 3000 differ by less than the noise of a computed number.
#[test]
fn rows_dependent_up_to_data_noise_stay_dependent() {
    check_seeds([209_542]);
}

/// The pool finishes during the solve for the least violation.
#[test]
fn solution_near_the_tolerance_is_not_below_the_bound() {
    check_seeds([87_676]);
}

#[test]
fn better_point_that_needs_the_tolerance_is_found() {
    check_seeds([25_337, 58_288, 88_454, 93_185].repeat(20));
}

/// With a start, a sub-MIP finds a point that violates a row by 6e-7, and gains 0.12.
#[test]
fn start_leaves_no_large_gain_from_spare_tolerance() {
    check_seeds([84_323; 10]);
}

#[test]
fn count_is_that_of_the_rule() {
    for seed in seeds::list_seeds(600) {
        let model = FixedModel::generate_from_seed(seed);
        if model.columns.iter().any(|column| !column.is_integer) {
            continue;
        }
        let assignments = model.enumerate_assignments(false);
        let objectives = Vec::from_iter(assignments.iter().map(|one| one.loose.objective));
        let middle = objectives.get(objectives.len() / 2).copied().unwrap_or(0.0);
        for objective_limit in [None, Some(middle), Some(middle - 3e-7 - 1e-14 * middle.abs())] {
            let options = SolveOptions { is_counting: true, objective_limit, ..Default::default() };
            let result = solve(&model.create_builder().build(), &options);
            let limit = objective_limit.unwrap_or(f64::INFINITY);
            let expected = objectives.iter().filter(|&&objective| objective <= limit).count();
            assert_eq!(
                (result.status, result.solution_count),
                (SolveStatus::Counted, expected as u128),
                "seed {seed}, limit {limit}"
            );
        }
    }
}
