//! The solver's log of a job, between a line on its model and one on its result.

use shunter_client::{
    ApiError, JobLog, JobStatus, LogLine, MethodStatus, ModelSummary, format_count, format_gap,
    format_objective,
};
use shunter_ledger::{self as ledger, FIRST_LINE_COUNT, GUIDE_LINE_PREFIX, Job};
use shunter_settings::MethodTotals;

use super::{
    Service, describe_job, parse_job_id,
    status::{JobMetadata, get_sense},
};

fn describe_line(line: ledger::LogLine, metadata: &JobMetadata) -> LogLine {
    let level = metadata.levels.get(line.level_index);
    let (text, value) = match (level, line.text.strip_prefix(GUIDE_LINE_PREFIX)) {
        (Some(level), Some(text)) => (format!("[{}, guide] {text}", level.name), line.value),
        (Some(level), None) => (
            format!("[{}] {}", level.name, line.text),
            line.value.map(|value| level.convert_value(value)),
        ),
        (None, _) => {
            let sense = get_sense(&metadata.model);
            (line.text, line.value.map(|value| sense.convert_objective(value) + 0.0))
        }
    };
    let suffix = value
        .map(|value| format!(" {}", format_objective(value.is_finite().then_some(value))))
        .unwrap_or_default();
    LogLine { elapsed_seconds: line.running_seconds, text: text + &suffix }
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
    /// Reads this replica's ledger, which the caller's read of the job has brought up to date.
    pub(super) fn list_methods(&self, id: ledger::JobId) -> Vec<MethodStatus> {
        let read_methods =
            |ledger: &ledger::Ledger| Some(ledger.get_job(id).ok()?.methods.0.clone());
        let totals = self.coordinator.read_local(read_methods).into_iter().flatten();
        let mut methods = Vec::from_iter(totals.map(|(name, totals)| {
            let MethodTotals { call_count, thread_seconds, result_count, gain } = totals;
            MethodStatus { name, call_count, thread_seconds, result_count, gain }
        }));
        methods.sort_by(|first, second| second.thread_seconds.total_cmp(&first.thread_seconds));
        methods
    }

    pub async fn get_log(&self, job_id: &str) -> Result<JobLog, ApiError> {
        let select = |job: &Job| job.log.clone();
        let (record, log) = self.read_record_with(parse_job_id(job_id)?, select).await?;
        let (job, metadata) = (describe_job(&record)?, JobMetadata::decode(&record)?);
        let mut lines =
            Vec::from_iter(log.lines.into_iter().map(|line| describe_line(line, &metadata)));
        if log.omitted_count > 0 {
            let text = format!("{} lines are omitted", format_count(log.omitted_count));
            lines.insert(FIRST_LINE_COUNT, LogLine { text, ..lines[FIRST_LINE_COUNT] });
        }
        lines.insert(0, describe_model(&job.model));
        lines.push(describe_result(&job));
        Ok(JobLog { lines })
    }
}
