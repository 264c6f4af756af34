//! The root bound of a model whose LP is too large for the simplex method: rounds of a first-order
//! method with cuts, run as tasks.
//!
//! Invariants:
//! - Every bound is certified, and capped by the objective limit that the cuts assume. No cut assumes
//!   a cutoff.
//! - A bound reaches the job only with its certificate. The number in a published state only guides decisions.
//! - The published state is all that a new combiner needs. An unreadable state is ignored, because it
//!   can be recomputed.
//! - A round waits for other tasks and processes only until its deadline, and advances without them.
//! - The fixings name the committed threshold that they assume, and neither the LP nor a cut uses them.

mod certificate;
mod collection;
mod cut_loop;
mod cut_lp;
mod cut_rows;
mod distribution;
mod division;
mod fixings;
mod method_scores;
mod pacing;
mod packing;
mod region;
mod region_loop;
mod relax_source;
mod schedule;
mod separate_source;
mod snapshot;
mod snapshot_format_4;
#[cfg(test)]
mod testing;
mod view;

pub use certificate::RootCertificate;
pub use relax_source::RelaxSource;
pub use separate_source::SeparateSource;
