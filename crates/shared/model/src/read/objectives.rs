//! The prioritized objectives of a file, and their combination into levels.

use std::collections::BTreeMap;

use bigdecimal::BigDecimal;

use super::{
    draft::ModelDraft,
    error::{ParseResult, bail, try_push},
    text::{check_coefficient, check_name_length, check_visible, decode_text, quote_text},
    writer::Writer,
};
use crate::{
    ObjectiveLevel, Sense,
    decimal::{convert_to_big_decimal, round_to_f64},
    objective_level::ToleranceTerm,
};

/// Each level stores a copy of the model.
const MAX_OBJECTIVE_COUNT: usize = 100;
/// Every status repeats the names.
const MAX_NAME_BYTES: usize = 255;
/// In the order of the fields of an MPS row, each with its default.
pub(super) const ATTRIBUTES: [(&str, f64); 4] =
    [("Priority", 0.0), ("Weight", 1.0), ("AbsTol", 0.0), ("RelTol", 0.0)];

/// Gurobi's default.
const GUROBI_ABSOLUTE_TOLERANCE: f64 = 1e-6;
const CONTINUOUS_TOLERANCE_WARNING: &str = "AbsTol and RelTol limit the value of this objective; \
    without an integer variable, Gurobi and Xpress apply AbsTol to reduced costs instead";

pub(super) struct Objective {
    name: String,
    line_number: u64,
    priority: f64,
    weight: f64,
    absolute_tolerance: f64,
    relative_tolerance: f64,
    /// In the user's sense, like `offset`.
    pub entries: Vec<(usize, f64)>,
    pub offset: f64,
}

/// `attributes` has the values of [`ATTRIBUTES`].
pub(super) fn add_objective(
    objectives: &mut Vec<Objective>,
    name: &[u8],
    attributes: [f64; 4],
    line_number: u64,
) -> ParseResult {
    if objectives.len() == MAX_OBJECTIVE_COUNT {
        bail!("the number of objectives exceeds the limit of {MAX_OBJECTIVE_COUNT}");
    }
    check_name_length(name)?;
    check_visible(name)?;
    let [priority, weight, absolute_tolerance, relative_tolerance] = attributes;
    if !attributes.iter().all(|value| value.is_finite())
        || absolute_tolerance.min(relative_tolerance) < 0.0
    {
        bail!(
            "objective {} has Priority={priority} Weight={weight} AbsTol={absolute_tolerance} \
             RelTol={relative_tolerance}; expected finite numbers, and tolerances of 0 or more",
            quote_text(name)
        );
    }
    let (name, entries) = (decode_text(name), Vec::new());
    try_push(
        objectives,
        Objective {
            name,
            line_number,
            priority,
            weight,
            absolute_tolerance,
            relative_tolerance,
            entries,
            offset: 0.0,
        },
    )
}

impl ModelDraft {
    /// Returns a level for each priority, the highest first: the weighted sum of its objectives.
    pub fn combine_objectives(&mut self) -> ParseResult<Vec<ObjectiveLevel>> {
        let mut objectives = std::mem::take(&mut self.objectives);
        objectives.sort_by(|first, second| second.priority.total_cmp(&first.priority));
        let mut groups =
            objectives.chunk_by(|first, second| first.priority == second.priority).peekable();
        let mut levels = Vec::new();
        while let Some(group) = groups.next() {
            let mut level = sum_objectives(group, self.get_sense())?;
            self.set_tolerances(&mut level, group)?;
            // The tolerances of the last level have no effect.
            if groups.peek().is_some() {
                self.add_tolerance_warnings(&level, group[0].line_number);
            }
            levels.push(level);
        }
        self.objectives = objectives;
        Ok(levels)
    }

    /// Applies the rule of the solver that wrote the file. Gurobi's rule is the default.
    fn set_tolerances(&self, level: &mut ObjectiveLevel, group: &[Objective]) -> ParseResult {
        let sum_values =
            |get_value: fn(&Objective) -> f64| group.iter().map(get_value).sum::<f64>();
        let find_maximum =
            |get_value: fn(&Objective) -> f64| group.iter().map(get_value).fold(0.0, f64::max);
        let total_weight = sum_values(|item| item.weight.abs()).max(f64::MIN_POSITIVE);
        let mean_relative_tolerance = group
            .iter()
            .map(|item| item.weight.abs() / total_weight * item.relative_tolerance)
            .sum();
        (level.absolute_tolerance, level.relative_tolerance) = match self.writer {
            Some(Writer::Cplex) => {
                (sum_values(|item| item.absolute_tolerance), mean_relative_tolerance)
            }
            Some(Writer::Xpress) => (
                sum_values(|item| item.weight.abs() * item.absolute_tolerance),
                mean_relative_tolerance,
            ),
            _ => (
                find_maximum(|item| item.absolute_tolerance),
                find_maximum(|item| item.relative_tolerance),
            ),
        };
        if self.writer == Some(Writer::Xpress) {
            for objective in group.iter().filter(|item| item.relative_tolerance > 0.0) {
                let ObjectiveLevel { entries, offset, .. } =
                    sum_objectives(std::slice::from_ref(objective), Sense::Minimize)?;
                let relative_tolerance = objective.relative_tolerance;
                level.tolerance_terms.push(ToleranceTerm { relative_tolerance, entries, offset });
            }
        }
        Ok(())
    }

    fn add_tolerance_warnings(&mut self, level: &ObjectiveLevel, line_number: u64) {
        let has_tolerance =
            level.absolute_tolerance > GUROBI_ABSOLUTE_TOLERANCE || level.relative_tolerance > 0.0;
        let is_continuous = !self.is_integer.contains(&true)
            && self.logic.sets.is_empty()
            && self.logic.semicontinuous_columns.is_empty();
        if has_tolerance
            && is_continuous
            && matches!(self.writer, Some(Writer::Gurobi | Writer::Xpress))
        {
            self.add_warning(CONTINUOUS_TOLERANCE_WARNING, line_number, level.name.as_bytes());
        }
    }
}

/// Returns the weighted sum of `group`, without tolerances.
fn sum_objectives(group: &[Objective], sense: Sense) -> ParseResult<ObjectiveLevel> {
    let convert_sum =
        |sum: &BigDecimal| check_coefficient(sense.convert_objective(round_to_f64(sum)));
    let (mut costs, mut offset) = (BTreeMap::<usize, BigDecimal>::new(), BigDecimal::default());
    for objective in group {
        let weight = convert_to_big_decimal(objective.weight);
        offset += &weight * convert_to_big_decimal(objective.offset);
        for &(column, cost) in &objective.entries {
            *costs.entry(column).or_default() += &weight * convert_to_big_decimal(cost);
        }
    }
    let entries = costs.iter().map(|(&column, cost)| Ok((column, convert_sum(cost)?)));
    let mut entries = entries.collect::<ParseResult<Vec<_>>>()?;
    entries.retain(|&(_, cost)| cost != 0.0);
    let mut name = Vec::from_iter(group.iter().map(|objective| &*objective.name)).join(" + ");
    name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    Ok(ObjectiveLevel::new(&name, entries, convert_sum(&offset)?, sense.convert_objective(1.0)))
}
