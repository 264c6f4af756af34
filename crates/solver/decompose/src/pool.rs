//! The known solutions of one block: the columns of the master.

use std::sync::Arc;

use bytes::Bytes;
use shunter_acceptance::accept_solution;
use shunter_model::{decode_solution, encode_solution};

use crate::structure::Block;

/// Beyond this count, the point without weight that has the highest Lagrangian cost is dropped.
const MAX_POINT_COUNT: usize = 60;

/// A solution of a block.
pub(crate) struct Point {
    pub encoded_values: Bytes,
    pub cost: f64,
    /// By link of the block.
    pub activities: Vec<f64>,
}

impl Point {
    pub fn from_values(block: &Block, values: &[f64]) -> Arc<Self> {
        let mut activities = vec![0.0; block.links.len()];
        for (column, &value) in values.iter().enumerate().filter(|(_, value)| **value != 0.0) {
            let entries = block.coupling.get_column(column).iter();
            entries.for_each(|(link, coefficient)| activities[link] += coefficient * value);
        }
        let cost = block.problem.compute_objective(values);
        Arc::new(Self { encoded_values: encode_solution(values).into(), cost, activities })
    }

    /// Returns `None` for an infeasible point.
    pub fn from_bytes(block: &Block, bytes: &[u8]) -> Option<Arc<Self>> {
        let mut values = decode_solution(bytes, block.columns.len()).ok()?;
        accept_solution(&block.problem, &mut values).ok().map(|_| Self::from_values(block, &values))
    }

    pub fn decode_values(&self, block: &Block) -> Vec<f64> {
        decode_solution(&self.encoded_values, block.columns.len())
            .expect("a point encodes its own values")
    }

    /// Returns the Lagrangian cost. `multipliers` are those of the block.
    pub fn compute_value(&self, multipliers: &[f64]) -> f64 {
        self.cost - compute_dot_product(&self.activities, multipliers)
    }
}

pub(crate) fn compute_dot_product(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

pub(crate) struct PoolEntry {
    pub point: Arc<Point>,
    /// The weight in the master's convex combination. The weights of a pool sum to 1.
    pub weight: f64,
}

#[derive(Default)]
pub(crate) struct Pool {
    pub entries: Vec<PoolEntry>,
}

impl Pool {
    /// Returns whether `point` is new. Of two points with equal activities, the pool keeps the cheaper one.
    pub fn add_point(&mut self, point: Arc<Point>, multipliers: &[f64]) -> bool {
        let entries = &mut self.entries;
        if let Some(entry) =
            entries.iter_mut().find(|entry| entry.point.activities == point.activities)
        {
            let is_cheaper = point.cost < entry.point.cost;
            if is_cheaper {
                entry.point = point;
            }
            return is_cheaper;
        }
        if entries.len() >= MAX_POINT_COUNT {
            let unused = entries.iter().enumerate().filter(|(_, entry)| entry.weight == 0.0);
            let values =
                unused.map(|(index, entry)| (index, entry.point.compute_value(multipliers)));
            if let Some((index, _)) = values.max_by(|left, right| left.1.total_cmp(&right.1)) {
                entries.swap_remove(index);
            }
        }
        entries.push(PoolEntry { point, weight: if entries.is_empty() { 1.0 } else { 0.0 } });
        true
    }

    /// Returns the lowest Lagrangian cost, or infinity.
    pub fn compute_minimum(&self, multipliers: &[f64]) -> f64 {
        let values = self.entries.iter().map(|entry| entry.point.compute_value(multipliers));
        values.fold(f64::INFINITY, f64::min)
    }

    /// Returns the entries with their Lagrangian costs, in ascending order of those.
    pub fn sort_entries(&self, multipliers: &[f64]) -> Vec<(f64, &PoolEntry)> {
        let entries = self.entries.iter();
        let mut entries: Vec<_> =
            entries.map(|entry| (entry.point.compute_value(multipliers), entry)).collect();
        entries.sort_by(|left, right| left.0.total_cmp(&right.0));
        entries
    }

    /// Returns the encodings of the `count` points with the lowest Lagrangian costs.
    pub fn list_best_points(&self, multipliers: &[f64], count: usize) -> Vec<Bytes> {
        let entries = self.sort_entries(multipliers).into_iter().take(count);
        entries.map(|(_, entry)| entry.point.encoded_values.clone()).collect()
    }
}
