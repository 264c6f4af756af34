//! Decomposition files, and their section of a model blob.

use shunter_model::{Array, Model, RowBlocks, decode_row_blocks, parse_decomposition, parse_model};

const CLEAN: &str = "PRESOLVED\n0\nNBLOCKS\n2\nBLOCK 1\na\nblock\nBLOCK 2\nc\nMASTERCONSS\nd\n";

fn create_model() -> Model {
    let text = "min\n x\nst\n a: x >= 1\n block: x >= 2\n c: x >= 3\n d: x >= 4\n e: x >= 5\nend\n";
    parse_model(text.as_bytes(), "model.lp", None).unwrap().model
}

fn parse_text(text: &str) -> Result<RowBlocks, String> {
    parse_decomposition(text.as_bytes(), "m.dec", &create_model())
        .map_err(|error| error.to_string())
}

#[test]
fn saved_variants_equal_the_clean_file() {
    for text in [
        CLEAN,
        &format!("\u{feff}{}", CLEAN.trim_end().replace('\n', "\r\n")),
        "\\\\ comment\n\nnblocks\t2 \\ two\nConsDefaultMaster 1\nBlock 1 a block a\n# note\nBLOCKCONSS 2\n c\nLINKINGVARS\nx",
    ] {
        assert_eq!(parse_text(text), Ok(vec![Some(1), Some(1), Some(2), None, None]), "{text}");
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    for (text, expected) in [
        ("", "m.dec: no BLOCK section"),
        ("PRESOLVED\n1\n", "m.dec:2: PRESOLVED 1 refers to"),
        ("a\n", "m.dec:1: found \"a\"; expected NBLOCKS"),
        ("NBLOCKS\n-2\n", "m.dec:2: NBLOCKS is \"-2\""),
        ("BLOCK 1\n", "m.dec:1: BLOCK precedes NBLOCKS"),
        (
            "NBLOCKS 2\nBLOCK 3\n",
            "m.dec:2: the BLOCK number is \"3\"; expected an integer from 0 to 2",
        ),
        ("NBLOCKS 2\nBLOCK 0\nA\n", "m.dec:3: the model has no constraint \"A\""),
        ("NBLOCKS 2\nBLOCK 0\na\nMASTERCONSS\na\n", "m.dec:5: constraint \"a\" is listed in two"),
        ("NBLOCKS 2\nBLOCK 0\na\nBLOCK", "m.dec:4: the file ends where a number"),
    ] {
        let message = parse_text(text).unwrap_err();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn blob_keeps_the_blocks_beside_the_model() {
    let model = create_model();
    for blocks in [Vec::new(), parse_text(CLEAN).unwrap()] {
        let blob = Array::from_owner(model.encode_blob_with_blocks(&blocks));
        assert_eq!(decode_row_blocks(blob.clone()), Ok(blocks));
        assert_eq!(Model::decode_blob(blob).as_ref(), Ok(&model));
    }
}
