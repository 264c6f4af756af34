//! The master of a proximal bundle method, with one cutting-plane model per block.
//!
//! Its dual is an augmented Lagrangian over the convex combinations of each block's points. Pairwise
//! coordinate descent solves that in time linear in the links, from the previous weights.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use shunter_model::Problem;
use shunter_task::{RootRelaxation, Solution};

use crate::{
    Partition,
    pool::{Point, Pool},
    root_cuts::RootCuts,
    structure::{Block, LinkOrigin, Structure},
};

/// The exchanges of weight in one visit of a block.
const EXCHANGE_COUNT: usize = 4;

pub(crate) struct Bundle {
    pub structure: Arc<Structure>,
    pub pools: Vec<Pool>,
    /// The multipliers with the best model value so far.
    pub centre: Vec<f64>,
    /// The stability centre: the best multipliers at which the blocks were bounded, or the first ones.
    pub anchor: Vec<f64>,
    /// The points that the pools have accepted so far.
    pub added_count: usize,
}

/// The activities of the current weights, and the multipliers that they imply.
pub(crate) struct MasterIterate {
    activities: Vec<f64>,
    step_sizes: Vec<f64>,
    master_values: Vec<f64>,
    /// By link: whether its multiplier stays at the centre.
    pub is_frozen: Vec<bool>,
}

impl MasterIterate {
    pub fn new(structure: &Structure) -> Self {
        let problem = &structure.master.problem;
        let bounds = problem.column_lower.iter().zip(&*problem.column_upper);
        let master_values = bounds.map(|(lower, upper)| lower.max(0.0).min(*upper)).collect();
        Self {
            activities: Vec::new(),
            step_sizes: Vec::new(),
            master_values,
            is_frozen: vec![false; structure.links.len()],
        }
    }
}

impl Bundle {
    pub fn new(structure: Arc<Structure>, centre: Vec<f64>) -> Self {
        Self {
            pools: structure.blocks.iter().map(|_| Pool::default()).collect(),
            structure,
            anchor: centre.clone(),
            centre,
            added_count: 0,
        }
    }

    /// Takes the cuts and the multipliers from `relaxation`. With `previous`, a bundle of the same
    /// partition and a weight, the centre is a convex combination with that bundle's.
    pub fn from_relaxation(
        problem: &Problem,
        partition: Partition,
        relaxation: Option<&RootRelaxation>,
        incumbent: Option<Solution>,
        previous: Option<(&Self, f64)>,
        pass_count: usize,
    ) -> Self {
        let (mut cuts, mut duals) = match relaxation {
            Some(relaxation) => RootCuts::from_relaxation(
                problem,
                relaxation,
                incumbent.map(|known| known.objective),
                pass_count,
            ),
            None => (RootCuts::NONE, vec![0.0; problem.row_count()]),
        };
        let previous =
            previous.filter(|(old, _)| old.structure.cuts.objective_limit >= cuts.objective_limit);
        let mut old_centre = FxHashMap::default();
        if let Some((old, _)) = previous {
            let rows = Vec::from_iter(old.structure.cuts.iter_rows(problem));
            for (link, &multiplier) in
                old.structure.links.iter().zip(&old.centre).filter(|entry| *entry.1 != 0.0)
            {
                let mut origin = link.origin;
                if let LinkOrigin::Row(row) = &mut origin
                    && *row >= problem.row_count()
                {
                    *row = problem.row_count() + cuts.insert_cut(rows[*row]);
                    duals.resize(duals.len().max(*row + 1), 0.0);
                }
                old_centre.insert(origin, multiplier);
            }
        }
        let (structure, weight) =
            (Structure::new(problem, partition, cuts), previous.map_or(0.0, |entry| entry.1));
        let mut centre = structure.derive_multipliers(&duals);
        for (multiplier, link) in centre.iter_mut().zip(&structure.links) {
            *multiplier += weight * (old_centre.get(&link.origin).unwrap_or(&0.0) - *multiplier);
        }
        let centre = structure.round_multipliers(centre);
        Self::new(structure.into(), centre)
    }

    /// Adds the points of each block of `other` that has the columns of one of the blocks here.
    pub fn import_points(&mut self, other: &Self) {
        let structure = self.structure.clone();
        let indices: FxHashMap<_, _> =
            structure.blocks.iter().map(|block| &block.columns).zip(0..).collect();
        for (block, pool) in other.structure.blocks.iter().zip(&other.pools) {
            let Some(&index) = indices.get(&block.columns) else { continue };
            pool.entries
                .iter()
                .for_each(|entry| _ = self.add_encoded_point(index, &entry.point.encoded_values));
        }
    }

    pub fn add_point(&mut self, block: usize, point: Arc<Point>) {
        let multipliers = self.get_block_centre(block);
        self.added_count += usize::from(self.pools[block].add_point(point, &multipliers));
    }

    pub fn add_encoded_point(&mut self, block: usize, bytes: &[u8]) -> Option<Arc<Point>> {
        let point = Point::from_bytes(&self.structure.blocks[block], bytes)?;
        self.add_point(block, point.clone());
        Some(point)
    }

    pub fn get_block_centre(&self, block: usize) -> Vec<f64> {
        self.structure.blocks[block].gather_multipliers(&self.centre)
    }

    pub fn has_point_for_each_block(&self) -> bool {
        self.pools.iter().all(|pool| !pool.entries.is_empty())
    }

    /// Returns the value of the model at `multipliers`, which is at least the Lagrangian bound.
    pub fn compute_model_value(&self, multipliers: &[f64]) -> f64 {
        let blocks = self.structure.blocks.iter().zip(&self.pools);
        let minima = blocks
            .map(|(block, pool)| pool.compute_minimum(&block.gather_multipliers(multipliers)));
        self.structure.compute_constant_term(multipliers).get_value() + minima.sum::<f64>()
    }

    /// Recomputes `iterate` for the current weights and for `step_size`, which is in units of cost.
    pub fn reset_iterate(&self, iterate: &mut MasterIterate, step_size: f64) {
        let Structure { links, blocks, master, .. } = &*self.structure;
        iterate.step_sizes = (links.iter())
            .map(|link| step_size / (link.scale.powi(2) * (link.entry_count as f64).sqrt()))
            .collect();
        for (step_size, _) in iterate
            .step_sizes
            .iter_mut()
            .zip(&iterate.is_frozen)
            .filter(|(_, is_frozen)| **is_frozen)
        {
            *step_size = 0.0;
        }
        iterate.activities = vec![0.0; links.len()];
        let mut add_point = |block: &Block, point: &Point, weight: f64| {
            for (&link, activity) in block.links.iter().zip(&point.activities) {
                iterate.activities[link] += weight * activity;
            }
        };
        add_point(master, &Point::from_values(master, &iterate.master_values), 1.0);
        for (block, pool) in blocks.iter().zip(&self.pools) {
            let entries = pool.entries.iter().filter(|entry| entry.weight > 0.0);
            entries.for_each(|entry| add_point(block, &entry.point, entry.weight));
        }
    }

    pub fn compute_multiplier(&self, iterate: &MasterIterate, index: usize) -> f64 {
        if iterate.is_frozen[index] {
            return self.anchor[index];
        }
        let link = &self.structure.links[index];
        let step_to = |side: f64| {
            self.anchor[index] + iterate.step_sizes[index] * (side - iterate.activities[index])
        };
        step_to(link.lower).max(0.0) + step_to(link.upper).min(0.0)
    }

    /// Visits each block and master column once. Returns an estimate of the master's duality gap.
    pub fn run_sweep(&mut self, iterate: &mut MasterIterate) -> f64 {
        let blocks = 0..self.pools.len();
        let gap: f64 = blocks.map(|block| self.exchange_weights(iterate, block)).sum();
        gap + self.move_master_columns(iterate)
    }

    fn exchange_weights(&mut self, iterate: &mut MasterIterate, block: usize) -> f64 {
        let links = &self.structure.blocks[block].links;
        let mut candidates: Vec<_> =
            (0..self.pools[block].entries.len()).map(|index| (index, 0.0)).collect();
        let (mut multipliers, mut gap) = (Vec::new(), None);
        for _ in 0..EXCHANGE_COUNT {
            multipliers.clear();
            multipliers.extend(links.iter().map(|&link| self.compute_multiplier(iterate, link)));
            let entries = &mut self.pools[block].entries;
            let (mut best, mut worst, mut mean) = ((0, f64::INFINITY), (0, f64::NEG_INFINITY), 0.0);
            for (index, value) in &mut candidates {
                let entry = &entries[*index];
                *value = entry.point.compute_value(&multipliers);
                mean += entry.weight * *value;
                if *value < best.1 {
                    best = (*index, *value);
                }
                if *value > worst.1 && entry.weight > 0.0 {
                    worst = (*index, *value);
                }
            }
            if worst.1 <= best.1 {
                break;
            }
            gap.get_or_insert(mean - best.1);
            candidates.retain(|&(_, value)| value <= worst.1);
            let (target, source) = (&entries[best.0].point, &entries[worst.0].point);
            let changes =
                target.activities.iter().zip(&source.activities).map(|(new, old)| new - old);
            let changes = links.iter().zip(changes);
            let curvature: f64 = changes
                .clone()
                .map(|(&link, change)| iterate.step_sizes[link] * change * change)
                .sum();
            let weight = entries[worst.0].weight.min((worst.1 - best.1) / curvature.abs());
            changes.for_each(|(&link, change)| iterate.activities[link] += weight * change);
            entries[best.0].weight += weight;
            entries[worst.0].weight -= weight;
        }
        gap.unwrap_or(0.0)
    }

    fn move_master_columns(&self, iterate: &mut MasterIterate) -> f64 {
        let (Block { problem, coupling, links, .. }, mut gain) = (&self.structure.master, 0.0);
        for column in 0..problem.column_count() {
            let entries =
                coupling.get_column(column).iter().map(|(index, value)| (links[index], value));
            let (mut gradient, mut curvature) = (problem.objective[column], 0.0);
            for (link, value) in entries.clone() {
                gradient -= value * self.compute_multiplier(iterate, link);
                curvature += iterate.step_sizes[link] * value * value;
            }
            let current = iterate.master_values[column];
            let target = (current - gradient / curvature).max(problem.column_lower[column]);
            let change = target.min(problem.column_upper[column]) - current;
            if change.is_finite() {
                iterate.master_values[column] += change;
                entries.for_each(|(link, value)| iterate.activities[link] += change * value);
                gain -= gradient * change;
            }
        }
        gain
    }
}
