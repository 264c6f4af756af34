//! The task that runs a cut loop on the LP of one block. Its cuts hold for any costs.

use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_cuts::{Separator, WindowRounds};
use shunter_relax::{LpStatus, Simplex};
use shunter_task::TaskContext;

use crate::{
    neighbourhood::TaskLimits, proof::build_block_problem, root_cuts::CutRow, structure::Structure,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct SeparationRequest {
    pub block: usize,
    pub multipliers: Vec<f64>,
}

/// The final LP of a block.
#[derive(Serialize, Deserialize)]
pub(crate) struct BlockRelaxation {
    /// The tight cuts, old and new, in the columns of the whole problem.
    pub cuts: Vec<CutRow>,
    pub values: Vec<f32>,
    /// Of the block's rows of the problem, and then of `cuts`.
    pub duals: Vec<f32>,
}

impl SeparationRequest {
    /// `separator` is that of the whole problem. Returns `None` if no LP of the block was solved.
    pub fn run_cut_loop(
        &self,
        structure: &Structure,
        separator: &Separator,
        context: &mut dyn TaskContext,
        limits: TaskLimits,
    ) -> Option<BlockRelaxation> {
        let block = &structure.blocks[self.block];
        let mut lp = Simplex::new(&build_block_problem(block, &self.multipliers).0);
        if limits.solve_lp(context, &mut lp) != LpStatus::Optimal {
            return None;
        }
        let convert_indices =
            |indices: &[usize]| Vec::from_iter(indices.iter().map(|&index| index as u32));
        let rows = convert_indices(structure.split_rows(block).0);
        let find_position = |column| block.columns.binary_search(&column).ok();
        let mut separator =
            separator.restrict_to(&rows, &convert_indices(&block.columns), find_position);
        let mut rounds = WindowRounds::with_all_methods(context.get_random().random());
        let deadline = Instant::now() + limits.time_limit;
        let should_stop = || limits.should_stop(context, deadline);
        for round in 0.. {
            let cuts = rounds.choose_cuts(&mut separator, &mut lp, &should_stop);
            if round % 2 == 1 {
                lp.remove_slack_cuts(rows.len());
            }
            lp.add_rows(cuts.iter().map(|cut| (f64::NEG_INFINITY, cut.upper, cut.get_vector())));
            if limits.solve_lp(context, &mut lp) != LpStatus::Optimal
                || cuts.is_empty()
                || should_stop()
            {
                break;
            }
        }
        let (duals, problem) = (lp.get_row_duals().to_vec(), lp.get_problem());
        let cut_rows = (rows.len()..problem.row_count()).filter(|&row| !lp.is_row_basic(row));
        let export_cut = |row: usize| {
            let entries = problem.get_row(row).iter();
            let (columns, values) =
                entries.map(|(column, value)| (block.columns[column] as u32, value)).unzip();
            (problem.row_lower[row], problem.row_upper[row], columns, values)
        };
        Some(BlockRelaxation {
            cuts: cut_rows.clone().map(export_cut).collect(),
            values: lp.get_column_values().iter().map(|&value| value as f32).collect(),
            duals: (0..rows.len()).chain(cut_rows).map(|row| duals[row] as f32).collect(),
        })
    }
}
