//! A cost relaxation contains each feasible point, and its points complete to feasible ones.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_model::{Problem, ProblemBuilder};
use shunter_presolve::{CostRelaxation, Mode, Options, presolve};

const TERM_COUNT: usize = 1200;
const INFINITY: f64 = f64::INFINITY;

/// Adds the row times `factor`.
fn add_scaled_row(
    builder: &mut ProblemBuilder,
    sides: [f64; 2],
    entries: Vec<(usize, f64)>,
    factor: f64,
) {
    let [first, second] = sides.map(|side| side * factor);
    let entries = entries.into_iter().map(|(column, value)| (column, value * factor));
    builder.add_row(first.min(second), first.max(second), entries);
}

/// Returns a problem with an integer total, and a feasible point whose total is as low as its terms allow.
fn generate_problem(random: &mut impl Rng) -> (Problem, Vec<f64>) {
    let (mut builder, mut values, mut terms) = (ProblemBuilder::default(), Vec::new(), Vec::new());
    for _ in 0..TERM_COUNT {
        let cost = f64::from(random.random_range(1..400)) / 4.0;
        terms.push((builder.add_column(0.0, 0.0, 1.0, true), cost));
        values.push(f64::from(random.random_bool(0.3)));
    }
    let constant = f64::from(random.random_range(-1000..1000));
    let sum: f64 = terms.iter().map(|&(column, cost)| cost * values[column]).sum();
    terms.push((builder.add_column(0.0, 0.0, INFINITY, false), 2.0));
    values.push((sum.ceil() - sum) / 2.0);
    if random.random() {
        let subtotal = builder.add_column(0.0, 0.0, INFINITY, false);
        builder.add_row(0.0, 0.0, terms.into_iter().chain([(subtotal, -1.0)]));
        terms = vec![(subtotal, 1.0)];
        values.push(sum.ceil());
    }
    // With a `sign` of -1, the total is a profit.
    let (sign, amount) = (if random.random() { 1.0 } else { -1.0 }, sum.ceil() + constant);
    let limit = if random.random() { amount } else { INFINITY };
    let total = builder.add_column(sign, -limit, limit, true);
    values.push(sign * amount);
    terms.push((total, -sign));
    let lower = if random.random() { -constant } else { -INFINITY };
    let factors = [(); 2].map(|()| [1.0, -1.0, 2.0, -0.5][random.random_range(0..4)]);
    add_scaled_row(&mut builder, [lower, -constant], terms, factors[0]);
    if random.random() {
        let entries = vec![(total, sign), (builder.add_column(0.125, 0.0, INFINITY, false), -1.0)];
        add_scaled_row(&mut builder, [-INFINITY, 5000.0], entries, factors[1]);
        values.push(amount - 5000.0);
    }
    (builder.build(), values)
}

#[test]
fn relaxation_keeps_feasible_points_and_completion_restores_their_totals() {
    for seed in 0..400 {
        let (problem, mut values) = generate_problem(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let expected_objective = accept_solution(&problem, &mut values).unwrap();
        let relaxation = CostRelaxation::from_problem(&problem, &[]).unwrap();
        let verdict = accept_solution(&relaxation.problem, &mut values);
        assert_eq!(verdict, Ok(expected_objective), "seed={seed}");

        values[TERM_COUNT..].fill(0.0);
        relaxation.complete_totals(&problem, &mut values);
        assert_eq!(accept_solution(&problem, &mut values), Ok(expected_objective), "seed={seed}");

        // A bound of the total stays in the relaxation.
        values[..TERM_COUNT].fill(1.0);
        relaxation.complete_totals(&problem, &mut values);
        let verdicts = [&problem, &relaxation.problem]
            .map(|problem| accept_solution(problem, &mut values).is_ok());
        assert_eq!(verdicts[0], verdicts[1], "seed={seed}");
    }
}

#[test]
fn vehicle_counts_and_excess_columns_are_no_totals() {
    for (is_integer, capacity, side) in [(true, 40.0, 0.0), (false, 1.0, 100.0)] {
        let mut builder = ProblemBuilder::default();
        for _ in 0..2 {
            let mut entries = Vec::from_iter(
                (0..TERM_COUNT).map(|_| (builder.add_column(0.0, 0.0, 1.0, true), 3.0)),
            );
            entries.push((builder.add_column(1.0, 0.0, INFINITY, is_integer), -capacity));
            builder.add_row(-INFINITY, side, entries);
        }
        assert_eq!(CostRelaxation::from_problem(&builder.build(), &[]), None);
    }
}

#[test]
fn total_with_an_allowance_is_substituted_unless_its_bound_can_bind() {
    const COLUMN_COUNT: usize = 12_000;
    const ALLOWANCE: f64 = 9.99e-7;
    for (sign, has_demand) in [(1.0, true), (-1.0, true), (1.0, false), (-1.0, false)] {
        let (mut builder, mut random) =
            (ProblemBuilder::default(), Xoshiro256PlusPlus::seed_from_u64(1));
        let mut terms = Vec::from_iter((0..COLUMN_COUNT).map(|_| {
            let cost = f64::from(random.random_range(1_000_000..9_000_000)) / 1e6;
            (builder.add_column(0.0, 0.0, 1.0, true), cost)
        }));
        let limit = sign * INFINITY;
        let total = builder.add_column(sign, limit.min(0.0), limit.max(0.0), false);
        terms.push((total, -sign));
        builder.add_row(-ALLOWANCE, ALLOWANCE, terms);
        for row in 0..COLUMN_COUNT {
            let mut entries =
                [0, 1, 5, 17].map(|shift| ((row + shift) % COLUMN_COUNT, 1.0)).to_vec();
            if !has_demand {
                entries.push((builder.add_column(3.0, 0.0, 1.0, true), 1.0));
            }
            builder.add_row(1.0, INFINITY, entries);
        }
        let options = Options::new(Mode::Full);
        let presolved = presolve(&builder.build(), &options, &Default::default()).unwrap();
        let has_total = (0..presolved.problem.column_count())
            .any(|column| presolved.postsolve.get_original_column(column) == Some(total));
        assert_eq!(has_total, !has_demand, "sign={sign}");
        let values = presolved.postsolve.restore_solution(&presolved.problem.column_upper);
        if has_demand {
            let objective = presolved.problem.compute_objective(&presolved.problem.column_upper);
            assert!((sign * values[total] - objective).abs() < 1e-8, "sign={sign}");
        }
    }
}
