//! The limits under which a search that repeats an earlier one keeps that one's plan.

use shunter_client::{ApiError, ErrorCode};
use shunter_ledger::{CheckedStart, JobRecord, LevelSwitch, NewJob, Rules};

use crate::service::Service;

impl Service {
    /// Sets the `switches` of `job`, which repeats `earlier` and has all its starts.
    pub(in crate::service) async fn restore_levels(
        &self,
        earlier: &JobRecord,
        job: &mut NewJob,
    ) -> Result<(), ApiError> {
        let predict_record = |switches| NewJob { switches, ..job.clone() }.predict_record();
        job.switches = self.prepare_level_switches(earlier, &job.starts, predict_record).await?;
        Ok(())
    }

    /// Returns the switches that begin each later level which has an incumbent in `earlier`. `starts` include those
    /// incumbents, and `predict_record` returns the new search after them and some switches.
    pub(in crate::service) async fn prepare_level_switches(
        &self,
        earlier: &JobRecord,
        starts: &[CheckedStart],
        predict_record: impl Fn(Vec<LevelSwitch>) -> JobRecord,
    ) -> Result<Vec<LevelSwitch>, ApiError> {
        let plans = starts.iter().filter(|checked| checked.solution.is_some());
        let (blobs, mut switches) =
            (Vec::from_iter(plans.map(|checked| checked.start.blob)), Vec::new());
        let level_count =
            earlier.list_levels().iter().filter(|level| level.incumbent.is_some()).count();
        for index in (1..level_count).filter(|_| self.get_rules() >= Rules::Version5) {
            let record = predict_record(switches.clone());
            if index >= record.list_levels().len() {
                break;
            }
            // A level has at most one feasibility guide, also across a successor.
            let switch = if earlier.list_levels()[index - 1].has_had_feasibility_guide {
                let setup = self.prepare_search(&record, index, false, &blobs).await;
                setup.map(|setup| LevelSwitch { index, setup })
            } else {
                self.prepare_switch(&record, index, false, &blobs).await
            };
            match switch {
                Ok(switch) if switch.setup.is_some() && switch.index == index => {
                    switches.push(switch)
                }
                // Without enough memory, the running job makes the switch later.
                Err(error) if error.code != ErrorCode::TooLarge => return Err(error),
                _ => break,
            }
        }
        Ok(switches)
    }
}
