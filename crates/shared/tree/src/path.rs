//! Paths that share their prefixes, so that an open node costs constant memory.

use std::sync::Arc;

use crate::{Decision, Leaf, LeafId};

/// The last link of a path. The chain of parents ends at a leaf that the scheduler assigned.
pub(crate) struct PathLink {
    pub id: LeafId,
    pub depth: usize,
    origin: Origin,
}

enum Origin {
    Assigned(Vec<Decision>),
    Child(Arc<PathLink>, Decision),
}

impl PathLink {
    pub fn from_leaf(leaf: Leaf) -> Arc<Self> {
        Arc::new(Self { id: leaf.id, depth: leaf.path.len(), origin: Origin::Assigned(leaf.path) })
    }

    pub fn derive_child(self: &Arc<Self>, decision: Decision) -> Arc<Self> {
        Arc::new(Self {
            id: self.id.derive_child(decision),
            depth: self.depth + 1,
            origin: Origin::Child(self.clone(), decision),
        })
    }

    /// Iterates over this link and its ancestors, up to the assigned leaf.
    pub fn iter_ancestors(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |link| match &link.origin {
            Origin::Assigned(_) => None,
            Origin::Child(parent, _) => Some(parent),
        })
    }

    pub fn collect_decisions(&self) -> Vec<Decision> {
        let mut decisions = Vec::with_capacity(self.depth);
        for link in self.iter_ancestors() {
            match &link.origin {
                Origin::Assigned(prefix) => decisions.extend(prefix.iter().rev()),
                Origin::Child(_, decision) => decisions.push(*decision),
            }
        }
        decisions.reverse();
        decisions
    }
}

impl Drop for PathLink {
    /// Iterative, because a path can be deeper than the call stack allows.
    fn drop(&mut self) {
        let take_origin =
            |link: &mut Self| std::mem::replace(&mut link.origin, Origin::Assigned(Vec::new()));
        let mut origin = take_origin(self);
        while let Origin::Child(parent, _) = origin {
            let Some(mut parent) = Arc::into_inner(parent) else { return };
            origin = take_origin(&mut parent);
        }
    }
}
