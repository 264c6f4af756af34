//! The linear model has the optimum and the count that enumeration of the stated model gives.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::{accept_solution, check_solution};
use shunter_generate::random::{enumerate_feasible_points, solve_by_enumeration};
use shunter_model::{ParsedModel, Problem, parse_model, write_mps_with_logic};
use shunter_reformulate::{ChangePenalty, JobModel, Options, Penalties, reformulate_model};

/// The first two columns are binary.
const COLUMN_COUNT: usize = 5;
type Point = [i32; COLUMN_COUNT];

struct Constraint {
    condition: Option<(usize, i32)>,
    coefficients: Point,
    relation: &'static str,
    side: i32,
    penalty: Option<i32>,
}

/// An integer model that is evaluated without any code of the product.
struct Sample {
    /// 1 to minimize, -1 to maximize.
    sign: i32,
    costs: Point,
    /// The bounds, and whether 0 is also allowed.
    domains: [(i32, i32, bool); COLUMN_COUNT],
    constraints: Vec<Constraint>,
    /// The order and the members.
    set: Option<(usize, Vec<usize>)>,
    /// The penalty and the reference.
    changes: Option<(i32, Point)>,
}

fn format_terms(coefficients: &Point) -> String {
    (0..).zip(coefficients).map(|(column, value)| format!(" {value:+} x{column}")).collect()
}

fn multiply_points(first: &Point, second: &Point) -> i32 {
    first.iter().zip(second).map(|(a, b)| a * b).sum()
}

impl Sample {
    fn generate_sample(seed: u64) -> Self {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let draw_point =
            |rng: &mut Xoshiro256PlusPlus| [0; COLUMN_COUNT].map(|_| rng.random_range(-3..=3));
        let has_penalties = seed % 2 == 1;
        let domains = std::array::from_fn(|column| {
            let lower = rng.random_range(-3..=2);
            let general = (lower, lower + rng.random_range(0..=2), rng.random_bool(0.4));
            if column < 2 { (rng.random_bool(0.1).into(), 1, false) } else { general }
        });
        let constraints = (0..rng.random_range(1..=3))
            .map(|index| Constraint {
                condition: rng
                    .random_bool(0.7)
                    .then(|| (rng.random_range(0..2), rng.random_range(0..2))),
                coefficients: match seed % 3 {
                    0 => [0, 0, rng.random_range(-2..=2), 0, 0],
                    _ => draw_point(rng),
                },
                relation: ["<=", ">=", "="][rng.random_range(0..3)],
                side: rng.random_range(-4..=4),
                penalty: (has_penalties && index == 0).then(|| rng.random_range(1..=4)),
            })
            .collect();
        let mut members = Vec::from_iter(0..COLUMN_COUNT);
        members.shuffle(rng);
        members.truncate(rng.random_range(2..=4));
        Self {
            sign: if rng.random() { 1 } else { -1 },
            costs: draw_point(rng),
            domains,
            constraints,
            set: rng.random_bool(0.6).then(|| (rng.random_range(1..=2), members)),
            changes: (has_penalties && rng.random())
                .then(|| (rng.random_range(0..=3), draw_point(rng))),
        }
    }

    /// A row states the last column's upper bound, if that is equivalent, so that it must be derived.
    fn format_lp(&self) -> String {
        let sense = if self.sign > 0 { "min" } else { "max" };
        let mut text = format!("{sense}\n{}\nst\n", format_terms(&self.costs));
        for (index, Constraint { condition, coefficients, relation, side, .. }) in
            (0..).zip(&self.constraints)
        {
            let condition = condition.map(|(column, value)| format!("x{column} = {value} ->"));
            let (condition, terms) = (condition.unwrap_or_default(), format_terms(coefficients));
            text += &format!(" r{index}: {condition}{terms} {relation} {side}\n");
        }
        let (mut bounds, mut semicontinuous) = (String::new(), String::new());
        for (column, &(lower, upper, allows_zero)) in self.domains.iter().enumerate() {
            if column + 1 == COLUMN_COUNT && upper >= 0 && self.constraints[0].penalty.is_none() {
                text += &format!(" cap: 3 x{column} <= {}\n", 3 * upper);
                bounds += &format!(" {lower} <= x{column} <= 1e12\n");
            } else {
                bounds += &format!(" {lower} <= x{column} <= {upper}\n");
            }
            semicontinuous.extend(allows_zero.then(|| format!(" x{column}")));
        }
        text +=
            &format!("bounds\n{bounds}generals\n x0 x1 x2 x3 x4\nsemi\n{semicontinuous}\nsos\n");
        if let Some((order, members)) = &self.set {
            text += &format!(" set: S{order}::");
            text.extend(
                members.iter().enumerate().rev().map(|(weight, x)| format!(" x{x}:{weight}")),
            );
        }
        text + "\nend\n"
    }

    /// Returns the objective with its penalties, if `point` is feasible.
    fn evaluate_point(&self, point: &Point) -> Option<i32> {
        let mut is_feasible =
            point.iter().zip(self.domains).all(|(&x, (lower, upper, allows_zero))| {
                (lower..=upper).contains(&x) || allows_zero && x == 0
            });
        if let Some((order, members)) = &self.set {
            let count_nonzeros =
                |columns: &[usize]| columns.iter().filter(|&&j| point[j] != 0).count();
            is_feasible &=
                members.windows(*order).any(|run| count_nonzeros(run) == count_nonzeros(members));
        }
        let mut total_penalty = self.changes.map_or(0, |(penalty, reference)| {
            point.iter().zip(reference).map(|(x, reference)| penalty * (x - reference).abs()).sum()
        });
        for row in &self.constraints {
            let difference = multiply_points(&row.coefficients, point) - row.side;
            let is_violated =
                difference > 0 && row.relation != ">=" || difference < 0 && row.relation != "<=";
            if is_violated && row.condition.is_none_or(|(column, value)| point[column] == value) {
                total_penalty += row.penalty? * difference.abs();
            }
        }
        is_feasible.then(|| multiply_points(&self.costs, point) + self.sign * total_penalty)
    }

    fn create_options(&self) -> Options {
        let pattern = self.constraints[0].penalty.map(|penalty| format!("?0={penalty}"));
        Options {
            relaxed_rows: pattern.iter().map(|pattern| pattern.parse().unwrap()).collect(),
            change_penalty: self.changes.map(|(penalty, reference)| ChangePenalty {
                penalty: penalty.into(),
                reference: reference.map(|value| Some(value.into())).to_vec(),
            }),
            is_counting: false,
            ..Options::default()
        }
    }
}

fn iterate_points() -> impl Iterator<Item = Point> {
    (0..2048).map(|bits| {
        [bits & 1, bits >> 1 & 1, (bits >> 2 & 7) - 3, (bits >> 5 & 7) - 3, (bits >> 8) - 3]
    })
}

fn parse_sample(sample: &Sample) -> ParsedModel {
    parse_model(sample.format_lp().as_bytes(), "model", None).unwrap()
}

/// Replaces the bound 1e12 by one that the row `cap` implies.
fn limit_domains(job: &JobModel) -> Problem {
    let upper = job.linear.problem.column_upper.iter();
    let column_upper = upper.map(|&upper| if upper == 1e12 { 4.0 } else { upper }).collect();
    Problem { column_upper, ..job.linear.problem.clone() }
}

#[test]
fn extended_points_have_the_stated_feasibility_and_objective() {
    for seed in 0..200 {
        let sample = Sample::generate_sample(seed);
        let ParsedModel { model, logic, .. } = parse_sample(&sample);
        let job = reformulate_model(model.clone(), &logic, &sample.create_options()).unwrap();
        let job = JobModel::decode_blob(job.encode_blob().into()).unwrap();
        for point in iterate_points() {
            let (expected, mut values) =
                (sample.evaluate_point(&point), point.map(f64::from).to_vec());
            if seed % 2 == 0 {
                let is_accepted =
                    check_solution(&model, &logic, &values, None).violations.is_empty();
                assert_eq!(is_accepted, expected.is_some(), "seed {seed}, {point:?}");
            }
            job.extend_values(&mut values);
            let objective = check_solution(&job.linear, &Default::default(), &values, None)
                .get_feasible_objective();
            assert_eq!(objective, expected.map(f64::from), "seed {seed}, {point:?}");
            let true_cost = job.evaluate_solution(&values).true_cost;
            assert_eq!(true_cost, f64::from(multiply_points(&sample.costs, &point)));
        }
    }
}

#[test]
fn overcharged_points_get_the_stated_objective() {
    let mut overcharged_count = 0;
    for seed in 0..200 {
        let sample = Sample::generate_sample(seed);
        let ParsedModel { model, logic, .. } = parse_sample(&sample);
        let job = reformulate_model(model, &logic, &sample.create_options()).unwrap();
        let (problem, penalties) =
            (&job.linear.problem, Penalties::decode_blob(job.encode_blob().into()).unwrap());
        for point in iterate_points() {
            let Some(expected) = sample.evaluate_point(&point) else { continue };
            let mut values = point.map(f64::from).to_vec();
            job.extend_values(&mut values);
            for column in (point.len()..values.len()).filter(|&j| problem.objective[j] > 0.0) {
                values[column] = (values[column] + 1.0).min(problem.column_upper[column]);
            }
            let Ok(charged) = accept_solution(problem, &mut values) else { continue };
            let (objective, values) = penalties.remove_excess_charges(problem, charged, values);
            assert_eq!(objective, f64::from(sample.sign * expected), "seed {seed}, {point:?}");
            assert_eq!(problem.compute_objective(&values), objective);
            overcharged_count += usize::from(charged > objective);
        }
    }
    assert!(overcharged_count > 1000, "{overcharged_count}");
}

#[test]
fn large_change_penalty_does_not_round_the_costs() {
    let text = "min\n 10.06 a + 0.07 b - 3.33 c + 12345.67\nst\n a + b + c >= -9\n\
                bounds\n a <= 1\n -3 <= b <= 9\n 2 <= c <= 9\ngenerals\n a b c\nend\n";
    let ParsedModel { model, logic, .. } = parse_model(text.as_bytes(), "model", None).unwrap();
    for penalty in [100.0, 1e9, 1e12, 1e15] {
        let reference = vec![Some(1.0), Some(4.0), Some(2.0)];
        let change_penalty = Some(ChangePenalty { penalty, reference });
        let options = Options { change_penalty, ..Options::default() };
        let job = reformulate_model(model.clone(), &logic, &options).unwrap();
        for (point, distance) in
            [([1.0, 4.0, 2.0], 0.0), ([0.0, 6.0, 3.0], 4.0), ([1.0, 1.0, 2.0], 3.0)]
        {
            let expected = check_solution(&model, &Default::default(), &point, None)
                .get_feasible_objective()
                .unwrap()
                + penalty * distance;
            let mut values = point.to_vec();
            job.extend_values(&mut values);
            let error = check_solution(&job.linear, &Default::default(), &values, None)
                .get_feasible_objective()
                .unwrap()
                - expected;
            assert!(error.abs() <= 1e-7 + 1e-14 * expected, "{penalty}, {point:?}: {error}");
        }
    }
}

#[test]
fn linear_model_has_the_optimum_and_the_count() {
    let (mut feasible_count, mut counted_count) = (0, 0);
    for seed in 0..600 {
        let sample = Sample::generate_sample(seed);
        let ParsedModel { model, logic, .. } = parse_sample(&sample);
        let objectives =
            Vec::from_iter(iterate_points().filter_map(|point| sample.evaluate_point(&point)));
        let expected = objectives.iter().map(|objective| sample.sign * objective).min();
        let job = reformulate_model(model.clone(), &logic, &sample.create_options()).unwrap();
        let optimum = solve_by_enumeration(&limit_domains(&job)).into_optimum();
        assert_eq!(
            optimum.map(|optimum| optimum.objective),
            expected.map(f64::from),
            "seed {seed}"
        );
        feasible_count += usize::from(expected.is_some());
        let options = Options { is_counting: true, ..sample.create_options() };
        if let Ok(job) = reformulate_model(model, &logic, &options) {
            assert_eq!(
                enumerate_feasible_points(&limit_domains(&job)).len(),
                objectives.len(),
                "seed {seed}"
            );
            counted_count += 1;
        }
    }
    assert!(feasible_count > 300 && counted_count > 150, "{feasible_count}, {counted_count}");
}

#[test]
fn written_mps_keeps_the_logical_constraints() {
    for seed in 0..200 {
        let (parsed, mut text) = (parse_sample(&Sample::generate_sample(seed)), Vec::new());
        write_mps_with_logic(&parsed.model, &parsed.logic, &mut text).unwrap();
        let written = parse_model(&text[..], "model", None).unwrap();
        assert_eq!((written.model, written.logic), (parsed.model, parsed.logic), "seed {seed}");
    }
}
