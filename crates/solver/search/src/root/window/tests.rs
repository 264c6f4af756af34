use shunter_generate::random::{RandomOptions, generate_random_model, solve_by_enumeration};
use shunter_model::Problem;
use shunter_relax::{Limits, LpStatus, Simplex};

use super::*;
use crate::{
    pool::run_thread,
    root::testing::{create_pool, generate_rail, solve_first_order_root},
    solve::add_root_leaf,
};

fn create_root(problem: &Problem, objective_limit: f64) -> WindowRoot {
    let relaxation = RootRelaxation { objective_limit, ..solve_first_order_root(problem) };
    WindowRoot::new(relaxation.into(), None)
}

fn solve_full_lp(root_lp: &Simplex, node: &NodeState) -> f64 {
    let mut lp = root_lp.clone();
    (0..node.lower.len())
        .for_each(|column| lp.set_column_bounds(column, node.lower[column], node.upper[column]));
    match lp.solve(&Limits::default()) {
        LpStatus::Infeasible => f64::INFINITY,
        _ => lp.get_objective_value(),
    }
}

/// Returns the children of `node` with their bounds, from windows of `row_limit` rows.
fn branch_node(root: &WindowRoot, node: &NodeState, row_limit: usize) -> [(NodeState, f64); 2] {
    root.row_limit.store(row_limit, Relaxed);
    let probe = root.select_branch(node).unwrap();
    [Side::Down, Side::Up].map(|side| root.build_child(node, &probe, side))
}

#[test]
fn the_bounds_of_a_dive_rise_and_never_pass_the_full_lp() {
    let problem = generate_rail(2);
    let (root, mut lp) = (create_root(&problem, f64::INFINITY), Simplex::new(&problem));
    assert_eq!(lp.solve(&Limits::default()), LpStatus::Optimal);
    let (mut node, mut bound) =
        (NodeState::new(&problem, &root.certification.duals, &[]), f64::MIN);
    for _ in 0..25 {
        let children = branch_node(&root, &node, problem.row_count() / 3);
        for (child, child_bound) in &children {
            assert!(*child_bound <= solve_full_lp(&lp, child) + 1e-6);
            assert!(*child_bound >= bound - 1e-2, "{child_bound} is below the parent's {bound}");
        }
        let open = children.into_iter().filter(|child| child.1.is_finite());
        let Some(child) = open.max_by(|left, right| left.1.total_cmp(&right.1)) else { break };
        (node, bound) = child;
    }
    assert!(bound > lp.get_objective_value() + 100.0, "{bound}");
}

#[test]
fn no_bound_passes_the_objective_limit_of_the_cuts() {
    let problem = generate_rail(2);
    let limit = create_root(&problem, f64::INFINITY).relaxation.bound - 1.0;
    let root = create_root(&problem, limit);
    let children =
        branch_node(&root, &NodeState::new(&problem, &root.certification.duals, &[]), usize::MAX);
    assert_eq!(children.map(|child| child.1), [limit; 2]);
}

#[test]
fn the_search_finds_and_proves_the_optimum() {
    let mut branched_count = 0;
    for seed in 0..600 {
        let problem = generate_random_model(seed, &RandomOptions::default()).problem;
        let Some(optimum) = solve_by_enumeration(&problem).into_optimum() else { continue };
        let shared = create_pool(&problem, seed, |_| Default::default(), None);
        let Some(presolved) =
            shared.prepared.get_presolved().filter(|presolved| presolved.problem.row_count() > 0)
        else {
            continue;
        };
        let root = create_root(&presolved.problem, f64::INFINITY);
        branched_count += list_fractional_columns(&root.relaxation).take(1).count();
        shared.update_state(|state| {
            state.formulation = Some(create_formulation(presolved, root.into()).into());
            add_root_leaf(&mut state.frontier);
        });
        run_thread(&shared, f64::INFINITY, &|| false);
        let (state, expected) = (shared.lock_state(), problem.compute_objective(&optimum.values));
        let tolerance = 1e-5 + 1e-8 * expected.abs();
        assert!((state.incumbent_objective.unwrap() - expected).abs() <= tolerance, "seed {seed}");
        assert_eq!(state.frontier.get_lowest_open_bound(), f64::INFINITY, "seed {seed}");
    }
    assert!(branched_count > 50, "{branched_count}");
}

#[test]
fn the_general_engine_finishes_a_window_tree_at_the_optimum() {
    let mut switched_count = 0;
    for seed in 0..4 {
        let problem = generate_rail(seed);
        let expected = crate::solve(&problem, &Default::default()).objective.unwrap();
        let shared = create_pool(&problem, seed, |_| Default::default(), None);
        let presolved = shared.prepared.get_presolved().unwrap();
        let root = create_root(&presolved.problem, f64::INFINITY);
        shared.update_state(|state| {
            state.formulation = Some(create_formulation(presolved, root.into()).into());
            add_root_leaf(&mut state.frontier);
        });
        (0..3).for_each(|_| _ = run_thread(&shared, 0.0, &|| false));
        shared.update_state(|state| {
            switched_count += usize::from(state.frontier.queued_count() > 1);
            state.formulation = None;
            state.jobs.push_back(Box::new(crate::root::process_root));
        });
        run_thread(&shared, f64::INFINITY, &|| false);
        let state = shared.lock_state();
        assert!((state.incumbent_objective.unwrap() - expected).abs() < 1e-2, "seed {seed}");
        assert_eq!(state.frontier.get_lowest_open_bound(), f64::INFINITY, "seed {seed}");
    }
    assert!(switched_count >= 2, "{switched_count}");
}
