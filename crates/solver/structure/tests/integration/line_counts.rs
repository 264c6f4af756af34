use rand::Rng;
use shunter_model::{Problem, ProblemBuilder};
use shunter_settings::{Overrides, Scope};

use crate::common::{INFINITY, Random, check_generated_problems};

/// Three sections with three rows each, which share all but two of their lines with the next section.
fn generate_line_plan(random: &mut Random) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..14 {
        builder.add_column(f64::from(random.random_range(-2..20)), 0.0, 1.0, true);
    }
    for lines in [0..12, 1..13, 2..14] {
        for (lower, upper) in [(1.0, INFINITY), (2.5, INFINITY), (0.0, 6.0)] {
            let weights = [(); 2].map(|_| f64::from(random.random_range(2..8)) / 2.0);
            builder.add_row(lower, upper, lines.clone().map(|line| (line, weights[line % 2])));
        }
    }
    builder.build()
}

/// Six lines with up to two further cars, in rows that differ in the capacity of a line without them.
fn generate_line_cars(random: &mut Random) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..6 {
        let line = builder.add_column(f64::from(random.random_range(-2..20)), 0.0, 1.0, true);
        let (cost, upper) =
            (f64::from(random.random_range(-2..9)) / 4.0, random.random_range(1..=2));
        let cars = builder.add_column(cost, 0.0, upper.into(), true);
        builder.add_row(
            -INFINITY,
            0.0,
            [(cars, 2.0), (line, f64::from(random.random_range(-5..=-3)))],
        );
    }
    for _ in 0..5 {
        let weights = [f64::from(random.random_range(1..5)), 0.5];
        builder.add_row(
            f64::from(random.random_range(1..5)),
            12.0,
            (0..12).map(|column| (column, weights[column % 2])),
        );
    }
    builder.build()
}

fn check_small_problems(step_name: &str, generate_problem: fn(&mut Random) -> Problem) {
    let entries = [("structure.min_section_length", "8"), ("structure.min_columns_per_count", "1")];
    Scope::new(Overrides::parse_entries(entries).unwrap())
        .run_inside(|| check_generated_problems(step_name, 100, generate_problem));
}

#[test]
fn counts_of_line_plans_keep_all_points() {
    check_small_problems("line_counts", generate_line_plan);
}

#[test]
fn options_of_lines_keep_all_points() {
    check_small_problems("line_options", generate_line_cars);
}
