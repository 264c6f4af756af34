//! Replaces the presolved model that a job searches with an equivalent one.
//!
//! The job keeps its incumbent, its bound and its lowest cutoff, none of which refers to presolved columns.
//! It begins a new run, so every worker starts afresh, and no leaf id, root state or certificate of the
//! earlier model applies any more.

use serde::{Deserialize, Serialize};
use shunter_defects::{Defect, is_enabled};
use shunter_tree::ObjectiveLattice;

use crate::{BlobHash, Job, JobRecord, Reply, Rules, search::SearchCause};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelReplacement {
    pub blob: BlobHash,
    pub lattice: Option<ObjectiveLattice>,
    pub origin: ModelOrigin,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum ModelOrigin {
    /// An exact reformulation of `model`, which has to be [`JobRecord::get_search_model`]. The first one wins.
    Reformulation { model: BlobHash },
    /// A further presolve of `presolved_blob`, which has to be the searched model. It has the same optimum
    /// if that is strictly below `cutoff`.
    Presolve { presolved_blob: BlobHash, cutoff: f64 },
}

/// How the searched model of a job, or of its current level, has come about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplacedModel {
    /// The first run on this model.
    pub first_epoch: u64,
    pub is_reformulated: bool,
    /// The further presolves since the first one, or since the reformulation.
    pub presolve_count: u32,
    pub restriction: Option<ModelRestriction>,
}

/// The searched model lacks points at or above `cutoff`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelRestriction {
    pub cutoff: f64,
    /// The latest model that assumes no cutoff. A search for a smaller gap returns to it.
    pub unrestricted_blob: BlobHash,
    unrestricted_lattice: Option<ObjectiveLattice>,
}

impl JobRecord {
    pub fn is_reformulated(&self) -> bool {
        self.replaced_model.is_some_and(|model| model.is_reformulated)
    }

    /// A search that an earlier version began keeps its tree and its root state.
    pub fn allows_reformulation(&self) -> bool {
        self.allows_model_replacement()
            && (self.presolved_blob.is_none() || self.has_pending_reformulation)
    }

    /// Returns whether a [`ModelReplacement`] can apply now. A count would begin again, so a counting job
    /// takes one only in place of its presolve.
    fn allows_model_replacement(&self) -> bool {
        self.get_rules() >= Rules::Version6
            && !self.is_waiting_for_switch()
            && !(self.spec.options.is_counting && self.presolved_blob.is_some())
    }
}

impl Job {
    pub(crate) fn replace_model(&mut self, replacement: ModelReplacement) -> Reply {
        let ModelReplacement { blob, lattice, origin } = replacement;
        let Some(model) = self.describe_replacement(origin) else { return Reply::Ignored };
        let record = &mut self.record;
        record.epoch += 1;
        record.has_pending_reformulation &= !model.is_reformulated;
        (record.presolved_blob, record.lattice) = (Some(blob), lattice);
        record.replaced_model = Some(ReplacedModel { first_epoch: record.epoch, ..model });
        let cutoff = model.restriction.map_or(f64::INFINITY, |restriction| restriction.cutoff);
        self.replace_search(SearchCause::Model { cutoff });
        // A cutoff from before may be a tolerance below the incumbent, which is no proof on a lattice.
        if self.has_pruned_beyond(self.record.get_cutoff_rule()) {
            self.record.lattice = None;
        }
        Reply::Done
    }

    /// Returns `None` if a model of this `origin` is outdated, or its cutoff is not justified.
    fn describe_replacement(&self, origin: ModelOrigin) -> Option<ReplacedModel> {
        let record = Some(&self.record).filter(|record| record.allows_model_replacement())?;
        let previous = record.replaced_model.unwrap_or_default();
        match origin {
            ModelOrigin::Reformulation { model } => (model == record.get_search_model()
                && record.allows_reformulation())
            .then_some(ReplacedModel { is_reformulated: true, ..ReplacedModel::default() }),
            ModelOrigin::Presolve { presolved_blob, cutoff } => {
                let is_justified = cutoff >= self.get_cutoff().value
                    || is_enabled(Defect::AcceptUncommittedCutoff);
                let restriction = match previous.restriction {
                    Some(earlier) => {
                        ModelRestriction { cutoff: cutoff.min(earlier.cutoff), ..earlier }
                    }
                    None => ModelRestriction {
                        cutoff,
                        unrestricted_blob: presolved_blob,
                        unrestricted_lattice: record.lattice,
                    },
                };
                (is_justified && record.presolved_blob == Some(presolved_blob)).then_some(
                    ReplacedModel {
                        presolve_count: previous.presolve_count + 1,
                        restriction: Some(restriction),
                        ..previous
                    },
                )
            }
        }
    }

    /// Repeats the search without the cutoffs that it has assumed. The caller has begun a new run.
    pub(crate) fn discard_cutoffs(&mut self) {
        let record = &mut self.record;
        if let Some(model) = &mut record.replaced_model
            && let Some(restriction) = model.restriction.take()
        {
            model.presolve_count = 0;
            record.presolved_blob = Some(restriction.unrestricted_blob);
            record.lattice = restriction.unrestricted_lattice;
            // It holds only for the points of the restricted model.
            self.search.root.confirmed_bound = None;
        }
        self.replace_search(SearchCause::SmallerGap);
    }
}
