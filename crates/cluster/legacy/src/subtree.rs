//! Leaf ids, and refinements with their encoded subtrees.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_128;

const CLOSED: u8 = 0;
const COUNTED: u8 = 1;
const OPEN: u8 = 2;
const BRANCH: u8 = 128;
const HAS_VALUE: u8 = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeafId([u8; 16]);

#[derive(Clone, Copy)]
pub struct Branch {
    pub column: u32,
    pub value: i64,
}

#[derive(Clone, Copy)]
pub enum SubtreeNode {
    Branch(Branch),
    Closed { solution_count: u128 },
    Open { bound: f64 },
}

/// The nodes of a full binary tree in preorder. The writing version has validated the shape.
#[derive(Clone, Serialize, Deserialize)]
pub struct Subtree(Bytes);

#[derive(Clone, Serialize, Deserialize)]
pub struct Refinement {
    pub leaf_id: LeafId,
    pub subtree: Subtree,
    pub cutoff: f64,
}

impl LeafId {
    pub fn derive_root(identity: &[u8]) -> Self {
        Self(xxh3_128(identity).to_le_bytes())
    }

    /// Returns the up child and then the down child, so that a stack yields them in preorder.
    pub fn derive_children(self, branch: Branch) -> [Self; 2] {
        [1, 0].map(|side| {
            let mut bytes = [side; 29];
            bytes[..16].copy_from_slice(&self.0);
            bytes[16..20].copy_from_slice(&branch.column.to_le_bytes());
            bytes[20..28].copy_from_slice(&branch.value.to_le_bytes());
            Self::derive_root(&bytes)
        })
    }
}

impl Subtree {
    pub const CLOSED: Self = Self(Bytes::from_static(&[CLOSED]));

    pub fn create_open(bound: f64) -> Self {
        let bits = bound.to_bits();
        let end = 8 - bits.leading_zeros() as usize / 8;
        let start = end.min(bits.trailing_zeros() as usize / 8);
        let header = OPEN + (9 * start + end - start) as u8;
        Self([&[header], &bits.to_le_bytes()[start..end]].concat().into())
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = SubtreeNode> {
        let (mut rest, mut previous_bits) = (&self.0[..], 0);
        std::iter::from_fn(move || decode_node(&mut rest, &mut previous_bits))
    }
}

fn decode_node(rest: &mut &[u8], previous_bits: &mut u64) -> Option<SubtreeNode> {
    let header = *rest.split_off_first()?;
    Some(match header {
        CLOSED => SubtreeNode::Closed { solution_count: 0 },
        COUNTED => SubtreeNode::Closed { solution_count: take_value(rest)? },
        OPEN..BRANCH => {
            let (start, length) = (usize::from(header - OPEN) / 9, usize::from(header - OPEN) % 9);
            let mut difference = [0; 8];
            difference.get_mut(start..start + length)?.copy_from_slice(rest.split_off(..length)?);
            *previous_bits ^= u64::from_le_bytes(difference);
            SubtreeNode::Open { bound: f64::from_bits(*previous_bits) }
        }
        BRANCH.. => {
            let column = take_value::<u32>(rest)?.checked_mul(64)? + u32::from(header % 64);
            let value = if header & HAS_VALUE == 0 { 0 } else { take_value(rest)? };
            SubtreeNode::Branch(Branch { column, value })
        }
    })
}

fn take_value<T: DeserializeOwned>(rest: &mut &[u8]) -> Option<T> {
    let (value, remaining) = postcard::take_from_bytes(rest).ok()?;
    *rest = remaining;
    Some(value)
}
