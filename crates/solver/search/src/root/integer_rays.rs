//! Proves infeasibility where the tree would follow a ray of unbounded integer columns for ever.
//!
//! Without an incumbent, a ray that raises the objective only raises the bound. Without the objective it has
//! no cost, so that presolve restricts it to one period.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use std::{cell::Cell, collections::VecDeque};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use shunter_model::Problem;
use shunter_presolve::{Mode, Options, presolve};
use shunter_relax::{CertifiedBound, ImpliedBounds, RayColumns};
use shunter_task::{SubMip, TaskContext};

use crate::{
    pool::{Heuristic, ThreadContext},
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// The root of a larger system would exceed the work limit.
const MAX_NONZERO_COUNT: usize = 5_000;
/// A larger system is searched in windows of this size. Any subset of its rows is a relaxation.
const WINDOW_NONZERO_COUNT: usize = 200;
/// Most large systems are feasible, so only a few windows precede the root. [`WindowSearch`] has the others.
const MAX_WINDOW_COUNT: usize = 8;
/// Such a window holds 200 million nonzeros.
const MAX_SIZE_FACTOR: usize = 1 << 20;
/// In estimated microseconds: for one system, for all, and what the setup of one costs.
const WORK_LIMIT: f64 = 1e5;
const TOTAL_WORK_LIMIT: f64 = 3e5;
const SYSTEM_WORK: f64 = 500.0;
/// For the rows of a window, even if it gets none.
const SEED_WORK: f64 = 10.0;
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
    let (systems, windows) = list_unbounded_systems(problem);
    let windows = windows.map(Arc::new);
    if let Some(windows) = windows.clone() {
        shared.update_state(|state| state.heuristics.register_heuristic(windows));
    }
    for rows in systems {
        if is_search_over(context, end_work) {
            return false;
        }
        if is_system_infeasible(context, problem, &rows, 1) {
            return true;
        }
    }
    // This root has found no solution, so its first sweep delays little.
    windows
        .is_some_and(|windows| !precedes_root(problem) && windows.continue_sweep(context, end_work))
}

fn is_search_over(context: &ThreadContext, end_work: f64) -> bool {
    let has_incumbent = context.shared.lock_state().incumbent_objective.is_some();
    has_incumbent || context.get_work() > end_work || context.should_stop()
}

/// `effort` multiplies the limits of the search.
fn is_system_infeasible(
    context: &mut ThreadContext,
    problem: &Problem,
    rows: &[usize],
    effort: usize,
) -> bool {
    context.add_work(effort as f64 * SYSTEM_WORK + 0.01 * problem.column_count() as f64);
    let shared = context.shared;
    let system = &problem.extract_subsystem(rows, &problem.column_lower, &problem.column_upper);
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
        poll_count.replace(poll_count.get() + 1) > effort * MAX_POLL_COUNT || has_solution()
    };
    let sub_mip = SubMip {
        should_cancel: Some(&should_cancel),
        ..SubMip::new(system, effort as f64 * WORK_LIMIT)
    };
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
/// windows of the larger groups. A system has at least two unbounded integer columns. Also returns the search of
/// all windows, if a system exceeds one.
fn list_unbounded_systems(problem: &Problem) -> (Vec<Vec<usize>>, Option<WindowSearch>) {
    let has_infinite_range =
        |column: usize| (problem.column_upper[column] - problem.column_lower[column]).is_infinite();
    if !(0..problem.column_count())
        .any(|column| problem.is_integer[column] && has_infinite_range(column))
    {
        return Default::default();
    }
    let implied = ImpliedBounds::compute(problem, f64::INFINITY);
    let is_unbounded =
        |column: usize| implied.lower[column].is_infinite() || implied.upper[column].is_infinite();
    let seeds = (0..problem.column_count())
        .filter(|&column| problem.is_integer[column] && is_unbounded(column));
    let (mut has_column, mut has_row) =
        (vec![false; problem.column_count()], vec![false; problem.row_count()]);
    let (mut large_rows, mut window_rows) = (Vec::new(), Vec::new());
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
        if integer_count >= 2 && nonzero_count > WINDOW_NONZERO_COUNT {
            window_rows.extend_from_slice(&rows);
        }
        (integer_count >= 2 && nonzero_count <= MAX_NONZERO_COUNT).then_some(rows)
    };
    let mut systems = Vec::from_iter(seeds.clone().filter_map(collect_rows));
    if problem.nonzero_count() <= MAX_NONZERO_COUNT {
        systems = Vec::from_iter(seeds.clone().nth(1).map(|_| (0..problem.row_count()).collect()));
    }
    let seed_rows = large_rows.iter().step_by(large_rows.len().div_ceil(MAX_WINDOW_COUNT).max(1));
    systems.extend(
        seed_rows.filter_map(|&row| grow_window(problem, row, WINDOW_NONZERO_COUNT, is_unbounded)),
    );
    let windows = (!window_rows.is_empty()).then(|| WindowSearch {
        problem: problem.clone(),
        sweeps: Mutex::new([
            Sweep::new(window_rows, (0..problem.column_count()).map(is_unbounded).collect()),
            Sweep::default(),
        ]),
    });
    (systems, windows)
}

/// Searches windows around all rows of the systems, while the job has no solution. Each sweep doubles their
/// size and their limits, so a contradiction of any position and width gets a window.
struct WindowSearch {
    problem: Problem,
    /// Over all rows, and over those with a fractional column in the root LP. They get equal work.
    sweeps: Mutex<[Sweep; 2]>,
}

#[derive(Default)]
struct Sweep {
    size_factor: usize,
    rows: Vec<usize>,
    /// By column: whether a window grows through it.
    is_connecting: Vec<bool>,
    /// The rows that the sweep has not visited.
    seed_rows: Vec<usize>,
    /// The rows that were near the seed of a window, and so need none of their own.
    covered_rows: FxHashSet<usize>,
    work: f64,
}

impl Sweep {
    fn new(rows: Vec<usize>, is_connecting: Vec<bool>) -> Self {
        Self { size_factor: 1, seed_rows: rows.clone(), rows, is_connecting, ..Self::default() }
    }
}

impl WindowSearch {
    /// Returns whether a window is infeasible. Stops at `end_work`, or after the first window of the next sweep
    /// over all rows.
    fn continue_sweep(&self, context: &mut ThreadContext, end_work: f64) -> bool {
        let get_size_factor = || self.sweeps.lock()[0].size_factor;
        let first_size_factor = get_size_factor();
        while get_size_factor() == first_size_factor && !is_search_over(context, end_work) {
            let (sweep_index, rows, size_factor) = self.take_window();
            let start_work = context.get_work();
            context.add_work(SEED_WORK);
            if rows.is_some_and(|rows| {
                is_system_infeasible(context, &self.problem, &rows, size_factor)
            }) {
                return true;
            }
            self.sweeps.lock()[sweep_index].work += context.get_work() - start_work;
        }
        false
    }

    /// Returns the sweep, the rows and the size factor of the next window.
    fn take_window(&self) -> (usize, Option<Vec<usize>>, usize) {
        let sweeps = &mut *self.sweeps.lock();
        let [all, fractional] = &*sweeps;
        let sweep_index = usize::from(!fractional.rows.is_empty() && fractional.work <= all.work);
        let sweep = &mut sweeps[sweep_index];
        loop {
            match sweep.seed_rows.pop() {
                Some(row) if sweep.covered_rows.contains(&row) => {}
                Some(row) => {
                    let nonzero_limit = sweep.size_factor * WINDOW_NONZERO_COUNT;
                    let [near_rows, rows] = [nonzero_limit / 2, nonzero_limit].map(|limit| {
                        grow_window(&self.problem, row, limit, |column| sweep.is_connecting[column])
                    });
                    sweep.covered_rows.extend(near_rows.into_iter().flatten());
                    return (sweep_index, rows, sweep.size_factor);
                }
                None => {
                    sweep.size_factor = MAX_SIZE_FACTOR.min(2 * sweep.size_factor);
                    sweep.seed_rows.clone_from(&sweep.rows);
                    sweep.covered_rows.clear();
                }
            }
        }
    }
}

impl Heuristic for WindowSearch {
    fn get_name(&self) -> &'static str {
        "unbounded integer windows"
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        !has_solution
    }

    /// The LP satisfies a window without one of `columns`. These windows do not grow through the other integer
    /// columns, whose rows would only add branches.
    fn observe_fractional_columns(&self, columns: &[usize]) {
        let entries = columns.iter().flat_map(|&column| self.problem.get_column(column).iter());
        let fractional_rows = FxHashSet::from_iter(entries.map(|(row, _)| row));
        let [all, fractional] = &mut *self.sweeps.lock();
        let rows = all.rows.iter().copied().filter(|row| fractional_rows.contains(row));
        let kinds = all.is_connecting.iter().zip(&*self.problem.is_integer);
        let mut is_connecting =
            Vec::from_iter(kinds.map(|(&is_unbounded, &is_integer)| is_unbounded && !is_integer));
        columns.iter().for_each(|&column| is_connecting[column] = all.is_connecting[column]);
        *fractional = Sweep { work: all.work, ..Sweep::new(rows.collect(), is_connecting) };
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        if self.continue_sweep(context, context.get_work() + TOTAL_WORK_LIMIT) {
            context.shared.raise_root_bound(CertifiedBound::INFEASIBLE);
        }
    }
}

/// Returns the rows that are nearest to `seed_row` through unbounded columns, in ascending order.
fn grow_window(
    problem: &Problem,
    seed_row: usize,
    nonzero_limit: usize,
    is_unbounded: impl Fn(usize) -> bool,
) -> Option<Vec<usize>> {
    let (mut queue, mut rows, mut nonzero_count) = (VecDeque::from([seed_row]), Vec::new(), 0);
    let (mut seen_rows, mut seen_columns) = (FxHashSet::default(), FxHashSet::default());
    while let Some(row) = queue.pop_front() {
        let entries = problem.get_row(row);
        if nonzero_count + entries.len() > nonzero_limit || !seen_rows.insert(row) {
            continue;
        }
        nonzero_count += entries.len();
        rows.push(row);
        for (column, _) in
            entries.iter().filter(|entry| is_unbounded(entry.0) && seen_columns.insert(entry.0))
        {
            queue
                .extend(problem.get_column(column).iter().map(|entry| entry.0).take(nonzero_limit));
        }
    }
    rows.sort_unstable();
    (rows.len() > 1).then_some(rows)
}
