//! Selects and searches one neighbourhood of a lineage.

use std::{sync::Arc, time::Instant};

use rand::{Rng, seq::IndexedRandom};
use shunter_lns::{
    Guide, GuidedRelaxation, Move, Region, RowStructure, Shape, Subproblem, WorkingPoint,
    rebase_move, select_columns, select_difference,
};
use shunter_task::{Solution, TaskContext};

use crate::{
    lineage::{Lineage, Proposal},
    methods::{Method, dive_near_start, run_wedelin, solve_sub_mip},
    strategy::{Selection, Strategy},
};

/// The result of a smaller neighbourhood rarely meets a conflicting move.
const MIN_REBASED_SIZE: usize = 16_000;

/// The immutable inputs of a search.
#[derive(Clone, Copy)]
pub(crate) struct NeighbourhoodSearch<'a> {
    pub structure: &'a RowStructure,
    pub guide: &'a Guide,
    /// The other solutions of the population.
    pub donors: &'a [Solution],
}

impl NeighbourhoodSearch<'_> {
    /// Runs one attempt that is expected to take at most `max_seconds`, or a smallest sub-MIP.
    pub fn improve_lineage(
        &self,
        context: &mut dyn TaskContext,
        lineage: &Lineage,
        max_seconds: f64,
    ) {
        let is_allowed = |strategy: &Strategy| {
            let is_smallest = strategy.method == Method::SubMip && strategy.index.1 == 0;
            (is_smallest || strategy.expected_seconds <= max_seconds)
                && (strategy.selection != Selection::PopulationDifference
                    || !self.donors.is_empty())
        };
        let strategy = lineage.get_weights().choose_strategy(is_allowed, context.get_random());
        let Some(strategy) = strategy else { return };
        let (started_at, start) = (Instant::now(), lineage.get_point());
        let mut step = self.find_move(context, &start, strategy).unwrap_or_default();
        let found_gain = start.estimate_gain(&step);
        if strategy.size >= MIN_REBASED_SIZE && !step.0.is_empty() {
            step = rebase_move(&start, step, &lineage.get_point(), context.get_random());
        }
        let (Strategy { method, selection, size, .. }, duration) = (strategy, started_at.elapsed());
        let (gain, seconds) = (start.estimate_gain(&step), duration.as_secs_f64());
        tracing::trace!(?method, ?selection, size, found_gain, gain, seconds, "neighbourhood");
        lineage.submit_proposal(Proposal { step, attempt: Some((strategy.index, duration)) });
    }

    fn find_move(
        &self,
        context: &mut dyn TaskContext,
        point: &Arc<WorkingPoint>,
        strategy: Strategy,
    ) -> Option<Move> {
        let columns = self.select_free_columns(point, strategy, context.get_random());
        columns.first()?;
        let subproblem = Subproblem::new(point, columns, 0.0);
        let values = match strategy.method {
            Method::SubMip => solve_sub_mip(context, &subproblem, strategy.size),
            Method::Wedelin => run_wedelin(context, &subproblem),
            Method::Dive => {
                let relaxation = GuidedRelaxation::new(&subproblem, point, self.guide);
                dive_near_start(context, &subproblem, relaxation)
            }
        };
        Some(subproblem.convert_to_move(&values?))
    }

    fn select_free_columns(
        &self,
        point: &WorkingPoint,
        Strategy { selection, size, .. }: Strategy,
        random: &mut impl Rng,
    ) -> Vec<u32> {
        let targets = match selection {
            Selection::Region(classes) => {
                let shape = *Shape::ALL.choose(random).expect("there is a shape");
                let region = Region { shape, classes, size };
                return select_columns(point, self.guide, self.structure, region, random);
            }
            Selection::RelaxationDifference => vec![self.guide.get_values()],
            Selection::PopulationDifference => {
                let donor_count = random.random_range(1..=self.donors.len());
                let donors = self.donors.choose_multiple(random, donor_count);
                donors.map(|donor| &donor.values[..]).collect()
            }
        };
        select_difference(point, &targets, self.structure, size, random)
    }
}
