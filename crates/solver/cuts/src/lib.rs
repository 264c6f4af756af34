//! Cutting planes, and the loop that adds them to the root LP.
//!
//! Invariants:
//! - A cut holds for every feasible point within the column bounds of the LP that is integral in
//!   the integer and implied integer columns, and is within the objective limit if there is one.
//! - A cut is derived from the rows and bounds alone. The LP solution and the basis only choose
//!   multipliers, and the rounding error of each step relaxes the right-hand side. For a variable
//!   without a proven magnitude it moves the coefficient toward its one bound, or rejects the cut.
//! - Limits count work and not time, so the result is deterministic.

mod accumulator;
mod aggregation;
mod approximate;
mod blocks;
mod clique;
mod clusters;
mod cut;
mod cycles;
mod descent;
mod elimination;
pub mod flips;
mod flow_cover;
mod generator;
mod gomory;
mod knapsack_cover;
mod local;
mod magnitudes;
mod methods;
mod mir;
mod mixed_knapsack;
mod network;
mod node;
mod packed_cut;
mod point;
mod pool;
mod probing;
mod progress;
mod projection;
mod root_loop;
mod separator;
mod sequencing;
mod splits;
mod switches;
mod variable_bounds;
mod window_rounds;
mod zero_half;

pub use approximate::ApproximateSolution;
pub use clusters::partition_rows;
pub use cut::{Cut, hash_cut};
pub use methods::SeparationMethod;
pub use node::NodeSeparator;
pub use packed_cut::{PackedCut, accumulate_differences, compute_differences};
pub use pool::CutPool;
pub use root_loop::{RootLoopOptions, RootLoopResult};
pub use separator::Separator;
pub use window_rounds::WindowRounds;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CutKind {
    KnapsackCover,
    Clique,
    MixedIntegerRounding,
    Gomory,
    FlowCover,
    ZeroHalf,
    ImpliedBound,
    Network,
    Cycle,
    Local,
}

impl CutKind {
    /// The kinds of the simplex loop. Only [`Separator::separate_solution`] finds local cuts.
    pub const ALL: [Self; 9] = [
        Self::KnapsackCover,
        Self::Clique,
        Self::MixedIntegerRounding,
        Self::Gomory,
        Self::FlowCover,
        Self::ZeroHalf,
        Self::ImpliedBound,
        Self::Network,
        Self::Cycle,
    ];
}

/// A set of [`CutKind`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutKinds(u16);

impl CutKinds {
    pub const ALL: Self = Self(u16::MAX);

    pub fn contains(self, kind: CutKind) -> bool {
        self.0 >> kind as u8 & 1 == 1
    }
}

impl FromIterator<CutKind> for CutKinds {
    fn from_iter<I: IntoIterator<Item = CutKind>>(kinds: I) -> Self {
        Self(kinds.into_iter().fold(0, |bits, kind| bits | 1 << kind as u8))
    }
}
