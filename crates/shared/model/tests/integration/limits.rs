//! Input past a limit is refused, and the work below the limits is linear.

use std::io::{self, Read, Write};

use shunter_model::{Format, parse_model};

fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn line_limit_is_exact() {
    for (length, is_read) in [(256 << 20, true), ((256 << 20) + 1, false)] {
        let input = b"min x\r\n".chain(io::repeat(b' ').take(length)).chain(&b"\r\nend"[..]);
        match parse_model(input, "model", None) {
            Ok(_) => assert!(is_read),
            Err(error) => assert!(!is_read && error.message.contains("256 MiB"), "{error}"),
        }
    }
}

#[test]
fn names_have_a_limit() {
    for template in [
        "min @\nend",
        "min x/@\nend",
        "min\nst\n @: x >= 1\nend",
        "min x\nsos\n @: S1:: x:1\nend",
        "ROWS\n N @\nENDATA",
        "ROWS\n N o\nCOLUMNS\n @ o 1\nENDATA",
        "ROWS\n N o\nSOS\n S1 @\nENDATA",
    ] {
        let parse_name = |length| {
            parse_model(template.replace('@', &"a".repeat(length)).as_bytes(), "model", None)
        };
        assert!(parse_name(4094).is_ok(), "{template}");
        assert!(parse_name(4097).unwrap_err().message.contains("limit of 4096"), "{template}");
    }
}

#[test]
fn numeric_formats_have_the_density_limits() {
    let count = 2_100_000;
    for (format, text, expected) in [
        (Format::Scp, format!("0 {count}\n{}", "1 ".repeat(count)), " columns, which"),
        (Format::Scp, format!("{count} 1\n1\n{}", "1 1 ".repeat(count)), " rows, which"),
        (Format::Rail, format!("{count} 1\n1 {count}\n{}", "1 ".repeat(count)), "row count is"),
    ] {
        let error = parse_model(&compress_text(&text)[..], "model", Some(format)).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}

/// A quadratic scan of any of these lines would take over 10^11 steps.
#[test]
fn long_lines_are_read_in_one_pass() {
    let count = 1_000_000;
    let header = "\\ SCIP STATISTICS\n";
    for text in [
        format!("min x{}{}\nend", " + 2 x".repeat(count), " ".repeat(20 * count)),
        format!("{header}min x {} x\nend", "+-".repeat(count)),
        format!("min y+x{}\nend", "-x".repeat(count)),
        format!("min y+z + {}x\nend", "x-".repeat(count)),
    ] {
        assert_eq!(parse_model(text.as_bytes(), "model", None).err(), None);
    }
}
