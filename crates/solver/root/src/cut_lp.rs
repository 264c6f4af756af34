//! An LP whose cuts come and go: that of the whole model, or that of one region.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use shunter_cuts::{Cut, CutPool};
use shunter_first_order::FirstOrderSolver;
use shunter_model::Problem;

use crate::{
    cut_rows::{append_cuts, divide_indices},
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

pub struct CutLp {
    pub model: Problem,
    /// The solver's rows after the model's.
    pub cuts: Arc<Vec<Arc<Cut>>>,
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
            let problem = append_cuts(&Default::default(), model, &cuts);
            let old_rows =
                (0..problem.row_count()).map(|row| (row < model.row_count()).then_some(row));
            solver.replace_rows(&problem, &Vec::from_iter(old_rows));
        }
        Self {
            model: model.clone(),
            solver,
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
        self.map_indices(self.cuts.len(), get_value)
    }

    fn map_indices<Value: Send>(
        &self,
        count: usize,
        get_value: impl Fn(usize) -> Value + Sync,
    ) -> Vec<Value> {
        let executor = self.solver.get_executor();
        let parts = executor
            .map(divide_indices(executor, count), |range| Vec::from_iter(range.map(&get_value)));
        parts.into_iter().flatten().collect()
    }

    /// Returns whether cut `index` is active, or is cheap and likely to become active again.
    pub fn is_cut_useful(&self, index: usize) -> bool {
        let cut = &self.cuts[index];
        let is_nearly_tight = || {
            let slack = -cut.compute_violation(self.solver.get_primal_values());
            cut.values.iter().any(|value| slack < MAX_RELATIVE_SLACK * value.abs())
        };
        self.compute_weight(index) > self.idle_weight
            || cut.indices.len() <= MAX_SHORT_LENGTH && is_nearly_tight()
    }

    /// Adds the distinct `new_cuts`. Removes and returns the useless cuts after the first `kept_count`.
    pub fn replace_cuts(
        &mut self,
        kept_count: usize,
        new_cuts: Vec<(Cut, Option<CutOrigin>)>,
    ) -> Vec<Arc<Cut>> {
        let compute_key =
            |cut: &Cut| cut.compute_hash().wrapping_add((cut.upper * 1e6).round() as i64 as u64);
        let kept_keys = self.map_cuts(|index| {
            (index < kept_count || self.is_cut_useful(index))
                .then(|| compute_key(&self.cuts[index]))
        });
        let new_keys = self.map_indices(new_cuts.len(), |index| compute_key(&new_cuts[index].0));
        let mut keys = FxHashSet::default();
        keys.reserve(kept_keys.len() + new_keys.len());
        let mut old_rows: Vec<_> = (0..self.model.row_count()).map(Some).collect();
        let (mut cuts, mut removed_cuts) = (Vec::new(), Vec::new());
        let old_cuts = Arc::unwrap_or_clone(std::mem::take(&mut self.cuts));
        for (index, (cut, key)) in old_cuts.into_iter().zip(kept_keys).enumerate() {
            if let Some(key) = key {
                keys.insert(key);
                cuts.push((cut, self.origins[index]));
                old_rows.push(Some(self.model.row_count() + index));
            } else {
                removed_cuts.push(cut);
            }
        }
        let distinct_cuts = new_cuts.into_iter().zip(new_keys).filter(|entry| keys.insert(entry.1));
        cuts.extend(distinct_cuts.map(|((cut, origin), _)| (Arc::new(cut), origin)));
        let (cuts, origins) = cuts.into_iter().unzip();
        (self.cuts, self.origins) = (Arc::new(cuts), origins);
        let problem = append_cuts(self.solver.get_executor(), &self.model, &self.cuts);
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
