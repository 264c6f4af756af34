//! The solver's log of a job, between a line on its model and one on its result.

use shunter_client::{
    ApiError, JobLog, JobStatus, LogLine, ModelSummary, format_count, format_gap, format_objective,
};
use shunter_ledger::{self as ledger, FIRST_LINE_COUNT, Job};

use super::{Service, describe_job, parse_job_id};

fn describe_line(line: ledger::LogLine, job: &JobStatus) -> LogLine {
    let level = job.levels.get(line.level_index);
    let is_maximization = level.map_or(job.model.is_maximization, |level| level.is_maximization);
    let prefix = level.map(|level| format!("[{}] ", level.name)).unwrap_or_default();
    let value = line.value.map(|value| if is_maximization { 0.0 - value } else { value });
    let suffix = value
        .map(|value| format!(" {}", format_objective(value.is_finite().then_some(value))))
        .unwrap_or_default();
    LogLine { elapsed_seconds: line.running_seconds, text: prefix + &line.text + &suffix }
}

fn describe_model(model: &ModelSummary) -> LogLine {
    let [rows, columns, integers, nonzeros] =
        [model.row_count, model.column_count, model.integer_count, model.nonzero_count]
            .map(format_count);
    let text =
        format!("model: {rows} rows, {columns} columns ({integers} integer), {nonzeros} nonzeros");
    LogLine { elapsed_seconds: 0.0, text }
}

fn describe_result(job: &JobStatus) -> LogLine {
    let [objective, bound] = [job.objective, job.bound].map(format_objective);
    let (gap, nodes) = (format_gap(job.gap), format_count(job.node_count));
    let text =
        format!("{}: objective {objective}, bound {bound}, gap {gap}, {nodes} nodes", job.status);
    LogLine { elapsed_seconds: job.elapsed_seconds, text }
}

impl Service {
    pub async fn get_log(&self, job_id: &str) -> Result<JobLog, ApiError> {
        let select = |job: &Job| (job.record.clone(), job.log.clone());
        let (record, log) = self.read_job(parse_job_id(job_id)?, select).await?;
        let job = describe_job(&record)?;
        let mut lines = Vec::from_iter(log.lines.into_iter().map(|line| describe_line(line, &job)));
        if log.omitted_count > 0 {
            let text = format!("{} lines are omitted", format_count(log.omitted_count));
            lines.insert(FIRST_LINE_COUNT, LogLine { text, ..lines[FIRST_LINE_COUNT] });
        }
        lines.insert(0, describe_model(&job.model));
        lines.push(describe_result(&job));
        Ok(JobLog { lines })
    }
}
