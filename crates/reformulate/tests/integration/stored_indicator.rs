//! A cluster stores only the linear form of a model, so an upgrade has nothing else to repair it from.

use shunter_model::{ParsedModel, parse_model};
use shunter_reformulate::{reformulate_model, reformulate_version_0_model};

#[test]
#[should_panic(expected = "expected failure")]
fn stored_indicator_admits_its_near_integer_side() {
    let text = "max\n wagons + is_express\nst\n length: is_express = 1 -> wagons <= 28.999999999999996\n\
                bounds\n wagons <= 40\ngenerals\n wagons\nbinaries\n is_express\nend\n";
    let ParsedModel { model, logic, .. } = parse_model(text.as_bytes(), "model.lp", None).unwrap();
    let stored = reformulate_version_0_model(model, &logic, &Default::default()).unwrap();
    let upgraded = stored.linear.problem.normalize_integer_parts();
    assert!(upgraded.verify_solution(&mut [28.0, 1.0]).is_ok());
    assert!(upgraded.verify_solution(&mut [29.0, 1.0]).is_ok(), "expected failure");
}

#[test]
fn only_a_new_job_gets_a_complement_column() {
    let text = "min\n time\nst\n late: is_late = 1 -> time <= 4.716666666666667\n\
                bounds\n time <= 2e9\nbinaries\n is_late\nend\n";
    let ParsedModel { model, logic, .. } = parse_model(text.as_bytes(), "model.lp", None).unwrap();
    let stored = reformulate_version_0_model(model.clone(), &logic, &Default::default()).unwrap();
    assert_eq!(stored.linear.problem.column_count(), 2);
    let job_model = reformulate_model(model, &logic, &Default::default()).unwrap();
    for (mut values, expected) in [(vec![4.0, 1.0], 0.0), (vec![2e9, 0.0], 1.0)] {
        job_model.extend_values(&mut values);
        assert_eq!(values[2..], [expected]);
        assert!(job_model.linear.problem.verify_solution(&mut values).is_ok());
    }
}
