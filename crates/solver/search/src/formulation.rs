//! The problem that the threads of a pool search, together with the engine for it.
//!
//! A formulation may lack the columns and points that the cutoff has ruled out. Its branches and
//! paths translate one to one to the presolved problem, so a pool can replace it between any two
//! tasks, and different processes can use different ones.

use std::any::Any;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use shunter_engine::{NodeEngine, explore_task};
use shunter_tree::{Decision, Exploration, Hint, Task};

use crate::{domain::Infeasible, pool::ThreadContext, restriction::Restriction};

/// The work after which a task returns its open nodes, so that the best bound gets its turn.
const SLICE_WORK: f64 = 20_000.0;

/// The depth-first loop of one engine, as a trait object.
pub(crate) trait TaskEngine {
    fn explore_task(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Exploration;
}

type EngineFactory = Box<dyn Fn(&mut ThreadContext) -> Box<dyn TaskEngine> + Send + Sync>;

/// A hint is only meaningful in the formulation that produced it.
struct TaggedHint {
    /// `None` for a portable hint.
    formulation_id: Option<u64>,
    hint: Hint,
}

/// See the module documentation.
pub(crate) struct Formulation {
    /// Whether the engine ends a task by itself when a queued node is much better.
    pub is_best_first: bool,
    /// Whether the engine only stands in until the root has chosen one.
    pub is_interim: bool,
    /// Whether the hints are meaningful in every formulation that has this flag.
    pub has_portable_hints: bool,
    /// The solved root of the general engine.
    pub root: Option<Arc<dyn Any + Send + Sync>>,
    id: u64,
    columns: Arc<Restriction>,
    /// The estimated work between two polls of the engine.
    poll_work: f64,
    create_engine: EngineFactory,
}

impl Formulation {
    pub fn new(columns: Arc<Restriction>, poll_work: f64, create_engine: EngineFactory) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            is_best_first: false,
            is_interim: false,
            has_portable_hints: false,
            root: None,
            id: NEXT_ID.fetch_add(1, Relaxed),
            columns,
            poll_work,
            create_engine,
        }
    }

    /// Wraps an engine whose nodes all cost about `node_work`.
    pub fn from_node_engine<Engine: NodeEngine + 'static>(
        columns: Arc<Restriction>,
        node_work: f64,
        create_engine: impl Fn() -> Engine + Send + Sync + 'static,
    ) -> Self {
        let factory = move |_: &mut ThreadContext| -> Box<dyn TaskEngine> {
            Box::new(UniformEngine { engine: create_engine(), node_work })
        };
        Self::new(columns, node_work, Box::new(factory))
    }

    pub fn create_engine(&self, context: &mut ThreadContext) -> Box<dyn TaskEngine> {
        (self.create_engine)(context)
    }

    pub fn get_columns(&self) -> Option<Arc<Restriction>> {
        Some(self.columns.clone())
    }

    pub fn get_slice_poll_count(&self) -> u64 {
        ((SLICE_WORK / self.poll_work) as u64).max(100)
    }

    fn get_hint_tag(&self) -> Option<u64> {
        (!self.has_portable_hints).then_some(self.id)
    }

    /// Translates a task of the frontier. Fails if its region has no point of this formulation.
    pub fn import_task<'a>(
        &self,
        task: &'a Task,
    ) -> Result<(Vec<Decision>, Option<&'a Hint>), Infeasible> {
        let hint = (task.hint.as_ref())
            .and_then(|hint| hint.downcast_ref::<TaggedHint>())
            .filter(|tagged| tagged.formulation_id == self.get_hint_tag());
        Ok((self.columns.restrict_path(&task.path)?, hint.map(|tagged| &tagged.hint)))
    }

    /// Translates the result of an engine for the frontier.
    pub fn export_exploration(&self, exploration: &mut Exploration) {
        self.columns.expand_branches(exploration);
        for leaf in &mut exploration.open_leaves {
            leaf.hint = (leaf.hint.take()).map(|hint| {
                Arc::new(TaggedHint { formulation_id: self.get_hint_tag(), hint }) as Hint
            });
        }
    }
}

/// An engine whose nodes all cost about `node_work`.
pub(crate) struct UniformEngine<Engine> {
    pub engine: Engine,
    pub node_work: f64,
}

impl<Engine: NodeEngine> TaskEngine for UniformEngine<Engine> {
    fn explore_task(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        hint: Option<&Hint>,
    ) -> Exploration {
        let node_count = context.get_node_count();
        let exploration = explore_task(&mut self.engine, context, path, hint);
        context.add_work((context.get_node_count() - node_count) as f64 * self.node_work);
        exploration
    }
}
