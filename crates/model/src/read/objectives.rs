//! The prioritized objectives of a file, and their combination into levels.

use std::collections::BTreeMap;

use bigdecimal::BigDecimal;

use super::{
    error::{ParseResult, bail, try_push},
    text::{check_coefficient, check_visible, decode_text, quote_text},
};
use crate::{
    ObjectiveLevel, Sense,
    decimal::{convert_to_big_decimal, round_to_f64},
};

/// Each level stores a copy of the model.
const MAX_OBJECTIVE_COUNT: usize = 100;
/// Every status repeats the names.
const MAX_NAME_BYTES: usize = 255;
/// In the order of the fields of an MPS row, each with its default.
pub(super) const ATTRIBUTES: [(&str, f64); 4] =
    [("Priority", 0.0), ("Weight", 1.0), ("AbsTol", 0.0), ("RelTol", 0.0)];

pub(super) struct Objective {
    name: String,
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
) -> ParseResult {
    if objectives.len() == MAX_OBJECTIVE_COUNT {
        bail!("the number of objectives exceeds the limit of {MAX_OBJECTIVE_COUNT}");
    }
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
            priority,
            weight,
            absolute_tolerance,
            relative_tolerance,
            entries,
            offset: 0.0,
        },
    )
}

/// Returns a level for each priority, the highest first: the weighted sum of its objectives, with their
/// largest tolerances.
pub(super) fn combine_objectives(
    objectives: &mut [Objective],
    sense: Sense,
) -> ParseResult<Vec<ObjectiveLevel>> {
    objectives.sort_by(|first, second| second.priority.total_cmp(&first.priority));
    let convert_sum =
        |sum: &BigDecimal| check_coefficient(sense.convert_objective(round_to_f64(sum)));
    let combine_group = |group: &[Objective]| {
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
        Ok(ObjectiveLevel {
            absolute_tolerance: group
                .iter()
                .map(|item| item.absolute_tolerance)
                .fold(0.0, f64::max),
            relative_tolerance: group
                .iter()
                .map(|item| item.relative_tolerance)
                .fold(0.0, f64::max),
            ..ObjectiveLevel::new(
                &name,
                entries,
                convert_sum(&offset)?,
                sense.convert_objective(1.0),
            )
        })
    };
    objectives
        .chunk_by(|first, second| first.priority == second.priority)
        .map(combine_group)
        .collect()
}
