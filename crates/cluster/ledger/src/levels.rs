//! The levels of a prioritized objective, as phases of one job.
//!
//! A job searches one level at a time, and its incumbent, bound, presolve result, tree and root state are
//! those of that level. Each other level that has begun is a suspended [`Job`], so a switch loses nothing.
//!
//! Invariants:
//! - The model of a level limits each earlier level by that level's incumbent. A better incumbent
//!   therefore discards all later levels.
//! - A switch raises the epoch, and no command of an earlier epoch applies after it.
//! - Only a plan that is better in the job's order replaces the published one (see `plans`).
//! - A final status rests only on proven levels (see `outcomes`).

mod guide;
mod outcomes;
mod plans;
mod restoring;

use std::mem::swap;

use serde::{Deserialize, Serialize};
use shunter_defects::{Defect, is_enabled};

use self::guide::Guide;
pub use self::plans::compare_level_values;
pub(crate) use self::plans::{LevelCompletion, PlanOutcome, PlanSource};
use crate::{
    BlobHash, CheckedStart, Incumbent, Job, JobOptions, JobRecord, JobStatus, Reply, Rules,
    StartOutcome, search::SearchCause,
};

/// A level has made progress when the distance between its objective and its bound falls to this fraction.
const PROGRESS_FRACTION: f64 = 0.9;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Level {
    /// `None` until the level begins.
    pub model: Option<BlobHash>,
    pub incumbent: Option<Incumbent>,
    pub bound: f64,
    /// The bound that follows from the column bounds alone.
    pub trivial_bound: f64,
    /// `Optimal`, `GapLimit` or `Failed`, once the search of a level with an incumbent has ended.
    /// `Cutoff`, once that of the last level has ended without one.
    pub outcome: Option<JobStatus>,
    pub running_seconds: f64,
    /// The value of `running_seconds` at the last progress.
    pub progress_seconds: f64,
    /// The objective minus the bound at that time.
    pub progress_distance: Option<f64>,
    #[serde(default)]
    pub has_had_guide: bool,
    /// See [`Self::is_feasibility_guide_due`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_had_feasibility_guide: bool,
    /// The worst objective of this level that the model of the next one admits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<f64>,
    /// The value of `running_seconds` when a start arrived, after the next level had begun, that a worker has
    /// yet to repair for this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_start_seconds: Option<f64>,
}

/// The default is that of a job with one objective.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Levels {
    /// The incumbent, the bound and the time of the current level are those of its last suspension.
    states: Vec<Level>,
    pub current_index: usize,
    /// Set while the search of the job is the guide of the current level.
    #[serde(default)]
    pub guide: Option<Guide>,
    /// The job's epoch and running time at the last switch.
    pub first_epoch: u64,
    switch_seconds: f64,
    /// The starts that a worker has yet to repair for the current level.
    unrepaired_starts: Vec<BlobHash>,
}

/// Suspends the current level of a job, and continues or begins another one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LevelSwitch {
    pub index: usize,
    /// For a level or a guide that has not begun.
    pub setup: Option<LevelSetup>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LevelSetup {
    pub model: BlobHash,
    /// The objective of the previous level that `model` assumes. The switch is ignored if that has changed.
    /// `None` if `model` is that of a guide for the current level.
    pub previous_objective: Option<f64>,
    /// A solution of `model`.
    pub solution: Option<Incumbent>,
    /// The points that a worker has to complete or repair for `model`.
    pub unrepaired_starts: Vec<BlobHash>,
    /// The [`Level::limit`] of the previous level.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_limit: Option<f64>,
    /// The switch is ignored if [`JobRecord::get_candidate_key`] has changed from this value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub candidate_key: Option<BlobHash>,
}

impl Level {
    pub fn new(trivial_bound: f64) -> Self {
        Self {
            model: None,
            incumbent: None,
            bound: f64::NEG_INFINITY,
            trivial_bound,
            outcome: None,
            running_seconds: 0.0,
            progress_seconds: 0.0,
            progress_distance: None,
            has_had_guide: false,
            has_had_feasibility_guide: false,
            limit: None,
            pending_start_seconds: None,
        }
    }

    pub fn get_objective(&self) -> Option<f64> {
        self.incumbent.as_ref().map(|incumbent| incumbent.objective)
    }

    fn record_progress(&mut self, seconds: f64, distance: f64) {
        if self.progress_distance.is_none_or(|last| distance < PROGRESS_FRACTION * last) {
            (self.progress_seconds, self.progress_distance) = (seconds, Some(distance));
        }
    }

    pub fn is_proven(&self) -> bool {
        self.outcome == Some(JobStatus::Optimal)
    }
}

impl Levels {
    pub(crate) fn new(first_model: BlobHash, trivial_bounds: Vec<f64>) -> Self {
        let mut states = Vec::from_iter(trivial_bounds.into_iter().map(Level::new));
        if let Some(first) = states.first_mut() {
            first.model = Some(first_model);
        }
        Self { states, ..Self::default() }
    }

    /// Begins the first level in the middle of a job.
    pub(crate) fn begin_at(&mut self, epoch: u64, running_seconds: f64) {
        (self.first_epoch, self.switch_seconds) = (epoch, running_seconds);
    }

    pub fn is_empty(&self) -> bool {
        self.states.is_empty()
    }

    pub fn is_at_last_level(&self) -> bool {
        self.current_index + 1 >= self.states.len()
    }

    /// Records that a worker has tried the start `blob` for the current search.
    pub(crate) fn remove_start(&mut self, blob: BlobHash) {
        self.unrepaired_starts.retain(|&other| other != blob);
        if let Some(level) = self.states.get_mut(self.current_index) {
            level.pending_start_seconds.take_if(|_| self.unrepaired_starts.is_empty());
        }
    }

    /// Returns whether the last level has ended, or had a solution at its last suspension.
    pub(crate) fn has_last_level_result(&self) -> bool {
        self.states.last().is_some_and(|last| last.incumbent.is_some() || last.outcome.is_some())
    }

    /// Returns whether a proof of the current search is a proof for the job.
    pub(crate) fn is_search_conclusive(&self) -> bool {
        self.is_at_last_level() && self.states[..self.current_index].iter().all(Level::is_proven)
    }

    /// Returns the level whose incumbent and bound are those of the job's search.
    fn get_searched_index(&self) -> Option<usize> {
        self.guide.is_none().then_some(self.current_index)
    }

    pub(crate) fn iter_blobs(&self) -> impl Iterator<Item = BlobHash> {
        let others = self
            .states
            .iter()
            .enumerate()
            .filter(|entry| Some(entry.0) != self.get_searched_index());
        let solutions = others.flat_map(|(_, level)| &level.incumbent);
        let models = self
            .states
            .iter()
            .filter_map(|level| level.model)
            .chain(self.guide.map(|guide| guide.model));
        solutions
            .flat_map(Incumbent::list_blobs)
            .chain(models)
            .chain(self.unrepaired_starts.iter().copied())
    }

    pub(crate) fn iter_incumbents_mut(&mut self) -> impl Iterator<Item = &mut Incumbent> {
        self.states.iter_mut().flat_map(|level| &mut level.incumbent)
    }
}

impl LevelSwitch {
    pub(crate) fn list_blobs(&self) -> Vec<BlobHash> {
        let Some(LevelSetup { model, solution, unrepaired_starts, .. }) = &self.setup else {
            return Vec::new();
        };
        let solution_blobs = solution.iter().flat_map(Incumbent::list_blobs);
        solution_blobs.chain([*model]).chain(unrepaired_starts.iter().copied()).collect()
    }
}

impl JobRecord {
    /// Returns whether the job has levels, and compares its plans over all of them.
    pub fn has_plan_order(&self) -> bool {
        !self.levels.is_empty()
            && self.get_rules() >= Rules::Version5
            && !is_enabled(Defect::IgnoreLaterLevels)
    }

    /// Returns whether the search of a running job has ended, so that only a [`LevelSwitch`] continues it.
    pub fn is_waiting_for_switch(&self) -> bool {
        let Levels { states, current_index, guide, .. } = &self.levels;
        let has_level_ended =
            states.get(*current_index).is_some_and(|level| level.outcome.is_some());
        self.is_running() && guide.map_or(has_level_ended, |guide| guide.has_ended)
    }

    /// Returns the present state of each level. A job with one objective has none.
    pub fn list_levels(&self) -> Vec<Level> {
        let mut states = self.levels.states.clone();
        if let Some(level) = states.get_mut(self.levels.current_index) {
            if self.levels.guide.is_none() {
                (level.incumbent, level.bound) = (self.incumbent.clone(), self.bound);
            }
            level.running_seconds = self.get_level_seconds();
        }
        states
    }

    /// Returns the model that the incumbent, the bound and the presolve result refer to.
    pub fn get_search_model(&self) -> BlobHash {
        let level = self.levels.states.get(self.levels.current_index);
        let guide_model = self.levels.guide.map(|guide| guide.model);
        guide_model.or(level.and_then(|level| level.model)).unwrap_or(self.spec.model)
    }

    /// Returns the options of the current search. The gap and the cutoff apply only to the last level.
    pub fn get_search_options(&self) -> JobOptions {
        match self.levels.is_at_last_level() {
            true => self.spec.options,
            false => JobOptions { gap: 0.0, objective_limit: None, ..self.spec.options },
        }
    }

    /// Returns the solution that clients get: the incumbent of the last level that has one.
    pub fn get_best_solution(&self) -> Option<&Incumbent> {
        let (states, index) = (&self.levels.states, self.levels.get_searched_index());
        let Some(index) = index else {
            return states.iter().flat_map(|level| &level.incumbent).last();
        };
        let earlier = states.iter().take(index).flat_map(|level| &level.incumbent);
        let later = states.iter().skip(index + 1).flat_map(|level| &level.incumbent);
        earlier.chain(&self.incumbent).chain(later).last()
    }

    /// Returns the objective of that solution, at its level.
    pub fn get_best_objective(&self) -> Option<f64> {
        self.get_best_solution().map(|solution| solution.objective)
    }

    /// Returns the objective and the bound that clients get: those of the last level.
    pub fn get_last_level_result(&self) -> (Option<f64>, f64) {
        match self.levels.states.last().filter(|_| !self.levels.is_at_last_level()) {
            Some(level) => (level.get_objective(), level.bound),
            None => (self.get_objective(), self.bound),
        }
    }

    /// Returns the starts that a worker has to repair for the current search.
    pub fn iter_pending_starts(&self) -> impl Iterator<Item = BlobHash> {
        let starts = self.starts.iter().filter(|start| start.outcome == StartOutcome::Pending);
        starts.map(|start| start.blob).chain(self.levels.unrepaired_starts.iter().copied())
    }

    /// Returns whether a stopped job has a level to search, other than the open leaves of the current one.
    pub(crate) fn has_level_left(&self) -> bool {
        use JobStatus::{Cancelled, Failed, GapLimit, TimeLimit};
        // A stop after a resume replaces the job's status, and keeps the outcome of its last level.
        let last_outcome = self.levels.states.last().and_then(|level| level.outcome);
        let has_gap_left = self.status == GapLimit
            || matches!(self.status, Cancelled | TimeLimit) && last_outcome == Some(GapLimit);
        let can_restart_last_level = has_gap_left && self.has_plan_order();
        can_restart_last_level
            || matches!(self.status, Cancelled | Failed | GapLimit | TimeLimit)
                && !self.levels.is_search_conclusive()
    }

    /// Returns the running time of the current level, which is that of a job without levels.
    pub fn get_level_seconds(&self) -> f64 {
        let Levels { states, current_index, switch_seconds, .. } = &self.levels;
        let earlier_seconds = states.get(*current_index).map_or(0.0, |level| level.running_seconds);
        earlier_seconds + (self.running_seconds - switch_seconds)
    }
}

impl Job {
    /// Returns the search of the level with `index`, if that has begun. Only the job has the state that all levels share.
    pub fn get_level_search(&self, index: usize) -> Option<&Job> {
        let is_current = Some(index) == self.record.levels.get_searched_index();
        is_current.then_some(self).or(self.suspended_levels.get(&index))
    }

    pub(crate) fn switch_level(&mut self, switch: LevelSwitch, unix_ms: u64) -> Reply {
        let (LevelSwitch { index, setup }, levels) = (switch, self.record.list_levels());
        let Some(setup) = setup else { return self.resume_level(index) };
        if setup.candidate_key.is_some_and(|key| key != self.record.get_candidate_key()) {
            return Reply::Ignored;
        }
        if setup.previous_objective.is_none() {
            return self.begin_guide(index, setup, unix_ms);
        }
        if index == 0
            || levels.iter().position(|level| level.model.is_none()) != Some(index)
            || levels[index - 1].get_objective() != setup.previous_objective
        {
            return Reply::Ignored;
        }
        self.begin_level(index, setup.unrepaired_starts);
        self.record.levels.states[index].model = Some(setup.model);
        self.record.levels.states[index - 1].limit = setup.previous_limit;
        if let Some(solution) = setup.solution {
            self.commit_solution(solution, unix_ms);
        }
        Reply::Done
    }

    /// Suspends the current level, and begins the level with `index` or its guide.
    fn begin_level(&mut self, index: usize, unrepaired_starts: Vec<BlobHash>) {
        self.activate_level(index, self.create_empty_level());
        self.record.levels.unrepaired_starts = unrepaired_starts;
        self.replace_search(SearchCause::Level);
    }

    pub(crate) fn create_empty_level(&self) -> Job {
        let JobRecord { id, ref spec, tolerances, submitted_unix_ms, .. } = self.record;
        Job::new(JobRecord::new(id, spec.clone(), tolerances, submitted_unix_ms))
    }

    fn resume_level(&mut self, index: usize) -> Reply {
        let Some(level) = self.suspended_levels.remove(&index) else { return Reply::Ignored };
        self.activate_level(index, level);
        Reply::Done
    }

    /// Applies `update` to the search of the level with `index`, without a switch.
    fn update_level_search(&mut self, index: usize, update: impl FnOnce(&mut Job)) {
        let Some(search) = self.suspended_levels.get_mut(&index) else { return update(self) };
        update(search);
        search.apply_trivial_bound();
        let seconds = self.record.list_levels()[index].running_seconds;
        let level = &mut self.record.levels.states[index];
        (level.incumbent, level.bound) = (search.record.incumbent.clone(), search.record.bound);
        if let Some(objective) = level.get_objective() {
            level.record_progress(seconds, objective - level.bound);
        }
    }

    /// Suspends the current search, and continues that of `level`, which has `index`.
    fn activate_level(&mut self, index: usize, level: Job) {
        let (mut states, old_index) = (self.record.list_levels(), self.record.levels.current_index);
        let is_guide = self.record.levels.guide.is_some();
        let has_plan_order = self.record.has_plan_order();
        let mut suspended = self.exchange_level(level);
        if states[old_index].is_proven() && !is_guide {
            suspended.close_optimal_search();
            suspended.search.release_if_finished(self.record.spec.options.is_audited);
            if has_plan_order {
                states[old_index].bound = suspended.record.bound;
            }
        }
        if is_guide {
            states[old_index].progress_distance = None;
        } else {
            self.suspended_levels.insert(old_index, suspended);
        }
        let record = &mut self.record;
        record.epoch += 1;
        let mut unrepaired_starts = Vec::new();
        if has_plan_order {
            swap(&mut unrepaired_starts, &mut record.levels.unrepaired_starts);
            record.last_gain = None;
        }
        record.levels = Levels {
            states,
            current_index: index,
            guide: None,
            first_epoch: record.epoch,
            switch_seconds: record.running_seconds,
            unrepaired_starts,
        };
    }

    /// Takes the search, the pool and the results of `level`, and returns a level with the previous ones.
    pub(crate) fn exchange_level(&mut self, mut level: Job) -> Job {
        swap(&mut self.search, &mut level.search);
        swap(&mut self.pool, &mut level.pool);
        swap(&mut self.record, &mut level.record);
        // Snapshots have these copies, and must be equal on replicas of different releases.
        level.connected_thread_seconds = self.connected_thread_seconds;
        level.submission_hash = self.submission_hash;
        // These fields of the record belong to the whole job.
        let (record, source) = (&mut self.record, &mut level.record);
        swap(&mut record.starts, &mut source.starts);
        record.spec.clone_from(&source.spec);
        record.rules = source.rules;
        (record.status, record.epoch) = (source.status, source.epoch);
        (record.relations, record.last_gain) = (source.relations.clone(), source.last_gain);
        (record.statistics, record.running_seconds) = (source.statistics, source.running_seconds);
        record.last_improvement_unix_ms = source.last_improvement_unix_ms;
        record.finished_unix_ms = source.finished_unix_ms;
        level
    }

    /// Call this when the current level has a better incumbent.
    pub(crate) fn discard_later_levels(&mut self) {
        let Levels { states, current_index, guide: None, .. } = &mut self.record.levels else {
            return;
        };
        if !self.suspended_levels.split_off(current_index).is_empty() {
            states[*current_index].progress_distance = None;
            let later_levels = states[*current_index + 1..].iter_mut();
            later_levels.for_each(|level| *level = Level::new(level.trivial_bound));
        }
    }

    /// Makes each search that has begun try the start `blob`, except those of the levels before `first_index`.
    pub(crate) fn enqueue_level_start(&mut self, blob: BlobHash, first_index: usize) {
        let suspended = self.suspended_levels.range_mut(first_index..);
        let searched_index = self.record.levels.get_searched_index();
        let current = searched_index.is_none_or(|index| index >= first_index);
        let records = suspended.map(|(_, search)| &mut search.record);
        for JobRecord { levels, .. } in records.chain(current.then_some(&mut self.record)) {
            if !levels.unrepaired_starts.contains(&blob) {
                levels.unrepaired_starts.push(blob);
            }
        }
        for (index, pair) in self.record.list_levels().windows(2).enumerate().skip(first_index) {
            let seconds = pair[1].model.map(|_| pair[0].running_seconds);
            self.record.levels.states[index].pending_start_seconds = seconds;
        }
    }

    /// For a job without a plan order.
    /// Switches to the level that `checked` improves. Returns the start for the current level.
    pub(crate) fn select_start_level(&mut self, mut checked: CheckedStart) -> CheckedStart {
        let Some(objective) = checked.solution.as_ref().map(|solution| solution.objective) else {
            return checked;
        };
        let model = checked.level_model.unwrap_or(self.record.spec.model);
        if model == self.record.get_search_model() {
            return checked;
        }
        let levels = self.record.list_levels();
        let Some(index) = levels.iter().position(|level| level.model == Some(model)) else {
            return CheckedStart::create_pending(checked.start.blob, String::new());
        };
        match levels[index].get_objective() {
            Some(incumbent) if incumbent <= objective => checked.solution = None,
            _ => _ = self.resume_level(index),
        }
        checked
    }

    /// A bound without an incumbent would count as a result of the workers.
    pub(crate) fn apply_trivial_bound(&mut self) {
        let JobRecord { levels, incumbent: Some(incumbent), .. } = &self.record else { return };
        let level = levels.get_searched_index().and_then(|index| levels.states.get(index));
        let Some(&Level { trivial_bound, .. }) = level else { return };
        let is_proof = self.record.has_plan_order()
            && self.record.get_cutoff_rule().proves_optimal(incumbent.objective, trivial_bound);
        self.record.bound = self.record.bound.max(trivial_bound);
        if is_proof {
            // The lattice rounds this bound up, which an audit can check only as a claim of the tree.
            self.raise_leaf_bounds(trivial_bound);
        }
    }
}
