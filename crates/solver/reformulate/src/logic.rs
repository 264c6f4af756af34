//! Big-M forms of indicator constraints, special ordered sets and semicontinuous columns.

use std::ops::Range;

use shunter_model::{
    Indicator, Logic, OrderedSet, Semicontinuous, add_decimals, add_decimals_exactly,
};

use crate::{
    bounds::{ColumnBounds, round_side},
    derivations::{BoundId, Derivations, LogicalRow},
    draft::{Draft, Row},
    job_model::Definition,
};

/// Up to here, the rounding of a big-M row stays below 5e-7 in the simplex method.
const MAX_BIG_M: f64 = 3e9;

fn name_side(direction: f64) -> &'static str {
    if direction > 0.0 { "upper" } else { "lower" }
}

impl Draft {
    pub fn linearize_logic(
        &mut self,
        logic: &Logic,
        is_counting: bool,
    ) -> Result<Option<Derivations>, String> {
        if logic.is_empty() {
            return Ok(None);
        }
        // A big-M row relies on these bounds and so cannot imply them: they become column bounds.
        let mut problem = self.build_problem();
        let mut bounds = ColumnBounds::copy_bounds(&problem);
        let stated_bounds = ColumnBounds::copy_bounds(&problem);
        let pair_bounds = bounds.apply_indicator_pairs(&problem, logic);
        let mut derivations = Derivations { pair_bounds, ..Derivations::default() };
        self.columns.column_lower.clone_from(&bounds.lower);
        self.columns.column_upper.clone_from(&bounds.upper);
        (problem.column_lower, problem.column_upper) = (bounds.lower.into(), bounds.upper.into());
        let bounds = ColumnBounds::derive_bounds(&problem, &mut derivations.steps);
        let mut linearizer =
            Linearizer { draft: self, bounds, stated_bounds, derivations, is_counting };
        logic.indicators.iter().try_for_each(|indicator| linearizer.add_indicator(indicator))?;
        logic.semicontinuous.iter().try_for_each(|domain| linearizer.add_semicontinuous(domain))?;
        (1..).zip(&logic.sets).try_for_each(|(number, set)| linearizer.add_set(number, set))?;
        linearizer.derivations.remove_unused_steps(&problem);
        Ok(Some(linearizer.derivations))
    }
}

struct Linearizer<'a> {
    draft: &'a mut Draft,
    bounds: ColumnBounds,
    stated_bounds: ColumnBounds,
    derivations: Derivations,
    is_counting: bool,
}

impl Linearizer<'_> {
    fn get_row_count(&self) -> usize {
        self.draft.model.row_names.len()
    }

    /// Records that `row` follows from `constraint` and from `bounds`.
    fn record_row(&mut self, row: usize, constraint: usize, mut bounds: Vec<BoundId>) {
        bounds.retain(|&(column, is_upper)| {
            let direction = if is_upper { 1.0 } else { -1.0 };
            self.bounds.get_extent(column, direction)
                != self.stated_bounds.get_extent(column, direction)
        });
        self.derivations.logical_rows.insert(row, LogicalRow { constraint, bounds });
    }

    fn describe_missing_bound(&self, subject: &str, column: usize, direction: f64) -> String {
        let (name, side) = (&self.draft.model.column_names[column], name_side(direction));
        let bound = direction.signum() * self.bounds.get_extent(column, direction);
        match bound.is_finite() {
            false => format!(
                "{subject}: variable {name} needs a finite {side} bound; the model states none, \
                 and none was derived from the rows that are not relaxed"
            ),
            true => format!(
                "{subject}: variable {name} needs a tighter {side} bound than {bound:e}, because \
                 the linear form would have a coefficient above {MAX_BIG_M:e}"
            ),
        }
    }

    /// The first side replaces the indicator's free row.
    fn add_indicator(&mut self, indicator: &Indicator) -> Result<(), String> {
        let &Indicator { condition, row, lower, upper } = indicator;
        let entries = self.draft.copy_row(row).entries;
        let is_possible = [
            self.draft.columns.column_lower[condition.column] < 0.5,
            self.draft.columns.column_upper[condition.column] > 0.5,
        ];
        if !is_possible[usize::from(condition.value)] {
            return Ok(());
        }
        if !is_possible[usize::from(!condition.value)] {
            self.draft.rows.insert(row, Row { lower, upper, entries });
            self.record_row(row, row, vec![(condition.column, !condition.value)]);
            return Ok(());
        }
        let (name, mut is_first_side) = (self.draft.model.row_names[row].clone(), true);
        let mut complement = None;
        for (direction, side) in [(1.0, upper), (-1.0, lower)] {
            // Each side of a relaxed row needs only its own slack.
            let (mut entries, column_count) = (entries.clone(), self.draft.mapping.objective.len());
            entries.retain(|&(column, value)| column < column_count || direction * value < 0.0);
            let side = round_side(side, direction, self.draft.has_integer_activity(&entries));
            let big_m = self.bounds.bound_excess(&entries, direction, side);
            if big_m > MAX_BIG_M {
                return Err(self.describe_large_activity(&name, &entries, direction));
            } else if big_m <= 0.0 {
                continue;
            }
            let bounds = entries.iter().map(|&(column, value)| (column, direction * value > 0.0));
            let index = if is_first_side { row } else { self.get_row_count() };
            self.record_row(index, row, bounds.collect());
            let own_entry = entries.iter().find(|entry| entry.0 == condition.column);
            let mut addends = own_entry.map(|entry| entry.1).into_iter().chain([side]);
            let (switch, coefficient, side) = match condition.value {
                true if addends
                    .any(|addend| add_decimals_exactly(addend, direction * big_m).is_none()) =>
                {
                    let get_column = || self.add_complement_column(&name, condition.column);
                    (*complement.get_or_insert_with(get_column), -direction * big_m, side)
                }
                true => {
                    (condition.column, direction * big_m, add_decimals(side, direction * big_m))
                }
                false => (condition.column, -direction * big_m, side),
            };
            match entries.iter_mut().find(|entry| entry.0 == switch) {
                Some(entry) => entry.1 = add_decimals(entry.1, coefficient),
                None => entries.push((switch, coefficient)),
            }
            let linear_row = Row::from_side(entries, direction, side);
            match std::mem::take(&mut is_first_side) {
                true => drop(self.draft.rows.insert(row, linear_row)),
                false => self.draft.add_row(format!("{name} (lower side)"), linear_row),
            }
        }
        if let Some(complement) = complement {
            self.record_row(self.get_row_count(), row, Vec::new());
            let entries = vec![(condition.column, 1.0), (complement, 1.0)];
            self.draft
                .add_row(format!("{name} (complement)"), Row { lower: 1.0, upper: 1.0, entries });
        }
        Ok(())
    }

    /// Adds a binary for 1 minus `column`. It is 0 where the indicator `name` applies, so its big-M changes no number.
    fn add_complement_column(&mut self, name: &str, column: usize) -> usize {
        self.draft.mapping.definitions.push(Definition::Decrease { column, reference: 1.0 });
        self.draft.add_column(format!("{name} (complement)"), 0.0, 1.0, true)
    }

    fn describe_large_activity(
        &self,
        name: &str,
        entries: &[(usize, f64)],
        direction: f64,
    ) -> String {
        let subject = format!("indicator constraint {name}");
        let bound_term =
            |entry: &(usize, f64)| self.bounds.bound_term(entry.0, direction * entry.1);
        match entries.iter().max_by(|a, b| bound_term(a).total_cmp(&bound_term(b))) {
            Some(&(column, value)) => {
                self.describe_missing_bound(&subject, column, direction * value)
            }
            None => format!("{subject}: the right-hand side exceeds {MAX_BIG_M:e}"),
        }
    }

    /// Forces `column` to 0 unless one of the binary columns `flags` is 1.
    fn link_column(
        &mut self,
        subject: &str,
        column: usize,
        flags: Range<usize>,
    ) -> Result<(), String> {
        for direction in [1.0, -1.0] {
            let extent = self.bounds.get_extent(column, direction);
            if extent > MAX_BIG_M {
                return Err(self.describe_missing_bound(subject, column, direction));
            } else if extent > 0.0 {
                self.record_row(
                    self.get_row_count(),
                    self.get_row_count(),
                    vec![(column, direction > 0.0)],
                );
                let label = format!("{subject}, {} bound", name_side(direction));
                self.add_variable_bound(
                    &label,
                    column,
                    flags.clone(),
                    direction,
                    direction * extent,
                );
            }
        }
        Ok(())
    }

    /// Adds `direction * x <= direction * bound * sum(flags)`.
    fn add_variable_bound(
        &mut self,
        label: &str,
        column: usize,
        flags: Range<usize>,
        direction: f64,
        bound: f64,
    ) {
        let entries = flags.map(|flag| (flag, -bound)).chain([(column, 1.0)]).collect();
        let name = format!("{} ({label})", self.draft.model.column_names[column]);
        self.draft.add_row(name, Row::from_side(entries, direction, 0.0));
    }

    fn add_semicontinuous(&mut self, domain: &Semicontinuous) -> Result<(), String> {
        let &Semicontinuous { column, lower, upper } = domain;
        if lower <= 0.0 && upper >= 0.0 {
            return Ok(());
        }
        let name = format!("{} (is nonzero)", self.draft.model.column_names[column]);
        let flag = self.draft.add_column(name, 0.0, 1.0, true);
        self.draft.mapping.definitions.push(Definition::NonzeroFlag(column));
        for (direction, threshold) in [(-1.0, lower), (1.0, upper)] {
            if direction * threshold < 0.0 {
                let label = format!("semicontinuous domain, {} threshold", name_side(direction));
                self.add_variable_bound(&label, column, flag..flag + 1, direction, threshold);
            }
        }
        self.link_column("semicontinuous domain", column, flag..flag + 1)
    }

    /// `number` tells sets with the same name apart.
    fn add_set(&mut self, number: usize, set: &OrderedSet) -> Result<(), String> {
        let OrderedSet { name, order, columns } = set;
        if columns.len() <= *order {
            return Ok(());
        }
        // Every added column and row repeats this text, so a long name is cut.
        let subject = format!("{name:.100} (SOS{order} {number})");
        let is_binary = |&column: &usize| {
            self.draft.columns.is_integer[column]
                && self.bounds.get_extent(column, -1.0) <= 0.0
                && self.bounds.get_extent(column, 1.0) <= 1.0
        };
        let first_row = self.get_row_count();
        let (flags, bounds) = match *order == 1 && columns.iter().all(is_binary) {
            true => {
                (columns.clone(), columns.iter().flat_map(|&j| [(j, false), (j, true)]).collect())
            }
            false => (self.add_segments(&subject, set)?.collect(), Vec::new()),
        };
        let set_row = self.get_row_count();
        self.record_row(set_row, set_row, bounds);
        for (_, row) in self.derivations.logical_rows.range_mut(first_row..) {
            row.constraint = set_row;
        }
        let entries = flags.into_iter().map(|flag| (flag, 1.0)).collect();
        self.draft.add_row(subject, Row::from_side(entries, 1.0, 1.0));
        Ok(())
    }

    /// Adds and returns the columns of [`Definition::Segments`].
    fn add_segments(&mut self, subject: &str, set: &OrderedSet) -> Result<Range<usize>, String> {
        let (first, count) =
            (self.draft.model.column_names.len(), set.columns.len() + 1 - set.order);
        for index in 0..count {
            self.draft.add_column(format!("{subject} segment {index}"), 0.0, 1.0, true);
        }
        self.draft.mapping.definitions.push(Definition::Segments(set.clone()));
        for (index, &column) in set.columns.iter().enumerate() {
            let flags = first + (index + 1).saturating_sub(set.order)..first + count.min(index + 1);
            self.link_column(subject, column, flags.clone())?;
            if !self.is_counting {
                continue;
            }
            // The flag of a member with one sign is unique if it implies the least nonzero magnitude.
            let is_excluded = |&direction: &f64| self.bounds.get_extent(column, direction) <= 0.0;
            let Some(direction) =
                [-1.0, 1.0].into_iter().find(is_excluded).filter(|_| set.order == 1)
            else {
                return Err(format!(
                    "{subject}: count supports only SOS1 sets whose variables cannot change sign"
                ));
            };
            self.record_row(
                self.get_row_count(),
                self.get_row_count(),
                vec![(column, direction > 0.0)],
            );
            // A continuous member of a count is fixed.
            let extent = self.bounds.get_extent(column, -direction);
            let min_magnitude = if extent > 0.0 { extent.min(1.0) } else { 1.0 };
            let (label, bound) = (format!("{subject}, count"), -direction * min_magnitude);
            self.add_variable_bound(&label, column, flags, direction, bound);
        }
        Ok(first..first + count)
    }
}
