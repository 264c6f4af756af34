//! The conversions between the options of a client and those of the ledger. Each lists all fields, so a new
//! option does not compile before every path handles it.

use jiff::Timestamp;
use serde_json::Value;
use shunter_client::{ApiError, JobOptions, JobUpdate};
use shunter_ledger::{self as ledger, JobChange, LimitChange, PoolOptions};
use shunter_model::Sense;
use shunter_settings::Overrides;

use super::status::convert_time;

/// The options that describe the request, and not its job. Another `start_job` or `replace` is a conflict.
const REQUEST_OPTION_NAMES: [&str; 4] = ["request_id", "format", "start_job", "replace"];

pub fn convert_deadline(deadline: Timestamp) -> u64 {
    deadline.as_millisecond().max(0) as u64
}

pub fn convert_options(options: &JobOptions, sense: Sense) -> ledger::JobOptions {
    let JobOptions {
        gap,
        time_limit,
        deadline,
        cutoff,
        count,
        audit,
        seed,
        priority,
        max_threads,
        stall_time,
        pool_size,
        min_distance,
        // These are fields of the job's spec or relations.
        request_id: _,
        name: _,
        start_job: _,
        replace: _,
        after: _,
        settings: _,
        // These are part of its model.
        format: _,
        relax_rows: _,
        change_penalty: _,
        feasibility_tolerance: _,
    } = *options;
    ledger::JobOptions {
        gap,
        time_limit_seconds: time_limit,
        deadline_unix_ms: deadline.map(convert_deadline),
        objective_limit: cutoff.map(|cutoff| sense.convert_objective(cutoff)),
        is_counting: count,
        is_audited: audit,
        seed,
        pool: pool_size.map(|size| PoolOptions { size, min_distance: min_distance.unwrap_or(1) }),
        stall_limit_seconds: stall_time,
        priority,
        max_thread_count: max_threads,
    }
}

/// Returns the settings of `options` in the form that the ledger stores.
pub fn encode_settings(options: &JobOptions) -> Result<String, ApiError> {
    let format_value = |value: &Value| value.as_str().map_or_else(|| value.to_string(), Into::into);
    let values = Vec::from_iter(options.settings.values().map(format_value));
    let entries = options.settings.keys().zip(&values).map(|(name, value)| (&**name, &**value));
    Ok(Overrides::parse_entries(entries).map_err(ApiError::bad_input)?.encode_text())
}

/// Returns the `submitted` options with the changes that `current` has.
pub fn merge_options(submitted: JobOptions, current: ledger::JobOptions) -> JobOptions {
    let ledger::JobOptions {
        gap,
        time_limit_seconds,
        deadline_unix_ms,
        priority,
        max_thread_count,
        stall_limit_seconds,
        pool,
        // No change sets these.
        objective_limit: _,
        is_counting: _,
        is_audited: _,
        seed: _,
    } = current;
    JobOptions {
        gap,
        time_limit: time_limit_seconds,
        deadline: deadline_unix_ms.map(convert_time),
        priority,
        max_threads: max_thread_count,
        stall_time: stall_limit_seconds,
        pool_size: pool.map(|pool| pool.size),
        min_distance: (pool.map(|pool| pool.min_distance))
            .filter(|&distance| distance > 1 || submitted.min_distance.is_some()),
        ..submitted
    }
}

/// Returns the names of the `requested` options in which the job with `options` differs.
pub fn list_ignored_options(requested: &JobOptions, options: &JobOptions) -> Vec<String> {
    let [requested, options] = [requested, options].map(|options| {
        let submitted = JobOptions { min_distance: None, ..options.clone() };
        match serde_json::to_value(merge_options(
            submitted,
            convert_options(options, Sense::Minimize),
        )) {
            Ok(Value::Object(fields)) => fields,
            _ => unreachable!("the options are a struct of plain data"),
        }
    });
    let names = std::collections::BTreeSet::from_iter(requested.keys().chain(options.keys()));
    let is_ignored = |name: &&String| {
        requested.get(*name) != options.get(*name) && !REQUEST_OPTION_NAMES.contains(&name.as_str())
    };
    names.into_iter().filter(is_ignored).cloned().collect()
}

/// Ignores the start of `update`.
pub fn convert_update(update: &JobUpdate) -> Result<JobChange, ApiError> {
    let JobUpdate {
        gap,
        time_limit,
        deadline,
        remove_time_limit,
        remove_deadline,
        priority,
        max_threads,
        remove_max_threads,
        stall_time,
        remove_stall_time,
        start: _,
        start_base64: _,
    } = *update;
    validate_limits(gap, [time_limit, stall_time], max_threads)?;
    Ok(JobChange {
        gap,
        stall_limit_seconds: merge_limit(stall_time, remove_stall_time)?,
        priority,
        max_thread_count: merge_limit(max_threads, remove_max_threads)?,
        time_limit_seconds: merge_limit(time_limit, remove_time_limit)?,
        deadline_unix_ms: merge_limit(deadline.map(convert_deadline), remove_deadline)?,
        pool: None,
    })
}

/// Returns the change that gives a job the `options` of a new run. Their time limit counts from `running_seconds`,
/// and without a `pool_size` the job keeps its own.
pub fn create_restart_change(options: &JobOptions, running_seconds: f64) -> JobChange {
    let options = convert_options(options, Sense::Minimize);
    // The ledger refuses a limit that has expired.
    let time_limit = options.time_limit_seconds.map(|limit| running_seconds + limit.max(1e-3));
    JobChange {
        gap: Some(options.gap),
        time_limit_seconds: LimitChange::Set(time_limit),
        deadline_unix_ms: LimitChange::Set(options.deadline_unix_ms),
        priority: Some(options.priority),
        max_thread_count: LimitChange::Set(options.max_thread_count),
        stall_limit_seconds: LimitChange::Set(options.stall_limit_seconds),
        pool: options.pool,
    }
}

fn merge_limit<T>(new_limit: Option<T>, is_removed: bool) -> Result<LimitChange<T>, ApiError> {
    match (new_limit, is_removed) {
        (Some(_), true) => Err(ApiError::bad_input("an update cannot both set and remove a limit")),
        (None, false) => Ok(LimitChange::Keep),
        (new_limit, _) => Ok(LimitChange::Set(new_limit)),
    }
}

pub fn validate_limits(
    gap: Option<f64>,
    [time_limit, stall_time]: [Option<f64>; 2],
    max_threads: Option<u32>,
) -> Result<(), ApiError> {
    if max_threads == Some(0) {
        return Err(ApiError::bad_input("max_threads is 0; expected at least 1"));
    }
    for (option, value) in [("gap", gap), ("time_limit", time_limit), ("stall_time", stall_time)] {
        if let Some(value) = value.filter(|value| !(0.0..=1e15).contains(value)) {
            return Err(ApiError::bad_input(format!("{option} is {value}; expected 0 to 1e15")));
        }
    }
    Ok(())
}

pub fn validate_pool_levels(options: &JobOptions, has_levels: bool) -> Result<(), ApiError> {
    match options.pool_size.is_some() && has_levels {
        true => Err(ApiError::bad_input("pool_size needs a model with one objective level")),
        false => Ok(()),
    }
}
