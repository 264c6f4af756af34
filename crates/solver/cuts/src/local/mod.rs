//! Local cuts: exact separation from the integer hull of a window of a few rows.
//!
//! Floating point only proposes weights. The side and the lifted weights of a cut are shortest paths
//! in integer arithmetic, so the cut has no rounding error.

mod diagram;
mod hull;
mod layout;
mod system;
#[cfg(test)]
mod tests;
mod window;

use rand::{Rng, seq::SliceRandom};

use self::{
    hull::{Separation, separate_hull},
    system::System,
    window::WindowGraph,
};
use crate::{Cut, point::Point};

/// A pass has so many windows that a row is in this many of them on average.
const WINDOWS_PER_ROW: usize = 2;

pub struct LocalSeparator<'a> {
    point: &'a Point<'a>,
    graph: WindowGraph<'a>,
}

impl<'a> LocalSeparator<'a> {
    pub fn new(point: &'a Point<'a>, model_row_count: usize) -> Self {
        Self { point, graph: WindowGraph::new(point, model_row_count) }
    }

    /// Separates random windows of `row_count` rows. The objective orders the lifting.
    pub fn separate_windows(
        &self,
        is_choice_only: bool,
        row_count: usize,
        random: &mut impl Rng,
        should_stop: &dyn Fn() -> bool,
    ) -> Vec<Cut> {
        let mut seed_rows: Vec<usize> = self.graph.list_rows(is_choice_only).collect();
        seed_rows.shuffle(random);
        seed_rows.truncate((WINDOWS_PER_ROW * seed_rows.len()).div_ceil(row_count));
        let seed_rows = seed_rows.into_iter().take_while(|_| !should_stop());
        let windows =
            seed_rows.map(|row| self.graph.grow_window(row, is_choice_only, row_count, random));
        windows.filter_map(|rows| self.separate_window(&rows)).collect()
    }

    /// Drops the last rows while the window is too large.
    fn separate_window(&self, mut rows: &[usize]) -> Option<Cut> {
        while !rows.is_empty() {
            let system = System::new(self.point, rows);
            let get_reduced_cost = |column: usize| self.point.problem.objective[column];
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
