//! The certified Lagrangian bound at one vector of multipliers: a tree for each block.
//!
//! The parts of a block and its closed leaves always cover the block. A result replaces the part that it
//! was requested for, so a second result for that part finds nothing to replace.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_relax::CertifiedBound;
use shunter_task::SubMipTree;
use shunter_tree::{Subtree, SubtreeNode};

use crate::{
    bundle::Bundle,
    costs::sum_bounds,
    proof::{ProofRequest, ProofResult, Region},
    protocol::{ContentHash, encode_value},
    structure::Block,
};

const SECONDS_PER_SIZE: f64 = 300e-6;
/// Time limits double up to this value, and beyond it only while a task ends before its first branch.
const CHECKPOINT_SECONDS: f64 = 12.0;
/// A part that reaches this limit keeps its bound. An unbounded block does so at once.
const MAX_TIME_LIMIT_SECONDS: f64 = 3600.0;
/// Each part repeats the root of its block, so it has at least this many leaves.
const MIN_LEAF_COUNT: usize = 2;
const MAX_SPLIT_COUNT: usize = 6;
/// A task with fewer new nodes has spent most of its time on the root.
const MIN_NODE_COUNT: usize = 32;
/// A block whose tree has more nodes is tractable.
const TRACTABLE_NODE_COUNT: usize = 4;

/// The leaves of a block that one task searches.
#[derive(Clone, Serialize, Deserialize)]
struct Part {
    /// Unique within its [`BlockProof`].
    number: u64,
    region: Option<Region>,
    bound: f64,
    time_limit_seconds: f64,
    #[serde(skip)]
    is_assigned: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BlockProof {
    /// Covers the rows, the column bounds and the costs.
    problem_hash: ContentHash,
    /// The evaluation that created this proof.
    generation: u64,
    parts: Vec<Part>,
    part_count: u64,
    closed_bound: f64,
    pub lp_bound: f64,
    /// The lowest Lagrangian cost of a known point.
    pub best_value: f64,
    pub has_result: bool,
    /// Whether a task has closed its part or built a tree.
    pub is_tractable: bool,
    /// The time limits of all tasks so far.
    assigned_seconds: f64,
    #[serde(skip)]
    is_lp_assigned: bool,
}

/// What a proof task is for.
#[derive(Clone, Copy)]
pub(crate) struct ProofTarget {
    pub block: usize,
    generation: u64,
    /// `None` for the LP bound.
    part_number: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Evaluation {
    pub generation: u64,
    pub multipliers: Vec<f64>,
    constant_term: f64,
    pub proofs: Vec<BlockProof>,
}

pub(crate) fn get_first_time_limit(block_size: f64) -> f64 {
    (SECONDS_PER_SIZE * block_size).clamp(0.1, CHECKPOINT_SECONDS)
}

impl BlockProof {
    fn new(block: &Block, problem_hash: ContentHash, generation: u64, time_factor: f64) -> Self {
        let time_limit_seconds = get_first_time_limit(time_factor * block.get_size());
        let bound = f64::NEG_INFINITY;
        Self {
            problem_hash,
            generation,
            parts: vec![Part {
                number: 0,
                region: None,
                bound,
                time_limit_seconds,
                is_assigned: false,
            }],
            part_count: 1,
            closed_bound: f64::INFINITY,
            lp_bound: bound,
            best_value: f64::INFINITY,
            has_result: false,
            is_tractable: false,
            assigned_seconds: 0.0,
            is_lp_assigned: false,
        }
    }

    pub fn get_bound(&self) -> f64 {
        self.parts
            .iter()
            .map(|part| part.bound)
            .fold(self.closed_bound, f64::min)
            .max(self.lp_bound)
    }

    pub fn is_closed(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn is_closed_at_once(&self) -> bool {
        self.is_closed() && self.part_count == 1
    }

    /// Replaces `part` with what `result` leaves of it, in up to `split_count` parts.
    fn refine_part(
        &mut self,
        part: Part,
        result: ProofResult,
        split_count: usize,
        time_factor: f64,
    ) {
        let bound = part.bound.max(result.bound);
        self.is_tractable |= (result.remainder.iter())
            .all(|region| region.tree.subtree.nodes().len() > TRACTABLE_NODE_COUNT);
        let Some(Region { tree, scaling }) =
            result.remainder.filter(|_| part.time_limit_seconds < MAX_TIME_LIMIT_SECONDS)
        else {
            self.closed_bound = self.closed_bound.min(bound);
            return;
        };
        let convert_bound = |value: f64| scaling.convert_bound(value).get_value().max(bound);
        self.closed_bound = self.closed_bound.min(convert_bound(tree.cutoff));
        let previous_size = part.region.map_or(1, |region| region.tree.subtree.nodes().len());
        let mut time_limit_seconds = time_factor * part.time_limit_seconds;
        if tree.subtree.nodes().len().abs_diff(previous_size) > MIN_NODE_COUNT {
            time_limit_seconds =
                time_limit_seconds.min(CHECKPOINT_SECONDS.max(part.time_limit_seconds));
        }
        let has_changed = tree.subtree.nodes().len() != previous_size;
        let subtrees = split_subtree(&tree.subtree, if has_changed { split_count } else { 1 });
        // While threads are free, a short limit leads to the next split sooner.
        if subtrees.len() > 1 || (previous_size == 1 && tree.subtree.nodes().len() > MIN_NODE_COUNT)
        {
            time_limit_seconds = part.time_limit_seconds;
        }
        for (leaf_bound, subtree) in subtrees {
            self.parts.push(Part {
                number: self.part_count,
                region: Some(Region {
                    tree: SubMipTree { subtree, pseudocosts: tree.pseudocosts.clone(), ..tree },
                    scaling,
                }),
                bound: convert_bound(leaf_bound),
                time_limit_seconds,
                is_assigned: false,
            });
            self.part_count += 1;
        }
    }
}

/// Distributes the open leaves round-robin by bound. Returns each subtree with its lowest bound.
fn split_subtree(subtree: &Subtree, max_count: usize) -> Vec<(f64, Subtree)> {
    const CLOSED: SubtreeNode = SubtreeNode::Closed { solution_count: 0 };
    let get_leaf = |(index, node): (usize, &SubtreeNode)| match *node {
        SubtreeNode::Open { bound } => Some((bound, index)),
        _ => None,
    };
    let mut leaves: Vec<_> = subtree.nodes().iter().enumerate().filter_map(get_leaf).collect();
    leaves.sort_by(|left, right| left.0.total_cmp(&right.0));
    let count = (leaves.len() / MIN_LEAF_COUNT).clamp(1, max_count).min(leaves.len());
    let mut owners = vec![None; subtree.nodes().len()];
    leaves.iter().enumerate().for_each(|(rank, leaf)| owners[leaf.1] = Some(rank % count));
    let extract_part = |part: usize| {
        let mut nodes = Vec::new();
        for (&node, owner) in subtree.nodes().iter().zip(&owners) {
            nodes.push(if owner.is_none_or(|owner| owner == part) { node } else { CLOSED });
            while let [.., SubtreeNode::Branch(_), CLOSED, CLOSED] = nodes[..] {
                nodes.splice(nodes.len() - 3.., [CLOSED]);
            }
        }
        (leaves[part].0, Subtree::try_from(nodes).expect("closing leaves keeps the tree full"))
    };
    (0..count).map(extract_part).collect()
}

impl Evaluation {
    /// Takes over each proof of `previous` whose problem is unchanged, unless it was closed with more
    /// than `tolerance`.
    pub fn new(bundle: &Bundle, previous: Option<&Self>, tolerance: f64, time_factor: f64) -> Self {
        let generation = previous.map_or(0, |previous| previous.generation + 1);
        let reusable: rustc_hash::FxHashMap<_, _> =
            (previous.iter().flat_map(|previous| &previous.proofs))
                .filter(|proof| proof.best_value - proof.closed_bound <= tolerance)
                .map(|proof| (proof.problem_hash, proof))
                .collect();
        let create_proof = |block: &Block| {
            let costs = block.compute_costs(&block.gather_multipliers(&bundle.centre));
            let identity = (
                &block.columns,
                Bytes::from(block.problem.encode_blob()),
                costs.costs,
                costs.correction.get_value(),
            );
            let hash = ContentHash::from_bytes(&encode_value(&identity));
            let proof = reusable.get(&hash).copied().cloned();
            proof.unwrap_or_else(|| BlockProof::new(block, hash, generation, time_factor))
        };
        let mut evaluation = Self {
            generation,
            multipliers: bundle.centre.clone(),
            constant_term: bundle.structure.compute_constant_term(&bundle.centre).get_value(),
            proofs: bundle.structure.blocks.iter().map(create_proof).collect(),
        };
        evaluation.update_best_values(bundle);
        evaluation
    }

    pub fn update_best_values(&mut self, bundle: &Bundle) {
        for (index, block) in bundle.structure.blocks.iter().enumerate() {
            let multipliers = block.gather_multipliers(&self.multipliers);
            self.proofs[index].best_value = bundle.pools[index].compute_minimum(&multipliers);
        }
    }

    pub fn compute_bound(&self) -> CertifiedBound {
        let terms = self.proofs.iter().map(BlockProof::get_bound).chain([self.constant_term]);
        sum_bounds(terms.map(CertifiedBound::from_remote_bound))
    }

    /// Selects the next part among `blocks`: the largest block without a result, and then the one with
    /// the most gap per second so far. A part within `tolerance` of the best point needs no search.
    pub fn select_part(
        &self,
        blocks: impl Iterator<Item = usize>,
        tolerance: f64,
    ) -> Option<ProofTarget> {
        let rate_block = |block: usize| {
            let proof = &self.proofs[block];
            let parts = proof.parts.iter().filter(|part| !part.is_assigned);
            let part = parts.min_by(|left, right| left.bound.total_cmp(&right.bound))?;
            let gap = proof.best_value - part.bound;
            let priority = match proof.has_result {
                true => gap.min(1e30) / (proof.assigned_seconds + part.time_limit_seconds),
                false => part.time_limit_seconds,
            };
            let target =
                ProofTarget { block, generation: proof.generation, part_number: Some(part.number) };
            (gap > tolerance).then_some((!proof.has_result, priority, target))
        };
        let best = blocks
            .filter_map(rate_block)
            .max_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        best.map(|(_, _, target)| target)
    }

    /// Selects a block that lacks a bound although each block has been assigned.
    pub fn select_lp(&self) -> Option<ProofTarget> {
        let lacks_bound = |proof: &BlockProof| {
            !proof.has_result && !proof.is_lp_assigned && proof.lp_bound == f64::NEG_INFINITY
        };
        let block = self.proofs.iter().position(lacks_bound)?;
        let target =
            ProofTarget { block, generation: self.proofs[block].generation, part_number: None };
        self.proofs.iter().all(|proof| proof.assigned_seconds > 0.0).then_some(target)
    }

    /// Marks `target` as assigned, and returns its request and time limit.
    pub fn create_request(
        &mut self,
        bundle: &Bundle,
        target: ProofTarget,
        objective_magnitude: f64,
    ) -> (ProofRequest, f64) {
        let block = target.block;
        let index = self.find_part(target);
        let proof = &mut self.proofs[block];
        let part = &mut proof.parts[index.unwrap_or(0)];
        if index.is_some() {
            part.is_assigned = true;
            proof.assigned_seconds += part.time_limit_seconds;
        } else {
            proof.is_lp_assigned = true;
        }
        let multipliers = bundle.structure.blocks[block].gather_multipliers(&self.multipliers);
        let request = ProofRequest {
            block,
            start: bundle.pools[block].list_best_points(&multipliers, 1).pop(),
            multipliers,
            region: index.and_then(|_| part.region.clone()),
            objective_magnitude,
            is_lp_only: index.is_none(),
        };
        (request, part.time_limit_seconds)
    }

    fn find_part(&self, target: ProofTarget) -> Option<usize> {
        let proof = Some(&self.proofs[target.block])
            .filter(|proof| proof.generation == target.generation)?;
        proof.parts.iter().position(|part| Some(part.number) == target.part_number)
    }

    /// Returns whether a result for `target` would still count.
    pub fn is_open(&self, target: ProofTarget) -> bool {
        let proof = &self.proofs[target.block];
        match target.part_number {
            Some(_) => self.find_part(target).is_some(),
            None => proof.generation == target.generation && !proof.has_result,
        }
    }

    /// Lets another task work on `target`.
    pub fn release_part(&mut self, target: ProofTarget) {
        if let Some(index) = self.find_part(target) {
            self.proofs[target.block].parts[index].is_assigned = false;
        }
    }

    pub fn release_all_parts(&mut self) {
        let parts = self.proofs.iter_mut().flat_map(|proof| &mut proof.parts);
        parts.for_each(|part| part.is_assigned = false);
    }

    /// Parts are split while there are fewer than `thread_count`.
    pub fn handle_result(
        &mut self,
        target: ProofTarget,
        result: ProofResult,
        is_preempted: bool,
        thread_count: usize,
    ) {
        // The blocks without a result are expected to leave as many parts as the others.
        let searched = self.proofs.iter().filter(|proof| proof.has_result);
        let part_count = searched.clone().map(|proof| proof.parts.len()).sum::<usize>() + 1;
        let part_count = part_count * self.proofs.len() / (searched.count() + 1);
        let split_count = thread_count.div_ceil(part_count.max(1)).clamp(1, MAX_SPLIT_COUNT);
        let index = self.find_part(target);
        let proof = &mut self.proofs[target.block];
        if proof.generation == target.generation {
            proof.lp_bound = proof.lp_bound.max(result.lp_bound);
        }
        if let Some(index) = index {
            let part = proof.parts.swap_remove(index);
            tracing::trace!(
                target.block,
                result.lp_bound,
                result.bound,
                proof.best_value,
                part.time_limit_seconds,
                leaf_count =
                    result.remainder.as_ref().map(|region| region.tree.subtree.count_open_leaves()),
                "block bound"
            );
            proof.refine_part(part, result, split_count, if is_preempted { 1.0 } else { 2.0 });
            proof.has_result |= !is_preempted || proof.is_closed();
        }
    }
}
