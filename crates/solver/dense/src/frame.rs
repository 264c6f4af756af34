//! The state of one node on the depth-first stack.

use crate::{
    branching::LocalBranch,
    local_model::LocalBounds,
    simd::{LANE_COUNT, Simd},
    tableau::{Tableau, Variable, copy_inline},
};

#[derive(Clone, Debug, Default)]
pub struct Frame {
    pub tableau: Tableau,
    pub bounds: LocalBounds,
    /// The stack index of the frame that built the local model.
    pub model_index: usize,
    /// The work of the engine when this frame was copied or rebuilt.
    pub start_work: u64,
    /// How the node was split, once it is.
    pub branch: LocalBranch,
}

impl Frame {
    #[inline(always)]
    pub fn copy_from(&mut self, source: &Self) {
        self.tableau.copy_from(&source.tableau);
        for (target, source) in [
            (&mut self.bounds.lower.0, &source.bounds.lower.0),
            (&mut self.bounds.upper.0, &source.bounds.upper.0),
        ] {
            target.resize(source.len(), Default::default());
            target.iter_mut().zip(source).for_each(|(target, chunk)| copy_inline(target, chunk));
        }
        self.model_index = source.model_index;
    }

    /// Restricts the frame to one side of `branch`, in local coordinates.
    #[inline(always)]
    pub fn apply_branch<S: Simd>(&mut self, simd: S, branch: &LocalBranch, is_up: bool) {
        let column = branch.column as usize;
        let (lower, upper) = (self.bounds.lower[column], self.bounds.upper[column]);
        let [lower, upper] =
            [[lower, branch.value], [branch.value + 1.0, upper]][usize::from(is_up)];
        (self.bounds.lower[column], self.bounds.upper[column]) = (lower, upper);
        let (lower, upper) = (lower as f32, upper as f32);
        match branch.row {
            Some(row) => {
                let group = &mut self.tableau.rows[row as usize / LANE_COUNT];
                simd.set_lane(&mut group.lower, row as usize % LANE_COUNT, lower);
                simd.set_lane(&mut group.upper, row as usize % LANE_COUNT, upper);
            }
            None => self.tableau.restrict_variable(simd, column as Variable, lower, upper),
        }
    }
}
