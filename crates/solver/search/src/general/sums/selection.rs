//! Finds the fractional sums that the LP can hardly move, so that both sides of their branch are expensive.

use ordered_float::OrderedFloat;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    general::mobility::{Direction, compute_mobility, compute_mobility_offset},
    relaxation::{Fractional, Relaxation},
    restriction::Restriction,
    sum_columns::{Attribute, SumCatalog},
};

/// The best of thousands of estimates would be mostly noise with fewer directions.
const DIRECTION_COUNT: usize = 32;
const MIN_FRACTION: f64 = 0.01;
/// The pairs of attributes that one selection may visit.
const MAX_PAIR_COUNT: usize = 4_000_000;
const MAX_CANDIDATE_COUNT: usize = 100_000;
/// In estimated microseconds.
const PAIR_WORK: f64 = 0.02;

/// The part of a sum that the moving columns make up.
#[derive(Clone, Copy, Default)]
struct Candidate {
    direction: Direction<DIRECTION_COUNT>,
    fraction: f64,
    /// Identifies the set of the fractional members.
    signature: u64,
    member_count: u32,
}

impl Candidate {
    #[inline]
    fn add_members(&mut self, other: &Self) {
        (0..DIRECTION_COUNT).for_each(|lane| self.direction[lane] += other.direction[lane]);
        self.fraction += other.fraction;
        self.signature = self.signature.wrapping_add(other.signature);
        self.member_count += other.member_count;
    }

    /// Returns a multiple of the expected product of both gains, or 0 for an integral sum.
    fn compute_score(&self, min_mobility: f64) -> f64 {
        let fraction = self.fraction.fract();
        let balance = fraction * (1.0 - fraction);
        let score = balance / (compute_mobility(&self.direction) + min_mobility);
        if balance < MIN_FRACTION { 0.0 } else { score * f64::from(self.member_count).powf(0.1) }
    }
}

/// Returns the ids of the sums among the `count` best sums and columns of the solved `relaxation`, the best
/// first. `columns` maps those of its root to `catalog`.
pub(super) fn select_sums(
    catalog: SumCatalog,
    columns: &Restriction,
    (relaxation, fractionals): (&mut Relaxation, &[Fractional]),
    objective_step: f64,
    count: usize,
) -> Vec<u32> {
    let members = list_moving_columns(catalog, columns, (relaxation, fractionals), objective_step);
    let (mut candidates, pair_count) = enumerate_pairs(catalog, &members, MAX_PAIR_COUNT);
    candidates.extend(enumerate_cost_limits(catalog, &members));
    let singles = members.iter().filter(|(_, single)| single.signature != 0);
    let candidates = (candidates.iter().filter(|(_, sum)| sum.member_count > 1))
        .map(|(attributes, sum)| (Some(*attributes), sum))
        .chain(singles.map(|(_, single)| (None, single)));
    let mobilities =
        Vec::from_iter(candidates.clone().map(|(_, sum)| compute_mobility(&sum.direction)));
    let min_mobility = compute_mobility_offset(mobilities.clone());
    let rank = |(attributes, sum): (_, &Candidate)| {
        (sum.compute_score(min_mobility), sum.signature, attributes)
    };
    let mut ranking = Vec::from_iter(candidates.map(rank).filter(|entry| entry.0 > 0.0));
    ranking.sort_by(|first, second| second.0.total_cmp(&first.0));
    relaxation.add_work(PAIR_WORK * (pair_count + 20 * (mobilities.len() + members.len())) as f64);
    let mut signatures = FxHashSet::default();
    let distinct = ranking.into_iter().filter(|entry| signatures.insert(entry.1)).take(count);
    distinct.filter_map(|(_, _, attributes)| catalog.find_id(attributes?)).collect()
}

/// Returns each column of `catalog` that moves as a sum of its own, the fractional ones first.
fn list_moving_columns(
    catalog: SumCatalog,
    columns: &Restriction,
    (relaxation, fractionals): (&mut Relaxation, &[Fractional]),
    objective_step: f64,
) -> Vec<(usize, Candidate)> {
    let fractions: FxHashMap<_, _> =
        fractionals.iter().map(|entry| (entry.column as u32, entry.value - entry.floor)).collect();
    let directions = relaxation.sample_directions::<DIRECTION_COUNT>(objective_step).into_iter();
    let mut members = Vec::new();
    for (column, direction) in
        directions.filter(|entry| (entry.0 as usize) < columns.get_column_count())
    {
        let (full_column, fraction) =
            (columns.get_full_column(column as usize), fractions.get(&column));
        let signature = fraction.map_or(0, |_| xxh3_64(&column.to_le_bytes()));
        let single = Candidate {
            direction,
            fraction: *fraction.unwrap_or(&0.0),
            signature,
            member_count: 1,
        };
        if catalog.can_be_member(full_column)
            && (signature != 0 || compute_mobility(&direction) > 1e-9)
        {
            members.push((full_column, single));
        }
    }
    members.sort_by_key(|(_, single)| single.signature == 0);
    members
}

/// The attributes of the fractional columns, and which of them each moving column has.
struct AttributeTable {
    attributes: Vec<Attribute>,
    /// Indices of `attributes`, member after member. Of those with the same members, only the first is listed.
    indices: Vec<u32>,
    /// The end of each member in `indices`.
    ends: Vec<usize>,
}

impl AttributeTable {
    fn new(catalog: SumCatalog, members: &[(usize, Candidate)]) -> Self {
        let (mut attributes, mut indices, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        let (mut indices_by_key, mut signatures) = (FxHashMap::default(), Vec::<u64>::new());
        for (column, single) in members {
            let hash = xxh3_64(&column.to_le_bytes());
            for attribute in catalog.iter_attributes(*column) {
                let key = match attribute {
                    Attribute::Entry { row, value } => (row, value.to_bits()),
                    Attribute::Cost(cost) if cost != 0.0 => (u32::MAX, cost.to_bits()),
                    _ => continue,
                };
                if single.signature != 0 {
                    indices_by_key.entry(key).or_insert_with(|| {
                        attributes.push(attribute);
                        signatures.push(0);
                        attributes.len() as u32 - 1
                    });
                }
                if let Some(&index) = indices_by_key.get(&key) {
                    signatures[index as usize] = signatures[index as usize].wrapping_add(hash);
                    indices.push(index);
                }
            }
            ends.push(indices.len());
        }
        let mut seen = FxHashSet::default();
        let is_first = Vec::from_iter(signatures.iter().map(|signature| seen.insert(signature)));
        let (mut start, mut distinct) = (0, Vec::with_capacity(indices.len()));
        for end in &mut ends {
            distinct.extend(indices[start..*end].iter().filter(|&&index| is_first[index as usize]));
            start = std::mem::replace(end, distinct.len());
        }
        Self { attributes, indices: distinct, ends }
    }

    fn iter_members(&self) -> impl Iterator<Item = &[u32]> {
        let starts = std::iter::once(&0).chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.indices[start..end])
    }

    /// Returns which attributes form pairs: all, or a share that keeps the pairs near `max_pair_count`. The
    /// directions of a sum cancel only over all of its members, so no member may be skipped instead.
    fn select_paired(&self, max_pair_count: usize, seed: u64) -> Vec<bool> {
        let pair_count: usize = self.iter_members().map(|indices| indices.len().pow(2) / 2).sum();
        let share = (max_pair_count as f64 / pair_count as f64).sqrt();
        let draw_number = |index: usize| xxh3_64_with_seed(&index.to_le_bytes(), seed) as f64;
        (0..self.attributes.len())
            .map(|index| draw_number(index) <= share * u64::MAX as f64)
            .collect()
    }
}

/// Returns the sums of the attributes of the fractional columns and of their pairs, and the count of the
/// visited pairs.
fn enumerate_pairs(
    catalog: SumCatalog,
    members: &[(usize, Candidate)],
    max_pair_count: usize,
) -> (Vec<([Attribute; 2], Candidate)>, usize) {
    let table = AttributeTable::new(catalog, members);
    let seed = members.first().map_or(0, |(_, single)| single.direction[0].to_bits());
    let is_paired = table.select_paired(max_pair_count, seed.into());
    let create_sum = |&attribute| ([attribute; 2], Candidate::default());
    let mut candidates = Vec::from_iter(table.attributes.iter().map(create_sum));
    let (mut sum_indices, mut paired, mut pair_count) = (FxHashMap::default(), Vec::new(), 0);
    for ((_, single), indices) in members.iter().zip(table.iter_members()) {
        let creates_sums = single.signature != 0 && candidates.len() < MAX_CANDIDATE_COUNT;
        indices.iter().for_each(|&index| candidates[index as usize].1.add_members(single));
        paired.clear();
        paired.extend(indices.iter().filter(|&&index| is_paired[index as usize]));
        for (position, &first) in paired.iter().enumerate() {
            for &second in &paired[position + 1..] {
                let key = u64::from(first) << 32 | u64::from(second);
                if let Some(&index) = sum_indices.get(&key) {
                    let (_, sum): &mut (_, Candidate) = &mut candidates[index];
                    sum.add_members(single);
                } else if creates_sums {
                    sum_indices.insert(key, candidates.len());
                    let attributes =
                        [first, second].map(|index: u32| table.attributes[index as usize]);
                    candidates.push((attributes, *single));
                }
            }
        }
        pair_count += 2 * indices.len() + paired.len().pow(2) / 2;
    }
    (candidates, pair_count)
}

/// Returns the sums of the columns that cost at least as much as a moving one.
fn enumerate_cost_limits(
    catalog: SumCatalog,
    members: &[(usize, Candidate)],
) -> Vec<([Attribute; 2], Candidate)> {
    let mut candidates = Vec::new();
    for sign in [1.0, -1.0] {
        let costs = members
            .iter()
            .map(|(column, single)| (sign * catalog.problem.objective[*column], single));
        let mut costs = Vec::from_iter(costs.filter(|entry| entry.0 > 0.0));
        costs.sort_by_key(|entry| OrderedFloat(-entry.0));
        let mut sum = Candidate::default();
        for class in costs.chunk_by(|first, second| first.0 == second.0) {
            class.iter().for_each(|(_, single)| sum.add_members(single));
            candidates.push(([Attribute::MinCost(sign * class[0].0); 2], sum));
        }
    }
    candidates
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::root::testing::generate_partitioning;

    #[test]
    fn every_sum_has_all_of_its_members_under_any_limit_on_the_pairs() {
        let (problem, _) = generate_partitioning(1);
        let catalog = SumCatalog::new(&problem);
        let columns = (0..problem.column_count()).filter(|&column| catalog.can_be_member(column));
        let create_member = |(index, column)| {
            (
                column,
                Candidate {
                    signature: u64::from(index < 30),
                    member_count: 1,
                    ..Candidate::default()
                },
            )
        };
        let members = Vec::from_iter(columns.enumerate().map(create_member));
        let [limited_count, full_count] = [1000, usize::MAX].map(|max_pair_count| {
            let (sums, _) = enumerate_pairs(catalog, &members, max_pair_count);
            for (attributes, sum) in &sums {
                let expected = catalog.list_members(catalog.find_id(*attributes).unwrap()).len();
                assert_eq!(sum.member_count as usize, expected, "{attributes:?}");
            }
            sums.len()
        });
        assert!((30..full_count).contains(&limited_count), "{limited_count} of {full_count}");
    }
}
