//! Selects and searches one neighbourhood of a lineage.

use std::time::Duration;

use rand::Rng;
use shunter_clock::Instant;
use shunter_lns::{GuidedRelaxation, Move, Subproblem, TrialPoint, WorkingPoint, rebase_move};
use shunter_settings::{record_results, run_as_part_of_caller};
use shunter_task::TaskContext;

use crate::{
    alternation::alternate_sides,
    attempt_limits::AttemptLimits,
    lineage::{Attempt, Credit, Lineage, Proposal},
    methods::{Method, TrialSearch, dive_near_start, pass_messages, search_choices, solve_sub_mip},
    population::Population,
    region_context::RegionContext,
    restart::restart_region,
    selection::{Selection, Selector},
    strategy::Strategy,
};

/// The result of a smaller neighbourhood rarely meets a conflicting move.
const MIN_REBASED_SIZE: usize = 16_000;

/// The probability that a sub-MIP surrounds a recent change, if there is one.
const FOLLOW_UP_PROBABILITY: f64 = 0.6;

/// A strategy that is usually quick is drawn often, so its rare long attempts would collect all threads.
const MAX_DURATION_RATIO: f64 = 6.0;
const MIN_TIMEOUT_SECONDS: f64 = 2.0;

/// An attempt ends once other threads have closed this share of the gap of its start, as a new dive does. Its
/// result would be a repeat or a conflict.
const OBSOLETE_GAP_SHARE: f64 = 0.5;

const MAX_CREDITED_GAP_SHARE: f64 = 0.1;

/// The immutable inputs of a search.
#[derive(Clone, Copy)]
pub(crate) struct NeighbourhoodSearch<'a> {
    pub selector: Selector<'a>,
    /// Receives the solutions of restarts. Without it, no method runs a nested search.
    pub population: Option<&'a Population>,
}

impl NeighbourhoodSearch<'_> {
    /// Runs one attempt within `limits`, or a smallest sub-MIP.
    pub fn improve_lineage(
        &self,
        context: &mut dyn TaskContext,
        lineage: &Lineage,
        limits: AttemptLimits,
    ) {
        // Until a first attempt has ended, its duration is a guess, and more of them could take all threads.
        let running_indices = lineage.untried_strategies.lock().clone();
        let is_allowed = |strategy: &Strategy| {
            let is_smallest = strategy.method == Method::SubMip && strategy.index.1 == 0;
            let size = strategy.size.min(self.selector.structure.get_entry_count());
            (is_smallest
                || (strategy.expected_seconds <= limits.get_max_seconds(size)
                    && !running_indices.contains(&strategy.index)))
                && strategy.method.get_switch().is_on()
                && (!strategy.method.is_nested() || self.population.is_some())
                && (strategy.selection != Selection::PopulationDifference
                    || !self.selector.donors.is_empty())
        };
        let table = lineage.get_strategies();
        let strategy = table.choose_strategy(table.get_age(), is_allowed, context.get_random());
        let Some(strategy) = strategy else { return };
        if strategy.is_untried {
            lineage.untried_strategies.lock().push(strategy.index);
        }
        strategy.method.get_switch().run_method(|| self.run_attempt(context, lineage, strategy));
        if strategy.is_untried {
            lineage.untried_strategies.lock().retain(|&index| index != strategy.index);
        }
    }

    fn run_attempt(&self, context: &mut dyn TaskContext, lineage: &Lineage, strategy: Strategy) {
        let (started_at, start) = (Instant::now(), lineage.get_point());
        let timeout = (MAX_DURATION_RATIO * strategy.expected_seconds).max(MIN_TIMEOUT_SECONDS);
        let (problem, deadline) =
            (start.get_problem(), started_at + Duration::from_secs_f64(timeout));
        let bound = self.selector.guide.objective.filter(|&bound| bound < start.get_objective());
        let obsolete_objective = bound.map_or(f64::NEG_INFINITY, |bound| {
            start.get_objective() - OBSOLETE_GAP_SHARE * (start.get_objective() - bound)
        });
        let is_obsolete = |_: &dyn TaskContext| lineage.get_objective() < obsolete_objective;
        let context = &mut RegionContext {
            parent: context,
            problem,
            deadline,
            should_cancel: Some(&is_obsolete),
        };
        let find_move = || self.find_move(context, lineage, &start, strategy);
        let mut step = run_as_part_of_caller(find_move).unwrap_or_default();
        let found_gain = start.estimate_gain(&step);
        if strategy.size >= MIN_REBASED_SIZE && !step.0.is_empty() {
            step = rebase_move(&start, step, &lineage.get_point(), context.get_random());
        }
        let (Strategy { method, selection, size, .. }, duration) = (strategy, started_at.elapsed());
        let (gain, seconds) = (start.estimate_gain(&step), duration.as_secs_f64());
        let is_main = self.population.is_some();
        record_results(usize::from(is_main && gain > 0.0), if is_main { gain } else { 0.0 });
        tracing::trace!(
            ?method,
            ?selection,
            size,
            found_gain,
            gain,
            seconds,
            is_main,
            start_objective = start.get_objective(),
            "neighbourhood"
        );
        lineage.record_changes(&step, context.get_random());
        let remaining_gap = self
            .selector
            .guide
            .objective
            .map(|bound| start.get_objective() - gain - bound)
            .filter(|&gap| gap > 0.0);
        let max_gain = MAX_CREDITED_GAP_SHARE * remaining_gap.unwrap_or(f64::INFINITY);
        lineage.submit_proposal(Proposal {
            step,
            attempt: Some(Attempt {
                credit: Credit { index: strategy.index, max_gain },
                duration,
                found_gain,
            }),
        });
    }

    /// Improves the `lineage` of a subproblem for `duration`, or until its objective is below `target`.
    pub fn run_nested_search(
        &self,
        parent: &mut dyn TaskContext,
        lineage: &Lineage,
        duration: Duration,
        target: f64,
    ) {
        let (problem, deadline) =
            (&lineage.get_point().get_problem().clone(), Instant::now() + duration);
        // The last attempt may take as long again.
        let context = &mut RegionContext {
            parent,
            problem,
            deadline: deadline + duration,
            should_cancel: None,
        };
        while lineage.get_objective() >= target
            && Instant::now() < deadline
            && !context.should_stop()
        {
            self.improve_lineage(
                context,
                lineage,
                AttemptLimits::NONE.limit_seconds(0.25 * duration.as_secs_f64()),
            );
        }
    }

    fn find_move(
        &self,
        context: &mut dyn TaskContext,
        lineage: &Lineage,
        point: &WorkingPoint,
        strategy: Strategy,
    ) -> Option<Move> {
        let Strategy { method, selection, size, .. } = strategy;
        let create_search = |context| TrialSearch {
            context,
            selector: self.selector,
            start: point,
            trial: TrialPoint::new(point.clone()),
            selection,
            size,
        };
        match method {
            Method::Cycle => Some(create_search(context).cancel_cycles(&lineage.arc_failures)),
            Method::Annealing => create_search(context).anneal_region(),
            Method::Passing => pass_messages(context, self.selector, point, size),
            _ => self.search_subproblem(context, lineage, point, strategy),
        }
    }

    fn search_subproblem(
        &self,
        context: &mut dyn TaskContext,
        lineage: &Lineage,
        point: &WorkingPoint,
        strategy: Strategy,
    ) -> Option<Move> {
        let random = context.get_random();
        let is_follow_up =
            strategy.method == Method::SubMip && random.random_bool(FOLLOW_UP_PROBABILITY);
        let seed = is_follow_up.then(|| Some((lineage.changed_columns.pop()?, None))).flatten();
        let columns = self.selector.select_free_columns(
            point,
            (strategy.selection, strategy.size),
            seed,
            random,
        );
        columns.first()?;
        let subproblem = &match strategy.method {
            Method::Choice(_) => Subproblem::with_priced_slacks(point, columns),
            _ => Subproblem::for_repair(point, columns, None),
        };
        let effort = strategy.method.get_effort(strategy.size, subproblem.problem.nonzero_count());
        let create_relaxation = || GuidedRelaxation::new(subproblem, point, self.selector.guide);
        let values = match strategy.method {
            Method::Cycle | Method::Annealing | Method::Passing => {
                unreachable!("find_move runs these methods")
            }
            Method::SubMip => {
                solve_sub_mip(context, subproblem, strategy.size, strategy.expected_seconds)?
            }
            Method::Choice(method) => search_choices(context, subproblem, method, effort)?,
            Method::Dive => dive_near_start(context, subproblem, &create_relaxation(), effort)?,
            Method::Alternation => alternate_sides(
                context,
                subproblem,
                create_relaxation(),
                effort,
                &lineage.get_strategies(),
            )?,
            Method::Restart => {
                let population = self.population?;
                let [fused, other] = restart_region(
                    context,
                    subproblem,
                    create_relaxation(),
                    effort,
                    &lineage.get_strategies(),
                )?;
                let mut donor = point.get_values().to_vec();
                subproblem.scatter_values(&other, &mut donor);
                if !point.is_similar_to(&donor) {
                    let has_won = subproblem.problem.compute_objective(&other) < 0.0;
                    let values = if has_won { point.get_values() } else { &donor };
                    population.add_donor(values);
                }
                fused
            }
        };
        Some(subproblem.convert_to_move(&values))
    }
}
