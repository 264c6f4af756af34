//! Conflict-driven search for problems whose relaxation says little: rosters, assignments and timetables.
//!
//! Invariants:
//! - All arithmetic is integral. A row that cannot be scaled exactly is rounded outward.
//! - Each lemma holds under a cost limit, and follows by propagation from the lemmas that its proof step names.
//! - A bound leaves this crate only as a certificate, whose evaluation derives it again.

mod certificate;
mod formula;
mod gossip;
mod lists;
mod literal;
mod portfolio;
mod pricing;
mod proof;
mod searcher_set;
mod solver;
mod source;
mod strategy;
mod suitability;

pub use certificate::{evaluate_certificate, read_claimed_bound};
pub use formula::{Formula, RowPrices};
pub use portfolio::{Portfolio, Searcher};
pub use proof::ProofStore;
pub use source::SatisfySource;
pub use strategy::StrategyKind;
pub use suitability::is_search_complete;
