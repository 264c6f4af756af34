//! Searches a neighbourhood as a problem of its own, on the calling thread.
//!
//! A sub-MIP is a one-thread pool with its own presolve, root and engine. Its presolve may
//! discard optimal points, so no branch or fixing of it reaches the job's tree: only its solutions,
//! and the fact that a whole problem is exhausted.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rand::Rng;
use shunter_clock::Instant;
use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_presolve::{Mode, Options, presolve_with_bounds, skip_presolve};
use shunter_relax::CertifiedBound;
use shunter_task::{SubMip, SubMipEffort, SubMipTree};
use shunter_tree::{Cutoff, CutoffRule, LeafId, Selection, Subtree, Tolerances};

use crate::{
    PoolConfig, Prepared, SearchEvent, Settings,
    pool::{Shared, ThreadContext, run_thread},
    prepare::declare_slacks_integer,
    restriction::Restriction,
    root::process_root,
    solve::add_root_leaf,
    sum_columns::{append_reduced_sums, append_sum_columns},
};

/// The search of a [`SubMip`], with the options that only this crate can set.
pub(crate) struct SubMipSearch<'a> {
    pub sub_mip: SubMip<'a>,
    /// Uses the general engine only, with full strong branching.
    pub is_general_proof: bool,
    /// Whether a general proof may select a special engine nevertheless.
    pub allows_special_engines: bool,
    /// Whether its solutions are completed like those of the job. A general proof implies that.
    pub is_exact: bool,
    /// Whether it searches without presolve.
    pub keeps_every_point: bool,
    /// Whether it branches on the coordinates of a reduced lattice basis.
    pub uses_reduced_basis: bool,
    /// Maps the columns of `sub_mip` to those of the pool, whose pseudocosts the search then inherits.
    pub pool_columns: Option<&'a Restriction>,
}

pub(crate) struct SubMipOutcome {
    pub end: SubMipEnd,
    /// Holds for every feasible point of the neighbourhood.
    pub bound: CertifiedBound,
    pub tree: Option<SubMipTree>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SubMipEnd {
    /// The neighbourhood holds no better solution than those reported.
    Exhausted,
    LimitReached,
}

/// Returns the [`SubMipTree::root_id`] of a proof of `sub_mip`, and the problem that its tree refers to.
pub fn presolve_proof(sub_mip: &SubMip) -> Option<(LeafId, Problem)> {
    let prepared = SubMipSearch::from(*sub_mip).prepare_problem(&AtomicBool::new(false))?;
    Some((LeafId::derive_root(&prepared.encode()), prepared.get_problem().clone()))
}

impl<'a> From<SubMip<'a>> for SubMipSearch<'a> {
    fn from(sub_mip: SubMip<'a>) -> Self {
        Self {
            sub_mip,
            is_general_proof: false,
            allows_special_engines: false,
            is_exact: false,
            keeps_every_point: false,
            uses_reduced_basis: false,
            pool_columns: None,
        }
    }
}

impl<'a> SubMipSearch<'a> {
    /// Describes a search for a solution that improves on the incumbent of `context`.
    pub fn new(
        context: &ThreadContext,
        problem: &'a Problem,
        (lower, upper): (&'a [f64], &'a [f64]),
        work_limit: f64,
    ) -> Self {
        let threshold = context.get_threshold();
        SubMip { lower, upper, threshold, ..SubMip::new(problem, work_limit) }.into()
    }

    /// Runs the search. `on_solution` receives each improvement in the columns of `problem`.
    pub fn solve(
        &self,
        context: &mut ThreadContext,
        on_solution: impl Fn(&[f64]) + Send + Sync + 'static,
    ) -> SubMipEnd {
        self.run_search(context, on_solution).end
    }

    pub fn run_search(
        &self,
        context: &mut ThreadContext,
        on_solution: impl Fn(&[f64]) + Send + Sync + 'static,
    ) -> SubMipOutcome {
        shunter_settings::run_as_part_of_caller(|| self.run_own_pool(context, on_solution))
    }

    fn run_own_pool(
        &self,
        context: &mut ThreadContext,
        on_solution: impl Fn(&[f64]) + Send + Sync + 'static,
    ) -> SubMipOutcome {
        let problem = self.sub_mip.problem;
        context.add_work(0.02 * (problem.column_count() + problem.nonzero_count()) as f64);
        let is_proof = self.sub_mip.effort == SubMipEffort::Proof;
        let Some(prepared) = self.prepare_problem(&context.shared.signals.is_finished) else {
            let (end, bound) = (SubMipEnd::Exhausted, CertifiedBound::INFEASIBLE);
            return SubMipOutcome { end, bound, tree: None };
        };
        let lattice = prepared.get_lattice();
        let root_id = is_proof.then(|| LeafId::derive_root(&prepared.encode()));
        let objective_limit = (self.sub_mip.threshold < f64::MAX).then_some(self.sub_mip.threshold);
        // The bound of a general proof has to reach the parent's cutoff, despite the noise of a completion.
        let (mut tolerances, share) =
            (Tolerances::DEFAULT, if self.is_general_proof { 0.5 } else { 1.0 });
        tolerances.absolute_gap *= share;
        tolerances.relative_gap *= share;
        if self.keeps_every_point {
            // The parent refuses a solution above its threshold, which must then lower no cutoff here.
            tolerances.limit_allowance = 0.0;
            // A parent with a lattice has no tolerance, and this problem may lack that lattice.
            if let Some(parent_lattice) = context.shared.prepared.get_lattice() {
                let gap = share * shunter_tree::get_optimality_tolerance(self.sub_mip.threshold);
                (tolerances.absolute_gap, tolerances.relative_gap) =
                    (gap.min(0.25 * parent_lattice.step), 0.0);
            }
        }
        let config = PoolConfig {
            job: None,
            original: problem.clone(),
            cutoff_rule: CutoffRule {
                lattice,
                objective_limit,
                tolerances,
                ..CutoffRule::default()
            },
            prepared: Arc::new(prepared),
            thread_count: 1,
            seed: context.random.random(),
            settings: self.derive_settings(&context.shared.settings),
            max_open_node_count: 100_000,
        };
        // The stop condition is also polled under the lock of the state, so it cannot read that.
        let is_solved = Arc::new(AtomicBool::new(false));
        let solved_flag = is_solved.clone();
        let forward_solution = move |event| {
            if let SearchEvent::Solution { values, .. } = event {
                on_solution(&values);
                solved_flag.store(true, Relaxed);
            }
        };
        let shared = Shared::new(config, Box::new(forward_solution));
        context.shared.signals.add_sub_mip(&shared.signals);
        if let Some((columns, presolved)) = self.pool_columns.zip(shared.prepared.get_presolved()) {
            for column in 0..presolved.problem.column_count() {
                if let Some(source) = presolved.postsolve.get_original_column(column)
                    && source < columns.get_column_count()
                {
                    shared.pseudocosts.inherit_gains(
                        column,
                        &context.shared.pseudocosts,
                        columns.get_full_column(source),
                    );
                }
            }
        }
        if let Some(start) = self.sub_mip.start {
            shared.set_incumbent(problem.compute_objective(start), Some(start.into()));
        }
        let tree = self.sub_mip.tree.filter(|tree| Some(tree.root_id) == root_id);
        let roots = &context.shared.proof_roots;
        let has_root = tree.is_some_and(|tree| roots.restore_root(tree.root_id, &shared));
        shared.update_state(|state| {
            if !has_root {
                state.jobs.push_back(Box::new(process_root));
            }
            add_root_leaf(&mut state.frontier);
            if let Some(tree) = tree
                && let Some(root) = state.frontier.take_task(Selection::BestBound)
            {
                state.frontier.complete_task(root.id, tree.subtree.clone().into(), Cutoff::NONE);
                shared.pseudocosts.merge_encoded(&tree.pseudocosts);
            }
        });
        let is_past =
            |deadline: Option<Instant>| deadline.is_some_and(|time| Instant::now() > time);
        let is_late = || {
            is_past(self.sub_mip.deadline)
                || (is_past(self.sub_mip.solved_deadline) && is_solved.load(Relaxed))
        };
        let is_cancelled =
            || self.sub_mip.should_cancel.is_some_and(|should_cancel| should_cancel(context));
        let should_stop = || context.should_stop() || is_late() || is_cancelled();
        let work = run_thread(&shared, self.sub_mip.work_limit, &should_stop);
        context.add_work(work);
        if let Some(root_id) = root_id.filter(|_| shared.lock_state().frontier.queued_count() > 0) {
            roots.store_root(root_id, &shared, context.shared.thread_count);
        }
        let mut state = shared.lock_state();
        let frontier = &mut state.frontier;
        let bound = frontier.get_lowest_open_bound().min(frontier.get_cutoff().value);
        let is_drained = frontier.queued_count() == 0;
        let mut checkpoint =
            if is_drained || is_proof { frontier.take_checkpoint() } else { Default::default() };
        let is_exhausted = is_drained && checkpoint.unsolvable_leaves.is_empty();
        // The frontier holds the root only, so there is at most one refinement.
        let subtree = checkpoint.refinements.pop().map(|refinement| refinement.subtree);
        let tree = root_id.map(|root_id| SubMipTree {
            root_id,
            subtree: subtree.unwrap_or_else(|| Subtree::open(bound)),
            cutoff: frontier.get_cutoff().value,
            pseudocosts: shared.pseudocosts.encode().unwrap_or_default().into(),
        });
        let end = if is_exhausted { SubMipEnd::Exhausted } else { SubMipEnd::LimitReached };
        SubMipOutcome { end, bound: CertifiedBound::from_leaf_bound(bound), tree }
    }

    /// Returns `None` if presolve proves infeasibility.
    fn prepare_problem(&self, stop: &AtomicBool) -> Option<Prepared> {
        let SubMip { problem, lower, upper, effort, sums, .. } = self.sub_mip;
        let is_proof = effort == SubMipEffort::Proof;
        if self.keeps_every_point {
            // Even a reduction that keeps every point can drop a row that one violates by a rounding error.
            return Some(skip_presolve(problem, lower, upper).into());
        }
        let options =
            Options::new(if is_proof || self.is_general_proof { Mode::Full } else { Mode::Fast });
        let mut presolved = presolve_with_bounds(problem, lower, upper, &options, stop).ok()?;
        if self.uses_reduced_basis {
            append_reduced_sums(&mut presolved);
        }
        append_sum_columns(&mut presolved, sums);
        Some(
            if is_proof || self.uses_reduced_basis {
                declare_slacks_integer(presolved)
            } else {
                presolved
            }
            .into(),
        )
    }

    fn derive_settings(&self, parent_settings: &Settings) -> Settings {
        if self.sub_mip.effort == SubMipEffort::Proof {
            let mut settings = Settings {
                is_approximate: true,
                window_round_limit: 20,
                ..Settings::default().restrict_to_sub_mip()
            };
            if self.sub_mip.is_whole_search {
                let Settings { limits_engine_work, node_cuts, strong_branching_share, .. } =
                    Settings::default();
                settings =
                    Settings { limits_engine_work, node_cuts, strong_branching_share, ..settings };
            }
            // A continued proof has had its heuristics, and is unlikely to end. So only its bound counts.
            return match self.sub_mip.tree {
                Some(_) => {
                    Settings { heuristic_share: 0.03, plunge_gap_fraction: 0.05, ..settings }
                }
                None => Settings { plunge_gap_fraction: 0.5, ..settings },
            };
        }
        let is_quick = self.sub_mip.effort == SubMipEffort::Quick;
        Settings {
            limits_cut_work: true,
            cut_round_limit: parent_settings.cut_round_limit.min(if is_quick { 1 } else { 5 }),
            window_round_limit: 0,
            reliability: if self.is_general_proof { parent_settings.reliability } else { 1 },
            uses_special_engines: parent_settings.uses_special_engines
                && (self.allows_special_engines || !self.is_general_proof),
            witness: None,
            is_approximate: parent_settings.is_approximate
                || !(self.is_exact || self.is_general_proof),
            keeps_every_point: self.keeps_every_point,
            // Both presolve again.
            uses_restarts: parent_settings.uses_restarts && !self.keeps_every_point,
            local_root_work_factor: parent_settings
                .local_root_work_factor
                .filter(|_| !self.keeps_every_point),
            searches_neighbourhoods: self.sub_mip.start.is_some(),
            heuristic_share: if is_quick {
                0.1
            } else if self.sub_mip.start.is_some() {
                1.0
            } else {
                parent_settings.heuristic_share
            },
            plunge_gap_fraction: if is_quick { 1.0 } else { 0.5 },
            ..parent_settings.clone().restrict_to_sub_mip()
        }
    }
}
