//! Verifies solutions, and stores each one as a difference against an earlier one.

use bytes::Bytes;
use shunter_acceptance::{accept_solution, select_objective};
use shunter_ledger::{
    Action, BlobHash, Incumbent, JobId, JobStatus, Ledger, LedgerError, Reply, Rules, RunId,
    StartOutcome,
};
use shunter_model::{Violation, decode_solution, encode_solution, encode_solution_difference};
use shunter_protocol::decode_incumbent;
use shunter_transport::run_blocking;
use shunter_tree::is_bound_undercut;

use crate::{Coordinator, CoordinatorError, problem_cache::ObjectiveParts};

/// A solution that differs from the base by more becomes the next base.
const MAX_DIFFERENCE_BYTES: usize = 32 << 10;
/// Up to this size, verifying takes less time than a switch to another thread.
const MAX_INLINE_NONZERO_COUNT: usize = 10_000;

#[derive(Clone, Debug, PartialEq)]
pub enum SolutionOutcome {
    Improved {
        objective: f64,
    },
    /// It is feasible, but no better than the incumbent or the job's cutoff.
    NotBetter,
    Infeasible(Vec<Violation>),
}

impl Coordinator {
    /// Verifies `values` against the job's original model, and commits them if they are better.
    pub async fn commit_solution(
        &self,
        job_id: JobId,
        values: Vec<f64>,
    ) -> Result<SolutionOutcome, CoordinatorError> {
        let run_id = self.read_local(|ledger| {
            Ok::<_, LedgerError>(ledger.get_job(job_id)?.record.get_run_id())
        })?;
        self.commit_values(run_id, None, values).await
    }

    /// Fails if the job has switched its level since `run_id` began.
    pub(crate) async fn commit_values(
        &self,
        run_id: RunId,
        offered_objective: Option<f64>,
        values: Vec<f64>,
    ) -> Result<SolutionOutcome, CoordinatorError> {
        let (job_id, model) = (run_id.job_id, self.find_run_model(run_id)?);
        let (base_blob, has_pool) = self.read_local(|ledger| {
            let record = &ledger.get_job(job_id)?.record;
            let base_blob = record.incumbent.as_ref().and_then(|incumbent| incumbent.base_blob);
            Ok::<_, CoordinatorError>((base_blob, record.spec.options.pool.is_some()))
        })?;
        let incumbent =
            match self.build_incumbent(model, base_blob, offered_objective, values).await? {
                Ok(incumbent) => incumbent,
                Err(violations) => return Ok(SolutionOutcome::Infeasible(violations)),
            };
        let objective = incumbent.objective;
        // The worker would otherwise wait for ever with a cutoff that no commit justifies.
        if offered_objective.is_some_and(|offered| is_bound_undercut(objective, offered)) {
            return Ok(SolutionOutcome::Infeasible(Vec::new()));
        }
        let action = self.build_commit_action(job_id, incumbent).await?;
        let lock = self.get_solution_lock(job_id);
        // A start that commits after `pool_incumbent` would be replaced without entering the pool.
        let _guards = tokio::select! {
            biased;
            guard = lock.write(), if has_pool => (Some(guard), None),
            guard = lock.read(), if !has_pool => (None, Some(guard)),
            error = self.wait_for_job_end(job_id) => return Err(error.into()),
        };
        self.pool_incumbent(job_id).await?;
        Ok(match self.propose_in_run(Some(run_id), action).await? {
            Reply::Done => {
                tracing::debug!(job = job_id.0, objective, "committed an incumbent");
                SolutionOutcome::Improved { objective }
            }
            _ => SolutionOutcome::NotBetter,
        })
    }

    /// Returns the error with which the ledger refuses a solution of `job_id`, as soon as it does.
    async fn wait_for_job_end(&self, job_id: JobId) -> LedgerError {
        let mut changes = self.subscribe_changes();
        let check_status = |ledger: &Ledger| match ledger.get_job(job_id)?.record.status {
            status if status.is_active() => Ok(()),
            status => Err(LedgerError::InvalidStatus(job_id, status)),
        };
        loop {
            if let Err(error) = self.read_local(check_status) {
                return error;
            }
            changes.changed().await.expect("the coordinator holds the sender");
        }
    }

    /// Verifies `values` against the blob `model`, and encodes them for a log entry.
    pub async fn build_incumbent(
        &self,
        model: BlobHash,
        base_blob: Option<BlobHash>,
        offered_objective: Option<f64>,
        mut values: Vec<f64>,
    ) -> Result<Result<Incumbent, Vec<Violation>>, CoordinatorError> {
        let (problem, ObjectiveParts { penalties, levels }, permit) =
            self.load_problem(model).await?;
        let stores_levels = self.read_local(Ledger::get_rules) >= Rules::Version5;
        let is_small = problem.nonzero_count() + problem.column_count() <= MAX_INLINE_NONZERO_COUNT;
        let verify = move || {
            let (_permit, problem, penalties, levels) = (permit, problem, penalties, levels);
            let objective = accept_solution(&problem, &mut values)?;
            let objective = select_objective(
                &problem,
                &values,
                objective,
                offered_objective.unwrap_or(objective),
            );
            let (objective, values) = penalties.remove_excess_charges(&problem, objective, values);
            let levels = levels.iter().filter(|_| stores_levels);
            Ok((objective, levels.map(|level| level.compute_objective(&values)).collect(), values))
        };
        let verdict = if is_small { verify() } else { run_blocking(verify).await };
        let (objective, level_objectives, values) = match verdict {
            Ok(verified) => verified,
            Err(violations) => return Ok(Err(violations)),
        };
        let (base_blob, difference) = self.encode_difference(base_blob, &values).await?;
        let column_count = values.len();
        Ok(Ok(Incumbent { objective, column_count, base_blob, difference, level_objectives }))
    }

    pub async fn get_solution_values(
        &self,
        incumbent: &Incumbent,
    ) -> Result<Vec<f64>, CoordinatorError> {
        let base = match incumbent.base_blob {
            Some(hash) => Some(self.get_blob(hash).await?),
            None => None,
        };
        Ok(decode_incumbent(incumbent, base.as_deref())?)
    }

    /// Commits the encoded solution of a worker, and returns whether it may prune with it.
    pub(crate) async fn commit_offer(
        &self,
        run_id: RunId,
        objective: f64,
        values: Bytes,
    ) -> Result<bool, CoordinatorError> {
        let (_, Some(values)) = self.decode_offer(run_id, values).await? else { return Ok(false) };
        let outcome = self.commit_values(run_id, Some(objective), values).await?;
        Ok(matches!(outcome, SolutionOutcome::Improved { .. } | SolutionOutcome::NotBetter))
    }

    /// Commits the `solution` into which a worker has repaired the start `blob`, and then its `outcome`.
    pub(crate) async fn commit_repaired_start(
        &self,
        run_id: RunId,
        blob: BlobHash,
        outcome: StartOutcome,
        (objective, values): (f64, Bytes),
    ) -> Result<Reply, CoordinatorError> {
        let outcome = match self.commit_offer(run_id, objective, values).await {
            // No plan beats a proven one.
            Ok(true)
            | Err(CoordinatorError::Ledger(LedgerError::InvalidStatus(_, JobStatus::Optimal))) => {
                outcome
            }
            Ok(false) => StartOutcome::Ignored,
            Err(error) => return Err(error),
        };
        let (job, message) = (run_id.job_id, String::new());
        self.propose_in_run(Some(run_id), Action::ReportStart { job, blob, outcome, message }).await
    }

    /// Returns the encoded solution of a worker if it is feasible and has `objective`. Commits nothing.
    pub(crate) async fn verify_offer(
        &self,
        run_id: RunId,
        objective: f64,
        values: Bytes,
    ) -> Result<Option<Incumbent>, CoordinatorError> {
        let (model, Some(values)) = self.decode_offer(run_id, values).await? else {
            return Ok(None);
        };
        let solution = self.build_incumbent(model, None, Some(objective), values).await?.ok();
        Ok(solution.filter(|solution| !is_bound_undercut(solution.objective, objective)))
    }

    /// Also returns the model of the run.
    async fn decode_offer(
        &self,
        run_id: RunId,
        values: Bytes,
    ) -> Result<(BlobHash, Option<Vec<f64>>), CoordinatorError> {
        let model = self.find_run_model(run_id)?;
        let column_count = self.load_problem(model).await?.0.column_count();
        Ok((model, decode_solution(&values, column_count).ok()))
    }

    fn find_run_model(&self, run_id: RunId) -> Result<BlobHash, LedgerError> {
        self.read_local(|ledger| match ledger.has_switched_level(run_id) {
            true => Err(LedgerError::LevelSwitched(run_id.job_id)),
            false => Ok(ledger.get_job(run_id.job_id)?.record.get_search_model()),
        })
    }

    /// Returns a stored base, and a small difference from it to `values`.
    async fn encode_difference(
        &self,
        base_blob: Option<BlobHash>,
        values: &[f64],
    ) -> Result<(Option<BlobHash>, Bytes), CoordinatorError> {
        let difference = match base_blob {
            Some(hash) => {
                let base = decode_solution(&self.get_blob(hash).await?, values.len())?;
                encode_solution_difference(values, &base)
            }
            None => encode_solution(values),
        };
        if difference.len() <= MAX_DIFFERENCE_BYTES {
            return Ok((base_blob, difference.into()));
        }
        let new_base = self.put_blob(encode_solution(values).into()).await?;
        Ok((Some(new_base), encode_solution_difference(values, values).into()))
    }
}
