//! The dashboard and the report. The templates escape every value, so a user's text stays text.

mod chart;

use askama::Template;
use shunter_client::{
    ApiError, ClusterStatus, JobHistory, JobStatus, format_count, format_duration, format_gap,
    format_objective,
};

use self::chart::Chart;
use crate::{Service, service::PlanChanges};

pub const DASHBOARD_PAGE: &str = include_str!("../../assets/index.html");
pub const DASHBOARD_SCRIPT: &str = include_str!("../../assets/dashboard.js");
pub const STYLE_SHEET: &str = include_str!("../../assets/style.css");

/// These limits keep the page small with any number of workers and jobs.
const MAX_MACHINE_ROWS: usize = 16;
const MAX_FINISHED_JOB_ROWS: usize = 20;

type Table = (&'static str, Vec<(&'static str, String)>);

#[derive(Template)]
#[template(path = "dashboard.html")]
struct Dashboard {
    cluster: ClusterStatus,
    jobs: Vec<JobStatus>,
    selected_job: Option<(JobStatus, JobHistory)>,
}

#[derive(Template)]
#[template(path = "report.html")]
struct Report<'a> {
    version: &'static str,
    job: &'a JobStatus,
    history: &'a JobHistory,
    tables: [Table; 2],
    changes: Option<PlanChanges>,
}

pub async fn render_dashboard(
    service: &Service,
    job_id: Option<String>,
) -> Result<String, ApiError> {
    let mut cluster = service.get_cluster().await?;
    cluster.machines.sort_by_key(|machine| {
        std::cmp::Reverse(machine.thread_count.saturating_sub(machine.busy_thread_count))
    });
    let jobs = service.list_recent_jobs(MAX_FINISHED_JOB_ROWS).await?;
    let selected_job = match job_id.as_ref().or(jobs.first().map(|job| &job.job_id)) {
        Some(job_id) => Some(service.get_history(job_id).await?),
        None => None,
    };
    Dashboard { cluster, jobs, selected_job }.render().map_err(ApiError::failed)
}

pub async fn render_report(service: &Service, job_id: &str) -> Result<String, ApiError> {
    let (job, history) = service.get_history(job_id).await?;
    let report = Report {
        version: env!("CARGO_PKG_VERSION"),
        job: &job,
        history: &history,
        tables: [tabulate_run(&job), tabulate_options(&job)],
        changes: service.compare_with_start(job_id).await?,
    };
    report.render().map_err(ApiError::failed)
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
        ("Cutoff", format_objective(options.cutoff)),
        ("Start", format_optional(job.start.as_ref())),
        ("Start job", format_optional(options.start_job.as_ref())),
        ("Fixed variables", format_count(job.model.fixed_count)),
        ("Count", options.count.to_string()),
        ("Audit", options.audit.to_string()),
        ("Seed", options.seed.to_string()),
        ("Request id", format_optional(options.request_id.as_ref())),
    ];
    ("Options", rows)
}
