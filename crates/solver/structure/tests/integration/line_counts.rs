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

#[test]
fn counts_of_line_plans_keep_all_points() {
    let overrides = Overrides::parse_entries([("structure.min_section_length", "8")]).unwrap();
    Scope::new(overrides)
        .run_inside(|| check_generated_problems("line_counts", 100, generate_line_plan));
}
