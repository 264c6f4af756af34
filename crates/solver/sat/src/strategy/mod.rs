//! The ways in which a searcher turns satisfiability into optimization.

mod core_guided;
mod cores;
mod descent;
mod ejection;
mod neighbourhood;

use self::{
    core_guided::CoreGuided, descent::Descent, ejection::Ejection, neighbourhood::Neighbourhood,
};
use crate::{portfolio::Slice, solver::Solver};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StrategyKind {
    CoreGuided,
    Descent,
    Ejection,
    Neighbourhood,
}

pub(crate) trait Strategy: Send {
    /// Takes one step, which ends with the slice or soon after.
    fn advance_search(&mut self, slice: &mut Slice);
}

impl StrategyKind {
    pub(crate) fn create_strategy(self, solver: &mut Solver) -> Box<dyn Strategy> {
        let terms = solver.formula.list_objective_terms();
        match self {
            Self::CoreGuided => Box::new(CoreGuided::new(terms, solver)),
            Self::Ejection => Box::new(Ejection::new(terms, solver)),
            Self::Neighbourhood => Box::new(Neighbourhood::default()),
            Self::Descent => Box::new(Descent::default()),
        }
    }
}
