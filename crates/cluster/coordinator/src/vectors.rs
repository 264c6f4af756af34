//! Encodes the incumbent for the workers.

use shunter_ledger::Incumbent;
use shunter_model::{decode_solution, encode_solution, encode_solution_difference};
use shunter_scheduler::{EncodedVector, EncodingRequest};
use shunter_transport::run_blocking;

use crate::{Coordinator, CoordinatorError};

impl Coordinator {
    pub(crate) async fn encode_vector(
        &self,
        EncodingRequest { incumbent, previous }: EncodingRequest,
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
