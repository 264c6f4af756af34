//! The bytes of a subtree, in the log, in snapshots and on the wire. The encoding is lossless.
//!
//! | First byte | Node | Followed by |
//! |---|---|---|
//! | 0 | closed, without solutions | |
//! | 1 | closed | the count |
//! | `2 + 9 * skipped + length` | open | `length` bytes of the bound, XOR the previous bound |
//! | `128 + 64 * has_value + column % 64` | branch | `column / 64`, and the value unless it is 0 |
//!
//! Neighbouring bounds share their sign, exponent and first digits, and integral ones end in zeros,
//! so the XOR omits its `skipped` low and all its high zero bytes. Integers are postcard varints.

use serde::{Serialize, de::DeserializeOwned};

use crate::{Branch, SubtreeError, SubtreeNode};

const CLOSED: u8 = 0;
const COUNTED: u8 = 1;
const OPEN: u8 = 2;
const BRANCH: u8 = 128;
const HAS_VALUE: u8 = 64;

/// Encodes nodes that are in preorder.
pub fn encode_nodes(nodes: impl IntoIterator<Item = SubtreeNode>) -> Vec<u8> {
    let (mut bytes, mut previous_bits) = (Vec::new(), 0);
    for node in nodes {
        match node {
            SubtreeNode::Closed { solution_count: 0 } => bytes.push(CLOSED),
            SubtreeNode::Closed { solution_count } => {
                append_value(&mut bytes, (COUNTED, solution_count))
            }
            SubtreeNode::Open { bound } => {
                let difference =
                    bound.to_bits() ^ std::mem::replace(&mut previous_bits, bound.to_bits());
                let end = 8 - difference.leading_zeros() as usize / 8;
                let start = end.min(difference.trailing_zeros() as usize / 8);
                bytes.push(OPEN + (9 * start + end - start) as u8);
                bytes.extend(&difference.to_le_bytes()[start..end]);
            }
            SubtreeNode::Branch(Branch { column, value }) => {
                let header = BRANCH + (column % 64) as u8;
                match value {
                    0 => append_value(&mut bytes, (header, column / 64)),
                    _ => append_value(&mut bytes, (header + HAS_VALUE, column / 64, value)),
                }
            }
        }
    }
    bytes
}

/// Yields the encoded nodes, and ends after an error. It does not check the shape of the tree.
pub fn decode_nodes(bytes: &[u8]) -> impl Iterator<Item = Result<SubtreeNode, SubtreeError>> {
    let (mut rest, mut previous_bits) = (bytes, 0);
    std::iter::from_fn(move || {
        let offset = bytes.len() - rest.len();
        let header = *rest.split_off_first()?;
        let node = decode_node(header, &mut rest, &mut previous_bits);
        if node.is_none() {
            rest = &[];
        }
        Some(node.ok_or(SubtreeError::InvalidEncoding { offset }))
    })
}

fn decode_node(header: u8, rest: &mut &[u8], previous_bits: &mut u64) -> Option<SubtreeNode> {
    Some(match header {
        CLOSED => SubtreeNode::Closed { solution_count: 0 },
        COUNTED => SubtreeNode::Closed { solution_count: take_value(rest)? },
        OPEN..BRANCH => {
            let (start, length) = (usize::from(header - OPEN) / 9, usize::from(header - OPEN) % 9);
            let mut difference = [0; 8];
            difference.get_mut(start..start + length)?.copy_from_slice(rest.split_off(..length)?);
            *previous_bits ^= u64::from_le_bytes(difference);
            SubtreeNode::Open {
                bound: Some(f64::from_bits(*previous_bits)).filter(|bound| !bound.is_nan())?,
            }
        }
        BRANCH.. => {
            let column = take_value::<u32>(rest)?.checked_mul(64)? + u32::from(header % 64);
            let value = if header & HAS_VALUE == 0 { 0 } else { take_value(rest)? };
            SubtreeNode::Branch(Branch { column, value })
        }
    })
}

fn append_value(bytes: &mut Vec<u8>, value: impl Serialize) {
    *bytes = postcard::to_extend(&value, std::mem::take(bytes)).expect("postcard encodes integers");
}

fn take_value<T: DeserializeOwned>(rest: &mut &[u8]) -> Option<T> {
    let (value, remaining) = postcard::take_from_bytes(rest).ok()?;
    *rest = remaining;
    Some(value)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_node() -> impl Strategy<Value = SubtreeNode> {
        let bound = prop_oneof![any::<f64>(), (-9..9).prop_map(f64::from), Just(f64::NEG_INFINITY)];
        prop_oneof![
            (any::<u32>(), prop_oneof![Just(0), any::<i64>()])
                .prop_map(|(column, value)| SubtreeNode::Branch(Branch { column, value })),
            prop_oneof![Just(0), any::<u128>()]
                .prop_map(|solution_count| SubtreeNode::Closed { solution_count }),
            bound.prop_map(|bound| SubtreeNode::Open { bound }),
        ]
    }

    proptest! {
        #[test]
        fn decoding_restores_the_nodes(nodes in prop::collection::vec(generate_node(), 0..50)) {
            let bytes = encode_nodes(nodes.iter().copied());
            prop_assert_eq!(decode_nodes(&bytes).collect::<Result<Vec<_>, _>>(), Ok(nodes));
        }

        #[test]
        fn arbitrary_bytes_decode_to_an_error_or_to_valid_nodes(bytes in any::<Vec<u8>>()) {
            let nodes: Vec<_> = decode_nodes(&bytes).map_while(Result::ok).collect();
            let encoded = encode_nodes(nodes.iter().copied());
            prop_assert_eq!(decode_nodes(&encoded).collect::<Result<Vec<_>, _>>(), Ok(nodes));
        }
    }

    #[test]
    fn binary_branch_with_integral_bounds_takes_few_bytes() {
        let first = SubtreeNode::Open { bound: -59_312.0 };
        let branch = SubtreeNode::Branch(Branch { column: 499, value: 0 });
        let nodes = [
            first,
            branch,
            SubtreeNode::Closed { solution_count: 0 },
            SubtreeNode::Open { bound: -59_297.0 },
        ];
        assert!(encode_nodes(nodes).len() - encode_nodes([first]).len() <= 6);
    }
}
