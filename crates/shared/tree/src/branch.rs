//! Disjunctions, and the leaves that a sequence of them defines.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// The disjunction `x[column] <= value | x[column] >= value + 1` on an integer column, or on a sum of such columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub column: u32,
    pub value: i64,
}

impl Branch {
    /// A column from here on is the id of a sum, whose members follow from the id and the presolved problem.
    pub const FIRST_SUM_COLUMN: u32 = 1 << 31;

    #[inline]
    pub fn is_on_sum(self) -> bool {
        self.column >= Self::FIRST_SUM_COLUMN
    }
}

/// One child of a [`Branch`]. As an index, `Down` is 0 and `Up` is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Down,
    Up,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Down, Self::Up];

    #[inline]
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Down => Self::Up,
            Self::Up => Self::Down,
        }
    }
}

/// One step of a path from the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub branch: Branch,
    pub side: Side,
}

impl Decision {
    /// Intersects the bounds of the branching column with this side of the disjunction.
    #[inline]
    pub fn tighten_bounds(self, lower: &mut f64, upper: &mut f64) {
        match self.side {
            Side::Down => *upper = upper.min(self.branch.value as f64),
            Side::Up => *lower = lower.max(self.branch.value as f64 + 1.0),
        }
    }
}

/// The 128-bit hash of a root and a path. One id never denotes two regions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeafId(pub [u8; 16]);

impl LeafId {
    /// Returns the id of a root. `identity` has to cover the job and its presolved problem.
    pub fn derive_root(identity: &[u8]) -> Self {
        Self(xxh3_128(identity).to_le_bytes())
    }

    #[inline]
    pub fn derive_child(self, decision: Decision) -> Self {
        let mut bytes = [0; 29];
        bytes[..16].copy_from_slice(&self.0);
        bytes[16..20].copy_from_slice(&decision.branch.column.to_le_bytes());
        bytes[20..28].copy_from_slice(&decision.branch.value.to_le_bytes());
        bytes[28] = decision.side as u8;
        Self(xxh3_128(&bytes).to_le_bytes())
    }
}

impl fmt::Display for LeafId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_le_bytes(self.0))
    }
}

impl fmt::Debug for LeafId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// An open leaf of the ledger, with everything that a worker needs to search it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leaf {
    pub id: LeafId,
    pub path: Vec<Decision>,
    pub bound: f64,
}
