//! The commands that work on files alone, and the file access of the others.

use std::{path::Path, process::ExitCode};

use serde_json::json;
use shunter_client::{ApiError, MAX_UPLOAD_BYTES, Upload, format_objective};
use shunter_model::{
    Model, ParsedModel, Violation, read_model_with_warnings, read_solution, write_file_atomically,
    write_mps_file,
};

use crate::{
    CommandResult,
    arguments::{FileCommand, ModelFile},
    output::{Output, print_warnings},
};

/// `check` lists this many violations, and counts all.
const MAX_LISTED_COUNT: usize = 100;

pub fn run_command(command: FileCommand, output: Output) -> CommandResult {
    match command {
        FileCommand::Inspect(file) => inspect_model(&file, output),
        FileCommand::Check { model, solution } => check_solution(&model, &solution, output),
        FileCommand::Convert { model, output: path } => {
            check_output_path(&path)?;
            save_model(&load_model(&model)?, &path, output)
        }
        FileCommand::Generate { generator, output: path } => {
            let path = path.ok_or_else(|| ApiError::bad_input("generate needs --output FILE"))?;
            check_output_path(&path)?;
            save_model(&generator.generate_model().map_err(ApiError::bad_input)?, &path, output)
        }
    }
}

pub fn parse_model_file(file: &ModelFile) -> Result<ParsedModel, ApiError> {
    read_model_with_warnings(&file.model, file.format).map_err(ApiError::bad_file)
}

fn load_model(file: &ModelFile) -> Result<Model, ApiError> {
    let parsed = parse_model_file(file)?;
    print_warnings(&parsed.warnings);
    Ok(parsed.model)
}

fn save_model(model: &Model, path: &Path, output: Output) -> CommandResult {
    write_mps_file(model, path).map_err(ApiError::failed)?;
    let summary = model.compute_summary();
    let text = format!(
        "Wrote {}: {} rows, {} columns, {} nonzeros",
        path.display(),
        summary.row_count,
        summary.column_count,
        summary.nonzero_count
    );
    let mut result = json!(summary);
    result["output"] = json!(path.to_string_lossy());
    output.print_result(&result, &text)
}

/// An unsupported feature is an error here too, so that a script can test a model before a run.
fn inspect_model(file: &ModelFile, output: Output) -> CommandResult {
    let ParsedModel { model, warnings } = parse_model_file(file)?;
    print_warnings(&warnings);
    let summary = model.compute_summary();
    let mut result = json!(summary);
    result["warnings"] = json!(warnings);
    output.print_result(&result, &summary.to_string())
}

fn check_solution(file: &ModelFile, solution_file: &Path, output: Output) -> CommandResult {
    let solution = read_solution(solution_file).map_err(ApiError::bad_file)?;
    let model = load_model(file)?;
    let matched = model.match_solution(&solution).map_err(ApiError::bad_file)?;
    let values = matched.to_dense();
    let (objective, violations) = match model.check_solution(&values) {
        Ok(objective) => (objective, Vec::new()),
        Err(violations) => {
            (model.sense.convert_objective(model.problem.compute_objective(&values)), violations)
        }
    };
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
    let describe_violation = |violation: &Violation| {
        let name = model.get_violation_name(violation);
        json!({ "kind": violation.kind, "name": name, "value": violation.value, "limit": violation.limit })
    };
    let result = json!({
        "feasible": problem_count == 0,
        "objective": objective,
        "violation_count": violations.len(),
        "violations": Vec::from_iter(violations.iter().take(MAX_LISTED_COUNT).map(describe_violation)),
        "unknown_name_count": unknown_names.len(),
        "unknown_names": unknown_names[..unknown_names.len().min(MAX_LISTED_COUNT)],
        "warnings": warnings,
    });
    let lines = (unknown_names.iter().map(|name| format!("column {name} is not in the model")))
        .chain(violations.iter().map(|violation| model.describe_violation(violation)));
    let lines: String = lines.take(MAX_LISTED_COUNT).map(|line| format!("\n  {line}")).collect();
    let text = match problem_count {
        0 => format!("Feasible. Objective {}", format_objective(Some(objective))),
        count => format!("Not feasible. Violations: {count}{lines}"),
    };
    output.print_result(&result, &text)?;
    Ok(ExitCode::from(u8::from(problem_count > 0)))
}

pub fn read_upload(path: &Path) -> Result<Upload, ApiError> {
    let describe =
        |error| ApiError::bad_file(format!("{}: cannot read the file: {error}", path.display()));
    if std::fs::metadata(path).map_err(describe)?.len() > MAX_UPLOAD_BYTES as u64 {
        return Err(ApiError::too_large(MAX_UPLOAD_BYTES));
    }
    let content = std::fs::read(path).map_err(describe)?.into();
    Ok(Upload { file_name: path.to_string_lossy().into_owned(), content })
}

/// Refuses a path that cannot become a file, before the work that would fill it.
pub fn check_output_path(path: &Path) -> Result<(), ApiError> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let cause = match directory {
        _ if path.is_dir() => "it is a directory; give a file name",
        Some(directory) if !directory.is_dir() => "its directory does not exist; create it first",
        _ => return Ok(()),
    };
    Err(ApiError::bad_input(format!("cannot write {}: {cause}", path.display())))
}

/// As [`check_output_path`], and refuses to replace the model with its solution.
pub fn check_solution_path(path: &Path, model_path: &Path) -> Result<(), ApiError> {
    if path
        .canonicalize()
        .is_ok_and(|path| model_path.canonicalize().is_ok_and(|model| path == model))
    {
        let message = format!("--solution {} is the model file; give another path", path.display());
        return Err(ApiError::bad_input(message));
    }
    check_output_path(path)
}

pub fn write_file(path: &Path, content: &[u8]) -> Result<(), ApiError> {
    check_output_path(path)?;
    write_file_atomically(path, |file| file.write_all(content)).map_err(ApiError::failed)
}
