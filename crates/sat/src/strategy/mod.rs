//! The ways in which a searcher turns satisfiability into optimization.

mod core_guided;
mod descent;

use self::{core_guided::CoreGuided, descent::Descent};
use crate::{portfolio::Slice, solver::Solver};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StrategyKind {
    CoreGuided,
    Descent,
}

pub(crate) trait Strategy: Send {
    /// Takes one step, which ends with the slice or soon after.
    fn advance_search(&mut self, slice: &mut Slice);
}

impl StrategyKind {
    /// Returns the strategy of the searcher `index` of a process.
    pub(crate) fn select_kind(index: usize) -> Self {
        const SEQUENCE: [StrategyKind; 2] = [StrategyKind::CoreGuided, StrategyKind::Descent];
        SEQUENCE[index % SEQUENCE.len()]
    }

    pub(crate) fn create_strategy(self, solver: &mut Solver) -> Box<dyn Strategy> {
        let terms = solver.formula.list_objective_terms();
        let mut phases = vec![0; solver.count_variables()];
        for term in &terms {
            phases[term.view.get_variable()] = -solver.get_root_lower(term.view).min(0);
        }
        solver.set_phases(&phases);
        match self {
            Self::CoreGuided => Box::new(CoreGuided::new(terms)),
            Self::Descent => Box::new(Descent::new(terms)),
        }
    }
}
