//! `shunter check`.

use std::{path::Path, process::ExitCode};

use serde_json::json;
use shunter_acceptance::{CheckReport, NamedViolation, check_solution};
use shunter_client::{ApiError, format_objective};
use shunter_model::{ParsedModel, read_solution};

use crate::{
    CommandResult,
    output::{Output, print_warnings},
};

/// The output lists this many violations, and counts all.
const MAX_LISTED_COUNT: usize = 100;

pub fn check_solution_file(
    ParsedModel { model, logic, .. }: ParsedModel,
    solution_file: &Path,
    feasibility_tolerance: Option<f64>,
    output: Output,
) -> CommandResult {
    let solution = read_solution(solution_file, &model).map_err(ApiError::bad_file)?;
    let mut matched = model.match_solution(&solution);
    matched.assign_fixed_columns(&model.problem);
    matched.assign_auxiliary_columns(&model, &logic);
    let CheckReport { objective, violations, canonical_violations } =
        check_solution(&model, &logic, &matched.to_dense(), feasibility_tolerance);
    let mut warnings = Vec::new();
    if !matched.missing_columns.is_empty() {
        warnings
            .push(format!("{} omitted variables were taken as 0", matched.missing_columns.len()));
    }
    let differs = |stated: &f64| (stated - objective).abs() > 1e-6 * objective.abs().max(1.0);
    if let Some(stated) = solution.objective.filter(differs) {
        warnings.push(format!(
            "the file states the objective {stated}, but its values give {objective}"
        ));
    }
    print_warnings(&warnings);
    let unknown_names = &matched.unknown_names;
    let problem_count = violations.len() + unknown_names.len();
    let result = json!({
        "feasible": problem_count == 0,
        "objective": objective,
        "violation_count": violations.len(),
        "violations": select_listed(&violations),
        "satisfies_canonical_model": problem_count == 0 && canonical_violations.is_empty(),
        "canonical_violation_count": canonical_violations.len(),
        "canonical_violations": select_listed(&canonical_violations),
        "unknown_name_count": unknown_names.len(),
        "unknown_names": select_listed(unknown_names),
        "warnings": warnings,
    });
    let feasible_text = format!("Feasible. Objective {}", format_objective(Some(objective)));
    let text = match (problem_count, canonical_violations.len()) {
        (0, 0) => feasible_text,
        (0, count) => format!(
            "{feasible_text}\nIt needs the tolerance of 1e-6, so a job would repair it as a start. \
             Violations of the canonical model: {count}{}",
            format_findings(&[], &canonical_violations)
        ),
        (count, _) => {
            format!(
                "Not feasible. Violations: {count}{}",
                format_findings(unknown_names, &violations)
            )
        }
    };
    output.print_result(&result, &text)?;
    Ok(ExitCode::from(u8::from(problem_count > 0)))
}

fn select_listed<T>(items: &[T]) -> &[T] {
    &items[..items.len().min(MAX_LISTED_COUNT)]
}

fn format_findings(unknown_names: &[String], violations: &[NamedViolation]) -> String {
    let lines = (unknown_names.iter().map(|name| format!("column {name} is not in the model")))
        .chain(violations.iter().map(|violation| violation.description.clone()));
    lines.take(MAX_LISTED_COUNT).map(|line| format!("\n  {line}")).collect()
}
