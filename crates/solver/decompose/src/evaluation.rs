//! The certified Lagrangian bound at one vector of multipliers: a proof for each block.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_model::Problem;
use shunter_relax::CertifiedBound;
use shunter_tree::GuardedBound;

use crate::{
    block_tree::{BlockTree, LeafSet},
    bundle::Bundle,
    costs::{bound_offset_residual, sum_bounds},
    proof::{ProofRequest, ProofResult},
    protocol::{ContentHash, encode_value},
    structure::Block,
};

const SECONDS_PER_SIZE: f64 = 300e-6;
/// Time limits double up to this value, and beyond it only while a task ends in its root.
const CHECKPOINT_SECONDS: f64 = 12.0;
/// A block that reaches this limit keeps its bound. An unbounded block does so at once.
const MAX_TIME_LIMIT_SECONDS: f64 = 3600.0;
/// A block without links is solved only once. Unless another thread waits for its leaves, it gets the time for a
/// whole small search.
const MIN_INDEPENDENT_SECONDS: f64 = 1.0;
const MAX_TASKS_PER_BLOCK: usize = 16;
/// A task with fewer new nodes has ended in its root.
const MIN_NODE_COUNT: usize = 2;
/// A block whose tree has more nodes is tractable.
const TRACTABLE_NODE_COUNT: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BlockProof {
    /// Covers the rows, the column bounds and the costs.
    problem_hash: ContentHash,
    /// The evaluation that created this proof.
    generation: u64,
    /// `None` until a task has left several open leaves.
    pub tree: Option<BlockTree>,
    /// Certified.
    pub bound: GuardedBound,
    /// The lowest Lagrangian cost of a known point.
    pub best_value: f64,
    pub has_result: bool,
    pub is_closed: bool,
    /// Whether a task has closed the block or built a tree.
    pub is_tractable: bool,
    /// Of the next task.
    time_limit_seconds: f64,
    /// The time of the finished tasks.
    pub spent_seconds: f64,
    #[serde(skip)]
    running_count: usize,
    #[serde(skip)]
    is_lp_assigned: bool,
}

/// What a proof task is for.
pub(crate) struct ProofTarget {
    pub block: usize,
    generation: u64,
    scope: Scope,
}

enum Scope {
    Lp,
    Root,
    /// With the node count of the tree in the request.
    Leaves(LeafSet, usize),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Evaluation {
    pub generation: u64,
    pub multipliers: Vec<f64>,
    constant_term: GuardedBound,
    pub proofs: Vec<BlockProof>,
}

pub(crate) fn get_first_time_limit(block_size: f64) -> f64 {
    (SECONDS_PER_SIZE * block_size).clamp(0.1, CHECKPOINT_SECONDS)
}

impl BlockProof {
    fn new(block: &Block, problem_hash: ContentHash, generation: u64, time_factor: f64) -> Self {
        Self {
            problem_hash,
            generation,
            tree: None,
            bound: f64::NEG_INFINITY.into(),
            best_value: f64::INFINITY,
            has_result: false,
            is_closed: false,
            is_tractable: false,
            time_limit_seconds: get_first_time_limit(time_factor * block.get_size()),
            spent_seconds: 0.0,
            running_count: 0,
            is_lp_assigned: false,
        }
    }

    pub fn get_gap(&self) -> f64 {
        (self.best_value - self.bound.get_value()).max(0.0)
    }

    /// Returns the bound of the part of the block that needs a task, if there is one.
    fn get_free_bound(&self) -> Option<f64> {
        match &self.tree {
            _ if self.is_closed => None,
            Some(tree) => tree.get_free_bound(),
            None => (self.running_count == 0).then_some(self.bound.get_value()),
        }
    }

    fn apply_result(
        &mut self,
        scope: &Scope,
        result: ProofResult,
        is_preempted: bool,
        is_audited: bool,
    ) {
        let node_count =
            result.region.as_ref().map_or(1, |region| region.tree.subtree.nodes().len());
        let is_exhausted =
            result.region.iter().all(|region| region.tree.subtree.count_open_leaves() == 0);
        let mut new_node_count = node_count;
        if let (Scope::Leaves(ids, previous_count), Some(tree)) = (scope, &mut self.tree) {
            new_node_count = node_count.abs_diff(*previous_count);
            result.region.into_iter().for_each(|region| tree.refine_leaves(ids, region.tree));
            self.bound.raise_value(tree.compute_bound());
            self.is_closed |= tree.region.tree.subtree.count_open_leaves() == 0;
        } else {
            self.bound.raise_value(result.bound);
            self.is_closed |= is_exhausted;
            if self.tree.is_none() && !is_exhausted && node_count > 1 {
                self.tree = result.region.map(|region| BlockTree::new(region, is_audited));
            }
        }
        // While other threads share the block, a short limit leads to the next split sooner.
        if !is_preempted && !is_exhausted && self.running_count == 0 {
            let seconds = self.time_limit_seconds;
            if new_node_count < MIN_NODE_COUNT {
                self.time_limit_seconds *= 2.0;
            } else if self.has_result {
                self.time_limit_seconds = seconds.max(CHECKPOINT_SECONDS.min(2.0 * seconds));
            }
        }
        self.is_closed |= self.time_limit_seconds > MAX_TIME_LIMIT_SECONDS;
        self.is_tractable |= is_exhausted || node_count > TRACTABLE_NODE_COUNT;
        self.has_result |= !is_preempted || self.is_closed;
    }
}

impl Evaluation {
    /// Takes over each proof of `previous` whose problem is unchanged, unless it was closed with more
    /// than `tolerance`.
    pub fn new(bundle: &Bundle, previous: Option<&Self>, tolerance: f64, time_factor: f64) -> Self {
        let generation = previous.map_or(0, |previous| previous.generation + 1);
        let reusable: rustc_hash::FxHashMap<_, _> =
            (previous.iter().flat_map(|previous| &previous.proofs))
                .filter(|proof| !proof.is_closed || proof.get_gap() <= tolerance)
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
            constant_term: bundle
                .structure
                .compute_constant_term(&bundle.centre)
                .get_value()
                .into(),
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

    pub fn compute_bound(&self, problem: &Problem) -> CertifiedBound {
        self.sum_terms(problem, CertifiedBound::from_remote_bound(self.constant_term.get_value()))
    }

    pub fn sum_terms(&self, problem: &Problem, constant_term: CertifiedBound) -> CertifiedBound {
        let bounds = self.proofs.iter().map(|proof| proof.bound.get_value());
        let outer_terms = [constant_term, bound_offset_residual(problem)];
        sum_bounds(bounds.map(CertifiedBound::from_remote_bound).chain(outer_terms))
    }

    /// Only the audit export reads the trees of a certificate.
    pub fn copy_for_certificate(&self, is_audited: bool) -> Self {
        let copy_proof = |proof: &BlockProof| BlockProof {
            tree: proof.tree.as_ref().filter(|_| is_audited).cloned(),
            ..*proof
        };
        Self {
            multipliers: self.multipliers.clone(),
            proofs: self.proofs.iter().map(copy_proof).collect(),
            ..*self
        }
    }

    /// Selects the next of `blocks`: the largest one without a result, and then the one with the most
    /// gap per second so far. Leaves within `tolerance` of the best point need no search.
    pub fn select_block(
        &self,
        blocks: impl Iterator<Item = usize>,
        tolerance: f64,
    ) -> Option<usize> {
        let rate_block = |block: usize| {
            let proof = &self.proofs[block];
            let gap = proof.best_value - proof.get_free_bound()?;
            let assigned_seconds = (proof.running_count + 1) as f64 * proof.time_limit_seconds;
            let priority = match proof.has_result {
                true => gap.min(1e30) / (proof.spent_seconds + assigned_seconds),
                false => proof.time_limit_seconds,
            };
            (gap > tolerance).then_some((!proof.has_result, priority, block))
        };
        let best = blocks
            .filter_map(rate_block)
            .max_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        best.map(|(_, _, block)| block)
    }

    /// Selects a block that lacks a bound although each block has been assigned.
    pub fn select_unbounded_block(&self) -> Option<usize> {
        let lacks_bound = |proof: &BlockProof| {
            !proof.has_result
                && !proof.is_lp_assigned
                && proof.bound.get_value() == f64::NEG_INFINITY
        };
        let block = self.proofs.iter().position(lacks_bound)?;
        self.proofs.iter().all(|proof| proof.has_result || proof.running_count > 0).then_some(block)
    }

    /// Returns a task for `block` and its time limit: a search of its part of `thread_count` threads, or
    /// only its LP if no part is free.
    pub fn create_request(
        &mut self,
        bundle: &Bundle,
        block: usize,
        objective_magnitude: f64,
        thread_count: usize,
    ) -> (ProofTarget, ProofRequest, f64) {
        let open_count = self.proofs.iter().filter(|proof| !proof.is_closed).count();
        let task_count = thread_count.div_ceil(open_count.max(1)).min(MAX_TASKS_PER_BLOCK);
        let (proof, mut region) = (&mut self.proofs[block], None);
        let is_lp_only = proof.get_free_bound().is_none();
        let scope = match &mut proof.tree {
            _ if is_lp_only => Scope::Lp,
            None => Scope::Root,
            Some(tree) => {
                let (ids, leaves) =
                    tree.assign_leaves(task_count.saturating_sub(proof.running_count));
                Scope::Leaves(ids, region.insert(leaves).tree.subtree.nodes().len())
            }
        };
        proof.is_lp_assigned |= is_lp_only;
        proof.running_count += usize::from(!is_lp_only);
        let multipliers = bundle.structure.blocks[block].gather_multipliers(&self.multipliers);
        if multipliers.is_empty() && open_count > thread_count {
            proof.time_limit_seconds = proof.time_limit_seconds.max(MIN_INDEPENDENT_SECONDS);
        }
        let request = ProofRequest {
            block,
            start: bundle.pools[block].list_best_points(&multipliers, 1).pop(),
            multipliers,
            region,
            objective_magnitude,
            is_lp_only,
        };
        (
            ProofTarget { block, generation: proof.generation, scope },
            request,
            proof.time_limit_seconds,
        )
    }

    /// Returns whether a result for `target` would still count.
    pub fn is_open(&self, target: &ProofTarget) -> bool {
        let proof = &self.proofs[target.block];
        let is_superseded = proof.has_result && matches!(target.scope, Scope::Lp);
        proof.generation == target.generation && !proof.is_closed && !is_superseded
    }

    fn find_proof(&mut self, target: &ProofTarget) -> Option<&mut BlockProof> {
        Some(&mut self.proofs[target.block]).filter(|proof| proof.generation == target.generation)
    }

    /// Lets another task work on `target`. It is called once for each task.
    pub fn release_target(&mut self, target: &ProofTarget) {
        let Some(proof) = self.find_proof(target) else { return };
        if let (Scope::Leaves(ids, _), Some(tree)) = (&target.scope, &mut proof.tree) {
            tree.release_leaves(|id| ids.contains(id));
        }
        proof.running_count -= usize::from(!matches!(target.scope, Scope::Lp));
    }

    /// Forgets all tasks.
    pub fn release_all_targets(&mut self) {
        for proof in &mut self.proofs {
            proof.running_count = 0;
            proof.tree.iter_mut().for_each(|tree| tree.release_leaves(|_| true));
        }
    }

    pub fn handle_result(
        &mut self,
        target: &ProofTarget,
        result: ProofResult,
        seconds: f64,
        is_preempted: bool,
        is_audited: bool,
    ) {
        let Some(proof) = self.find_proof(target) else { return };
        if matches!(target.scope, Scope::Lp) {
            proof.bound.raise_value(result.bound);
        } else {
            proof.spent_seconds += seconds;
            proof.apply_result(&target.scope, result, is_preempted, is_audited);
            tracing::trace!(
                target.block,
                bound = proof.bound.get_value(),
                proof.best_value,
                proof.spent_seconds,
                proof.is_closed,
                "block bound"
            );
        }
    }
}
