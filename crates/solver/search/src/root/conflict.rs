//! Finds rows of the original problem whose linear relaxation is infeasible, to name them to the user.
//!
//! Presolve changes rows, so the Farkas ray of the root says nothing about the original ones. The
//! search therefore starts again from the original problem, and each set that it returns has a
//! certificate of its own.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use shunter_first_order::{FirstOrderSolver, Progress, RunOptions, RunStatus};
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{
    CertifiedBound, Certifier, ExactResult, ImpliedBounds, Precision, solve_exactly,
};

use super::conflict_systems::split_rows;
use crate::{Prepared, SearchEvent, conflict_message::solve_for_ray, pool::ThreadContext};

/// The search returns its best set after this long, plus `DURATION_PER_NONZERO` on `THREAD_LIMIT` threads.
const BASE_DURATION: Duration = Duration::from_secs(10);
const DURATION_PER_NONZERO: Duration = Duration::from_micros(10);
/// The first pass has this many first-order iterations, and tries the simplex method on at most this
/// many rows. Each further pass doubles it.
const FIRST_PASS_SIZE: usize = 1000;
/// This pass returns a certified ray even if it is dense, or else tries the simplex method on all its rows.
const LAST_PASS_SIZE: usize = 2000;
/// On this grid the sums of a network are exact, as the unbounded arcs of a tight cycle need.
const MULTIPLIER_GRID: f64 = (1 << 24) as f64;
const THREAD_LIMIT: usize = 8;
/// Up to this size, a set is made irreducible by trying it without each row.
const FILTER_ROW_LIMIT: usize = 200;
/// Up to this size, the simplex method on all rows, rational or not, ends long before the deadline.
const SMALL_NONZERO_COUNT: usize = 20_000;

/// `(row, multiplier)`, without zeros.
type Ray = Vec<(usize, f64)>;

/// Looks for conflicting rows of a problem that is known or suspected to have an infeasible relaxation.
/// If it finds some, it reports them. A certified ray or bound closes the root.
pub(crate) fn report_conflict(context: &ThreadContext) {
    report_conflict_with_bound(context, CertifiedBound::TRIVIAL);
}

/// `bound` holds for all feasible points.
pub(crate) fn report_conflict_with_bound(context: &ThreadContext, bound: CertifiedBound) {
    let shared = context.shared;
    if !shared.settings.diagnoses_root || shared.lock_state().incumbent_objective.is_some() {
        return;
    }
    let problem = &shared.original;
    let is_finished = || shared.signals.is_finished.load(Relaxed);
    // The rational solve can take seconds, and a certified ray already has its result.
    let is_feasible = problem.nonzero_count() <= SMALL_NONZERO_COUNT
        && solve_for_ray(problem, &is_finished).is_none()
        && matches!(
            solve_exactly(problem, &is_finished),
            ExactResult::Optimal(_) | ExactResult::Unbounded(_)
        );
    let thread_count = shared.thread_count.min(THREAD_LIMIT);
    let work = problem.nonzero_count() * THREAD_LIMIT / thread_count;
    let deadline = Instant::now() + BASE_DURATION + DURATION_PER_NONZERO.mul_f64(work as f64);
    // A preemption would close the root without the rows.
    let should_stop = || shared.signals.is_finished.load(Relaxed) || Instant::now() > deadline;
    if !is_feasible && let Some(rows) = find_conflict(problem, thread_count, &should_stop) {
        shared.emit_event(SearchEvent::Conflict { rows });
        return shared.raise_root_bound(CertifiedBound::INFEASIBLE);
    }
    let root_bound = shared.lock_state().root_bound.get_value();
    if exceeds_largest_objective(problem, root_bound.max(bound.get_value())) {
        shared.raise_root_bound(CertifiedBound::INFEASIBLE);
    }
}

/// As [`report_conflict`], before a proof that needs no LP closes a root that is still being solved.
pub(crate) fn report_conflict_of_unsolved_root(context: &ThreadContext) {
    let (shared, problem) = (context.shared, &context.shared.original);
    let is_due = {
        let state = shared.lock_state();
        !state.has_final_formulation() && state.frontier.get_cutoff().value == f64::INFINITY
    };
    // This relaxation may well be feasible, so a small one gets no rational solve.
    let is_finished = || shared.signals.is_finished.load(Relaxed);
    if is_due
        && shared.settings.diagnoses_root
        && (problem.nonzero_count() > SMALL_NONZERO_COUNT
            || solve_for_ray(problem, &is_finished).is_some())
    {
        report_conflict(context);
    }
}

impl Prepared {
    /// As [`Self::get_conflicting_rows`]. A large set is not ranked, so the conflict of the relaxation
    /// replaces it if there is one. A large set of all rows becomes empty.
    pub fn find_conflicting_rows(&self, stop: &AtomicBool) -> Option<Vec<usize>> {
        let (rows, problem) = (self.get_conflicting_rows()?, self.get_problem());
        if rows.len() <= FIRST_PASS_SIZE {
            return Some(rows.to_vec());
        }
        let duration = BASE_DURATION + DURATION_PER_NONZERO.mul_f64(problem.nonzero_count() as f64);
        let deadline = Instant::now() + duration;
        let should_stop = || stop.load(Relaxed) || Instant::now() > deadline;
        let subset = (rows.len() < problem.row_count()).then(|| rows.to_vec());
        Some(find_conflict(problem, 1, &should_stop).or(subset).unwrap_or_default())
    }
}

/// Returns whether `bound` is above the objective of every feasible point, by a margin that rounding
/// error does not explain.
fn exceeds_largest_objective(problem: &Problem, bound: f64) -> bool {
    let ImpliedBounds { lower, upper, .. } = ImpliedBounds::compute(problem, f64::INFINITY);
    let costs = problem.objective.iter().enumerate().filter(|entry| *entry.1 != 0.0);
    let terms = costs.map(|(column, cost)| (cost * lower[column]).max(cost * upper[column]));
    let terms = terms.chain([problem.objective_offset, 1.0]);
    bound > terms.map(|term| term + 0.01 * term.abs()).sum()
}

/// Returns rows whose linear relaxation is certified to be infeasible. Those whose sides contribute most
/// to the contradiction come first.
fn find_conflict(
    problem: &Problem,
    thread_count: usize,
    should_stop: &dyn Fn() -> bool,
) -> Option<Vec<usize>> {
    let search_system =
        |problem: &Problem| ConflictSearch { problem, thread_count, should_stop }.find_rows();
    let search_rows = |rows: Vec<usize>| {
        // A copy of most rows would only cost memory.
        if 2 * rows.len() > problem.row_count() {
            return search_system(problem);
        }
        let subsystem =
            problem.extract_subsystem(&rows, &problem.column_lower, &problem.column_upper);
        Some(search_system(&subsystem)?.into_iter().map(|index| rows[index]).collect())
    };
    // A small system with large or nearly parallel numbers would keep the first-order method busy until the deadline.
    let rows = match problem.nonzero_count() <= SMALL_NONZERO_COUNT {
        true => search_system(problem),
        false => split_rows(problem, SMALL_NONZERO_COUNT)
            .into_iter()
            .filter(|rows| !rows.is_empty())
            .find_map(search_rows),
    }?;
    tracing::debug!(row_count = rows.len(), "conflict");
    Some(rows)
}

fn list_rows(ray: &[(usize, f64)]) -> Vec<usize> {
    ray.iter().map(|entry| entry.0).collect()
}

fn get_row_scale(problem: &Problem, row: usize) -> f64 {
    problem.get_row(row).values.iter().map(|value| value.abs()).reduce(f64::max).unwrap_or(1.0)
}

/// Returns the problem that minimizes the scaled violation of the rows. Its duals are a Farkas ray.
fn build_elastic_problem(problem: &Problem) -> Problem {
    let mut builder = ProblemBuilder::default();
    for (&lower, &upper) in problem.column_lower.iter().zip(&*problem.column_upper) {
        builder.add_column(0.0, lower, upper, false);
    }
    for row in 0..problem.row_count() {
        let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
        let scale = get_row_scale(problem, row);
        let sides = [(lower, scale), (upper, -scale)].into_iter().filter(|side| side.0.is_finite());
        let add_slack = |(_, value)| (builder.add_column(1.0, 0.0, f64::INFINITY, false), value);
        let slacks: Vec<_> = sides.map(add_slack).collect();
        builder.add_row(lower, upper, problem.get_row(row).iter().chain(slacks));
    }
    builder.build()
}

struct ConflictSearch<'a> {
    problem: &'a Problem,
    thread_count: usize,
    should_stop: &'a dyn Fn() -> bool,
}

impl ConflictSearch<'_> {
    fn find_rows(&self) -> Option<Vec<usize>> {
        let find_ray_in_all_rows =
            || self.find_simplex_ray(&Vec::from_iter(0..self.problem.row_count()));
        let mut ray = match (self.problem.row_count(), self.problem.nonzero_count()) {
            (..=FIRST_PASS_SIZE, _) => find_ray_in_all_rows(),
            (_, ..=SMALL_NONZERO_COUNT) => self.find_elastic_ray().or_else(find_ray_in_all_rows),
            _ => self.find_elastic_ray().or_else(|| self.find_diverging_ray()),
        }?;
        let candidates = if ray.len() <= FILTER_ROW_LIMIT { list_rows(&ray) } else { Vec::new() };
        for row in candidates {
            let mut rows = list_rows(&ray);
            if rows.extract_if(.., |other| *other == row).count() > 0 {
                ray = self.find_simplex_ray(&rows).unwrap_or(ray);
            }
        }
        let Problem { row_lower, row_upper, .. } = self.problem;
        let get_contribution = |&(row, multiplier): &(usize, f64)| {
            (multiplier * if multiplier > 0.0 { row_lower[row] } else { row_upper[row] }).abs()
        };
        ray.sort_by(|first, second| get_contribution(second).total_cmp(&get_contribution(first)));
        Some(list_rows(&ray))
    }

    /// A first-order ray has noise in most rows, which with unbounded columns also keeps it from being
    /// certified. The simplex method therefore tries the rows with the highest multipliers.
    fn find_elastic_ray(&self) -> Option<Ray> {
        let mut solver = FirstOrderSolver::new(&build_elastic_problem(self.problem));
        solver.disable_ray_row_optimization();
        let Problem { column_lower, column_upper, .. } = self.problem;
        let mut certifier = Certifier::new(self.problem);
        certifier.set_precision(Precision::Compensated);
        // A later pass can lose the certificate of an earlier one.
        let (mut pass_size, mut certified_ray) = (FIRST_PASS_SIZE, None);
        loop {
            let status = solver.run(&self.create_run_options(pass_size as u64), |_| {});
            solver.certify();
            let round_dual = |dual: &f64| (dual * MULTIPLIER_GRID).round() / MULTIPLIER_GRID;
            let duals: &[f64] = &Vec::from_iter(solver.get_repaired_duals().iter().map(round_dual));
            let is_certified =
                certifier.certify_ray(column_lower, column_upper, duals).reaches(f64::INFINITY);
            let ray = self.rank_multipliers(duals);
            tracing::debug!(pass_size, row_count = ray.len(), is_certified, "conflict search");
            let Progress { primal_objective, dual_objective, .. } = solver.get_progress();
            if !is_certified && dual_objective <= 0.1 * primal_objective {
                // The violation is heading for 0, or the conflict is too large or too slight for these passes.
                return self.find_ray_in_prefix(&ray[..ray.len().min(pass_size)]).or(certified_ray);
            }
            if is_certified {
                certified_ray = Some(ray.clone());
            }
            let is_last_pass = status != RunStatus::IterationLimit || pass_size >= LAST_PASS_SIZE;
            let row_limit = if is_last_pass && certified_ray.is_none() {
                ray.len()
            } else {
                ray.len().min(pass_size)
            };
            let sparse_ray = self.find_ray_in_prefix(&ray[..row_limit]);
            if sparse_ray.is_some() || is_last_pass {
                return sparse_ray.or(certified_ray);
            }
            pass_size *= 2;
        }
    }

    /// Finds a conflict that spans much of the problem, such as a shortage of vehicles. Without an
    /// objective, the first-order duals diverge along its ray.
    fn find_diverging_ray(&self) -> Option<Ray> {
        let objective = vec![0.0; self.problem.column_count()].into();
        let problem = Problem { objective, objective_offset: 0.0, ..self.problem.clone() };
        let mut solver = FirstOrderSolver::new(&problem);
        solver.run(&self.create_run_options(u64::MAX), |_| {});
        if solver.certify() != CertifiedBound::INFEASIBLE {
            return None;
        }
        let ray = self.rank_multipliers(solver.get_farkas_ray());
        Some(self.find_ray_in_prefix(&ray[..ray.len().min(LAST_PASS_SIZE)]).unwrap_or(ray))
    }

    fn create_run_options(&self, iteration_limit: u64) -> RunOptions<'_> {
        RunOptions {
            thread_count: self.thread_count,
            iteration_limit,
            tolerance: 1e-9,
            should_stop: Some(self.should_stop),
        }
    }

    /// Tries the simplex method on ever longer prefixes of the ranked `ray`.
    fn find_ray_in_prefix(&self, ray: &[(usize, f64)]) -> Option<Ray> {
        let mut lengths = [64, 16, 4, 1].into_iter().map(|divisor| ray.len() / divisor);
        lengths.find_map(|length| self.find_simplex_ray(&list_rows(&ray[..length])))
    }

    fn rank_multipliers(&self, multipliers: &[f64]) -> Ray {
        let mut ray: Ray =
            (0..).zip(multipliers.iter().copied()).filter(|entry| entry.1 != 0.0).collect();
        // Nonnegative doubles order like their bits.
        ray.sort_by_cached_key(|&(row, multiplier)| {
            std::cmp::Reverse((multiplier.abs() * get_row_scale(self.problem, row)).to_bits())
        });
        ray
    }

    /// Returns a certified ray of `rows`.
    fn find_simplex_ray(&self, rows: &[usize]) -> Option<Ray> {
        if (self.should_stop)() {
            return None;
        }
        let Problem { column_lower, column_upper, .. } = self.problem;
        let subsystem = self.problem.extract_subsystem(rows, column_lower, column_upper);
        let entries = rows.iter().copied().zip(solve_for_ray(&subsystem, self.should_stop)?);
        Some(entries.filter(|entry| entry.1 != 0.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of 3,000 trips needs a vehicle of one of two classes. The last two rows limit the fleets.
    fn build_fleet_problem(fleet_size: f64) -> Problem {
        let mut builder = ProblemBuilder::default();
        for _ in 0..3000 {
            let entries = [1.0, 2.0].map(|cost| (builder.add_column(cost, 0.0, 1.0, true), 1.0));
            builder.add_row(1.0, 1.0, entries);
        }
        for class in 0..2 {
            let entries = (0..3000).map(|trip| (2 * trip + class, 1.0));
            builder.add_row(f64::NEG_INFINITY, fleet_size, entries);
        }
        builder.build()
    }

    #[test]
    fn diverging_duals_certify_a_shortage_and_nothing_else() {
        for (fleet_size, is_short) in [(1499.0, true), (1500.0, false)] {
            let search = ConflictSearch {
                problem: &build_fleet_problem(fleet_size),
                thread_count: 1,
                should_stop: &|| false,
            };
            assert_eq!(search.find_diverging_ray().is_some(), is_short);
        }
    }

    #[test]
    fn conflict_starts_with_the_fleet_rows() {
        let rows = find_conflict(&build_fleet_problem(1400.0), 1, &|| false).unwrap();
        assert!(rows[..2].iter().all(|&row| row >= 3000));
    }

    #[test]
    fn slight_shortage_is_found_beside_independent_rows() {
        let (mut builder, demands) =
            (ProblemBuilder::default(), [90_768.1, 254_656.0, 105_728.0, 81_846.0]);
        let flows = [(); 3]
            .map(|()| demands.map(|_| (builder.add_column(1.0, 0.0, f64::INFINITY, false), 1.0)));
        for entries in flows {
            builder.add_row(f64::NEG_INFINITY, 177_666.0, entries);
        }
        for (index, demand) in demands.into_iter().enumerate() {
            builder.add_row(demand, demand, flows.map(|entries| entries[index]));
        }
        for _ in 0..5000 {
            let entries = [1.0, 2.0].map(|value| (builder.add_column(0.0, 0.0, 1.0, true), value));
            builder.add_row(1.0, f64::INFINITY, entries);
        }
        let search =
            ConflictSearch { problem: &builder.build(), thread_count: 1, should_stop: &|| false };
        let mut rows = list_rows(&search.find_elastic_ray().unwrap());
        rows.sort_unstable();
        assert_eq!(rows, Vec::from_iter(0..7));
    }

    #[test]
    fn only_a_bound_above_every_objective_proves_infeasibility() {
        let problem = build_fleet_problem(1400.0);
        assert!(exceeds_largest_objective(&problem, 9200.0));
        assert!(!exceeds_largest_objective(&problem, 9000.0));
    }
}
