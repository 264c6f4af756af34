//! Two pools of a large model, with the test in the role of the leader.

use std::{
    sync::{Arc, atomic::AtomicBool, mpsc},
    time::{Duration, Instant},
};

use shunter_generate::Generator;
use shunter_lns::decode_moves;
use shunter_model::{Array, Problem};
use shunter_search::{
    Assignment, ClusterLink, LinkEvent, PoolConfig, PrepareOptions, SearchEvent, SearchPool,
    Settings, prepare,
};
use shunter_tree::CutoffRule;

/// With one thread and over 20,000 rows, no simplex root ends the roles early.
const MODEL: &str = "rail --variables 50000 --seed 3";
const TIMEOUT: Duration = Duration::from_secs(120);

struct Member {
    pool: SearchPool,
    link: Arc<ClusterLink>,
    link_events: mpsc::Receiver<LinkEvent>,
    events: mpsc::Receiver<SearchEvent>,
}

fn start_member(problem: &Problem, solves_root: bool) -> Member {
    let ((link_sender, link_events), (sender, events)) = (mpsc::channel(), mpsc::channel());
    let link = Arc::new(ClusterLink::new(move |event| _ = link_sender.send(event)));
    link.set_assignment(Assignment { process_count: 2, solves_root, ..link.get_assignment() });
    let config = PoolConfig {
        original: problem.clone(),
        prepared: prepare(problem, &PrepareOptions::default(), &AtomicBool::new(false)).into(),
        cutoff_rule: CutoffRule::default(),
        thread_count: 1,
        seed: 0,
        settings: Settings::default(),
        max_open_node_count: usize::MAX,
        job: None,
        link: Some(link.clone()),
    };
    let pool = SearchPool::start(config, move |event| _ = sender.send(event));
    Member { pool, link, link_events, events }
}

fn wait_for_event<Event, T>(
    events: &mpsc::Receiver<Event>,
    select: impl Fn(Event) -> Option<T>,
) -> T {
    let deadline = Instant::now() + TIMEOUT;
    let receive = || events.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
    std::iter::from_fn(receive).find_map(select).expect("the event did not arrive")
}

fn select_snapshot(event: LinkEvent) -> Option<Vec<u8>> {
    if let LinkEvent::RootSnapshot(snapshot) = event { Some(snapshot) } else { None }
}

fn select_objective(event: SearchEvent) -> Option<f64> {
    if let SearchEvent::Solution { objective, .. } = event { Some(objective) } else { None }
}

#[test]
fn follower_improves_from_a_snapshot_without_any_merge_and_takes_over_the_root() {
    let generator = Generator::parse_arguments(MODEL).unwrap();
    let problem = generator.generate_model().unwrap().problem;
    let mut solver = start_member(&problem, true);
    let snapshot = wait_for_event(&solver.link_events, select_snapshot);
    let bound = solver.pool.get_unconditional_bound();
    solver.pool.stop();

    let mut follower = start_member(&problem, false);
    follower.link.set_root_snapshot(Array::from_owner(snapshot));
    let moves = wait_for_event(&follower.link_events, |event| match event {
        LinkEvent::Moves(bytes) => Some(decode_moves(&bytes).unwrap()),
        LinkEvent::RootSnapshot(_) => panic!("a follower published a snapshot"),
        LinkEvent::Usage(_) => None,
    });
    assert!(!moves.is_empty());
    let previous = follower.events.try_iter().filter_map(select_objective).last().unwrap();
    let objective = wait_for_event(&follower.events, select_objective);
    assert!(bound < objective && objective < previous, "{bound}, {objective}, {previous}");

    follower.link.set_assignment(solver.link.get_assignment());
    wait_for_event(&follower.link_events, select_snapshot);
    follower.pool.stop();
}
