//! Local cuts: exact separation from the integer hull of a window of a few rows.
//!
//! Floating point only proposes weights. The side and the lifted weights of a cut are shortest paths
//! in integer arithmetic, so the cut has no rounding error.

mod diagram;
mod hull;
mod layout;
mod projection;
mod system;
#[cfg(test)]
mod tests;
mod window;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use self::{
    hull::{Separation, separate_hull},
    system::System,
    window::WindowGraph,
};
use crate::{Cut, generator::Shard, point::Point};

/// `(has only choice rows, row count, seed stride)`. Other rows tell more columns apart, so fewer of
/// them fit. One in `seed stride` rows starts a window in each round.
const WINDOW_SHAPES: [(bool, usize, usize); 3] = [(true, 20, 7), (false, 6, 6), (false, 12, 12)];

pub struct LocalSeparator<'a> {
    point: &'a Point<'a>,
    graph: WindowGraph<'a>,
    row_duals: &'a [f64],
}

impl<'a> LocalSeparator<'a> {
    /// `row_duals` only orders the lifting, and may be empty.
    pub fn new(point: &'a Point<'a>, model_row_count: usize, row_duals: &'a [f64]) -> Self {
        Self { point, graph: WindowGraph::new(point, model_row_count), row_duals }
    }

    /// Separates this shard's windows. `rotation` selects other windows.
    pub fn separate_windows(
        &self,
        shard: Shard,
        rotation: usize,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let mut cuts = Vec::new();
        for (is_choice_only, row_count, stride) in WINDOW_SHAPES {
            let seed_rows =
                self.graph.list_rows(is_choice_only).skip(rotation % stride).step_by(stride);
            for row in shard.select_items(seed_rows).take_while(|_| !should_stop()) {
                let mut random =
                    Xoshiro256PlusPlus::seed_from_u64((rotation as u64) << 32 | row as u64);
                let rows = self.graph.grow_window(row, is_choice_only, row_count, &mut random);
                cuts.extend(self.separate_window(&rows));
            }
        }
        cuts
    }

    /// Drops the last rows while the window is too large.
    fn separate_window(&self, mut rows: &[usize]) -> Option<Cut> {
        while !rows.is_empty() {
            let system = System::new(self.point, rows);
            let get_reduced_cost = |column| self.point.compute_reduced_cost(column, self.row_duals);
            match separate_hull(&system, |variable| variable.find_lowest_cost(get_reduced_cost)) {
                Separation::Cut { weights, side } => {
                    return Some(system.create_cut(self.point, &weights, side));
                }
                Separation::Inside => break,
                Separation::TooLarge => rows = &rows[..rows.len() * 3 / 4],
            }
        }
        None
    }
}
