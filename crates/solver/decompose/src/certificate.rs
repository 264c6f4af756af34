//! The terms of a block bound, for its confirmation and for the audit export. See `docs/user/audit.md`.

use shunter_model::Problem;
use shunter_relax::CertifiedBound;
use shunter_task::SubMip;
use shunter_tree::{LeafId, Refinement};

use crate::{
    evaluation::BlockProof,
    proof::{build_block_problem, describe_proof, list_branching_sums},
    snapshot::decode_certificate,
    structure::{Block, LinkOrigin, Structure},
};

/// Returns the root id of a proof of the sub-MIP, and the problem that its tree refers to.
pub type PresolveProof = fn(&SubMip) -> Option<(LeafId, Problem)>;

/// The terms of a Lagrangian bound. Indices are those of the decomposed problem.
pub struct Certificate {
    pub bound: f64,
    /// The cuts and the column bounds hold for the points up to this objective.
    pub objective_limit: f64,
    pub cuts: Vec<CutRecord>,
    /// The `(column, lower, upper)` that are tighter than in the problem.
    pub column_bounds: Vec<(usize, f64, f64)>,
    /// `(row, multiplier)`.
    pub linking_rows: Vec<(usize, f64)>,
    /// `(column, block, multiplier)`.
    pub copies: Vec<(usize, usize, f64)>,
    pub blocks: Vec<BlockRecord>,
}

pub struct CutRecord {
    pub lower: f64,
    pub upper: f64,
    pub columns: Vec<u32>,
    pub coefficients: Vec<f64>,
    /// 0 for a cut within a block.
    pub multiplier: f64,
}

pub struct BlockRecord {
    pub columns: Vec<usize>,
    pub rows: Vec<usize>,
    pub cuts: Vec<usize>,
    pub bound: f64,
    /// `None` if the bound is the result of one task.
    pub tree: Option<TreeRecord>,
}

/// A tree that bounds `factor * Lagrangian cost + offset`.
pub struct TreeRecord {
    pub factor: f64,
    pub offset: f64,
    pub presolved: Problem,
    pub root_id: LeafId,
    pub refinements: Vec<Refinement>,
    pub open_leaves: Vec<(LeafId, f64)>,
}

/// Sums the terms in `payload`. Returns `None` unless it is a certificate of this kind.
pub fn evaluate_certificate(payload: &[u8], problem: &Problem) -> Option<CertifiedBound> {
    let (structure, evaluation) = decode_certificate(payload, problem)?;
    let sum =
        evaluation.sum_terms(problem, structure.compute_constant_term(&evaluation.multipliers));
    Some(sum.min(CertifiedBound::from_remote_bound(structure.cuts.objective_limit)))
}

/// `payload` is a certificate, or a published state that includes one.
pub fn read_certificate(
    payload: &[u8],
    problem: &Problem,
    presolve_proof: PresolveProof,
) -> Option<Certificate> {
    let (structure, evaluation) = decode_certificate(payload, problem)?;
    let (row_count, objective_limit) = (problem.row_count(), structure.cuts.objective_limit);
    let cuts = structure.cuts.iter_rows(problem).skip(row_count).map(|cut| CutRecord {
        lower: cut.lower,
        upper: cut.upper,
        columns: cut.entries.indices.into(),
        coefficients: cut.entries.values.into(),
        multiplier: 0.0,
    });
    let (mut cuts, mut linking_rows, mut copies) = (Vec::from_iter(cuts), Vec::new(), Vec::new());
    for (link, &multiplier) in structure.links.iter().zip(&evaluation.multipliers) {
        match link.origin {
            LinkOrigin::Row(row) if row < row_count => linking_rows.push((row, multiplier)),
            LinkOrigin::Row(row) => cuts[row - row_count].multiplier = multiplier,
            LinkOrigin::Copy { column, block } => copies.push((column, block as usize, multiplier)),
        }
    }
    let create_record = |(block, proof): (&Block, &BlockProof)| {
        let (rows, cuts) = structure.split_rows(block);
        let multipliers = block.gather_multipliers(&evaluation.multipliers);
        BlockRecord {
            columns: block.columns.clone(),
            rows: rows.into(),
            cuts: cuts.iter().map(|row| row - row_count).collect(),
            bound: proof.bound.get_value(),
            tree: create_tree_record(&structure, block, &multipliers, proof, presolve_proof),
        }
    };
    Some(Certificate {
        bound: evaluation.compute_bound(problem).get_value().min(objective_limit),
        objective_limit,
        cuts,
        column_bounds: list_tightened_bounds(&structure),
        linking_rows,
        copies,
        blocks: structure.blocks.iter().zip(&evaluation.proofs).map(create_record).collect(),
    })
}

fn list_tightened_bounds(
    Structure { problem, blocks, master, .. }: &Structure,
) -> Vec<(usize, f64, f64)> {
    let get_bounds = |problem: &Problem, column: usize| {
        (problem.column_lower[column], problem.column_upper[column])
    };
    let mut bounds = Vec::new();
    for block in blocks.iter().chain([master]) {
        for (index, &column) in block.columns.iter().enumerate() {
            let (lower, upper) = get_bounds(&block.problem, index);
            if (lower, upper) != get_bounds(problem, column) {
                bounds.push((column, lower, upper));
            }
        }
    }
    bounds.sort_by_key(|entry| entry.0);
    bounds.dedup();
    bounds
}

/// The presolve of a block is repeated here, because the state would be far larger with its result.
fn create_tree_record(
    structure: &Structure,
    block: &Block,
    multipliers: &[f64],
    proof: &BlockProof,
    presolve_proof: PresolveProof,
) -> Option<TreeRecord> {
    let tree =
        proof.tree.as_ref().filter(|tree| tree.compute_bound() >= proof.bound.get_value())?;
    let scaling = tree.region.scaling;
    let problem = scaling.scale_problem(build_block_problem(block, multipliers).0);
    let sums = list_branching_sums(structure, block);
    let (root_id, presolved) = presolve_proof(&describe_proof(SubMip::new(&problem, 0.0), &sums))?;
    (root_id == tree.region.tree.root_id).then_some(TreeRecord {
        factor: scaling.factor,
        offset: scaling.offset,
        presolved,
        root_id,
        refinements: tree.audit_log.clone()?,
        open_leaves: tree.list_open_leaves(),
    })
}
