//! The linear form of an indicator whose side would lose digits beside its big-M.

use shunter_acceptance::accept_solution;
use shunter_model::{ParsedModel, parse_model};
use shunter_reformulate::reformulate_model;

#[test]
fn long_side_gets_a_complement_column() {
    let text = "min\n time\nst\n late: is_late = 1 -> time <= 4.716666666666667\n\
                bounds\n time <= 2e9\nbinaries\n is_late\nend\n";
    let ParsedModel { model, logic, .. } = parse_model(text.as_bytes(), "model.lp", None).unwrap();
    let job_model = reformulate_model(model, &logic, &Default::default()).unwrap();
    for (mut values, expected) in [(vec![4.0, 1.0], 0.0), (vec![2e9, 0.0], 1.0)] {
        job_model.extend_values(&mut values);
        assert_eq!(values[2..], [expected]);
        assert!(accept_solution(&job_model.linear.problem, &mut values).is_ok());
    }
}
