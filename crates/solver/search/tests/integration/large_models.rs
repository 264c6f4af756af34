//! The first-order root, its dives and the neighbourhood search, on the smallest model that gets them.

use shunter_generate::Generator;
use shunter_model::Model;
use shunter_search::{SolveOptions, SolveStatus, solve};

fn generate_rail(week: u32) -> Model {
    let arguments = format!("rail --variables 10000 --seed 3 --week {week}");
    Generator::parse_arguments(&arguments).unwrap().generate_model().unwrap()
}

#[test]
fn proves_a_gap_and_repairs_the_plan_for_the_next_week() {
    let (model, next_model) = (generate_rail(0), generate_rail(1));
    let options = SolveOptions { thread_count: 2, gap: 0.2, ..SolveOptions::default() };
    let result = solve(&model.problem, &options);
    assert_eq!(result.status, SolveStatus::GapLimit);
    let mut values = result.values.unwrap().to_vec();
    assert_eq!(
        shunter_acceptance::accept_solution(&model.problem, &mut values).ok(),
        result.objective
    );

    let start_solution = Some(next_model.match_solution(&model.name_solution(&values)).values);
    let next_result = solve(&next_model.problem, &SolveOptions { start_solution, ..options });
    assert_eq!(next_result.status, SolveStatus::GapLimit);
    assert!(next_result.bound <= next_result.objective.unwrap());
}
