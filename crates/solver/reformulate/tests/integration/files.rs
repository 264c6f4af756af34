//! Models with continuous columns, as other programs write them, and the refusals.

use shunter_acceptance::{accept_solution, check_solution};
use shunter_generate::random::solve_by_enumeration;
use shunter_model::{ParsedModel, parse_model, parse_solution, read_solution};
use shunter_reformulate::{JobModel, LevelSolution, Options, Penalties, reformulate_model};

const DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../shared/model/tests/data/writers");

fn compute_optimum(job: &JobModel) -> f64 {
    let optimum = solve_by_enumeration(&job.linear.problem).into_optimum().unwrap();
    job.linear.sense.convert_objective(optimum.objective)
}

fn reformulate_text(text: &str, patterns: &[&str]) -> Result<JobModel, String> {
    let ParsedModel { model, logic, .. } = parse_model(text.as_bytes(), "model", None).unwrap();
    let relaxed_rows = patterns.iter().map(|text| text.parse()).collect::<Result<_, _>>()?;
    reformulate_model(model, &logic, &Options { relaxed_rows, ..Options::default() })
}

#[test]
fn files_of_other_programs_give_their_optimum() {
    let stems = ["gurobi_logic", "cplex_logic", "xpress_logic", "scip_indicators", "pyomo_sets"];
    let names = stems.iter().flat_map(|stem| [format!("{stem}.lp"), format!("{stem}.mps")]);
    for name in names.chain(["pulp_sets.lp".into()]) {
        let mut text = std::fs::read_to_string(format!("{DIRECTORY}/{name}")).unwrap();
        if name.starts_with("scip") {
            // SCIP omits semicontinuity, so its files are refused until the lines that show this are removed.
            let error = parse_model(text.as_bytes(), &name, None).unwrap_err();
            assert!(error.message.contains("remove this line to solve without"), "{error}");
            let is_kept = |line: &&str| {
                !line.contains("[bounddisjunction]") && !line.starts_with("*   Constraints")
            };
            text = text.split_inclusive('\n').filter(is_kept).collect();
        }
        let parsed = parse_model(text.as_bytes(), &name, None).unwrap();
        let job = reformulate_model(parsed.model, &parsed.logic, &Options::default()).unwrap();
        assert_eq!(
            compute_optimum(&job),
            if name.starts_with("scip") { -26.0 } else { -22.0 },
            "{name}"
        );
        if name.contains("logic") {
            let solution =
                read_solution(format!("{DIRECTORY}/gurobi_logic.sol"), &job.linear).unwrap();
            let mut values = job.linear.match_solution(&solution).to_dense();
            job.extend_values(&mut values);
            assert_eq!(
                check_solution(&job.linear, &Default::default(), &values, None)
                    .get_feasible_objective(),
                Some(-22.0),
                "{name}"
            );
        }
    }
}

#[test]
fn relaxed_row_implies_no_bound() {
    let text = "max 3 x - z\nst\n cap: x <= 5\n off: z = 0 -> x <= 1\nbin\n z\nend";
    assert_eq!(compute_optimum(&reformulate_text(text, &[]).unwrap()), 14.0);
    let message = reformulate_text(text, &["cap=2"]).unwrap_err();
    assert!(message.starts_with("indicator constraint off: variable x needs a finite upper bound"));
    let bounded = text.replace("bin", " on: z = 1 -> 2 x <= 40\nbin");
    assert_eq!(compute_optimum(&reformulate_text(&bounded, &["c*=9", "cap=2"]).unwrap()), 29.0);
    let loosely_bounded = text.replace("bin", "bounds\n x <= 1e12\nbin");
    assert_eq!(compute_optimum(&reformulate_text(&loosely_bounded, &[]).unwrap()), 14.0);
}

#[test]
fn bound_from_a_pair_of_indicators_is_enforced() {
    let text = "max x\nst\n off: z = 0 -> x <= 0\n on: z = 1 -> x <= 9\nbin\n z\ngen\n x\nend";
    assert_eq!(compute_optimum(&reformulate_text(text, &[]).unwrap()), 9.0);
}

#[test]
fn refusals_name_the_cause() {
    for (section, patterns, expected) in [
        ("bounds\n y >= 2\nsemi\n y", &[][..], "variable y needs a finite upper bound"),
        ("bounds\n -inf <= x <= 3\nsos\n s: S1:: x:1 y:2", &[], "x needs a finite lower bound"),
        ("bounds\n 2 <= y <= 1e12\nsemi\n y", &[], "y needs a tighter upper bound than 1e12"),
        ("", &["cover"], "no row matches \"cover\""),
        ("", &["cover*=ten"], "no row matches"),
        ("", &["cover*=-1"], "must be above 0"),
        ("", &["cover*=nan"], "must be above 0"),
    ] {
        let text = format!("min x + y\nst\n cover_1: x + y >= 1\n{section}\nend");
        let message = reformulate_text(&text, patterns).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn only_a_reformulated_model_needs_blob_version_2() {
    let text = "min x\nst\n cover: x >= 1\nend";
    for (patterns, tag) in [(&[][..], b"SHMODEL1"), (&["cover"], b"SHMODEL2")] {
        let job = reformulate_text(text, patterns).unwrap();
        let blob = job.encode_blob();
        assert!(blob.starts_with(tag));
        assert_eq!(JobModel::decode_blob(blob.into()), Ok(job));
    }
}

/// The fixture is `gurobi_logic.lp` with `--relax-rows demand=2 --relax-rows closed=0.25
/// --change-penalty 0.5` and the start `crew 3`, `on 1`. Never regenerate it.
#[test]
fn stored_blob_of_version_2_keeps_its_meaning() {
    let job = JobModel::decode_blob(include_bytes!("../model-v2.blob").to_vec().into()).unwrap();
    let solution = parse_solution(&b"c 2\nq 2\nr 2\nload 10"[..], "solution", &job.linear).unwrap();
    let mut values = job.linear.match_solution(&solution).to_dense();
    job.extend_values(&mut values);
    assert_eq!(
        check_solution(&job.linear, &Default::default(), &values, None).get_feasible_objective(),
        Some(-25.75)
    );
    let evaluation = job.evaluate_solution(&values);
    let amounts = Vec::from_iter(evaluation.violations.iter().map(|violation| violation.amount));
    assert_eq!(
        (evaluation.true_cost, evaluation.change_count, amounts),
        (-32.0, 4, vec![9.0, 1.0])
    );
}

#[test]
fn violation_ranks_before_a_small_cost_on_a_large_value() {
    let text = "min x\nst\n link: x - 100000 y >= 0\n cover: y >= 1\nbin\n y\nend";
    let first_level = reformulate_text(text, &["cover"]).unwrap();
    assert_eq!(compute_optimum(&first_level), 0.0);
    let solution = LevelSolution { objective: 0.0, values: &[2e5, 1.0, 0.0], completion: None };
    assert_eq!(compute_optimum(&first_level.build_next_level(0, solution)), 1e5);
}

#[test]
fn piecewise_cost_of_any_solution_is_that_of_its_argument() {
    // Each function has the value 4 at x = 4. The values are those of x and the auxiliary columns.
    let cases: [(&str, &[f64], f64); 3] = [
        ("(0, 0) (4, 4) (8, 24)", &[4.0, 0.0, 1.0], 20.0),
        ("(2, 3) (3, 3) (5, 5) (6, 9)", &[4.0, -1.0, 0.5, 2.0], 12.0),
        ("(0, 0) (4, 4) (4, 9) (8, 24)", &[4.0, 0.0, 0.0, 1.0, 0.0], 9.0),
    ];
    for (points, values, charged) in cases {
        let text = format!(
            "Minimize\n __pwl(x)\nSubject To\n c: x >= 1\nBounds\n x <= 8\nPWLObj\n x: {points}\nEnd\n"
        );
        let job = reformulate_text(&text, &[]).unwrap();
        let (problem, mut values) = (&job.linear.problem, values.to_vec());
        assert_eq!(accept_solution(problem, &mut values).ok(), Some(charged), "{points}");
        let penalties = Penalties::decode_blob(job.encode_blob().into()).unwrap();
        let (objective, values) = penalties.remove_excess_charges(problem, charged, values);
        assert_eq!((objective, values[0]), (4.0, 4.0), "{points}");
    }
}
