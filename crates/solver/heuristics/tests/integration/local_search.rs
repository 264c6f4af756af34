use shunter_engine::{NodeEngine, NodeResult, SearchContext, testing::search_to_completion};
use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_heuristics::{FeasibilityJump, TabuSearch};
use shunter_model::Problem;
use shunter_tree::{CutoffRule, Decision, Hint};

/// Runs the heuristic as the only node of a search.
struct HeuristicOnly<Search>(Search);

impl<Search: Fn(&mut dyn SearchContext) + Send> NodeEngine for HeuristicOnly<Search> {
    fn load_task(&mut self, _: &[Decision], _: Option<&Hint>) {}

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        self.0(context);
        NodeResult::PRUNED
    }

    fn enter_child(&mut self, _: usize, _: Decision, _: bool) {
        panic!("the heuristic does not branch");
    }
}

/// Returns the fractions of the feasible random problems for which `search` finds a solution, and an optimum.
fn measure_success_rates(search: fn(&Problem, u64, &mut dyn SearchContext) -> bool) -> [f64; 2] {
    let (mut feasible_count, mut counts) = (0.0, [0.0; 2]);
    for seed in 0..400 {
        let problem = generate_random_model(seed, &RandomOptions::default()).problem;
        let mut engine =
            HeuristicOnly(|context: &mut dyn SearchContext| _ = search(&problem, seed, context));
        let outcome = search_to_completion(&mut engine, &problem, CutoffRule::default(), None);
        if let Answer::Optimal(optimum) = solve_by_enumeration(&problem) {
            feasible_count += 1.0;
            counts[0] += f64::from(outcome.objective.is_some());
            let limit = optimum.objective + 1e-3 * (1.0 + optimum.objective.abs());
            counts[1] += f64::from(outcome.objective.is_some_and(|objective| objective <= limit));
        }
    }
    counts.map(|count| count / feasible_count)
}

#[test]
fn feasibility_jump_finds_a_solution_of_most_feasible_random_problems() {
    let rates = measure_success_rates(|problem, seed, context| {
        FeasibilityJump::new(problem, seed).run_search(context, 100_000)
    });
    assert!(rates[0] >= 0.8, "{rates:?}");
}

#[test]
fn tabu_search_finds_the_optimum_of_most_feasible_random_problems() {
    let rates = measure_success_rates(|problem, seed, context| {
        TabuSearch::new(problem, seed).run_search(context, 100_000)
    });
    assert!(rates[0] >= 0.8 && rates[1] >= 0.6, "{rates:?}");
}
