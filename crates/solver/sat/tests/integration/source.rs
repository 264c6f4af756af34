//! Sources in two processes, with the test as their network.

use std::sync::{Arc, mpsc};

use shunter_presolve::{Mode, Options, presolve};
use shunter_sat::SatisfySource;
use shunter_task::{Assignment, Job, JobEvent, Message, TaskKind, TaskSource};

use crate::{
    context::Context,
    problems::{build_cancellation_problem, build_sequencing_problem},
};

fn create_job(process_index: usize) -> (Arc<Job>, mpsc::Receiver<JobEvent>) {
    let (sender, events) = mpsc::channel();
    let job = Job::new(1, false, move |event| sender.send(event).unwrap());
    job.set_assignment(Assignment { process_index, process_count: 2, ..job.get_assignment() });
    (job.into(), events)
}

#[test]
fn received_clauses_change_no_answer_even_if_they_are_damaged() {
    let (problem, optimum) = build_sequencing_problem(9);
    let presolved = Arc::new(presolve(&problem, &Options::new(Mode::Fast), &false.into()).unwrap());
    let mut payloads: Vec<Vec<u8>> = Vec::new();
    for process_index in 0..2 {
        let (job, events) = create_job(process_index);
        job.lower_committed_threshold(optimum - 1.0);
        for (payload, mask) in
            payloads.iter().flat_map(|payload| [0, 2, 4].map(|mask| (payload, mask)))
        {
            for position in 0..payload.len().min(50) {
                let mut damaged = payload.clone();
                damaged[position] ^= mask;
                job.deliver_message(
                    TaskKind::Satisfy,
                    Message { sender_index: 0, payload: damaged.into() },
                );
            }
        }
        let source = SatisfySource::new(presolved.clone(), job, None).unwrap();
        let mut context = Context::new(&presolved.problem, process_index as u64);
        while source.get_demand() > 0 {
            source.run_task(&mut context);
        }
        assert_eq!((context.objective, context.get_bound()), (optimum, optimum));
        payloads.extend(events.try_iter().filter_map(|event| match event {
            JobEvent::SendMessage { payload, .. } => Some(payload.to_vec()),
            _ => None,
        }));
        assert!(!payloads.is_empty(), "process 0 has sent no clause");
    }
}

#[test]
fn source_prices_an_objective_that_needs_counting() {
    let (problem, optimum) = build_cancellation_problem(40);
    let presolved =
        presolve(&problem, &Options::new(Mode::ColumnPreserving), &false.into()).unwrap();
    let presolved = Arc::new(presolved);
    let source =
        SatisfySource::new(presolved.clone(), Job::new(1, true, |_| {}).into(), None).unwrap();
    let mut context = Context::new(&presolved.problem, 0);
    for _ in (0..100).take_while(|_| source.get_demand() > 0) {
        source.run_task(&mut context);
    }
    assert_eq!(context.get_bound(), optimum);
}

/// Returns the distance of the proven bound from the optimum, and the number of columns that the optimum uses.
fn measure_gap_beside_penalties(cycle_count: u32) -> (f64, f64) {
    const UNIT_COST: f64 = 1.14017;
    // Each of the odd cycles needs two of its three columns, or a penalty column.
    let mut builder = shunter_model::ProblemBuilder::default();
    (0..3000).for_each(|_| _ = builder.add_column(UNIT_COST, 0.0, 1.0, true));
    for _ in 0..cycle_count {
        let columns = [(); 3].map(|()| builder.add_column(UNIT_COST, 0.0, 1.0, true));
        for (first, second) in [(0, 1), (1, 2), (0, 2)] {
            let penalty = builder.add_column(1e8, 0.0, 1.0, true);
            builder.add_row(
                1.0,
                f64::INFINITY,
                [columns[first], columns[second], penalty].map(|column| (column, 1.0)),
            );
        }
    }
    let (problem, optimum) = (builder.build(), f64::from(2 * cycle_count) * UNIT_COST);
    let result = crate::context::solve_problem(
        &problem,
        &[shunter_sat::StrategyKind::CoreGuided],
        usize::MAX,
    )
    .unwrap();
    assert!((result.objective - optimum).abs() < 1e-9, "{}", result.objective);
    (optimum - result.get_bound(), f64::from(2 * cycle_count))
}

#[test]
fn rounded_costs_beside_penalties_give_a_bound_within_the_tolerance() {
    let (gap, _) = measure_gap_beside_penalties(5);
    assert!((0.0..=1e-6).contains(&gap), "gap={gap}");
}

/// The weights sum to at least 2^56, and each is rounded by up to half a unit. The bound allows for as much again.
#[test]
fn rounded_costs_beside_many_penalties_lose_only_the_error_of_used_columns() {
    for cycle_count in [30, 100, 200] {
        let (gap, used_count) = measure_gap_beside_penalties(cycle_count);
        let unit = 3e8 * f64::from(cycle_count) / 2f64.powi(56);
        assert!((0.0..=used_count * unit).contains(&gap), "cycle_count={cycle_count}, gap={gap}");
    }
}
