//! A model file is read as its writer means it, or refused with its line and cause.

use std::io::Read;

use shunter_model::{Format, ObjectiveLevel, ParsedModel, parse_model};

const INFINITY: f64 = f64::INFINITY;
const GUROBI_HEADER: &str = "\\ LP format - for model browsing.\n";

fn parse_text(text: impl AsRef<[u8]>) -> ParsedModel {
    parse_model(text.as_ref(), "model", None).unwrap()
}

fn assert_refusal(text: impl AsRef<[u8]>, line_number: u64, cause: &str) {
    let error = parse_model(text.as_ref(), "model", None).expect_err(cause);
    assert!(
        error.line_number == Some(line_number) && error.message.contains(cause),
        "{error}; expected {line_number}: {cause}"
    );
}

fn get_first_row(parsed: &ParsedModel) -> (f64, f64) {
    (parsed.model.problem.row_lower[0], parsed.model.problem.row_upper[0])
}

#[test]
fn ranges_and_constants_are_added_as_decimals() {
    let parse_range = |kind: &str, side: f64, range: f64| {
        get_first_row(&parse_text(format!(
            "ROWS\n N o\n {kind} r\nCOLUMNS\n x r 1\nRHS\n r {side}\nRANGES\n r {range}\nENDATA"
        )))
    };
    for (integer, cents) in (0..=20).flat_map(|integer| (1..1000).map(move |c| (integer, c))) {
        let [side, range, above, below] = [0, cents - 100 * integer, cents, -cents]
            .map(|offset| f64::from(100 * integer + offset) / 100.0);
        assert_eq!(parse_range("L", above, range), (side, above));
        assert_eq!(parse_range("G", below, range), (below, side));
        assert_eq!(parse_range("E", above, -range), (side, above));
        let row = parse_text(format!("min\nst\n x + {range} = {above}\nend"));
        assert_eq!(get_first_row(&row), (side, side));
    }
    // This writer has subtracted in binary.
    assert_eq!(parse_range("L", 4.4, 4.4 - 2.0), (2.0, 4.4));
    let parsed = parse_text("min 0.1 + 0.2\nst\n b = 1 -> 1.1 + x + 2.2 <= 4.3\nbin\n b\nend");
    assert_eq!(parsed.model.problem.objective_offset, 0.3);
    assert_eq!(parsed.logic.indicators[0].upper, 1.0);
}

#[test]
fn repeated_terms_are_added_as_decimals() {
    for (terms, expected) in [
        ("0.1 x + 0.2 x - 0.3 x", 0.0),
        ("0.7 x + 0.1 x - 0.8 x", 0.0),
        ("0.1 x + 0.2 x", 0.3),
        ("1e17 x + x - 1e17 x", 1.0),
        ("0.1 x + 0.2 x - 0.30000000000000004 x", 0.0),
        ("0.3333333333333333 x + 1e17 x - 1e17 x", 1.0 / 3.0),
        ("1e-300 x + 1.5 x - 1.5 x", 1e-300),
    ] {
        let problem = parse_text(format!("min {terms}\nst\n {terms} >= 0\nend")).model.problem;
        let coefficient: f64 = problem.get_row(0).values.iter().sum();
        assert_eq!((problem.objective[0], coefficient), (expected, expected), "{terms}");
    }
    assert_refusal("min\nst\n 9e19 x + 9e19 x >= 1\nend", 3, "too large");
}

#[test]
fn free_keeps_an_upper_bound() {
    for bounds in ["x <= 15\n x Free", "x free\n x <= 15", "-inf <= x <= 15\n x free"] {
        let problem = parse_text(format!("min x\nbounds\n {bounds}\nend")).model.problem;
        assert_eq!((problem.column_lower[0], problem.column_upper[0]), (-INFINITY, 15.0));
    }
    assert_refusal("min x\nbounds\n 1 <= x <= 15\n x free\nend", 4, "is then free");
    assert_refusal("ROWS\n N o\nCOLUMNS\n x o 1\nBOUNDS\n UP B x 4\n FR B x\nENDATA", 7, "then FR");
}

#[test]
fn scenarios_are_refused_by_name() {
    for header in ["\\\n", GUROBI_HEADER] {
        for section in ["Subject To\n c: x <= 4", "Bounds\n x <= 4", "Generals\n x"] {
            let text = format!("{header}Maximize\n x\n{section}\nScenario a\nBounds\n x <= 2\nEnd");
            assert_refusal(text, 6, "multiple scenarios");
        }
        let text = format!(
            "{header}Maximize\n Scenario\nBounds\n Scenario <= 2\nGenerals\n Scenario\nEnd"
        );
        assert_eq!(parse_text(text).model.column_names, ["Scenario"]);
    }
    let text = "ROWS\n N o\nCOLUMNS\n x o 1\nBOUNDS\n UP B x 4\nSCENARIOS 2\n NAME a\nENDATA";
    assert_refusal(text, 8, "multiple scenarios");
}

#[test]
fn unknown_section_keywords_are_not_columns() {
    for line in ["gens y", " Binarys", " Integres y", " semicontinous"] {
        assert_refusal(format!("min x + y\nBinaries\n x\n{line}\n y\nEnd"), 4, "section keyword");
    }
    let text = format!("{GUROBI_HEADER}Minimize\n x\nBinaries\n x\nFuture section\nEnd");
    assert_refusal(text, 6, "section keyword");
    assert_eq!(parse_text("min\n bins\nGenerals\n bins\nEnd").model.column_names, ["bins"]);
}

#[test]
fn unused_column_may_resemble_a_keyword() {
    for (header, name) in [("", "gens"), ("\\ SCIP STATISTICS\n", "binar"), (GUROBI_HEADER, "bins")]
    {
        let model = parse_text(format!("{header}Minimize\n x\nGenerals\n {name} x\nEnd")).model;
        assert_eq!(model.column_names, ["x", name]);
        assert_eq!(model.problem.column_upper[0], f64::INFINITY);
    }
    assert_refusal(
        format!("{GUROBI_HEADER}Minimize\n x\nGenerals\n Binarys\n x\nEnd"),
        5,
        "keyword",
    );
}

#[test]
fn prefixed_name_is_a_column_unless_it_may_be_a_negation() {
    for types in ["", "Binaries\n x ~x\n"] {
        let text = format!("{GUROBI_HEADER}Minimize\n x + ~x\n{types}End");
        assert_eq!(parse_text(text).model.column_names, ["x", "~x"]);
    }
    let text = format!("{GUROBI_HEADER}Minimize\n x + ~x\nBinaries\n x\nEnd");
    assert_refusal(text, 3, "expression of other columns");
}

#[test]
fn typed_expressions_are_not_columns() {
    for (row, cause) in [
        ("y!=4", "no relation"),
        ("z!=4", "no relation"),
        ("|z| <= 4", "absolute value"),
        ("|x - y| <= 4", "expression of other columns"),
        ("y~=4", "expression of other columns"),
        ("$5x <= 4", "expression of other columns"),
        ("x + y. <= 4", "expression of other columns"),
        ("x#remark\n <= 4", "backslash"),
        ("9e+5x <= 4", "exponent"),
        ("3e1 + x <= 4", "exponent"),
    ] {
        assert_refusal(format!("min x + y + e + e1\nst\n {row}\nend"), 3, cause);
    }
    let text = "min x + x#1 + x.1 + x' + e + e1\nst\n 1e+5 x + 2e1 e <= 1e1\nend";
    assert_eq!(parse_text(text).model.problem.get_row(0).values, [1e5, 20.0]);
}

#[test]
fn names_that_a_solver_wrote_are_not_typed_expressions() {
    for header in ["\\Problem name: a", "\\ File written by HiGHS .lp file handler", "\\* a *\\"] {
        let text = format!("{header}\nmin x + x. + $x + x#a\nbounds\n Scenario free\n X <= 1\nend");
        assert_eq!(parse_text(text).model.column_names, ["x", "x.", "$x", "x#a", "Scenario", "X"]);
    }
}

#[test]
fn bound_of_an_unused_column_is_reported() {
    assert_refusal("max day\nbounds\n Day <= 5\ngenerals\n Day\nend", 3, "case-sensitive");
    for header in ["\\", "\\Problem name: a"] {
        let warnings = parse_text(format!("{header}\nmax day\nbounds\n dya <= 5\nend")).warnings;
        assert!(warnings[0].starts_with("model:4: \"dya\": this column"), "{warnings:?}");
    }
}

#[test]
fn columns_whose_bound_depends_on_the_header_are_named() {
    let text = "\\ Generated by MPModelProtoExporter\nmin x + y + z\nbounds\n x <= 4\n z <= 4\nend";
    let warnings = parse_text(text).warnings;
    assert!(warnings[0].starts_with("model:4: \"x\", \"z\": an upper bound alone"), "{warnings:?}");
}

#[test]
fn one_name_has_one_encoding() {
    assert_refusal(b"max Z\xfcrich\nst\n Z\xc3\xbcrich <= 3\nend", 3, "one encoding");
    assert_refusal(b"max x\nst\n \xc3\xbc: x <= 3\n \xfc: x <= 3\nend", 4, "one encoding");
    assert_refusal("max Z\u{fc}rich\nst\n Zu\u{308}rich <= 3\nend", 3, "combining");
    assert_refusal("max Zu\u{308}rich\nst\n Z\u{fc}rich <= 3\nend", 3, "combining");
    assert_eq!(parse_text(b"\\ \xfc\nmax Z\xc3\xbcrich\nend").model.column_names, ["Zürich"]);
}

#[test]
fn escapes_of_xpress_are_decoded_in_both_formats() {
    let lp = "\\Names escaped using: @\nMinimize\n @_1A + a@20b + c@0Ad\nEnd";
    let mps =
        "* Names escaped using: @\nROWS\n N o\nCOLUMNS\n @_1A o 1\n a@20b o 1\n c@0Ad o 1\nENDATA";
    for text in [lp, mps] {
        assert_eq!(parse_text(text).model.column_names, ["1A", "a b", "c@0Ad"]);
    }
}

#[test]
fn set_headers_are_told_from_members() {
    let format_file = |sets: &str| {
        format!("ROWS\n N o\nCOLUMNS\n S1 o 1\n S2 o 1\n a o 1\n b o 1\nSOS\n{sets}\nENDATA")
    };
    for sets in [
        " S1 1\n    S1 1\n    a 2\n S2 2\n    S2 1\n    b 2",
        " S1 SOS s1 1\n    s1 S1 1\n    s1 a 2\n S2 SOS s2 1\n    s2 S2 1\n    s2 b 2",
        " S1 s1\n s1 S1 1\n s1 a 2\n S2 s2\n s2 S2 1\n s2 b 2",
    ] {
        let sets = parse_text(format_file(sets)).logic.sets;
        let sets = Vec::from_iter(sets.into_iter().map(|set| (set.order, set.columns)));
        assert_eq!(sets, [(1, vec![0, 2]), (2, vec![1, 3])]);
    }
    for (sets, cause) in [
        (" S1 1\n a 1\n S1 2", "either a set header or a member"),
        (" S1 SOS s1 1\n    s1 a 1\n    s1 c 2", "\"c\" is not defined"),
        (" S1 SOS s1 1\n s1 a 1\n s1 c 2", "\"c\" is not defined"),
        (" S1 SOS s1 1\n s1 a 1\n s1 b 2,5", "not a number"),
        (" S1 t\n    a 1\n    s1 2", "\"s1\" is not defined"),
    ] {
        assert_refusal(format_file(sets), 11, cause);
    }
}

#[test]
fn fixed_mps_may_have_blank_names_and_sequence_numbers() {
    let text = "NAME          BLEND\nROWS\n N  COST\n L  WEIGHT\n L  VOLUME\nCOLUMNS\n\
        \x20   COAL      COST              -3.0   WEIGHT             2.0\n\
        \x20             VOLUME             1.0   $ per tonne\n\
        \x20   TIMBER    COST              -2.0\n\
        \x20             WEIGHT             1.0   VOLUME             2.0\n\
        RHS\n    LIMITS    WEIGHT            10.0\nBOUNDS\n UP BND       COAL               4.0\nENDATA\n";
    let model = parse_text(text).model;
    assert_eq!(model.column_names, ["COAL", "TIMBER"]);
    assert_eq!(*model.problem.rows.values, [2.0, 1.0, 1.0, 2.0]);
    let number_line = |(index, line)| format!("{line:<72}{index:08}\n");
    assert_eq!(
        parse_text(String::from_iter(text.lines().enumerate().map(number_line))).model,
        model
    );
    let long_number = text.replace("VOLUME             2.0", "VOLUME    2.000000000000000000000e3");
    assert_refusal(long_number, 10, "is not defined");
}

#[test]
fn repeated_row_labels_get_their_row_number() {
    let parsed = parse_text("min\n x\nst\n c: x >= 1\n d: x >= 2\n c: x >= 3\n c: x >= 4\nend\n");
    assert_eq!(parsed.model.row_names, ["c", "d", "c (row 3)", "c (row 4)"]);
    assert_eq!(parsed.model.problem.row_lower[..], [1.0, 2.0, 3.0, 4.0]);
}

#[test]
fn last_number_needs_a_newline_if_a_further_digit_is_valid() {
    let parse = |text: &str| parse_model(text.as_bytes(), "model", Some(Format::Spp));
    assert!(parse("20 1\n5 1 2").unwrap_err().message.contains("row index 2 without a final"));
    for text in ["20 1\n5 1 2\n", "20 1\n5 1 2\r", "20 1\n5 1 2 ", "19 1\n5 1 2"] {
        assert_eq!(parse(text).unwrap().model.problem.get_column(0).iter().next(), Some((1, 1.0)));
    }
}

#[test]
fn compressed_file_is_read_unless_it_is_truncated() {
    let text: &[u8] = b"min\n x\nst\n c: x >= 7\nend\n";
    let encoders: [Box<dyn Read>; 3] = [
        Box::new(bzip2::read::BzEncoder::new(text, bzip2::Compression::best())),
        Box::new(liblzma::read::XzEncoder::new(text, 6)),
        Box::new(zstd::stream::read::Encoder::new(text, 3).unwrap()),
    ];
    for mut encoder in encoders {
        let mut bytes = Vec::new();
        encoder.read_to_end(&mut bytes).unwrap();
        assert_eq!(get_first_row(&parse_text(&bytes)), (7.0, INFINITY));
        assert!(parse_model(&bytes[..bytes.len() - 2], "model", None).is_err());
    }
}

#[test]
fn objectives_of_one_priority_form_one_level() {
    let lp = "Maximize multi-objectives\n a: Priority=1 Weight = -0.1\n 3 x + 4\n \
              b:priority=2 AbsTol=1 \\ comment\n RelTol=0.5\n x + y\n c: Priority=2 AbsTol=2\n - x\nEnd";
    let mps = "OBJSENSE MAX\nROWS\n N a 1 -0.1 0 0\n N b 2 1 1 0.5\n N c 2 1 2 0\nCOLUMNS\n \
               x a 3 b 1\n x c -1\n y b 1\nRHS\n RHS a -4\nENDATA";
    for text in [lp, &format!("{GUROBI_HEADER}{lp}"), &lp.replace(" multi-objectives", ""), mps] {
        let ParsedModel { model, levels, warnings, .. } = parse_text(text);
        let first = ObjectiveLevel::new("b + c", vec![(1, -1.0)], 0.0, -1.0);
        let first = ObjectiveLevel { absolute_tolerance: 2.0, relative_tolerance: 0.5, ..first };
        assert_eq!(levels, [first, ObjectiveLevel::new("a", vec![(0, 0.3)], 0.4, -1.0)]);
        // Gurobi gives the tolerances of this continuous model another meaning.
        let warning_count = usize::from(text.starts_with(GUROBI_HEADER));
        assert_eq!(
            (&model.problem.objective[..], warnings.len()),
            (&[0.3, 0.0][..], warning_count)
        );
    }
    let blended = parse_text("Minimize multi-objectives\n a:\n x\n b: Weight=2\n x + y\nEnd");
    assert_eq!((&blended.model.problem.objective[..], blended.levels.len()), (&[3.0, 2.0][..], 0));
}

#[test]
fn malformed_objectives_are_refused() {
    for header in ["\\\n", GUROBI_HEADER] {
        for (objectives, line_number, expected) in [
            (" a: Priority=2", 3, "truncated"),
            (" a: Priority=2 x + y\nEnd", 3, "next line"),
            (" a: AbsTol=-1\n x\nEnd", 3, "tolerances of 0 or more"),
            (" x\nEnd", 3, "name of an objective"),
            (" a:\n x\nMinimize\n y\nEnd", 5, "second objective section"),
            (&" a: Weight=1\n".repeat(101), 103, "limit of 100"),
        ] {
            assert_refusal(
                format!("{header}Maximize multi-objectives\n{objectives}"),
                line_number,
                expected,
            );
        }
    }
    assert_refusal("ROWS\n N first 2 1 0 0\n N second\nENDATA", 3, "all N rows");
    assert_refusal("ROWS\n N first 2 1 0 0\nCOLUMNS\n x first 1 first 2\nENDATA", 4, "two entries");
}
