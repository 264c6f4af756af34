//! The keywords in the environment variable `shunter_options` and after `-AMPL`.

use std::{collections::BTreeMap, ffi::OsString, num::NonZeroUsize};

use clap::Parser;
use shunter_client::ApiError;
use shunter_model::AllowanceOptions;

use crate::arguments::{Cli, Command};

const OPTIONS_VARIABLE: &str = "shunter_options";
/// The names that other AMPL solvers use.
const ALIASES: [(&str, &str); 4] = [
    ("mipgap", "gap"),
    ("mipgapabs", "absolute_gap"),
    ("timelim", "time_limit"),
    ("timelimit", "time_limit"),
];
/// With only these, a linear program needs no job.
const LINEAR_PROGRAM_KEYS: [&str; 6] =
    ["absolute_gap", "feasibility_tolerance", "gap", "seed", "threads", "time_limit"];
/// These may be given several times. Of any other keyword, the last value counts.
const LIST_KEYS: [&str; 2] = ["relax_rows", "set"];

pub struct Keywords {
    /// For `shunter solve`.
    pub flags: Vec<String>,
    pub needs_job: bool,
    pub needs_duals: bool,
    pub has_start: bool,
    pub threads: Option<NonZeroUsize>,
    pub time_limit: Option<f64>,
    pub allowances: AllowanceOptions,
}

/// Accepts `KEY=VALUE` and `KEY VALUE`.
pub fn parse_keywords(arguments: &[OsString]) -> Result<Keywords, ApiError> {
    let text = std::env::var(OPTIONS_VARIABLE).unwrap_or_default();
    let words = shlex::split(&text)
        .ok_or_else(|| ApiError::bad_input(format!("{OPTIONS_VARIABLE} has an unclosed quote")))?;
    let arguments = arguments.iter().map(|argument| argument.to_string_lossy().into_owned());
    let mut words = words.into_iter().chain(arguments).filter(|word| word != "=");
    let mut values = BTreeMap::<String, Vec<String>>::new();
    while let Some(word) = words.next() {
        let (key, value) = word.split_once('=').unwrap_or((&word, ""));
        let Some(value) = (!value.is_empty()).then(|| value.to_owned()).or_else(|| words.next())
        else {
            return Err(ApiError::bad_input(format!("the keyword {key} has no value")));
        };
        let key = ALIASES.iter().find(|alias| alias.0 == key).map_or(key, |alias| alias.1);
        let list = values.entry(key.to_owned()).or_default();
        list.retain(|earlier| LIST_KEYS.contains(&key) && *earlier != value);
        list.push(value);
    }
    let mut take_value = |key: &str| values.remove(key).and_then(|mut list| list.pop());
    let (duals, output_level, _) =
        (take_value("duals"), take_value("outlev"), take_value("wantsol"));
    if let Some(value) = duals.as_ref().filter(|value| *value != "fixed") {
        return Err(ApiError::bad_input(format!("duals is {value}; expected fixed")));
    }
    let pairs = values.iter().flat_map(|(key, list)| list.iter().map(move |value| (key, value)));
    let mut flags =
        Vec::from_iter(pairs.map(|(key, value)| format!("--{}={value}", key.replace('_', "-"))));
    flags.extend(output_level.is_none_or(|level| level == "0").then(|| "--quiet".to_owned()));
    let words = ["shunter", "solve", "STUB"].into_iter().chain(flags.iter().map(String::as_str));
    let cli = Cli::try_parse_from(words).map_err(|error| {
        let cause = error.to_string();
        let cause = cause.lines().next().unwrap_or_default().trim_start_matches("error: ");
        ApiError::bad_input(format!(
            "{cause}; a keyword is an option of `shunter solve`, with underscores"
        ))
    })?;
    let Command::Solve(solve) = cli.command else { unreachable!("the command is solve") };
    Ok(Keywords {
        flags,
        needs_job: values.keys().any(|key| !LINEAR_PROGRAM_KEYS.contains(&key.as_str())),
        needs_duals: duals.is_some(),
        has_start: values.contains_key("start") || values.contains_key("start_job"),
        threads: solve.threads,
        time_limit: solve.job.limits.time_limit,
        allowances: AllowanceOptions {
            feasibility_tolerance: solve.job.tolerance.feasibility_tolerance,
            ..AllowanceOptions::default()
        },
    })
}
