//! The list of the settings, and the table of the methods of a job.

use serde_json::json;
use shunter_client::{MethodStatus, format_count};
use shunter_settings::{Definition, ValueKind, list_definitions};

use crate::{
    CommandResult,
    output::{Output, format_table},
};

pub fn list_settings(output: Output) -> CommandResult {
    let definitions = list_definitions();
    let describe_setting = |definition: &&Definition| {
        let Definition { name, kind, default, description } = **definition;
        let default =
            if kind == ValueKind::Switch { json!(default != 0.0) } else { json!(default) };
        let values = definition.describe_range();
        json!({"name": name, "default": default, "values": values, "description": description})
    };
    let settings = Vec::from_iter(definitions.iter().map(describe_setting));
    let rows = definitions.iter().map(|definition| {
        let description = match definition.kind {
            ValueKind::Switch => definition.description.to_owned(),
            _ => format!("{} ({})", definition.description, definition.describe_range()),
        };
        [definition.name.to_owned(), definition.format_value(definition.default), description]
    });
    let header = ["NAME", "DEFAULT", "DESCRIPTION"].map(String::from);
    output.print_result(
        &json!({"settings": settings}),
        &format_table([header].into_iter().chain(rows)),
    )
}

/// Omits the methods without a result that took under 10 ms, or under a thousandth of the time.
pub fn format_methods(methods: &[MethodStatus]) -> String {
    let total_seconds: f64 = methods.iter().map(|method| method.thread_seconds).sum();
    let is_listed = |method: &&MethodStatus| {
        method.result_count > 0 || method.thread_seconds >= 1e-3 * total_seconds.max(10.0)
    };
    let rows = methods.iter().filter(is_listed).map(|method| {
        [
            method.name.clone(),
            format_count(method.call_count),
            format!("{:.2}", method.thread_seconds),
            format!("{:.1}%", 100.0 * method.thread_seconds / total_seconds.max(f64::MIN_POSITIVE)),
            format_count(method.result_count),
            if method.gain > 0.0 { format!("{:.3e}", method.gain) } else { "-".to_owned() },
        ]
    });
    let header = ["METHOD", "CALLS", "THREAD-SECONDS", "SHARE", "RESULTS", "GAIN"];
    format_table([header.map(String::from)].into_iter().chain(rows))
}
