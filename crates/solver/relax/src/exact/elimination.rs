//! Sparse Gaussian elimination in rational arithmetic, for systems of any shape and rank.

use std::collections::{BTreeMap, BTreeSet};

use dashu_ratio::RBig;

use super::{charge_work, count_words};

/// A pivot has at least this share of the largest weighted entry of its equation.
const PIVOT_THRESHOLD: f64 = 0.01;

#[derive(Default)]
pub(super) struct Equation {
    /// The nonzero coefficients, by unknown.
    pub entries: BTreeMap<usize, RBig>,
    pub side: RBig,
    /// Of equations that contradict each other, those with the lowest priority number hold.
    pub priority: usize,
}

struct Elimination<'a> {
    equations: Vec<Equation>,
    weights: &'a [f64],
    /// `(priority, length, index)` of the equations without a pivot.
    pending: BTreeSet<(usize, usize, usize)>,
    /// By unknown: the pending equations that have it.
    occurrences: Vec<BTreeSet<usize>>,
    /// Unknowns that were in one pending equation when they were listed.
    singletons: Vec<usize>,
}

/// Returns a solution in which the unknowns without a pivot are 0. Unknowns with a large weight are
/// preferred as pivots. Returns `None` once `remaining_work` is used up.
pub(super) fn solve_equations(
    equations: Vec<Equation>,
    weights: &[f64],
    remaining_work: &mut usize,
) -> Option<Vec<RBig>> {
    let (mut elimination, mut pivots) = (Elimination::new(equations, weights), Vec::new());
    while let Some((index, unknown)) = elimination.select_pivot() {
        elimination.eliminate_unknown(index, unknown, remaining_work)?;
        pivots.push((index, unknown));
    }
    let mut solution = vec![RBig::ZERO; weights.len()];
    for (index, unknown) in pivots.into_iter().rev() {
        let Equation { entries, mut side, .. } = std::mem::take(&mut elimination.equations[index]);
        for (&other, value) in entries.iter().filter(|entry| !solution[*entry.0].is_zero()) {
            side -= value * &solution[other];
            charge_work(remaining_work, count_words(&side))?;
        }
        solution[unknown] = side / &entries[&unknown];
    }
    Some(solution)
}

impl<'a> Elimination<'a> {
    fn new(equations: Vec<Equation>, weights: &'a [f64]) -> Self {
        let mut occurrences = vec![BTreeSet::new(); weights.len()];
        for (index, equation) in equations.iter().enumerate() {
            equation.entries.keys().for_each(|&unknown| _ = occurrences[unknown].insert(index));
        }
        let singletons =
            (0..weights.len()).filter(|&index| occurrences[index].len() == 1).collect();
        let mut result =
            Self { equations, weights, pending: BTreeSet::new(), occurrences, singletons };
        result.pending = (0..result.equations.len()).map(|index| result.get_key(index)).collect();
        result
    }

    fn get_key(&self, index: usize) -> (usize, usize, usize) {
        (self.equations[index].priority, self.equations[index].entries.len(), index)
    }

    /// Returns the unknowns that keep the solution small as the pivot of equation `index`.
    fn list_stable_unknowns(&self, index: usize) -> Vec<usize> {
        let scores =
            Vec::from_iter(self.equations[index].entries.iter().map(|(&unknown, value)| {
                (unknown, value.to_f64_fast().abs() * self.weights[unknown])
            }));
        let threshold = PIVOT_THRESHOLD * scores.iter().fold(0.0, |largest, x| x.1.max(largest));
        scores.into_iter().filter(|entry| entry.1 >= threshold).map(|entry| entry.0).collect()
    }

    /// Returns `(equation, unknown)`. An equation that has become empty is dropped.
    fn select_pivot(&mut self) -> Option<(usize, usize)> {
        while let Some(unknown) = self.singletons.pop() {
            if let Some(&index) = self.occurrences[unknown].first()
                && self.occurrences[unknown].len() == 1
                && self.list_stable_unknowns(index).contains(&unknown)
            {
                self.pending.remove(&self.get_key(index));
                return Some((index, unknown));
            }
        }
        loop {
            let (.., index) = self.pending.pop_first()?;
            let unknowns = self.list_stable_unknowns(index).into_iter();
            if let Some(unknown) = unknowns.min_by_key(|&unknown| self.occurrences[unknown].len()) {
                return Some((index, unknown));
            }
        }
    }

    fn eliminate_unknown(
        &mut self,
        pivot_index: usize,
        unknown: usize,
        remaining_work: &mut usize,
    ) -> Option<()> {
        let pivot = std::mem::take(&mut self.equations[pivot_index]);
        pivot.entries.keys().for_each(|&other| _ = self.occurrences[other].remove(&pivot_index));
        for index in std::mem::take(&mut self.occurrences[unknown]) {
            self.pending.remove(&self.get_key(index));
            let equation = &mut self.equations[index];
            let factor = equation.entries.remove(&unknown)? / &pivot.entries[&unknown];
            equation.side -= &factor * &pivot.side;
            for (&other, value) in pivot.entries.iter().filter(|entry| *entry.0 != unknown) {
                let sum = equation.entries.remove(&other).unwrap_or_default() - &factor * value;
                charge_work(remaining_work, count_words(&sum))?;
                if sum.is_zero() {
                    self.occurrences[other].remove(&index);
                } else {
                    equation.entries.insert(other, sum);
                    self.occurrences[other].insert(index);
                }
            }
            self.pending.insert(self.get_key(index));
        }
        let unknowns = pivot.entries.keys().copied();
        self.singletons.extend(unknowns.filter(|&other| self.occurrences[other].len() == 1));
        self.equations[pivot_index] = pivot;
        Some(())
    }
}
