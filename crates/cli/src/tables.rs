//! The text of `jobs`, `events`, `log` and `compare`.

use shunter_client::{
    ComparedJob, JobComparison, JobEvents, JobList, JobLog, JobStatus, format_count,
    format_duration, format_gap, format_objective,
};

use crate::output::format_table;

fn get_name(job: &JobStatus) -> String {
    job.name.as_ref().unwrap_or(&job.model.name).clone()
}

pub fn describe_jobs(jobs: &[JobStatus]) -> String {
    let header = [
        "JOB",
        "STATUS",
        "OBJECTIVE",
        "BOUND",
        "GAP",
        "TIME",
        "PRIORITY",
        "THREADS",
        "OWNER",
        "NAME",
    ]
    .map(String::from);
    let rows = jobs.iter().map(|job| {
        [
            job.job_id.clone(),
            job.status.to_string(),
            format_objective(job.objective),
            format_objective(job.bound),
            format_gap(job.gap),
            format_duration(job.elapsed_seconds),
            job.options.priority.to_string(),
            job.format_threads(),
            job.owner.as_deref().unwrap_or("-").to_owned(),
            get_name(job),
        ]
    });
    format_table([header].into_iter().chain(rows))
}

pub fn describe_job_list(list: &JobList) -> String {
    let footer = list.page.as_ref().map(|page| {
        format!(
            "Page {} of {}. Jobs: {}.",
            page.number,
            page.page_count,
            format_count(page.job_count)
        )
    });
    describe_jobs(&list.jobs) + &footer.unwrap_or_default()
}

pub fn describe_events(list: &JobEvents) -> String {
    let header = ["TIME", "USER", "ACTION", "DETAIL"].map(String::from);
    let rows = list.events.iter().map(|event| {
        [
            format!("{:.0}", event.time),
            event.user.clone(),
            event.action.to_string(),
            event.detail.clone().unwrap_or_default(),
        ]
    });
    format_table([header].into_iter().chain(rows))
}

pub fn describe_log(log: &JobLog) -> String {
    log.lines
        .iter()
        .map(|line| format!("{:9.2} s  {}\n", line.elapsed_seconds, line.text))
        .collect()
}

pub fn describe_comparison(comparison: &JobComparison) -> String {
    let header =
        ["JOB", "NAME", "STATUS", "OBJECTIVE", "BOUND", "CHANGED", "DIFFERENCE", "OPTIMUM"]
            .map(String::from);
    let describe_job = |job: &JobStatus, compared: Option<&ComparedJob>| {
        [
            job.job_id.clone(),
            get_name(job),
            job.status.to_string(),
            format_objective(job.objective),
            format_objective(job.bound),
            compared
                .and_then(|job| job.changed_variable_count)
                .map_or("-".to_owned(), format_count),
            format_objective(compared.and_then(|job| job.difference)),
            compared.map_or("base".to_owned(), ComparedJob::explain_verdict),
        ]
    };
    let rows = comparison.jobs.iter().map(|compared| describe_job(&compared.job, Some(compared)));
    let table =
        format_table([header, describe_job(&comparison.base, None)].into_iter().chain(rows));
    let changed_jobs =
        comparison.jobs.iter().filter(|compared| !compared.changed_variables.is_empty());
    changed_jobs.fold(table, |text, compared| {
        text + "\n" + &describe_changes(&comparison.base.job_id, compared)
    })
}

fn describe_changes(base_id: &str, compared: &ComparedJob) -> String {
    let header =
        ["VARIABLE".to_owned(), format!("JOB {base_id}"), format!("JOB {}", compared.job.job_id)];
    let changes = &compared.changed_variables;
    let rows = changes.iter().map(|change| {
        [change.name.clone(), format_objective(change.base_value), format_objective(change.value)]
    });
    let hint = if compared.changed_variable_count > Some(changes.len()) {
        "... (--limit N lists more)\n"
    } else {
        ""
    };
    format_table([header].into_iter().chain(rows)) + hint
}

pub fn describe_usage(usage: &shunter_client::Usage) -> String {
    let users =
        usage.users.iter().map(|user| [user.user.clone(), format!("{:.3}", user.core_hours)]);
    let jobs = usage.jobs.iter().map(|job| {
        let (name, hours) =
            (job.name.clone().unwrap_or_default(), format!("{:.3}", job.core_hours));
        [job.job_id.clone(), job.user.clone(), job.status.to_string(), hours, name]
    });
    let user_header = ["USER", "CORE-HOURS"].map(String::from);
    let job_header = ["JOB", "USER", "STATUS", "CORE-HOURS", "NAME"].map(String::from);
    format!(
        "{}\n{}",
        format_table([user_header].into_iter().chain(users)),
        format_table([job_header].into_iter().chain(jobs))
    )
}
