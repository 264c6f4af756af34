//! The list of all jobs as a stream, since their statuses can need more memory than their records.

use futures::{Stream, StreamExt, stream};
use shunter_client::ApiError;
use shunter_ledger::{JobRecord, Ledger};

use super::{Service, error::convert_error, upgrade_verdicts::compute_restart_deadline};

/// A chunk of the reply ends with the status that reaches this size.
const CHUNK_BYTES: usize = 64 << 10;

impl Service {
    /// Returns the JSON of [`Self::list_jobs`].
    pub(crate) async fn stream_job_list(
        &self,
    ) -> Result<impl Stream<Item = Result<Vec<u8>, ApiError>> + use<>, ApiError> {
        self.reserve_job_list().await?;
        let clone_records =
            |ledger: &Ledger| Vec::from_iter(ledger.iter_jobs().map(|job| job.record.clone()));
        let mut records = self.coordinator.read(clone_records).await.map_err(convert_error)?;
        self.check_records(&mut records).await?;
        let (service, summary) = (self.clone(), self.coordinator.get_summary());
        let mut records = records.into_iter().enumerate();
        let mut encode_chunk = move || {
            let mut chunk = Vec::new();
            while chunk.len() < CHUNK_BYTES
                && let Some((index, record)) = records.next()
            {
                chunk.extend((index > 0).then_some(b','));
                let job = service.complete_status(&record, &summary)?;
                serde_json::to_writer(&mut chunk, &job).map_err(ApiError::failed)?;
            }
            Ok(Some(chunk).filter(|chunk| !chunk.is_empty()))
        };
        let chunks = stream::iter(std::iter::from_fn(move || encode_chunk().transpose()));
        let create_chunk = |text: &str| stream::iter([Ok(text.as_bytes().to_vec())]);
        Ok(create_chunk(r#"{"jobs":["#).chain(chunks).chain(create_chunk("]}")))
    }

    /// Replaces each record of an earlier version with its checked one.
    pub(super) async fn check_records(&self, records: &mut [JobRecord]) -> Result<(), ApiError> {
        let deadline = compute_restart_deadline();
        for record in records {
            if self.needs_check(record) {
                *record = self.check_shown_record(record.clone(), deadline).await?;
            }
        }
        Ok(())
    }
}
