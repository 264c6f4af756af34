//! The engine of `--count`: propagation, and bulk counting of regions that satisfy every row.

use shunter_engine::{Branching, NodeEngine, NodeResult, SearchContext, Submission};
use shunter_model::{EXACT_INTEGER_LIMIT, Problem, ProblemBuilder, is_integer};
use shunter_relax::{CertifiedBound, get_rounding_error_factor};
use shunter_tree::{
    Branch, CutoffRule, Decision, Hint, ObjectiveLattice, Side, get_optimality_tolerance,
};

use crate::{
    domain::{BoundChange, Domain},
    objective_row::{compute_objective_side, get_side_error},
};

/// The state of a branched node.
#[derive(Clone, Copy, Default)]
struct Frame {
    trail_length: usize,
    /// The rows below this index hold at every point of the node.
    first_open_row: usize,
}

/// Counts the feasible points of a pure integer problem with an objective up to a threshold.
#[derive(Clone)]
pub(crate) struct CountEngine {
    /// With the objective limit as the last row.
    problem: Problem,
    is_row_integral: Vec<bool>,
    /// How far below the side of the last row a point is certainly within the objective limit.
    limit_margin: f64,
    domain: Domain,
    /// `None` if propagation proves the root infeasible.
    root_trail_length: Option<usize>,
    frames: Vec<Frame>,
    current: Frame,
    is_infeasible: bool,
    has_submitted: bool,
}

impl CountEngine {
    /// `threshold` is the one that `rule` gives. It includes the tolerances of pruning.
    pub fn new(problem: &Problem, threshold: f64, rule: CutoffRule) -> Self {
        let limit_margin = rule.objective_limit.map_or(0.0, |limit| {
            // The highest objective that the last row may admit, with the rounding of its margin.
            let threshold = threshold + 3.0 * get_side_error(problem, threshold);
            let is_within_limit = |ObjectiveLattice { step, offset }| {
                let highest_value = offset + ((threshold - offset) / step).floor() * step;
                let magnitude = limit.abs() + offset.abs();
                let is_exact = is_integer(step) && is_integer(offset) && magnitude < 1e14;
                let error = if is_exact { 0.0 } else { 1e-6 + 4.0 * f64::EPSILON * magnitude };
                highest_value + error <= limit
            };
            match rule.lattice.is_some_and(is_within_limit) {
                true => 0.0,
                false => threshold - limit + get_optimality_tolerance(limit),
            }
        });
        let problem = append_objective_row(problem, threshold);
        // A column that is not integer is fixed.
        let is_integral = |row| {
            let mut entries = problem.get_row(row).iter();
            entries.all(|(column, value)| problem.is_integer[column] && is_integer(value))
        };
        let mut domain = Domain::new(&problem);
        let root_trail_length = domain.propagate().ok().map(|()| domain.get_trail_length());
        Self {
            is_row_integral: (0..problem.row_count()).map(is_integral).collect(),
            limit_margin,
            domain,
            root_trail_length,
            problem,
            frames: Vec::new(),
            current: Frame::default(),
            is_infeasible: false,
            has_submitted: false,
        }
    }

    /// Returns whether `row` provably holds at every point, and the column with the widest term.
    fn inspect_row(&self, row: usize) -> (bool, Option<usize>) {
        let (lower, upper) = (self.domain.get_lower(), self.domain.get_upper());
        let entries = self.problem.get_row(row);
        let (mut min_activity, mut max_activity, mut magnitude) = (0.0, 0.0, 0.0);
        let (mut widest_range, mut widest_column) = (0.0, None);
        for (column, value) in entries.iter() {
            let (first, second) = (value * lower[column], value * upper[column]);
            min_activity += first.min(second);
            max_activity += first.max(second);
            magnitude += first.abs().max(second.abs());
            let range = value.abs() * (upper[column] - lower[column]);
            if range > widest_range {
                (widest_range, widest_column) = (range, Some(column));
            }
        }
        let is_exact = self.is_row_integral[row] && magnitude < EXACT_INTEGER_LIMIT;
        let error =
            if is_exact { 0.0 } else { get_rounding_error_factor(entries.len()) * magnitude };
        let (row_lower, row_upper) = (self.problem.row_lower[row], self.problem.row_upper[row]);
        let is_last_row = row + 1 == self.problem.row_count();
        let row_upper = row_upper - if is_last_row { self.limit_margin } else { 0.0 };
        let holds = (row_lower.is_infinite() || min_activity - error >= row_lower)
            && (row_upper.is_infinite() || max_activity + error <= row_upper);
        (holds, widest_column)
    }

    fn split_column(&mut self, column: usize) -> NodeResult {
        let (lower, upper) = (self.domain.get_lower()[column], self.domain.get_upper()[column]);
        let Some(branch) = bisect_range(column, lower, upper) else {
            return NodeResult::abandon_node(CertifiedBound::TRIVIAL);
        };
        self.frames.push(Frame { trail_length: self.domain.get_trail_length(), ..self.current });
        let first_side = if lower.is_finite() { Side::Down } else { Side::Up };
        NodeResult::Branched(Branching {
            branch,
            first_side,
            child_bounds: [CertifiedBound::TRIVIAL; 2],
        })
    }

    /// Counts a region in which each row either holds or has only fixed columns. Such a row is too
    /// close to its bound for plain arithmetic, so with `needs_verifier` one point decides it.
    fn count_region(
        &mut self,
        context: &mut dyn SearchContext,
        needs_verifier: bool,
    ) -> NodeResult {
        let (lower, upper) = (self.domain.get_lower(), self.domain.get_upper());
        if needs_verifier || !self.has_submitted {
            let get_value = |(&lower, &upper): (&f64, &f64)| 0f64.clamp(lower, upper);
            let point: Vec<_> = lower.iter().zip(upper).map(get_value).collect();
            let threshold = context.get_threshold();
            match context.submit_solution(&point) {
                Submission::Feasible { objective } if objective <= threshold => {}
                _ if needs_verifier => return NodeResult::PRUNED,
                _ => return NodeResult::abandon_node(CertifiedBound::TRIVIAL),
            }
            self.has_submitted = true;
        }
        // An infinite range saturates, which reports an overflow.
        let solution_count = lower.iter().zip(upper).fold(1u128, |count, (&lower, &upper)| {
            if lower == upper {
                return count;
            }
            let is_finite = lower.abs().max(upper.abs()) < 1e38;
            let width = if is_finite { (upper as i128).abs_diff(lower as i128) } else { u128::MAX };
            count.saturating_mul(width.saturating_add(1))
        });
        NodeResult::Closed { solution_count }
    }
}

impl NodeEngine for CountEngine {
    fn load_task(&mut self, path: &[Decision], _hint: Option<&Hint>) {
        self.frames.clear();
        self.current = Frame::default();
        self.domain.backtrack(self.root_trail_length.unwrap_or(0));
        self.is_infeasible = self.root_trail_length.is_none()
            || path.iter().any(|&decision| self.domain.tighten_bound(decision.into()).is_err());
    }

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        if self.is_infeasible || self.domain.propagate().is_err() {
            return NodeResult::PRUNED;
        }
        let mut needs_verifier = false;
        for row in self.current.first_open_row..self.problem.row_count() {
            match self.inspect_row(row) {
                (true, _) if needs_verifier => {}
                (true, _) => self.current.first_open_row = row + 1,
                (false, Some(column)) => return self.split_column(column),
                (false, None) => needs_verifier = true,
            }
        }
        self.count_region(context, needs_verifier)
    }

    fn enter_child(&mut self, parent_depth: usize, decision: Decision, _is_last_child: bool) {
        self.frames.truncate(parent_depth + 1);
        self.current = self.frames[parent_depth];
        self.domain.backtrack(self.current.trail_length);
        self.is_infeasible = self.domain.tighten_bound(BoundChange::from(decision)).is_err();
    }
}

/// Returns a branch that leaves both children of an integer column non-empty, and one of them
/// finite. Returns `None` if the branching value would not be exact.
pub(crate) fn bisect_range(column: usize, lower: f64, upper: f64) -> Option<Branch> {
    // Some modelling tools write such bounds for infinity, so the search starts near the other one.
    const HUGE_BOUND: f64 = 1e9;
    let middle = (0.5 * lower + 0.5 * upper).floor().min(upper - 1.0);
    let value = match (lower > -HUGE_BOUND, upper < HUGE_BOUND) {
        (true, true) => middle,
        (true, false) => (lower + lower.abs()).min(middle),
        (false, true) => (upper - upper.abs() - 1.0).max(middle),
        (false, false) => 0.0,
    };
    (value.abs() < EXACT_INTEGER_LIMIT)
        .then_some(Branch { column: column as u32, value: value as i64 })
}

fn append_objective_row(problem: &Problem, threshold: f64) -> Problem {
    if threshold == f64::MAX {
        return problem.clone();
    }
    let mut builder = ProblemBuilder::default();
    for column in 0..problem.column_count() {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(0.0, lower, upper, problem.is_integer[column]);
    }
    for row in 0..problem.row_count() {
        builder.add_row(
            problem.row_lower[row],
            problem.row_upper[row],
            problem.get_row(row).iter(),
        );
    }
    let costs = problem.objective.iter().copied().enumerate();
    builder.add_row(f64::NEG_INFINITY, compute_objective_side(problem, threshold), costs);
    builder.build()
}
