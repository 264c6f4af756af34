//! Checks that each restart of a tree is one that the documents allow. A restart, or another model,
//! is the only way in which open leaves may leave the ledger without a proof.

use shunter_ledger::{Action, Job, JobStatus, Search};

/// A tree of this age counts as new.
const RAMP_UP_SECONDS: f64 = 2.0;

/// All times are running seconds of one job.
#[derive(Default)]
pub struct RestartChecker {
    tree_epoch: u64,
    /// The latest time at which the root was an open leaf.
    tree_start_seconds: f64,
    /// The latest time at which the job did not run, or its leader changed.
    interruption_seconds: f64,
    /// For each request that no restart has used, the time at which its worker process started.
    requester_start_seconds: Vec<f64>,
}

impl RestartChecker {
    pub fn record_request(&mut self, process_start_seconds: f64) {
        self.requester_start_seconds.push(process_start_seconds);
        self.requester_start_seconds.sort_by(f64::total_cmp);
    }

    pub fn record_interruption(&mut self, job: &Job) {
        self.interruption_seconds = job.record.running_seconds;
    }

    /// Returns whether `action`, which led to the state `job`, restarted the tree.
    pub fn check_restart(&mut self, action: &Action, job: &Job) -> Result<bool, String> {
        let has_restarted = job.search.root.tree_epoch != self.tree_epoch;
        let is_replacement = matches!(action, Action::ReplaceModel(id, _) if *id == job.record.id);
        if has_restarted && !is_replacement {
            self.check_cause(action, job).map_err(|cause| format!("the tree restarted {cause}"))?;
        }
        self.tree_epoch = job.search.root.tree_epoch;
        if job.record.status != JobStatus::Running {
            self.record_interruption(job);
        }
        if job.search.tree.as_ref().is_some_and(|tree| tree.is_open(tree.root_id())) {
            self.tree_start_seconds = job.record.running_seconds;
        }
        Ok(has_restarted)
    }

    fn check_cause(
        &mut self,
        action: &Action,
        Job { record, search: Search { root, .. }, .. }: &Job,
    ) -> Result<(), String> {
        let (seconds, epoch) = (record.running_seconds, self.tree_epoch);
        let is_commanded = matches!(action, Action::RestartTree { job, tree_epoch }
            if (*job, *tree_epoch) == (record.id, epoch));
        if !is_commanded || root.tree_epoch != epoch + 1 {
            return Err(format!("without a command for epoch {epoch}"));
        }
        if record.spec.options.is_counting {
            return Err("in a counting job (P4)".to_owned());
        }
        if seconds + 1.0 < 2_f64.powi(epoch as i32) {
            return Err(format!("{} times within {seconds} s", epoch + 1));
        }
        let has_seen_half = |start_seconds: &f64| {
            let since_seconds = start_seconds.max(self.interruption_seconds);
            since_seconds - self.tree_start_seconds <= RAMP_UP_SECONDS.max(seconds - since_seconds)
        };
        let index = self.requester_start_seconds.iter().rposition(has_seen_half);
        let index = index.ok_or("without a request from a worker that saw half of its time")?;
        self.requester_start_seconds.remove(index);
        Ok(())
    }
}
