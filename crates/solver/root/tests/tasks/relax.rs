//! The rounds of the combiner, and their continuation by another process.

use std::sync::Arc;

use rand::{Rng, SeedableRng, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_generate::random::{RandomOptions, generate_random_model, solve_by_enumeration};
use shunter_model::{Problem, ProblemBuilder};
use shunter_presolve::Presolved;
use shunter_task::{Assignment, PublishedState, TaskKind, TaskSource};

use crate::process::{Process, generate_presolved, presolve_problem};

const RAIL_ARGUMENTS: &str = "rail --variables 3000 --seed 1";

fn generate_packing_problem(seed: u64) -> Problem {
    let (mut random, mut builder) =
        (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    for _ in 0..10 {
        builder.add_column(-f64::from(random.random_range(5..10)), 0.0, 1.0, true);
    }
    for _ in 0..8 {
        let columns = sample(&mut random, 10, 7);
        let entries = columns.iter().map(|column| (column, f64::from(random.random_range(2..9))));
        builder.add_row(f64::NEG_INFINITY, 19.0, entries);
    }
    builder.build()
}

/// `round_count` is a power of two, after which the combiner publishes its state.
fn solve_rounds(presolved: &Arc<Presolved>, round_count: usize) -> (Problem, PublishedState) {
    let mut process = Process::new(presolved, true);
    process.run_tasks(round_count);
    let problem = process.job.get_relaxation().unwrap().problem.clone();
    (problem, process.take_state(round_count as u64).unwrap())
}

#[test]
fn rounds_raise_the_bound_and_never_pass_the_optimum() {
    let mut raised_count = 0;
    for seed in 0..60 {
        let random_problem = generate_random_model(seed, &RandomOptions::default()).problem;
        for problem in [random_problem, generate_packing_problem(seed)] {
            let optimum = solve_by_enumeration(&problem).into_optimum();
            let Some((optimum, presolved)) = optimum.zip(presolve_problem(&problem)) else {
                continue;
            };
            let mut process = Process::new(&presolved, true);
            process.run_tasks(1);
            let first_bound = process.context.bound.get();
            process.run_tasks(15);
            let bound = process.context.bound.get();
            assert!(
                bound <= optimum.objective + 1e-6 + 1e-15 * optimum.objective.abs(),
                "seed {seed}: bound {bound}, {optimum:?}"
            );
            raised_count += usize::from(bound > first_bound + 1e-2);
        }
    }
    assert!(raised_count >= 40, "cuts raised only {raised_count} bounds");
}

#[test]
fn cuts_of_several_regions_keep_the_optimum_and_close_most_of_the_gap() {
    let blocks = Vec::from_iter(
        (0..20)
            .map(generate_packing_problem)
            .map(|block| (solve_by_enumeration(&block).into_optimum().unwrap().values, block)),
    );
    let (mut builder, mut witness) = (ProblemBuilder::default(), Vec::new());
    for (values, block) in blocks.iter().cycle().take(700) {
        block.objective.iter().for_each(|&cost| _ = builder.add_column(cost, 0.0, 1.0, true));
        for row in 0..block.row_count() {
            let entries =
                block.get_row(row).iter().map(|(column, value)| (witness.len() + column, value));
            builder.add_row(block.row_lower[row], block.row_upper[row], entries);
        }
        witness.extend(values);
    }
    let presolved = presolve_problem(&builder.build()).unwrap();
    assert!(presolved.problem.row_count() > 4000, "the problem fits one region");
    let (mut process, optimum) =
        (Process::new(&presolved, true), presolved.problem.compute_objective(&witness));
    process.run_tasks(1);
    let first_gap = optimum - process.context.bound.get();
    while optimum - process.context.bound.get() > 0.4 * first_gap {
        assert_eq!(process.relax.get_demand(), 1, "the rounds have stalled");
        process.run_tasks(1);
        let relaxation = &process.job.get_relaxation().unwrap().problem;
        for row in 0..relaxation.row_count() {
            let terms =
                relaxation.get_row(row).iter().map(|(column, value)| value * witness[column]);
            assert!(
                terms.sum::<f64>() <= relaxation.row_upper[row] + 1e-9,
                "row {row} excludes the optimum"
            );
        }
    }
    assert!(process.context.bound.get() <= optimum);
}

#[test]
fn follower_decodes_a_state_and_continues_it_as_the_combiner() {
    let presolved = generate_presolved(RAIL_ARGUMENTS);
    let ((problem, state), mut process) =
        (solve_rounds(&presolved, 2), Process::new(&presolved, false));
    assert_eq!(process.relax.get_demand(), 0);
    process.job.set_state(TaskKind::Relax, state.clone());
    process.run_tasks(1);
    assert!(problem.row_count() > presolved.problem.row_count());
    assert_eq!(process.job.get_relaxation().unwrap().problem, problem);
    assert_eq!(process.relax.get_demand(), 0);
    assert_eq!(process.take_state(0), None);

    process.job.set_assignment(Assignment::for_single_process(1, true));
    process.run_tasks(1);
    assert_eq!(process.get_round_count(), 3);
    assert!(process.context.bound.get() > state.bound);
}

#[test]
fn combiner_adopts_only_a_state_that_is_ahead() {
    // On the system clock, a starved process finds fewer cuts, so its later state need not be ahead.
    shunter_clock::start_work_clock();
    let presolved = generate_presolved(RAIL_ARGUMENTS);
    let mut process = Process::new(&presolved, true);
    process.run_tasks(3);
    for (state_round_count, expected_round_count) in [(1, 4), (8, 9)] {
        process.job.set_state(TaskKind::Relax, solve_rounds(&presolved, state_round_count).1);
        process.run_tasks(1);
        assert_eq!(process.get_round_count(), expected_round_count);
    }
}

#[test]
fn stalled_root_is_published_and_not_repeated() {
    let presolved = presolve_problem(&generate_packing_problem(1)).unwrap();
    let [mut first, mut second] = [(); 2].map(|()| Process::new(&presolved, true));
    first.run_tasks(1000);
    assert_eq!(first.relax.get_demand(), 0);
    second.job.set_state(TaskKind::Relax, first.take_state(1).unwrap());
    second.run_tasks(1000);
    assert_eq!(second.get_round_count(), first.get_round_count());
    // The successor certifies the stored duals, which have single precision.
    let (bound, expected) = (second.context.bound.get(), first.context.bound.get());
    assert!((bound - expected).abs() < 1e-4 * expected.abs(), "bound={bound}, expected={expected}");
}

#[test]
fn state_of_another_format_is_ignored() {
    let presolved = generate_presolved(RAIL_ARGUMENTS);
    let (mut process, state) = (Process::new(&presolved, true), solve_rounds(&presolved, 2).1);
    let payload = [&[u8::MAX], &state.payload[1..]].concat().into();
    process.job.set_state(TaskKind::Relax, PublishedState { payload, ..state });
    process.run_tasks(1);
    assert_eq!(process.get_round_count(), 1);
}

#[test]
fn preempted_tasks_complete_rounds() {
    let mut process = Process::new(&generate_presolved(RAIL_ARGUMENTS), true);
    for _ in 0..30 {
        process.context.remaining_poll_count.set(4);
        process.run_tasks(1);
    }
    assert!((2..30).contains(&process.get_round_count()), "{}", process.get_round_count());
}

#[test]
fn combiner_publishes_its_progress_on_request() {
    let mut process = Process::new(&generate_presolved(RAIL_ARGUMENTS), true);
    process.run_tasks(2);
    process.take_state(1);
    assert!(!process.job.is_state_requested(TaskKind::Relax));
    process.job.request_states();
    assert!(process.job.has_state_request());
    process.run_tasks(1);
    assert!(process.take_state(2).is_some() && !process.job.has_state_request());
}

/// Returns a combiner that continues from `state` at `job_seconds`, as if that state had 16 MB.
fn continue_large_state(
    presolved: &Arc<Presolved>,
    state: &PublishedState,
    job_seconds: usize,
) -> Process {
    let (process, mut payload) = (Process::new(presolved, true), state.payload.to_vec());
    // The third byte has the field count of a MessagePack map. The added field is unknown to the reader.
    payload[2] += 1;
    shunter_encoding::append_message("padding", &mut payload).unwrap();
    shunter_encoding::append_message(&" ".repeat(16_000_000 - payload.len()), &mut payload)
        .unwrap();
    process.job.set_state(TaskKind::Relax, PublishedState { payload: payload.into(), ..*state });
    set_job_seconds(&process, job_seconds);
    process
}

fn set_job_seconds(process: &Process, job_seconds: usize) {
    let job_age_seconds = job_seconds as f32;
    process.job.set_assignment(Assignment { job_age_seconds, ..process.job.get_assignment() });
}

/// Runs one preempted task in each second of the work clock.
fn run_until_state(process: &mut Process, job_seconds: &mut usize) -> PublishedState {
    loop {
        assert_eq!(process.relax.get_demand(), 1, "the rounds have stalled");
        process.context.remaining_poll_count.set(1);
        process.run_tasks(1);
        if let Some(state) = process.take_state(1) {
            return state;
        }
        shunter_clock::count_work(1_000_000_000);
        *job_seconds += 1;
        set_job_seconds(process, *job_seconds);
    }
}

#[test]
fn new_combiners_keep_the_rate_of_large_states() {
    shunter_clock::start_work_clock();
    let presolved = generate_presolved(RAIL_ARGUMENTS);
    let mut process = Process::new(&presolved, true);
    process.run_tasks(17);
    let (mut job_seconds, mut state) = (110, process.take_state(1).unwrap());
    for _ in 0..8 {
        let mut process = continue_large_state(&presolved, &state, job_seconds);
        state = run_until_state(&mut process, &mut job_seconds);
    }
    // From that age on, the interval is at least 16 s.
    assert!(job_seconds >= 110 + 6 * 16, "8 states until {job_seconds} s");
}

#[test]
fn interval_follows_the_size_of_the_own_states() {
    shunter_clock::start_work_clock();
    let presolved = generate_presolved(RAIL_ARGUMENTS);
    let mut process = continue_large_state(&presolved, &solve_rounds(&presolved, 16).1, 110);
    let mut job_seconds = 110;
    let times = [(); 5].map(|()| {
        run_until_state(&mut process, &mut job_seconds);
        job_seconds
    });
    assert!(times[4] - times[3] <= 8, "states at {times:?} s");
}

/// All costs are positive, and the origin is feasible.
#[test]
fn rounds_of_a_large_model_pause_while_they_prove_only_the_column_bounds() {
    let mut builder = ProblemBuilder::default();
    (0..=5000).for_each(|_| _ = builder.add_column(1.0, 0.0, 1.0, true));
    for column in 0..5000 {
        builder.add_row(f64::NEG_INFINITY, 1.0, [(column, 1.0), (column + 1, 1.0)]);
    }
    let mut process = Process::new(&presolve_problem(&builder.build()).unwrap(), true);
    shunter_clock::start_work_clock();
    process.run_tasks(1);
    assert_eq!((process.get_round_count(), process.relax.get_demand()), (1, 0));
    shunter_clock::count_work(1 << 40);
    assert_eq!(process.relax.get_demand(), 1);
}

#[test]
fn infeasible_relaxation_reports_divergence() {
    let mut builder = ProblemBuilder::default();
    (0..9).for_each(|_| _ = builder.add_column(1.0, 0.0, 10.0, false));
    for column in 0..9 {
        builder.add_row(1.0, f64::INFINITY, [(column, 1.0), ((column + 1) % 9, 1.0)]);
    }
    builder.add_row(f64::NEG_INFINITY, 4.0, (0..9).map(|column| (column, 1.0)));
    let mut process = Process::new(&presolve_problem(&builder.build()).unwrap(), true);
    process.run_tasks(10);
    assert!(process.context.has_conflict.get());
    assert_eq!((process.context.bound.get(), process.relax.get_demand()), (f64::INFINITY, 0));
}

/// Each triangle has the LP bound 0 and the optimum 1,000, which is above the first objective limit.
#[test]
fn bound_passes_the_first_objective_limit_once_there_is_an_incumbent() {
    let (mut builder, triangle_count) = (ProblemBuilder::default(), 5);
    for _ in 0..triangle_count {
        let nodes = [(); 3].map(|()| builder.add_column(0.0, 0.0, 1.0, true));
        for (tail, head, side) in [(0, 1, 0.0), (1, 2, 0.0), (0, 2, 1.0)] {
            let slack = builder.add_column(1000.0, 0.0, 1.0, true);
            let terms = |sign| [(nodes[tail], 1.0), (nodes[head], 2.0 * side - 1.0), (slack, sign)];
            builder.add_row(side, f64::INFINITY, terms(1.0));
            builder.add_row(f64::NEG_INFINITY, side, terms(-1.0));
        }
    }
    let mut process = Process::new(&presolve_problem(&builder.build()).unwrap(), true);
    process.run_tasks(1000);
    let limit = process.job.get_relaxation().unwrap().objective_limit;
    assert_eq!((process.context.bound.get(), process.relax.get_demand()), (limit, 0));
    let optimum = 1000.0 * f64::from(triangle_count);
    process.job.lower_committed_threshold(optimum);
    process.run_tasks(1000);
    assert!((10.0 * limit..=optimum).contains(&process.context.bound.get()));
}

#[test]
fn fixings_of_the_combiner_follow_the_threshold_and_reach_other_processes() {
    let presolved = generate_presolved(RAIL_ARGUMENTS);
    let [mut combiner, mut follower] = [true, false].map(|role| Process::new(&presolved, role));
    combiner.run_tasks(1);
    assert_eq!(combiner.job.get_fixings().bounds, []);
    let threshold = 1.01 * combiner.context.bound.get();
    combiner.job.lower_committed_threshold(threshold);
    combiner.run_tasks(3);
    follower.job.set_state(TaskKind::Relax, combiner.take_state(1).unwrap());
    follower.run_tasks(1);
    for fixings in [combiner, follower].map(|process| process.job.get_fixings()) {
        assert_eq!(fixings.threshold, threshold);
        assert!(fixings.bounds.len() > 100, "{} columns", fixings.bounds.len());
    }
}

#[test]
fn state_has_the_format_of_0_4_0_until_the_cluster_is_upgraded() {
    let presolved = generate_presolved(RAIL_ARGUMENTS);
    let [mut first, mut second] = [(); 2].map(|()| Process::new(&presolved, true));
    first.job.set_latest_formats(false);
    first.run_tasks(2);
    let state = first.take_state(1).unwrap();
    assert_eq!(state.payload[0], 4);
    second.job.set_state(TaskKind::Relax, state);
    second.run_tasks(2);
    assert_eq!(second.get_round_count(), 4);
    assert!(shunter_encoding::is_tagged(&second.take_state(2).unwrap().payload));
}
