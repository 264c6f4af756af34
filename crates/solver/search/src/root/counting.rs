//! Gives the engine of `--count` finite bounds, which its propagation of single rows cannot find.

use shunter_engine::{NodeEngine, NodeResult, SearchContext};
use shunter_model::Problem;
use shunter_relax::{ExactResult, solve_exactly};
use shunter_tree::{Decision, Hint};

use crate::{
    domain::{BoundChange, Domain, Infeasible},
    objective_row::add_objective_row,
};

/// Returns `problem` with the bounds that its LP implies up to `threshold`, and whether that LP has a ray.
pub(super) fn derive_bounds(
    problem: &Problem,
    threshold: f64,
    should_stop: &dyn Fn() -> bool,
) -> Result<(Problem, bool), Infeasible> {
    if problem.column_lower.iter().chain(&*problem.column_upper).all(|bound| bound.is_finite()) {
        return Ok((problem.clone(), false));
    }
    let limited = match threshold < f64::MAX {
        true => add_objective_row(problem, threshold),
        false => problem.clone(),
    };
    let mut domain = Domain::new(&limited);
    domain.propagate()?;
    let mut has_ray = false;
    for (column, sign) in
        (0..problem.column_count()).flat_map(|column| [(column, 1.0), (column, -1.0)])
    {
        let bound =
            if sign > 0.0 { domain.get_lower()[column] } else { domain.get_upper()[column] };
        if bound.is_finite() {
            continue;
        }
        let objective =
            (0..problem.column_count()).map(|other| if other == column { sign } else { 0.0 });
        match solve_exactly(
            &Problem { objective: objective.collect(), ..limited.clone() },
            should_stop,
        ) {
            ExactResult::Optimal(values) => {
                // The exact extreme is rounded to the nearest `f64`.
                domain.tighten_bound(match sign > 0.0 {
                    true => BoundChange::lower(column, values[column].next_down().floor()),
                    false => BoundChange::upper(column, values[column].next_up().ceil()),
                })?;
                domain.propagate()?;
            }
            ExactResult::Infeasible => return Err(Infeasible),
            ExactResult::Unbounded(_) => has_ray = true,
            ExactResult::Interrupted => {}
        }
    }
    let (lower, upper) = domain.get_integer_bounds();
    Ok((
        Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() },
        has_ray,
    ))
}

/// With `has_ray`, one feasible point means infinitely many, so its node reports an overflow.
#[derive(Clone)]
pub(super) struct RayAwareEngine<Engine> {
    pub engine: Engine,
    pub has_ray: bool,
}

impl<Engine: NodeEngine> NodeEngine for RayAwareEngine<Engine> {
    fn load_task(&mut self, path: &[Decision], hint: Option<&Hint>) {
        self.engine.load_task(path, hint);
    }

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        match self.engine.evaluate_node(context) {
            NodeResult::Closed { solution_count: 1.. } if self.has_ray => {
                NodeResult::Closed { solution_count: u128::MAX }
            }
            result => result,
        }
    }

    fn enter_child(&mut self, parent_depth: usize, decision: Decision, is_last_child: bool) {
        self.engine.enter_child(parent_depth, decision, is_last_child);
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;
    use shunter_tree::CutoffRule;

    use super::*;
    use crate::{
        count::CountEngine,
        root::testing::{create_pool, run_job},
    };

    #[test]
    fn count_along_a_ray_overflows() {
        let mut builder = ProblemBuilder::default();
        let [x, y] = [(); 2].map(|()| builder.add_column(1.0, 0.0, f64::INFINITY, true));
        builder.add_row(-1.0, 2.0, [(x, 1.0), (y, -1.0)]);
        let original = builder.build();
        assert!(!derive_bounds(&original, 10.0, &|| false).unwrap().1);
        let (problem, has_ray) = derive_bounds(&original, f64::MAX, &|| false).unwrap();
        let engine = CountEngine::new(&problem, f64::MAX, CutoffRule::default());
        let mut engine = RayAwareEngine { engine, has_ray };
        let shared = create_pool(&original, 0, |_| Default::default(), None);
        let result = run_job(&shared, move |context| {
            let path = [x, y].map(|column| Decision {
                branch: shunter_tree::Branch { column: column as u32, value: 0 },
                side: shunter_tree::Side::Down,
            });
            engine.load_task(&path, None);
            matches!(
                engine.evaluate_node(context),
                NodeResult::Closed { solution_count: u128::MAX }
            )
        });
        assert!(result);
    }
}
