//! The dashboard and the report. The templates escape every value, so a user's text stays text.

mod chart;

use askama::Template;
use jiff::Timestamp;
use shunter_client::{
    ApiError, ClusterStatus, ComparedJob, ErrorCode, JobEvent, JobHistory, JobStatus, LogLine,
    PagePosition, ProgressPoint, format_count, format_duration, format_gap, format_job_identity,
    format_objective,
};

use self::chart::Chart;
use crate::{
    Service,
    http::memory::Demand,
    service::{JobPart, PlanChanges, compare_results},
    sized_buffer::{count_bytes, format_text},
};

pub const DASHBOARD_PAGE: &str = include_str!("../../assets/index.html");
pub const DASHBOARD_SCRIPT: &str = include_str!("../../assets/dashboard.js");
pub const STYLE_SHEET: &str = include_str!("../../assets/style.css");

/// These limits keep the page small with any number of workers and jobs.
const MAX_MACHINE_ROWS: usize = 16;
const MAX_EVENT_ROWS: usize = 20;
const MAX_LOG_ROWS: usize = 100;
const JOBS_PER_PAGE: usize = 20;

type Table = (&'static str, Vec<(&'static str, String)>);

#[derive(Template)]
#[template(path = "dashboard.html")]
struct Dashboard {
    cluster: ClusterStatus,
    jobs: Vec<JobStatus>,
    page: PagePosition,
    /// The job that was requested, if it does not exist.
    missing_job_id: Option<String>,
    selected_job: Option<SelectedJob>,
}

struct SelectedJob {
    job: JobStatus,
    history: JobHistory,
    /// The latest ones, latest first.
    events: Vec<JobEvent>,
    log_lines: Vec<LogLine>,
    /// Against the job of `start_job`: its id, the result, and whether either objective includes penalties.
    comparison: Option<(String, ComparedJob, bool)>,
}

#[derive(Template)]
#[template(path = "report.html")]
struct Report<'a> {
    version: &'static str,
    written_at: Timestamp,
    job: &'a JobStatus,
    history: &'a JobHistory,
    tables: [Table; 2],
    changes: Option<PlanChanges>,
}

pub async fn render_dashboard(
    service: &Service,
    job_id: Option<String>,
    page_number: usize,
) -> Result<String, ApiError> {
    let mut cluster = service.get_cluster().await?;
    cluster.machines.sort_by_key(|machine| {
        std::cmp::Reverse(machine.thread_count.saturating_sub(machine.busy_thread_count))
    });
    let (mut jobs, mut page) = service.list_job_page(page_number.max(1), JOBS_PER_PAGE).await?;
    if page.number > page.page_count {
        (jobs, page) = service.list_job_page(page.page_count, JOBS_PER_PAGE).await?;
    }
    let mut selected_job = find_selected_job(service, job_id.as_deref()).await?;
    let missing_job_id = job_id.clone().filter(|_| selected_job.is_none());
    if job_id.is_none() {
        let first_job = service.list_job_page(1, 1).await?.0.pop();
        selected_job =
            find_selected_job(service, first_job.as_ref().map(|job| &*job.job_id)).await?;
    }
    Dashboard { cluster, jobs, page, missing_job_id, selected_job }
        .render()
        .map_err(ApiError::failed)
}

async fn find_selected_job(
    service: &Service,
    job_id: Option<&str>,
) -> Result<Option<SelectedJob>, ApiError> {
    let Some(job_id) = job_id else { return Ok(None) };
    let read_job = async {
        let (job, history) = service.get_history(job_id).await?;
        let (events, log) = tokio::try_join!(service.get_events(job_id), service.get_log(job_id))?;
        let mut comparison = None;
        if let Some(base_id) = &job.options.start_job
            && let Ok(base) = service.describe_committed_job(base_id).await
        {
            let has_penalties = [&base, &job].iter().any(|JobStatus { options, .. }| {
                options.change_penalty.is_some()
                    || options.relax_rows.iter().any(|row| row.contains('='))
            });
            comparison =
                Some((base_id.clone(), compare_results(&base, job.clone()), has_penalties));
        }
        let events = events.events.into_iter().rev().take(MAX_EVENT_ROWS).collect();
        let log_lines = log.lines.into_iter().rev().take(MAX_LOG_ROWS).collect();
        Ok::<_, ApiError>(SelectedJob { job, history, events, log_lines, comparison })
    };
    match read_job.await {
        Err(error) if error.code == ErrorCode::UnknownJob => Ok(None),
        result => result.map(Some),
    }
}

impl Dashboard {
    fn count_lost_threads(&self) -> usize {
        self.cluster.worker_losses.iter().map(|loss| loss.thread_count).sum()
    }

    fn count_lost_workers(&self) -> usize {
        self.cluster.worker_losses.iter().map(|loss| loss.worker_count).sum()
    }
}

pub async fn render_report(service: &Service, job_id: &str) -> Result<String, ApiError> {
    service.reserve_memory(service.estimate_job_demand(job_id, JobPart::Names).await).await?;
    let (job, history, changes) = service.get_report_parts(job_id).await?;
    let report = Report {
        version: env!("CARGO_PKG_VERSION"),
        written_at: Timestamp::now(),
        job: &job,
        history: &history,
        tables: [tabulate_run(&job), tabulate_options(&job)],
        changes,
    };
    let write_report = |output: &mut dyn std::io::Write| report.write_into(output);
    // Escaping can multiply the length of a name, and the report also holds a copy of it.
    service.reserve_memory(Demand::from_required_bytes(2 * count_bytes(write_report)?)).await?;
    format_text(write_report)
}

impl Report<'_> {
    /// Returns the time since the submit in which the job did not run, up to its end.
    fn compute_idle_seconds(&self) -> f64 {
        let end = self.job.finished_at.unwrap_or(self.written_at);
        (end.duration_since(self.job.submitted_at).as_secs_f64() - self.job.elapsed_seconds)
            .max(0.0)
    }

    /// Returns the points at which the objective or the bound changed, and the last one.
    fn list_progress_changes(&self) -> Vec<&ProgressPoint> {
        let Some((last, earlier)) = self.history.progress.split_last() else { return Vec::new() };
        let mut points = Vec::from_iter(earlier);
        points.dedup_by_key(|point| (point.objective, point.bound));
        points.push(last);
        points
    }
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

fn tabulate_run(job: &JobStatus) -> Table {
    let model = &job.model;
    let rows = vec![
        ("Model", model.name.clone()),
        ("Model hash", model.hash.clone()),
        ("Rows", format_count(model.row_count)),
        (
            "Columns",
            format!(
                "{} ({} integer)",
                format_count(model.column_count),
                format_count(model.integer_count)
            ),
        ),
        ("Nonzeros", format_count(model.nonzero_count)),
        ("Submitted", job.submitted_at.to_string()),
        ("Owner", format_optional(job.owner.as_ref())),
        ("Last improvement", format_optional(job.last_improvement_at)),
        ("Finished", format_optional(job.finished_at)),
        ("Core-hours", format!("{:.4}", job.thread_seconds.get_total() / 3600.0)),
        ("Uncertified bounds", format_count(job.uncertified_bound_count)),
        ("Quarantined leaves", format_count(job.quarantined_leaf_count)),
    ];
    ("Model and run", rows)
}

fn tabulate_options(job: &JobStatus) -> Table {
    let options = &job.options;
    let rows = vec![
        ("Gap", options.gap.to_string()),
        ("Time limit", format_optional(options.time_limit.map(format_duration))),
        ("Deadline", format_optional(options.deadline)),
        ("Stall time", format_optional(options.stall_time.map(format_duration))),
        ("Priority", options.priority.to_string()),
        ("Thread limit", format_optional(options.max_threads)),
        ("After job", format_optional(options.after.as_ref())),
        ("Cutoff", format_objective(options.cutoff)),
        ("Start", format_optional(job.start.as_ref())),
        ("Start job", format_optional(options.start_job.as_ref())),
        ("Fixed variables", format_count(job.model.fixed_count)),
        (
            "Relaxed rows",
            format_optional(Some(options.relax_rows.join(", ")).filter(|text| !text.is_empty())),
        ),
        ("Change penalty", format_objective(options.change_penalty)),
        (
            "Feasibility tolerance",
            format_optional(options.feasibility_tolerance.map(|value| format!("{value:e}"))),
        ),
        ("Count", options.count.to_string()),
        ("Audit", options.audit.to_string()),
        ("Seed", options.seed.to_string()),
        ("Request id", format_optional(options.request_id.as_ref())),
    ];
    ("Options", rows)
}
