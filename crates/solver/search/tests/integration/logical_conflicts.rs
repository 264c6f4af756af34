//! The conflict of a model with logical constraints has no solution in that model, by enumeration.

use std::sync::atomic::AtomicBool;

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{ParsedModel, parse_model};
use shunter_reformulate::{Options, reformulate_model};
use shunter_search::explain_conflict;

/// The first two columns are binary. The others have the stated bounds 0 and 1e5.
const COLUMN_COUNT: usize = 5;
/// The enumeration exceeds every bound that the rows imply.
const MAX_VALUE: i32 = 9;
type Point = [i32; COLUMN_COUNT];

struct Constraint {
    name: String,
    condition: Option<(usize, i32)>,
    coefficients: Point,
    sides: (i32, i32),
}

struct Sample {
    constraints: Vec<Constraint>,
    /// The order and the members.
    set: (usize, Vec<usize>),
    /// The last column is 0 or at least this value.
    threshold: i32,
}

impl Sample {
    fn generate_sample(seed: u64) -> Self {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut constraints = Vec::new();
        let mut add_constraint = |condition, coefficients, sides| {
            let name = format!("r{}", constraints.len());
            constraints.push(Constraint { name, condition, coefficients, sides });
        };
        for column in 2..COLUMN_COUNT {
            let mut coefficients = [0; COLUMN_COUNT];
            coefficients[column] = 1;
            if rng.random_bool(0.3) {
                for value in 0..2 {
                    let side = rng.random_range(-1..=3);
                    add_constraint(Some((0, value)), coefficients, (i32::MIN, side));
                }
            } else {
                coefficients[rng.random_range(0..column)] = rng.random_range(-1..=1);
                add_constraint(None, coefficients, (i32::MIN, rng.random_range(0..=2)));
            }
        }
        for _ in 0..rng.random_range(2..=4) {
            let condition =
                rng.random_bool(0.5).then(|| (rng.random_range(0..2), rng.random_range(0..2)));
            let coefficients = [0; COLUMN_COUNT].map(|_| rng.random_range(-1..=3) / 2);
            let side = rng.random_range(0..=4);
            let sides = [(side, side), (side, i32::MAX), (i32::MIN, side)][rng.random_range(0..3)];
            add_constraint(condition, coefficients, sides);
        }
        let mut members = Vec::from_iter(0..COLUMN_COUNT);
        members.shuffle(rng);
        members.truncate(rng.random_range(1..=3));
        let set = (rng.random_range(1..=2), members);
        Self { constraints, set, threshold: rng.random_range(1..=3) }
    }

    fn format_lp(&self) -> String {
        let mut text = String::from("min\n x0 + x1 + x2 + x3 + x4\nst\n");
        for Constraint { name, condition, coefficients, sides } in &self.constraints {
            text += &format!(" {name}:");
            text.extend(condition.map(|(column, value)| format!(" x{column} = {value} ->")));
            text.extend((0..).zip(coefficients).map(|(column, x)| format!(" {x:+} x{column}")));
            text += &match *sides {
                (i32::MIN, upper) => format!(" <= {upper}\n"),
                (lower, i32::MAX) => format!(" >= {lower}\n"),
                (side, _) => format!(" = {side}\n"),
            };
        }
        text += &format!(
            "bounds\n x0 <= 1\n x1 <= 1\n x2 <= 1e5\n x3 <= 1e5\n {} <= x4 <= 1e5\n\
             generals\n x0 x1 x2 x3 x4\nsemi\n x4\nsos\n set: S{}::",
            self.threshold, self.set.0
        );
        text.extend((1..).zip(&self.set.1).map(|(weight, x)| format!(" x{x}:{weight}")));
        text + "\nend\n"
    }

    /// Applies only the constraints in `names`.
    fn is_feasible(&self, point: &Point, names: &[String]) -> bool {
        let has_name = |prefix: &str| names.iter().any(|name| name.starts_with(prefix));
        let is_satisfied = |row: &Constraint| {
            let activity = row.coefficients.iter().zip(point).map(|(a, x)| a * x).sum();
            (row.sides.0..=row.sides.1).contains(&activity)
                || row.condition.is_some_and(|(column, value)| point[column] != value)
                || !names.contains(&row.name)
        };
        let (order, members) = &self.set;
        let count_nonzeros = |columns: &[usize]| columns.iter().filter(|&&j| point[j] != 0).count();
        let is_set_satisfied = members.len() <= *order
            || members.windows(*order).any(|run| count_nonzeros(run) == count_nonzeros(members));
        self.constraints.iter().all(is_satisfied)
            && (is_set_satisfied || !has_name("set (SOS"))
            && (point[4] == 0 || point[4] >= self.threshold || !has_name("x4 (semicontinuous"))
    }

    fn find_solution(&self, names: &[String]) -> Option<Point> {
        let base = MAX_VALUE + 1;
        let decode_point = |code: i32| {
            let rest = code / 4;
            [code % 2, code / 2 % 2, rest % base, rest / base % base, rest / base / base]
        };
        (0..4 * base.pow(3)).map(decode_point).find(|point| self.is_feasible(point, names))
    }
}

/// Returns the names in the conflict that presolve finds.
fn find_conflict(text: &str, is_translated: bool) -> Option<Vec<String>> {
    let ParsedModel { model, logic, .. } = parse_model(text.as_bytes(), "model", None).unwrap();
    let job = reformulate_model(model, &logic, &Options::default()).unwrap();
    let stop = AtomicBool::new(false);
    let rows = shunter_presolve::presolve(
        &job.linear.problem,
        &shunter_presolve::Options::new(shunter_presolve::Mode::Full),
        &stop,
    )
    .err()?
    .rows;
    let (_, constraints) = explain_conflict("presolve", job.encode_blob().into(), &rows);
    let rows = if is_translated { constraints } else { rows };
    Some(rows.into_iter().map(|row| job.linear.row_names[row].clone()).collect())
}

#[test]
fn conflicts_have_no_solution_in_the_stated_model() {
    let (mut conflict_count, mut untranslated_error_count) = (0, 0);
    for seed in 0..3000 {
        let sample = Sample::generate_sample(seed);
        let text = sample.format_lp();
        let Some(names) = find_conflict(&text, true) else { continue };
        assert_eq!(sample.find_solution(&names), None, "seed {seed}, {names:?}\n{text}");
        conflict_count += 1;
        let linear_names = find_conflict(&text, false).unwrap();
        untranslated_error_count += usize::from(sample.find_solution(&linear_names).is_some());
    }
    assert!(conflict_count > 1000, "{conflict_count}");
    assert!(untranslated_error_count > 100, "{untranslated_error_count}");
}

#[test]
fn conflict_omits_an_indicator_that_only_repeats_a_derived_bound() {
    let text = "min\n x + y + z\nst\n night: z = 1 -> x <= 40\n capacity: x + y <= 100\n\
                demand: x >= 150\nbinaries\n z\nend\n";
    let mut names = find_conflict(text, true).unwrap();
    names.sort_unstable();
    assert_eq!(names, ["capacity", "demand"]);
}
