//! `shunter STUB -AMPL [KEY=VALUE ...]`: reads `STUB.nl`, solves it, and writes `STUB.sol`.
//!
//! A linear program is solved in this process. Any other model is a job of a child `shunter solve`, so each option of
//! that command is a keyword here.

mod keywords;
mod solution_file;

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    process::{Command, ExitCode, Stdio},
    time::Instant,
};

use shunter_client::{ApiError, JobState, JobStatus};
use shunter_model::{
    AmplModel, Logic, Model, Problem, apply_allowances, list_mps_column_names, parse_ampl_model,
    read_solution, write_file_atomically, write_mps_with_logic,
};
use shunter_parallel::ThreadPool;
use shunter_search::{LpOutcome, LpSession};

use self::{
    keywords::{Keywords, parse_keywords},
    solution_file::{Outcome, write_solution_file},
};
use crate::{CommandResult, file_commands::check_output_path, output::Output};

/// Returns `None` unless `arguments`, which follow the program's name, are those of an AMPL solver.
pub fn run_if_requested(arguments: &[OsString], output: Output) -> Option<CommandResult> {
    match arguments {
        [flag] if flag == "-v" => Some(output.print_result(&(), solution_file::SOLVER_NAME)),
        [stub, flag, keywords @ ..] if flag == "-AMPL" => {
            Some(solve_stub(stub.into(), keywords, output))
        }
        _ => None,
    }
}

fn solve_stub(stub: PathBuf, arguments: &[OsString], output: Output) -> CommandResult {
    let stub = if stub.extension().is_some_and(|suffix| suffix == "nl") {
        stub.with_extension("")
    } else {
        stub
    };
    let (keywords, solution_path) = (parse_keywords(arguments)?, stub.with_added_extension("sol"));
    check_output_path(&solution_path)?;
    let ampl = read_stub(&stub)?;
    let problem = &ampl.model.problem;
    let is_linear_program = !problem.is_integer.contains(&true) && ampl.logic.is_empty();
    let has_crossed_sides =
        (problem.row_lower.iter().zip(&*problem.row_upper)).any(|(lower, upper)| lower > upper);
    let outcome = if is_linear_program && !keywords.needs_job {
        solve_linear_program(problem, &keywords)
    } else if has_crossed_sides {
        // MPS cannot state such a row.
        Outcome::from_status(JobState::Infeasible)
    } else {
        let mut outcome = run_job(&ampl, &keywords)?;
        if let Some(values) =
            outcome.values.as_ref().filter(|_| is_linear_program || keywords.needs_duals)
        {
            outcome.row_duals =
                solve_linear_program(&fix_choices(&ampl, values), &keywords).row_duals;
        }
        outcome
    };
    let message = write_solution_file(&solution_path, &ampl, &outcome)?;
    output.print_result(&(), &message).map(|_| ExitCode::SUCCESS)
}

fn read_stub(stub: &Path) -> Result<AmplModel, ApiError> {
    let path = stub.with_added_extension("nl");
    let content = std::fs::read(&path).map_err(|error| {
        ApiError::bad_file(format!("{}: cannot read the file: {error}", path.display()))
    })?;
    let read_names = |extension: &str| {
        let text =
            std::fs::read_to_string(stub.with_added_extension(extension)).unwrap_or_default();
        text.lines().map(String::from).collect()
    };
    parse_ampl_model(&content, &path.to_string_lossy(), (read_names("col"), read_names("row")))
        .map_err(ApiError::bad_file)
}

fn solve_linear_program(stated: &Problem, keywords: &Keywords) -> Outcome {
    let start = Instant::now();
    keywords.threads.inspect(|count| shunter_parallel::set_thread_limit(count.get()));
    let problem = apply_allowances(stated, &Logic::default(), &keywords.allowances).0;
    let should_stop =
        || keywords.time_limit.is_some_and(|limit| start.elapsed().as_secs_f64() >= limit);
    let pool = ThreadPool::for_nonzero_count(problem.nonzero_count());
    match pool.run_work(|| LpSession::new(&problem).solve(&should_stop)) {
        LpOutcome::Optimal { values, duals, .. } => Outcome {
            values: Some(values),
            row_duals: Some(duals.row_duals),
            ..Outcome::from_status(JobState::Optimal)
        },
        LpOutcome::Infeasible { .. } => Outcome::from_status(JobState::Infeasible),
        LpOutcome::Unbounded { .. } => Outcome::from_status(JobState::Unbounded),
        LpOutcome::Interrupted { .. } => Outcome::from_status(JobState::TimeLimit),
        LpOutcome::Undecided => Outcome::from_status(JobState::Failed),
    }
}

/// Returns the linear program in which the integer columns, and the members of sets that are 0, keep their `values`.
fn fix_choices(AmplModel { model, logic, .. }: &AmplModel, values: &[f64]) -> Problem {
    let problem = &model.problem;
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    let zero_members =
        logic.sets.iter().flat_map(|set| &set.columns).filter(|&&column| values[column] == 0.0);
    for column in
        (0..values.len()).filter(|&column| problem.is_integer[column]).chain(zero_members.copied())
    {
        (lower[column], upper[column]) = (values[column], values[column]);
    }
    let is_integer = vec![false; values.len()].into();
    Problem {
        column_lower: lower.into(),
        column_upper: upper.into(),
        is_integer,
        ..problem.clone()
    }
}

fn run_job(ampl: &AmplModel, keywords: &Keywords) -> Result<Outcome, ApiError> {
    let directory = tempfile::tempdir().map_err(ApiError::failed)?;
    let [model_path, start_path, solution_path] =
        ["model.mps", "start.sol", "best.sol"].map(|name| directory.path().join(name));
    let model = Model { column_names: list_mps_column_names(&ampl.model), ..ampl.model.clone() };
    write_file_atomically(&model_path, |file| write_mps_with_logic(&model, &ampl.logic, file))
        .map_err(ApiError::failed)?;
    let mut command = Command::new(std::env::current_exe().map_err(ApiError::failed)?);
    command
        .args(["solve", "--json", "--solution"])
        .args([&solution_path, &model_path])
        .args(&keywords.flags);
    if !ampl.initial_values.is_empty() && !keywords.has_start {
        let format_line =
            |&(column, value): &(usize, f64)| format!("{} {value:?}\n", model.column_names[column]);
        std::fs::write(&start_path, String::from_iter(ampl.initial_values.iter().map(format_line)))
            .map_err(ApiError::failed)?;
        command.arg("--start").arg(start_path);
    }
    let job = wait_for_job(command.env("SHUNTER_STOP_WITHOUT_READER", "1"))?;
    let read_values =
        || Ok(model.match_solution(&read_solution(&solution_path, &model)?).to_dense());
    let values: Result<_, shunter_model::ReadError> =
        job.has_solution().then(read_values).transpose();
    Ok(Outcome {
        values: values.map_err(ApiError::failed)?,
        detail: job.detail,
        ..Outcome::from_status(job.status)
    })
}

/// A terminal sends Ctrl-C to the child too, which then ends with its best solution.
fn wait_for_job(command: &mut Command) -> Result<JobStatus, ApiError> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()
        .map_err(ApiError::failed)?;
    let _context = runtime.enter();
    let _handler = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::interrupt())
        .map_err(ApiError::failed)?;
    let output = command.stderr(Stdio::inherit()).output().map_err(ApiError::failed)?;
    serde_json::from_slice(&output.stdout).map_err(|_| {
        serde_json::from_slice(&output.stdout)
            .unwrap_or_else(|_| ApiError::failed(format!("the solve ended with {}", output.status)))
    })
}
