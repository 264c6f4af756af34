//! The user's constraints from which each logical row and each derived bound follows, so that a
//! conflict of the linear model can be stated in the user's model.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use shunter_model::Problem;

use crate::job_model::{Definition, JobModel};

/// Up to this size, a conflict is tried without each of its constraints.
const FILTER_ROW_LIMIT: usize = 200;

/// A column, and whether its upper bound is meant.
pub(crate) type BoundId = (usize, bool);

/// Part of the model blob. A constraint is identified by the linear row that has its name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Derivations {
    /// The column bounds of the linear model that the user did not state.
    pub pair_bounds: BTreeMap<BoundId, PairBound>,
    /// In the order of the propagation.
    pub steps: Vec<BoundStep>,
    /// By linear row.
    pub logical_rows: BTreeMap<usize, LogicalRow>,
}

/// A column bound that two indicator constraints imply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PairBound {
    pub rows: [usize; 2],
    pub stated_value: f64,
}

/// `row` tightened `bound`, given the bounds of its other columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BoundStep {
    pub row: usize,
    pub bound: BoundId,
}

/// A linear row that follows from `constraint` and from the derived `bounds`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogicalRow {
    pub constraint: usize,
    pub bounds: Vec<BoundId>,
}

impl Derivations {
    /// Drops the steps on which no logical row depends.
    pub fn remove_unused_steps(&mut self, problem: &Problem) {
        let bounds = self.logical_rows.values().flat_map(|row| &row.bounds);
        let steps = self.trace_steps(problem, &mut bounds.copied().collect());
        self.steps = steps.into_iter().rev().cloned().collect();
    }

    /// Returns the steps that lead to `bounds`, the last one first, and adds the bounds that they use.
    fn trace_steps(&self, problem: &Problem, bounds: &mut HashSet<BoundId>) -> Vec<&BoundStep> {
        let (mut steps, mut expansions) = (Vec::new(), BTreeMap::new());
        for step in self.steps.iter().rev() {
            if !bounds.contains(&step.bound) {
                continue;
            }
            steps.push(step);
            let (entries, (column, is_upper)) = (problem.get_row(step.row), step.bound);
            // A disabled slack column has left its row.
            let Ok(index) = entries.indices.binary_search(&(column as u32)) else { continue };
            let is_upper_side = (entries.values[index] > 0.0) == is_upper;
            // Two steps of one side use all its bounds, so a long row is read at most twice.
            let columns: &mut Vec<_> = expansions.entry((step.row, is_upper_side)).or_default();
            if columns.len() < 2 && !columns.contains(&column) {
                columns.push(column);
                let others = entries.iter().filter(|entry| entry.0 != column);
                bounds.extend(others.map(|(other, value)| (other, (value > 0.0) != is_upper_side)));
            }
        }
        steps
    }

    fn get_constraint(&self, row: usize) -> usize {
        self.logical_rows.get(&row).map_or(row, |logical| logical.constraint)
    }

    /// Returns constraints that imply `rows` and the derived column bounds in `bounds`.
    fn collect_sources(
        &self,
        problem: &Problem,
        rows: &[usize],
        mut bounds: HashSet<BoundId>,
    ) -> Vec<usize> {
        let mut used = HashSet::from_iter(
            rows.iter()
                .filter_map(|row| self.logical_rows.get(row))
                .flat_map(|row| row.bounds.clone()),
        );
        let mut sources =
            BTreeSet::from_iter(self.trace_steps(problem, &mut used).iter().map(|step| step.row));
        bounds.extend(used);
        sources.extend(
            bounds.iter().filter_map(|id| self.pair_bounds.get(id)).flat_map(|pair| pair.rows),
        );
        let constraints = rows.iter().map(|&row| self.get_constraint(row));
        let mut seen = HashSet::new();
        constraints.chain(sources).filter(|&row| seen.insert(row)).collect()
    }

    /// Returns the linear rows and the column bounds that follow from `constraints` alone.
    fn extract_relaxation(&self, problem: &Problem, constraints: &[usize]) -> Problem {
        let members: HashSet<_> = constraints.iter().copied().collect();
        let is_subset = |rows: &[usize]| rows.iter().all(|row| members.contains(row));
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for (&(column, is_upper), pair) in &self.pair_bounds {
            if !is_subset(&pair.rows) {
                (if is_upper { &mut upper } else { &mut lower })[column] = pair.stated_value;
            }
        }
        let plain_rows = constraints.iter().filter(|row| !self.logical_rows.contains_key(row));
        let is_implied = |row: &&usize| {
            members.contains(&self.get_constraint(**row))
                && is_subset(&self.collect_sources(problem, &[**row], HashSet::new()))
        };
        let rows = plain_rows.chain(self.logical_rows.keys().filter(is_implied));
        problem.extract_subsystem(&Vec::from_iter(rows.copied()), &lower, &upper)
    }
}

impl JobModel {
    fn get_derivations(&self) -> Option<&Derivations> {
        match self.mapping.as_ref()?.definitions.last()? {
            Definition::Derivations(derivations) => Some(derivations),
            _ => None,
        }
    }

    /// Returns the constraint of `row`, if that is a recorded row of a logical constraint.
    pub(crate) fn find_logical_constraint(&self, row: usize) -> Option<usize> {
        Some(self.get_derivations()?.logical_rows.get(&row)?.constraint)
    }

    /// Removes the auxiliary rows of penalties from `rows`. Their own columns can always meet them.
    pub fn remove_penalty_rows(&self, rows: &mut Vec<usize>) {
        let Some(mapping) = &self.mapping else { return };
        let names = &self.linear.row_names;
        let distance_names = (self.linear.column_names[mapping.objective.len()..].iter())
            .filter(|name| name.ends_with(" (increase)") || name.ends_with(" (decrease)"));
        let side_names = mapping.relaxed_sides.iter().map(|side| &names[side.row]);
        let (distance_names, side_names) = (
            HashSet::<_>::from_iter(distance_names),
            HashSet::<_>::from_iter(side_names.map(String::as_str)),
        );
        rows.retain(|&row| {
            let user_name = names[row].strip_suffix(" (upper side)");
            !distance_names.contains(&names[row])
                && !user_name.is_some_and(|name| side_names.contains(name))
        });
    }

    /// Returns one linear row for each constraint.
    pub fn list_constraints(&self) -> Vec<usize> {
        let is_constraint = |&row: &usize| {
            self.find_logical_constraint(row).is_none_or(|constraint| constraint == row)
        };
        let mut rows = (0..self.linear.problem.row_count()).filter(is_constraint).collect();
        self.remove_penalty_rows(&mut rows);
        rows
    }

    /// Turns `rows`, which have no solution within the column bounds of the linear model, into
    /// constraints that have none within the stated bounds.
    ///
    /// The result keeps no constraint without which `is_infeasible` still proves that, unless
    /// `should_stop` returned true or the conflict is large.
    pub fn translate_conflict(
        &self,
        rows: &[usize],
        is_infeasible: impl Fn(&Problem) -> bool,
        should_stop: impl Fn() -> bool,
    ) -> Vec<usize> {
        let mut rows = rows.to_vec();
        self.remove_penalty_rows(&mut rows);
        let Some(derivations) = self.get_derivations() else { return rows };
        let problem = &self.linear.problem;
        let is_empty =
            |&column: &usize| problem.column_lower[column] > problem.column_upper[column];
        let columns = rows.iter().flat_map(|&row| problem.get_row(row).iter().map(|entry| entry.0));
        let columns = columns.chain((0..problem.column_count()).find(is_empty));
        let bounds = columns.flat_map(|column| [(column, false), (column, true)]).collect();
        let mut constraints = derivations.collect_sources(problem, &rows, bounds);
        self.remove_penalty_rows(&mut constraints);
        if constraints == rows || constraints.len() > FILTER_ROW_LIMIT {
            return constraints;
        }
        for candidate in constraints.clone().into_iter().take_while(|_| !should_stop()) {
            let others =
                Vec::from_iter(constraints.iter().copied().filter(|&row| row != candidate));
            if is_infeasible(&derivations.extract_relaxation(problem, &others)) {
                constraints = others;
            }
        }
        constraints
    }
}
