//! The optional lists at the end of a model blob.

use shunter_model::{
    Array, Condition, ConditionalAllowance, LiteralSides, Model, StatedConstraint,
    add_optional_lists, decode_literal_sides, decode_row_blocks, decode_stated_constraints,
    decode_variable_keys, parse_model,
};

#[test]
fn each_combination_of_lists_reads_back() {
    let model = parse_model(&b"min x\nst\n x >= 1\nend"[..], "model", None).unwrap().model;
    for mask in 0..64 {
        let has_list = |bit: u32| mask >> bit & 1 == 1;
        let row_blocks = Vec::from_iter(has_list(0).then_some(Some(7)));
        let keys = Vec::from_iter(has_list(1).then_some((0, 99)));
        let sides = LiteralSides {
            rows: Vec::from_iter(has_list(2).then_some((0, 1.0, f64::INFINITY))),
            columns: Vec::from_iter(has_list(3).then_some((0, 0.0, 0.333333))),
            conditional_rows: Vec::from_iter(has_list(5).then_some(ConditionalAllowance {
                row: 0,
                condition: Condition { column: 0, value: true },
                lower: 1e-8,
                upper: 0.0,
            })),
        };
        let constraints = Vec::from_iter(has_list(4).then_some(StatedConstraint::Sides {
            row: 0,
            lower: 0.5,
            upper: 2.5,
        }));
        let bytes = add_optional_lists(
            model.encode_blob_with_blocks(&row_blocks),
            &row_blocks,
            &sides,
            &keys,
            &constraints,
        );
        assert_eq!(bytes == model.encode_blob(), mask == 0);
        let blob = Array::from_owner(bytes);
        assert_eq!(Model::decode_blob(blob.clone()).as_ref(), Ok(&model));
        assert_eq!(decode_row_blocks(blob.clone()), Ok(row_blocks));
        assert_eq!(decode_variable_keys(blob.clone()), Ok(keys));
        assert_eq!(decode_stated_constraints(blob.clone()), Ok(constraints));
        assert_eq!(decode_literal_sides(blob), Ok(sides));
    }
}
