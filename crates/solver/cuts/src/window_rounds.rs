//! Rounds of cuts on a simplex LP, with Gomory cuts and ever larger windows of rows.

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;
use shunter_relax::Simplex;

use crate::{
    ApproximateSolution, Cut, CutKind, CutKinds, SeparationMethod, Separator,
    approximate::SELECTION,
};

/// Each slow round adds one method to the first ones. The rounds end when none is left.
const FIRST_METHOD_COUNT: usize = 3;
/// The methods that pay for the cuts of a single search.
const CHEAP_METHOD_COUNT: usize = 5;
/// A round is slow if it gains less than this share of what all these rounds have gained.
const SLOW_GAIN_SHARE: f64 = 0.02;
/// Cuts of many rounds are derived from each other, and would make the LP dense.
const MAX_CUT_LENGTH: usize = 200;
const SLACK_TOLERANCE: f64 = 0.01;

/// The state of such rounds.
pub struct WindowRounds {
    methods: Vec<SeparationMethod>,
    method_count: usize,
    /// The LP objective before each round.
    objectives: Vec<f64>,
    random: Xoshiro256PlusPlus,
}

impl WindowRounds {
    /// Returns rounds for cuts that serve many searches.
    pub fn with_all_methods(seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let methods = SeparationMethod::ALL.iter().copied();
        let methods = methods.filter(|method| method.joins_window_rounds).collect();
        Self { methods, method_count: FIRST_METHOD_COUNT, objectives: Vec::new(), random }
    }

    pub(crate) fn with_cheap_methods(seed: u64) -> Self {
        let mut rounds = Self::with_all_methods(seed);
        rounds.methods.truncate(CHEAP_METHOD_COUNT);
        rounds
    }

    /// Returns the cuts of the next round, or none once the rounds have stalled.
    pub fn choose_cuts(
        &mut self,
        separator: &mut Separator,
        simplex: &mut Simplex,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let objective = simplex.get_objective_value();
        if let Some((first, previous)) = self.objectives.first().zip(self.objectives.last()) {
            let required_gain = SLOW_GAIN_SHARE * (objective - first) + 1e-9 * objective.abs();
            self.method_count += usize::from(objective - previous <= required_gain);
        }
        self.objectives.push(objective);
        let Some(methods) = self.methods.get(..self.method_count) else { return Vec::new() };
        let mut cuts =
            separator.separate_cuts(simplex, CutKinds::from_iter([CutKind::Gomory]), should_stop);
        let (duals, lp) = (simplex.get_row_duals().to_vec(), simplex.get_problem());
        let compute_reduced_cost = |column: usize| {
            let prices = lp.get_column(column).iter().map(|(row, value)| value * duals[row]);
            lp.objective[column] - prices.sum::<f64>()
        };
        let objective = (0..lp.column_count()).map(compute_reduced_cost).collect();
        let solution = ApproximateSolution {
            problem: &Problem { objective, ..lp.clone() },
            values: simplex.get_column_values(),
            tolerance: SLACK_TOLERANCE,
        };
        let separate_cuts =
            |&method| separator.separate_solution(&solution, method, &mut self.random, should_stop);
        cuts.extend(methods.iter().flat_map(separate_cuts));
        cuts.retain(|cut| cut.get_vector().len() <= MAX_CUT_LENGTH);
        separator.select_cuts(cuts, &separator.create_point(lp, simplex), SELECTION)
    }
}
