//! The strict inequalities of `docs/guarantees.md`, read from the decimal text of each number. It shares
//! no code with the solver's classification.

use shunter_model::Problem;

/// Returns the decimal places of `value`, without floating-point noise.
fn format_places(value: f64) -> String {
    let (rounded, noise) = (format!("{value:.6}"), 1e-11 + 4.0 * f64::EPSILON * value.abs());
    let is_noisy = (rounded.parse::<f64>().unwrap() - value).abs() <= noise && value.abs() > noise;
    let text = if is_noisy && noise <= 2e-7 { rounded } else { value.to_string() };
    text.split_once('.').map_or("", |parts| parts.1).trim_end_matches('0').to_owned()
}

/// Returns the first 6 places as their distance from an integer.
fn parse_fraction(places: &str) -> i64 {
    let millionths: i64 = format!("{places:0<6}").parse().unwrap();
    millionths.min(1_000_000 - millionths)
}

/// Fails if margins excuse `infeasible` for more than `max_share` of `seed_count` models, plus 1.
pub fn check_excused_seeds(excused_seeds: &[u64], seed_count: usize, max_share: f64) {
    let max_count = 1.0 + max_share * seed_count as f64;
    assert!(excused_seeds.len() as f64 <= max_count, "excused_seeds={excused_seeds:?}");
}

pub struct StrictOracle<'a> {
    problem: &'a Problem,
    margins: Vec<f64>,
}

impl<'a> StrictOracle<'a> {
    pub fn new(problem: &'a Problem) -> Self {
        let Problem { rows, row_lower, row_upper, column_lower, column_upper, .. } = problem;
        let numbers = [&rows.values, row_lower, row_upper, column_lower, column_upper];
        let numbers = numbers.iter().flat_map(|numbers| numbers.iter().copied());
        let list_fractions = |place_counts: &[usize]| {
            let texts = numbers.clone().map(|value| (value, format_places(value)));
            let texts = texts.filter(|(_, places)| place_counts.contains(&places.len()));
            Vec::from_iter(texts.map(|(value, places)| (value, parse_fraction(&places))))
        };
        let (candidates, thresholds) = (list_fractions(&[6]), list_fractions(&[4, 5]));
        let has_threshold =
            |fraction: i64| thresholds.iter().any(|other| (other.1 - fraction).abs() == 1);
        let has_only_margins =
            !numbers.clone().any(|value| (7..=11).contains(&format_places(value).len()))
                && (candidates.iter()).all(|&(_, fraction)| {
                    [1, 99].contains(&(fraction % 100)) || has_threshold(fraction)
                });
        let list_column_numbers = |column: usize| {
            let mut numbers = vec![column_lower[column], column_upper[column]];
            for (row, _) in problem.get_column(column).iter() {
                numbers.extend(
                    problem.get_row(row).values.iter().chain([&row_lower[row], &row_upper[row]]),
                );
            }
            numbers
        };
        let has_threshold_on_same_column = |value: f64, fraction: i64| {
            thresholds.iter().filter(|other| (other.1 - fraction).abs() == 1).any(|other| {
                let mut lists = (0..problem.column_count()).map(list_column_numbers);
                lists.any(|numbers| numbers.contains(&value) && numbers.contains(&other.0))
            })
        };
        let margins = candidates.iter().filter(|&&(value, fraction)| {
            has_only_margins
                || has_threshold_on_same_column(value, fraction)
                || [1, 999].contains(&(fraction % 1000))
        });
        Self { problem, margins: margins.map(|margin| margin.0).collect() }
    }

    pub fn is_margin(&self, value: f64) -> bool {
        self.margins.contains(&value)
    }

    fn is_long(&self, value: f64) -> bool {
        format_places(value).len() > 5 && !self.is_margin(value)
    }

    /// Returns whether `row` has a long number, and otherwise whether it has a margin.
    fn classify_row(&self, row: usize) -> (bool, bool) {
        let (problem, entries) = (self.problem, self.problem.get_row(row));
        let sides = [problem.row_lower[row], problem.row_upper[row]];
        let mut numbers = entries.values.iter().chain(&sides);
        let is_long = numbers.clone().any(|&value| self.is_long(value))
            || entries
                .iter()
                .any(|(column, value)| !problem.is_integer[column] && self.is_margin(value));
        (is_long, !is_long && numbers.any(|&value| self.is_margin(value)))
    }

    /// Returns the problem with the limits of `widened` in each row and bound that has a tolerance.
    pub fn select_limits(&self, widened: &Problem) -> Problem {
        let problem = self.problem;
        let rows = Vec::from_iter((0..problem.row_count()).map(|row| self.classify_row(row)));
        let has_continuous_column =
            |row: usize| problem.get_row(row).iter().any(|entry| !problem.is_integer[entry.0]);
        let mut bounds = (0..problem.column_count())
            .filter(|&column| !problem.is_integer[column])
            .flat_map(|column| [problem.column_lower[column], problem.column_upper[column]]);
        let is_strict = (0..rows.len()).any(|row| rows[row].1 && has_continuous_column(row))
            || bounds.any(|bound| self.is_margin(bound));
        let select_sides = |exact: &[f64], wide: &[f64]| {
            let has_tolerance = |row: usize| rows[row].0 || !rows[row].1 && !is_strict;
            (0..rows.len())
                .map(|row| if has_tolerance(row) { wide[row] } else { exact[row] })
                .collect()
        };
        let select_bounds = |exact: &[f64], wide: &[f64]| {
            let select =
                |(&exact, &wide)| if !is_strict || self.is_long(exact) { wide } else { exact };
            exact.iter().zip(wide).map(select).collect()
        };
        Problem {
            row_lower: select_sides(&problem.row_lower, &widened.row_lower),
            row_upper: select_sides(&problem.row_upper, &widened.row_upper),
            column_lower: select_bounds(&problem.column_lower, &widened.column_lower),
            column_upper: select_bounds(&problem.column_upper, &widened.column_upper),
            ..problem.clone()
        }
    }
}
