//! The cuts that are not in the LP: duplicate detection, ageing and selection.

use rustc_hash::FxHashMap;

use crate::{Cut, point::Point};

/// A cut is dropped after this many rounds without being selected, and once it has cost this many
/// visits of entries. A degenerate LP returns to the points that its short cuts had removed.
const MIN_AGE_LIMIT: u32 = 8;
const VISIT_LIMIT: u32 = 10_000;

#[derive(Clone, Copy)]
pub(crate) struct SelectionRule {
    /// The largest cosine between two cuts that are selected together.
    pub parallelism_limit: f32,
    /// The score of a cut is its efficacy over this power of its length.
    pub length_exponent: f64,
    /// Whether [`VISIT_LIMIT`] applies.
    pub keeps_short_cuts: bool,
}

struct PooledCut {
    cut: Cut,
    hash: u64,
    age: u32,
}

impl PooledCut {
    fn get_age_limit(&self, rule: SelectionRule) -> u32 {
        let affordable_age = VISIT_LIMIT / (10 + self.cut.indices.len() as u32);
        MIN_AGE_LIMIT + if rule.keeps_short_cuts { affordable_age } else { 0 }
    }
}

#[derive(Default)]
pub struct CutPool {
    cuts: Vec<PooledCut>,
    positions: FxHashMap<u64, usize>,
}

impl CutPool {
    /// Of two cuts with the same coefficients in single precision, the tighter one is kept.
    pub fn add_cut(&mut self, cut: Cut) {
        let hash = cut.compute_hash();
        let position = *self.positions.entry(hash).or_insert(self.cuts.len());
        match self.cuts.get_mut(position) {
            None => self.cuts.push(PooledCut { cut, hash, age: 0 }),
            Some(old) if cut.upper <= old.cut.upper => *old = PooledCut { cut, hash, age: 0 },
            Some(_) => {}
        }
    }

    /// Removes and returns efficacious, sparse and mutually non-parallel cuts, and ages the rest.
    pub(crate) fn select_cuts(
        &mut self,
        point: &Point,
        count_limit: usize,
        nonzero_limit: usize,
        rule: SelectionRule,
    ) -> Vec<Cut> {
        let get_score = |cut: &Cut| {
            cut.compute_efficacy(point)
                / (10.0 + cut.indices.len() as f64).powf(rule.length_exponent)
        };
        let mut candidates: Vec<(f64, usize)> = self
            .cuts
            .iter()
            .map(|pooled| get_score(&pooled.cut))
            .zip(0..)
            .filter(|entry| entry.0 > 0.0)
            .collect();
        candidates.sort_by(|first, second| second.0.total_cmp(&first.0));
        let mut selection = Selection::default();
        for &(score, position) in &candidates {
            if selection.cuts.len() >= count_limit
                || selection.nonzero_count >= nonzero_limit
                || score < 1e-3 * candidates[0].0
            {
                break;
            } else if selection.try_add_cut(&self.cuts[position].cut, rule.parallelism_limit) {
                self.cuts[position].age = self.cuts[position].get_age_limit(rule);
            }
        }
        self.cuts.retain_mut(|pooled| {
            pooled.age += 1;
            pooled.age <= pooled.get_age_limit(rule)
        });
        self.positions = self.cuts.iter().map(|pooled| pooled.hash).zip(0..).collect();
        selection.cuts
    }
}

#[derive(Default)]
struct Selection {
    cuts: Vec<Cut>,
    /// `(cut, normalized coefficient)` by column.
    columns: FxHashMap<usize, Vec<(u32, f32)>>,
    /// Scratch space by selected cut, all 0 between calls.
    cosines: Vec<f32>,
    nonzero_count: usize,
}

impl Selection {
    fn try_add_cut(&mut self, cut: &Cut, parallelism_limit: f32) -> bool {
        let norm = cut.compute_norm();
        let mut overlapping = Vec::new();
        for (column, value) in cut.get_vector().iter() {
            for &(other, other_value) in self.columns.get(&column).into_iter().flatten() {
                let cosine = &mut self.cosines[other as usize];
                overlapping.extend((*cosine == 0.0).then_some(other as usize));
                *cosine += (value / norm) as f32 * other_value;
            }
        }
        let cosines = overlapping.into_iter().map(|other| std::mem::take(&mut self.cosines[other]));
        if cosines.fold(0.0, f32::max) > parallelism_limit {
            return false;
        }
        for (column, value) in cut.get_vector().iter() {
            self.columns
                .entry(column)
                .or_default()
                .push((self.cuts.len() as u32, (value / norm) as f32));
        }
        self.nonzero_count += cut.indices.len();
        self.cosines.push(0.0);
        self.cuts.push(cut.clone());
        true
    }
}
