use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_heuristics::{ChoiceMethod, ChoiceSearch};
use shunter_model::{Problem, ProblemBuilder};

const ROW_COUNT: usize = 120;

/// The first `ROW_COUNT` columns cover one row each at cost 9, and form the start. The next 30 are a
/// partition at 4 a row, and the others are random sets at 4.2 a row or more, so the optimum is 480.
fn build_planted_problem(add_rows: impl FnOnce(&mut ProblemBuilder)) -> (Problem, Vec<f64>) {
    let (mut random, mut builder) =
        (Xoshiro256PlusPlus::seed_from_u64(1), ProblemBuilder::default());
    let (mut rows, mut order) = (vec![Vec::new(); ROW_COUNT], Vec::from_iter(0..ROW_COUNT));
    let mut add_column = |cost: f64, covered_rows: &[usize]| {
        let column = builder.add_column(cost, 0.0, 1.0, true);
        covered_rows.iter().for_each(|&row| rows[row].push((column, 1.0)));
    };
    (0..ROW_COUNT).for_each(|row| add_column(9.0, &[row]));
    order.chunks(4).for_each(|chunk| add_column(16.0, chunk));
    for _ in 0..10 {
        order.shuffle(&mut random);
        order.chunks(3).for_each(|chunk| add_column(random.random_range(12.6..15.0), chunk));
    }
    for (row, entries) in rows.into_iter().enumerate() {
        builder.add_row(1.0, if row % 2 == 0 { 1.0 } else { f64::INFINITY }, entries);
    }
    add_rows(&mut builder);
    let problem = builder.build();
    let start = (0..problem.column_count()).map(|column| f64::from(column < ROW_COUNT)).collect();
    (problem, start)
}

/// Returns the best objective of the method that does worst.
fn find_best_objective((problem, start): (Problem, Vec<f64>)) -> f64 {
    let mut search = ChoiceSearch::new(&problem, &start, 0).unwrap();
    let verify_point = |point: Vec<(u32, f64)>| {
        let mut values = start.clone();
        point.into_iter().for_each(|(column, value)| values[column as usize] = value);
        shunter_acceptance::accept_solution(&problem, &mut values).ok()
    };
    let run_method = |method| {
        let points = search.find_points(method, &start, 0.0, 500, &|| false);
        points.into_iter().filter_map(verify_point).fold(f64::INFINITY, f64::min)
    };
    [ChoiceMethod::Wedelin, ChoiceMethod::BeliefPropagation { temperature: 0.045 }]
        .map(run_method)
        .into_iter()
        .fold(0.0, f64::max)
}

#[test]
fn finds_a_planted_partition() {
    assert_eq!(find_best_objective(build_planted_problem(|_| {})), 480.0);
}

#[test]
fn respects_a_packing_row_that_excludes_the_partition() {
    let objective = find_best_objective(build_planted_problem(|builder| {
        builder.add_row(f64::NEG_INFINITY, 1.0, [(ROW_COUNT, 1.0), (ROW_COUNT + 1, 1.0)]);
    }));
    assert!(objective > 480.0 && objective <= 500.0, "objective is {objective}");
}

/// Task `i` costs 100 with a scarce resource, of which there are 40, and `101 + i` without.
#[test]
fn gives_a_capacity_to_the_columns_that_gain_most() {
    let (mut builder, mut usage) = (ProblemBuilder::default(), Vec::new());
    for task in 0..60 {
        let columns = [100, 101 + task].map(|cost| builder.add_column(cost.into(), 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, columns.map(|column| (column, 1.0)));
        usage.push((columns[0], 1.0));
    }
    builder.add_row(f64::NEG_INFINITY, 40.0, usage);
    let objective = find_best_objective((builder.build(), [0.0, 1.0].repeat(60)));
    assert!((6210.0..6240.0).contains(&objective), "objective is {objective}");
}

#[test]
fn leaves_columns_in_balance_rows_alone() {
    let mut builder = ProblemBuilder::default();
    let [first, second] = [1.0, 2.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
    builder.add_row(1.0, 2.0, [(first, 1.0), (second, 1.0)]);
    builder.add_row(0.0, 0.0, [(first, 1.0), (second, -1.0)]);
    assert!(ChoiceSearch::new(&builder.build(), &[1.0, 1.0], 0).is_none());
}
