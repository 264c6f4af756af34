//! A start or a gap target must not hinder the search. One thread makes each run reproducible.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool, mpsc},
};

use shunter_generate::Generator;
use shunter_model::{Problem, read_model, read_solution};
use shunter_search::{PoolConfig, PrepareOptions, SearchEvent, SearchPool, Settings, prepare};
use shunter_tree::{CutoffRule, Leaf, LeafId};

fn get_data_path(file_name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data").join(file_name)
}

fn create_config(problem: &Problem, gap: f64) -> PoolConfig {
    let prepared = Arc::new(prepare(problem, &PrepareOptions::default(), &AtomicBool::new(false)));
    PoolConfig {
        original: problem.clone(),
        cutoff_rule: CutoffRule { gap, lattice: prepared.get_lattice(), ..CutoffRule::default() },
        prepared,
        thread_count: 1,
        seed: 0,
        settings: Settings::default(),
        max_open_node_count: usize::MAX,
        job: None,
    }
}

/// Returns the events up to the end of the tree, or until the gap is reached.
fn list_events(problem: &Problem, gap: f64, start: Option<Vec<Option<f64>>>) -> Vec<SearchEvent> {
    let config = create_config(problem, gap);
    let (sender, events) = mpsc::channel();
    let pool = SearchPool::start(config, move |event| _ = sender.send(event));
    start.into_iter().for_each(|values| pool.repair_start_solution(values));
    let root = Leaf { id: LeafId::derive_root(&[]), path: Vec::new(), bound: f64::NEG_INFINITY };
    pool.with_frontier(|frontier| frontier.add_leaf(root, None));
    let is_last =
        |event: &SearchEvent| matches!(event, SearchEvent::Drained | SearchEvent::GapReached);
    events.iter().take_while(|event| !is_last(event)).collect()
}

fn list_objectives(events: &[SearchEvent]) -> Vec<f64> {
    let get_objective = |event: &SearchEvent| match event {
        SearchEvent::Solution { objective, .. } => Some(*objective),
        _ => None,
    };
    events.iter().filter_map(get_objective).collect()
}

#[test]
fn the_tree_ends_before_the_repair_of_a_hard_start() {
    let model = read_model(get_data_path("free_integers.mps"), None).unwrap();
    let start = read_solution(get_data_path("free_integers_infeasible.sol"), &model).unwrap();
    let events = list_events(&model.problem, 0.0, Some(model.match_solution(&start).values));
    assert!(
        !events.iter().any(|event| matches!(event, SearchEvent::StartSolutionProcessed { .. }))
    );
    let objective = model.sense.convert_objective(*list_objectives(&events).last().unwrap());
    assert!((objective - 7505.0).abs() < 1e-4, "{objective}");
}

#[test]
fn a_gap_target_finds_the_same_solutions_until_it_is_reached() {
    let generator = Generator::parse_arguments("rail --variables 1500 --seed 2").unwrap();
    let (problem, gap) = (generator.generate_model().unwrap().problem, 0.005);
    let [expected, actual] =
        [0.0, gap].map(|gap| list_objectives(&list_events(&problem, gap, None)));
    assert!(expected.starts_with(&actual), "{actual:?} is no prefix of {expected:?}");
    let has_small_step = actual.windows(2).any(|pair| pair[0] - pair[1] < gap * pair[0]);
    assert!(has_small_step, "every improvement exceeds the gap: {actual:?}");
}

/// The heuristics find the optimum again about 50 times, with a gain below the optimality tolerance.
#[test]
fn a_discarded_solution_requests_no_checkpoint() {
    let model = read_model(get_data_path("repeated_optimum.lp"), None).unwrap();
    let (config, (sender, events)) = (create_config(&model.problem, 0.0), mpsc::channel());
    let pool =
        SearchPool::start_synchronized(config, Some(false), move |event| _ = sender.send(event));
    let root = Leaf { id: LeafId::derive_root(&[]), path: Vec::new(), bound: f64::NEG_INFINITY };
    pool.with_frontier(|frontier| frontier.add_leaf(root, None));
    let mut request_count = 0;
    for event in events.iter().take_while(|event| !matches!(event, SearchEvent::Drained)) {
        if matches!(event, SearchEvent::GapReached) {
            request_count += 1;
            pool.confirm_checkpoint();
        }
    }
    // The last solution, the final state and the pause in that state can each request one.
    assert!(request_count <= 3, "request_count is {request_count}");
}
