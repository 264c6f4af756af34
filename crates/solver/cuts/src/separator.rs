//! The data that all separators share, and one round of separation at a simplex basis.

use std::{borrow::Cow, sync::Arc};

use shunter_model::Problem;
use shunter_presolve::{CliqueTable, Implication};
use shunter_relax::Simplex;

use crate::{
    Cut, CutKind, CutKinds,
    flips::FlipSeparator,
    generator::Generator,
    gomory::list_fractional_positions,
    magnitudes::compute_magnitudes,
    network::Network,
    point::{Point, TOLERANCE},
    pool::{CutPool, SelectionRule},
    switches,
    variable_bounds::{VariableBound, collect_variable_bounds},
};

/// The work of one phase of one separator in one round, in terms visited.
const BASE_WORK: u64 = 60_000;
const WORK_PER_NONZERO: u64 = 20;
const WORK_PER_ROW: u64 = 2000;

/// A cut may have this many entries and this share of the columns, or as many as the longest row. With
/// a few long rows, as in line planning, all strong cuts are long.
const BASE_LENGTH: usize = 100;
const COLUMNS_PER_CUT_ENTRY: usize = 30;

/// The nonzeros that one round may add, relative to those of the model.
const NONZERO_SHARE: f64 = 0.25;

/// Parallel rows make a basis ill-conditioned, and long rows make its factors and later cuts dense.
pub(crate) const SIMPLEX_SELECTION: SelectionRule =
    SelectionRule { parallelism_limit: 0.75, length_exponent: 1.25, keeps_short_cuts: true };

const MICROSECONDS_PER_WORK: f64 = 0.004;

/// The separators, the pool, and the record of which LP rows are cuts.
pub struct Separator<'a> {
    pub(crate) model_row_count: usize,
    pub(crate) is_integral: Vec<bool>,
    pub(crate) pool: CutPool,
    /// The simplex rows after the model's, each with its count of consecutive slack rounds.
    pub(crate) lp_cuts: Vec<(Cut, u32)>,
    pub(crate) round_count: usize,
    /// An estimate of the time spent in the current root loop, in microseconds.
    pub(crate) work: f64,
    /// Multiplies the work budget of the row paths.
    pub(crate) effort: f64,
    pub(crate) model_nonzero_count: usize,
    pub(crate) magnitudes: Vec<f64>,
    pub(crate) witness: Option<Arc<[f64]>>,
    pub(crate) cliques: Cow<'a, CliqueTable>,
    pub(crate) variable_bounds: Vec<VariableBound>,
    /// Detected in the first round of the simplex loop.
    pub(crate) network: Option<Network>,
    /// `None` unless the problem is a periodic timetable.
    pub(crate) flips: Option<Arc<FlipSeparator>>,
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
            is_integral: (0..problem.column_count()).map(is_integral).collect(),
            pool: CutPool::default(),
            lp_cuts: Vec::new(),
            round_count: 0,
            work: 0.0,
            effort: 1.0,
            network: None,
            flips: FlipSeparator::new(problem).map(Arc::new),
            witness: None,
            model_nonzero_count: problem.nonzero_count(),
            magnitudes: compute_magnitudes(problem, f64::INFINITY),
            cliques: Cow::Borrowed(cliques),
            variable_bounds: collect_variable_bounds(problem, implications),
        }
    }

    /// The debug mode: separation panics at a cut that excludes the feasible point `values`.
    pub fn set_witness(&mut self, values: Arc<[f64]>) {
        self.witness = Some(values);
    }

    /// Later cuts hold only for points with an objective of at most `limit`. That bounds more
    /// columns, so that fewer cuts keep the residues of rounding.
    pub fn assume_objective_limit(&mut self, problem: &Problem, limit: f64) {
        if limit.is_finite() {
            self.magnitudes = compute_magnitudes(problem, limit);
        }
    }

    pub fn into_owned(self) -> Separator<'static> {
        Separator { cliques: Cow::Owned(self.cliques.into_owned()), ..self }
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
        let is_fractional =
            |column: usize| problem.is_integer[column] && point.is_fractional[column];
        if !(0..problem.column_count()).any(is_fractional) {
            return Vec::new();
        }
        let work_budget = self.get_work_budget();
        let mut generator =
            Generator::new(&point, &self.variable_bounds, kinds, work_budget, should_stop);
        let longest_row = (0..self.model_row_count).map(|row| problem.get_row(row).len()).max();
        generator.length_limit = (BASE_LENGTH + problem.column_count() / COLUMNS_PER_CUT_ENTRY)
            .max(longest_row.unwrap_or(0));
        self.run_row_separators(&mut generator, simplex.get_row_duals(), self.round_count);
        if kinds.contains(CutKind::MixedIntegerRounding) {
            generator.run_separator(&switches::DESCENT, |generator| {
                generator.separate_by_descent(self.model_row_count, self.round_count)
            });
        }
        if kinds.contains(CutKind::Network) {
            let create_network =
                || Network::new(&problem, self.model_row_count, &self.variable_bounds);
            generator.run_separator(&switches::NETWORK, |generator| {
                generator.separate_network(
                    self.network.get_or_insert_with(create_network),
                    self.round_count,
                )
            });
        }
        if kinds.contains(CutKind::Cycle) {
            generator.run_separator(&switches::CYCLES, |generator| {
                generator.separate_cycles(self.model_row_count, self.round_count)
            });
        }
        if let Some(flips) = self.flips.as_ref().filter(|_| kinds.contains(CutKind::Cycle)) {
            generator.run_separator(&switches::FLIPS, |generator| generator.separate_flips(flips));
        }
        if kinds.contains(CutKind::Gomory) {
            let positions = list_fractional_positions(&point, simplex.get_basic_variables());
            generator.run_separator(&switches::GOMORY, |generator| {
                generator.separate_tableau_rows(&positions, &mut |position| {
                    simplex.get_tableau_multipliers(position)
                })
            });
        }
        let work = MICROSECONDS_PER_WORK
            * (generator.get_work() + 2 * problem.nonzero_count() as u64) as f64;
        shunter_clock::count_work((1e3 * work) as usize);
        self.work += work;
        generator.cuts
    }

    pub(crate) fn get_work_budget(&self) -> u64 {
        // With few rows and many columns the LP is cheap, and every cut is dense.
        let nonzero_count = self.model_nonzero_count as u64;
        BASE_WORK
            + (WORK_PER_NONZERO * nonzero_count)
                .min(2 * nonzero_count + WORK_PER_ROW * self.model_row_count as u64)
    }

    pub(crate) fn create_point<'p>(&self, problem: &'p Problem, simplex: &Simplex) -> Point<'p> {
        Point::new(
            problem,
            simplex.get_column_lower(),
            simplex.get_column_upper(),
            simplex.get_column_values(),
            &self.is_integral,
            &self.magnitudes,
        )
    }

    /// Runs the separators that need no basis.
    pub(crate) fn run_row_separators(
        &self,
        generator: &mut Generator,
        row_duals: &[f64],
        rotation: usize,
    ) {
        let (point, kinds) = (generator.point, generator.kinds);
        if kinds.contains(CutKind::ImpliedBound) {
            let bounds = self.variable_bounds.iter();
            generator.run_separator(&switches::IMPLIED_BOUNDS, |generator| {
                for bound in bounds.filter(|bound| bound.get_slack(point) < -TOLERANCE) {
                    generator.add_inequality(&bound.to_inequality(), CutKind::ImpliedBound);
                }
            });
        }
        if kinds.contains(CutKind::Clique) && self.cliques.clique_count() > 1 {
            generator.run_separator(&switches::CLIQUES, |generator| {
                generator.separate_cliques(&self.cliques, row_duals)
            });
        }
        if kinds.contains(CutKind::Cycle) {
            generator.run_separator(&switches::SEQUENCING, |generator| {
                generator.separate_sequences(self.model_row_count)
            });
        }
        let row_kinds = [CutKind::MixedIntegerRounding, CutKind::KnapsackCover, CutKind::FlowCover];
        if row_kinds.into_iter().any(|kind| kinds.contains(kind)) {
            let work_budget = generator.work_budget;
            generator.work_budget = (self.effort * work_budget as f64) as u64;
            generator.run_separator(&switches::ROW_PATHS, |generator| {
                generator.separate_row_paths(self.model_row_count, rotation)
            });
            generator.work_budget = work_budget;
        }
        if kinds.contains(CutKind::ZeroHalf) {
            generator.run_separator(&switches::ZERO_HALF, |generator| {
                generator.separate_zero_half(rotation)
            });
        }
    }

    /// Adds `cuts` to the pool, and takes the best ones for `point` out of it.
    pub(crate) fn select_cuts(
        &mut self,
        cuts: Vec<Cut>,
        point: &Point,
        rule: SelectionRule,
    ) -> Vec<Cut> {
        let mut pool = std::mem::take(&mut self.pool);
        let selected = self.select_from_pool(&mut pool, cuts, point, rule);
        self.pool = pool;
        selected
    }

    pub(crate) fn select_from_pool(
        &self,
        pool: &mut CutPool,
        cuts: Vec<Cut>,
        point: &Point,
        rule: SelectionRule,
    ) -> Vec<Cut> {
        if let Some(witness) = &self.witness {
            cuts.iter().for_each(|cut| cut.check_witness(witness, point));
        }
        cuts.into_iter().for_each(|cut| pool.add_cut(cut));
        pool.select_cuts(
            point,
            200 + self.model_row_count / 4,
            2000 + (NONZERO_SHARE * self.model_nonzero_count as f64) as usize,
            rule,
        )
    }
}
