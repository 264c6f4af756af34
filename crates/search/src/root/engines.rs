//! Chooses the engine for a problem from its structure.

use std::sync::{Arc, OnceLock};

use shunter_dense::DenseEngine;
use shunter_engine::NodeEngine;
use shunter_model::Problem;
use shunter_tree::{Decision, Exploration, Hint};

use super::model::{RootInput, RootModel};
use crate::{
    formulation::{Formulation, TaskEngine, UniformEngine},
    general::{self, GeneralEngine, NodeHint},
    pool::ThreadContext,
};

/// Returns an engine for a problem that gains nothing from the sparse LP and its cuts.
pub(super) fn select_without_lp(context: &ThreadContext, input: &RootInput) -> Option<Formulation> {
    let problem = &input.presolved.problem;
    if !context.shared.settings.uses_special_engines {
        return None;
    }
    (is_knapsack(problem) && shunter_dense::is_suitable(problem))
        .then(|| create_dense_formulation(problem.clone(), Fallback::new(input.clone())))
}

pub(super) fn select_after_lp(
    context: &ThreadContext,
    input: &RootInput,
    root: Arc<RootModel>,
) -> Formulation {
    let problem = root.relaxation.lp.get_problem().clone();
    if context.shared.settings.uses_special_engines && shunter_dense::is_suitable(&problem) {
        let fallback = Fallback { input: input.clone(), root: OnceLock::from(root) };
        return create_dense_formulation(problem, fallback);
    }
    general::create_formulation(root)
}

/// Returns whether all columns are bounded integers, and the rows are nearly full.
fn is_knapsack(problem: &Problem) -> bool {
    let is_bounded = |column: usize| {
        problem.is_integer[column]
            && (problem.column_upper[column] - problem.column_lower[column]).is_finite()
    };
    (0..problem.column_count()).all(is_bounded)
        && 3 * problem.nonzero_count() > 2 * problem.row_count() * problem.column_count()
}

fn create_dense_formulation(problem: Problem, fallback: Fallback) -> Formulation {
    let node_work = 0.2 + 0.0005 * (problem.row_count() * problem.column_count()) as f64;
    create_special_formulation(fallback, node_work, move || DenseEngine::new(&problem))
}

fn create_special_formulation<Engine: NodeEngine + 'static>(
    fallback: Fallback,
    node_work: f64,
    create_engine: impl Fn() -> Engine + Send + Sync + 'static,
) -> Formulation {
    let (columns, fallback) = (fallback.input.columns.clone(), Arc::new(fallback));
    let factory = move |_: &mut ThreadContext| -> Box<dyn TaskEngine> {
        let special = UniformEngine { engine: create_engine(), node_work };
        Box::new(EngineWithFallback { special, general: None, fallback: fallback.clone() })
    };
    Formulation::new(columns, node_work, Box::new(factory))
}

/// The root of the general engine, built when a special engine first gives up on a leaf.
struct Fallback {
    input: RootInput,
    root: OnceLock<Arc<RootModel>>,
}

impl Fallback {
    fn new(input: RootInput) -> Self {
        Self { input, root: OnceLock::new() }
    }

    fn get_root(&self) -> Arc<RootModel> {
        let create_root =
            || RootModel::new(&self.input, &mut self.input.create_relaxation()).into();
        self.root.get_or_init(create_root).clone()
    }
}

/// The hint of a leaf that the special engine gave up on.
struct NeedsGeneralEngine;

struct EngineWithFallback<Engine> {
    special: UniformEngine<Engine>,
    general: Option<GeneralEngine>,
    fallback: Arc<Fallback>,
}

impl<Engine: NodeEngine> TaskEngine for EngineWithFallback<Engine> {
    fn explore_task(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Exploration {
        if hint.is_some_and(|hint| hint.is::<NeedsGeneralEngine>() || hint.is::<NodeHint>()) {
            let create_engine = || GeneralEngine::new(self.fallback.get_root(), context, false);
            return self
                .general
                .get_or_insert_with(create_engine)
                .explore_task(context, path, hint);
        }
        let mut exploration = self.special.explore_task(context, path, hint);
        for leaf in exploration.open_leaves.iter_mut().filter(|leaf| leaf.is_unsolvable) {
            (leaf.hint, leaf.is_unsolvable) = (Some(Arc::new(NeedsGeneralEngine) as Hint), false);
        }
        exploration
    }
}
