//! `shunter recover`: offline access to the data directory of a stopped coordinator.

use std::{path::Path, sync::Arc};

use serde::Serialize;
use shunter_api::{
    derive_stored_lattice, describe_job, format_solution, judge_checked_job, judge_converted_job,
    judge_upgraded_job,
};
use shunter_client::{ApiError, ErrorCode, JobStatus, format_objective};
use shunter_coordinator::LedgerMachine;
use shunter_ledger::{BlobHash, ConversionVerdict, JobRecord, JobUpgrade, Rules};
use shunter_model::Array;
use shunter_protocol::decode_incumbent;
use shunter_reformulate::JobModel;
use shunter_replication::{
    FileDisk, OfflineState, confirm_log_end, force_recovery, read_offline_state, request_restore,
};

use crate::{
    CommandResult,
    arguments::RecoverArguments,
    file_commands::write_file,
    output::{Output, print_warnings},
    tables::describe_jobs,
};

const STALENESS_WARNING: &str = "this is one replica's disk, read without a quorum: \
                                 its jobs and solutions are possibly not the latest";
const DAMAGE_WARNING: &str = "part of the data directory is damaged; the state may end early, \
                              and a job may lack its model or its solution";
const TRUNCATION_WARNING: &str = "the data directory is damaged or incomplete, as after an interrupted \
    copy or a power loss, or has format 2 or 3, which cannot show that it is complete; the state may \
    end early, and --restore refuses it as a backup";
const RESTORE_WARNING: &str = "at its next start this replica restores the cluster to the state of \
    this directory. Everything later is lost for good, on the other replicas too. To withdraw the \
    restore before that start, delete the file `force-recovery` in the data directory";
const FORCE_WARNING: &str = "at its next start this replica overrides the recovery barrier, and \
    continues from the most recent log of any majority that answers (for a backup, use --restore). \
    Whatever only the unreachable replicas hold is lost for good, acknowledged jobs and solutions \
    included. To withdraw the override before that start, delete the file `force-recovery` \
    in the data directory";

#[derive(Serialize)]
struct Recovery {
    /// The job of the extracted solution.
    #[serde(flatten)]
    job: Option<JobStatus>,
    jobs: Vec<JobStatus>,
    possibly_not_latest: bool,
    /// An override is pending, from this command or an earlier one.
    forced: bool,
    history_id: String,
    notices: Vec<String>,
}

pub async fn recover_replica(arguments: RecoverArguments, output: Output) -> CommandResult {
    let directory = &arguments.data_dir;
    let describe = |error| {
        let directory = directory.display();
        ApiError::bad_input(format!(
            "{directory}: {error}; give the --data-dir of a stopped coordinator"
        ))
    };
    // Opening the disk would create a missing directory.
    std::fs::metadata(directory).map_err(describe)?;
    let disk = Arc::new(FileDisk::open(directory).map_err(describe)?);
    let offline =
        read_offline_state(disk.clone(), LedgerMachine::default()).await.map_err(describe)?;
    let mut warnings = vec![STALENESS_WARNING.to_owned()];
    warnings.extend(offline.is_damaged.then(|| DAMAGE_WARNING.to_owned()));
    warnings.extend(offline.may_be_truncated.then(|| TRUNCATION_WARNING.to_owned()));
    let mut records = Vec::from_iter(offline.state.0.iter_jobs().map(|job| job.record.clone()));
    for record in &mut records {
        check_earlier_job(&offline, record).await;
    }
    let jobs = records.iter().map(describe_job).collect::<Result<Vec<_>, _>>()?;
    let (job, text) = match &arguments.solution {
        Some(path) => {
            let (job, text) =
                extract_solution(&offline, &records, arguments.job.as_deref(), path).await?;
            (Some(job), text)
        }
        None => (None, format!("History {}\n{}", offline.history_id, describe_jobs(&jobs))),
    };
    if arguments.force {
        force_recovery(disk).await.map_err(ApiError::failed)?;
    } else if arguments.restore {
        if arguments.confirm_complete {
            confirm_log_end(disk.clone()).await.map_err(ApiError::failed)?;
        }
        request_restore(disk).await.map_err(ApiError::failed)?;
    }
    let forced = arguments.force || arguments.restore || offline.is_forced;
    let is_restore = arguments.restore || (offline.is_restoring && !arguments.force);
    let override_warning = if is_restore { RESTORE_WARNING } else { FORCE_WARNING };
    warnings.extend(forced.then(|| override_warning.to_owned()));
    print_warnings(&warnings);
    let result = Recovery {
        job,
        jobs,
        possibly_not_latest: true,
        forced,
        history_id: offline.history_id.to_string(),
        notices: warnings,
    };
    output.print_result(&result, &text)
}

/// Withdraws the claims of `record` that the leader will withdraw, if an earlier version began it.
async fn check_earlier_job(offline: &OfflineState<LedgerMachine>, record: &mut JobRecord) {
    if record.is_unchecked() {
        let verdict = (load_job_data(offline, record).await)
            .and_then(|(model_blob, values)| judge_converted_job(record, model_blob, values));
        record.apply_verdict(
            verdict.unwrap_or(ConversionVerdict::Retire { is_model_reusable: false }),
        );
    }
    if record.needs_upgrade(Rules::LATEST) && judge_checked_job(record) != Some(JobUpgrade::Keep) {
        let has_hash =
            offline.state.0.get_job(record.id).is_ok_and(|job| job.submission_hash.is_some());
        let mut derived_lattice = None;
        if let Some(hash) = record.lattice.and(record.presolved_blob)
            && let Ok(blob) = offline.get_blob(hash.0).await
        {
            derived_lattice = derive_stored_lattice(Array::from_owner(blob));
        }
        let upgrade = (load_job_data(offline, record).await).and_then(|(model_blob, values)| {
            judge_upgraded_job(record, has_hash, model_blob, values, derived_lattice)
        });
        if let JobUpgrade::Retire { is_model_reusable } =
            upgrade.unwrap_or(JobUpgrade::Retire { is_model_reusable: false })
        {
            // An active job with a valid model will restart.
            let kept_status =
                Some(record.status).filter(|status| status.is_active() && is_model_reusable);
            record.withdraw_result(is_model_reusable);
            record.status = kept_status.unwrap_or(record.status);
        }
    }
}

/// Returns the model blob of `record`, and the values of its solution.
async fn load_job_data(
    offline: &OfflineState<LedgerMachine>,
    record: &JobRecord,
) -> Result<(Array<u8>, Option<Vec<f64>>), ApiError> {
    let load_blob = async |hash: BlobHash| offline.get_blob(hash.0).await.map_err(ApiError::failed);
    let model_blob = Array::from_owner(load_blob(record.spec.model).await?);
    let Some(incumbent) = record.get_best_solution() else { return Ok((model_blob, None)) };
    let base = match incumbent.base_blob {
        Some(hash) => Some(load_blob(hash).await?),
        None => None,
    };
    Ok((model_blob, Some(decode_incumbent(incumbent, base.as_deref()).map_err(ApiError::failed)?)))
}

async fn extract_solution(
    offline: &OfflineState<LedgerMachine>,
    records: &[JobRecord],
    job_id: Option<&str>,
    path: &Path,
) -> Result<(JobStatus, String), ApiError> {
    let is_selected = |record: &&JobRecord| job_id.is_none_or(|id| id == record.id.to_string());
    let record =
        (records.iter().filter(is_selected).rfind(|record| record.get_best_solution().is_some()))
            .ok_or_else(|| {
            let subject = job_id.map_or("any job".to_owned(), |id| format!("job {id}"));
            let message = format!("this replica has no solution of {subject}; try another replica");
            ApiError::new(ErrorCode::NoSolution, message)
        })?;
    let (model_blob, values) = load_job_data(offline, record).await?;
    let model = JobModel::decode_blob(model_blob).map_err(ApiError::failed)?;
    let values = values.expect("the record has a solution");
    write_file(path, format_solution(&model, record, &values)?.as_bytes())?;
    let job = describe_job(record)?;
    let text = format!(
        "Wrote {}: job {}, objective {} (possibly not the latest)",
        path.display(),
        job.job_id,
        format_objective(job.objective)
    );
    Ok((job, text))
}
