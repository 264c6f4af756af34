//! Cuts at the nodes of a tree whose LPs are expensive (`journal/decisions/node-cuts.md`).
//!
//! The first node of a task drops its slack cuts, takes back those that it violates, and separates new
//! ones within its own bounds. Its descendants inherit the result with their hints. A local cut holds
//! only in its subtree, so nothing is learned from an LP that has one, and it never leaves the process.

mod list;
mod memory;
mod schedule;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use rand::Rng;
use rustc_hash::FxHashSet;
use shunter_cuts::{Cut, NodeSeparator};
use shunter_engine::SearchContext;
use shunter_relax::{LpStatus, RayColumns};

pub(super) use self::schedule::CutSchedule;
use self::{list::replace_lp_rows, schedule::RoundResult};
pub(crate) use self::{
    list::{CutList, CutRow},
    memory::{CutMemory, EvictableCuts},
};
use super::{GeneralEngine, regions::get_memory_budget};
use crate::{pool::ThreadContext, root::RootModel};

const MAX_ROUND_COUNT: usize = 6;
/// A round takes back at most this many earlier cuts, each violated by at least this distance.
const MAX_RESTORED_COUNT: usize = 40;
const MIN_EFFICACY: f64 = 1e-4;
const MAX_RETIRED_COUNT: usize = 200;
/// The estimated microseconds per entry, and per column and row, for a change of the rows.
const CHANGE_WORK: (f64, f64) = (0.015, 0.1);
/// The same per entry for evaluating a cut.
const EVALUATION_WORK: f64 = 0.001;

/// What the nodes of one root share for their cuts.
pub(crate) struct RootCuts {
    list: CutList,
    separator: NodeSeparator,
}

impl RootCuts {
    fn new(root: &RootModel, objective_limit: f64) -> Self {
        let (model, lp) = (&root.relaxation.problem, root.relaxation.lp.get_problem());
        let rows = (model.row_count()..lp.row_count()).map(|row| CutRow::from_root_row(lp, row));
        let mut separator = root.get_input().create_separator(model).into_owned();
        separator.assume_objective_limit(model, objective_limit);
        Self {
            list: CutList { rows: rows.map(Arc::new).collect(), retired_rows: Vec::new() },
            separator: NodeSeparator::new(separator, RayColumns::from_problem(model)),
        }
    }
}

impl GeneralEngine {
    /// The threshold of a pass must not reach the other threads.
    fn get_root_cuts(&self) -> Arc<RootCuts> {
        let objective_limit = self.shared.signals.threshold.load().next_up();
        let create_cuts = || RootCuts::new(&self.root.model, objective_limit).into();
        self.root.cuts.get_or_init(create_cuts).clone()
    }

    pub(super) fn estimate_row_change_work(&self) -> f64 {
        let problem = self.relaxation.lp.get_problem();
        50.0 + CHANGE_WORK.0 * problem.nonzero_count() as f64
            + CHANGE_WORK.1 * (problem.column_count() + problem.row_count()) as f64
    }

    /// Gives the LP the rows of `cuts`, or of the root for `None`. The caller sets the basis.
    pub(super) fn install_cuts(&mut self, cuts: Option<Arc<CutList>>) {
        if self.cuts.as_ref().map(Arc::as_ptr) == cuts.as_ref().map(Arc::as_ptr) {
            return;
        }
        let (root_cuts, model_row_count) =
            (self.get_root_cuts(), self.relaxation.problem.row_count());
        let rows = 0..self.relaxation.lp.get_problem().row_count();
        let is_removed = Vec::from_iter(rows.map(|row| row >= model_row_count));
        self.change_rows(&is_removed, &cuts.as_deref().unwrap_or(&root_cuts.list).rows);
        self.set_cuts(cuts);
    }

    /// Records that the last rows of the LP are `cuts`.
    pub(super) fn set_cuts(&mut self, cuts: Option<Arc<CutList>>) {
        let mut rows = cuts.iter().flat_map(|cuts| &cuts.rows);
        self.relaxation.has_local_cuts = rows.any(|row| row.is_local());
        self.cuts = cuts;
    }

    fn change_rows(&mut self, is_removed: &[bool], added_rows: &[Arc<CutRow>]) {
        // The work of an iteration changes with the rows.
        let work = self.relaxation.take_work();
        replace_lp_rows(&mut self.relaxation.lp, is_removed, added_rows, &self.sums.layout);
        self.relaxation.add_work(work + self.estimate_row_change_work());
    }

    /// Runs rounds of cuts on the solved first node of a task. Returns the status of its last solve.
    pub(super) fn run_cut_rounds(&mut self, context: &mut ThreadContext) -> LpStatus {
        let (root_cuts, schedule) = (self.get_root_cuts(), self.schedules.clone());
        self.shared.cut_memory.evict_cuts(get_memory_budget(&self.shared));
        let (mut is_due, mut status) = (schedule.cuts.select_groups(), LpStatus::Optimal);
        for round in 0..MAX_ROUND_COUNT {
            let objective = self.relaxation.lp.get_objective_value();
            let mut rows = self.list_violated_rows(&root_cuts.list);
            let (mut cuts, mut works) = Default::default();
            if is_due.contains(&true) {
                let (rotation, lp) =
                    (usize::from(context.random.random::<u16>()), &mut self.relaxation.lp);
                (cuts, works) = root_cuts
                    .separator
                    .separate_cuts(lp, is_due, rotation, &|| context.should_stop());
                self.relaxation.add_work(works.iter().sum());
            }
            let values = self.relaxation.lp.get_column_values();
            let describe_cut = |cut: &Cut| {
                (NodeSeparator::get_group(cut), cut.compute_violation(values), cut.indices.len())
            };
            let descriptions = Vec::from_iter(cuts.iter().map(describe_cut));
            let (layout, total_bytes) = (&self.sums.layout, &self.shared.cut_memory.total_bytes);
            rows.extend(
                cuts.into_iter()
                    .map(|cut| Arc::new(CutRow::from_local_cut(cut, layout, total_bytes))),
            );
            let entry_count: usize = rows.iter().map(|row| row.count_entries()).sum();
            let start_work = self.relaxation.get_work();
            if !rows.is_empty() {
                self.exchange_cuts(&root_cuts.list, rows);
                self.check_witness_cuts(context.get_threshold());
                status = self.relaxation.solve_lp(context);
            }
            let gain = match status {
                LpStatus::Optimal => self.relaxation.lp.get_objective_value() - objective,
                LpStatus::Infeasible | LpStatus::ObjectiveLimit => f64::INFINITY,
                _ => 0.0,
            };
            let relative_gain =
                gain / self.shared.pseudocosts.get_mean_gain().max(1e-9 * (1.0 + objective.abs()));
            // A cut has its dual times its violation of the gain, and its entries of the work for the LP.
            let entry_work = (self.relaxation.get_work() - start_work) / entry_count.max(1) as f64;
            let (duals, mut shares) = (self.relaxation.lp.get_row_duals(), [0.0; _]);
            for ((group, violation, length), dual) in
                descriptions.into_iter().rev().zip(duals.iter().rev())
            {
                shares[group] += violation * dual.abs() + f64::MIN_POSITIVE;
                works[group] += entry_work * length as f64;
            }
            let result = RoundResult { is_due, relative_gain, shares, works };
            is_due = schedule.cuts.record_round(result, round == 0);
            if status != LpStatus::Optimal || entry_count == 0 || !is_due.contains(&true) {
                break;
            }
        }
        status
    }

    /// Returns the most violated ones of the root's cuts and the retired ones.
    fn list_violated_rows(&mut self, root_list: &CutList) -> Vec<Arc<CutRow>> {
        let Some(cuts) = &self.cuts else { return Vec::new() };
        let in_lp = FxHashSet::from_iter(cuts.rows.iter().map(Arc::as_ptr));
        let candidates = (root_list.rows.iter().chain(&cuts.retired_rows))
            .filter(|row| !in_lp.contains(&Arc::as_ptr(row)));
        let entry_count: usize = candidates.clone().map(|row| row.count_entries()).sum();
        self.relaxation.add_work(EVALUATION_WORK * entry_count as f64);
        let (values, layout) = (self.relaxation.lp.get_column_values(), &self.sums.layout);
        let efficacies =
            candidates.filter_map(|row| Some((row.compute_efficacy(values, layout)?, row)));
        let mut violated = Vec::from_iter(efficacies.filter(|entry| entry.0 > MIN_EFFICACY));
        violated.sort_by(|first, second| second.0.total_cmp(&first.0));
        violated.into_iter().take(MAX_RESTORED_COUNT).map(|(_, row)| row.clone()).collect()
    }

    /// Replaces the slack cuts of the solved LP with `added_rows`.
    fn exchange_cuts(&mut self, root_list: &CutList, added_rows: Vec<Arc<CutRow>>) {
        let (old, lp) = (self.cuts.as_deref().unwrap_or(root_list), &self.relaxation.lp);
        let (mut is_removed, mut new) =
            (vec![false; self.relaxation.problem.row_count()], CutList::default());
        for row in &old.rows {
            let is_slack = lp.is_row_basic(is_removed.len());
            is_removed.push(is_slack);
            if !is_slack {
                new.rows.push(row.clone());
            } else if row.is_local() {
                new.retired_rows.push(row.clone());
            }
        }
        let is_added = |row: &&Arc<CutRow>| added_rows.iter().any(|added| Arc::ptr_eq(added, row));
        new.retired_rows.extend(old.retired_rows.iter().filter(|row| !is_added(row)).cloned());
        new.retired_rows.truncate(MAX_RETIRED_COUNT);
        self.change_rows(&is_removed, &added_rows);
        new.rows.extend(added_rows);
        self.set_cuts(Some(new.into()));
    }

    fn check_witness_cuts(&self, threshold: f64) {
        let witness =
            self.witness.as_ref().and_then(|witness| witness.filter_by_threshold(threshold));
        if let Some(witness) = witness.map(|witness| witness.append_sums(&self.relaxation.problem))
            && witness.is_inside(&self.relaxation.domain)
        {
            witness.check_rows(self.relaxation.lp.get_problem(), "a node LP");
        }
    }
}
