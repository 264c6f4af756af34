//! A coordinator whose budget fits one problem verifies the solutions of several models one at a time.

use std::{
    alloc::System,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_model::{ProblemBuilder, compress_blob};
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const MODEL_COUNT: usize = 4;
const COLUMN_COUNT: usize = 1000;
const ROW_COUNT: usize = 2000;
const MODEL_BYTES: usize = 24 * COLUMN_COUNT * ROW_COUNT;

fn get_heap_bytes() -> usize {
    let statistics = ALLOCATOR.stats();
    statistics.bytes_allocated.saturating_sub(statistics.bytes_deallocated)
}

async fn start_coordinator(directory: &tempfile::TempDir) -> Coordinator {
    let network = Arc::new(MemoryNetwork::default());
    let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator);
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let mut replica = ReplicaOptions::new(1, "replica:1", endpoint, disk);
    replica.is_standalone = true;
    let config = CoordinatorConfig {
        memory_limit_bytes: 4 * MODEL_BYTES,
        ..CoordinatorConfig::new(replica)
    };
    let coordinator = Coordinator::start(config).await.unwrap();
    let members = vec![Member { id: 1, address: "replica:1".into() }];
    coordinator.get_replica().bootstrap(members).await.unwrap();
    while coordinator.read(|_| ()).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    coordinator
}

fn create_model_blob(cost: f64) -> Vec<u8> {
    let mut builder = ProblemBuilder::default();
    (0..COLUMN_COUNT).for_each(|_| _ = builder.add_column(cost, 0.0, 1.0, true));
    for _ in 0..ROW_COUNT {
        builder.add_row(1.0, f64::INFINITY, (0..COLUMN_COUNT as _).map(|column| (column, 1.0)));
    }
    compress_blob(builder.build().encode_blob()).to_vec()
}

#[tokio::test]
async fn concurrent_verifications_hold_one_problem() {
    let directory = tempfile::tempdir().unwrap();
    let (coordinator, mut models) = (start_coordinator(&directory).await, Vec::new());
    for cost in 1..=MODEL_COUNT {
        let blob = create_model_blob(cost as f64).into();
        models.push((cost, coordinator.put_blob(blob).await.unwrap()));
    }
    let (initial_bytes, has_ended) = (get_heap_bytes(), Arc::new(AtomicBool::new(false)));
    let sampler = std::thread::spawn({
        let has_ended = has_ended.clone();
        move || {
            let mut peak_bytes = 0;
            while !has_ended.load(Relaxed) {
                peak_bytes = peak_bytes.max(get_heap_bytes());
                std::thread::sleep(Duration::from_millis(1));
            }
            peak_bytes.max(get_heap_bytes())
        }
    });
    let verify_solution = async |&(cost, model)| {
        let verdict = coordinator.build_incumbent(model, None, None, vec![1.0; COLUMN_COUNT]).await;
        assert_eq!(verdict.unwrap().unwrap().objective, (cost * COLUMN_COUNT) as f64);
    };
    join_all(models.iter().chain(&models).map(verify_solution)).await;
    has_ended.store(true, Relaxed);
    let model_count = (sampler.join().unwrap() - initial_bytes) as f64 / MODEL_BYTES as f64;
    assert!((0.5..1.5).contains(&model_count), "the heap held {model_count} models");
    coordinator.shutdown().await;
}
