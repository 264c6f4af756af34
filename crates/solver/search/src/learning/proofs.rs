//! Conflict analysis by dual proofs: the row that pruned a node prunes and fixes at other nodes.
//!
//! The duals `y` of a pruned node give `(c - A'y) x <= threshold - y'b`, and a Farkas ray gives the
//! same without `c` and the threshold. That row holds at every point of interest, whatever `y` is.

use shunter_model::SparseVector;
use shunter_relax::{LpStatus, get_rounding_error_factor};

use crate::{
    domain::{BoundChange, Domain, Infeasible},
    relaxation::Relaxation,
};

const MAX_PROOF_COUNT: usize = 200;
/// A proof is dropped after this many nodes at which it deduced nothing.
const MAX_AGE: u32 = 100;
/// Covers the rounding error of a proof's slack at a node.
const SLACK_ERROR: f64 = 1e-6;

/// `sum(value * x[column]) <= limit`, on integer columns, less the threshold if `uses_threshold`.
#[derive(Clone)]
struct Proof {
    /// Each term is `value * (x - reference)`, which is not negative.
    terms: Vec<Term>,
    limit: f64,
    uses_threshold: bool,
    age: u32,
}

#[derive(Clone, Copy)]
struct Term {
    column: u32,
    value: f64,
    reference: f64,
}

/// The proofs of one thread.
#[derive(Clone)]
pub(crate) struct ProofPool {
    proofs: Vec<Proof>,
    /// Bounds that hold in every task, for all columns.
    lower: Vec<f64>,
    upper: Vec<f64>,
    /// Each reduced cost and the sum of the absolute values of its terms.
    reduced_costs: Vec<(f64, f64)>,
    /// The conflicts that may still be analyzed. Deductions earn more.
    credit: f64,
}

impl ProofPool {
    pub fn new(root_domain: &Domain) -> Self {
        let (lower, upper) = (root_domain.get_lower().to_vec(), root_domain.get_upper().to_vec());
        Self { proofs: Vec::new(), lower, upper, reduced_costs: Vec::new(), credit: 100.0 }
    }

    pub fn tighten_global_bounds(&mut self, changes: impl Iterator<Item = BoundChange>) {
        for change in changes {
            let bounds = if change.is_upper { &mut self.upper } else { &mut self.lower };
            bounds[change.column as usize] = change.value;
        }
    }

    /// Learns from a node whose LP ended with `status` and was pruned, as often as that has paid.
    fn learn_from_pruned_node(
        &mut self,
        relaxation: &mut Relaxation,
        status: LpStatus,
        threshold: f64,
    ) {
        self.credit += if status == LpStatus::Infeasible { 1.0 } else { 0.02 };
        if self.credit < 1.0 {
            return;
        }
        self.credit -= 1.0;
        let max_length = 30 + relaxation.problem.column_count() / 4;
        if let Some(proof) = self.analyze_lp(relaxation, status, threshold)
            && proof.terms.len() <= max_length
            && self.proofs.len() < MAX_PROOF_COUNT
        {
            self.proofs.push(proof);
        }
    }

    /// Returns the proof that prunes the node, after the domain has learned a conflict from it.
    fn analyze_lp(
        &mut self,
        relaxation: &mut Relaxation,
        status: LpStatus,
        threshold: f64,
    ) -> Option<Proof> {
        if relaxation.has_local_cuts {
            return None;
        }
        let uses_threshold = status != LpStatus::Infeasible;
        let multipliers = match uses_threshold {
            true => relaxation.lp.get_row_duals().to_vec(),
            false => relaxation.lp.get_farkas_ray().to_vec(),
        };
        let proof = self.build_proof(relaxation, &multipliers, uses_threshold)?;
        let violation = -proof.compute_slack(&relaxation.domain, threshold);
        (violation > 0.0).then(|| {
            let (indices, values): (Vec<_>, Vec<_>) =
                proof.terms.iter().map(|term| (term.column, term.value)).unzip();
            relaxation.domain.analyze_violated_row(
                SparseVector { indices: &indices, values: &values },
                violation,
            );
            proof
        })
    }

    /// Returns `None` if a column with a possibly nonzero reduced cost lacks the bound for it.
    fn build_proof(
        &mut self,
        relaxation: &Relaxation,
        multipliers: &[f64],
        uses_threshold: bool,
    ) -> Option<Proof> {
        let problem = relaxation.lp.get_problem();
        let weight = f64::from(u8::from(uses_threshold));
        self.reduced_costs.clear();
        self.reduced_costs
            .extend(problem.objective.iter().map(|cost| (weight * cost, weight * cost.abs())));
        let mut constant = weight * problem.objective_offset;
        let mut magnitude = constant.abs();
        for (row, &multiplier) in multipliers.iter().enumerate().filter(|(_, value)| **value != 0.0)
        {
            let side =
                if multiplier > 0.0 { problem.row_lower[row] } else { problem.row_upper[row] };
            if side.is_finite() {
                constant += multiplier * side;
                magnitude += (multiplier * side).abs();
                for (column, value) in problem.get_row(row).iter() {
                    self.reduced_costs[column].0 -= multiplier * value;
                    self.reduced_costs[column].1 += (multiplier * value).abs();
                }
            }
        }
        let factor = get_rounding_error_factor(problem.row_count() + problem.column_count() + 4);
        let mut terms = Vec::new();
        for (column, &(value, size)) in
            self.reduced_costs.iter().enumerate().filter(|(_, entry)| entry.1 > 0.0)
        {
            let (lower, upper) = (self.lower[column], self.upper[column]);
            let reference = if value > 0.0 { lower } else { upper };
            // If the sign is certain, shrinking the value by its error keeps the term a lower bound.
            let safe_size = value.abs() - factor * size;
            magnitude +=
                size * if safe_size > 0.0 { reference.abs() } else { lower.abs().max(upper.abs()) };
            constant += value * reference;
            if problem.is_integer[column] && safe_size > 1e-9 && lower < upper {
                terms.push(Term {
                    column: column as u32,
                    value: safe_size.copysign(value),
                    reference,
                });
            }
        }
        let limit = 4.0 * factor * magnitude - constant + SLACK_ERROR;
        limit.is_finite().then_some(Proof { terms, limit, uses_threshold, age: 0 })
    }

    /// Applies each proof once, and propagates the rows.
    pub fn propagate(&mut self, domain: &mut Domain, threshold: f64) -> Result<(), Infeasible> {
        self.proofs.retain(|proof| proof.age < MAX_AGE);
        for proof in &mut self.proofs {
            let slack = proof.compute_slack(domain, threshold);
            if slack < 0.0 {
                (proof.age, self.credit) = (0, self.credit + 5.0);
                return Err(Infeasible);
            }
            proof.age += 1;
            for &Term { column, value, .. } in &proof.terms {
                let column = column as usize;
                let (lower, upper) = (domain.get_lower()[column], domain.get_upper()[column]);
                if value.abs() * (upper - lower) > slack && slack < 1e9 * value.abs() {
                    let step = (slack / value.abs()).floor();
                    proof.age = 0;
                    domain.tighten_bound(match value > 0.0 {
                        true => BoundChange::upper(column, lower + step),
                        false => BoundChange::lower(column, upper - step),
                    })?;
                }
            }
        }
        domain.propagate()
    }
}

impl Relaxation {
    /// See [`ProofPool::learn_from_pruned_node`].
    pub fn learn_from_pruned_node(&mut self, status: LpStatus, threshold: f64) {
        if let Some(mut proofs) = self.proofs.take() {
            proofs.learn_from_pruned_node(self, status, threshold);
            self.proofs = Some(proofs);
        }
    }

    /// Learns a conflict from an LP that ended with `status`, and keeps no proof.
    pub fn learn_conflict_from_lp(&mut self, status: LpStatus, threshold: f64) {
        if let Some(mut proofs) = self.proofs.take() {
            proofs.analyze_lp(self, status, threshold);
            self.proofs = Some(proofs);
        }
    }
}

impl Proof {
    /// Returns an upper bound on the slack of the proof in `domain`.
    fn compute_slack(&self, domain: &Domain, threshold: f64) -> f64 {
        let (lower, upper) = (domain.get_lower(), domain.get_upper());
        let get_term = |&Term { column, value, reference }: &Term| {
            value * (if value > 0.0 { lower } else { upper }[column as usize] - reference)
        };
        let activity: f64 = self.terms.iter().map(get_term).sum();
        let threshold = if self.uses_threshold { threshold } else { 0.0 };
        let magnitude = activity + self.limit.abs() + threshold.abs();
        self.limit + threshold - activity
            + get_rounding_error_factor(self.terms.len() + 4) * magnitude
    }
}
