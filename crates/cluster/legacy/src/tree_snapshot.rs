//! The serialized form of an open tree: its nodes in preorder, in compressed blocks.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{
    open_tree::OpenTree,
    subtree::{Branch, LeafId, SubtreeNode},
};

const BLOCK_NODE_COUNT: usize = 1 << 17;
const COMPRESSION_LEVEL: i32 = 1;
const CLOSED: u64 = 0;
const OPEN: u64 = 1;
const BRANCH: u64 = 2;

#[derive(Serialize, Deserialize)]
struct Block {
    kinds: Column,
    branch_columns: Column,
    /// In zigzag encoding, so that a small negative value has zero high bytes.
    branch_values: Column,
    /// Each XOR the previous one. Neighbours share their sign, exponent and first digits.
    bounds: Column,
}

#[derive(Serialize, Deserialize)]
struct Column {
    word_count: u32,
    /// Least significant byte first. A plane of zeros is empty.
    planes: [Bytes; 8],
}

impl Serialize for OpenTree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut nodes, mut blocks) = (self.iter_preorder().peekable(), Vec::new());
        while nodes.peek().is_some() {
            let block = Block::encode_nodes(nodes.by_ref().take(BLOCK_NODE_COUNT));
            blocks.push(block.map_err(serde::ser::Error::custom)?);
        }
        (self.root_id, blocks).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OpenTree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (root_id, blocks): (LeafId, Vec<Block>) = Deserialize::deserialize(deserializer)?;
        let (mut tree, mut vacancies) = (Self::new_empty(root_id), vec![(root_id, None)]);
        for block in blocks {
            for node in block.decode_nodes().map_err(D::Error::custom)? {
                if vacancies.is_empty() {
                    return Err(D::Error::custom("snapshot has a node after the end of its tree"));
                }
                tree.fill_vacancy(&mut vacancies, node, f64::NEG_INFINITY);
            }
        }
        if !vacancies.is_empty() {
            return Err(D::Error::custom(format!("snapshot lacks {} leaves", vacancies.len())));
        }
        Ok(tree)
    }
}

impl Block {
    fn encode_nodes(nodes: impl Iterator<Item = SubtreeNode>) -> io::Result<Self> {
        let [mut kinds, mut columns, mut values, mut bounds] = [const { Vec::new() }; 4];
        let mut previous_bits = 0;
        for node in nodes {
            kinds.push(match node {
                SubtreeNode::Closed { .. } => CLOSED,
                SubtreeNode::Open { bound } => {
                    let bits = bound.to_bits();
                    bounds.push(bits ^ std::mem::replace(&mut previous_bits, bits));
                    OPEN
                }
                SubtreeNode::Branch(Branch { column, value }) => {
                    columns.push(u64::from(column));
                    values.push((value << 1 ^ value >> 63) as u64);
                    BRANCH
                }
            });
        }
        Ok(Self {
            kinds: Column::compress_words(&kinds)?,
            branch_columns: Column::compress_words(&columns)?,
            branch_values: Column::compress_words(&values)?,
            bounds: Column::compress_words(&bounds)?,
        })
    }

    fn decode_nodes(&self) -> io::Result<Vec<SubtreeNode>> {
        let mut columns = self.branch_columns.decompress_words()?.into_iter();
        let mut values = self.branch_values.decompress_words()?.into_iter();
        let (mut bounds, mut bound_bits) = (self.bounds.decompress_words()?.into_iter(), 0);
        let decode_node = |kind| match kind {
            CLOSED => Some(SubtreeNode::Closed { solution_count: 0 }),
            OPEN => {
                bound_bits ^= bounds.next()?;
                let bound = f64::from_bits(bound_bits);
                (!bound.is_nan()).then_some(SubtreeNode::Open { bound })
            }
            BRANCH => {
                let (column, zigzag) = (columns.next()?.try_into().ok()?, values.next()?);
                let value = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
                Some(SubtreeNode::Branch(Branch { column, value }))
            }
            _ => None,
        };
        let nodes: Option<_> =
            self.kinds.decompress_words()?.into_iter().map(decode_node).collect();
        nodes.ok_or_else(|| io::Error::other("snapshot block has an invalid node"))
    }
}

impl Column {
    fn compress_words(words: &[u64]) -> io::Result<Self> {
        let used_bits = words.iter().fold(0, |bits, word| bits | word);
        let mut planes = [const { Bytes::new() }; 8];
        for (index, plane) in planes.iter_mut().enumerate() {
            if used_bits.to_le_bytes()[index] != 0 {
                let bytes = Vec::from_iter(words.iter().map(|word| (word >> (8 * index)) as u8));
                *plane = Bytes::copy_from_slice(&zstd::bulk::compress(&bytes, COMPRESSION_LEVEL)?);
            }
        }
        Ok(Self { word_count: words.len() as u32, planes })
    }

    fn decompress_words(&self) -> io::Result<Vec<u64>> {
        let word_count = self.word_count as usize;
        if word_count > BLOCK_NODE_COUNT {
            return Err(io::Error::other(format!("snapshot block has {word_count} nodes")));
        }
        let mut words = vec![0; word_count];
        for (index, plane) in self.planes.iter().enumerate().filter(|(_, plane)| !plane.is_empty())
        {
            let bytes = zstd::bulk::decompress(plane, word_count)?;
            if bytes.len() != word_count {
                let message = format!("snapshot plane has {} of {word_count} bytes", bytes.len());
                return Err(io::Error::other(message));
            }
            for (word, byte) in words.iter_mut().zip(bytes) {
                *word |= u64::from(byte) << (8 * index);
            }
        }
        Ok(words)
    }
}
