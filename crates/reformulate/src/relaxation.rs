//! Rows that may be violated at a penalty.

use std::{collections::HashMap, str::FromStr};

use shunter_model::{Logic, get_repeated_label, is_integer};
use wildmatch::WildMatch;

use crate::{
    MAX_PENALTY,
    bounds::{ColumnBounds, round_side},
    default_penalty::SlackColumn,
    draft::{Draft, Row},
    job_model::{Definition, JobModel, RelaxedSide},
};

/// The base of the default penalty over the largest cost (`journal/reformulation.md`).
pub(crate) const DEFAULT_PENALTY_FACTOR: f64 = 1e3;
/// Covers small costs on columns with large values.
const MIN_DEFAULT_PENALTY: f64 = 1e6;
/// Each pattern is compared with each row.
const MAX_PATTERN_COUNT: usize = 1000;

/// `PATTERN[=PENALTY]`. In the pattern, `*` matches any text and `?` any character.
#[derive(Clone, Debug)]
pub struct RowPattern {
    pattern: WildMatch,
    penalty: Option<f64>,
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

impl JobModel {
    /// Returns `texts`, the patterns that relaxed this model, with its default penalty stated.
    pub fn state_default_penalty(&self, texts: &[String]) -> Result<Vec<String>, String> {
        let patterns =
            texts.iter().map(|text| text.parse()).collect::<Result<Vec<RowPattern>, _>>()?;
        let has_default_penalty = |side: &&RelaxedSide| {
            let name = &self.linear.row_names[side.row];
            let last_match = patterns.iter().rfind(|item| item.pattern.matches(name));
            last_match.is_some_and(|item| item.penalty.is_none())
        };
        let mut sides = self.mapping.iter().flat_map(|mapping| &mapping.relaxed_sides);
        let default_side = sides.find(has_default_penalty);
        let state_penalty =
            |(text, item): (&String, &RowPattern)| match (item.penalty, default_side) {
                (None, Some(side)) => format!("{text}={}", side.penalty),
                _ => text.clone(),
            };
        Ok(texts.iter().zip(&patterns).map(state_penalty).collect())
    }
}

impl Draft {
    /// Adds a slack column to each side of a matching row that some point violates.
    pub fn relax_rows(
        &mut self,
        patterns: &[RowPattern],
        logic: &Logic,
    ) -> Result<Vec<SlackColumn>, String> {
        let matches = self.match_rows(patterns)?;
        let default_penalty = self.compute_default_penalty(&matches);
        let indicators: HashMap<_, _> =
            logic.indicators.iter().map(|indicator| (indicator.row, indicator)).collect();
        let bounds = ColumnBounds::copy_bounds(&self.model.problem);
        let mut slack_columns = Vec::new();
        for (row, penalty) in matches {
            let has_default_penalty = penalty.is_none();
            let (mut relaxed, penalty) = (self.copy_row(row), penalty.unwrap_or(default_penalty));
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
                    slack_columns.push(SlackColumn { column: slack, has_default_penalty });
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

    /// Returns the user's rows that match, each with its stated penalty.
    fn match_rows(&self, patterns: &[RowPattern]) -> Result<Vec<(usize, Option<f64>)>, String> {
        if patterns.len() > MAX_PATTERN_COUNT {
            let count = patterns.len();
            return Err(format!(
                "relax_rows has {count} patterns; the limit is {MAX_PATTERN_COUNT}"
            ));
        }
        let names = &self.model.row_names[..self.model.problem.row_count()];
        let mut matches = vec![None; names.len()];
        for RowPattern { pattern, penalty } in patterns {
            let is_match = |name: &str| {
                pattern.matches(name)
                    || get_repeated_label(name).is_some_and(|label| pattern.matches(label))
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

    /// Returns a power of ten. A row whose coefficients are all below 1 raises it accordingly.
    fn compute_default_penalty(&self, matches: &[(usize, Option<f64>)]) -> f64 {
        let find_largest = |values: &[f64]| {
            values.iter().map(|value| value.abs()).filter(|&value| value > 0.0).reduce(f64::max)
        };
        let row_scale = (matches.iter().filter(|(_, penalty)| penalty.is_none()))
            .filter_map(|&(row, _)| find_largest(self.model.problem.get_row(row).values))
            .fold(1.0, f64::min);
        let largest_cost = find_largest(&self.columns.objective).unwrap_or(0.0);
        let target = (DEFAULT_PENALTY_FACTOR * largest_cost / row_scale).min(MAX_PENALTY);
        let mut penalty = MIN_DEFAULT_PENALTY;
        while penalty < target {
            penalty *= 10.0;
        }
        penalty
    }
}
