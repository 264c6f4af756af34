//! Rows that may be violated: at a penalty, or by the least total amount.

use std::{collections::HashMap, str::FromStr};

use shunter_model::{Logic, get_repeated_label, is_integer};
use wildmatch::WildMatch;

use crate::{
    MAX_PENALTY,
    bounds::{ColumnBounds, round_side},
    draft::{Draft, Row},
    job_model::{Definition, RelaxedSide},
};

/// Each pattern is compared with each row.
const MAX_PATTERN_COUNT: usize = 1000;

/// `PATTERN[=PENALTY]`. In the pattern, `*` matches any text and `?` any character.
#[derive(Clone, Debug)]
pub struct RowPattern {
    pattern: WildMatch,
    pub(crate) penalty: Option<f64>,
}

impl RowPattern {
    pub fn has_penalty(&self) -> bool {
        self.penalty.is_some()
    }
}

impl FromStr for RowPattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // A row name may itself contain `=`.
        let parse_suffix = |(pattern, penalty): (_, &str)| Some((pattern, penalty.parse().ok()?));
        match text.rsplit_once('=').and_then(parse_suffix) {
            Some((pattern, penalty)) if penalty > 0.0 && penalty <= MAX_PENALTY => {
                Ok(Self { pattern: WildMatch::new(pattern), penalty: Some(penalty) })
            }
            Some(_) => Err(format!(
                "relax_rows: the penalty in {text:?} must be above 0 and at most {MAX_PENALTY:e}"
            )),
            None => Ok(Self { pattern: WildMatch::new(text), penalty: None }),
        }
    }
}

impl Draft {
    /// Adds a slack column to each side of a matching row that some point violates.
    /// Returns those without a penalty.
    pub fn relax_rows(
        &mut self,
        patterns: &[RowPattern],
        logic: &Logic,
    ) -> Result<Vec<usize>, String> {
        let matches =
            match_rows(&self.model.row_names[..self.model.problem.row_count()], patterns)?;
        let indicators: HashMap<_, _> =
            logic.indicators.iter().map(|indicator| (indicator.row, indicator)).collect();
        let bounds = ColumnBounds::copy_bounds(&self.model.problem);
        let mut slack_columns = Vec::new();
        for (row, penalty) in matches {
            let (mut relaxed, penalty) = (self.copy_row(row), penalty.unwrap_or(0.0));
            let (lower, upper, condition) = match indicators.get(&row) {
                Some(indicator) => (indicator.lower, indicator.upper, Some(indicator.condition)),
                None => (relaxed.lower, relaxed.upper, None),
            };
            let has_integer_activity = self.has_integer_activity(&relaxed.entries);
            let condition_coefficient = (relaxed.entries.iter())
                .find(|entry| condition.is_some_and(|condition| condition.column == entry.0))
                .map_or(0.0, |entry| entry.1);
            let mut slacks = Vec::new();
            for (direction, limit, label) in [(-1.0, lower, "shortfall"), (1.0, upper, "excess")] {
                let side = round_side(limit, direction, has_integer_activity);
                let largest_excess = bounds.bound_excess(&relaxed.entries, direction, side);
                if largest_excess > 0.0 {
                    let name = format!("{} ({label})", self.model.row_names[row]);
                    let is_integer = has_integer_activity && is_integer(limit);
                    let slack = self.add_column(name, penalty, largest_excess, is_integer);
                    slacks.push((slack, -direction));
                    slack_columns.extend((penalty == 0.0).then_some(slack));
                    let sides = &mut self.mapping.relaxed_sides;
                    self.mapping.definitions.push(Definition::Slack(sides.len()));
                    sides.push(RelaxedSide {
                        row,
                        direction,
                        limit,
                        penalty,
                        condition,
                        condition_coefficient,
                    });
                }
            }
            if lower > upper {
                // No activity meets crossed sides, so each side needs its own row.
                let name = &self.model.row_names[row];
                if condition.is_some() {
                    return Err(format!(
                        "relax_rows: indicator row {name:?} has the lower side {lower} above its \
                         upper side {upper}; write one row for each side"
                    ));
                }
                let excess = slacks.pop_if(|slack| slack.1 < 0.0);
                let entries = relaxed.entries.iter().copied().chain(excess).collect();
                self.add_row(format!("{name} (upper side)"), Row::from_side(entries, 1.0, upper));
                relaxed.upper = f64::INFINITY;
            }
            relaxed.entries.extend(slacks);
            self.rows.insert(row, relaxed);
        }
        Ok(slack_columns)
    }
}

/// Returns the rows whose `names` match, each with its stated penalty.
pub(crate) fn match_rows(
    names: &[String],
    patterns: &[RowPattern],
) -> Result<Vec<(usize, Option<f64>)>, String> {
    if patterns.len() > MAX_PATTERN_COUNT {
        let count = patterns.len();
        return Err(format!("relax_rows has {count} patterns; the limit is {MAX_PATTERN_COUNT}"));
    }
    let mut matches = vec![None; names.len()];
    for RowPattern { pattern, penalty } in patterns {
        // The row number after a repeated label is in no file, so no wildcard may match it by accident.
        let has_row_number = pattern.to_string().contains("(row");
        let is_match = |name: &str| match get_repeated_label(name) {
            Some(label) => pattern.matches(label) || has_row_number && pattern.matches(name),
            None => pattern.matches(name) && !shunter_model::is_auxiliary_name(name),
        };
        let mut rows = (0..names.len()).filter(|&row| is_match(&names[row])).peekable();
        if rows.peek().is_none() {
            let example = names.first().map(|name| format!(", such as {name:?}"));
            return Err(format!(
                "relax_rows: no row matches \"{pattern}\"; expected PATTERN or PATTERN=NUMBER, \
                     where the pattern, with the wildcards * and ?, covers a whole row name{}",
                example.unwrap_or_default()
            ));
        }
        rows.for_each(|row| matches[row] = Some((row, *penalty)));
    }
    Ok(matches.into_iter().flatten().collect())
}
