//! The scheduler's sharing tasks: merges the moves of all workers, and encodes the incumbent for them.

use bytes::Bytes;
use shunter_ledger::{Incumbent, JobId};
use shunter_lns::{MoveMerger, WorkingPoint, decode_moves};
use shunter_model::{
    Array, DecodeError, decode_solution, encode_solution, encode_solution_difference,
};
use shunter_presolve::{Postsolve, PresolveOutcome};
use shunter_scheduler::{EncodedVector, MergeOutcome, SharingResult, SharingTask};
use shunter_transport::run_blocking;

use crate::{Coordinator, CoordinatorError, SolutionOutcome};

/// Bounds the duration of a merge, which every move behind it would age by. The workers repeat the
/// remaining moves if those still apply.
const MAX_MERGED_ENTRY_COUNT: usize = 50_000;

/// The incumbent in the presolved columns, where the workers' moves apply.
pub(crate) struct Merger {
    job_id: JobId,
    postsolve: Postsolve,
    moves: MoveMerger,
    /// The objective of the incumbent that the point of `moves` equals.
    objective: Option<f64>,
}

impl Merger {
    /// Returns `None` if presolve proved the job infeasible.
    fn decode(job_id: JobId, blob: Bytes) -> Result<Option<Self>, DecodeError> {
        let PresolveOutcome::Reduced(presolved) = PresolveOutcome::decode(Array::from_owner(blob))?
        else {
            return Ok(None);
        };
        let point =
            WorkingPoint::new(&presolved.problem, vec![0.0; presolved.problem.column_count()]);
        Ok(Some(Self {
            job_id,
            postsolve: presolved.postsolve.clone(),
            moves: MoveMerger::new(point),
            objective: None,
        }))
    }

    /// Returns the merged point in the original columns, unless no move applied.
    fn apply_batches(&mut self, batches: &[Bytes]) -> (MergeOutcome, Option<Vec<f64>>) {
        let mut batches: Vec<_> = batches.iter().filter_map(|bytes| decode_moves(bytes)).collect();
        // The larger gain wins a conflict. The moves of one batch may depend on each other.
        batches.sort_by_cached_key(|moves| {
            let gain: f64 =
                moves.iter().map(|step| self.moves.get_point().estimate_gain(step)).sum();
            ordered_float::OrderedFloat(-gain)
        });
        let mut outcome = MergeOutcome::default();
        let previous_objective = self.moves.get_point().get_objective();
        let mut entry_count = 0;
        for step in batches.iter().flatten() {
            outcome.offered_count += 1;
            if entry_count < MAX_MERGED_ENTRY_COUNT {
                outcome.merged_count += u64::from(self.moves.merge_move(step).is_some());
            }
            entry_count += step.0.len();
        }
        let point = self.moves.get_point();
        let offered_gain: f64 =
            batches.iter().flatten().map(|step| point.estimate_gain(step)).sum();
        let gain = previous_objective - point.get_objective();
        tracing::debug!(?outcome, entry_count, offered_gain, gain, "merged moves");
        let restore = || self.postsolve.restore_solution(point.get_values());
        (outcome, (outcome.merged_count > 0).then(restore))
    }
}

impl Coordinator {
    pub(crate) async fn run_sharing_task(
        &self,
        job_id: JobId,
        task: SharingTask,
    ) -> Result<SharingResult, CoordinatorError> {
        Ok(match task {
            SharingTask::MergeMoves(batches) => {
                SharingResult::MergeMoves(self.merge_moves(job_id, batches).await?)
            }
            SharingTask::EncodeVector { incumbent, previous } => {
                SharingResult::EncodeVector(self.encode_vector(incumbent, previous).await?)
            }
        })
    }

    async fn merge_moves(
        &self,
        job_id: JobId,
        batches: Vec<Bytes>,
    ) -> Result<MergeOutcome, CoordinatorError> {
        let Some(mut merger) = self.take_merger(job_id).await? else {
            return Ok(MergeOutcome::default());
        };
        let (mut merger, (mut outcome, values)) = run_blocking(move || {
            let result = merger.apply_batches(&batches);
            (merger, result)
        })
        .await;
        if let Some(values) = values {
            merger.objective = match self.commit_solution(job_id, values).await? {
                SolutionOutcome::Improved { objective } => Some(objective),
                _ => None,
            };
            outcome.merged_count *= u64::from(merger.objective.is_some());
        }
        *self.shared.merger.lock() = Some(merger);
        Ok(outcome)
    }

    /// Returns a merger at the committed incumbent, if the job has one.
    async fn take_merger(&self, job_id: JobId) -> Result<Option<Merger>, CoordinatorError> {
        let Some((presolved_blob, incumbent)) = self.read_local(|ledger| {
            let record = &ledger.get_job(job_id).ok()?.record;
            record.presolved_blob.zip(record.incumbent.clone())
        }) else {
            return Ok(None);
        };
        let mut merger = self.shared.merger.lock().take().filter(|merger| merger.job_id == job_id);
        if merger.is_none() {
            let blob = self.get_blob(presolved_blob).await?;
            merger = run_blocking(move || Merger::decode(job_id, blob)).await?;
        }
        let Some(mut merger) = merger else { return Ok(None) };
        if merger.objective.replace(incumbent.objective) == Some(incumbent.objective) {
            return Ok(Some(merger));
        }
        let values = self.get_solution_values(&incumbent).await?;
        Ok(run_blocking(move || {
            merger.moves.set_values(&merger.postsolve.reduce_solution(&values));
            Some(merger)
        })
        .await)
    }

    async fn encode_vector(
        &self,
        incumbent: Incumbent,
        previous: Option<Bytes>,
    ) -> Result<EncodedVector, CoordinatorError> {
        let values = self.get_solution_values(&incumbent).await?;
        let Incumbent { objective, column_count, .. } = incumbent;
        run_blocking(move || {
            let base = previous.map(|bytes| decode_solution(&bytes, column_count)).transpose()?;
            let difference = base.map(|base| encode_solution_difference(&values, &base).into());
            let complete = encode_solution(&values).into();
            Ok(EncodedVector { objective, column_count, complete, difference })
        })
        .await
    }
}
