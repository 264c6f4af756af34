//! Pools and relaxations for the tests of the root.

use std::sync::{Arc, atomic::AtomicBool, mpsc};

use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_generate::Generator;
use shunter_model::Problem;
use shunter_task::{Job, RootRelaxation};

use crate::{
    PoolConfig, Prepared, Settings, SolveOptions, Witness,
    pool::{Shared, ThreadContext, run_thread},
    prepare,
    root::RootModel,
    solve,
};

pub fn generate_rail(seed: u64) -> Problem {
    let generator = Generator::parse_arguments(&format!("rail --variables 1500 --seed {seed}"));
    generator.unwrap().generate_model().unwrap().problem
}

pub fn solve_first_order_root(problem: &Problem) -> RootRelaxation {
    let mut solver = FirstOrderSolver::new(problem);
    solver.run(
        &RunOptions { tolerance: 1e-6, iteration_limit: 20_000, ..RunOptions::default() },
        |_| {},
    );
    RootRelaxation {
        problem: problem.clone(),
        bound: solver.certify().get_value(),
        values: solver.get_primal_values().to_vec(),
        duals: solver.get_row_duals().to_vec(),
        round_count: 100,
        objective_limit: f64::INFINITY,
    }
}

/// Returns a pool of one thread that has not started.
pub fn create_pool(
    problem: &Problem,
    seed: u64,
    create_settings: impl FnOnce(&Prepared) -> Settings,
    job: Option<Arc<Job>>,
) -> Arc<Shared> {
    let prepared = prepare(problem, &Default::default(), &AtomicBool::new(false));
    let config = PoolConfig {
        original: problem.clone(),
        settings: create_settings(&prepared),
        prepared: prepared.into(),
        cutoff_rule: Default::default(),
        thread_count: 1,
        seed,
        max_open_node_count: 1000,
        job,
    };
    Shared::new(config, Box::new(|_| {}))
}

/// Returns a pool for a rail model that checks each step against the optimum, and its objective.
pub fn create_witnessed_pool(seed: u64) -> (Arc<Shared>, f64) {
    let problem = generate_rail(seed);
    let optimum = solve(&problem, &SolveOptions::default());
    let create_settings = |prepared: &Prepared| {
        let values = prepared.reduce_solution(&optimum.values.unwrap());
        let witness = Some(Witness::new(prepared.get_problem(), values).unwrap());
        Settings { witness, cut_round_limit: 2, uses_special_engines: false, ..Settings::default() }
    };
    (create_pool(&problem, seed, create_settings, None), optimum.objective.unwrap())
}

/// Returns `None` if the root closes.
pub fn solve_first_root(context: &mut ThreadContext) -> Option<Arc<RootModel>> {
    super::process_root(context);
    let formulation = context.shared.lock_state().formulation.clone()?;
    formulation.root.clone()?.downcast().ok()
}

pub fn run_job<R: Send + 'static>(
    shared: &Arc<Shared>,
    job: impl FnOnce(&mut ThreadContext) -> R + Send + 'static,
) -> R {
    let (sender, results) = mpsc::channel();
    let job = move |context: &mut ThreadContext| sender.send(job(context)).unwrap();
    shared.update_state(|state| state.jobs.push_back(Box::new(job)));
    run_thread(shared, f64::INFINITY, &|| false);
    results.recv().unwrap()
}
