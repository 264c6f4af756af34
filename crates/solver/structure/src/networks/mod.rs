//! Networks that carry a single path: their detection, and the steps that replace them.

mod clique_cover;
mod detection;
pub(crate) mod network;
mod path_conflicts;
mod path_set;
pub(crate) mod paths;
pub(crate) mod projection;

pub use detection::detect_path_networks;
pub use network::{NetworkArc, PathNetwork};
