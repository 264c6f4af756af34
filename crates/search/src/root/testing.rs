//! Pools and relaxations for the tests of the root.

use std::sync::{Arc, atomic::AtomicBool, mpsc};

use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_generate::Generator;
use shunter_model::Problem;
use shunter_task::{Job, RootRelaxation};

use crate::{
    PoolConfig, Prepared, Settings,
    pool::{Shared, ThreadContext, run_thread},
    prepare,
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
