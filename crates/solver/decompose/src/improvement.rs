//! Improves the best assembly: by searches of adjacent blocks, and by the restricted master.

use std::{collections::BTreeMap, sync::Arc};

use rand::{Rng, distr::weighted::WeightedIndex, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::{
    assembly::{Assembly, Move},
    bundle::Bundle,
    evaluation::BlockProof,
    master::{MasterColumns, MasterRequest},
    neighbourhood::{BlockInput, SearchRequest, SearchResult},
    search_methods::{SearchMethod, SearchMethods},
    structure::Structure,
};

/// A priced search dualizes the links with more blocks, whose slack all searches compete for.
const MAX_NARROW_BLOCK_COUNT: usize = 6;
/// The assembly stagnates if this many searches per block close less than this fraction of the gap.
const STAGNATION_SEARCH_COUNT: usize = 3;
const STAGNATION_GAP_FRACTION: f64 = 0.1;
const GAP_SAMPLE_SIZE: usize = 128;
const POINTS_PER_MASTER: usize = 3;
const MASTER_SECONDS: f64 = 1.0;
const MASTER_POINT_COUNTS: [usize; 3] = [4, 10, 25];

/// What a search of adjacent blocks is for.
pub(crate) struct GroupTarget {
    base: Arc<Assembly>,
    blocks: Vec<usize>,
    master_columns: Vec<usize>,
    method_index: usize,
}

pub(crate) struct MasterTarget {
    base: Arc<Assembly>,
    columns: MasterColumns,
    is_partial: bool,
}

pub(crate) struct Improvement {
    /// Always feasible.
    pub best: Option<Arc<Assembly>>,
    methods: SearchMethods,
    /// The blocks of a master that its time limit suffices for.
    master_block_count: f64,
    /// The part of [`Bundle::added_count`] that masters have been created for.
    used_point_count: usize,
    /// By block: the searches since its point last changed.
    attempt_counts: Vec<u32>,
    /// The objective after the latest significant gain, and the searches since then.
    reference_objective: f64,
    search_count: usize,
    random: Xoshiro256PlusPlus,
}

impl Improvement {
    pub fn new(block_count: usize, random: Xoshiro256PlusPlus) -> Self {
        Self {
            best: None,
            methods: SearchMethods::default(),
            master_block_count: block_count.min(30) as f64,
            attempt_counts: vec![0; block_count],
            reference_objective: f64::INFINITY,
            search_count: 0,
            used_point_count: 0,
            random,
        }
    }

    pub fn inherit_methods(&mut self, previous: Self) {
        self.methods = previous.methods;
    }

    pub fn get_objective(&self) -> f64 {
        self.best.as_ref().map_or(f64::INFINITY, |best| best.objective)
    }

    /// Returns whether the latest searches of all blocks have closed little of `gap`.
    pub fn check_stagnation(&mut self, gap: f64) -> bool {
        if self.get_objective() < self.reference_objective - STAGNATION_GAP_FRACTION * gap {
            (self.reference_objective, self.search_count) = (self.get_objective(), 0);
        }
        self.is_stagnant()
    }

    pub fn is_stagnant(&self) -> bool {
        self.search_count > STAGNATION_SEARCH_COUNT * self.attempt_counts.len()
    }

    /// Returns whether `assembly` is the new best one.
    pub fn offer_assembly(&mut self, assembly: Assembly) -> bool {
        let is_better = assembly.is_feasible && assembly.objective < self.get_objective();
        if is_better {
            self.best = Some(assembly.into());
        }
        is_better
    }

    /// The best assembly can have changed since `base`, and then may conflict with `change`.
    fn offer_move(&mut self, structure: &Structure, base: &Assembly, change: &Move) {
        let rebased = self
            .best
            .as_ref()
            .map(|best| best.apply_move(structure, &best.rebase_move(structure, base, change)));
        let is_rebased = rebased.is_some_and(|assembly| self.offer_assembly(assembly));
        if self.offer_assembly(base.apply_move(structure, change)) || is_rebased {
            change.points.iter().for_each(|(block, _)| self.attempt_counts[*block] = 0);
        }
    }

    /// Draws blocks in proportion to their part of the gap.
    pub fn sample_gap_blocks(
        &mut self,
        bundle: &Bundle,
        proofs: &[BlockProof],
    ) -> Option<Vec<usize>> {
        let best = self.best.as_ref()?;
        let gaps = (0..proofs.len()).map(|block| compute_block_gap(bundle, proofs, best, block));
        Some(
            (&mut self.random)
                .sample_iter(WeightedIndex::new(gaps).ok()?)
                .take(GAP_SAMPLE_SIZE)
                .collect(),
        )
    }

    /// Returns up to `block_count` connected blocks. A block is preferred if the centre prices its
    /// point far above its bound.
    fn select_blocks(
        &mut self,
        bundle: &Bundle,
        proofs: &[BlockProof],
        base: &Assembly,
        block_count: usize,
    ) -> Vec<usize> {
        let Structure { blocks, links, .. } = &*bundle.structure;
        let compute_priority = |block: usize| {
            compute_block_gap(bundle, proofs, base, block)
                / f64::from(1 + self.attempt_counts[block])
                / blocks[block].get_size()
        };
        let candidates = (0..4).map(|_| self.random.random_range(0..blocks.len()));
        let candidates = candidates.map(|block| (compute_priority(block), block));
        let mut group = Vec::from_iter(
            candidates.max_by(|left, right| left.0.total_cmp(&right.0)).map(|best| best.1),
        );
        for _ in 0..20 * block_count {
            if group.len() >= block_count {
                break;
            }
            // Recent members are more likely to have a neighbour outside the group.
            let age = self.random.random::<f64>().powi(3) * group.len() as f64;
            let member = &blocks[group[group.len() - 1 - age as usize]];
            let get_weight = |&link: &usize| match links[link].blocks.len() {
                0 | 1 => 0.0,
                count => (if bundle.centre[link] == 0.0 { 0.2 } else { 1.0 }) / count as f64,
            };
            let link = member.links.choose_weighted(&mut self.random, get_weight).ok();
            let neighbour = link.and_then(|&link| links[link].blocks.choose(&mut self.random));
            group.extend(neighbour.filter(|block| !group.contains(block)));
        }
        group
    }

    /// Returns a search of adjacent blocks within the slack of the links, and its time limit.
    pub fn create_search(
        &mut self,
        bundle: &Bundle,
        proofs: &[BlockProof],
    ) -> Option<(GroupTarget, SearchRequest, f64)> {
        let (structure, base) = (&*bundle.structure, self.best.clone()?);
        let (method_index, method, size) = self.methods.choose_method(&mut self.random);
        let SearchMethod { block_count, kind, .. } = method;
        let blocks = self.select_blocks(bundle, proofs, &base, block_count);
        let is_priced = self.random.random_bool(0.5);
        let is_dropped =
            |link: usize| is_priced && structure.links[link].blocks.len() > MAX_NARROW_BLOCK_COUNT;
        let get_multiplier = |&link: &usize| {
            if is_dropped(link) { bundle.centre[link] } else { 0.0 }
        };
        let mut request =
            SearchRequest { free_fraction: size.free_fraction, kind, ..SearchRequest::default() };
        let mut activities = BTreeMap::<usize, f64>::new();
        for &index in &blocks {
            let (block, point) = (&structure.blocks[index], &base.points[index]);
            for (&link, activity) in block.links.iter().zip(&point.activities) {
                *activities.entry(link).or_default() += activity;
            }
            let mut points = bundle.pools[index].list_best_points(
                &bundle.get_block_centre(index),
                method.get_reference_count(size),
            );
            points.insert(0, point.encoded_values.clone());
            let multipliers = block.links.iter().map(get_multiplier).collect();
            request.blocks.push(BlockInput { block: index, multipliers, points });
            self.attempt_counts[index] += 1;
        }
        let (master, master_columns) = (&structure.master, list_master_columns(structure, &blocks));
        let multipliers: Vec<_> = master.links.iter().map(get_multiplier).collect();
        for &column in &master_columns {
            let value = base.master_values[column];
            for (index, coefficient) in master.coupling.get_column(column).iter() {
                *activities.entry(master.links[index]).or_default() += coefficient * value;
            }
            request.master_columns.push((
                column,
                master.compute_column_cost(column, &multipliers).0,
                value,
            ));
        }
        for (link, activity) in activities.into_iter().filter(|(link, _)| !is_dropped(*link)) {
            let (lower, upper) = base.get_slacks(structure, link);
            request.constraints.push((link, activity + lower, activity + upper));
        }
        let total_size: f64 = blocks.iter().map(|&block| structure.blocks[block].get_size()).sum();
        let seconds = method.seconds_per_size * size.time_factor * total_size;
        Some((GroupTarget { base, blocks, master_columns, method_index }, request, seconds))
    }

    pub fn handle_search_result(
        &mut self,
        bundle: &mut Bundle,
        target: GroupTarget,
        result: SearchResult,
        seconds: f64,
    ) {
        let objective = self.get_objective();
        self.search_count += 1;
        let GroupTarget { base, blocks, master_columns, method_index } = target;
        for solution in result.solutions.iter().rev().take(2) {
            let add_point = |(&block, bytes): (&usize, &bytes::Bytes)| {
                Some((block, bundle.add_encoded_point(block, bytes)?))
            };
            let values = master_columns.iter().zip(&solution.master_values);
            let change = Move {
                points: blocks.iter().zip(&solution.points).filter_map(add_point).collect(),
                master_changes: values
                    .map(|(&column, value)| (column, value - base.master_values[column]))
                    .collect(),
            };
            self.offer_move(&bundle.structure, &base, &change);
        }
        self.methods.record_result(
            method_index,
            objective - self.get_objective(),
            seconds,
            result.is_exhausted,
        );
    }

    /// Returns a restricted master, over all blocks unless `is_partial`, and its time limit.
    pub fn create_master(
        &mut self,
        bundle: &Bundle,
        proofs: &[BlockProof],
        is_partial: bool,
    ) -> Option<(MasterTarget, MasterRequest, f64)> {
        if bundle.added_count <= self.used_point_count {
            return None;
        }
        // Each master uses up some of the new points, of which it takes at most a few per block.
        let oldest_count = bundle.added_count.saturating_sub(4 * bundle.pools.len());
        self.used_point_count = self.used_point_count.max(oldest_count) + POINTS_PER_MASTER;
        let base =
            self.best.clone().or_else(|| Assembly::from_best_points(bundle).map(Arc::new))?;
        let (structure, is_partial) = (&*bundle.structure, is_partial && base.is_feasible);
        let (blocks, master_columns) = if is_partial {
            let blocks =
                self.select_blocks(bundle, proofs, &base, self.master_block_count as usize);
            let master_columns = list_master_columns(structure, &blocks);
            (blocks, master_columns)
        } else {
            ((0..structure.blocks.len()).collect(), (0..structure.master.columns.len()).collect())
        };
        let point_count = *MASTER_POINT_COUNTS.choose(&mut self.random)?;
        let (request, columns) =
            MasterRequest::new(bundle, &base, &blocks, master_columns, point_count);
        let seconds = if is_partial { MASTER_SECONDS } else { 3.0 * MASTER_SECONDS };
        Some((MasterTarget { base, columns, is_partial }, request, seconds))
    }

    pub fn handle_master_result(
        &mut self,
        structure: &Structure,
        target: MasterTarget,
        values: Option<&[u8]>,
        is_optimal: bool,
    ) {
        if target.is_partial {
            let count = self.master_block_count * if is_optimal { 1.05 } else { 0.85 };
            self.master_block_count = count.max(4.0).min(structure.blocks.len() as f64);
        }
        if let Some(change) = values.and_then(|bytes| target.columns.decode_move(bytes)) {
            self.offer_move(structure, &target.base, &change);
        }
    }
}

/// Returns the positive part of the gap of `assembly` that lies in `block`: its cost above its bound.
fn compute_block_gap(
    bundle: &Bundle,
    proofs: &[BlockProof],
    assembly: &Assembly,
    block: usize,
) -> f64 {
    let centre = bundle.get_block_centre(block);
    let excess = assembly.points[block].compute_value(&centre)
        - bundle.pools[block].compute_minimum(&centre);
    let open_gap = Some(proofs[block].get_gap()).filter(|gap| gap.is_finite()).unwrap_or(0.0);
    excess.max(0.0) + open_gap + 1e-2 * bundle.structure.cost_scale
}

/// Returns the master columns that share a link with one of `blocks`.
fn list_master_columns(structure: &Structure, blocks: &[usize]) -> Vec<usize> {
    let master = &structure.master;
    let links = blocks.iter().flat_map(|&block| &structure.blocks[block].links);
    let rows = links.filter_map(|link| master.links.binary_search(link).ok());
    let mut columns: Vec<_> =
        rows.flat_map(|row| master.coupling.get_row(row).iter()).map(|entry| entry.0).collect();
    columns.sort_unstable();
    columns.dedup();
    columns
}
