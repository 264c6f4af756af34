//! One search of a job: its tree, and all else that refers to the columns of one presolved model.
//!
//! A job has one search at a time. [`Job::replace_search`] is the only operation that begins another.

use std::collections::{BTreeMap, BTreeSet};

use shunter_defects::{Defect, is_enabled};
use shunter_tree::{Cutoff, CutoffRule, LeafId, Refinement, Subtree, SubtreeNode};

use crate::{
    AuditLog, Job, OpenTree, RefinementBatch, RefinementOutcome, Reply, RootState, Rules, WorkerId,
};

/// Enough leaves to overlap their cache misses, and few enough for their pages to stay in the TLB.
const PREFETCH_COUNT: usize = 64;

/// The presolved model, the incumbent and the bound are in the job's record, which clients read.
#[derive(Clone)]
pub struct Search {
    /// `None` before presolve, and once nothing is left to resume.
    pub tree: Option<OpenTree>,
    /// A subset of the open leaves.
    pub quarantined_leaves: BTreeSet<LeafId>,
    /// For an audited job, each refinement of the tree in order, the ledger's own prunes included.
    pub audit_log: AuditLog,
    /// A leaf may have been closed by a proof on the problem before presolve. A new tree inherits the bound.
    pub has_unreduced_proof: bool,
    pub root: RootState,
    /// The lowest cutoff that an applied refinement or a presolved model has assumed.
    pub(crate) lowest_cutoff: f64,
    pub(crate) next_sequences: BTreeMap<WorkerId, u64>,
    /// The epoch in which the objective level began, or 0 for the first. It is part of every leaf id.
    pub(crate) level_epoch: u64,
    /// The root of a tree that began in another job, whose identity its leaf ids have.
    pub(crate) imported_root_id: Option<LeafId>,
}

/// Why a job begins another search. That decides what the new search inherits.
#[derive(Clone, Copy)]
pub(crate) enum SearchCause {
    /// Another objective shares nothing with the previous search.
    Level,
    /// The model is the same, so the root state stays, with the cutoff that it assumes.
    Restart,
    /// A smaller gap needs leaves that were pruned, so all that has assumed a cutoff is discarded.
    SmallerGap,
    /// The root state and the certificate refer to the earlier columns. The new model assumes `cutoff`.
    Model { cutoff: f64 },
}

impl Default for Search {
    fn default() -> Self {
        Self {
            tree: None,
            quarantined_leaves: BTreeSet::new(),
            audit_log: AuditLog::default(),
            has_unreduced_proof: false,
            root: RootState::default(),
            lowest_cutoff: f64::INFINITY,
            next_sequences: BTreeMap::new(),
            level_epoch: 0,
            imported_root_id: None,
        }
    }
}

impl Search {
    /// Returns the next search without its tree. Its epochs differ, and so do all its leaf ids.
    fn into_successor(self, cause: SearchCause, job_epoch: u64) -> Self {
        let Self { has_unreduced_proof, level_epoch, root, lowest_cutoff, next_sequences, .. } =
            self;
        let mut successor = Self { has_unreduced_proof, level_epoch, ..Self::default() };
        let tree_epoch = root.tree_epoch + 1;
        match cause {
            SearchCause::Level => return Self { level_epoch: job_epoch, ..Self::default() },
            SearchCause::Restart => {
                successor = Self { root, lowest_cutoff, next_sequences, ..successor };
            }
            SearchCause::SmallerGap => successor.root.confirmed_bound = root.confirmed_bound,
            SearchCause::Model { cutoff } => successor.lowest_cutoff = lowest_cutoff.min(cutoff),
        }
        successor.root.tree_epoch = tree_epoch;
        successor
    }

    /// Returns the sequence number of the next batch that applies for `worker`.
    pub fn get_next_sequence(&self, worker: WorkerId) -> u64 {
        self.next_sequences.get(&worker).copied().unwrap_or(0)
    }

    pub(crate) fn quarantine_leaves(&mut self, ids: Vec<LeafId>) {
        if let Some(tree) = &self.tree {
            self.quarantined_leaves.extend(ids.into_iter().filter(|&id| tree.is_open(id)));
        }
    }

    /// Frees the state of a search without an open leaf.
    pub(crate) fn release_if_finished(&mut self, is_audited: bool) {
        self.tree.take_if(|tree| tree.leaf_count() == 0);
        if self.tree.is_none() {
            self.root.release_parts(is_audited);
            self.next_sequences.clear();
            self.quarantined_leaves.clear();
        }
    }
}

impl Job {
    /// Begins another search of the model in the record. Its tree is one open leaf with the record's bound.
    pub(crate) fn replace_search(&mut self, cause: SearchCause) {
        self.search = std::mem::take(&mut self.search).into_successor(cause, self.record.epoch);
        self.search.tree = self.get_root_id().map(OpenTree::new);
        self.raise_leaf_bounds(self.record.bound);
    }

    /// A counting job would count its closed leaves again, so it never restarts.
    pub(crate) fn restart_tree(&mut self, tree_epoch: u64) -> Reply {
        let is_current = self.search.tree.is_some() && tree_epoch == self.search.root.tree_epoch;
        if !is_current || self.record.spec.options.is_counting {
            return Reply::Ignored;
        }
        self.replace_search(SearchCause::Restart);
        Reply::Done
    }

    /// Returns whether the search has assumed a lower cutoff than `rule` justifies.
    pub(crate) fn has_pruned_beyond(&self, rule: CutoffRule) -> bool {
        let pruned_bound = rule.round_bound(self.search.lowest_cutoff);
        !rule.get_cutoff(self.record.get_objective()).prunes(pruned_bound)
    }

    /// Returns the id of the root, once presolve is committed.
    pub fn get_root_id(&self) -> Option<LeafId> {
        let record = &self.record;
        let identity = (record.id, &record.spec.request_id, record.presolved_blob?);
        let mut bytes = postcard::to_stdvec(&identity).expect("plain data");
        if self.search.root.tree_epoch > 0 || self.search.level_epoch > 0 {
            bytes.extend(self.search.root.tree_epoch.to_le_bytes());
        }
        if self.search.level_epoch > 0 {
            bytes.extend(self.search.level_epoch.to_le_bytes());
        }
        Some(self.search.imported_root_id.unwrap_or_else(|| LeafId::derive_root(&bytes)))
    }

    pub(crate) fn apply_batches(
        &mut self,
        batches: Vec<RefinementBatch>,
    ) -> Vec<RefinementOutcome> {
        let refinements = batches.iter().flat_map(|batch| &batch.refinements);
        let ids = Vec::from_iter(refinements.map(|refinement| refinement.leaf_id));
        let (cutoff, mut index) = (self.get_cutoff().value, 0);
        let mut outcomes = Vec::with_capacity(batches.len());
        for batch in batches {
            let refinement_count = batch.refinements.len();
            outcomes.push(self.apply_batch(batch, cutoff, (&ids, index)));
            index += refinement_count;
        }
        outcomes
    }

    /// `command_ids` are the leaves of all refinements of the command, and those of `batch` start
    /// at `first_index`.
    fn apply_batch(
        &mut self,
        batch: RefinementBatch,
        justified_cutoff: f64,
        (command_ids, first_index): (&[LeafId], usize),
    ) -> RefinementOutcome {
        let expected_sequence = self.search.get_next_sequence(batch.worker);
        if batch.sequence > expected_sequence {
            return RefinementOutcome::NotYetApplicable { expected_sequence };
        }
        if batch.sequence < expected_sequence {
            if is_enabled(Defect::ApplyRefinementTwice) {
                batch
                    .refinements
                    .into_iter()
                    .for_each(|duplicate| self.record_refinement(duplicate));
            }
            return RefinementOutcome::AlreadyApplied;
        }
        self.search.next_sequences.insert(batch.worker, expected_sequence + 1);
        let (mut superseded, mut rejected, mut applied_count) = (Vec::new(), Vec::new(), 0);
        for (index, refinement) in (first_index..).zip(batch.refinements) {
            if let Some(tree) = self.search.tree.as_ref().filter(|_| index % PREFETCH_COUNT == 0) {
                tree.prefetch_leaves(command_ids[index..].iter().copied().take(PREFETCH_COUNT));
            }
            let leaf_id = refinement.leaf_id;
            let is_justified = refinement.cutoff >= justified_cutoff
                || is_enabled(Defect::AcceptUncommittedCutoff);
            if is_justified && self.apply_refinement(refinement) {
                applied_count += 1;
            } else if self.search.tree.as_ref().is_some_and(|tree| tree.is_open(leaf_id)) {
                rejected.push(leaf_id);
            } else {
                superseded.push(leaf_id);
            }
        }
        // Work whose every refinement was refused is another worker's work done twice.
        let mut statistics = batch.statistics;
        if applied_count == 0 && superseded.len() + rejected.len() > 0 {
            statistics.node_count = 0;
            statistics.thread_seconds.discarded +=
                std::mem::take(&mut statistics.thread_seconds.search);
        }
        // The rules of version 4 lack this field.
        self.search.has_unreduced_proof |= std::mem::take(&mut statistics.has_unreduced_proof)
            && self.record.get_rules() >= Rules::Version5;
        self.record.statistics += statistics;
        RefinementOutcome::Applied { superseded, rejected }
    }

    /// The audit log shows it as one refinement for each leaf that it raises.
    pub(crate) fn raise_leaf_bounds(&mut self, bound: f64) {
        let is_counting = self.record.spec.options.is_counting;
        let tree = self
            .search
            .tree
            .as_ref()
            .filter(|tree| !is_counting && tree.get_lowest_bound() < bound);
        let leaves = tree.into_iter().flat_map(OpenTree::iter_leaves);
        let mut ids = Vec::from_iter(leaves.filter(|leaf| leaf.1 < bound).map(|(id, _)| id));
        ids.sort_unstable();
        for leaf_id in ids {
            let subtree =
                if bound == f64::INFINITY { Subtree::closed(0) } else { Subtree::open(bound) };
            self.apply_refinement(Refinement { leaf_id, subtree, cutoff: f64::INFINITY });
        }
    }

    pub(crate) fn prune_leaves(&mut self, cutoff: Cutoff) {
        let Some(tree) = &self.search.tree else { return };
        let mut ids = tree.list_pruned_leaves(cutoff);
        if self.record.spec.options.is_audited {
            // Every replica has to record the same order.
            ids.sort_unstable();
        }
        for leaf_id in ids {
            let subtree = Subtree::closed(0);
            self.apply_refinement(Refinement { leaf_id, subtree, cutoff: cutoff.value });
        }
    }

    /// Returns false if the leaf is not open.
    fn apply_refinement(&mut self, refinement: Refinement) -> bool {
        let Some(tree) = &mut self.search.tree else { return false };
        if !tree.refine_leaf(refinement.leaf_id, &refinement.subtree) {
            return false;
        }
        if self.search.quarantined_leaves.contains(&refinement.leaf_id)
            && !tree.is_open(refinement.leaf_id)
        {
            self.search.quarantined_leaves.remove(&refinement.leaf_id);
        }
        self.record_refinement(refinement);
        true
    }

    fn record_refinement(&mut self, refinement: Refinement) {
        self.search.lowest_cutoff = self.search.lowest_cutoff.min(refinement.cutoff);
        for node in refinement.subtree.nodes() {
            if let SubtreeNode::Closed { solution_count } = *node {
                self.record.solution_count =
                    self.record.solution_count.saturating_add(solution_count);
            }
        }
        if self.record.spec.options.is_audited {
            self.search.audit_log.push_refinement(refinement);
        }
    }
}
