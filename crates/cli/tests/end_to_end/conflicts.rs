//! An infeasible model names its conflicting rows, also where presolve finds no conflict.

use crate::process::{Sandbox, assert_contains};

/// Returns a transportation model with `day_count` independent days. Six depots can each supply three
/// of six lines. On day `short_day` they supply 60 units against a demand of 63. Unbounded transfers
/// between the lines of a day make the ray inexact.
fn format_model(day_count: usize, short_day: usize) -> String {
    let (mut objective, mut rows, mut integers) = (String::new(), String::new(), String::new());
    for day in 0..day_count {
        for index in 0..6 {
            let format_arc =
                |depot: usize, line: usize| format!("x_{day}_{}_{}", depot % 6, line % 6);
            let outgoing = [0, 1, 3].map(|offset| format_arc(index, index + offset));
            let incoming = [0, 5, 3].map(|offset| format_arc(index + offset, index));
            let demand = if day == short_day { 10 + index % 2 } else { 7 + (day + index) % 3 };
            let [to_next, from_previous] =
                [index, index + 5].map(|line| format!("t_{day}_{}", line % 6));
            rows += &format!(" depot_{day}_{index}: {} <= 10\n", outgoing.join(" + "));
            rows += &format!(
                " line_{day}_{index}: {} + {from_previous} - {to_next} >= {demand}\n",
                incoming.join(" + ")
            );
            for (offset, name) in outgoing.iter().chain([&to_next]).enumerate() {
                objective +=
                    &format!(" + {} {name}\n", 3 + (7 * day + 5 * index + 3 * offset) % 11);
                integers += &format!(" {name}\n");
            }
        }
    }
    format!("Minimize\n{objective}Subject To\n{rows}General\n{integers}End\n")
}

fn assert_conflict_is_named(day_count: usize) {
    let sandbox = Sandbox::new();
    sandbox.write_file("short.lp", &format_model(day_count, 2));
    let job = sandbox.run_json("solve short.lp --threads 1");
    assert_eq!(job["status"], "infeasible");
    let detail = job["detail"].as_str().unwrap();
    assert_contains(detail, "the LP relaxation");
    let mut names: Vec<_> = detail.split_once(" rows ").unwrap().1.split(", ").collect();
    names.sort_unstable();
    let expected =
        ["depot", "line"].map(|kind| (0..6).map(move |index| format!("{kind}_2_{index}")));
    assert_eq!(names, expected.into_iter().flatten().collect::<Vec<_>>());
}

#[test]
fn simplex_root_names_an_irreducible_conflict() {
    assert_conflict_is_named(4);
}

#[test]
fn first_order_root_names_an_irreducible_conflict() {
    assert_conflict_is_named(2000);
}
