//! The commands that work on files alone, and the file access of the others.

use std::{collections::HashMap, path::Path, sync::atomic::AtomicBool};

use serde_json::json;
use shunter_client::{ApiError, MAX_UPLOAD_BYTES, Upload};
use shunter_decompose::{Partition, detect_partition};
use shunter_model::{
    AllowanceSummary, Logic, Model, ParsedModel, Problem, apply_allowances,
    read_model_with_warnings, write_file_atomically, write_mps_with_logic,
};
use shunter_parallel::ThreadPool;
use shunter_reformulate::{Options, check_integer_magnitudes, reformulate_model};
use shunter_structure::{StepReport, reformulate_problem};

use crate::{
    CommandResult,
    arguments::{FileCommand, JobArguments, ModelFile, ResultArguments},
    check::check_solution_file,
    output::{Output, print_warnings},
};

pub fn run_command(command: FileCommand, output: Output) -> CommandResult {
    match command {
        FileCommand::Inspect { model, decomposition } => {
            inspect_model(&model, decomposition.as_deref(), output)
        }
        FileCommand::Check { model, solution, tolerance } => check_solution_file(
            load_model(&model)?,
            &solution,
            tolerance.feasibility_tolerance,
            output,
        ),
        FileCommand::Convert { model, output: path } => {
            check_output_path(&path)?;
            let ParsedModel { model, logic, levels, .. } = load_model(&model)?;
            if !levels.is_empty() {
                return Err(ApiError::bad_input(
                    "convert cannot write a model with several objectives",
                ));
            }
            save_model(&model, &logic, &path, output)
        }
        FileCommand::Generate { generator, output: path } => {
            let path = path.ok_or_else(|| ApiError::bad_input("generate needs --output FILE"))?;
            check_output_path(&path)?;
            let model = generator.generate_model().map_err(ApiError::bad_input)?;
            save_model(&model, &Logic::default(), &path, output)
        }
    }
}

pub fn parse_model_file(file: &ModelFile) -> Result<ParsedModel, ApiError> {
    read_model_with_warnings(&file.model, file.format).map_err(ApiError::bad_file)
}

fn load_model(file: &ModelFile) -> Result<ParsedModel, ApiError> {
    let parsed = parse_model_file(file)?;
    print_warnings(&parsed.warnings);
    Ok(parsed)
}

fn save_model(model: &Model, logic: &Logic, path: &Path, output: Output) -> CommandResult {
    write_file_atomically(path, |file| write_mps_with_logic(model, logic, file))
        .map_err(ApiError::failed)?;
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
fn inspect_model(file: &ModelFile, decomposition: Option<&Path>, output: Output) -> CommandResult {
    let ParsedModel { model, logic, levels, warnings } = parse_model_file(file)?;
    print_warnings(&warnings);
    let summary = model.compute_summary();
    let mut result = json!(summary);
    result["warnings"] = json!(warnings);
    let mut text = summary.to_string();
    for (field, label, count) in [
        ("indicator_count", "Indicators", logic.indicators.len()),
        ("level_count", "Levels", levels.len()),
        ("sos_count", "SOS", logic.sets.len()),
        ("semicontinuous_count", "Semicont.", logic.semicontinuous.len()),
    ] {
        result[field] = json!(count);
        text.extend((count > 0).then(|| format!("\n{label:<10} {count}")));
    }
    let partition = match decomposition.map(read_upload).transpose()? {
        Some(Upload { content, file_name }) => {
            let blocks = shunter_model::parse_decomposition(&*content, &file_name, &model);
            Some(Partition::from_labels(blocks.map_err(ApiError::bad_file)?))
        }
        None => detect_partition(&model.problem),
    };
    let structure = partition.map(|partition| partition.summarize_blocks(&model.problem));
    result["structure"] = json!(structure);
    text += "\nBlocks     ";
    text += &structure.map_or("none detected".to_owned(), |structure| structure.to_string());
    let (problem, canonical_logic) = apply_allowances(&model.problem, &logic, &Default::default());
    let allowances = AllowanceSummary::compare_problems(
        &logic.enforce_indicators(&model.problem, |_| true),
        &canonical_logic.enforce_indicators(&problem, |_| true),
    );
    result["allowances"] = json!(allowances);
    text += &format!("\nAllowances {allowances}");
    let options = Options { levels, ..Options::default() };
    let model = reformulate_model(Model { problem, ..model }, &canonical_logic, &options)
        .map_err(ApiError::bad_input)?;
    check_integer_magnitudes(&model.linear).map_err(ApiError::bad_input)?;
    let reports = list_step_reports(&model.linear.problem.round_integer_rows());
    text.extend(reports.iter().map(|report| format!("\nStructure  {report}")));
    result["reformulations"] = json!(reports);
    output.print_result(&result, &text)
}

fn list_step_reports(problem: &Problem) -> Vec<StepReport> {
    let result = ThreadPool::for_nonzero_count(problem.nonzero_count())
        .run_work(|| reformulate_problem(problem, &Default::default(), &AtomicBool::new(false)));
    result.map_or_else(Vec::new, |result| result.reformulation.get_reports().to_vec())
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

/// A file that a solve reads.
pub struct InputFile<'a> {
    name: &'static str,
    path: &'a Path,
    /// Whether `--solution` may replace it.
    is_updatable: bool,
}

/// A command that `is_repeatable` continues its job, which needs the fixings and the reference of a
/// change penalty as they were.
pub fn list_input_files(job: &JobArguments, is_repeatable: bool) -> Vec<InputFile<'_>> {
    let is_reference = job.change_penalty.is_some();
    let start_name = if is_reference { "--change-penalty reference" } else { "--start" };
    [
        ("model", Some(&job.model.model), false),
        ("--decomposition", job.decomposition.as_ref(), false),
        ("--fix", job.fix.as_ref(), !is_repeatable),
        (start_name, job.limits.start.as_ref(), !(is_repeatable && is_reference)),
    ]
    .into_iter()
    .filter_map(|(name, path, is_updatable)| Some(InputFile { name, path: path?, is_updatable }))
    .collect()
}

/// As [`check_output_path`], and refuses to replace one of `inputs`, or one result with another.
pub fn check_result_paths(result: &ResultArguments, inputs: &[InputFile]) -> Result<(), ApiError> {
    let resolve_path =
        |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path)).ok();
    let mut owners = HashMap::new();
    for (option, path) in result.iter_paths() {
        check_output_path(path)?;
        let is_replaced = |input: &&InputFile| {
            resolve_path(input.path) == resolve_path(path)
                && !(input.is_updatable && option == "--solution")
        };
        let input = inputs.iter().find(is_replaced).map(|input| input.name);
        if let Some(owner) = input.or(owners.insert(resolve_path(path), option)) {
            let message =
                format!("{option} {} is the {owner} file; give another path", path.display());
            return Err(ApiError::bad_input(message));
        }
    }
    Ok(())
}

pub fn write_file(path: &Path, content: &[u8]) -> Result<(), ApiError> {
    check_output_path(path)?;
    write_file_atomically(path, |file| file.write_all(content)).map_err(ApiError::failed)
}
