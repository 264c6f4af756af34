//! The lowest and highest bound of each group of leaves, of each group of groups, and so on.
//!
//! It sorts nothing: most insertions and removals end at the first level.

use prefetch_index::prefetch_index;

use super::{LeafNode, slab::Slab};

const GROUP_LENGTH: usize = 8;
/// The bound at a free index. It fails every comparison.
const NO_BOUND: f64 = f64::NAN;

#[derive(Clone, Copy, PartialEq)]
struct BoundRange {
    lowest: f64,
    highest: f64,
}

impl BoundRange {
    const EMPTY: Self = Self { lowest: f64::INFINITY, highest: f64::NEG_INFINITY };

    fn from_bound(bound: f64) -> Self {
        Self { lowest: bound, highest: bound }
    }

    fn merge_range(self, other: Self) -> Self {
        Self {
            lowest: if other.lowest < self.lowest { other.lowest } else { self.lowest },
            highest: if other.highest > self.highest { other.highest } else { self.highest },
        }
    }
}

/// The bounds of a group of leaves, in one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Group([f64; GROUP_LENGTH]);

impl Group {
    fn get_range(self) -> BoundRange {
        merge_ranges(&self.0.map(BoundRange::from_bound))
    }
}

pub(super) struct BoundIndex {
    groups: Vec<Group>,
    /// The first level has one range for each group of leaves, and the last level has one range.
    levels: Vec<Vec<BoundRange>>,
}

impl BoundIndex {
    pub fn new(leaves: &Slab<LeafNode>) -> Self {
        let mut index = Self { groups: Vec::new(), levels: vec![Vec::new()] };
        index.extend_levels(leaves.capacity() / GROUP_LENGTH + 1);
        leaves
            .iter_values()
            .for_each(|(leaf_index, leaf)| index.insert_leaf(leaf_index, leaf.bound));
        index
    }

    pub fn prefetch_leaf(&self, leaf_index: u32) {
        prefetch_index(&self.groups, leaf_index as usize / GROUP_LENGTH);
        prefetch_index(&self.levels[0], leaf_index as usize / GROUP_LENGTH);
    }

    pub fn get_lowest_bound(&self) -> f64 {
        self.get_total_range().lowest
    }

    pub fn insert_leaf(&mut self, leaf_index: u32, bound: f64) {
        let mut group = leaf_index as usize / GROUP_LENGTH;
        if group >= self.levels[0].len() {
            self.extend_levels(group + 1);
        }
        self.groups[group].0[leaf_index as usize % GROUP_LENGTH] = bound;
        for level in &mut self.levels {
            let range = level[group].merge_range(BoundRange::from_bound(bound));
            if std::mem::replace(&mut level[group], range) == range {
                return;
            }
            group /= GROUP_LENGTH;
        }
    }

    pub fn remove_leaf(&mut self, leaf_index: u32) {
        let mut group = leaf_index as usize / GROUP_LENGTH;
        let bound = std::mem::replace(
            &mut self.groups[group].0[leaf_index as usize % GROUP_LENGTH],
            NO_BOUND,
        );
        for depth in 0..self.levels.len() {
            let old_range = self.levels[depth][group];
            if old_range.lowest < bound && bound < old_range.highest {
                return;
            }
            self.levels[depth][group] = match depth {
                0 => self.groups[group].get_range(),
                _ => merge_ranges(get_group(&self.levels[depth - 1], group)),
            };
            if self.levels[depth][group] == old_range {
                return;
            }
            group /= GROUP_LENGTH;
        }
    }

    /// Returns the indices of the leaves whose bound satisfies `is_high`, which must also hold for
    /// every higher bound.
    pub fn list_high_leaves(&self, is_high: impl Fn(f64) -> bool) -> Vec<u32> {
        if !is_high(self.get_total_range().highest) {
            return Vec::new();
        }
        let mut parents = vec![0];
        for level in self.levels.iter().rev() {
            let ranges = parents
                .iter()
                .flat_map(|&parent| (parent * GROUP_LENGTH..).zip(get_group(level, parent)));
            parents = ranges
                .filter_map(|(group, range)| is_high(range.highest).then_some(group))
                .collect();
        }
        let bounds = (parents.into_iter())
            .flat_map(|group| ((group * GROUP_LENGTH) as u32..).zip(self.groups[group].0));
        let is_listed = |bound: f64| !bound.is_nan() && is_high(bound);
        bounds.filter_map(|(leaf_index, bound)| is_listed(bound).then_some(leaf_index)).collect()
    }

    fn get_total_range(&self) -> BoundRange {
        self.levels[self.levels.len() - 1][0]
    }

    #[cold]
    fn extend_levels(&mut self, mut group_count: usize) {
        self.groups.resize(group_count, Group([NO_BOUND; GROUP_LENGTH]));
        for level in &mut self.levels {
            level.resize(group_count, BoundRange::EMPTY);
            group_count = group_count.div_ceil(GROUP_LENGTH);
        }
        while let Some(top) = self.levels.last().filter(|top| top.len() > 1) {
            self.levels.push(top.chunks(GROUP_LENGTH).map(merge_ranges).collect());
        }
    }
}

fn get_group(level: &[BoundRange], group: usize) -> &[BoundRange] {
    &level[group * GROUP_LENGTH..level.len().min((group + 1) * GROUP_LENGTH)]
}

fn merge_ranges(ranges: &[BoundRange]) -> BoundRange {
    ranges.iter().copied().fold(BoundRange::EMPTY, BoundRange::merge_range)
}
