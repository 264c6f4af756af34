//! Checks every committed command against the ground truth, with a tree of its own.
//!
//! A copy of the product's ledger says which refinements it applied. The checker verifies that it
//! was right to, that each claim is true, and that both trees have the same open leaves afterwards.

use std::collections::{BTreeMap, BTreeSet};

use shunter_ledger::{
    Action, BlobHash, Command, Job, JobId, JobOptions, JobRecord, JobStatus, Ledger, ModelOrigin,
    RefinementBatch, RefinementOutcome, Reply, RootState, Search, WorkerId,
};
use shunter_tree::{Decision, LeafId, Refinement, SubtreeNode};

use crate::instance::Instance;
use crate::restart_checker::RestartChecker;

type Verdict = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($message)+));
        }
    };
}

/// The state of the product's ledger, and of the check of each job by its request id.
#[derive(Default)]
pub struct LedgerChecker {
    pub ledger: Ledger,
    jobs: BTreeMap<String, JobChecker>,
    leader_term: u64,
}

struct JobChecker {
    instance: Instance,
    options: JobOptions,
    id: Option<JobId>,
    /// `None` before presolve.
    open_leaves: Option<BTreeMap<LeafId, Vec<Decision>>>,
    root: RootState,
    restarts: RestartChecker,
    root_ids: BTreeSet<LeafId>,
    presolved_blob: Option<BlobHash>,
    /// The first run on `presolved_blob`.
    model_epoch: u64,
    applied_batches: BTreeSet<(WorkerId, u64)>,
    objective: f64,
    bound: f64,
    solution_count: u128,
    reported_node_count: u64,
}

impl LedgerChecker {
    pub fn expect_job(&mut self, request_id: String, instance: Instance, options: JobOptions) {
        let checker = JobChecker {
            instance,
            options,
            id: None,
            open_leaves: None,
            root: RootState::default(),
            restarts: RestartChecker::default(),
            root_ids: BTreeSet::new(),
            presolved_blob: None,
            model_epoch: 0,
            applied_batches: BTreeSet::new(),
            objective: f64::INFINITY,
            bound: f64::NEG_INFINITY,
            solution_count: 0,
            reported_node_count: 0,
        };
        self.jobs.insert(request_id, checker);
    }

    /// Returns the running seconds of each submitted job.
    pub fn list_running_times(&self) -> BTreeMap<JobId, f64> {
        self.ledger.iter_jobs().map(|job| (job.record.id, job.record.running_seconds)).collect()
    }

    /// `start_times` is [`Self::list_running_times`] at the start of the requesting process.
    pub fn record_restart_request(&mut self, tree_seed: u64, start_times: &BTreeMap<JobId, f64>) {
        for job in self.jobs.values_mut().filter(|job| job.instance.get_seed() == tree_seed) {
            job.restarts
                .record_request(job.id.and_then(|id| start_times.get(&id).copied()).unwrap_or(0.0));
        }
    }

    pub fn record_leader(&mut self, term: u64) {
        for job in self.ledger.iter_jobs().filter(|_| term > self.leader_term) {
            if let Some(checker) = self.jobs.get_mut(&job.record.spec.request_id) {
                checker.restarts.record_interruption(job);
            }
        }
        self.leader_term = self.leader_term.max(term);
    }

    pub fn check_command(&mut self, command: Command) -> Verdict {
        let reply = self.ledger.apply(command.clone());
        for job in self.ledger.iter_jobs() {
            let request_id = &job.record.spec.request_id;
            let checker = self.jobs.get_mut(request_id).ok_or("a job was never submitted")?;
            let mut check_job = || {
                if let (Action::Refine(id, batches), Ok(Reply::Refined(outcomes))) =
                    (&command.action, &reply)
                    && *id == job.record.id
                {
                    let mut results = batches.iter().zip(outcomes);
                    results.try_for_each(|(batch, outcome)| checker.check_batch(batch, outcome))?;
                }
                checker.check_model(&command, job)?;
                checker.check_record(&job.record)?;
                if checker.restarts.check_restart(&command.action, job)? {
                    checker.open_leaves = None;
                }
                checker.check_root(job)?;
                checker.check_tree(job)?;
                checker.check_status(&job.record)
            };
            check_job().map_err(|cause| format!("job {}: {cause}", job.record.id))?;
        }
        Ok(())
    }
}

impl JobChecker {
    /// Returns the lowest cutoff that the committed incumbent justifies.
    fn get_justified_cutoff(&self) -> f64 {
        if self.options.is_counting || self.objective.is_infinite() {
            return f64::INFINITY;
        }
        self.objective - self.options.gap * self.objective.abs() - 2e-6
    }

    fn check_batch(&mut self, batch: &RefinementBatch, outcome: &RefinementOutcome) -> Verdict {
        let RefinementOutcome::Applied { superseded, rejected } = outcome else { return Ok(()) };
        require!(
            self.applied_batches.insert((batch.worker, batch.sequence)),
            "P4: a batch is applied twice"
        );
        self.reported_node_count += batch.statistics.node_count;
        let is_applied = |refinement: &&Refinement| {
            !superseded.contains(&refinement.leaf_id) && !rejected.contains(&refinement.leaf_id)
        };
        batch
            .refinements
            .iter()
            .filter(is_applied)
            .try_for_each(|refinement| self.check_refinement(refinement))
    }

    fn check_refinement(
        &mut self,
        Refinement { leaf_id, subtree, cutoff }: &Refinement,
    ) -> Verdict {
        let justified_cutoff = self.get_justified_cutoff();
        require!(
            *cutoff >= justified_cutoff,
            "P1: no committed solution justifies cutoff {cutoff}"
        );
        let leaves = self.open_leaves.get_or_insert_default();
        let path = leaves.remove(leaf_id).ok_or("P4: a leaf that is not open is refined")?;
        let mut pending = vec![(*leaf_id, path)];
        for node in subtree.nodes() {
            let (id, path) = pending.pop().ok_or("P1: a subtree has too many nodes")?;
            let claimed_bound = match *node {
                SubtreeNode::Branch(branch) => {
                    for side in shunter_tree::Side::BOTH.into_iter().rev() {
                        let decision = Decision { branch, side };
                        pending
                            .push((id.derive_child(decision), [&path[..], &[decision]].concat()));
                    }
                    continue;
                }
                SubtreeNode::Closed { solution_count } if self.options.is_counting => {
                    let expected = self.instance.count_points(&path);
                    require!(
                        solution_count == expected,
                        "P1: a leaf of {expected} points is closed with {solution_count}"
                    );
                    self.solution_count += solution_count;
                    continue;
                }
                SubtreeNode::Closed { .. } => *cutoff,
                SubtreeNode::Open { bound } => {
                    leaves.insert(id, path.clone());
                    bound.min(*cutoff)
                }
            };
            let best = self.instance.find_best_objective(&path);
            require!(
                best >= claimed_bound,
                "P1: a leaf with bound {claimed_bound} holds objective {best}"
            );
        }
        require!(pending.is_empty(), "P1: a subtree lacks leaves");
        Ok(())
    }

    fn check_record(&mut self, record: &JobRecord) -> Verdict {
        require!(*self.id.get_or_insert(record.id) == record.id, "one request id created two jobs");
        let (objective, bound) = (record.get_objective().unwrap_or(f64::INFINITY), record.bound);
        let optimum = self.instance.get_optimum();
        require!(
            (optimum..=self.objective).contains(&objective),
            "P2: the objective went from {} to {objective}; the optimum is {optimum}",
            self.objective
        );
        require!(
            (self.bound..=optimum).contains(&bound),
            "P3: the bound went from {} to {bound}; the optimum is {optimum}",
            self.bound
        );
        (self.objective, self.bound) = (objective, bound);
        require!(
            record.solution_count == self.solution_count,
            "P4: solution_count is {}, expected {}",
            record.solution_count,
            self.solution_count
        );
        require!(
            record.statistics.node_count <= self.reported_node_count,
            "P4: nodes are counted twice"
        );
        Ok(())
    }

    /// Another model needs a justified cutoff, and takes nothing that refers to the earlier one.
    fn check_model(
        &mut self,
        command: &Command,
        job @ Job { record, search, .. }: &Job,
    ) -> Verdict {
        let previous_blob = std::mem::replace(&mut self.presolved_blob, record.presolved_blob);
        let is_new_root = job.get_root_id().is_some_and(|id| self.root_ids.insert(id));
        if previous_blob.is_none_or(|blob| record.presolved_blob == Some(blob)) {
            let has_new_root_state = search.tree.is_some()
                && (search.root.parts, search.root.confirmed_bound)
                    != (self.root.parts, self.root.confirmed_bound);
            require!(
                !has_new_root_state
                    || command.run_id.is_some_and(|id| id.epoch >= self.model_epoch),
                "P1: a root state or a certificate of a replaced model is taken"
            );
            return Ok(());
        }
        let Action::ReplaceModel(_, replacement) = command.action else {
            return Err("the presolved model changed without a command".to_owned());
        };
        require!(!self.options.is_counting, "P4: a counting job begins again on another model");
        require!(is_new_root, "P4: another model has the leaf ids of an earlier tree");
        if let ModelOrigin::Presolve { presolved_blob, cutoff } = replacement.origin {
            require!(previous_blob == Some(presolved_blob), "an outdated model is presolved again");
            require!(
                cutoff >= self.get_justified_cutoff(),
                "P1: no committed solution justifies the cutoff {cutoff} of a model"
            );
        }
        (self.root, self.model_epoch) = (RootState::default(), record.epoch);
        require!(
            (search.root.parts, search.root.confirmed_bound) == (self.root.parts, None),
            "P1: the root state outlives its model"
        );
        Ok(())
    }

    fn check_root(&mut self, Job { search: Search { root, tree, .. }, .. }: &Job) -> Verdict {
        let previous = std::mem::replace(&mut self.root, root.clone());
        for (kind, old) in previous.parts.into_iter().filter(|_| tree.is_some()) {
            let (new, Some(old)) = (root.parts[kind], old) else { continue };
            require!(
                new.is_some_and(
                    |new| new == old || (new.version > old.version && new.bound >= old.bound)
                ),
                "the root state of {kind:?} went from {old:?} to {new:?}"
            );
        }
        Ok(())
    }

    /// The ledger may close a leaf by itself, but only one that holds nothing below the cutoff.
    fn check_tree(&mut self, job: &Job) -> Verdict {
        let (Some(root_id), cutoff) = (job.get_root_id(), self.get_justified_cutoff()) else {
            return Ok(());
        };
        let leaves = self.open_leaves.get_or_insert_with(|| [(root_id, Vec::new())].into());
        let is_open = |id: &LeafId| job.search.tree.as_ref().is_some_and(|tree| tree.is_open(*id));
        for (_, path) in leaves.extract_if(.., |id, _| !is_open(id)) {
            let best = self.instance.find_best_objective(&path);
            require!(best >= cutoff, "P1: an open leaf that holds objective {best} is lost");
        }
        let leaf_count = job.search.tree.as_ref().map_or(0, |tree| tree.leaf_count());
        require!(
            leaf_count == leaves.len(),
            "P4: the ledger has {leaf_count} leaves, expected {}",
            leaves.len()
        );
        Ok(())
    }

    fn check_status(&self, record: &JobRecord) -> Verdict {
        let optimum = self.instance.get_optimum();
        let is_correct = match record.status {
            JobStatus::Queued | JobStatus::Running | JobStatus::Cancelled => true,
            JobStatus::Optimal => self.objective == optimum,
            JobStatus::GapLimit => self.get_justified_cutoff() <= optimum && self.options.gap > 0.0,
            JobStatus::Counted => self.solution_count == self.instance.count_points(&[]),
            _ => false,
        };
        require!(
            is_correct,
            "P1: status {:?} ({:?}) with objective {}; the optimum is {optimum}",
            record.status,
            record.message,
            self.objective
        );
        Ok(())
    }
}
