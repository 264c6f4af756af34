//! What a new job takes from other jobs: its predecessor, its start, and the job that it replaces.
//!
//! A successor inherits these from its retired job, so a repeated submit applies none of them twice.

use shunter_client::{ApiError, JobOptions};
use shunter_ledger::{JobId, JobRecord, Ledger, StartSource};
use shunter_model::{NamedSolution, decode_solution};
use shunter_transport::run_blocking;

use super::{
    Service, Submission, error::convert_error, parse_job_id, status::JobMetadata,
    successor::find_last_successor, variable_keys::KeyedSolution,
};

#[derive(Default)]
pub(super) struct SubmitRelations {
    pub predecessor: Option<JobId>,
    pub start_source: Option<StartSource>,
    pub replaced_job: Option<JobId>,
    /// The job whose solution is `job_solution`.
    pub start_record: Option<JobRecord>,
    pub job_solution: Option<KeyedSolution>,
}

/// Returns the `start_job` of `options`, if the job reads that again when it starts.
fn parse_start_source(options: &JobOptions) -> Result<Option<JobId>, ApiError> {
    let is_read_again = !options.replace && options.change_penalty.is_none();
    options.start_job.as_deref().filter(|_| is_read_again).map(parse_job_id).transpose()
}

impl Service {
    /// `retired` is the job that has the request id of `submission`, if there is one.
    pub(super) async fn resolve_relations(
        &self,
        submission: &mut Submission,
        retired: Option<&JobRecord>,
    ) -> Result<SubmitRelations, ApiError> {
        let get_relations = |options: &JobOptions| {
            (options.after.clone(), options.start_job.clone(), options.replace)
        };
        let (options, start_job) = (submission.options.clone(), submission.parse_start_job()?);
        if let Some(retired) = retired
            && get_relations(&JobMetadata::decode(retired)?.options) == get_relations(&options)
        {
            let mut relations = self.inherit_relations(retired).await?;
            if let Some(id) = start_job.filter(|_| submission.start.is_none()) {
                let needs_keys = submission.variable_keys.is_some();
                relations.job_solution = self.load_submitted_start(retired, needs_keys).await?;
                if relations.job_solution.is_none() && options.change_penalty.is_some() {
                    relations.job_solution =
                        Some(self.load_keyed_solution(id, needs_keys).await?.1);
                }
            }
            return Ok(relations);
        }
        let predecessor = options.after.as_deref().map(parse_job_id).transpose()?;
        if let Some(id) = predecessor {
            self.read_job(id, |_| ()).await?;
        }
        let (start_record, job_solution) = match start_job {
            Some(id) => self.load_start_from_job(id, submission).await?.unzip(),
            None => (None, None),
        };
        let objective = start_record.as_ref().and_then(JobRecord::get_best_objective);
        Ok(SubmitRelations {
            predecessor,
            start_source: parse_start_source(&options)?.map(|job| StartSource { job, objective }),
            replaced_job: start_job.filter(|_| options.replace),
            start_record,
            job_solution,
        })
    }

    /// Returns the predecessor and the start source that `retired` still waited for. If such a job has a successor,
    /// that one takes its role, also if the retirement had ended the wait.
    pub(super) async fn inherit_relations(
        &self,
        retired: &JobRecord,
    ) -> Result<SubmitRelations, ApiError> {
        let (options, pending) = (JobMetadata::decode(retired)?.options, &retired.relations);
        let after = options.after.as_deref().map(parse_job_id).transpose()?;
        let start_job = parse_start_source(&options)?;
        let find_successors = |ledger: &Ledger| {
            let source_id = pending.start_source.map(|source| source.job);
            [pending.predecessor.or(after), source_id.or(start_job)].map(|id| {
                // A job may name its own retired predecessor, whose successor it is.
                let successor_id = find_last_successor(ledger, id?).ok()?;
                (Some(successor_id) != id && successor_id != retired.id).then_some(successor_id)
            })
        };
        let [predecessor, source] =
            self.coordinator.read(find_successors).await.map_err(convert_error)?;
        let source = source.map(|job| StartSource { job, objective: None });
        Ok(SubmitRelations {
            predecessor: predecessor.or(pending.predecessor),
            start_source: source.or(pending.start_source),
            ..SubmitRelations::default()
        })
    }

    /// Returns the start that `record` got from its submit, which is also the reference of its change penalty.
    async fn load_submitted_start(
        &self,
        record: &JobRecord,
        needs_keys: bool,
    ) -> Result<Option<KeyedSolution>, ApiError> {
        let hash = JobMetadata::decode(record)?.get_start_blob(record);
        let Some(hash) =
            hash.filter(|&hash| self.contains_blob(hash) && self.contains_blob(record.spec.model))
        else {
            return Ok(None);
        };
        let (model, blob) = (self.load_model(record).await?, self.get_blob(hash).await?);
        let keys = if needs_keys { self.load_variable_keys(record).await? } else { Vec::new() };
        run_blocking(move || {
            let names = &model.linear.column_names;
            let values = decode_solution(&blob, names.len()).map_err(ApiError::failed)?;
            let entries = names.iter().cloned().zip(values).take(model.get_user_column_count());
            let values = entries.filter(|(_, value)| !value.is_nan()).collect();
            let solution = NamedSolution { values, ..NamedSolution::default() };
            Ok(Some(KeyedSolution::new(solution, names, &keys)))
        })
        .await
    }
}
