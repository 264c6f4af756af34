//! The heap of a coordinator does not grow with the refinements of an audited job.

use std::{alloc::System, sync::Arc, time::Duration};

use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_ledger::*;
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role};
use shunter_tree::{Branch, Refinement, Subtree, SubtreeNode};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const JOB: JobId = JobId(1);
const REFINEMENT_COUNT: u64 = 250;
/// Each refinement closes a subtree of this depth. In all, they take over 30 MiB when decoded.
const CLOSED_DEPTH: u32 = 11;
const MAX_EXCESS_BYTES: i64 = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

fn get_heap_bytes() -> i64 {
    let statistics = ALLOCATOR.stats();
    statistics.bytes_allocated as i64 - statistics.bytes_deallocated as i64
}

async fn start_job(directory: &tempfile::TempDir, is_audited: bool) -> Coordinator {
    let network = Arc::new(MemoryNetwork::default());
    let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator);
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let mut replica = ReplicaOptions::new(1, "replica:1", endpoint, disk);
    replica.is_standalone = true;
    let coordinator = Coordinator::start(CoordinatorConfig::new(replica)).await.unwrap();
    let members = vec![Member { id: 1, address: "replica:1".into() }];
    coordinator.get_replica().bootstrap(members).await.unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while coordinator.read(|_| ()).await.is_err() {
        assert!(Instant::now() < deadline, "the replica does not lead");
        sleep(POLL_INTERVAL).await;
    }
    let blob = coordinator.put_blob("model".into()).await.unwrap();
    let options = JobOptions { is_audited, ..JobOptions::default() };
    let (request_id, name, metadata) = Default::default();
    let spec = JobSpec { settings: None, request_id, name, model: blob, options, metadata };
    coordinator.propose(Operation::Submit(NewJob::from_spec(spec)).into()).await.unwrap();
    let preparation = Preparation::Presolved { blob, lattice: None };
    coordinator.propose(Action::Prepare(JOB, preparation)).await.unwrap();
    coordinator
}

/// Leaves one leaf open after each refinement.
async fn commit_refinements(coordinator: &Coordinator) {
    let create_branch = |column| vec![SubtreeNode::Branch(Branch { column, value: 0 })];
    let closed = (0..CLOSED_DEPTH)
        .fold(vec![SubtreeNode::Closed { solution_count: 0 }], |child, column| {
            [create_branch(column), child.clone(), child].concat()
        });
    for sequence in 0..REFINEMENT_COUNT {
        let find_leaf =
            |ledger: &Ledger| ledger.get_job(JOB).ok()?.search.tree.as_ref()?.iter_leaves().next();
        let (leaf_id, _) = coordinator.read(find_leaf).await.unwrap().unwrap();
        let branch = create_branch(CLOSED_DEPTH + sequence as u32);
        let nodes = [&branch[..], &closed, &[SubtreeNode::Open { bound: 0.0 }]].concat();
        let subtree = Subtree::try_from(nodes).unwrap();
        let refinements = vec![Refinement { leaf_id, subtree, cutoff: f64::INFINITY }];
        let (worker, statistics) = (WorkerId(1), Default::default());
        let batch = RefinementBatch { worker, sequence, refinements, statistics };
        let expected = RefinementOutcome::Applied { superseded: vec![], rejected: vec![] };
        let reply = coordinator.propose(Action::Refine(JOB, vec![batch])).await;
        assert_eq!(reply, Ok(Reply::Refined(vec![expected])));
    }
}

#[tokio::test]
async fn audited_job_needs_no_more_heap_than_another() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let plain = start_job(&directories[0], false).await;
    let audited = start_job(&directories[1], true).await;
    let initial_bytes = get_heap_bytes();
    commit_refinements(&plain).await;
    let plain_growth = get_heap_bytes() - initial_bytes;
    commit_refinements(&audited).await;
    let get_excess = || get_heap_bytes() - initial_bytes - 2 * plain_growth;
    let deadline = Instant::now() + TIMEOUT;
    while get_excess() > MAX_EXCESS_BYTES {
        assert!(Instant::now() < deadline, "the audit retains {} bytes", get_excess());
        sleep(POLL_INTERVAL).await;
    }
    println!("growth without audit: {plain_growth} bytes; excess with it: {}", get_excess());
}
