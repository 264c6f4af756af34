//! Pools and relaxations for the tests of the root.

use std::sync::{Arc, atomic::AtomicBool, mpsc};

use rand::{Rng, SeedableRng, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_generate::Generator;
use shunter_model::{Problem, ProblemBuilder};
use shunter_task::{Job, RootRelaxation};

use crate::{
    PoolConfig, Prepared, Settings, SolveOptions, Witness,
    pool::{Shared, ThreadContext, run_thread},
    prepare,
    root::RootModel,
    solve,
};

const PARTITIONING_ROW_COUNT: usize = 20;

/// Returns a set partitioning model with few distinct costs and continuous slacks, and its optimum.
pub fn generate_partitioning(seed: u64) -> (Problem, f64) {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut columns =
        Vec::from_iter((0..PARTITIONING_ROW_COUNT).map(|row| (1_usize << row, 150.0)));
    for _ in 0..250 {
        let length = random.random_range(3..7);
        let rows =
            sample(random, PARTITIONING_ROW_COUNT, length).into_iter().map(|row| 1 << row).sum();
        columns
            .push((rows, f64::from(100 * random.random_range(1..3) + random.random_range(0..4))));
    }
    let mut builder = ProblemBuilder::default();
    for (index, &(_, cost)) in columns.iter().enumerate() {
        builder.add_column(cost, 0.0, 1.0, index >= PARTITIONING_ROW_COUNT);
    }
    for row in 0..PARTITIONING_ROW_COUNT {
        let members = (0..columns.len()).filter(|&column| columns[column].0 >> row & 1 == 1);
        builder.add_row(1.0, 1.0, members.map(|column| (column, 1.0)));
    }
    let mut costs = vec![f64::INFINITY; 1 << PARTITIONING_ROW_COUNT];
    costs[0] = 0.0;
    for covered in 0..costs.len() {
        for &(rows, cost) in if costs[covered].is_finite() { &columns[..] } else { &[] } {
            if rows & covered == 0 && rows >> covered.trailing_ones() & 1 == 1 {
                costs[covered | rows] = costs[covered | rows].min(costs[covered] + cost);
            }
        }
    }
    (builder.build(), costs[costs.len() - 1])
}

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
