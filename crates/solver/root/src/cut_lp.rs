//! An LP whose cuts come and go: that of the whole model, or that of one region.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use shunter_cuts::{Cut, CutPool};
use shunter_first_order::FirstOrderSolver;
use shunter_model::Problem;

use crate::{
    cut_rows::{append_cuts, map_indices, update_rows},
    method_scores::CutOrigin,
};

/// A cut with at most this share of the mean weight is inactive.
const IDLE_WEIGHT_SHARE: f64 = 0.02;
const IDLE_CUT_SHARE: f64 = 0.25;
/// An inactive cut of up to this length stays while its slack is below this share of a coefficient.
const MAX_SHORT_LENGTH: usize = 12;
const MAX_RELATIVE_SLACK: f64 = 0.05;

/// Returns less than the first quartile of the positive `weights`, because a few cuts against penalty
/// costs can dominate the mean.
fn compute_idle_weight(mut weights: Vec<f64>) -> f64 {
    let mean = weights.iter().sum::<f64>() / weights.len() as f64;
    weights.retain(|&weight| weight > 0.0);
    let Some(last_index) = weights.len().checked_sub(1) else { return 0.0 };
    let quartile = weights
        .select_nth_unstable_by((last_index as f64 * IDLE_CUT_SHARE) as usize, f64::total_cmp)
        .1;
    quartile.next_down().min(IDLE_WEIGHT_SHARE * mean)
}

/// Cuts with equal keys count as duplicates.
fn compute_key(cut: &Cut) -> u64 {
    cut.compute_hash().wrapping_add((cut.upper * 1e6).round() as i64 as u64)
}

fn retain_flagged<Value>(values: &mut Vec<Value>, flags: &[bool]) {
    let mut flags = flags.iter();
    values.retain(|_| flags.next() == Some(&true));
}

pub struct CutLp {
    pub model: Problem,
    /// The solver's rows after the model's.
    pub cuts: Arc<Vec<Arc<Cut>>>,
    /// By cut, from [`compute_key`].
    keys: Vec<u64>,
    /// By cut, until its method has been credited.
    pub origins: Vec<Option<CutOrigin>>,
    pub solver: FirstOrderSolver,
    pub pool: CutPool,
    /// A cut with at most this weight is inactive.
    idle_weight: f64,
}

impl CutLp {
    pub fn new(model: &Problem, cuts: Vec<Cut>) -> Self {
        // The solver gives added rows the step sizes of cuts.
        let mut solver = FirstOrderSolver::new(model);
        if !cuts.is_empty() {
            let problem = append_cuts(model, &cuts);
            let old_rows =
                (0..problem.row_count()).map(|row| (row < model.row_count()).then_some(row));
            solver.replace_rows(&problem, &Vec::from_iter(old_rows));
        }
        Self {
            model: model.clone(),
            solver,
            keys: cuts.iter().map(compute_key).collect(),
            origins: vec![None; cuts.len()],
            cuts: Arc::new(cuts.into_iter().map(Arc::new).collect()),
            pool: CutPool::default(),
            idle_weight: 0.0,
        }
    }

    /// Returns the absolute dual of cut `index`, as the solver has scaled it.
    pub fn get_cut_dual(&self, index: usize) -> f64 {
        self.solver.get_row_duals()[self.model.row_count() + index].abs()
    }

    /// Returns the most that cut `index` changes a reduced cost, over its cost in an iteration.
    fn compute_weight(&self, index: usize) -> f64 {
        if self.get_cut_dual(index) == 0.0 {
            return 0.0;
        }
        let values = self.solver.get_problem().get_row(self.model.row_count() + index).values;
        let largest = values.iter().fold(0.0, |largest, value| value.abs().max(largest));
        self.get_cut_dual(index) * largest / (values.len() + MAX_SHORT_LENGTH) as f64
    }

    /// A first-order method spreads small duals over the many tight cuts that the bound does not need.
    pub fn update_idle_weight(&mut self) {
        self.idle_weight = compute_idle_weight(self.map_cuts(|index| self.compute_weight(index)));
    }

    /// Returns `get_value` of the index of each cut, computed on the threads of the solver.
    pub fn map_cuts<Value: Send>(&self, get_value: impl Fn(usize) -> Value + Sync) -> Vec<Value> {
        map_indices(self.solver.get_executor(), self.cuts.len(), get_value)
    }

    /// Returns whether cut `index` is active, or is cheap and likely to become active again.
    pub fn is_cut_useful(&self, index: usize) -> bool {
        let (problem, row) = (self.solver.get_problem(), self.model.row_count() + index);
        let (entries, values) = (problem.get_row(row), self.solver.get_primal_values());
        let is_nearly_tight = || {
            let activity: f64 = entries.iter().map(|(column, value)| value * values[column]).sum();
            let slack = problem.row_upper[row] - activity;
            entries.values.iter().any(|value| slack < MAX_RELATIVE_SLACK * value.abs())
        };
        self.compute_weight(index) > self.idle_weight
            || entries.len() <= MAX_SHORT_LENGTH && is_nearly_tight()
    }

    /// Adds the distinct `new_cuts`. Removes and returns the useless cuts after the first `kept_count`.
    pub fn replace_cuts(
        &mut self,
        kept_count: usize,
        new_cuts: Vec<(Cut, Option<CutOrigin>)>,
    ) -> Vec<Arc<Cut>> {
        let is_kept = self.map_cuts(|index| index < kept_count || self.is_cut_useful(index));
        let executor = self.solver.get_executor();
        let new_keys =
            map_indices(executor, new_cuts.len(), |index| compute_key(&new_cuts[index].0));
        let (first_cut_row, mut removed_cuts) = (self.model.row_count(), Vec::new());
        let kept_cut_rows = (first_cut_row..).zip(&is_kept).filter(|entry| *entry.1);
        let kept_rows =
            Vec::from_iter((0..first_cut_row).chain(kept_cut_rows.map(|entry| entry.0)));
        retain_flagged(&mut self.keys, &is_kept);
        retain_flagged(&mut self.origins, &is_kept);
        let (cuts, mut flags) = (Arc::make_mut(&mut self.cuts), is_kept.iter());
        removed_cuts.extend(cuts.extract_if(.., |_| flags.next() == Some(&false)));
        let mut known_keys = FxHashSet::default();
        known_keys.reserve(self.keys.len() + new_keys.len());
        known_keys.extend(self.keys.iter().copied());
        for ((cut, origin), key) in new_cuts.into_iter().zip(new_keys) {
            if known_keys.insert(key) {
                cuts.push(Arc::new(cut));
                self.keys.push(key);
                self.origins.push(origin);
            }
        }
        let added_cuts = &cuts[kept_rows.len() - first_cut_row..];
        let problem = update_rows(executor, self.solver.get_problem(), &kept_rows, added_cuts);
        let mut old_rows = Vec::from_iter(kept_rows.into_iter().map(Some));
        old_rows.resize(problem.row_count(), None);
        self.solver.replace_rows(&problem, &old_rows);
        removed_cuts
    }

    pub fn add_to_pool(&mut self, cuts: Vec<Arc<Cut>>) {
        cuts.into_iter().for_each(|cut| self.pool.add_cut(Arc::unwrap_or_clone(cut)));
    }
}

#[cfg(test)]
mod tests {
    use super::compute_idle_weight;

    #[test]
    fn one_huge_dual_does_not_make_the_other_cuts_inactive() {
        assert!(compute_idle_weight(vec![0.0, 1.0, 1.0, 1.0, 1e9]) < 1.0);
        assert!((1e-3..1.0).contains(&compute_idle_weight(vec![1e-3, 1.0, 1.0, 1.0, 1.0])));
        assert_eq!(compute_idle_weight(Vec::new()), 0.0);
    }
}
