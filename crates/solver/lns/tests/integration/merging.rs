use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::*;
use shunter_model::{Problem, ProblemBuilder};

const TASK_COUNT: u32 = 4;
const OVERTIME: u32 = 3 * TASK_COUNT;

/// Task `t` is done by column `3 * t + k` at the cost 20, 10 or 5, in 0, 2 or 2 hours. Each hour
/// above 3 costs 1.
fn build_problem() -> Problem {
    let (mut builder, mut hours) = (ProblemBuilder::default(), Vec::new());
    for _ in 0..TASK_COUNT {
        let columns = [20.0, 10.0, 5.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, columns.map(|column| (column, 1.0)));
        hours.extend([(columns[1], 2.0), (columns[2], 2.0)]);
    }
    hours.push((builder.add_column(1.0, 0.0, f64::INFINITY, false), -1.0));
    builder.add_row(f64::NEG_INFINITY, 3.0, hours);
    builder.build()
}

fn create_point() -> WorkingPoint {
    let values = (0..=OVERTIME).map(|column| f64::from(column % 3 == 0 && column != OVERTIME));
    WorkingPoint::new(&build_problem(), values.collect())
}

/// Switches each `(task, k)` from its first column to column `k`.
fn switch_tasks(switches: &[(u32, u32)]) -> Move {
    Move(switches.iter().flat_map(|(task, k)| [(3 * task, -1.0), (3 * task + k, 1.0)]).collect())
}

#[test]
fn slack_follows_moves_that_each_assumed_it_to_be_zero() {
    let mut point = create_point();
    let gains = [0, 1, 2].map(|task| point.apply_move(&switch_tasks(&[(task, 1)])));
    assert_eq!(gains, [Some(10.0), Some(9.0), Some(8.0)]);
    assert_eq!((point.get_values()[OVERTIME as usize], point.violated_row_count()), (3.0, 0));
}

#[test]
fn conflict_costs_only_its_part_of_a_move() {
    let mut point = create_point();
    point.apply_move(&switch_tasks(&[(0, 2)]));

    assert_eq!(point.apply_move(&switch_tasks(&[(0, 1), (1, 1)])), Some(9.0));
    assert_eq!(point.get_values()[..6], [0.0, 0.0, 1.0, 0.0, 1.0, 0.0]);
}

#[test]
fn better_move_replaces_a_conflicting_one_and_a_worse_move_does_not() {
    let mut merger = MoveMerger::new(create_point());
    let gains = [1, 2, 1, 2].map(|k| merger.merge_move(&switch_tasks(&[(0, k)])));
    assert_eq!(gains, [Some(10.0), Some(5.0), None, None]);
    assert_eq!(merger.get_point().get_values()[..3], [0.0, 0.0, 1.0]);
}

#[test]
fn arbitrary_moves_keep_the_point_feasible_and_its_objective_exact() {
    let (problem, mut random) = (build_problem(), Xoshiro256PlusPlus::seed_from_u64(0));
    let changes = [-1.0, -1.0, 1.0, 1.0, 0.5, f64::NAN, f64::INFINITY];
    let mut merged_count = 0;
    for _ in 0..300 {
        let mut merger = MoveMerger::new(create_point());
        for _ in 0..30 {
            let first_column = random.random_range(0..=OVERTIME);
            let entries = (first_column..first_column + random.random_range(0..5))
                .map(|column| (column, changes[random.random_range(0..changes.len())]));
            let step = Move(entries.collect());
            let before = merger.get_point().get_objective();
            let gain = merger.merge_move(&step);
            merged_count += usize::from(gain.is_some());
            let objective = shunter_acceptance::accept_solution(
                &problem,
                &mut merger.get_point().get_values().to_vec(),
            );
            assert_eq!(objective, Ok(before - gain.unwrap_or(0.0)));
            assert!(gain.is_none_or(|gain| gain > 0.0));
        }
    }
    assert!(merged_count > 100, "only {merged_count} moves applied");
}

#[test]
fn rebased_move_replaces_a_weaker_conflict_and_keeps_other_changes() {
    let (start, mut current) = (create_point(), create_point());
    current.apply_move(&switch_tasks(&[(0, 1), (1, 2), (2, 1)]));
    let (step, random) =
        (switch_tasks(&[(0, 2), (1, 1), (3, 1)]), &mut Xoshiro256PlusPlus::seed_from_u64(0));
    current.apply_move(&rebase_move(&start, step, &current, random));
    let used_columns =
        Vec::from_iter((0..12).filter(|&column| current.get_values()[column] == 1.0));
    assert_eq!(used_columns, [2, 5, 7, 10]);
}
