//! A problem and a task context for the tests.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_model::{Problem, ProblemBuilder};
use shunter_task::RootRelaxation;
pub use shunter_task::testing::TestContext;

const STATION_COUNT: usize = 12;
const PERIOD_COUNT: usize = 12;
const ROTATION_COUNT: usize = 60;

/// Two locomotive types circulate on a time-space network. A train has one type, by big-M rows, and
/// the last two rows limit the fleets to 1.2 times those of a planted solution.
pub fn build_circulation_problem(seed: u64) -> Problem {
    let (mut builder, mut random) =
        (ProblemBuilder::default(), Xoshiro256PlusPlus::seed_from_u64(seed));
    let mut nodes = vec![Vec::new(); 2 * STATION_COUNT * PERIOD_COUNT];
    let mut add_arc = |column, kind: usize, (origin, destination), period: usize| {
        let get_node =
            |station: usize, period| (kind * STATION_COUNT + station) * PERIOD_COUNT + period;
        nodes[get_node(origin, period)].push((column, -1.0));
        nodes[get_node(destination, (period + 1) % PERIOD_COUNT)].push((column, 1.0));
    };
    for rotation in 0..ROTATION_COUNT {
        let stops = [(); 5].map(|()| random.random_range(0..STATION_COUNT));
        for leg in 0..stops.len() {
            let [first, second] = [0, 1].map(|kind| {
                let cost = random.random_range(10.0..20.0) + 10.0 * kind as f64;
                let [switch, flow] =
                    [1.0, 6.0].map(|upper| builder.add_column(cost, 0.0, upper, true));
                builder.add_row(f64::NEG_INFINITY, 0.0, [(flow, 1.0), (switch, -6.0)]);
                add_arc(
                    flow,
                    kind,
                    (stops[leg], stops[(leg + 1) % stops.len()]),
                    2 * leg + rotation % 2,
                );
                [(switch, 1.0), (flow, 1.0)]
            });
            builder.add_row(1.0, 1.0, [first[0], second[0]]);
            builder.add_row(1.0, f64::INFINITY, [first[1], second[1]]);
        }
    }
    let mut fleets = [Vec::new(), Vec::new()];
    for (kind, station) in (0..2 * STATION_COUNT).map(|index| (index % 2, index / 2)) {
        for period in 0..PERIOD_COUNT {
            let is_last = period == PERIOD_COUNT - 1;
            let column = builder.add_column(100.0 * f64::from(is_last), 0.0, f64::INFINITY, false);
            add_arc(column, kind, (station, station), period);
            fleets[kind].extend(is_last.then_some((column, 1.0)));
        }
    }
    nodes.into_iter().for_each(|entries| _ = builder.add_row(0.0, 0.0, entries));
    for fleet in fleets {
        builder.add_row(f64::NEG_INFINITY, (6 * ROTATION_COUNT / 10) as f64, fleet);
    }
    builder.build()
}

pub fn solve_relaxation(problem: &Problem) -> RootRelaxation {
    let mut solver = FirstOrderSolver::new(problem);
    solver.run(&RunOptions { iteration_limit: 5000, ..RunOptions::default() }, |_| {});
    let (values, duals) = (solver.get_primal_values().to_vec(), solver.get_row_duals().to_vec());
    RootRelaxation {
        problem: problem.clone(),
        values,
        duals,
        round_count: 1,
        bound: f64::NEG_INFINITY,
        objective_limit: f64::INFINITY,
    }
}
