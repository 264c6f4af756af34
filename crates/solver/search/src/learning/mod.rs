//! What a search learns from infeasible and pruned nodes, and its exchange between threads.

mod activity;
mod hints;
mod log;
mod proofs;

use std::sync::Arc;

use shunter_engine::SearchContext;

use self::log::LogCursor;
pub(crate) use self::{
    activity::ConflictActivity,
    hints::{export_hints, import_hints},
    log::ConflictLog,
    proofs::ProofPool,
};
use crate::{
    domain::{BoundChange, Conflict, Domain, Infeasible, LearnedConflicts},
    pool::{Shared, ThreadContext},
    relaxation::{Relaxation, apply_reduced_costs},
    root::RootModel,
};

/// With rows this many times as long as a conflict may be, the analysis is slow and rarely yields one.
const MAX_ROW_LENGTH_FACTOR: usize = 12;

/// The sizes of the conflicts of one search.
#[derive(Clone, Copy)]
pub(crate) struct ConflictLimits {
    pub max_length: usize,
    pub max_exported_length: usize,
    pub max_count: usize,
}

impl ConflictLimits {
    /// For a search that solves an LP at each node.
    pub const TREE: Self = Self { max_length: 60, max_exported_length: 12, max_count: 4000 };
}

/// Connects one copy of a root's relaxation to the [`ConflictLog`] of its pool.
pub(crate) struct Learner {
    pub activity: ConflictActivity,
    limits: ConflictLimits,
    /// False if the root covers only a subtree, so that its conflicts must not be published.
    pub is_global: bool,
    root: Arc<RootModel>,
    cursor: LogCursor,
    /// The conflicts since the last synchronization.
    unpublished: Vec<Conflict>,
    /// The threshold for which the root's reduced costs were last applied.
    threshold: f64,
}

impl Learner {
    /// Also returns a copy of the relaxation of `root` that learns.
    pub fn new(
        shared: &Shared,
        root: &Arc<RootModel>,
        limits: ConflictLimits,
    ) -> (Self, Relaxation) {
        let relaxation = create_learning_copy(shared, &root.relaxation, limits);
        let learner = Self {
            activity: ConflictActivity::new(relaxation.problem.column_count()),
            limits,
            is_global: true,
            root: root.clone(),
            cursor: shared.conflicts.create_cursor(),
            unpublished: Vec::new(),
            threshold: f64::MAX,
        };
        (learner, relaxation)
    }

    /// Returns a copy of `source`, the relaxation of the root with any sum columns. It gets the known
    /// conflicts with the next [`Self::synchronize_root`].
    pub fn replace_relaxation(
        &mut self,
        context: &ThreadContext,
        source: &Relaxation,
    ) -> Relaxation {
        self.publish_conflicts(context);
        (self.cursor, self.threshold) = (context.shared.conflicts.create_cursor(), f64::MAX);
        self.activity
            .replace_columns(self.root.columns.get_column_count(), source.problem.column_count());
        create_learning_copy(context.shared, source, self.limits)
    }

    /// Records what `domain` has learned, and returns it.
    pub fn collect_conflicts(&mut self, domain: &mut Domain) -> LearnedConflicts {
        let learned = domain.take_learned_conflicts();
        self.activity.record_conflict(&learned.involved_bounds);
        let is_short = |conflict: &&Conflict| {
            conflict.literals.len()
                <= self.limits.max_exported_length * if conflict.level_count <= 4 { 3 } else { 1 }
        };
        self.unpublished.extend(learned.conflicts.iter().filter(is_short).cloned());
        learned
    }

    /// Records a bound of an integer column that holds for every point of interest.
    pub fn record_global_bound(&mut self, change: BoundChange) {
        self.unpublished.push(Conflict { literals: vec![change.negate()], level_count: 1 });
    }

    /// Offers the collected conflicts to the other threads, unless they assume the cutoff of a pass.
    pub fn publish_conflicts(&mut self, context: &ThreadContext) {
        if !self.is_global || context.is_in_pass() || self.unpublished.is_empty() {
            return self.unpublished.clear();
        }
        let is_on_sum =
            |literal: &BoundChange| literal.column as usize >= self.root.columns.get_column_count();
        self.unpublished.retain(|conflict| !conflict.literals.iter().any(is_on_sum));
        let conflicts = self.unpublished.drain(..).map(|conflict| {
            let conflict = self.root.columns.expand_conflict(conflict);
            context.shared.get_witness().inspect(|witness| witness.check_conflict(&conflict));
            conflict
        });
        context.shared.conflicts.append_conflicts(&self.cursor, conflicts);
    }

    /// Returns `relaxation` to the global bounds, and tightens them by the threshold and by the
    /// conflicts of other threads. An error means that no point of interest is left.
    pub fn synchronize_root(
        &mut self,
        relaxation: &mut Relaxation,
        context: &ThreadContext,
    ) -> Result<(), Infeasible> {
        let (domain, threshold) = (&mut relaxation.domain, context.get_threshold());
        domain.backtrack_to_global_bounds();
        let trail_length = domain.get_trail_length();
        self.publish_conflicts(context);
        for conflict in context.shared.conflicts.read_conflicts(&mut self.cursor) {
            if let Some(conflict) = self.root.columns.restrict_conflict(&conflict) {
                self.activity.record_imported_conflict(&conflict.literals);
                domain.add_conflict(&conflict);
            }
        }
        if threshold < self.threshold {
            domain.limit_objective(threshold);
            apply_reduced_costs(domain, &self.root.reduced_costs, threshold)?;
        }
        domain.commit_global_bounds(self.limits.max_count)?;
        self.threshold = threshold;
        if let Some(proofs) = &mut relaxation.proofs {
            proofs.tighten_global_bounds(
                domain.iter_changes(trail_length..domain.get_trail_length()),
            );
        }
        Ok(())
    }
}

fn create_learning_copy(
    shared: &Shared,
    source: &Relaxation,
    limits: ConflictLimits,
) -> Relaxation {
    let mut relaxation = source.clone();
    let mean_row_length =
        relaxation.problem.nonzero_count() / relaxation.problem.row_count().max(1);
    let are_rows_short = mean_row_length / MAX_ROW_LENGTH_FACTOR <= limits.max_length;
    relaxation.domain.enable_learning(if shared.settings.learns_conflicts && are_rows_short {
        limits.max_length
    } else {
        0
    });
    relaxation.proofs =
        shared.settings.uses_dual_proofs.then(|| Box::new(ProofPool::new(&relaxation.domain)));
    relaxation
}
