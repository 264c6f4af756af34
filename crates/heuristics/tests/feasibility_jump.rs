use shunter_engine::{NodeEngine, NodeResult, SearchContext, testing::search_to_completion};
use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_heuristics::FeasibilityJump;
use shunter_tree::{CutoffRule, Decision, Hint};

/// Runs the heuristic as the only node of a search.
struct HeuristicOnly(FeasibilityJump);

impl NodeEngine for HeuristicOnly {
    fn load_task(&mut self, _: &[Decision], _: Option<&Hint>) {}

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        self.0.run_search(context, 100_000);
        NodeResult::PRUNED
    }

    fn enter_child(&mut self, _: usize, _: Decision, _: bool) {
        panic!("the heuristic does not branch");
    }
}

#[test]
fn finds_a_solution_of_most_feasible_random_problems() {
    let (mut feasible_count, mut found_count) = (0, 0);
    for seed in 0..400 {
        let problem = generate_random_model(seed, &RandomOptions::default()).problem;
        let mut engine = HeuristicOnly(FeasibilityJump::new(&problem, seed));
        let outcome = search_to_completion(&mut engine, &problem, CutoffRule::default(), None);
        if matches!(solve_by_enumeration(&problem), Answer::Optimal { .. }) {
            feasible_count += 1;
            found_count += usize::from(outcome.objective.is_some());
        }
    }
    assert!(found_count * 10 >= feasible_count * 8, "{found_count} of {feasible_count}");
}
