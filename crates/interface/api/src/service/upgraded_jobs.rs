//! Decides whether a job of an earlier version keeps its result under the present rules (`journal/decisions/upgraded-jobs.md`).

use std::time::Duration;

use shunter_client::{ApiError, RESTART_WARNING};
use shunter_ledger::{
    Action, CheckedStart, JobId, JobRecord, JobSpec, JobUpgrade, Rules, SearchRestart, Start,
    StartOutcome,
};
use shunter_model::{Array, ObjectiveLevel, Problem, decode_solution};
use shunter_reformulate::JobModel;
use shunter_search::{
    derive_stored_lattice, may_gain_from_rounding, may_have_hidden_rounding_error,
    may_have_inexact_lattice, may_have_rounded_bound,
};
use shunter_transport::run_blocking;
use shunter_tree::{ObjectiveLattice, get_optimality_tolerance};
use tokio::{sync::MutexGuard, time::timeout};

use super::{
    JobPart, Service,
    error::convert_error,
    levels::build_level_spec,
    solver_memory::{CompletionMemory, WHOLE_POOL},
    start::{prepare_start, run_preparation},
    status::{CHECK_MEMORY_MESSAGE, CHECK_TIMEOUT_MESSAGE, JobMetadata},
    successor::has_literal_model,
};
use crate::http::memory::{Demand, Reservation};

const SOLUTION_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// The blob of a presolved model, and its decoded postsolve steps and cliques.
const PRESOLVED_COPY_COUNT: usize = 2;
const OUTDATED: JobUpgrade = JobUpgrade::Retire { is_model_reusable: false };

/// The end of the warning that 0.3.0 gave each successor.
const EARLIER_SUCCESSOR_WARNING: &str = "whose results of an earlier version may be wrong";

/// Returns whether 0.2.0 may have taken `value` for a number with at most 5 decimal places. It ignored less noise than this.
fn may_be_short_decimal(value: f64) -> bool {
    (value - (value * 1e5).round() / 1e5).abs() <= 1e-10 + 8.0 * f64::EPSILON * value.abs()
}

/// Returns whether 0.2.0 may have moved a side or scaled a row of `problem` before it stored it. It moved sides only
/// beside short coefficients, and a scaled row has no others.
pub(super) fn may_be_normalized(problem: &Problem) -> bool {
    (0..problem.row_count()).map(|row| problem.get_row(row)).any(|entries| {
        entries.values.iter().any(|value| value.fract() != 0.0)
            && (entries.iter())
                .all(|(column, value)| problem.is_integer[column] && may_be_short_decimal(value))
    })
}

/// Returns whether `resume` of 0.3.0 may have given this successor another model than its files have. It dropped the
/// objective levels, and added allowances also to a model that had them, or that 0.2.0 had normalized.
fn may_be_altered_successor(metadata: &JobMetadata, model: &JobModel) -> bool {
    let is_successor = |warning: &String| warning.ends_with(EARLIER_SUCCESSOR_WARNING);
    metadata.warnings.last().is_some_and(is_successor)
        && (model.is_reformulated()
            || !metadata.levels.is_empty()
            || metadata.options.feasibility_tolerance.is_some()
            || metadata.model.allowance_count + metadata.model.fixed_count > 0
            || may_be_normalized(&model.linear.problem))
}

/// Returns whether `--fix` lists every variable, and `model` may lack the verdict of `check` on that point. Version 0.3.0
/// excluded a point that violates a relaxed row and needs a tolerance in another, and earlier versions did not use `check`.
fn may_misjudge_fixed_point(
    record: &JobRecord,
    metadata: &JobMetadata,
    model: &JobModel,
    has_solution: bool,
) -> bool {
    metadata.model.fixed_count == model.get_user_column_count()
        && (has_literal_model(record) || !has_solution && !metadata.options.relax_rows.is_empty())
}

/// Returns whether the stored change penalty of `record` may be inexact enough to change its result.
/// `values` is its solution. A cutoff has no tolerance, unless every later search starts from a solution within it.
pub(super) fn may_have_rounded_penalty(
    record: &JobRecord,
    model: &JobModel,
    values: Option<&[f64]>,
) -> bool {
    let (problem, options) = (&model.linear.problem, &record.spec.options);
    // A new limit of an earlier level can exclude the solution.
    let is_cutoff_unmet = options.objective_limit.is_some_and(|limit| {
        !record.levels.is_empty()
            || values.is_none_or(|values| !problem.is_objective_within(values, limit))
    });
    let objective = values.map_or(0.0, |values| problem.compute_objective(values));
    let tolerance = if is_cutoff_unmet { 0.0 } else { get_optimality_tolerance(objective) };
    model.may_have_rounded_penalty(values, tolerance)
}

/// Returns whether the job may have put a point on the wrong side of its cutoff, by the rounding error of a number with
/// over 15 digits. Only a solution, `values`, can be checked, and a count stores only one of its points.
fn may_misjudge_cutoff(record: &JobRecord, problem: &Problem, values: Option<&[f64]>) -> bool {
    let options = &record.spec.options;
    let Some(limit) = options.objective_limit else { return false };
    has_literal_model(record)
        && values.is_some_and(|values| !problem.is_objective_within(values, limit))
        || (options.is_counting || values.is_none()) && has_long_objective_number(problem, limit)
}

/// Returns whether a cost, the objective constant or `limit` has over 15 digits.
pub(super) fn has_long_objective_number(problem: &Problem, limit: f64) -> bool {
    let is_long = |number: f64| format!("{number:.14e}").parse() != Ok(number);
    problem.objective.iter().copied().chain([problem.objective_offset, limit]).any(is_long)
}

/// Returns whether the result of `record`, with the solution `values`, may be wrong although `model` is valid.
pub(super) fn may_have_wrong_result(
    record: &JobRecord,
    model: &JobModel,
    values: Option<&[f64]>,
    is_out_of_memory: &dyn Fn() -> bool,
) -> bool {
    let (problem, options) = (&model.linear.problem, &record.spec.options);
    let has_cutoff = options.objective_limit.is_some();
    // Versions before 0.3.0 did not complete their solutions, which could gain from the rounding error of a row.
    let gains_from_rounding =
        |values: &[f64]| may_gain_from_rounding(problem, values, is_out_of_memory);
    !record.levels.is_empty()
        || may_have_hidden_rounding_error(
            problem,
            options.is_counting,
            has_cutoff,
            values,
            is_out_of_memory,
        )
        || may_misjudge_cutoff(record, problem, values)
        || has_literal_model(record)
            && !options.is_counting
            && values.is_some_and(gains_from_rounding)
}

/// Returns the verdict on a job that 0.4.0 has submitted or checked, if it needs no model.
pub fn judge_checked_job(record: &JobRecord) -> Option<JobUpgrade> {
    (record.get_checked_rules() >= Rules::Version5 && record.levels.is_empty())
        .then_some(JobUpgrade::Keep)
}

/// Returns the verdict on the limits that 0.4.0 has given the levels of `record`, or may give them before the rise.
/// They came from values that had gained from allowances and margins, which takes a continuous column.
fn judge_level_limits(record: &JobRecord, model: &JobModel) -> JobUpgrade {
    let (levels, is_integer) = (record.list_levels(), &model.linear.problem.is_integer);
    let earlier_levels = model.get_levels().split_last().map_or(&[][..], |split| split.1);
    let may_have_gained = |(index, level): (usize, &ObjectiveLevel)| {
        let has_limit = record.status.is_active() || levels[index + 1].model.is_some();
        let is_feasible = model.is_violation_level(index) && levels[index].limit == Some(0.0);
        has_limit && !is_feasible && level.entries.iter().any(|entry| !is_integer[entry.0])
    };
    match earlier_levels.iter().enumerate().any(may_have_gained) {
        true => JobUpgrade::Retire { is_model_reusable: !model.may_lack_conditional_allowances() },
        false => JobUpgrade::Keep,
    }
}

/// Returns [`JobUpgrade::Keep`] or [`JobUpgrade::Retire`], for a job without a verdict from [`judge_checked_job`].
/// `values` is the solution of `record`, if it has one.
/// Of the jobs of 0.3.0, only a successor from `resume` lacks [`shunter_ledger::Job::submission_hash`].
/// `derived_lattice` is the result of [`derive_stored_lattice`] for its presolved model.
pub fn judge_upgraded_job(
    record: &JobRecord,
    has_submission_hash: bool,
    model_blob: Array<u8>,
    values: Option<Vec<f64>>,
    derived_lattice: Option<ObjectiveLattice>,
) -> Result<JobUpgrade, ApiError> {
    let memory = CompletionMemory::default();
    judge_within_memory(record, has_submission_hash, model_blob, values, derived_lattice, &memory)
}

fn judge_within_memory(
    record: &JobRecord,
    has_submission_hash: bool,
    model_blob: Array<u8>,
    values: Option<Vec<f64>>,
    derived_lattice: Option<ObjectiveLattice>,
    memory: &CompletionMemory,
) -> Result<JobUpgrade, ApiError> {
    let model = JobModel::decode_blob(model_blob).map_err(ApiError::failed)?;
    if record.get_checked_rules() >= Rules::Version5 {
        return Ok(judge_level_limits(record, &model));
    }
    let (problem, values) = (&model.linear.problem, values.as_deref());
    let metadata = JobMetadata::decode(record)?;
    let has_fixings = metadata.model.fixed_count > 0;
    if has_literal_model(record) && may_be_normalized(problem)
        || !has_submission_hash && may_be_altered_successor(&metadata, &model)
        || model.may_discount_violation(has_fixings)
        || may_misjudge_fixed_point(record, &metadata, &model, values.is_some())
        || may_have_rounded_penalty(record, &model, values)
        || model.may_have_short_big_m()
        || model.may_lack_conditional_allowances()
        || record.spec.options.is_counting && model.has_fractional_set_member()
    {
        return Ok(OUTDATED);
    }
    // Of the objectives that a proof concerns, the one nearest to 0 has the least tolerance. The bound only rises, so a
    // verdict from an earlier one stays safe.
    let objective = record.bound.max(record.get_objective().unwrap_or(0.0).min(0.0));
    let objective = if objective.is_finite() { objective } else { 0.0 };
    // Without allowances, presolve may have fixed columns at a point that misses a long number by a rounding error.
    let is_inexact = |lattice| {
        may_have_inexact_lattice(problem, lattice, derived_lattice, objective)
            || metadata.options.feasibility_tolerance == Some(0.0)
                && model.has_long_constraint_number()
    };
    let options = &record.spec.options;
    let uses_objective = !options.is_counting || options.objective_limit.is_some();
    let is_affected = uses_objective
        && (record.lattice.is_some_and(is_inexact) || may_have_rounded_bound(problem))
        || may_have_wrong_result(record, &model, values, &memory.create_check_guard());
    Ok(match is_affected {
        true => JobUpgrade::Retire { is_model_reusable: true },
        false => JobUpgrade::Keep,
    })
}

impl Service {
    /// Proposes the upgrade of job `id`. The ledger ignores it if the job changes meanwhile.
    /// `conversion_guard` is released before a restart, which can take minutes.
    pub(super) async fn upgrade_job(
        &self,
        id: JobId,
        conversion_guard: Option<MutexGuard<'_, ()>>,
    ) -> Result<(), ApiError> {
        // The lock only saves retries. Its holder may be waiting for this check, in a read of the job.
        let lock = self.coordinator.get_solution_lock(id);
        let _exclusive = timeout(SOLUTION_LOCK_TIMEOUT, lock.write_owned()).await;
        let Some(record) = self.find_unchecked_record(id).await? else { return Ok(()) };
        let upgrade = match self.find_verdict(&record) {
            Some(upgrade) => upgrade,
            None => self.decide_upgrade(&record).await?,
        };
        tracing::info!(job = id.0, ?upgrade, "checked a job of an earlier version");
        if record.status.is_active() && upgrade == (JobUpgrade::Retire { is_model_reusable: true })
        {
            drop(conversion_guard);
            return self.run_restart(id, self.commit_restart(&record)).await;
        }
        self.propose_upgrade(id, upgrade).await
    }

    async fn commit_restart(&self, record: &JobRecord) -> Result<(), ApiError> {
        let _guard = self.restart_lock.lock().await;
        if !self.is_check_pending(record.id) {
            return Ok(());
        }
        let demand = self.estimate_demand(record, JobPart::DerivedModel).await;
        let reserve_pool = self.exchange_for_pool(self.reserve_task_memory(demand).await?);
        let prepare = |service: Self| async move { service.prepare_restart(record).await };
        let restart =
            match self.run_stored_solution_check(demand.peak_bytes, reserve_pool, prepare).await? {
                (_, true) => Err(CHECK_MEMORY_MESSAGE.to_owned()),
                (restart, false) => restart,
            };
        let upgrade = match restart {
            Ok(restart) => JobUpgrade::Restart(Box::new(restart)),
            Err(reason) => {
                tracing::warn!(
                    job = record.id.0,
                    reason,
                    "cannot confirm a plan; retiring its job"
                );
                JobUpgrade::Stop
            }
        };
        self.propose_upgrade(record.id, upgrade).await
    }

    async fn propose_upgrade(&self, id: JobId, upgrade: JobUpgrade) -> Result<(), ApiError> {
        let commit = self.coordinator.propose(Action::UpgradeJob(id, upgrade));
        commit.await.map(drop).map_err(convert_error)
    }

    /// A check is never refused, since a job cannot be listed or deleted without it.
    pub(super) async fn reserve_check_memory(
        &self,
        record: &JobRecord,
    ) -> Result<Reservation, ApiError> {
        let mut peak_bytes = self.estimate_demand(record, JobPart::Names).await.peak_bytes;
        if let Some(hash) = record.lattice.and(record.presolved_blob) {
            let blob_bytes = self.coordinator.measure_blob(hash).await.unwrap_or(0);
            peak_bytes = peak_bytes.max(PRESOLVED_COPY_COUNT * blob_bytes);
        }
        self.reserve_task_memory(Demand { required_bytes: 0, peak_bytes }).await
    }

    /// Holds `memory` until it is first polled.
    async fn exchange_for_pool(&self, memory: Reservation) -> Result<Reservation, ApiError> {
        drop(memory);
        self.reserve_task_memory(WHOLE_POOL).await
    }

    /// Returns a verdict that does not depend on other requests.
    pub(super) async fn decide_upgrade(&self, record: &JobRecord) -> Result<JobUpgrade, ApiError> {
        let reserve_pool = self.exchange_for_pool(self.reserve_check_memory(record).await?);
        let model_bytes = self.estimate_demand(record, JobPart::Names).await.required_bytes;
        let judge = |service: Self| async move { service.judge_upgrade(record).await };
        Ok(self.run_stored_solution_check(model_bytes, reserve_pool, judge).await?.0)
    }

    pub(super) async fn judge_upgrade(&self, record: &JobRecord) -> Result<JobUpgrade, ApiError> {
        if let Some(upgrade) = judge_checked_job(record) {
            return Ok(upgrade);
        }
        // The presolved model is dropped before the original one is loaded.
        let presolved_hash = record.lattice.and(record.presolved_blob);
        let mut derived_lattice = None;
        if let Some(hash) = presolved_hash.filter(|&hash| self.contains_blob(hash)) {
            let blob = Array::from_owner(self.get_blob(hash).await?);
            derived_lattice = run_blocking(move || derive_stored_lattice(blob)).await;
        }
        let Some((model_blob, values)) = self.load_judged_data(record).await? else {
            return Ok(OUTDATED);
        };
        let has_hash = self.coordinator.get_replica().with_state(|state| {
            state.0.get_job(record.id).is_ok_and(|job| job.submission_hash.is_some())
        });
        let (record, memory) = (record.clone(), self.completion_memory.clone());
        let result = run_blocking(move || {
            judge_within_memory(&record, has_hash, model_blob, values, derived_lattice, &memory)
        });
        Ok(result.await.unwrap_or(OUTDATED))
    }

    /// Checks the accepted starts of a job with levels again, since the earlier rules compared them at one level only.
    async fn check_accepted_starts(
        &self,
        record: &JobRecord,
        spec: &JobSpec,
    ) -> Result<Vec<CheckedStart>, ApiError> {
        let is_accepted = |start: &&Start| {
            start.outcome == StartOutcome::Accepted
                && !record.levels.is_empty()
                && self.contains_blob(start.blob)
        };
        let mut starts = Vec::new();
        for start in record.starts.iter().filter(is_accepted) {
            let (model, blob) =
                (self.load_model_blob(spec.model).await?, self.get_blob(start.blob).await?);
            let values = decode_solution(&blob, model.linear.problem.column_count())
                .map_err(ApiError::failed)?;
            let prepare = move |_: &_| prepare_start(&model, &model.name_solution(&values));
            starts.push(self.check_start(spec, run_preparation(prepare).await).await?);
        }
        // Any other stays stored, and each later level tries it.
        starts.retain(|checked| checked.solution.is_some());
        Ok(starts)
    }

    /// The incumbent of an earlier level sets that level's limit, so that no tolerance is added twice.
    /// The inner error says why the check of an incumbent has stopped. Unchecked, it could prove a wrong optimum.
    async fn prepare_restart(
        &self,
        record: &JobRecord,
    ) -> Result<Result<SearchRestart, String>, ApiError> {
        let spec = build_level_spec(&record.spec, record.spec.model, record.levels.is_empty());
        let incumbents = record.list_levels().into_iter().flat_map(|level| level.incumbent);
        let mut incumbents = Vec::from_iter(incumbents.chain(record.get_best_solution().cloned()));
        incumbents.dedup();
        let mut starts = self.check_accepted_starts(record, &spec).await?;
        for incumbent in incumbents {
            let values = self.load_incumbent(&incumbent).await?;
            let model = self.load_model_blob(record.spec.model).await?;
            let prepare = move |_: &_| prepare_start(&model, &model.name_solution(&values));
            let checked = self.check_start(&spec, run_preparation(prepare).await).await?;
            if [CHECK_MEMORY_MESSAGE, CHECK_TIMEOUT_MESSAGE].contains(&&*checked.start.message) {
                return Ok(Err(checked.start.message));
            }
            starts.push(checked);
        }
        let (pool, true) = self.complete_pool(record, &spec, &mut starts).await? else {
            return Ok(Err(CHECK_TIMEOUT_MESSAGE.to_owned()));
        };
        let mut metadata = JobMetadata::decode(record)?;
        metadata.start_blob = metadata.get_start_blob(record);
        metadata.warnings.push(RESTART_WARNING.to_owned());
        let metadata = serde_json::to_vec(&metadata).map_err(ApiError::failed)?.into();
        let candidate_key = record.get_candidate_key();
        let restart = SearchRestart { candidate_key, starts, switches: Vec::new(), pool, metadata };
        let predict_record =
            |switches| record.predict_restart(SearchRestart { switches, ..restart.clone() });
        let switches = self.prepare_level_switches(record, &restart.starts, predict_record).await?;
        Ok(Ok(SearchRestart { switches, ..restart }))
    }
}

#[cfg(test)]
mod tests {
    use crate::service::{
        Submission,
        tests::{start_coordinator, start_service},
    };
    use shunter_client::{JobOptions, JobUpdate};
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn only_short_coefficients_may_be_normalized() {
        for (coefficient, expected) in
            [(2.5, true), (1.23451, true), (0.1 + 0.2, true), (0.333333, false), (3.0, false)]
        {
            let mut builder = ProblemBuilder::default();
            let column = builder.add_column(0.0, 0.0, 9.0, true);
            builder.add_row(1.0, 5.0, [(column, coefficient)]);
            assert_eq!(may_be_normalized(&builder.build()), expected, "{coefficient}");
        }
    }

    #[tokio::test]
    async fn restart_publishes_an_accepted_start_that_ties_the_first_level() {
        let (coordinator, members, _directory) = start_coordinator(4..=4).await;
        let service = Service::new(coordinator, members);
        let text = "Minimize\n cost: x\nSubject To\n need: y + z >= 3\nGenerals\n x\nBinaries\n y z\nEnd\n";
        let model = shunter_model::parse_model(text.as_bytes(), "model.lp", None).unwrap();
        let options = JobOptions { relax_rows: vec!["*".into()], ..JobOptions::default() };
        let (start, fix, decomposition, variable_keys) = Default::default();
        let submission = Submission { model, options, start, fix, decomposition, variable_keys };
        service.submit_job(submission, None).await.unwrap();
        for cost in [9, 4, 6] {
            let update =
                JobUpdate { start: Some(format!("x {cost}\ny 1\nz 0\n")), ..JobUpdate::default() };
            service.update_job("1", update, None).await.unwrap();
        }
        service.coordinator.propose(Action::AdoptRules(Rules::LATEST)).await.unwrap();
        let record = service.read_record(JobId(1)).await.unwrap();
        assert!(record.status.is_active() && record.get_rules() == Rules::LATEST);
        assert_eq!(service.load_values(&record).await.unwrap().unwrap()[0], 4.0);
    }

    #[tokio::test]
    async fn only_a_continuous_earlier_level_of_0_4_0_is_affected() {
        let (coordinator, members, _directory) = start_coordinator(5..=5).await;
        let service = Service::new(coordinator, members);
        let retire = |is_model_reusable| JobUpgrade::Retire { is_model_reusable };
        for (sections, expected) in
            [("Generals\n hours duty\n", JobUpgrade::Keep), ("Generals\n duty\n", retire(true))]
        {
            let text = format!(
                "Minimize multi-objectives\n first: Priority=2\n hours\n cost: Priority=1\n duty\n\
                 Subject To\n hours - 8.166667 duty >= 0\n{sections}End\n"
            );
            let model = shunter_model::parse_model(text.as_bytes(), "model.lp", None).unwrap();
            let (options, start, fix, decomposition, variable_keys) = Default::default();
            let submission =
                Submission { model, options, start, fix, decomposition, variable_keys };
            let job = service.submit_job(submission, None).await.unwrap();
            let record = service.read_record(JobId(job.job_id.parse().unwrap())).await.unwrap();
            assert_eq!(record.get_checked_rules(), Rules::Version5);
            assert_eq!(service.judge_upgrade(&record).await.unwrap(), expected, "{sections}");
        }
    }

    #[tokio::test]
    async fn completion_at_a_restart_is_no_restore() {
        let (service, _directory) = start_service().await;
        let text = "Minimize\n cost: x\nSubject To\n need: x >= 1\nEnd\n";
        let model = shunter_model::parse_model(text.as_bytes(), "model.lp", None).unwrap();
        let (options, start, fix, decomposition, variable_keys) = Default::default();
        let submission = Submission { model, options, start, fix, decomposition, variable_keys };
        let mut earlier = service.submit_job(submission, None).await.unwrap();
        let mut job = earlier.clone();
        (earlier.objective, job.objective) = (Some(1.0), Some(1.1));
        assert!(job.has_worse_solution(&earlier));
        job.warnings.push(RESTART_WARNING.to_owned());
        assert!(!job.has_worse_solution(&earlier));
        earlier.warnings.clone_from(&job.warnings);
        assert!(job.has_worse_solution(&earlier));
    }
}
