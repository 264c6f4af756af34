//! Every line of a start or fix file is used, is a comment, a title or empty, or is an error.

use std::io::Write;

use proptest::{prelude::*, sample::select};
use shunter_model::{Model, ProblemBuilder, Sense, parse_solution, write_solution};

type Values = Vec<(String, f64)>;

fn create_model(column_names: &[impl ToString]) -> Model {
    let mut builder = ProblemBuilder::default();
    column_names.iter().for_each(|_| _ = builder.add_column(1.0, 0.0, 1e9, false));
    builder.add_row(0.0, 1.0, []);
    builder.add_row(0.0, 1.0, []);
    Model {
        name: "model".into(),
        sense: Sense::Minimize,
        problem: builder.build(),
        column_names: column_names.iter().map(ToString::to_string).collect(),
        row_names: vec!["crews".into(), "b".into()],
    }
}

fn parse_values(model: &Model, text: impl AsRef<[u8]>) -> Result<Values, String> {
    let solution = parse_solution(text.as_ref(), "fix", model);
    solution.map(|solution| solution.values).map_err(|error| error.to_string())
}

fn parse_sample(text: impl AsRef<[u8]>) -> Result<Values, String> {
    parse_values(&create_model(&["a", "b", "x", "#7", "1A", "n s", "Zürich"]), text)
}

fn assert_values(text: &str, expected: &[(&str, f64)]) {
    let expected = expected.iter().map(|&(name, value)| (name.to_owned(), value)).collect();
    assert_eq!(parse_sample(text), Ok(expected), "{text:?}");
}

fn assert_refusal(text: impl AsRef<[u8]>, line_number: u64, cause: &str) {
    let message = parse_sample(text).expect_err(cause);
    let is_expected =
        message.starts_with(&format!("fix:{line_number}: ")) && message.contains(cause);
    assert!(is_expected, "{message}; expected {line_number}: {cause}");
}

#[test]
fn ordinary_tables_are_read_whole() {
    for text in [
        "train,name,value\n#4711,a,0\n4712,x,2",
        "driver;name;value\nMeier;a;0\n#N/A;x;2",
        "#,name,value\n1,a,0\n2,x,2",
        "# trains,name,value\n1,a,0\n2,x,2",
        "name,train,value\na,train #3,0\nx,,2",
        "type,name,value\nvariable,a,0\nvariable,x,2\nvariable,b,",
        "name;value;type;locked\na;0;variable;x\nx;2;;",
        "name,value,previous\na,0,1\n\nWeek 13\nname,previous,value\nx,1,2",
        "name,value\na,0\nname,value\nx,2",
        "name,value\na,0\n\u{feff}name,value\nx,2",
        "name,value,remark\na,0,kept\nx,2,late; ask\tthe depot",
        "# Objective value = 1\nname,value,remark\na,0,kept\nx,2,late; ask",
        "name,value,remark\na,0,\"kept\n\nfor \"\"x\"\"\"\nx,2,5\" pipe",
        "name,value\n# frozen: a, x\na,0 # week 12, day 3\n#b,1\nx,2",
        "Plan;12.03\n;\nname;value\na;0\nx;2;",
        "Plan 12\nZug;KW12\na;0\nb;\nx;2",
        ",,\n,a,0\n,x,2",
        "a\t0\nx 2",
        "a\tFALSE\nx\t2,0",
        "# index, name, value\na 0\nx 2",
    ] {
        assert_values(text, &[("a", 0.0), ("x", 2.0)]);
    }
    assert_values("a;1,200\nx;0,5", &[("a", 1.2), ("x", 0.5)]);
    assert_values("name,value,days\na,2.500,\"1,5\"", &[("a", 2.5)]);
    assert_values("old;1\nolder;2", &[("old", 1.0), ("older", 2.0)]);
}

#[test]
fn index_of_a_data_frame_holds_the_names() {
    for text in [
        "\"\",\"x\"\n\"a\",0\n\"x\",2",
        "\"\";\"x\"\n\"a\";0\n\"x\";2,0",
        ",previous,value\na,1,0\nx,1,2",
        "\"\",\"name\",\"x\"\n\"1\",\"a\",0\n\"2\",\"x\",2",
        ",Solution,\n,a,0\n,x,2",
    ] {
        assert_values(text, &[("a", 0.0), ("x", 2.0)]);
    }
    assert_values(",x,\n,a,0", &[("a", 0.0)]);
    assert!(parse_sample(",duty,x\n1,a,0").is_err());
}

#[test]
fn rows_that_do_not_fit_the_table_are_refused() {
    for (text, line_number, cause) in [
        ("name,value\na,0\nb,0\nx;0", 4, "column \"x\""),
        ("name,value\na,0\nName;Wert\nx;0", 4, "column \"x\""),
        ("name,value\na,0\nold;0", 3, "expected a name cell"),
        ("name,value\na,0\nx;0,", 3, "column \"x\""),
        ("name,value\na,0\nx;1,5", 3, "column \"x\""),
        ("x=0\na;0", 1, "column \"x\""),
        ("x,0\nname;value\na;0", 3, "column \"a\""),
        ("x 0\nname,value\na,0", 2, "expected NAME VALUE"),
        ("Plan;x\nname;value\na;0", 1, "column \"x\""),
        ("a,,1", 1, "needs a header"),
        ("#1,a,0\n#2,x,0", 1, "needs a header"),
        ("name,value,,name,value\na,0,,b,0", 1, "several labels"),
        ("name,value,name.1,value.1\na,0,b,0", 1, "several labels"),
        ("name,level,wert\na,0,1", 1, "several labels"),
        ("name,variable,value\nMeier,a,1", 2, "another cell"),
        ("train,name,value\n# 4711,a,0", 2, "either a comment or a row"),
        ("name,value,remark\na,1,5,", 2, "in 3 cells"),
        ("name,value,remark\n\na,0,\"late\nx,0,5\"", 3, "does not end"),
        ("name,value,remark\na,0,\"late\nx,0,\"kept\"", 2, "does not end"),
        ("name;value;departure\na;1.200;6.15", 2, "decimals or thousands"),
        ("name,value,days\na,\"1,200\",\"1,5\"", 2, "decimals or thousands"),
        ("Plan;12.03\na;1.200", 2, "decimals or thousands"),
        ("Plan;12.03\nname;value\na;1.200", 3, "decimals or thousands"),
    ] {
        assert_refusal(text, line_number, cause);
    }
}

#[test]
fn name_may_start_with_a_hash_in_every_format() {
    for text in [
        "#7 3",
        "#7 3 # remark",
        "#7,3",
        "name;value\n#7;3",
        "objective value: 3\n#7 3 \t(obj:1)",
        "NAME a\n C #7 3\nENDATA",
        "Optimal - objective value 3\n 0 #7 3 0",
        "Model status\nOptimal\n# Columns 1\n#7 3",
    ] {
        assert_values(text, &[("#7", 3.0)]);
    }
}

#[test]
fn rows_of_a_cbc_solution_are_not_columns() {
    for lines in [
        "0 crews 3 0\n1 b 9 0\n0 a 2 3\n1 b 1 4",
        "0 crews 3 0\n4 a 2 3\n** 5 b 1 4",
        "5 a 2 3\n1 b 1 4",
    ] {
        assert_values(&format!("Optimal - objective value 10\n{lines}"), &[("a", 2.0), ("b", 1.0)]);
    }
}

#[test]
fn escapes_of_xpress_are_decoded() {
    let text = "* Names escaped using: @\nNAME noname\n C @_1A 10\n C n@20s 2\n S crews 1\nENDATA";
    assert_values(text, &[("1A", 10.0), ("n s", 2.0)]);
}

#[test]
fn line_that_is_appended_to_the_file_of_a_solver_is_not_skipped() {
    assert_refusal("NAME a\n C a 1\nENDATA\n C x 1", 4, "follows ENDATA");
    assert_refusal(
        "Model status\nOptimal\n# Columns 1\na 1\n# Rows 1\nb 1\nx 1",
        7,
        "outside the lines",
    );
}

#[test]
fn file_has_one_encoding() {
    for text in [&b"Z\xfcrich,1"[..], "Z\u{fc}rich,1".as_bytes(), "Zu\u{308}rich,1".as_bytes()] {
        assert_eq!(parse_sample(text), Ok(vec![("Zürich".into(), 1.0)]));
    }
    assert_refusal(b"Z\xfcrich,1\nZ\xc3\xbcrich,1", 2, "one encoding");
}

#[test]
fn solution_files_have_limits() {
    assert_refusal(format!("a 1\n{} 1", "n".repeat(4097)), 2, "limit of 4096");
    assert_refusal(format!("name,value\na,1\n{}", ",".repeat(2 << 20)), 3, "limit of 1 MiB");
    assert_refusal(format!("{}\n", ",".repeat(100_000)).repeat(161), 1, "16100000 cells");
    assert_refusal(format!("<CPLEXSolution>{}", "<a>".repeat(100)), 1, "nesting");
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    (0..65).for_each(|_| writeln!(encoder, "#{}", "-".repeat(1 << 20)).unwrap());
    assert_refusal(encoder.finish().unwrap(), 65, "limit of 64 MiB");
}

/// Generates names from the delimiters and keywords of all formats, as fixed MPS may have them.
fn generate_names() -> impl Strategy<Value = Vec<String>> {
    let piece =
        "[a-b1#,;:=\"' */<ü]|\\(obj:|\\)|//|=obj=|=infeas=|sep=|NAME|C|name|value|objective value:";
    let name =
        prop::collection::vec(piece, 1..6).prop_map(|pieces| pieces.concat().trim().to_owned());
    let names =
        prop::collection::btree_set(name.prop_filter("empty", |name| !name.is_empty()), 1..6);
    names.prop_map(Vec::from_iter).prop_shuffle()
}

const TABLE_NAMES: [&str; 8] = ["a", "x", "#7", "name", "variable", "t[a,1]", "n s", "q(\"u\";1)"];
const REMARKS: [&str; 12] = [
    "",
    "#N/A",
    "#4711",
    "train #3",
    "x",
    "variable",
    "a; b",
    "a\tb",
    "6.15",
    "1,5",
    "two\nlines",
    "5\"",
];

fn format_row(cells: &[&str], delimiter: u8) -> String {
    let mut writer = csv::WriterBuilder::new().delimiter(delimiter).from_writer(Vec::new());
    writer.write_record(cells).unwrap();
    String::from_utf8(writer.into_inner().unwrap()).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn own_solution_reads_back_for_any_names(
        names in generate_names(),
        values in prop::array::uniform5(select(&[0.0, 1.0, 1.234, -2e-9][..])),
    ) {
        let (model, values) = (create_model(&names), &values[..names.len()]);
        let mut text = Vec::new();
        write_solution(&model, values, &mut text).unwrap();
        prop_assert_eq!(parse_solution(&text[..], "own", &model), Ok(model.name_solution(values)));
    }

    /// The Python client writes these lines.
    #[test]
    fn pairs_without_a_header_read_back_for_any_names(names in generate_names()) {
        let names = Vec::from_iter(names.into_iter().map(|name| match &*name {
            "=obj=" | "objective value:" => format!("x{name}x"),
            _ => name,
        }));
        let text: String = names.iter().map(|name| format!("{name} 1.0\n")).collect();
        let expected = names.iter().map(|name| (name.clone(), 1.0)).collect();
        prop_assert_eq!(parse_values(&create_model(&names), text), Ok(expected));
    }

    /// A regular table is read. One with a row of another delimiter is read whole, or refused.
    #[test]
    fn table_is_never_read_with_fewer_values_than_it_lists(
        names in prop::sample::subsequence(&TABLE_NAMES[..], 1..8).prop_shuffle(),
        remarks in prop::array::uniform8(select(&REMARKS[..])),
        order in Just(vec![0, 1, 2]).prop_shuffle(),
        has_header: bool,
        title in select(&["", "Plan 12\n", "# Objective value = 1\n", "Plan;12.03\n"][..]),
        [delimiter, other_delimiter] in prop::array::uniform2(select(&b",;\t"[..])),
        other_index in 0..16usize,
    ) {
        let arrange_row = |cells: [&str; 3], delimiter| match has_header {
            true => format_row(&Vec::from_iter(order.iter().map(|&index| cells[index])), delimiter),
            false => format_row(&cells[..2], delimiter),
        };
        let mut text = title.to_owned();
        text.extend(has_header.then(|| arrange_row(["name", "value", "remark"], delimiter)));
        for (index, name) in names.iter().enumerate() {
            let delimiter = if index == other_index { other_delimiter } else { delimiter };
            text += &arrange_row([name, &index.to_string(), remarks[index]], delimiter);
        }
        let model = create_model(&TABLE_NAMES);
        match parse_solution(text.as_bytes(), "fix", &model) {
            Ok(solution) => {
                let matched = model.match_solution(&solution).listed_values;
                let values = matched.iter().map(|&(column, value)| (TABLE_NAMES[column], value as usize));
                prop_assert!(values.eq(names.into_iter().zip(0..)), "{text:?}: {solution:?}");
            }
            Err(error) => {
                let is_mixed = other_index < names.len() && other_delimiter != delimiter;
                prop_assert!(is_mixed && error.line_number.is_some(), "{text:?}: {error}");
            }
        }
    }
}
