//! The order of the plans of a job with levels, and the one function that changes its published plan.
//!
//! The published plan is the incumbent of the last level that has one. A plan is compared with each level
//! that has begun, as long as it keeps the limits of the earlier ones. It counts for the first level that it
//! improves. If it improves none and ties the published plan, the later levels decide.

use std::cmp::Ordering;

use super::Level;
use crate::{
    Action, BlobHash, CheckedStart, Incumbent, Job, JobRecord, LevelSwitch, Operation, Reply,
};

/// Values of a level within these distances tie. Both are below the margin of the level's limit.
const RELATIVE_TIE_TOLERANCE: f64 = 2e-10;
const MAX_TIE_TOLERANCE: f64 = 1e-7;
/// The relative error of a level's value.
const RELATIVE_ROUNDING_ERROR: f64 = 4.0 * f64::EPSILON;

/// The index of a level at which a plan owes a part of its value to rounding errors, and the completion of that
/// plan for that level.
pub(crate) type LevelCompletion = (usize, Incumbent);

/// What the leader has verified about a plan.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PlanSource {
    /// The search of the current level. Its worker prunes with the plan's objective.
    Search,
    /// A start or a guide. The plan is a solution of the level with this index, and has its objective.
    Level(usize),
    /// A start that was verified for a level that has been discarded since.
    DiscardedLevel,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PlanOutcome {
    Published,
    Tied,
    Worse,
    BeyondCutoff,
}

/// Orders two values of one level. Values that differ only by rounding errors are equal.
pub fn compare_level_values(first: f64, second: f64) -> Ordering {
    let magnitude = first.abs().max(second.abs());
    let tolerance = (RELATIVE_TIE_TOLERANCE * magnitude.max(1.0))
        .min(MAX_TIE_TOLERANCE)
        .max(RELATIVE_ROUNDING_ERROR * magnitude.min(1e14));
    if (first - second).abs() <= tolerance { Ordering::Equal } else { first.total_cmp(&second) }
}

impl Incumbent {
    /// Orders two plans by their levels from `first_index` on.
    pub fn compare_levels(&self, other: &Self, first_index: usize) -> Ordering {
        let pairs = self.level_objectives.iter().zip(&other.level_objectives).skip(first_index);
        let mut orders = pairs.map(|(&own, &other)| compare_level_values(own, other));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// Returns whether a plan with `objective` at the level with `index` ties this incumbent of that level.
    /// A tie changes either the values or the objective, so comparing with both prevents a drift.
    fn is_tied_by(&self, index: usize, objective: f64) -> bool {
        let mut values = self.level_objectives.get(index).into_iter().chain([&self.objective]);
        values.all(|&value| compare_level_values(objective, value).is_eq())
    }
}

impl Action {
    /// Returns whether this action sets a field that the plan order has introduced.
    pub(crate) fn uses_plan_order(&self) -> bool {
        let has_levels = |solution: &Incumbent| !solution.level_objectives.is_empty();
        let has_start_levels = |start: &CheckedStart| start.solution.iter().any(has_levels);
        match self {
            Self::CommitSolution(_, solution)
            | Self::CommitGuidedSolution(_, solution)
            | Self::RefuteLeaf { solution: Some(solution), .. } => has_levels(solution),
            Self::CommitSolutionWithCompletions(..) => true,
            Self::SwitchLevel(_, LevelSwitch { setup: Some(setup), .. }) => {
                setup.candidate_key.is_some()
                    || setup.previous_limit.is_some()
                    || setup.solution.iter().any(has_levels)
            }
            Self::ReleaseJob(_, Some(start)) => has_start_levels(start),
            Self::Request(request) => match &request.operation {
                Operation::Submit(job) => {
                    job.replaced_plan_key.is_some()
                        || !job.switches.is_empty()
                        || job.starts.iter().any(has_start_levels)
                }
                Operation::Change { start: Some(start), .. }
                | Operation::Resubmit { start, .. } => has_start_levels(start),
                _ => false,
            },
            _ => false,
        }
    }
}

impl Level {
    fn is_limit_kept(&self, objective: f64) -> bool {
        self.limit.is_some_and(|limit| objective - limit <= RELATIVE_ROUNDING_ERROR * limit.abs())
    }
}

impl JobRecord {
    /// Identifies the values of the published plan. Equal objectives do not.
    pub fn get_plan_key(&self) -> Option<BlobHash> {
        let Incumbent { base_blob, difference, .. } = self.get_best_solution()?;
        Some(BlobHash::hash_bytes(
            &postcard::to_stdvec(&(base_blob, difference)).expect("plain data"),
        ))
    }

    /// Identifies the plans from which the leader selects the first incumbent of a new search.
    pub fn get_candidate_key(&self) -> BlobHash {
        let starts = Vec::from_iter(self.starts.iter().map(|start| start.blob));
        BlobHash::hash_bytes(
            &postcard::to_stdvec(&(self.get_plan_key(), starts)).expect("plain data"),
        )
    }
}

impl Job {
    /// Returns the index and the model of each level, other than the current one, that the values of `plan` improve.
    pub fn list_improved_levels(&self, plan: &Incumbent) -> Vec<(usize, BlobHash)> {
        let levels = &self.record.levels;
        let objectives = levels.states.iter().zip(&plan.level_objectives).enumerate();
        let improved = objectives.filter(|&(index, (_, &objective))| {
            self.record.has_plan_order()
                && index != levels.current_index
                && self.is_level_improved(index, objective, false, false)
        });
        improved.filter_map(|(index, (level, _))| Some((index, level.model?))).collect()
    }

    /// Commits a solution of the current search, which may be a guide.
    pub(crate) fn commit_search_solution(
        &mut self,
        solution: Incumbent,
        completions: &[LevelCompletion],
        unix_ms: u64,
    ) -> Reply {
        if !self.record.has_plan_order() {
            return self.commit_solution(solution, unix_ms);
        }
        if self.record.levels.guide.is_some() {
            return self.offer_guided_solution(solution, completions, unix_ms);
        }
        let previous_objective = self.record.get_objective();
        let outcome = self.offer_plan(solution, PlanSource::Search, completions, unix_ms);
        match outcome == PlanOutcome::Published || self.record.get_objective() != previous_objective
        {
            true => Reply::Done,
            false => Reply::Ignored,
        }
    }

    /// Publishes `plan` if it is better in the job's order. At the levels of `completions`, only those can be improvements.
    pub(crate) fn offer_plan(
        &mut self,
        plan: Incumbent,
        source: PlanSource,
        completions: &[LevelCompletion],
        unix_ms: u64,
    ) -> PlanOutcome {
        let verified_index = match source {
            PlanSource::Search => Some(self.record.levels.current_index),
            PlanSource::Level(index) => Some(index),
            PlanSource::DiscardedLevel => None,
        };
        let (levels, mut outcome) = (self.record.list_levels(), PlanOutcome::Tied);
        for (index, level) in levels.iter().enumerate().filter(|entry| entry.1.model.is_some()) {
            let is_verified = Some(index) == verified_index;
            let own_objective = is_verified.then_some(plan.objective);
            let Some(objective) = own_objective.or(plan.level_objectives.get(index).copied())
            else {
                continue;
            };
            let is_searched = is_verified && source == PlanSource::Search;
            let candidate = Incumbent { objective, ..plan.clone() };
            let completion = completions.iter().find(|entry| entry.0 == index);
            let compared = completion.map_or(&candidate, |entry| &entry.1);
            if self.is_level_improved(index, compared.objective, is_verified, is_searched) {
                self.commit_level_solution(index, compared.clone(), unix_ms);
                return PlanOutcome::Published;
            }
            let Some(incumbent) = &level.incumbent else {
                let is_admitted = self
                    .get_level_search(index)
                    .is_some_and(|search| search.admits_objective(objective));
                let is_excluded = !is_admitted && outcome != PlanOutcome::Published;
                return if is_excluded { PlanOutcome::BeyondCutoff } else { outcome };
            };
            let next_level = levels.get(index + 1);
            if next_level.is_none_or(|next| next.incumbent.is_none()) {
                let order = match incumbent.is_tied_by(index, objective) {
                    true => plan.compare_levels(incumbent, index + 1),
                    false => objective.total_cmp(&incumbent.objective).max(Ordering::Equal),
                };
                outcome = match order {
                    Ordering::Less => {
                        let tie = Incumbent { objective: incumbent.objective, ..candidate };
                        self.update_level_search(index, |search| {
                            search.record.incumbent = Some(tie)
                        });
                        self.record.last_improvement_unix_ms = Some(unix_ms);
                        PlanOutcome::Published
                    }
                    Ordering::Equal => PlanOutcome::Tied,
                    Ordering::Greater => PlanOutcome::Worse,
                };
            }
            if is_searched && let Some(incumbent) = &mut self.record.incumbent {
                // The worker's checkpoints wait for an objective that justifies its cutoff.
                incumbent.objective = incumbent.objective.min(objective.max(self.record.bound));
            }
            let has_limit = next_level.is_some_and(|next| next.model.is_some());
            if has_limit && Some(index) >= verified_index && !level.is_limit_kept(objective) {
                return if outcome == PlanOutcome::Published {
                    outcome
                } else {
                    PlanOutcome::Worse
                };
            }
        }
        outcome
    }

    /// `is_verified` means that `objective` is confirmed for the level with `index`. Any other value may
    /// gain from rounding errors, so it refutes no bound and no proof, and gets no tolerance at the cutoff.
    fn is_level_improved(
        &self,
        index: usize,
        objective: f64,
        is_verified: bool,
        is_searched: bool,
    ) -> bool {
        let Some(search) = self.get_level_search(index) else { return false };
        let (rule, states) = (search.record.get_cutoff_rule(), &self.record.levels.states);
        let is_refuting = rule.refutes_bound(objective, search.record.bound);
        let is_beyond_cutoff = rule.objective_limit.is_some_and(|limit| objective > limit);
        if !is_verified && (is_refuting || is_beyond_cutoff || states[index].is_proven()) {
            return false;
        }
        let clamped = if is_refuting { objective } else { objective.max(search.record.bound) };
        let Some(incumbent) = &search.record.incumbent else {
            return search.admits_objective(clamped);
        };
        let Some(next_level) = states.get(index + 1) else { return clamped < incumbent.objective };
        // Before presolve, it is unknown whether the level is integral and so has no tolerance.
        let has_tolerance = next_level.model.is_some()
            && !is_searched
            && (search.record.presolved_blob.is_some() || states[index].is_proven());
        match has_tolerance {
            true => rule.refutes_bound(clamped, incumbent.objective),
            false => clamped < incumbent.objective && !incumbent.is_tied_by(index, objective),
        }
    }

    /// Switches to the level with `index` only if `solution` discards later levels or refutes a bound.
    fn commit_level_solution(&mut self, index: usize, solution: Incumbent, unix_ms: u64) {
        let is_refuted = |search: &Job| {
            search.record.get_cutoff_rule().refutes_bound(solution.objective, search.record.bound)
        };
        if self.get_level_search(index + 1).is_some()
            || self.suspended_levels.get(&index).is_some_and(is_refuted)
        {
            self.resume_level(index);
        }
        self.update_level_search(index, |search| _ = search.commit_solution(solution, unix_ms));
        self.record.last_improvement_unix_ms = Some(unix_ms);
    }
}
