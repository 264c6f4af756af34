//! Results on stdout, as JSON or as text, and their exit codes.

use std::{io::Write, path::Path, process::ExitCode};

use serde::Serialize;
use shunter_client::{
    ApiError, ClusterStatus, ErrorCode, JobState, JobStatus, PlanSummary, format_count,
    format_duration, format_gap, format_objective,
};

use crate::{arguments::LogFormat, logging::log_error_as_json};

/// `shunter status` shows this many machines without `--json`.
const MAX_MACHINE_ROWS: usize = 20;
const MAX_VIOLATED_ROWS: usize = 20;

#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
    pub is_quiet: bool,
}

impl Output {
    /// Prints the result of a command: `value` with `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: &str) -> Result<ExitCode, ApiError> {
        let line = match self.is_json {
            true => serde_json::to_string(value).map_err(ApiError::failed)?,
            false => escape_controls(text.trim_end()),
        };
        match writeln!(std::io::stdout(), "{line}") {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => {
                Err(ApiError::failed(format!("cannot write to stdout: {error}")))
            }
            _ => Ok(ExitCode::SUCCESS),
        }
    }

    /// The exit code is 1 for a failed job.
    pub fn print_job(self, job: &JobStatus) -> Result<ExitCode, ApiError> {
        self.print_result(job, &describe_job(job))?;
        Ok(ExitCode::from(u8::from(job.status == JobState::Failed)))
    }

    /// Prints the result of `solve` or `wait`.
    pub fn print_outcome(
        self,
        job: &JobStatus,
        require_solution: bool,
    ) -> Result<ExitCode, ApiError> {
        if !self.is_json && !job.methods.is_empty() {
            self.print_progress(&crate::settings::format_methods(&job.methods));
        }
        let exit_code = self.print_job(job)?;
        if require_solution && !job.has_solution() {
            print_notice(&format!("error: job {} has no solution ({})", job.job_id, job.status));
            return Ok(ExitCode::FAILURE);
        }
        Ok(exit_code)
    }

    /// Prints progress on stderr, unless `--quiet` is given.
    pub fn print_progress(self, text: &str) {
        if !self.is_quiet {
            print_notice(text);
        }
    }

    pub fn report_error(self, error: &ApiError, log_format: LogFormat) -> ExitCode {
        if !self.is_json || self.print_result(error, "").is_err() {
            match log_format {
                LogFormat::Text => print_notice(&format!("error: {error}")),
                LogFormat::Json => log_error_as_json(error),
            }
        }
        ExitCode::from(match error.code {
            ErrorCode::Failed | ErrorCode::NoSolution | ErrorCode::OutcomeUnknown => 1,
            ErrorCode::BadInput
            | ErrorCode::BadFile
            | ErrorCode::TooLarge
            | ErrorCode::Unauthorized
            | ErrorCode::Forbidden
            | ErrorCode::VersionMismatch
            | ErrorCode::UnknownJob
            | ErrorCode::Conflict => 2,
            ErrorCode::NoQuorum | ErrorCode::NotLeader => 3,
        })
    }
}

/// Prints on stderr. A closed stderr must not stop a solve.
pub fn print_notice(text: &str) {
    let _ = std::io::stderr().write_all((escape_controls(text) + "\n").as_bytes());
}

pub fn print_warnings(warnings: &[String]) {
    warnings.iter().for_each(|warning| print_notice(&format!("warning: {warning}")));
}

/// Keeps names from models and jobs from acting as terminal commands.
fn escape_controls(text: &str) -> String {
    let is_escaped = |character: char| character.is_control() && character != '\n';
    text.chars().fold(String::new(), |mut escaped, character| {
        match is_escaped(character) {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
        escaped
    })
}

/// Quotes `path` for a shell command that the user may copy.
pub fn quote_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).map_or_else(|_| text.to_string(), Into::into)
}

/// Aligns `rows` in columns. Each row is one line, whatever its cells contain.
pub fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let escape_cell = |cell: String| escape_controls(&cell).replace('\n', "\\n");
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(escape_cell)).collect();
    let widths: [usize; N] = std::array::from_fn(|index| {
        rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(format_row).collect()
}

fn describe_job(job: &JobStatus) -> String {
    let status = match job.status {
        JobState::Running => format!("running ({})", job.phase),
        status => status.to_string(),
    };
    let label = job.name.as_ref().map(|name| format!(" ({name})")).unwrap_or_default();
    let nodes =
        format!("{} ({} open)", format_count(job.node_count), format_count(job.open_node_count));
    let threads = format!(
        "{}, {:.0}% of their time in tree search",
        format_count(job.thread_count),
        100.0 * job.busy_fraction
    );
    let is_sharing = !job.status.is_finished() && job.assigned_thread_count < job.thread_count;
    let format_positive = |count: u64| (count > 0).then(|| format_count(count));
    let rows = [
        ("Job", Some(format!("{}{label}", job.job_id))),
        ("Status", Some(status)),
        ("Waiting", job.waiting_reason.clone()),
        ("Detail", job.detail.clone()),
        ("Advice", job.advice.clone()),
        ("Objective", Some(format_objective(job.objective))),
        ("Bound", Some(format_objective(job.bound))),
        ("Gap", Some(format_gap(job.gap))),
        ("Feasible points", job.solution_count.map(|count| count.to_string())),
        ("Nodes", Some(nodes)),
        ("Time", Some(format_duration(job.elapsed_seconds))),
        ("Priority", (job.options.priority != 0).then(|| job.options.priority.to_string())),
        ("Workers", (job.worker_count != 1).then(|| format_count(job.worker_count))),
        ("Threads", Some(threads)),
        ("Threads of this job", is_sharing.then(|| job.format_threads())),
        ("Start", job.start.as_ref().map(ToString::to_string)),
        ("Uncertified bounds", format_positive(job.uncertified_bound_count)),
        ("Quarantined leaves", format_positive(job.quarantined_leaf_count)),
    ];
    let rows =
        rows.into_iter().chain(describe_levels(job)).chain(job.plan.iter().flat_map(describe_plan));
    format_table(rows.filter_map(|(label, value)| Some([label.to_owned(), value?])))
}

fn describe_levels(job: &JobStatus) -> impl Iterator<Item = (&'static str, Option<String>)> {
    job.levels.iter().enumerate().map(|(index, level)| {
        let state = match level.is_proven {
            true => "proven".to_owned(),
            false => format!("not proven, bound {}", format_objective(level.bound)),
        };
        let [plan, best] = [level.plan_objective, level.objective].map(format_objective);
        let text = match level.plan_objective.is_some() && plan != best {
            true => format!("{}: {plan} in this plan; best found {best} ({state})", level.name),
            false => format!("{}: {best} ({state})", level.name),
        };
        (if index == 0 { "Levels" } else { "" }, Some(text))
    })
}

fn describe_plan(plan: &PlanSummary) -> Vec<(&'static str, Option<String>)> {
    let format_value = |value| format_objective(Some(value));
    let changes = plan.change_count.zip(plan.changed_variable_count).map(|(units, variables)| {
        format!("{} in {} variables", format_count(units), format_count(variables))
    });
    let count = plan.violated_row_count;
    let total =
        format!("{}, by {} in all", format_count(count), format_value(plan.total_violation));
    let mut lines = vec![
        ("True cost", Some(format_value(plan.true_cost))),
        ("Violated rows", (count > 0 || changes.is_none()).then_some(total)),
    ];
    lines.extend(plan.violated_rows.iter().take(MAX_VIOLATED_ROWS).map(|row| {
        let relation = if row.activity < row.limit { "least" } else { "most" };
        let [activity, limit] = [row.activity, row.limit].map(format_value);
        let charge =
            row.get_stated_penalty().map(|penalty| format!(", at {} each", format_value(penalty)));
        let (name, charge) = (&row.name, charge.unwrap_or_default());
        ("", Some(format!("{name}: {activity} instead of at {relation} {limit}{charge}")))
    }));
    let hint = "... (--violations FILE writes all of them)".to_owned();
    lines.extend([("", (count > MAX_VIOLATED_ROWS).then_some(hint)), ("Changes", changes)]);
    lines
}

fn join_versions(machines: &[shunter_client::MachineStatus]) -> String {
    let versions = machines.iter().flat_map(|machine| &machine.versions).map(String::as_str);
    Vec::from_iter(std::collections::BTreeSet::from_iter(versions)).join(", ")
}

pub fn describe_cluster(cluster: &ClusterStatus) -> String {
    let replicas = cluster.replicas.iter().map(|replica| {
        let health = match replica.is_healthy {
            true if replica.is_disk_full => "disk full",
            true => "healthy",
            false => "unavailable",
        };
        let version = replica.version.as_deref().unwrap_or("-");
        [&replica.id.to_string(), &replica.address, &replica.role, health, version]
            .map(String::from)
    });
    let header = ["REPLICA", "ADDRESS", "ROLE", "HEALTH", "VERSION"].map(String::from);
    let replicas = format_table([header].into_iter().chain(replicas));
    let machines = cluster.machines.iter().take(MAX_MACHINE_ROWS).map(|machine| {
        let [workers, threads, busy] =
            [machine.worker_count, machine.thread_count, machine.busy_thread_count]
                .map(format_count);
        [machine.name.clone(), workers, threads, busy, join_versions(std::slice::from_ref(machine))]
    });
    let header = ["MACHINE", "WORKERS", "THREADS", "BUSY", "VERSION"].map(String::from);
    let total = [
        format!("all {}", format_count(cluster.machines.len())),
        format_count(cluster.worker_count),
        format_count(cluster.thread_count),
        format_count(cluster.busy_thread_count),
        join_versions(&cluster.machines),
    ];
    let machines = format_table([header].into_iter().chain(machines).chain([total]));
    let running = match &cluster.running_job_ids[..] {
        [] | [_] => format!("job: {}", cluster.running_job_id.as_deref().unwrap_or("none")),
        ids => format!("jobs: {}", ids.join(", ")),
    };
    let failures = cluster.failing_workers.iter().take(MAX_MACHINE_ROWS);
    let failures: String = failures.map(|worker| format!("{worker}\n")).collect();
    format!(
        "{replicas}\n{machines}\n{failures}Running {running}. Queued: {}.",
        cluster.queued_job_count
    )
}
