//! The solved roots of recent unfinished sub-MIP proofs, so that their next tasks start in the tree.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use shunter_tree::{Cutoff, LeafId};

use crate::{general::create_formulation, heuristics, pool::Shared, root::RootModel};

const ROOTS_PER_THREAD: usize = 2;

#[derive(Clone)]
struct ProofRoot {
    /// See [`shunter_task::SubMipTree::root_id`].
    root_id: LeafId,
    model: Arc<RootModel>,
    /// The fixings and cuts of `model` assume it.
    cutoff: Cutoff,
}

/// The latest root is last.
#[derive(Default)]
pub(crate) struct ProofRoots(Mutex<VecDeque<ProofRoot>>);

impl ProofRoots {
    /// Keeps the root of the pool `sub_mip`, if the general engine searches it.
    pub fn store_root(&self, root_id: LeafId, sub_mip: &Shared, thread_count: usize) {
        let state = sub_mip.lock_state();
        let model = state.formulation.as_ref().and_then(|formulation| formulation.root.clone());
        let Some(Ok(model)) = model.map(Arc::downcast) else { return };
        let mut roots = self.0.lock();
        roots.retain(|root| root.root_id != root_id);
        if roots.len() >= ROOTS_PER_THREAD * thread_count {
            roots.pop_front();
        }
        roots.push_back(ProofRoot { root_id, model, cutoff: state.frontier.get_cutoff() });
    }

    /// Gives the pool `sub_mip` the root `root_id`. Returns false if that is not stored.
    pub fn restore_root(&self, root_id: LeafId, sub_mip: &Shared) -> bool {
        let root = self.0.lock().iter().find(|root| root.root_id == root_id).cloned();
        let Some(ProofRoot { model, cutoff, .. }) = root else { return false };
        heuristics::register_lp_heuristics(sub_mip, &model);
        sub_mip.update_state(|state| {
            state.frontier.tighten_cutoff(cutoff);
            state.formulation = Some(create_formulation(model).into());
        });
        true
    }
}
