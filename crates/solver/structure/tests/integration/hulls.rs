use std::sync::atomic::AtomicBool;

use rand::{Rng, SeedableRng};
use shunter_generate::random::solve_by_enumeration;
use shunter_model::{Problem, ProblemBuilder, parse_model};
use shunter_settings::{Overrides, Scope};
use shunter_structure::{Options, reformulate_problem};

use crate::common::{INFINITY, Random, check_generated_problems, run_stage, shuffle_problem};

fn add_column(builder: &mut ProblemBuilder, random: &mut Random, upper: f64) -> usize {
    builder.add_column(f64::from(random.random_range(-1..=6)), 0.0, upper, true)
}

/// Returns the columns of a block with one or two covering rows, and perhaps a packing row.
fn add_block(builder: &mut ProblemBuilder, random: &mut Random, column_count: usize) -> Vec<usize> {
    let columns = Vec::from_iter((0..column_count).map(|_| add_column(builder, random, 2.0)));
    for _ in 0..random.random_range(1..=2) {
        let side = f64::from(random.random_range(4..=24)) / 4.0;
        let terms =
            columns.iter().map(|&column| (column, f64::from(random.random_range(3..=10)) / 2.0));
        builder.add_row(side, INFINITY, terms);
    }
    if random.random_bool(0.5) {
        builder.add_row(-INFINITY, 3.0, columns.iter().map(|&column| (column, 1.0)));
    }
    columns
}

/// Two trains, each of which has a choice between their common connection and a depot.
fn generate_connections(random: &mut Random) -> Problem {
    let builder = &mut ProblemBuilder::default();
    let add_bundle = |builder: &mut ProblemBuilder, random: &mut Random| {
        let switch = add_column(builder, random, 1.0);
        let flows = [(); 2].map(|_| add_column(builder, random, 2.0));
        builder.add_row(
            -INFINITY,
            0.0,
            flows.map(|flow| (flow, 1.0)).into_iter().chain([(switch, -3.0)]),
        );
        (switch, flows)
    };
    let connection = add_bundle(builder, random);
    for _ in 0..random.random_range(1..=2) {
        let (columns, bundles) =
            (add_block(builder, random, 2), [connection, add_bundle(builder, random)]);
        builder.add_row(
            f64::from(random.random_bool(0.7)),
            1.0,
            bundles.map(|bundle| (bundle.0, 1.0)),
        );
        let upper = if random.random_bool(0.5) { 0.0 } else { INFINITY };
        for (index, &column) in columns.iter().enumerate() {
            let flows = bundles.map(|bundle| (bundle.1[index], 1.0));
            builder.add_row(0.0, upper, flows.into_iter().chain([(column, -1.0)]));
        }
    }
    std::mem::take(builder).build()
}

/// One train, whose columns need duties with a licence.
fn generate_licences(random: &mut Random) -> Problem {
    let builder = &mut ProblemBuilder::default();
    let columns = add_block(builder, random, 3);
    let duties = Vec::from_iter((0..4).map(|_| add_column(builder, random, 1.0)));
    builder.add_row(
        1.0,
        f64::from(random.random_range(1..=2)),
        duties.iter().map(|&duty| (duty, 1.0)),
    );
    for &column in &columns[1..] {
        let weight = f64::from(random.random_range(3..=6)) / -2.0;
        let licensed =
            duties.iter().filter(|_| random.random_bool(0.6)).map(|&duty| (duty, weight));
        builder.add_row(-INFINITY, 0.0, licensed.chain([(column, 1.0)]));
    }
    std::mem::take(builder).build()
}

#[test]
fn hulls_of_connections_keep_all_points() {
    check_generated_problems("hulls", 300, generate_connections);
}

#[test]
fn hulls_with_enabling_sums_keep_all_points() {
    let scope = Scope::new(Overrides::parse_entries([("structure.enabling_sums", "on")]).unwrap());
    scope.run_inside(|| check_generated_problems("hulls", 300, generate_licences));
}

/// The train needs 2 `x` or 1 `y`. The relaxation takes a whole `y` from a third of the connection `s`.
const CONNECTION_MODEL: &str = "min x + y + 30 s + 10 gx + 40 gy
st
 3 x + 7 y >= 6
 fx + gx - x = 0
 fy + gy - y = 0
 fx + fy - 3 s <= 0
 gx + gy - 3 t <= 0
 s + t = 1
gen
 x y fx fy gx gy
bin
 s t
end";

fn parse_problem(text: &str) -> Problem {
    parse_model(text.as_bytes(), "model", None).unwrap().model.problem
}

fn solve_relaxation(problem: &Problem) -> f64 {
    let is_integer = vec![false; problem.column_count()].into();
    solve_by_enumeration(&Problem { is_integer, ..problem.clone() })
        .into_optimum()
        .unwrap()
        .objective
}

#[test]
fn lifted_facets_close_the_gap_in_any_order_and_scale() {
    for seed in 0..10 {
        let problem =
            shuffle_problem(&parse_problem(CONNECTION_MODEL), &mut Random::seed_from_u64(seed));
        assert!(solve_relaxation(&problem) < 10.0);
        assert_eq!(
            solve_relaxation(&run_stage(&problem, &Options::default()).unwrap().problem),
            22.0
        );
    }
}

#[test]
fn allowance_of_a_supply_row_is_harmless_only_with_integer_flows() {
    let text =
        CONNECTION_MODEL.replace("- x = 0", "- x >= -1e-7").replace("- y = 0", "- y >= -1e-7");
    assert!(run_stage(&parse_problem(&text), &Options::default()).is_some());
    let text = text.replace("x y fx fy gx gy", "x y");
    assert_eq!(run_stage(&parse_problem(&text), &Options::default()), None);
}

#[test]
fn nearly_attained_side_is_not_attained() {
    let problem = parse_problem(&CONNECTION_MODEL.replace(">= 6", ">= 6.000000000001"));
    assert_eq!(solve_relaxation(&run_stage(&problem, &Options::default()).unwrap().problem), 31.0);
}

#[test]
fn disabled_or_stopped_stage_returns_nothing() {
    let problem = parse_problem(CONNECTION_MODEL);
    let scope = Scope::new(Overrides::parse_entries([("structure.hulls", "off")]).unwrap());
    assert_eq!(scope.run_inside(|| run_stage(&problem, &Options::default())), None);
    assert_eq!(reformulate_problem(&problem, &Options::default(), &AtomicBool::new(true)), None);
}
