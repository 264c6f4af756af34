//! The decomposition against exact answers.

mod cluster;
mod models;

use std::collections::BTreeSet;

use cluster::Cluster;
use models::{Shape, generate_block_model};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_decompose::{Partition, detect_partition, read_certificate};
use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::{Array, Problem, ProblemBuilder, SparseVector};
use shunter_presolve::{Mode, Options, PresolveOutcome, presolve_with_blocks};
use shunter_relax::{Limits, Simplex};
use shunter_search::{SolveOptions, SolveStatus, presolve_proof, solve};
use shunter_task::{RootRelaxation, TaskContext};
use shunter_tree::{CutoffRule, Refinement, get_optimality_tolerance};

const LINKED: Shape = Shape {
    block_count: 6,
    block_row_count: 6,
    block_column_count: 12,
    linking_row_count: 3,
    shared_column_count: 1,
};
const UNLINKED: Shape = Shape { linking_row_count: 0, shared_column_count: 0, ..LINKED };

fn find_optimum(problem: &Problem) -> f64 {
    let result = solve(problem, &SolveOptions::default());
    assert_eq!(result.status, SolveStatus::Optimal);
    result.objective.unwrap()
}

fn compute_lp_bound(problem: &Problem) -> f64 {
    let mut lp = Simplex::new(problem);
    lp.solve(&Limits::default());
    lp.get_objective_value()
}

/// Also asserts that the bound does not pass `optimum`.
fn get_gap(cluster: &Cluster, optimum: f64) -> f64 {
    let bound = cluster.findings.bound.get();
    assert!(bound <= optimum + get_optimality_tolerance(optimum), "bound {bound} passes {optimum}");
    cluster.findings.incumbent.as_ref().map_or(f64::INFINITY, |known| known.objective - bound)
}

fn is_proven_optimal(cluster: &Cluster) -> bool {
    let (incumbent, bound) = (cluster.findings.incumbent.as_ref(), cluster.findings.bound.get());
    incumbent.is_some_and(|known| CutoffRule::default().proves_optimal(known.objective, bound))
}

/// The combiner waits for timers, so the seeds run concurrently.
fn run_seeds(seed_count: u64, run_seed: impl Fn(u64) -> usize + Sync) -> usize {
    std::thread::scope(|scope| {
        let run_seed = &run_seed;
        let run_stride =
            |first| move || (first..seed_count).step_by(16).map(run_seed).sum::<usize>();
        let threads: Vec<_> = (0..16).map(|first| scope.spawn(run_stride(first))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    })
}

#[test]
fn bound_of_any_partition_of_a_random_model_holds() {
    let finite_count = run_seeds(400, |seed| {
        let problem = generate_random_model(seed, &RandomOptions::default()).problem;
        let optimum = match solve_by_enumeration(&problem) {
            Answer::Optimal(optimum) => optimum.objective,
            Answer::Infeasible => f64::INFINITY,
            Answer::Unbounded => f64::MIN,
        };
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let labels = (0..problem.row_count()).map(|_| random.random_range(0..4u32).checked_sub(1));
        let mut cluster = Cluster::new(&problem, Partition::from_labels(labels), 1, seed);
        (0..150).for_each(|_| cluster.run_step());
        let bound = cluster.findings.bound.get();
        assert!(
            bound <= optimum + 1e-9 * optimum.abs(),
            "seed {seed}: bound {bound} passes {optimum}"
        );
        bound.is_finite().into()
    });
    assert!(finite_count > 100, "only {finite_count} models got a bound");
}

#[test]
fn tolerances_of_independent_blocks_sum_to_a_proof_of_optimality() {
    run_seeds(6, |seed| {
        let (mut problem, partition) = generate_block_model(UNLINKED, seed);
        // Large costs make the relative tolerance of each block exceed that of the cancelling sum.
        let factor = if seed % 3 == 0 { 1.0 } else { 1e3 };
        problem.objective = problem.objective.iter().map(|cost| factor * cost).collect();
        if seed % 3 == 2 {
            problem.objective_offset = -0.9 * find_optimum(&problem);
        }
        let mut cluster = Cluster::new(&problem, partition, 2, seed);
        cluster.run_until(is_proven_optimal);
        assert!(get_gap(&cluster, find_optimum(&problem)) >= 0.0);
        0
    });
}

#[test]
fn linked_blocks_close_most_of_the_gap_despite_faults_and_two_combiners() {
    run_seeds(8, |seed| {
        let (problem, partition) = generate_block_model(LINKED, seed);
        let (optimum, lp_bound) = (find_optimum(&problem), compute_lp_bound(&problem));
        let mut cluster = Cluster::new(&problem, partition, 3, seed);
        (cluster.fault_probability, cluster.root_bound) = (0.05 * (seed % 3) as f64, lp_bound);
        // Another kind of task constructs the first solution.
        cluster.findings.submit_solution(&vec![1.0; problem.column_count()]);
        for combiners in [&[0][..], &[1, 0], &[2, 1], &[0]] {
            cluster.assign_combiners(combiners);
            (0..20).for_each(|_| cluster.run_step());
        }
        cluster.run_until(|cluster| get_gap(cluster, optimum) < 0.2 * (optimum - lp_bound));
        0
    });
}

#[test]
fn new_combiner_passes_its_sample_without_a_first_order_root() {
    run_seeds(8, |seed| {
        let (problem, partition) = generate_block_model(LINKED, seed);
        let mut cluster = Cluster::new(&problem, partition, 1, seed);
        // With few threads, the sample omits some blocks.
        (cluster.thread_count, cluster.has_relaxation) = (4, false);
        cluster.root_bound = compute_lp_bound(&problem) - 100.0;
        cluster.restart_processes(1);
        cluster.run_until(|cluster| cluster.state.is_some());
        assert_eq!(cluster.findings.bound.get(), f64::NEG_INFINITY);
        cluster.restart_processes(1);
        cluster.run_until(|cluster| cluster.findings.bound.get() > cluster.root_bound);
        0
    });
}

#[test]
fn interrupted_block_trees_are_split_and_completed_despite_faults() {
    let resumed_count = run_seeds(4, |seed| {
        let shape =
            Shape { block_count: 1, block_row_count: 80, block_column_count: 44, ..UNLINKED };
        let (problem, partition) = generate_block_model(shape, seed);
        let optimum = find_optimum(&problem);
        let mut cluster = Cluster::new(&problem, partition, 3, seed);
        (cluster.fault_probability, cluster.findings.work_rate) = (0.05, 50_000.0);
        cluster.run_until(|cluster| get_gap(cluster, optimum) < 1.0 && is_proven_optimal(cluster));
        cluster.findings.resumed_count
    });
    assert!(resumed_count > 0, "no tree was continued");
}

#[test]
fn cuts_of_hard_blocks_keep_the_optimum_despite_faults() {
    run_seeds(4, |seed| {
        let shape = Shape { block_count: 3, block_row_count: 20, block_column_count: 16, ..LINKED };
        let (problem, partition) = generate_block_model(shape, seed);
        let optimum = solve(&problem, &SolveOptions::default());
        let (objective, values) = (optimum.objective.unwrap(), optimum.values.unwrap());
        let mut cluster = Cluster::new(&problem, partition, 2, seed);
        // At this rate, no search passes its root.
        (cluster.fault_probability, cluster.findings.work_rate, cluster.is_audited) =
            (0.05, 1.0, true);
        let list_cuts = |cluster: &Cluster| {
            let certificate =
                read_certificate(&cluster.findings.certificate.borrow(), &problem, presolve_proof)?;
            Some(certificate.cuts).filter(|cuts| !cuts.is_empty())
        };
        cluster.run_until(|cluster| list_cuts(cluster).is_some());
        assert!(get_gap(&cluster, objective) >= 0.0);
        for cut in list_cuts(&cluster).unwrap() {
            let entries = SparseVector { indices: &cut.columns, values: &cut.coefficients };
            let activity: f64 = entries.iter().map(|(column, value)| value * values[column]).sum();
            assert!(activity <= cut.upper + 1e-6, "seed {seed}: a cut excludes the optimum");
        }
        0
    });
}

#[test]
fn new_combiner_continues_a_saved_block_tree() {
    let shape = Shape { block_count: 1, block_row_count: 80, block_column_count: 44, ..UNLINKED };
    let (problem, partition) = generate_block_model(shape, 3);
    let mut cluster = Cluster::new(&problem, partition, 1, 3);
    (cluster.is_audited, cluster.findings.work_rate) = (true, 50_000.0);
    cluster.run_until(|cluster| {
        let payload = cluster.findings.certificate.take();
        let certificate = read_certificate(&payload, &problem, presolve_proof);
        certificate.into_iter().any(|certificate| certificate.blocks[0].tree.is_some())
    });
    // After the publication interval, the next step saves that tree.
    std::thread::sleep(std::time::Duration::from_secs(8));
    cluster.state = None;
    cluster.run_until(|cluster| cluster.state.is_some());
    assert!(!is_proven_optimal(&cluster));
    cluster.restart_processes(2);
    cluster.run_until(is_proven_optimal);
}

#[test]
fn certificate_of_an_audited_job_proves_each_bound_with_a_complete_block_tree() {
    let tree_count = run_seeds(4, |seed| {
        let shape =
            Shape { block_count: 1, block_row_count: 80, block_column_count: 44, ..UNLINKED };
        let (problem, partition) = generate_block_model(shape, seed);
        let mut cluster = Cluster::new(&problem, partition, 2, seed);
        (cluster.is_audited, cluster.findings.work_rate) = (true, 50_000.0);
        cluster.run_until(|cluster| cluster.findings.bound.get().is_finite());
        cluster.restart_processes(2);
        cluster.run_until(is_proven_optimal);
        let payload = cluster.findings.certificate.take();
        let certificate = read_certificate(&payload, &problem, presolve_proof).unwrap();
        assert_eq!(certificate.bound, cluster.findings.bound.get());
        let Some(tree) = &certificate.blocks[0].tree else { return 0 };
        let mut open_ids = BTreeSet::from([tree.root_id]);
        for Refinement { leaf_id, subtree, .. } in &tree.refinements {
            assert!(open_ids.remove(leaf_id), "leaf {leaf_id} is refined but not open");
            open_ids.extend(subtree.list_open_leaves(*leaf_id).iter().map(|leaf| leaf.0));
        }
        assert_eq!(
            open_ids,
            tree.open_leaves.iter().map(|leaf| leaf.0).collect(),
            "a block leaf is lost"
        );
        1
    });
    assert!(tree_count > 0, "no certificate has a tree");
}

#[test]
fn restart_restores_the_bound_from_the_state_and_ignores_a_corrupt_one() {
    let (problem, partition) = generate_block_model(LINKED, 1);
    let mut cluster = Cluster::new(&problem, partition, 1, 1);
    cluster
        .run_until(|cluster| cluster.state.as_ref().is_some_and(|state| state.bound.is_finite()));
    let state = cluster.state.clone().unwrap();
    cluster.findings.bound.set(f64::NEG_INFINITY);
    cluster.restart_processes(1);
    cluster.run_step();
    assert!(cluster.findings.bound.get() >= state.bound);

    cluster.state.as_mut().unwrap().payload = state.payload.slice(..state.payload.len() / 2);
    cluster.findings.bound.set(f64::NEG_INFINITY);
    cluster.restart_processes(1);
    cluster.run_step();
    assert_eq!(cluster.findings.bound.get(), f64::NEG_INFINITY);
    let optimum = find_optimum(&problem);
    cluster.run_until(|cluster| get_gap(cluster, optimum).is_finite());
}

#[test]
fn terminating_combiner_publishes_its_results() {
    let (problem, partition) = generate_block_model(LINKED, 1);
    let mut cluster = Cluster::new(&problem, partition, 1, 1);
    cluster.run_until(|cluster| {
        cluster.state.as_ref().is_some_and(|state| state.bound < cluster.findings.bound.get())
    });
    let bound = cluster.findings.bound.get();
    cluster.request_states();
    cluster.run_step();
    assert!(cluster.state.unwrap().bound >= bound);
}

#[test]
fn sample_that_cannot_reach_the_root_bound_starts_no_pass() {
    let (problem, partition) = generate_block_model(LINKED, 2);
    let mut cluster = Cluster::new(&problem, partition, 1, 2);
    (cluster.root_bound, cluster.thread_count) = (2.0 * find_optimum(&problem), 4);
    cluster.assign_combiners(&[0]);
    (0..1000).for_each(|_| cluster.run_step());
    cluster.run_until(|cluster| cluster.get_demand() == 0);
    assert_eq!(cluster.findings.bound.get(), f64::NEG_INFINITY);
}

#[test]
fn detection_finds_the_planted_blocks_and_none_in_a_connected_model() {
    let shape =
        Shape { block_count: 12, block_row_count: 300, block_column_count: 200, ..UNLINKED };
    for (linking_row_count, shared_column_count) in [(0, 0), (10, 0), (10, 2)] {
        let (problem, expected) =
            generate_block_model(Shape { linking_row_count, shared_column_count, ..shape }, 3);
        let summary =
            detect_partition(&problem).map(|partition| partition.summarize_blocks(&problem));
        assert_eq!(summary, Some(expected.summarize_blocks(&problem)));
    }
    let shape = Shape { block_count: 1, block_row_count: 3000, block_column_count: 2000, ..shape };
    assert_eq!(detect_partition(&generate_block_model(shape, 3).0), None);
}

#[test]
fn objective_limit_of_the_root_cuts_caps_the_bound_until_they_are_dropped() {
    let (problem, partition) = generate_block_model(LINKED, 4);
    let (optimum, lp_bound) = (find_optimum(&problem), compute_lp_bound(&problem));
    // No point is within this limit, so a cut that makes a block infeasible is valid.
    let objective_limit = lp_bound + 0.1 * (optimum - lp_bound);
    let mut lp = Simplex::new(&problem);
    let column = problem
        .get_row(partition.get_row_blocks().iter().position(Option::is_some).unwrap())
        .indices[0];
    lp.add_rows([(2.0, f64::INFINITY, SparseVector { indices: &[column], values: &[1.0] })]);
    let mut cluster = Cluster::new(&problem, partition, 1, 4);
    let RootRelaxation { values, duals, .. } = &*cluster.relaxation;
    let (values, duals) = (values.clone(), [&duals[..], &[1.0]].concat());
    let problem_with_cut = lp.get_problem().clone();
    cluster.relaxation = RootRelaxation {
        problem: problem_with_cut,
        values,
        duals,
        objective_limit,
        ..*cluster.relaxation
    }
    .into();
    cluster.restart_processes(1);
    cluster.run_until(|cluster| cluster.findings.bound.get() >= objective_limit);
    assert_eq!(cluster.findings.bound.get(), objective_limit);
    cluster.findings.submit_solution(&vec![1.0; problem.column_count()]);
    cluster.run_until(|cluster| get_gap(cluster, optimum) < 0.5 * (optimum - lp_bound));
}

/// Each pair of blocks has the row `2 x + 2 y >= 1`. Its Lagrangian bound is 0.5, and its optimum is 1.
#[test]
fn merging_closes_a_duality_gap() {
    let (mut builder, mut labels) = (ProblemBuilder::default(), Vec::new());
    for _ in 0..3 {
        let columns = [1.0, 1.5].map(|cost| builder.add_column(cost, 0.0, 5.0, true));
        for column in columns {
            builder.add_row(0.0, 1.0, [(column, 1.0)]);
            labels.push(Some(column as u32));
        }
        builder.add_row(1.0, f64::INFINITY, columns.map(|column| (column, 2.0)));
        labels.push(None);
    }
    let mut cluster = Cluster::new(&builder.build(), Partition::from_labels(labels), 2, 5);
    cluster.findings.submit_solution(&[1.0; 6]);
    cluster.run_until(|cluster| get_gap(cluster, 3.0) < 1e-6);
}

#[test]
fn named_blocks_follow_their_rows_through_presolve() {
    let (problem, partition) = generate_block_model(Shape { linking_row_count: 2, ..UNLINKED }, 6);
    let options = Options::new(Mode::Full);
    let presolved =
        presolve_with_blocks(&problem, partition.get_row_blocks(), &options, &false.into())
            .unwrap();
    let summary =
        Partition::from_labels(presolved.row_blocks.clone()).summarize_blocks(&presolved.problem);
    assert_eq!(
        (summary.block_count, summary.linking_row_count, summary.shared_column_count),
        (6, 2, 0)
    );
    let outcome = PresolveOutcome::Reduced(presolved.into());
    assert_eq!(PresolveOutcome::decode(Array::from_owner(outcome.encode())), Ok(outcome));
}
