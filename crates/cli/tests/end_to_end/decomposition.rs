//! Decomposition files, and the structure that `inspect` shows.

use serde_json::json;

use crate::process::{Sandbox, assert_contains};

/// Two odd cycles with a common budget.
const MODEL: &str = "min\n 2 a + 3 b + 4 c + 2 d + 3 e + 4 f\nst\n\
    ab: a + b >= 1\n bc: b + c >= 1\n ca: c + a >= 1\n\
    de: d + e >= 1\n ef: e + f >= 1\n fd: f + d >= 1\n\
    budget: a + d <= 1\nbinary\n a b c d e f\nend\n";

#[test]
fn decomposition_file_is_checked_by_inspect_and_solve() {
    let sandbox = Sandbox::new();
    sandbox.write_file("m.lp", MODEL);
    sandbox.write_file("m.dec", "NBLOCKS\n2\nBLOCK 1\nab\nbc\nca\nBLOCK 2\nde\nef\nfd\n");
    assert_eq!(sandbox.run_json("inspect m.lp")["structure"], json!(null));
    let structure = &sandbox.run_json("inspect m.lp --decomposition m.dec")["structure"];
    assert_eq!(
        (&structure["block_count"], &structure["linking_row_count"]),
        (&json!(2), &json!(1))
    );
    assert_eq!(sandbox.run_json("solve m.lp --decomposition m.dec")["objective"], json!(12.0));

    sandbox.write_file("m.dec", "NBLOCKS\n2\nBLOCK 1\nba\n");
    for command in ["inspect", "solve"] {
        let message =
            sandbox.expect_error(&format!("{command} m.lp --decomposition m.dec"), 2, "bad_file");
        assert_contains(&message, "m.dec:4: the model has no constraint \"ba\"");
    }
}
