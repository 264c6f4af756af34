//! The decoded models that requests share.

use std::sync::{Arc, Weak};

use shunter_client::ApiError;
use shunter_ledger::{BlobHash, JobRecord};
use shunter_model::{Array, StatedConstraint, decode_stated_constraints};
use shunter_reformulate::JobModel;
use shunter_transport::run_blocking;

use super::Service;

#[derive(Default)]
pub(super) struct ModelCache {
    models_in_use: Vec<(BlobHash, Weak<JobModel>)>,
    /// Waiting clients need its names at each improvement.
    last_model: Option<Arc<JobModel>>,
}

impl Service {
    pub async fn clear_caches(&self) {
        self.coordinator.clear_caches();
        self.cached_model.lock().await.last_model = None;
    }

    pub(super) async fn load_model(&self, record: &JobRecord) -> Result<Arc<JobModel>, ApiError> {
        self.load_model_blob(record.spec.model).await
    }

    pub(super) async fn load_stated_constraints(
        &self,
        record: &JobRecord,
    ) -> Result<Vec<StatedConstraint>, ApiError> {
        let blob = Array::from_owner(self.get_blob(record.spec.model).await?);
        run_blocking(move || decode_stated_constraints(blob)).await.map_err(ApiError::failed)
    }

    /// Decodes one model at a time, and none that a request still holds.
    pub(super) async fn load_model_blob(&self, hash: BlobHash) -> Result<Arc<JobModel>, ApiError> {
        let mut cache = self.cached_model.clone().lock_owned().await;
        cache.models_in_use.retain(|(_, model)| model.strong_count() > 0);
        let entry = cache.models_in_use.iter().find(|(other, _)| *other == hash);
        if let Some(model) = entry.and_then(|(_, model)| model.upgrade()) {
            return Ok(model);
        }
        // No reservation covers the previous model beside the new one.
        cache.last_model = None;
        let blob = Array::from_owner(self.get_blob(hash).await?);
        // The lock moves into the task, which outlives a request whose client leaves.
        run_blocking(move || {
            let model = Arc::new(JobModel::decode_blob(blob).map_err(ApiError::failed)?);
            cache.models_in_use.push((hash, Arc::downgrade(&model)));
            Ok(cache.last_model.insert(model).clone())
        })
        .await
    }
}
