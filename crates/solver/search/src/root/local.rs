//! The root of a subtree: the problem presolved within one node, with cuts that hold only there.

use std::sync::{Arc, OnceLock};

use shunter_engine::SearchContext;
use shunter_model::SparseVector;
use shunter_relax::LpStatus;
use shunter_tree::Decision;

use super::{RootEnd, RootInput, RootModel, cuts, race::LOG_TREE_SIZE};
use crate::{
    domain::Infeasible,
    general::{BasisCache, RootCuts, SumTable},
    pool::ThreadContext,
    relaxation::Relaxation,
    restriction::Restriction,
};

/// A subtree with a larger fraction of zero reduced costs gets no root.
const MAX_DUAL_DEGENERACY: f64 = 0.8;
/// The estimated microseconds of presolve per nonzero.
const PRESOLVE_NONZERO_WORK: f64 = 0.3;
/// A smaller speedup does not repay the bases that the open nodes lose.
const MIN_LOG_SPEEDUP: f64 = 0.3;
/// An early incumbent overstates the gap, so it is capped at this fraction of the objective.
const PLAUSIBLE_RELATIVE_GAP: f64 = 0.1;

/// See the module documentation.
pub(crate) struct LocalRoot {
    pub model: Arc<RootModel>,
    /// Maps the columns to those of the formulation.
    pub columns: Arc<Restriction>,
    pub bases: BasisCache,
    pub sums: SumTable,
    /// Built when the first node changes its cuts.
    pub cuts: OnceLock<Arc<RootCuts>>,
}

pub(crate) enum Derivation {
    Stronger(LocalRoot),
    /// The region has no point of interest.
    Closed,
    /// The new LP failed, or is not worth the switch.
    Rejected,
}

impl LocalRoot {
    /// Wraps the root of a formulation.
    pub fn new(model: Arc<RootModel>) -> Self {
        Self {
            columns: Arc::new(Restriction::identity(model.relaxation.problem.column_count())),
            model,
            bases: BasisCache::default(),
            sums: SumTable::default(),
            cuts: OnceLock::new(),
        }
    }

    /// Builds the root of the node at `path`. `relaxation` is a copy of this root's, at its global bounds.
    pub fn derive_root(
        &self,
        context: &mut ThreadContext,
        relaxation: &mut Relaxation,
        path: &[Decision],
    ) -> Derivation {
        match self.build_root(context, relaxation, path) {
            Ok(root) => Derivation::Stronger(root),
            Err(RootEnd::Closed) => Derivation::Closed,
            Err(RootEnd::Abandoned | RootEnd::Deferred(_)) => Derivation::Rejected,
        }
    }

    /// Returns the node at `path` of `extended` without its sum columns. Those of `path` become cuts.
    fn project_sums(
        &self,
        extended: &Relaxation,
        path: &[Decision],
    ) -> Result<Relaxation, Infeasible> {
        let (mut relaxation, Relaxation { problem, domain, .. }) =
            (self.model.relaxation.clone(), extended);
        let (column_count, row_count) =
            (relaxation.problem.column_count(), relaxation.problem.row_count());
        for change in domain.iter_changes(0..domain.get_trail_length()) {
            if relaxation.problem.is_integer.get(change.column as usize) == Some(&true) {
                relaxation.domain.tighten_bound(change)?;
            }
        }
        relaxation.domain.propagate()?;
        relaxation.lp.add_rows(path.iter().filter_map(|decision| {
            let column = decision.branch.column as usize;
            let row = row_count + column.checked_sub(column_count)?;
            // The last entry is that of the sum column.
            let (SparseVector { indices, values }, side) =
                (problem.get_row(row), problem.row_lower[row]);
            let members =
                SparseVector { indices: indices.split_last()?.1, values: values.split_last()?.1 };
            Some((domain.get_lower()[column] + side, domain.get_upper()[column] + side, members))
        }));
        Ok(relaxation)
    }

    fn build_root(
        &self,
        context: &mut ThreadContext,
        parent: &mut Relaxation,
        path: &[Decision],
    ) -> Result<Self, RootEnd> {
        context.columns = Some(self.model.columns.clone());
        path.iter().try_for_each(|&decision| parent.domain.apply_change(decision.into()))?;
        let has_sums = parent.problem.column_count() > self.columns.get_column_count();
        let mut projection = has_sums.then(|| self.project_sums(parent, path)).transpose()?;
        let parent = projection.as_mut().unwrap_or(parent);
        parent.lp.restore_state(&self.model.lp_state);
        solve_and_fix(context, parent)?;
        // Such a search depends on its conflicts and its bases, and would lose both.
        if parent.lp.get_dual_degeneracy() > MAX_DUAL_DEGENERACY {
            return Err(RootEnd::Abandoned);
        }

        let mut input = RootInput::from_relaxation(
            parent,
            &parent.domain,
            &context.shared.signals.is_finished,
        )?;
        context.add_work(
            PRESOLVE_NONZERO_WORK * (2000 + input.presolved.problem.nonzero_count()) as f64,
        );
        let columns = Arc::new(self.columns.compose(&input.columns));
        input.columns = Arc::new(self.model.columns.compose(&input.columns));
        context.columns = Some(input.columns.clone());
        let mut relaxation = input.create_relaxation();
        relaxation.domain.propagate()?;
        solve_and_fix(context, &mut relaxation)?;
        relaxation.lp.remove_slack_cuts(relaxation.problem.row_count());
        solve_and_fix(context, &mut relaxation)?;
        cuts::separate_local_cuts(context, &input, &mut relaxation)?;
        solve_and_fix(context, &mut relaxation)?;

        if estimate_log_speedup(parent, &relaxation, context.get_threshold()) < MIN_LOG_SPEEDUP {
            return Err(RootEnd::Abandoned);
        }
        Ok(Self {
            model: Arc::new(RootModel::new(&input, &mut relaxation)),
            columns,
            bases: BasisCache::default(),
            sums: SumTable::default(),
            cuts: OnceLock::new(),
        })
    }
}

fn estimate_log_speedup(old: &Relaxation, new: &Relaxation, threshold: f64) -> f64 {
    let start = old.lp.get_objective_value();
    let gap = (threshold - start).min(PLAUSIBLE_RELATIVE_GAP * start.abs() + 1.0).max(1e-9);
    let growth = new.get_iteration_work() / old.get_iteration_work();
    LOG_TREE_SIZE * (new.lp.get_objective_value() - start) / gap - growth.ln()
}

/// Solves and certifies the LP, and applies its reduced costs.
fn solve_and_fix(context: &mut ThreadContext, relaxation: &mut Relaxation) -> Result<(), RootEnd> {
    let status = relaxation.solve_root_lp(context.get_threshold(), &|| context.should_stop());
    context.add_work(relaxation.take_work());
    if relaxation.certify_bound(context).get_value() > context.get_threshold() {
        return Err(RootEnd::Closed);
    }
    relaxation.fix_by_reduced_costs(context.get_threshold())?;
    if status == LpStatus::Optimal { Ok(()) } else { Err(RootEnd::Abandoned) }
}
