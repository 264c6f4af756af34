//! Jobs from storage formats 2 to 4. An earlier version searched them, so their results may be wrong.
//!
//! Such a job does not run before the leader has checked it. It then is an ordinary job, or it is retired:
//! it keeps its solution and its tree, claims nothing, and never runs again.

use serde::{Deserialize, Serialize};

use crate::{JobRecord, JobStatus, Rules};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Conversion {
    Unchecked { is_begun_in_format_4: bool },
    Retired(Retirement),
}

/// With the values that the record had before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    pub status: JobStatus,
    pub bound: f64,
    pub solution_count: u128,
    pub message: Option<String>,
    /// Whether a successor can take the stored model. Otherwise it needs the model file.
    pub is_model_reusable: bool,
    /// Those of the last [`crate::JobUpgrade`] that has decided `is_model_reusable`.
    #[serde(default, skip_serializing_if = "Rules::is_default")]
    pub rules: Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum ConversionVerdict {
    Continue,
    Retire { is_model_reusable: bool },
}

impl JobRecord {
    pub fn is_unchecked(&self) -> bool {
        matches!(self.conversion, Some(Conversion::Unchecked { .. }))
    }

    pub fn get_retirement(&self) -> Option<&Retirement> {
        match &self.conversion {
            Some(Conversion::Retired(retirement)) => Some(retirement),
            _ => None,
        }
    }

    /// Only the first verdict counts.
    pub fn apply_verdict(&mut self, verdict: ConversionVerdict) {
        match verdict {
            _ if !self.is_unchecked() => {}
            ConversionVerdict::Continue => self.conversion = None,
            ConversionVerdict::Retire { is_model_reusable } => {
                self.withdraw_result(is_model_reusable)
            }
        }
    }

    /// Retires a job whose results an earlier version may have got wrong. A retired one can only lose its model.
    pub fn withdraw_result(&mut self, is_model_reusable: bool) {
        if let Some(Conversion::Retired(retirement)) = &mut self.conversion {
            return retirement.is_model_reusable &= is_model_reusable;
        }
        let status = match self.status {
            JobStatus::Queued | JobStatus::Running => JobStatus::Cancelled,
            JobStatus::TimeLimit | JobStatus::Cancelled | JobStatus::Failed => self.status,
            _ => JobStatus::Unverified,
        };
        self.retire_record(status, is_model_reusable);
    }

    /// A job with a refuted leaf is retired too.
    pub(crate) fn retire_record(&mut self, status: JobStatus, is_model_reusable: bool) {
        self.conversion = Some(Conversion::Retired(Retirement {
            status: std::mem::replace(&mut self.status, status),
            bound: std::mem::replace(&mut self.bound, f64::NEG_INFINITY),
            solution_count: std::mem::take(&mut self.solution_count),
            message: self.message.take(),
            is_model_reusable,
            rules: Rules::default(),
        }));
    }

    /// Undoes a retirement in a copy of the record, so that an audit can check the earlier result.
    pub fn restore_earlier_result(&mut self) {
        if let Some(Conversion::Retired(earlier)) = self.conversion.take() {
            (self.status, self.bound) = (earlier.status, earlier.bound);
            (self.solution_count, self.message) = (earlier.solution_count, earlier.message);
        }
    }
}
