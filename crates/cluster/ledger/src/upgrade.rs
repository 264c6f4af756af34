//! Takes a job from earlier [`Rules`] to those of the ledger. The leader decides whether a wrong answer
//! of the earlier version can have touched it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BlobHash, CheckedStart, Conversion, Incumbent, Job, JobId, JobRecord, Ledger, LedgerError,
    LevelSwitch, Levels, Reply, Retirement, Rules, search::SearchCause,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum JobUpgrade {
    /// The job keeps its result and its tree.
    Keep,
    /// The job keeps its state and its rules, but claims nothing and never runs again.
    Retire { is_model_reusable: bool },
    /// An active job searches its model again, from its first level on.
    Restart(Box<SearchRestart>),
    /// A restart would lose the plan of an active job. It is retired instead, with a reusable model.
    Stop,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchRestart {
    /// The upgrade is ignored unless this is still [`JobRecord::get_candidate_key`].
    pub candidate_key: BlobHash,
    /// The incumbent of each level, checked against the submitted model.
    pub starts: Vec<CheckedStart>,
    /// Begin the later levels that had an incumbent. They follow `starts`.
    pub switches: Vec<LevelSwitch>,
    /// Replaces the pool, whose objectives may be wrong.
    pub pool: Vec<Incumbent>,
    /// Replaces [`crate::JobSpec::metadata`].
    pub metadata: Bytes,
}

impl JobUpgrade {
    pub(crate) fn list_blobs(&self) -> Vec<BlobHash> {
        match self {
            Self::Restart(restart) => {
                let level_blobs = restart.switches.iter().flat_map(LevelSwitch::list_blobs);
                restart
                    .starts
                    .iter()
                    .flat_map(CheckedStart::list_blobs)
                    .chain(level_blobs)
                    .chain(restart.pool.iter().flat_map(Incumbent::list_blobs))
                    .collect()
            }
            _ => Vec::new(),
        }
    }
}

impl JobRecord {
    /// Returns the record that `restart` would give this job.
    pub fn predict_restart(&self, restart: SearchRestart) -> Self {
        let mut job = Job::new(self.clone());
        job.restart_search(restart, Rules::LATEST, 0);
        job.record
    }

    /// Returns the latest rules under which the job was submitted or checked.
    pub fn get_checked_rules(&self) -> Rules {
        self.get_retirement().map_or(self.rules, |retirement| retirement.rules.max(self.rules))
    }

    /// Returns whether the job waits for a [`JobUpgrade`] to `rules`. That of a retired job concerns only its model.
    pub fn needs_upgrade(&self, rules: Rules) -> bool {
        let has_unchecked_model =
            |retirement: &Retirement| retirement.is_model_reusable && retirement.rules < rules;
        self.rules < rules
            && (self.conversion.is_none() || self.get_retirement().is_some_and(has_unchecked_model))
    }
}

impl Ledger {
    /// Returns whether the leader has yet to check the job of `record`, which an earlier version began.
    pub fn needs_check(&self, record: &JobRecord) -> bool {
        record.is_unchecked() || record.needs_upgrade(self.get_rules())
    }

    pub(crate) fn upgrade_job(
        &mut self,
        id: JobId,
        upgrade: JobUpgrade,
        unix_ms: u64,
    ) -> Result<Reply, LedgerError> {
        let rules = self.get_rules();
        let job = self.get_job_mut(id, |_| true)?;
        let is_active = job.record.status.is_active();
        match upgrade {
            _ if !job.record.needs_upgrade(rules) => return Ok(Reply::Ignored),
            JobUpgrade::Keep if job.record.conversion.is_some() => {}
            JobUpgrade::Keep => job.record.rules = rules,
            JobUpgrade::Retire { is_model_reusable } if !(is_model_reusable && is_active) => {
                job.retire_job(is_model_reusable, unix_ms);
            }
            JobUpgrade::Stop => job.retire_job(true, unix_ms),
            JobUpgrade::Restart(restart)
                if is_active && restart.candidate_key == job.record.get_candidate_key() =>
            {
                job.restart_search(*restart, rules, unix_ms);
            }
            // The job has changed since the leader read it.
            _ => return Ok(Reply::Ignored),
        }
        if let Some(Conversion::Retired(retirement)) = &mut job.record.conversion {
            retirement.rules = rules;
        }
        Ok(Reply::Done)
    }
}

impl Job {
    fn retire_job(&mut self, is_model_reusable: bool, unix_ms: u64) {
        self.record.withdraw_result(is_model_reusable);
        self.record.finished_unix_ms.get_or_insert(unix_ms);
    }

    /// Discards the presolve results, trees, bounds and counts of all levels. No command of an earlier run applies.
    fn restart_search(&mut self, restart: SearchRestart, rules: Rules, unix_ms: u64) {
        let levels = self.record.list_levels();
        self.exchange_level(self.create_empty_level());
        self.suspended_levels.clear();
        restart.pool.into_iter().for_each(|solution| self.add_pooled_solution(solution));
        let record = &mut self.record;
        (record.rules, record.last_gain, record.spec.metadata) = (rules, None, restart.metadata);
        record.epoch += 1;
        let trivial_bounds = levels.iter().map(|level| level.trivial_bound).collect();
        record.levels = Levels::new(record.spec.model, trivial_bounds);
        record.levels.begin_at(record.epoch, record.running_seconds);
        self.replace_search(SearchCause::Level);
        self.restore_plans(restart.starts, restart.switches, unix_ms);
    }
}
