//! Times the root relaxation of each model, and optionally the re-solves of a plain depth-first search.

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use shunter_model::{Format, read_model};
use shunter_relax::{Limits, LpStatus, Simplex, State};

#[derive(Parser)]
struct Arguments {
    models: Vec<PathBuf>,
    #[arg(long)]
    format: Option<Format>,
    /// Nodes to solve after the root.
    #[arg(long, default_value_t = 0)]
    nodes: u64,
    /// The search prunes at this relative distance above the root objective.
    #[arg(long, default_value_t = 0.02)]
    gap: f64,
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
    tolerance_count: u64,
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
        self.tolerance_count += u64::from(certificate.uses_tolerance);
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

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    for path in &arguments.models {
        let problem = read_model(path, arguments.format)?.problem;
        let start = Instant::now();
        let should_stop = || start.elapsed().as_secs_f64() > arguments.time_limit;
        let limits = Limits { should_stop: Some(&should_stop), ..Limits::default() };
        let mut simplex = Simplex::new(&problem);
        let status = simplex.solve(&limits);
        let (seconds, pivot_count) = (start.elapsed().as_secs_f64(), simplex.get_iteration_count());
        let objective = simplex.get_objective_value();
        let closing_threshold = objective - 1e-6f64.max(1e-9 * objective.abs());
        let threshold =
            if status == LpStatus::Infeasible { f64::INFINITY } else { closing_threshold };
        let certificate = simplex.certify(threshold);
        let proof = match (certificate.bound.reaches(threshold), certificate.uses_tolerance) {
            (false, _) => "unproven",
            (true, true) => "tolerance",
            (true, false) => "certified",
        };
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let pivot_us = 1e6 * seconds / pivot_count.max(1) as f64;
        print!(
            "{name:22} {status:?} {objective:.10e} {proof} {seconds:.4} s {pivot_count} pivots {pivot_us:.2} us/pivot"
        );
        if arguments.nodes > 0 && status == LpStatus::Optimal {
            let objective_limit = objective + arguments.gap * objective.abs().max(1.0);
            let limits = Limits { objective_limit, ..limits };
            let node_limit = arguments.nodes;
            let mut search = Search {
                simplex,
                limits,
                node_limit,
                node_count: 0,
                tolerance_count: 0,
                failure_count: 0,
            };
            let start = Instant::now();
            search.explore_node();
            let node_us = 1e6 * start.elapsed().as_secs_f64() / search.node_count as f64;
            let node_pivots = (search.simplex.get_iteration_count() - pivot_count) as f64
                / search.node_count as f64;
            print!(
                " | {} nodes {node_us:.1} us/node {node_pivots:.1} pivots/node",
                search.node_count
            );
            print!(" {} tolerance {} failed", search.tolerance_count, search.failure_count);
        }
        println!();
    }
    Ok(())
}
