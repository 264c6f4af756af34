//! Proves infeasibility where the tree would follow a ray of unbounded integer columns for ever.
//!
//! Without an incumbent, a ray that raises the objective only raises the bound. Without the objective it has
//! no cost, so that presolve restricts it to one period.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use std::{cell::Cell, collections::VecDeque};

use shunter_model::Problem;
use shunter_presolve::{Mode, Options, presolve};
use shunter_relax::{ImpliedBounds, RayColumns};
use shunter_task::{SubMip, TaskContext};

use crate::{
    pool::ThreadContext,
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// The root of a larger system would exceed the work limit.
const MAX_NONZERO_COUNT: usize = 5_000;
/// A larger system is searched in windows of this size. Any subset of its rows is a relaxation.
const WINDOW_NONZERO_COUNT: usize = 200;
/// Most large systems are feasible, so they get few windows.
const MAX_WINDOW_COUNT: usize = 8;
/// In estimated microseconds: for one system, for all, and what the setup of one costs.
const WORK_LIMIT: f64 = 1e5;
const TOTAL_WORK_LIMIT: f64 = 3e5;
const SYSTEM_WORK: f64 = 500.0;
/// The search polls at least once in each node. Its work omits most of the propagation on unbounded columns.
const MAX_POLL_COUNT: usize = 2_000;

/// Returns whether the search precedes the root. That of a small problem is quick, and often finds a solution.
pub(super) fn precedes_root(problem: &Problem) -> bool {
    problem.nonzero_count() > MAX_NONZERO_COUNT
}

/// Returns whether a short search without the objective proves that `problem` has no feasible point.
pub(super) fn prove_infeasibility(context: &mut ThreadContext, problem: &Problem) -> bool {
    let shared = context.shared;
    let has_incumbent = || shared.lock_state().incumbent_objective.is_some();
    if !shared.settings.diagnoses_root
        || problem.objective.iter().all(|&cost| cost == 0.0)
        || has_incumbent()
        || context.should_stop()
    {
        return false;
    }
    let end_work = context.get_work() + TOTAL_WORK_LIMIT;
    for rows in list_unbounded_systems(problem) {
        if context.get_work() > end_work || has_incumbent() || context.should_stop() {
            return false;
        }
        context.add_work(SYSTEM_WORK + 0.01 * problem.column_count() as f64);
        if is_system_infeasible(
            context,
            &problem.extract_subsystem(&rows, &problem.column_lower, &problem.column_upper),
        ) {
            return true;
        }
    }
    false
}

fn is_system_infeasible(context: &mut ThreadContext, system: &Problem) -> bool {
    let shared = context.shared;
    let has_incumbent = || shared.lock_state().incumbent_objective.is_some();
    let reduced = presolve(system, &Options::new(Mode::Full), &shared.signals.is_finished);
    if reduced.is_ok_and(|presolved| has_integer_ray(&presolved.problem)) {
        return false;
    }
    let is_feasible = Arc::new(AtomicBool::new(false));
    let feasible_flag = is_feasible.clone();
    let (poll_count, has_solution) =
        (Cell::new(0), || is_feasible.load(Relaxed) || has_incumbent());
    let should_cancel = |_: &dyn TaskContext| {
        poll_count.replace(poll_count.get() + 1) > MAX_POLL_COUNT || has_solution()
    };
    let sub_mip = SubMip { should_cancel: Some(&should_cancel), ..SubMip::new(system, WORK_LIMIT) };
    let search = SubMipSearch { is_general_proof: true, ..sub_mip.into() };
    // The tree keeps the random numbers that it would have without this search.
    let random = context.random.clone();
    let end = search.solve(context, move |_| feasible_flag.store(true, Relaxed));
    context.random = random;
    end == SubMipEnd::Exhausted && !has_solution()
}

/// Without an objective, the search would follow such a ray until its limit.
fn has_integer_ray(problem: &Problem) -> bool {
    RayColumns::from_problem(problem).iterate_columns().any(|column| problem.is_integer[column])
}

/// Returns the rows of a small problem, or each small group of rows that unbounded columns connect, and some
/// windows of the larger groups. A system has at least two unbounded integer columns.
fn list_unbounded_systems(problem: &Problem) -> Vec<Vec<usize>> {
    let has_infinite_range =
        |column: usize| (problem.column_upper[column] - problem.column_lower[column]).is_infinite();
    if !(0..problem.column_count())
        .any(|column| problem.is_integer[column] && has_infinite_range(column))
    {
        return Vec::new();
    }
    let implied = ImpliedBounds::compute(problem, f64::INFINITY);
    let is_unbounded =
        |column: usize| implied.lower[column].is_infinite() || implied.upper[column].is_infinite();
    let seeds = (0..problem.column_count())
        .filter(|&column| problem.is_integer[column] && is_unbounded(column));
    if problem.nonzero_count() <= MAX_NONZERO_COUNT {
        return Vec::from_iter(seeds.clone().nth(1).map(|_| (0..problem.row_count()).collect()));
    }
    let (mut has_column, mut has_row) =
        (vec![false; problem.column_count()], vec![false; problem.row_count()]);
    let mut large_rows = Vec::new();
    let collect_rows = |seed: usize| {
        let (mut pending, mut rows, mut integer_count) = (vec![seed], Vec::new(), 0);
        while let Some(column) = pending.pop() {
            if std::mem::replace(&mut has_column[column], true) {
                continue;
            }
            integer_count += usize::from(problem.is_integer[column]);
            for (row, _) in problem.get_column(column).iter() {
                if !std::mem::replace(&mut has_row[row], true) {
                    rows.push(row);
                    pending.extend(
                        problem
                            .get_row(row)
                            .iter()
                            .map(|entry| entry.0)
                            .filter(|&other| is_unbounded(other)),
                    );
                }
            }
        }
        rows.sort_unstable();
        let nonzero_count: usize = rows.iter().map(|&row| problem.get_row(row).len()).sum();
        if integer_count >= 2 && nonzero_count > MAX_NONZERO_COUNT {
            large_rows.extend_from_slice(&rows);
        }
        (integer_count >= 2 && nonzero_count <= MAX_NONZERO_COUNT).then_some(rows)
    };
    let mut systems = Vec::from_iter(seeds.filter_map(collect_rows));
    let seed_rows = large_rows.iter().step_by(large_rows.len().div_ceil(MAX_WINDOW_COUNT).max(1));
    systems.extend(seed_rows.filter_map(|&row| grow_window(problem, row, is_unbounded)));
    systems
}

/// Returns the rows that are nearest to `seed_row` through unbounded columns, in ascending order.
fn grow_window(
    problem: &Problem,
    seed_row: usize,
    is_unbounded: impl Fn(usize) -> bool,
) -> Option<Vec<usize>> {
    let (mut queue, mut rows, mut nonzero_count) = (VecDeque::from([seed_row]), Vec::new(), 0);
    while let Some(row) = queue.pop_front() {
        let entries = problem.get_row(row);
        if nonzero_count + entries.len() > WINDOW_NONZERO_COUNT || rows.contains(&row) {
            continue;
        }
        nonzero_count += entries.len();
        rows.push(row);
        for (column, _) in entries.iter().filter(|entry| is_unbounded(entry.0)) {
            queue.extend(
                problem.get_column(column).iter().map(|entry| entry.0).take(WINDOW_NONZERO_COUNT),
            );
        }
    }
    rows.sort_unstable();
    (rows.len() > 1).then_some(rows)
}
