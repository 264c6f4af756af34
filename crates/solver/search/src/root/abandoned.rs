//! The engine of a root that has given up, so that the ledger hears of it and ends the job.

use std::sync::Arc;

use shunter_engine::{NodeEngine, NodeResult, SearchContext};
use shunter_relax::CertifiedBound;
use shunter_tree::{Decision, Hint};

use crate::{formulation::Formulation, restriction::Restriction};

/// Returns a formulation that reports each leaf as unsolvable.
pub(super) fn create_formulation(columns: Arc<Restriction>) -> Formulation {
    Formulation::from_node_engine(columns, 1.0, || AbandoningEngine)
}

struct AbandoningEngine;

impl NodeEngine for AbandoningEngine {
    fn load_task(&mut self, _path: &[Decision], _hint: Option<&Hint>) {}

    fn evaluate_node(&mut self, _context: &mut dyn SearchContext) -> NodeResult {
        NodeResult::abandon_node(CertifiedBound::TRIVIAL)
    }

    fn enter_child(&mut self, _parent_depth: usize, _decision: Decision, _is_last_child: bool) {
        unreachable!("no node is left as branched")
    }
}
