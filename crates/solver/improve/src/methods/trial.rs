//! Small sub-MIPs on a private copy of a point, which may get worse or infeasible meanwhile.

use shunter_lns::{Subproblem, TrialPoint, Violation, WorkingPoint, get_work_limit};
use shunter_task::{SubMip, TaskContext};

use super::sub_mip::{describe_sub_mip, get_improvement_threshold};
use crate::selection::{Selection, Selector};

/// Of the usual work limit. A single failure costs little here.
const WORK_SHARE: f64 = 0.3;

pub(crate) struct TrialSearch<'a> {
    pub context: &'a mut dyn TaskContext,
    pub selector: Selector<'a>,
    pub start: &'a WorkingPoint,
    /// Begins as a copy of `start`.
    pub trial: TrialPoint,
    pub selection: Selection,
    /// The matrix entries of each neighbourhood.
    pub size: usize,
}

impl TrialSearch<'_> {
    /// Improves a neighbourhood of `column`, under random costs of `noise_scale`.
    pub(super) fn search_around_column(&mut self, column: u32, noise_scale: f64) {
        let mut subproblem = self.create_subproblem(column, None);
        subproblem.perturb_costs(noise_scale, self.context.get_random());
        self.apply_best_solution(&subproblem, get_improvement_threshold(&subproblem.problem));
    }

    /// Returns a neighbourhood of `column` whose solutions remove `violation`.
    pub(super) fn create_subproblem(
        &mut self,
        column: u32,
        violation: Option<Violation>,
    ) -> Subproblem {
        let (point, random) = (self.trial.get_point(), self.context.get_random());
        let seed = Some((column, violation.and_then(Violation::get_row)));
        let columns =
            self.selector.select_free_columns(point, (self.selection, self.size), seed, random);
        Subproblem::for_repair(point, columns, violation)
    }

    /// Applies the best solution of `subproblem` whose objective is at most `threshold`, if any.
    pub(super) fn apply_best_solution(&mut self, subproblem: &Subproblem, threshold: f64) {
        let sub_mip = describe_sub_mip(&subproblem.problem, WORK_SHARE * get_work_limit(self.size));
        if let Some(best) =
            self.context.solve_sub_mip(&SubMip { threshold, ..sub_mip }).solutions.last()
        {
            self.trial.force_move(&subproblem.convert_to_move(&best.values));
        }
    }
}
