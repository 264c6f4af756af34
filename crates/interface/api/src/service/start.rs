//! Starting solutions and fixings: matching by name, and the report on what does not fit.

use bytes::Bytes;
use shunter_acceptance::{accept_solution, compute_check_tolerance, round_file_value};
use shunter_client::{ApiError, StartMatch, Upload};
use shunter_model::{
    MAX_ALLOWANCE, MatchedSolution, Model, NamedSolution, Problem, ViolationKind, encode_solution,
    is_auxiliary_name,
};
use shunter_reformulate::{JobModel, StatedResult};
use shunter_transport::run_blocking;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

/// A report lists this many names of each kind.
const MAX_EXAMPLE_COUNT: usize = 10;
/// A longer name is cut, because every status repeats the report.
const MAX_EXAMPLE_BYTES: usize = 255;
pub const POSITIONAL_NAMES_WARNING: &str = "the names look positional (x1, x2, ...), so they may \
    denote other variables in this model; export models with stable, meaningful names";

/// Bounds the memory that decompressed start and fix files occupy. Further requests wait.
static PREPARATION_PERMITS: Semaphore = Semaphore::const_new(4);

type Fixings = Vec<(usize, f64)>;

/// A starting solution in the column order of a job's model.
pub struct PreparedStart {
    /// The encoded values, with NaN for an undecided column.
    pub blob: Bytes,
    /// The whole point, if the start is complete, and feasible within 1e-6.
    pub feasible_values: Option<Vec<f64>>,
    /// The problem that the point refers to.
    pub problem: Problem,
    pub name_match: StartMatch,
    pub warnings: Vec<String>,
}

/// As [`run_blocking`], for `work` that may call [`parse_upload`]. Its argument is cancelled when
/// the request is abandoned.
pub async fn run_preparation<T: Send + 'static>(
    work: impl FnOnce(&CancellationToken) -> T + Send + 'static,
) -> T {
    let permit = PREPARATION_PERMITS.acquire().await;
    let cancellation = CancellationToken::new();
    let _guard = cancellation.clone().drop_guard();
    run_blocking(move || (work(&cancellation), permit)).await.0
}

pub fn parse_upload(upload: &Upload, model: &Model) -> Result<NamedSolution, ApiError> {
    shunter_model::parse_solution(&upload.content[..], &upload.file_name, model)
        .map_err(ApiError::bad_file)
}

pub fn prepare_start(job: &JobModel, solution: &NamedSolution) -> PreparedStart {
    let (model, problem) = (&job.linear, &job.linear.problem);
    let mut matched = model.match_solution(solution);
    let column_count = job.get_user_column_count();
    matched.missing_columns.retain(|&column| column < column_count);
    matched.assign_fixed_columns(problem);
    // The model of a start that omits zeros may have lacked that constant.
    for column in (0..column_count).filter(|&column| is_constant(job, column)) {
        if solution.omits_zeros && matched.values[column] == Some(0.0) {
            matched.values[column] = Some(problem.column_lower[column]);
        }
    }
    let mut values: Vec<_> = matched.values.iter().map(|value| value.unwrap_or(f64::NAN)).collect();
    job.extend_values(&mut values);
    let blob = encode_solution(&values).into();
    let is_outside_domain = |&column: &usize| {
        !values[column].is_nan() && fit_value(problem, column, values[column]).is_none()
    };
    let mut violated_column_count = (0..column_count).filter(is_outside_domain).count();
    let is_in_domain = matched.missing_columns.is_empty() && violated_column_count == 0;
    let mut violated_rows = find_violated_rows(problem, &values);
    let mut is_feasible = is_in_domain && violated_rows.is_empty();
    if is_in_domain {
        let violations = accept_solution(problem, &mut values).err().unwrap_or_default();
        let (rows, columns): (Vec<&_>, Vec<&_>) =
            violations.iter().partition(|item| item.kind == ViolationKind::Row);
        violated_column_count = columns.iter().filter(|item| item.index < column_count).count();
        violated_rows = rows.iter().map(|item| item.index).collect();
        is_feasible |= violations.iter().all(|item| {
            (item.value - item.limit).abs() <= compute_check_tolerance(item.value.abs())
        });
    }
    let name_match = StartMatch {
        matched_count: matched.listed_values.len(),
        unknown_name_count: matched.unknown_names.len(),
        unknown_names: select_examples(&matched.unknown_names),
        undecided_count: (matched.missing_columns.iter())
            .filter(|&&column| !is_auxiliary_name(&model.column_names[column]))
            .count(),
        violated_row_count: violated_rows.len(),
        violated_rows: select_examples(violated_rows.iter().map(|&row| &model.row_names[row])),
        violated_column_count,
    };
    let mut warnings = warn_about_names("start", &matched);
    let violated_rows = list_examples(&name_match.violated_rows, name_match.violated_row_count);
    let findings = [
        ("undecided variables", name_match.undecided_count, ""),
        ("values outside their domain", name_match.violated_column_count, ""),
        ("violated rows", name_match.violated_row_count, &violated_rows),
    ];
    for (subject, count, examples) in findings.into_iter().filter(|&(_, count, _)| count > 0) {
        warnings.push(format!("start: {subject}: {count}{examples}"));
    }
    PreparedStart {
        blob,
        feasible_values: is_feasible.then_some(values),
        problem: problem.clone(),
        name_match,
        warnings,
    }
}

/// Returns whether `column` has the form in which Pyomo and Gurobi write an objective constant: it is
/// continuous, fixed at 1 by the model file, and shares no row with another column.
fn is_constant(job: &JobModel, column: usize) -> bool {
    let problem = &job.linear.problem;
    !problem.is_integer[column]
        && job.literal_sides.find_column_bounds(column).is_none()
        && (problem.column_lower[column], problem.column_upper[column]) == (1.0, 1.0)
        && problem.get_column(column).iter().all(|(row, _)| problem.get_row(row).len() == 1)
}

/// Returns `(column, value)` for each variable that `fix` lists, and the objective that it states.
/// Appends to `warnings`.
pub fn parse_fixings(
    model: &Model,
    fix: &Upload,
    warnings: &mut Vec<String>,
) -> Result<(Fixings, Option<StatedResult>), ApiError> {
    let solution = parse_upload(fix, model)?;
    let matched = model.match_solution(&solution);
    let (file_name, problem) = (&fix.file_name, &model.problem);
    if let ([], [name, ..]) = (&matched.listed_values[..], &matched.unknown_names[..]) {
        let message =
            format!("{file_name}: the model has none of the listed names, such as {name}");
        return Err(ApiError::bad_file(message));
    }
    warnings.extend(warn_about_names("fix", &matched));
    let fit_fixing = |&(column, value): &(usize, f64)| {
        let fixed_value = fit_value(problem, column, value).ok_or_else(|| {
            let kind = if problem.is_integer[column] { "an integer" } else { "a value" };
            ApiError::bad_file(format!(
                "{file_name}: cannot fix {} at {value}; expected {kind} from {} to {}",
                model.column_names[column],
                problem.column_lower[column],
                problem.column_upper[column]
            ))
        })?;
        Ok((column, fixed_value))
    };
    Ok((
        matched.listed_values.iter().map(fit_fixing).collect::<Result<_, ApiError>>()?,
        solution.objective.map(|objective| StatedResult {
            objective,
            violated_row_count: solution.violated_row_count,
        }),
    ))
}

/// Returns the value that `value` in a file denotes, if `shunter check` finds it in the domain of `column`.
fn fit_value(problem: &Problem, column: usize, value: f64) -> Option<f64> {
    let value = round_file_value(problem, column, value);
    let excess = (problem.column_lower[column] - value).max(value - problem.column_upper[column]);
    let is_inside = match problem.is_integer[column] {
        true => value.fract() == 0.0 && excess <= compute_check_tolerance(0.0),
        false => excess <= compute_check_tolerance(value.abs()),
    };
    is_inside.then_some(value)
}

/// Returns the rows that no values of the undecided (NaN) columns, within their bounds, satisfy.
fn find_violated_rows(problem: &Problem, values: &[f64]) -> Vec<usize> {
    let is_violated = |&row: &usize| {
        let (mut minimum, mut maximum) = (0.0, 0.0);
        for (column, coefficient) in problem.get_row(row).iter() {
            let value = Some(values[column]).filter(|value| !value.is_nan());
            let at_lower = coefficient * value.unwrap_or(problem.column_lower[column]);
            let at_upper = coefficient * value.unwrap_or(problem.column_upper[column]);
            minimum += at_lower.min(at_upper);
            maximum += at_lower.max(at_upper);
        }
        minimum > problem.row_upper[row] + MAX_ALLOWANCE
            || maximum < problem.row_lower[row] - MAX_ALLOWANCE
    };
    (0..problem.row_count()).filter(is_violated).collect()
}

fn warn_about_names(option: &str, matched: &MatchedSolution) -> Vec<String> {
    let mut warnings = Vec::new();
    let unknown_count = matched.unknown_names.len();
    if unknown_count > 0 {
        let examples = list_examples(&matched.unknown_names, unknown_count);
        warnings.push(format!(
            "{option}: names that the model lacks, ignored: {unknown_count}{examples}"
        ));
    }
    if matched.has_positional_names {
        warnings.push(format!("{option}: {POSITIONAL_NAMES_WARNING}"));
    }
    warnings
}

pub fn select_examples<'a>(names: impl IntoIterator<Item = &'a String>) -> Vec<String> {
    let shorten_name = |name: &String| match name.len() > MAX_EXAMPLE_BYTES {
        true => format!("{}...", &name[..name.floor_char_boundary(MAX_EXAMPLE_BYTES - 3)]),
        false => name.clone(),
    };
    names.into_iter().take(MAX_EXAMPLE_COUNT).map(shorten_name).collect()
}

pub fn list_examples(names: &[String], total_count: usize) -> String {
    let shown = select_examples(names);
    match total_count {
        0 => String::new(),
        count if count > shown.len() => format!(" ({}, ...)", shown.join(", ")),
        _ => format!(" ({})", shown.join(", ")),
    }
}
