//! What the model readers accept, and what they make of it.

use std::{fs, io::Write, path::Path};

use shunter_generate::random::{RandomOptions, generate_random_model, solve_by_enumeration};
use shunter_model::{
    Format, Model, ParsedModel, Sense, parse_model, read_model, write_mps, write_mps_file,
};

const INFINITY: f64 = f64::INFINITY;

fn parse_text(text: impl AsRef<[u8]>) -> ParsedModel {
    let parsed = parse_model(text.as_ref(), "model", None).unwrap();
    parsed.model.problem.validate().unwrap();
    parsed
}

fn compute_optimum(model: &Model) -> f64 {
    model
        .sense
        .convert_objective(solve_by_enumeration(&model.problem).into_optimum().unwrap().objective)
}

fn list_bounds(lower: &[f64], upper: &[f64]) -> Vec<(f64, f64)> {
    lower.iter().copied().zip(upper.iter().copied()).collect()
}

fn read_fixtures() -> Vec<(String, String)> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data")).unwrap();
    let fixtures: Vec<(String, String)> = entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| {
            path.extension().is_some_and(|extension| extension == "lp" || extension == "mps")
        })
        .map(|path| {
            (path.file_name().unwrap().display().to_string(), fs::read_to_string(path).unwrap())
        })
        .collect();
    assert_eq!(fixtures.len(), 11);
    fixtures
}

#[test]
fn files_of_other_tools_give_the_optimum() {
    for (name, text) in read_fixtures() {
        let expected = if name.starts_with("pulp") { 10.0 } else { 17.0 };
        assert_eq!(compute_optimum(&parse_text(text).model), expected, "{name}");
    }
}

#[test]
fn text_conventions_change_nothing() {
    for (name, text) in read_fixtures() {
        let expected = parse_text(&text).model.problem;
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        encoder.write_all(text.as_bytes()).unwrap();
        assert_eq!(parse_text(encoder.finish().unwrap()).model.problem, expected, "{name}");
        let variants = [
            text.replace('\n', "\r\n"),
            text.replace('\n', "\r"),
            text.replace('\n', "  \n\n"),
            text.replace(' ', "\t"),
            text.replace("cap", "Kapazität"),
            text.to_lowercase(),
            text.to_uppercase(),
            text.trim_end().to_owned(),
            text.lines().map(|line| format!("{}\n", line.trim_start())).collect(),
            format!("\u{feff}{text}"),
        ];
        for (index, variant) in variants.iter().enumerate() {
            assert_eq!(parse_text(variant).model.problem, expected, "{name}, variant {index}");
        }
    }
}

#[test]
fn every_truncation_is_an_error() {
    for (name, text) in read_fixtures() {
        for length in 0..text.trim_end().len() {
            assert!(
                parse_model(&text.as_bytes()[..length], "model", None).is_err(),
                "{name}, {length}"
            );
        }
    }
}

#[test]
fn mps_ranges_constant_and_free_rows() {
    let parsed = parse_text(
        "NAME a b\nOBJSENSE MAX\nOBJNAME\n profit\nROWS\n N other\n N profit\n L l\n G g\n E up\n E down\n\
         COLUMNS\n x profit 2 other 9\n x l 1 g 1 $ comment\n x up 1D0\nRHS\n profit 4\n l 5 g 5\n up 5\n\
         \x20down 5\nRANGES\n R l -2 g -2\n R up 3 down -3\nENDATA\n",
    );
    let Model { name, sense, problem, .. } = parsed.model;
    assert_eq!((name.as_str(), sense), ("a b", Sense::Maximize));
    assert_eq!((problem.objective[0], problem.objective_offset), (-2.0, 4.0));
    let expected = [(3.0, 5.0), (5.0, 7.0), (5.0, 8.0), (2.0, 5.0)];
    assert_eq!(list_bounds(&problem.row_lower, &problem.row_upper), expected);
    assert!(
        parsed.warnings[0].starts_with("model:6: \"other\": an N row"),
        "{:?}",
        parsed.warnings
    );
}

#[test]
fn mps_bound_types() {
    let cases = [
        (false, "UP B x 4", (0.0, 4.0, false), 0),
        (false, "UP x 1e30", (0.0, INFINITY, false), 0),
        (false, "UP B x -2", (0.0, -2.0, false), 1),
        (false, "UP B x -2\n MI B x", (-INFINITY, -2.0, false), 0),
        (false, "UP B x 4\n UP OTHER x 3", (0.0, 4.0, false), 1),
        (false, "FX B x 2.5", (2.5, 2.5, false), 0),
        (false, "FR x", (-INFINITY, INFINITY, false), 0),
        (false, "BV B x 1.0", (0.0, 1.0, true), 0),
        (false, "LI B x -3\n UI B x 8", (-3.0, 8.0, true), 0),
        (true, "", (0.0, 1.0, true), 1),
        (true, "LO B x 0", (0.0, INFINITY, true), 0),
        (true, "PL B x", (0.0, INFINITY, true), 0),
    ];
    for (is_marked, bounds, expected, warning_count) in cases {
        let marker = if is_marked { " M 'MARKER' 'INTORG'" } else { "" };
        let parsed =
            parse_text(format!("ROWS\n N c\nCOLUMNS\n{marker}\n x c 1\nBOUNDS\n {bounds}\nENDATA"));
        let problem = parsed.model.problem;
        let actual = (problem.column_lower[0], problem.column_upper[0], problem.is_integer[0]);
        assert_eq!((actual, parsed.warnings.len()), (expected, warning_count), "{bounds}");
    }
}

#[test]
fn fixed_mps_names_may_contain_spaces() {
    let text = "NAME\nROWS\n N  COST\n G  ROW 1\nCOLUMNS\n\
        \x20   X         ROW 1               1.\n\
        \x20   X 1       COST                2.   ROW 1               3.\n\
        RHS\n              ROW 1               6.\nBOUNDS\n FR BND       X 1\nENDATA\n";
    let model = parse_text(text).model;
    assert_eq!((&model.column_names[1][..], &model.row_names[0][..]), ("X 1", "ROW 1"));
    assert_eq!(*model.problem.column_lower, [0.0, -INFINITY]);
    assert_eq!(
        (model.problem.row_lower[0], model.problem.get_row(0).values),
        (6.0, &[1.0, 3.0][..])
    );
    let mut written = Vec::new();
    write_mps(&model, &mut written).unwrap();
    assert_eq!(parse_text(written).model.problem, model.problem);
}

#[test]
fn names_may_be_keywords_or_latin_1() {
    let mps = b"ROWS\n N c\n L RHS\nCOLUMNS\n BOUNDS c 1\n Z\xfcrich RHS 1\nRHS\nRHS RHS 2\nENDATA";
    let model = parse_text(mps).model;
    assert_eq!(
        (model.column_names, model.problem.row_upper[0]),
        (vec!["BOUNDS".into(), "Zürich".into()], 2.0)
    );
    let model =
        parse_text("min\n x + bin + end\nst\n bin + end >= 1\n max: x >= 1\nbin\n end\n bin\nend")
            .model;
    assert_eq!(*model.problem.is_integer, [false, true, true]);
    assert_eq!(model.row_names, ["unnamed 1", "max"]);
}

#[test]
fn lp_constraint_forms() {
    let cases: [(&str, (f64, f64), &[f64]); 9] = [
        ("2x+3 y[a-b]=<4", (-INFINITY, 4.0), &[2.0, 3.0]),
        ("x + 2 - y + 3 > 1", (-4.0, INFINITY), &[1.0, -1.0]),
        ("x + x - - y\n - y = -1e1", (-10.0, -10.0), &[2.0]),
        ("-1 <= x + 1 <= 4", (-2.0, 3.0), &[1.0]),
        ("4 >= .5 x >= -inf", (-INFINITY, 4.0), &[0.5]),
        ("4 >= x", (-INFINITY, 4.0), &[1.0]),
        (">= 3", (3.0, INFINITY), &[]),
        ("2 <= 3", (-INFINITY, 1.0), &[]),
        ("0 x >= 1 \\ comment", (1.0, INFINITY), &[]),
    ];
    for (constraint, bounds, values) in cases {
        let problem =
            parse_text(format!("min x\nst c : {constraint}\n z - x >= 7\nend")).model.problem;
        assert_eq!(
            list_bounds(&problem.row_lower, &problem.row_upper),
            [bounds, (7.0, INFINITY)],
            "{constraint}"
        );
        assert_eq!(problem.get_row(0).values, values, "{constraint}");
    }
}

#[test]
fn lp_bound_forms() {
    let text = "max\nst\nbounds\n a free\n -Infinity <= b <= 2\n 3 >= c\n d = 1\n -1 <= e\n f <= -1\nbinary\n d\nend";
    let ParsedModel { model: Model { problem, .. }, warnings, .. } = parse_text(text);
    let expected = [
        (-INFINITY, INFINITY),
        (-INFINITY, 2.0),
        (0.0, 3.0),
        (1.0, 1.0),
        (-1.0, INFINITY),
        (0.0, -1.0),
    ];
    assert_eq!(list_bounds(&problem.column_lower, &problem.column_upper), expected);
    assert!(warnings[0].starts_with("model:9: \"f\""), "{warnings:?}");
}

#[test]
fn numeric_formats_give_the_optimum() {
    let cases = [
        (Format::Scp, "2 3\n2 2 5\n2 1 3\n3 2 3 3", 4.0),
        (Format::Rail, "3 3\n1 2 1 2\n1 2 2 3\n5 1 3", 2.0),
        (Format::Spp, "3 3\n1 2 1 2\n1 2 2 3\n5 1 3", 6.0),
        (Format::Stein, "6 2\n1 2 3\n4 5 6", 2.0),
        (Format::Mknap, "1\n3 2 0\n5 4 3\n2 2 1\n1 3 3\n4 3", 5.0),
        (Format::Jooken, "2\n0 10000000001 6\n1 10000000000 5\n10", 10000000001.0),
        (Format::Pisinger, "2 5\n7 6\n3 5\n0 1", 3.0),
    ];
    for (format, text, expected) in cases {
        let model =
            parse_model(format!("{text}\n").as_bytes(), "model", Some(format)).unwrap().model;
        assert_eq!(compute_optimum(&model), expected, "{format:?}");
        let ends_in_capacity = matches!(format, Format::Mknap | Format::Jooken);
        assert_eq!(parse_model(text.as_bytes(), "model", Some(format)).is_err(), ends_in_capacity);
        assert!(parse_model(&text.as_bytes()[..text.len() - 2], "model", Some(format)).is_err());
    }
}

#[test]
fn written_mps_reads_back_exactly() {
    for seed in 0..2000 {
        let model = generate_random_model(seed, &RandomOptions::default());
        let mut text = Vec::new();
        write_mps(&model, &mut text).unwrap();
        let parsed = parse_text(text);
        assert_eq!((parsed.model, parsed.warnings), (model, vec![]), "seed {seed}");
    }
}

#[test]
fn lines_may_cross_the_buffer_and_files_may_be_compressed() {
    let terms: String = (0..60_000).map(|index| format!(" + 0.1 x{index}")).collect();
    let rows: String = (0..60_000).map(|index| format!("x{index} >= 1\r\n")).collect();
    let text = format!("min\r\n{terms}\r\nst\r\n{rows}");
    let error = parse_model(format!("{text}?? 1").as_bytes(), "model", None).unwrap_err();
    assert_eq!(error.line_number, Some(60_004));
    let model = parse_text(format!("{text}end")).model;
    assert_eq!((model.problem.column_count(), model.problem.row_count()), (60_000, 60_000));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.mps.gz");
    write_mps_file(&model, &path).unwrap();
    assert_eq!(read_model(&path, None).unwrap().problem, model.problem);
    let bytes = fs::read(&path).unwrap();
    let error = parse_model(&bytes[..bytes.len() - 4], "model", None).unwrap_err();
    assert!(error.message.contains("truncated"), "{error}");
}

#[test]
fn summary_counts_column_and_row_types() {
    let text = "max 2 b + 1\nst\n 1 <= b + 300 n <= 4\n c - n = 0\nbin\n b\ngen\n n\nend";
    let summary = parse_text(text).model.compute_summary();
    assert_eq!(
        (summary.binary_count, summary.general_integer_count, summary.continuous_count),
        (1, 1, 1)
    );
    assert_eq!(
        (summary.equality_row_count, summary.range_row_count, summary.unbounded_column_count),
        (1, 1, 2)
    );
    assert_eq!((summary.objective_constant, summary.matrix_range.unwrap().maximum), (1.0, 300.0));
}

#[test]
fn default_threshold_of_a_semicontinuous_column_depends_on_the_writer() {
    for (header, expected) in [("* FICO Xpress v9.9.1", (1.0, 1)), ("", (0.0, 1))] {
        let parsed =
            parse_text(format!("{header}\nROWS\n N c\nCOLUMNS\n x c 1\nBOUNDS\n SC B x 8\nENDATA"));
        assert_eq!((parsed.logic.semicontinuous[0].lower, parsed.warnings.len()), expected);
    }
}
