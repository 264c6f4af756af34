use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::*;
use shunter_model::{Problem, ProblemBuilder};

const INFINITY: f64 = f64::INFINITY;

fn fuse_points(problem: &Problem, start: &[f64], target: &[f64], seed: u64) -> (Vec<f64>, f64) {
    let mut fusion = Fusion::new(problem, start.to_vec());
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let gain = fusion.absorb_point((0..).zip(target.iter().copied()), &mut random);
    (fusion.get_values().to_vec(), gain)
}

fn is_feasible(problem: &Problem, values: &[f64]) -> bool {
    shunter_acceptance::accept_solution(problem, &mut values.to_vec()).is_ok()
}

/// Each row is covered once by the first half of the columns and at most once by the second half.
#[test]
fn two_covers_give_the_best_of_all_their_mixes() {
    for seed in 0..200 {
        let (mut random, mut builder) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
        (0..10).for_each(|_| {
            _ = builder.add_column(random.random_range(1..20).into(), 0.0, 1.0, true)
        });
        for _ in 0..7 {
            let mut entries = vec![(random.random_range(0..5), 1.0)];
            entries.extend(random.random_bool(0.9).then(|| (random.random_range(5..10), 1.0)));
            builder.add_row(1.0, if random.random_bool(0.2) { 1.0 } else { INFINITY }, entries);
        }
        let problem = builder.build();
        let create_point =
            |bits: u32| (0..10).map(|column| f64::from(bits >> column & 1)).collect::<Vec<_>>();
        let feasible = (0..1024).map(create_point).filter(|point| is_feasible(&problem, point));
        let expected =
            feasible.map(|point| problem.compute_objective(&point)).fold(INFINITY, f64::min);
        let (start, target) = (create_point(0b11111), create_point(0b11111_00000));
        let (values, gain) = fuse_points(&problem, &start, &target, seed);
        assert!(is_feasible(&problem, &values), "seed {seed}");
        assert_eq!(problem.compute_objective(&values), expected, "seed {seed}");
        assert_eq!(problem.compute_objective(&start) - gain, expected, "seed {seed}");
    }
}

#[test]
fn any_target_keeps_general_rows_feasible_and_the_cost_from_rising() {
    let mut improved_count = 0;
    for seed in 0..500 {
        let (mut random, mut builder) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
        let [start, target]: [Vec<f64>; 2] =
            std::array::from_fn(|_| (0..30).map(|_| random.random_range(0..3).into()).collect());
        (0..30)
            .for_each(|_| _ = builder.add_column(random.random_range(-9.0..9.0), 0.0, 2.0, true));
        for length in [2, 2, 3, 3, 3, 4, 5, 6, 20, 30] {
            let columns = rand::seq::index::sample(&mut random, 30, length).into_iter();
            let entries: Vec<_> = columns
                .map(|column| (column, [-0.3, -0.1, 0.1, 0.2][random.random_range(0..4)]))
                .collect();
            let activity: f64 = entries.iter().map(|&(column, value)| value * start[column]).sum();
            let [below, above] =
                [0; 2].map(|_| [0.0, 0.1, 0.5, INFINITY][random.random_range(0..4)]);
            let [lower, upper] =
                [activity - below, activity + above].map(|side| (10.0 * side).round() / 10.0);
            builder.add_row(lower, upper, entries);
        }
        let problem = builder.build();
        let (values, gain) = fuse_points(&problem, &start, &target, seed);
        assert!(is_feasible(&problem, &values), "seed {seed}");
        let change = problem.compute_objective(&values) - problem.compute_objective(&start);
        assert!(gain >= 0.0 && (change + gain).abs() < 1e-9, "seed {seed}");
        improved_count += usize::from(gain > 0.0);
    }
    assert!(improved_count > 200, "improved_count is {improved_count}");
}

/// Each of 60 tasks has a slow column (4 hours, cost 1) and a fast one (1 hour, cost 2 or 9).
#[test]
fn overtime_in_use_counts_as_a_cost_and_follows_the_move() {
    let (mut builder, mut hours) = (ProblemBuilder::default(), Vec::new());
    for task in 0..60 {
        let costs = [1.0, if task < 10 { 2.0 } else { 9.0 }];
        let [slow, fast] = costs.map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, [(slow, 1.0), (fast, 1.0)]);
        hours.extend([(slow, 4.0), (fast, 1.0)]);
    }
    hours.push((builder.add_column(1.0, 0.0, INFINITY, false), -1.0));
    builder.add_row(-INFINITY, 100.0, hours);
    let create_values = |task: [f64; 2], overtime| [task.repeat(60), vec![overtime]].concat();
    let mut point = WorkingPoint::new(&builder.build(), create_values([1.0, 0.0], 140.0));
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    let step = find_fusion_move(&point, &create_values([0.0, 1.0], 0.0), &mut random);
    assert_eq!(point.apply_move(&step), Some(20.0));
    assert_eq!((point.get_values()[120], point.violated_row_count()), (110.0, 0));
}
