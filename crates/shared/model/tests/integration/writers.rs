//! Files that other programs wrote (`data/write_samples.py`) give the optimum of those programs.

use std::{fs, path::PathBuf};

use shunter_acceptance::check_solution;
use shunter_generate::random::solve_by_enumeration;
use shunter_model::{read_model, read_solution};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/writers");
const OPTIMA: [(&str, f64); 2] = [("_plain", 60.5), ("_names", 60.5)];

/// Returns the files with one of `extensions`, and their optima.
fn list_samples(extensions: &[&str]) -> Vec<(PathBuf, f64)> {
    let select_sample = |path: PathBuf| {
        let (stem, extension) = path.to_str()?.rsplit_once('.')?;
        let &(_, optimum) = OPTIMA.iter().find(|(suffix, _)| stem.ends_with(suffix))?;
        extensions.contains(&extension).then_some((path, optimum))
    };
    let paths = fs::read_dir(DIRECTORY).unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(select_sample).collect()
}

#[test]
fn models_give_the_optimum() {
    let samples = list_samples(&["lp", "mps"]);
    assert_eq!(samples.len(), 29);
    for (path, expected) in samples {
        let model = read_model(&path, None).unwrap();
        let optimum = solve_by_enumeration(&model.problem).into_optimum().unwrap();
        assert_eq!(optimum.objective, expected, "{path:?}");
    }
}

#[test]
fn names_with_operators_are_kept() {
    for program in ["gurobi", "scip", "xpress"] {
        let model = read_model(format!("{DIRECTORY}/{program}_names.lp"), None).unwrap();
        assert_eq!(model.column_names[..4], ["ICE-1", "x[a-b,2]", "km/h", "Köln(3)"], "{program}");
    }
}

#[test]
fn solutions_are_feasible_and_optimal() {
    let samples = list_samples(&["sol", "slx"]);
    assert_eq!(samples.len(), 9);
    for (path, expected) in samples {
        let extension = if path.with_extension("mps").exists() { "mps" } else { "lp" };
        let model = read_model(path.with_extension(extension), None).unwrap();
        let matched = model.match_solution(&read_solution(&path, &model).unwrap());
        assert_eq!(matched.unknown_names, [""; 0], "{path:?}");
        assert_eq!(
            check_solution(&model, &Default::default(), &matched.to_dense(), None)
                .get_feasible_objective(),
            Some(expected),
            "{path:?}"
        );
    }
    let model = read_model(format!("{DIRECTORY}/gurobi_plain.mps"), None).unwrap();
    for name in ["gurobi_plain.mst", "mip_plain.mst"] {
        let start = read_solution(format!("{DIRECTORY}/{name}"), &model).unwrap();
        assert!(start.values.contains(&("count".into(), 2.0)), "{name}");
    }
}
