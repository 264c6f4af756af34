//! Separation at an approximate solution, which has no basis.

use std::borrow::Cow;

use rand::Rng;
use rustc_hash::FxHashMap;
use shunter_model::Problem;
use shunter_presolve::{CliqueTable, Literal};

use crate::{
    Cut, CutKinds, CutPool, SeparationMethod, Separator,
    generator::Generator,
    point::{Point, TOLERANCE},
    pool::SelectionRule,
    variable_bounds::VariableBound,
};

const LENGTH_LIMIT: usize = 1000;
pub(crate) const SELECTION: SelectionRule =
    SelectionRule { parallelism_limit: 0.9, length_exponent: 0.25, keeps_short_cuts: false };
/// A first-order solve takes far longer than a simplex reoptimization, so it gets more separation.
const WORK_FACTOR: u64 = 3;

/// An approximate optimum of a relaxation, such as an iterate of a first-order method.
#[derive(Clone, Copy, Debug)]
pub struct ApproximateSolution<'a> {
    /// The rows of the [`Separator`], followed by any earlier cuts. The objective only orders the
    /// lifting, and is best set to the reduced costs.
    pub problem: &'a Problem,
    pub values: &'a [f64],
    /// The slack up to which a row counts as tight, such as 0.05.
    pub tolerance: f64,
}

const POINT_NANOSECONDS_PER_NONZERO: usize = 20;

impl Separator<'_> {
    /// Returns a selection of the cuts that `method` finds, the best first. They are valid however
    /// inaccurate `solution` is.
    pub fn separate_solution(
        &self,
        solution: &ApproximateSolution,
        method: SeparationMethod,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let should_stop = &|| {
            shunter_clock::count_work(method.poll_nanoseconds);
            should_stop()
        };
        shunter_clock::count_work(POINT_NANOSECONDS_PER_NONZERO * solution.problem.nonzero_count());
        let (point, work_budget) = (
            self.create_approximate_point(solution),
            WORK_FACTOR * method.work_factor * self.get_work_budget(),
        );
        let mut generator =
            Generator::new(&point, &self.variable_bounds, CutKinds::ALL, work_budget, should_stop);
        generator.length_limit = LENGTH_LIMIT;
        method.add_cuts(self, &mut generator, random);
        let mut cuts = generator.cuts;
        cuts.iter_mut().for_each(|cut| cut.shorten_coefficients(&point));
        self.select_from_pool(&mut CutPool::default(), cuts, &point, SELECTION)
    }

    /// Adds `cuts` to `pool`, and takes the best ones for `solution` out of it.
    pub fn select_for_solution(
        &self,
        pool: &mut CutPool,
        cuts: Vec<Cut>,
        solution: &ApproximateSolution,
    ) -> Vec<Cut> {
        self.select_from_pool(pool, cuts, &self.create_approximate_point(solution), SELECTION)
    }

    fn create_approximate_point<'p>(&self, solution: &ApproximateSolution<'p>) -> Point<'p> {
        let &ApproximateSolution { problem, values, tolerance } = solution;
        let (lower, upper) = (&problem.column_lower, &problem.column_upper);
        Point {
            slack_tolerance: tolerance.max(TOLERANCE),
            ..Point::new(problem, lower, upper, values, &self.is_integral, &self.magnitudes)
        }
    }

    /// Returns the separator of the problem that has only `rows` and `columns`. `get_position` inverts
    /// `columns`.
    pub fn restrict_to(
        &self,
        rows: &[u32],
        columns: &[u32],
        get_position: impl Fn(usize) -> Option<usize>,
    ) -> Separator<'static> {
        let restrict_bound = |bound: &VariableBound| {
            let (column, integer_column) =
                (get_position(bound.column)?, get_position(bound.integer_column)?);
            Some(VariableBound { column, integer_column, ..*bound })
        };
        Separator {
            model_row_count: rows.len(),
            is_integral: select_values(&self.is_integral, columns),
            pool: CutPool::default(),
            lp_cuts: Vec::new(),
            round_count: 0,
            work: 0.0,
            effort: 1.0,
            network: None,
            flips: None,
            model_nonzero_count: self.model_nonzero_count * rows.len()
                / self.model_row_count.max(1),
            magnitudes: select_values(&self.magnitudes, columns),
            witness: self.witness.as_ref().map(|values| select_values(values, columns).into()),
            cliques: Cow::Owned(restrict_cliques(&self.cliques, columns)),
            variable_bounds: self.variable_bounds.iter().filter_map(restrict_bound).collect(),
        }
    }
}

fn select_values<Value: Copy>(values: &[Value], indices: &[u32]) -> Vec<Value> {
    indices.iter().map(|&index| values[index as usize]).collect()
}

fn restrict_cliques(table: &CliqueTable, columns: &[u32]) -> CliqueTable {
    let mut cliques = FxHashMap::<u32, Vec<Literal>>::default();
    for (position, &column) in columns.iter().enumerate() {
        for value in [true, false] {
            for &clique in table.get_cliques_of(Literal::new(column as usize, value)) {
                cliques.entry(clique).or_default().push(Literal::new(position, value));
            }
        }
    }
    let cliques: Vec<_> = cliques.into_values().filter(|literals| literals.len() > 1).collect();
    CliqueTable::new(columns.len(), &cliques)
}
