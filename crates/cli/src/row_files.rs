//! The files of `--conflict` and `--violations`.

use shunter_client::{ApiError, JobState, JobStatus, ViolatedRow};

use crate::{
    arguments::ResultArguments, file_commands::write_file, output::print_warnings, watch::JobSource,
};

/// Writes both files at the end of `job`. One that does not apply is empty, and never stale.
pub async fn write_row_files(
    source: &impl JobSource,
    job: &JobStatus,
    result: &ResultArguments,
) -> Result<(), ApiError> {
    if let Some(path) = &result.conflict {
        let mut text = String::new();
        if job.status == JobState::Infeasible {
            let conflict = source.fetch_conflict(&job.job_id).await?;
            if !conflict.is_reduced {
                let path = path.display();
                print_warnings(&[format!("the proof names no subset, so {path} lists all rows")]);
            }
            text.extend(conflict.rows.iter().flat_map(|name| [name, "\n"]));
        }
        write_file(path, text.as_bytes())?;
    }
    if let Some(path) = &result.violations {
        let mut text = String::new();
        if job.has_solution() {
            let rows = source.fetch_violations(&job.job_id).await?.rows;
            let format_row =
                |row: &ViolatedRow| format!("{} {}\n", row.name, row.activity - row.limit);
            text.extend(rows.iter().map(format_row));
        }
        write_file(path, text.as_bytes())?;
    }
    Ok(())
}
