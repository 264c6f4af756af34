//! Strong branching on 16 children at once, one in each single-precision SIMD lane.
//!
//! The children of a node share its factorization and its matrix, so one pass over each serves all
//! of them, and a sparse gather becomes a vector load. The objectives are estimates. A child is
//! pruned only by certifying its duals, like any other proposal.

mod base;
mod batch;
mod etas;
mod lanes;

use std::sync::{Arc, Weak};

use self::base::{Base, NO_CANDIDATE};
use self::batch::{Batch, run_batch};
use self::lanes::{LANE_COUNT, is_supported, run_vectorized};
use super::scaling::ScaledProblem;
use super::{LpStatus, Simplex, State};
use crate::{CertifiedBound, Certifier, Tightening};

/// A lane passes the objective limit by this share of the gap, to cover its rounding error.
const LIMIT_OVERSHOOT: f64 = 0.01;

/// Up to this size, the setup of a sequential solve outweighs any hypersparsity.
const SMALL_ROW_COUNT: usize = 600;
/// The lanes take about 1 kB for each row.
const MAX_ROW_COUNT: usize = 50_000;
/// An iteration of all lanes may cost this many sequential pivots.
const MAX_COST_RATIO: u64 = 6;

/// The outcome of one child.
#[derive(Clone, Copy, Debug)]
pub struct ProbeResult {
    /// An estimate, also when it is `Infeasible` or `ObjectiveLimit`.
    pub status: LpStatus,
    pub objective: f64,
    pub iteration_count: u64,
}

/// Solves children of one node approximately. Reuse it for all nodes, to keep its storage.
#[derive(Clone, Debug)]
pub struct LockstepProber {
    base: Base,
    batch: Batch,
    /// The problem that `certifier` belongs to.
    scaled: Weak<ScaledProblem>,
    certifier: Option<Certifier>,
    duals: Vec<f64>,
    lower: Vec<f64>,
    upper: Vec<f64>,
}

impl LockstepProber {
    /// The most children of one [`Self::probe`].
    pub const BATCH_SIZE: usize = LANE_COUNT;

    /// Returns `None` on a processor without AVX-512.
    pub fn new() -> Option<Self> {
        is_supported().then(|| Self {
            base: Base::default(),
            batch: Batch::default(),
            scaled: Weak::new(),
            certifier: None,
            duals: Vec::new(),
            lower: Vec::new(),
            upper: Vec::new(),
        })
    }

    /// Returns whether a batch is expected to be much faster than its children one by one.
    pub fn is_worthwhile(simplex: &Simplex) -> bool {
        let row_count = simplex.basic_variables.len();
        let iteration_cycles = 6 * simplex.solver.factorization.count_entries()
            + 3 * simplex.working_set.estimate_pricing_cycles()
            + 20 * row_count;
        // A sequential child also prices all columns for its certificate, once in about 30 pivots.
        let pivot_cycles =
            simplex.estimate_pivot_cycles() + simplex.scaled.problem.nonzero_count() as u64 / 8;
        row_count <= MAX_ROW_COUNT
            && (row_count <= SMALL_ROW_COUNT
                || iteration_cycles as u64 <= MAX_COST_RATIO * pivot_cycles)
    }

    /// Takes the basis of `simplex`, which should be optimal, as the parent. This refactorizes it.
    /// Call it again after any change to `simplex`.
    pub fn prepare(&mut self, simplex: &mut Simplex) {
        simplex.is_factorized &= !simplex.solver.has_updates();
        simplex.synchronize();
        simplex.compute_basic_values();
        // A lane cannot reject a row whose weight turns out wrong.
        simplex.estimate_weights(1.0);
        if !std::ptr::eq(self.scaled.as_ptr(), Arc::as_ptr(&simplex.scaled)) {
            (self.scaled, self.certifier) = (Arc::downgrade(&simplex.scaled), None);
        }
        self.base.load(simplex);
    }

    /// Returns the estimated cycles of one iteration of a batch that runs for `iteration_limit`.
    pub fn estimate_iteration_cycles(&self, iteration_limit: u64) -> usize {
        2 * (self.base.count_operations() + self.base.entries.len())
            + 8 * self.base.candidates.len()
            + 12 * self.base.row_to_pivot.len()
            + (13 + iteration_limit as usize) * self.batch.rows.len()
    }

    /// Solves each of `children`: the parent with its bounds intersected with a list of tightenings.
    pub fn probe(
        &mut self,
        simplex: &Simplex,
        children: &[&[Tightening]],
        iteration_limit: u64,
        objective_limit: f64,
    ) -> Vec<ProbeResult> {
        assert!(children.len() <= LANE_COUNT, "{} children exceed the batch size", children.len());
        run_vectorized(
            #[inline(always)]
            || self.load_children(simplex, children),
        );
        let (objective, scale) = (simplex.get_objective_value(), simplex.scaled.objective_scale);
        let gap = (objective_limit - objective).max(0.0) / scale;
        self.batch.gain_limit = (gap * (1.0 + LIMIT_OVERSHOOT) + 1e-3) as f32;
        run_vectorized(
            #[inline(always)]
            || run_batch(&mut self.batch, &self.base, simplex, iteration_limit),
        );
        let get_result = |lane: &batch::Lane| ProbeResult {
            status: lane.status.expect("a batch runs until every lane has a status"),
            objective: objective + f64::from(lane.gain) * scale,
            iteration_count: lane.iteration_count,
        };
        self.batch.lanes[..children.len()].iter().map(get_result).collect()
    }

    #[inline(always)]
    fn load_children(&mut self, simplex: &Simplex, children: &[&[Tightening]]) {
        self.batch.reset(&self.base);
        for index in 0..LANE_COUNT {
            let lane = &mut self.batch.lanes[index];
            (lane.gain, lane.iteration_count) = (0.0, 0);
            lane.status = (index >= children.len()).then_some(LpStatus::Optimal);
            lane.bounds.clear();
            lane.pivots.clear();
            for tightening in children.get(index).copied().unwrap_or_default() {
                self.apply_tightening(simplex, index, tightening);
            }
        }
    }

    #[inline(always)]
    fn apply_tightening(&mut self, simplex: &Simplex, index: usize, tightening: &Tightening) {
        let (column, batch) = (tightening.column, &mut self.batch);
        let lane = &mut batch.lanes[index];
        let (old_lower, old_upper) = lane.get_bounds(simplex, column);
        let (lower, upper) =
            simplex.scaled.scale_bounds(column, tightening.lower, tightening.upper);
        let (lower, upper) = (lower.max(old_lower), upper.min(old_upper));
        if lower > upper {
            lane.status = Some(LpStatus::Infeasible);
            return;
        }
        let candidate = self.base.candidate_indices[column];
        let is_basic = simplex.basis.is_basic.contains(column);
        let value = simplex.variables[column].value;
        let change = if is_basic {
            0.0
        } else {
            value.clamp(lower, upper) - value.clamp(old_lower, old_upper)
        };
        if is_basic {
            let row = batch.load_row(simplex, self.base.positions[column] as usize);
            (row.lower[index], row.upper[index]) = (lower as f32, upper as f32);
        } else if candidate != NO_CANDIDATE && lower == upper {
            batch.columns[candidate as usize].slack[index] = f32::INFINITY;
        }
        let lane = &mut batch.lanes[index];
        // Propagation fixes many columns at their value. They never enter, so they need no record.
        if is_basic || lower < upper || change != 0.0 {
            lane.bounds.push((column, lower, upper));
        }
        if change != 0.0 {
            let slot = simplex.working_set.slots[column] as usize;
            lane.gain +=
                simplex.working_set.reduced_costs.get(slot).map_or(0.0, |cost| cost * change)
                    as f32;
            simplex.scaled.visit_column(column, |row, entry| {
                batch.parent_solutions[self.base.row_to_pivot[row] as usize][0][index] +=
                    (change * entry) as f32;
            });
        }
    }

    /// Returns the basis that child number `child` of the last probe reached, as a warm start.
    pub fn get_child_state(&self, simplex: &Simplex, child: usize) -> State {
        let mut weights = simplex.basic.weights.clone();
        for (&position, row) in self.batch.row_positions.iter().zip(&self.batch.rows) {
            weights[position as usize] = f64::from(row.weight[child].min(1e12));
        }
        simplex.derive_state(&self.batch.lanes[child].pivots, weights)
    }

    /// Certifies the duals of child number `child` of the last probe, over the bounds of `simplex`
    /// intersected with `tightenings`.
    pub fn certify_child(
        &mut self,
        simplex: &mut Simplex,
        child: usize,
        tightenings: &[Tightening],
    ) -> CertifiedBound {
        let changes = self
            .base
            .row_to_pivot
            .iter()
            .map(|&pivot| self.batch.dual_changes[pivot as usize][child]);
        let changes: Vec<f64> = changes.map(f64::from).collect();
        self.duals.resize(changes.len(), 0.0);
        simplex.scaled.unscale_multipliers(
            &changes,
            simplex.scaled.objective_scale,
            &mut self.duals,
        );
        self.duals
            .iter_mut()
            .zip(simplex.get_row_duals())
            .for_each(|(dual, parent)| *dual += parent);
        self.lower.clone_from(&simplex.column_lower);
        self.upper.clone_from(&simplex.column_upper);
        for &Tightening { column, lower, upper } in tightenings {
            self.lower[column] = self.lower[column].max(lower);
            self.upper[column] = self.upper[column].min(upper);
        }
        let certifier = self.certifier.get_or_insert_with(|| simplex.certifier.clone());
        certifier.certify_duals(&self.lower, &self.upper, &self.duals)
    }
}
