//! Alternates separation and reoptimization until the bound stalls.

use shunter_model::Problem;
use shunter_presolve::{CliqueTable, Implication};
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::{
    Cut, CutKind, CutKinds,
    generator::Generator,
    gomory::list_fractional_positions,
    point::{Point, TOLERANCE},
    pool::CutPool,
    variable_bounds::{VariableBound, collect_variable_bounds},
};

/// A cut returns to the pool after this many consecutive rounds with a basic slack.
const SLACK_ROUND_LIMIT: u32 = 2;
/// The loop ends when the last `STALL_ROUND_COUNT` rounds gave less than `STALL_SHARE` of the gain.
const STALL_ROUND_COUNT: usize = 4;
const STALL_SHARE: f64 = 0.005;

#[derive(Clone, Copy, Debug)]
pub struct RootLoopOptions {
    pub round_limit: usize,
    /// The loop ends when the LP objective reaches this value.
    pub objective_limit: f64,
    /// The simplex iterations that all rounds together may take.
    pub iteration_limit: u64,
    pub kinds: CutKinds,
}

impl Default for RootLoopOptions {
    fn default() -> Self {
        Self {
            round_limit: 100,
            objective_limit: f64::INFINITY,
            iteration_limit: 100_000,
            kinds: CutKinds::ALL,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RootLoopResult {
    /// The status of the last solve.
    pub status: LpStatus,
    pub round_count: usize,
    /// The cuts that the LP now has as its last rows.
    pub cut_count: usize,
}

/// The separators, the pool, and the record of which LP rows are cuts.
pub struct Separator<'a> {
    model_row_count: usize,
    cliques: &'a CliqueTable,
    is_integral: Vec<bool>,
    variable_bounds: Vec<VariableBound>,
    pool: CutPool,
    /// The LP rows after the model's, each with its count of consecutive slack rounds.
    lp_cuts: Vec<(Cut, u32)>,
    round_count: usize,
}

impl<'a> Separator<'a> {
    /// The last three arguments are those of `Presolved`; each may be empty.
    pub fn new(
        problem: &Problem,
        cliques: &'a CliqueTable,
        implications: &[Implication],
        is_implied_integer: &[bool],
    ) -> Self {
        let is_integral = |column: usize| {
            problem.is_integer[column] || is_implied_integer.get(column) == Some(&true)
        };
        Self {
            model_row_count: problem.row_count(),
            cliques,
            is_integral: (0..problem.column_count()).map(is_integral).collect(),
            variable_bounds: collect_variable_bounds(problem, implications),
            pool: CutPool::default(),
            lp_cuts: Vec::new(),
            round_count: 0,
        }
    }

    /// Strengthens `simplex`, which must be solved to optimality and have no other added rows than
    /// the cuts of earlier calls. Cuts with a basic slack are removed at the end.
    ///
    /// `on_round` runs after each optimal solve and returns whether to continue. It may tighten
    /// column bounds; later cuts then hold only within those bounds.
    pub fn run_root_loop(
        &mut self,
        simplex: &mut Simplex,
        options: &RootLoopOptions,
        should_stop: &dyn Fn() -> bool,
        on_round: &mut dyn FnMut(&mut Simplex) -> bool,
    ) -> RootLoopResult {
        assert_eq!(simplex.get_problem().row_count(), self.model_row_count + self.lp_cuts.len());
        let iteration_end = simplex.get_iteration_count().saturating_add(options.iteration_limit);
        let limits = Limits {
            objective_limit: options.objective_limit,
            should_stop: Some(should_stop),
            ..Limits::default()
        };
        let mut objectives = vec![simplex.get_objective_value()];
        let mut status = LpStatus::Optimal;
        while objectives.len() <= options.round_limit
            && !has_stalled(&objectives)
            && simplex.get_iteration_count() < iteration_end
        {
            let cuts = self.choose_cuts(simplex, options.kinds, should_stop);
            if cuts.is_empty() || should_stop() {
                break;
            }
            self.retire_slack_cuts(simplex, SLACK_ROUND_LIMIT);
            simplex
                .add_rows(cuts.iter().map(|cut| (f64::NEG_INFINITY, cut.upper, cut.get_vector())));
            self.lp_cuts.extend(cuts.into_iter().map(|cut| (cut, 0)));
            status = simplex.solve(&limits);
            objectives.push(simplex.get_objective_value());
            if status != LpStatus::Optimal || !on_round(simplex) {
                break;
            }
        }
        let gain = objectives[objectives.len() - 1] - objectives[0];
        let is_futile = status == LpStatus::Optimal
            && gain <= 1e-9 * (1.0 + objectives[0].abs())
            && self.round_count <= objectives.len();
        if is_futile || status == LpStatus::NumericalFailure {
            // Cuts that do not move the bound only slow down every node.
            self.lp_cuts.iter_mut().for_each(|entry| entry.1 = u32::MAX);
            self.remove_cuts(simplex, u32::MAX);
            status = simplex.solve(&limits);
        } else if status == LpStatus::Optimal {
            self.retire_slack_cuts(simplex, 1);
            status = simplex.solve(&limits);
        }
        RootLoopResult { status, round_count: objectives.len() - 1, cut_count: self.lp_cuts.len() }
    }

    /// Runs the separators in `kinds` on the optimal solution of `simplex`, and returns all cuts.
    pub fn separate_cuts(
        &mut self,
        simplex: &mut Simplex,
        kinds: CutKinds,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let problem = simplex.get_problem().clone();
        let point = self.create_point(&problem, simplex);
        self.round_count += 1;
        let is_fractional = |column: usize| {
            problem.is_integer[column] && point.variables[column].get_fractionality() > TOLERANCE
        };
        if !(0..problem.column_count()).any(is_fractional) {
            return Vec::new();
        }
        let mut generator = Generator::new(&point, &self.variable_bounds, kinds, should_stop);
        if kinds.contains(CutKind::ImpliedBound) {
            for bound in
                self.variable_bounds.iter().filter(|bound| bound.get_slack(&point) < -TOLERANCE)
            {
                generator.add_inequality(&bound.to_inequality(), CutKind::ImpliedBound);
            }
        }
        if kinds.contains(CutKind::Clique) && self.cliques.clique_count() > 1 {
            generator.separate_cliques(
                self.cliques,
                &compute_reduced_costs(&problem, simplex.get_row_duals()),
            );
        }
        if [CutKind::MixedIntegerRounding, CutKind::KnapsackCover, CutKind::FlowCover]
            .into_iter()
            .any(|kind| kinds.contains(kind))
        {
            generator.separate_row_paths(self.model_row_count, self.round_count);
        }
        if kinds.contains(CutKind::ZeroHalf) {
            generator.separate_zero_half(problem.row_count());
        }
        if kinds.contains(CutKind::Gomory) {
            let positions = list_fractional_positions(&point, simplex.get_basic_variables());
            generator.separate_tableau_rows(&positions, &mut |position| {
                simplex.get_tableau_multipliers(position)
            });
        }
        generator.cuts
    }

    fn create_point<'p>(&self, problem: &'p Problem, simplex: &Simplex) -> Point<'p> {
        Point::new(
            problem,
            simplex.get_column_lower(),
            simplex.get_column_upper(),
            simplex.get_column_values(),
            &self.is_integral,
        )
    }

    fn choose_cuts(
        &mut self,
        simplex: &mut Simplex,
        kinds: CutKinds,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        self.separate_cuts(simplex, kinds, should_stop)
            .into_iter()
            .for_each(|cut| self.pool.add_cut(cut));
        let problem = simplex.get_problem();
        let model_nonzero_count = problem.rows.starts[self.model_row_count] as usize;
        let point = self.create_point(problem, simplex);
        self.pool.select_cuts(
            &point,
            200 + self.model_row_count / 4,
            10_000 + model_nonzero_count / 2,
        )
    }

    fn retire_slack_cuts(&mut self, simplex: &mut Simplex, slack_round_limit: u32) {
        for (index, (_, slack_round_count)) in self.lp_cuts.iter_mut().enumerate() {
            let is_slack = simplex.is_row_basic(self.model_row_count + index);
            *slack_round_count = if is_slack { *slack_round_count + 1 } else { 0 };
        }
        self.remove_cuts(simplex, slack_round_limit);
    }

    fn remove_cuts(&mut self, simplex: &mut Simplex, slack_round_limit: u32) {
        let mut is_removed = vec![false; self.model_row_count];
        is_removed.extend(self.lp_cuts.iter().map(|entry| entry.1 >= slack_round_limit));
        if is_removed.contains(&true) {
            simplex.remove_rows(&is_removed);
            self.lp_cuts
                .extract_if(.., |entry| entry.1 >= slack_round_limit)
                .for_each(|(cut, _)| self.pool.add_cut(cut));
        }
    }
}

fn has_stalled(objectives: &[f64]) -> bool {
    let Some(earlier) = objectives.len().checked_sub(1 + STALL_ROUND_COUNT) else { return false };
    let last = objectives[objectives.len() - 1];
    last - objectives[earlier] <= STALL_SHARE * (last - objectives[0]) + 1e-9 * (1.0 + last.abs())
}

fn compute_reduced_costs(problem: &Problem, row_duals: &[f64]) -> Vec<f64> {
    let compute_price = |column: usize| {
        problem.get_column(column).iter().map(|(row, value)| row_duals[row] * value).sum::<f64>()
    };
    (0..problem.column_count())
        .map(|column| problem.objective[column] - compute_price(column))
        .collect()
}
