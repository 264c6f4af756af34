//! Runs an engine for a special structure, with the general engine for the leaves that it gives up on.

use std::sync::{Arc, OnceLock};

use shunter_engine::NodeEngine;
use shunter_tree::{Decision, Exploration, Hint};

use super::model::{RootInput, RootModel};
use crate::{
    formulation::{Formulation, TaskEngine, UniformEngine},
    general::{Dispatcher, NodeHint},
    pool::ThreadContext,
};

/// `node_work` is the estimated microseconds of one node. `create_engine` runs once on each thread.
pub(super) fn create_special_formulation<Engine: NodeEngine + 'static>(
    fallback: Fallback,
    node_work: f64,
    create_engine: impl Fn() -> Engine + Send + Sync + 'static,
) -> Formulation {
    let (columns, fallback) = (fallback.input.columns.clone(), Arc::new(fallback));
    let factory = move |context: &mut ThreadContext| -> Box<dyn TaskEngine> {
        if context.shared.settings.logs_progress {
            tracing::debug!(engine = std::any::type_name::<Engine>(), "starting a special engine");
        }
        let special = UniformEngine { engine: create_engine(), node_work };
        Box::new(EngineWithFallback { special, general: None, fallback: fallback.clone() })
    };
    Formulation::new(columns, node_work, Box::new(factory))
}

/// The root of the general engine, built when a special engine first gives up on a leaf.
pub(super) struct Fallback {
    input: RootInput,
    root: OnceLock<Arc<RootModel>>,
}

impl Fallback {
    pub fn new(input: &RootInput, root: Option<&Arc<RootModel>>) -> Self {
        Self { input: input.clone(), root: root.cloned().map(OnceLock::from).unwrap_or_default() }
    }

    fn get_root(&self) -> Arc<RootModel> {
        let create_root =
            || RootModel::new(&self.input, &mut self.input.create_relaxation()).into();
        self.root.get_or_init(create_root).clone()
    }
}

/// The hint of a leaf that the special engine gave up on.
struct NeedsDispatcher;

struct EngineWithFallback<Engine> {
    special: UniformEngine<Engine>,
    general: Option<Dispatcher>,
    fallback: Arc<Fallback>,
}

impl<Engine: NodeEngine> TaskEngine for EngineWithFallback<Engine> {
    fn explore_task(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Exploration {
        if hint.is_some_and(|hint| hint.is::<NeedsDispatcher>() || hint.is::<NodeHint>())
            || path.iter().any(|decision| decision.branch.is_on_sum())
        {
            let create_engine = || Dispatcher::without_restarts(self.fallback.get_root(), context);
            return self
                .general
                .get_or_insert_with(create_engine)
                .explore_task(context, path, hint);
        }
        context.fallback_hint = Some(Arc::new(NeedsDispatcher));
        let mut exploration = self.special.explore_task(context, path, hint);
        context.redirect_unsolvable_leaves(&mut exploration);
        context.fallback_hint = None;
        exploration
    }
}
