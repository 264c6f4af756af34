//! Binary encodings of models and solutions.

use proptest::prelude::*;
use shunter_generate::random::{RandomOptions, generate_random_model};
use shunter_model::{
    Array, Model, Problem, decode_solution, decode_solution_difference, encode_solution,
    encode_solution_difference,
};

fn generate_model(seed: u64) -> Model {
    generate_random_model(seed, &RandomOptions::default())
}

#[test]
fn blob_is_used_in_place() {
    let model = generate_model(1);
    let bytes = Array::from_owner(model.encode_blob());
    let address_range = bytes.as_ptr_range();
    let problem = Problem::decode_blob(bytes).unwrap();
    assert!(address_range.contains(&problem.objective.as_ptr().cast()));
    assert_eq!(problem, model.problem);
}

#[test]
fn unaligned_blob_is_decoded() {
    struct WithoutFirstByte(Vec<u8>);
    impl AsRef<[u8]> for WithoutFirstByte {
        fn as_ref(&self) -> &[u8] {
            &self.0[1..]
        }
    }
    let model = generate_model(2);
    let bytes = Array::from_owner(WithoutFirstByte([vec![0], model.encode_blob()].concat()));
    assert_eq!(Model::decode_blob(bytes), Ok(model));
}

#[test]
fn inconsistent_transpose_is_rejected() {
    let mut problem =
        (0..).map(|seed| generate_model(seed).problem).find(|p| p.nonzero_count() > 0).unwrap();
    problem.rows.values = problem.rows.values.iter().map(|value| 2.0 * value).collect();
    assert!(
        Problem::decode_blob(problem.encode_blob().into()).unwrap_err().0.contains("transpose")
    );
}

fn generate_values() -> impl Strategy<Value = Vec<f64>> {
    prop::collection::vec(
        prop_oneof![
            Just(0.0),
            Just(1.0),
            any::<i64>().prop_map(|n| (n >> 31) as f64),
            any::<f64>()
        ],
        20,
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn damaged_blob_gives_an_error_or_a_usable_model(seed: u64, index: prop::sample::Index, byte: u8) {
        let model = generate_model(seed);
        let mut bytes = model.encode_blob();
        prop_assert_eq!(Model::decode_blob(bytes.clone().into()), Ok(model));
        let index = index.index(bytes.len());
        prop_assert!(Model::decode_blob(bytes[..index].to_vec().into()).is_err());
        bytes[index] = byte;
        if let Ok(Model { problem, .. }) = Model::decode_blob(bytes.into()) {
            prop_assert_eq!(problem.columns.transpose(problem.row_count()), problem.rows);
        }
    }

    #[test]
    fn solutions_round_trip(values in generate_values(), base in generate_values()) {
        let (sparse, difference) = (encode_solution(&values), encode_solution_difference(&values, &base));
        prop_assert_eq!(&decode_solution(&sparse, 20).unwrap(), &values);
        prop_assert_eq!(&decode_solution_difference(&difference, base.clone()).unwrap(), &values);
        prop_assert!(decode_solution(&sparse, 21).is_err() && decode_solution(&difference, 20).is_err());
        prop_assert!(decode_solution(&sparse[..sparse.len() - 1], 20).is_err());
    }
}
