//! Runs of the ejection chains on a plan. Even one that fails keeps the rows that it has repaired.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_construct::find_feasible_point;
use shunter_lns::{ElasticRows, Move, WorkingPoint, find_fusion_move};
use shunter_model::Problem;
use shunter_task::{CancelCondition, TaskContext};

use super::stage::Stage;
use crate::region_context::RegionContext;

#[derive(Clone, Copy, Debug)]
pub(super) struct ChainRun {
    /// Whether a budget that is exceeded may stay so.
    pub has_soft_budgets: bool,
    /// Whether the other budgets may be exceeded too.
    pub can_exceed_budgets: bool,
    /// See [`find_feasible_point`].
    pub is_urgent: bool,
    pub timeout: Duration,
}

impl ChainRun {
    /// Returns a point of the problem of `stage` without the elastic columns that this run may not use.
    pub fn repair_point(
        self,
        parent: &mut dyn TaskContext,
        stage: &Stage,
        start: &WorkingPoint,
        should_cancel: CancelCondition,
    ) -> WorkingPoint {
        let mut upper = start.get_problem().column_upper.to_vec();
        for (upper, column) in upper[stage.get_column_count()..].iter_mut().zip(&stage.rows.columns)
        {
            if !column.is_budget || !self.has_soft_budgets {
                *upper = 0.0;
            } else if self.can_exceed_budgets {
                *upper = f64::INFINITY;
            }
        }
        let problem = &Problem { column_upper: upper.into(), ..start.get_problem().clone() };
        let (deadline, should_cancel) = (Instant::now() + self.timeout, Some(should_cancel));
        let context = &mut RegionContext { parent, problem, deadline, should_cancel };
        let mut point = WorkingPoint::new(problem, start.get_values().to_vec());
        let row_count = point.violated_row_count();
        match find_feasible_point(context, problem, start.get_values(), self.is_urgent) {
            Ok(values) => point.set_values(&values),
            Err(values) => {
                _ = point.apply_move(&Move::from_difference(point.get_values(), &values))
            }
        }
        // The chains also leave the changes of the paths that they have abandoned.
        point.apply_move(&find_fusion_move(&point, start.get_values(), context.get_random()));
        let (remaining_count, objective) = (point.violated_row_count(), point.get_objective());
        tracing::debug!(run = ?self, row_count, remaining_count, objective, "chains");
        point
    }
}

/// Returns the point of `stage` with the changes from `start` to `end`, if they lower the count of its
/// violated rows other than budgets. The changes of `stage` since `start` yield where both conflict.
pub(super) fn merge_changes(
    problem: &Problem,
    stage: &Stage,
    start: &[f64],
    end: &[f64],
) -> Option<Vec<f64>> {
    let current = stage.lineage.get_point();
    let mut point = WorkingPoint::new(problem, end.to_vec());
    point.apply_move(&Move::from_difference(start, current.get_values()));
    let budgets = stage.rows.columns.iter().filter(|column| column.is_budget);
    let budgets = Vec::from_iter(budgets.map(|column| (column.row, -column.coefficient.signum())));
    let columns = ElasticRows::new(&point, &budgets).columns;
    let row_count = columns.iter().filter(|column| !column.is_budget).count();
    (row_count < stage.list_violations(&current, false).len()).then(|| point.get_values().to_vec())
}
