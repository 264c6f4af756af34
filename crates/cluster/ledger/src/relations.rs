//! What a job takes from other jobs: the plan of its start source, and the pool of the job that it continues.

use serde::{Deserialize, Serialize};

use crate::{Action, BlobHash, Incumbent, Job, JobId, Ledger, Operation};

/// The best solution of a deleted start source, with the model that names its variables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetainedPlan {
    pub model: BlobHash,
    pub solution: Incumbent,
}

impl RetainedPlan {
    pub fn from_job(Job { record, .. }: &Job) -> Option<Self> {
        Some(Self { model: record.spec.model, solution: record.get_best_solution()?.clone() })
    }

    pub fn list_blobs(&self) -> Vec<BlobHash> {
        self.solution.list_blobs().into_iter().chain([self.model]).collect()
    }
}

impl Action {
    /// Returns whether this action has a variant or a field that [`crate::Rules::Version5`] added for the relations
    /// and the options of a job.
    pub(crate) fn uses_new_relations(&self) -> bool {
        match self {
            Self::ReleaseJobWithMetadata(..) => true,
            Self::Request(request) => match &request.operation {
                Operation::Submit(job) => {
                    job.resumed_job.or(job.pool_source).is_some() || !job.pool.is_empty()
                }
                Operation::Change { change, .. } => change.pool.is_some(),
                _ => false,
            },
            _ => false,
        }
    }
}

impl Ledger {
    /// Copies the plan of job `id` to each job that has yet to read it.
    pub(crate) fn retain_plan(&mut self, id: JobId) {
        let Some(plan) = RetainedPlan::from_job(&self.jobs[&id]) else { return };
        for relations in self.jobs.values_mut().map(|job| &mut job.record.relations) {
            if relations.start_source.is_some_and(|source| source.job == id) {
                relations.retained_plan = Some(plan.clone());
            }
        }
    }

    /// Gives `job` the pool of job `source_id`, if both have one model.
    pub(crate) fn copy_pool(&self, source_id: JobId, job: &mut Job) {
        let source = self.jobs.get(&source_id);
        let source = source.filter(|source| source.record.spec.model == job.record.spec.model);
        for solution in source.into_iter().flat_map(|source| &source.pool) {
            job.add_pooled_solution(solution.clone());
        }
    }
}
