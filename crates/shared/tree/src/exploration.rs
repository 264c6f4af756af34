//! What a search thread returns for a task.

use std::{any::Any, sync::Arc};

use crate::Subtree;

/// Recomputable engine state for an open node, such as a basis. It never reaches the ledger.
pub type Hint = Arc<dyn Any + Send + Sync>;

/// Process-local data of one open leaf of an [`Exploration`].
#[derive(Clone, Debug, Default)]
pub struct OpenLeaf {
    pub hint: Option<Hint>,
    /// The engine can neither branch on this leaf nor close it.
    pub is_unsolvable: bool,
}

/// The subtree that replaces a task.
#[derive(Clone, Debug)]
pub struct Exploration {
    pub subtree: Subtree,
    /// One entry for each open leaf of `subtree`, in preorder.
    pub open_leaves: Vec<OpenLeaf>,
}

impl From<Subtree> for Exploration {
    fn from(subtree: Subtree) -> Self {
        Self { open_leaves: vec![OpenLeaf::default(); subtree.count_open_leaves()], subtree }
    }
}
