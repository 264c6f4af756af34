//! Times the root relaxation of each model, and optionally the re-solves of a plain depth-first search.

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use shunter_model::{Format, read_model};
use shunter_relax::{Limits, LockstepProber, LpStatus, Simplex, State, Tightening};

#[derive(Parser)]
struct Arguments {
    models: Vec<PathBuf>,
    #[arg(long)]
    format: Option<Format>,
    /// Races long solves against the first-order method with a crossover, as the search does.
    #[arg(long)]
    crossover: bool,
    /// Nodes to solve after the root.
    #[arg(long, default_value_t = 0)]
    nodes: u64,
    /// The search prunes at this relative distance above the root objective.
    #[arg(long, default_value_t = 0.02)]
    gap: f64,
    /// Compares sequential and lockstep strong branching at the root, with this iteration limit.
    #[arg(long, value_name = "ITERATIONS")]
    probe: Option<u64>,
    /// Seconds per model.
    #[arg(long, default_value_t = 60.0)]
    time_limit: f64,
}

/// Branches on the most fractional column, with certification and reduced-cost fixing at each node.
struct Search<'a> {
    simplex: Simplex,
    limits: Limits<'a>,
    node_limit: u64,
    node_count: u64,
    failure_count: u64,
}

impl Search<'_> {
    fn get_bounds(&self, column: usize) -> (usize, f64, f64) {
        (column, self.simplex.get_column_lower()[column], self.simplex.get_column_upper()[column])
    }

    fn select_branching_column(&self) -> Option<(usize, f64)> {
        let (problem, values) = (self.simplex.get_problem(), self.simplex.get_column_values());
        let basic = self.simplex.get_basic_variables().iter().map(|&variable| variable as usize);
        let integers = basic.filter(|&column| problem.is_integer.get(column) == Some(&true));
        let distances =
            integers.map(|j| (j, (values[j] - values[j].round()).abs())).filter(|d| d.1 > 1e-6);
        distances.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(column, _)| (column, values[column]))
    }

    fn explore_node(&mut self) {
        let status = self.simplex.solve(&self.limits);
        self.node_count += 1;
        let threshold = self.limits.objective_limit;
        let certificate = self.simplex.certify(threshold);
        if certificate.bound.reaches(threshold) || status != LpStatus::Optimal {
            self.failure_count += u64::from(!certificate.bound.reaches(threshold));
            return;
        }
        let Some((column, value)) = self.select_branching_column() else { return };
        let mut trail = vec![self.get_bounds(column)];
        for tightening in
            self.simplex.get_reduced_costs().get_tightenings(threshold).collect::<Vec<_>>()
        {
            let (column, lower, upper) = self.get_bounds(tightening.column);
            trail.push((column, lower, upper));
            self.simplex.set_column_bounds(
                column,
                lower.max(tightening.lower),
                upper.min(tightening.upper),
            );
        }
        let mut state = State::default();
        self.simplex.save_state(&mut state);
        let (_, lower, upper) = trail[0];
        for (index, (lower, upper)) in
            [(value.ceil(), upper), (lower, value.floor())].into_iter().enumerate()
        {
            if self.node_count < self.node_limit {
                if index == 1 {
                    self.simplex.restore_state(&state);
                }
                self.simplex.set_column_bounds(column, lower, upper);
                self.explore_node();
            }
        }
        for (column, lower, upper) in trail.into_iter().rev() {
            self.simplex.set_column_bounds(column, lower, upper);
        }
    }
}

/// Prints the time per pivot and the mean gain of both kinds of strong branching, on up to 64 columns.
fn compare_probes(simplex: &mut Simplex, iteration_limit: u64) {
    let mut children = Vec::new();
    for (column, &value) in simplex.get_column_values().iter().enumerate() {
        if simplex.get_problem().is_integer[column]
            && (value - value.round()).abs() > 0.1
            && children.len() < 128
        {
            children.push([Tightening {
                column,
                lower: simplex.get_column_lower()[column],
                upper: value.floor(),
            }]);
            children.push([Tightening {
                column,
                lower: value.ceil(),
                upper: simplex.get_column_upper()[column],
            }]);
        }
    }
    let (objective, start) = (simplex.get_objective_value(), Instant::now());
    let objective_limit = objective + 0.1 * objective.abs().max(1.0);
    let mut prober = LockstepProber::new().expect("--probe needs AVX-512");
    prober.prepare(simplex);
    let children: Vec<&[Tightening]> = children.iter().map(|child| child.as_slice()).collect();
    let batches = children.chunks(LockstepProber::BATCH_SIZE);
    let results: Vec<_> = batches
        .flat_map(|batch| prober.probe(simplex, batch, iteration_limit, objective_limit))
        .collect();
    let lockstep_us = 1e6 * start.elapsed().as_secs_f64();

    let (mut state, start, first_iteration) =
        (State::default(), Instant::now(), simplex.get_iteration_count());
    simplex.save_state(&mut state);
    let (mut gain_sum, mut lockstep_gain_sum, mut difference_sum) = (0.0, 0.0, 0.0);
    for (child, result) in children.iter().zip(&results) {
        let Tightening { column, lower, upper } = child[0];
        let (old_lower, old_upper) =
            (simplex.get_column_lower()[column], simplex.get_column_upper()[column]);
        simplex.set_column_bounds(column, lower, upper);
        let status = simplex.solve(&Limits {
            objective_limit,
            iteration_limit,
            is_estimate: true,
            should_stop: None,
        });
        let child_objective = if status == LpStatus::Infeasible {
            f64::INFINITY
        } else {
            simplex.get_objective_value()
        };
        let [gain, lockstep_gain] =
            [child_objective, result.objective].map(|value| value.min(objective_limit) - objective);
        gain_sum += gain;
        lockstep_gain_sum += lockstep_gain;
        difference_sum += (gain - lockstep_gain).abs();
        simplex.set_column_bounds(column, old_lower, old_upper);
        simplex.restore_state(&state);
    }
    let (sequential_us, count) = (1e6 * start.elapsed().as_secs_f64(), children.len() as f64);
    let pivot_count = (simplex.get_iteration_count() - first_iteration) as f64;
    let lockstep_pivot_count =
        results.iter().map(|result| result.iteration_count).sum::<u64>() as f64;
    let failure_count =
        results.iter().filter(|result| result.status == LpStatus::NumericalFailure).count();
    print!(
        " | {count} children: sequential {:.0} us {:.1} pivots,",
        sequential_us / count,
        pivot_count / count
    );
    print!(
        " lockstep {:.1} us {:.1} pivots {failure_count} failed,",
        lockstep_us / count,
        lockstep_pivot_count / count
    );
    print!(
        " gain ratio {:.3} difference {:.3}",
        lockstep_gain_sum / gain_sum,
        difference_sum / gain_sum
    );
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    for path in &arguments.models {
        let problem = read_model(path, arguments.format)?.problem;
        let start = Instant::now();
        let should_stop = || start.elapsed().as_secs_f64() > arguments.time_limit;
        let limits = Limits { should_stop: Some(&should_stop), ..Limits::default() };
        let mut simplex = Simplex::new(&problem);
        if arguments.crossover {
            simplex.enable_crossover(shunter_first_order::create_crossover_source);
        }
        let status = simplex.solve(&limits);
        let (seconds, pivot_count) = (start.elapsed().as_secs_f64(), simplex.get_iteration_count());
        let objective = simplex.get_objective_value();
        let closing_threshold = objective - 1e-6f64.max(1e-9 * objective.abs());
        let threshold =
            if status == LpStatus::Infeasible { f64::INFINITY } else { closing_threshold };
        let certificate = simplex.certify(threshold);
        let proof = if certificate.bound.reaches(threshold) { "certified" } else { "unproven" };
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let pivot_us = 1e6 * seconds / pivot_count.max(1) as f64;
        print!(
            "{name:22} {status:?} {objective:.10e} {proof} {seconds:.4} s {pivot_count} pivots {pivot_us:.2} us/pivot"
        );
        if let Some(iteration_limit) = arguments.probe {
            compare_probes(&mut simplex.clone(), iteration_limit);
        }
        if arguments.nodes > 0 && status == LpStatus::Optimal {
            let objective_limit = objective + arguments.gap * objective.abs().max(1.0);
            let limits = Limits { objective_limit, ..limits };
            let node_limit = arguments.nodes;
            let mut search =
                Search { simplex, limits, node_limit, node_count: 0, failure_count: 0 };
            let start = Instant::now();
            search.explore_node();
            let node_us = 1e6 * start.elapsed().as_secs_f64() / search.node_count as f64;
            let node_pivots = (search.simplex.get_iteration_count() - pivot_count) as f64
                / search.node_count as f64;
            print!(
                " | {} nodes {node_us:.1} us/node {node_pivots:.1} pivots/node",
                search.node_count
            );
            print!(" {} failed", search.failure_count);
        }
        println!();
    }
    Ok(())
}
