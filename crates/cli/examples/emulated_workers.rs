//! Joins emulated workers to a running cluster, for `bench/compare/interface.py`.
//!
//! They walk one synthetic tree whatever job runs, so give them a cluster of their own, and submit
//! only the model file that this program writes.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use bytes::Bytes;
use clap::Parser;
use shunter_emulate::{EmulatedBackend, EmulatedSearch, SyntheticTree, TreeParameters};
use shunter_model::{Array, Model, write_mps_file};
use shunter_transport::{ClusterConfig, Endpoint, Role};
use shunter_worker::{
    PreparedJob, PresolvedModel, ReformulationSetup, SearchBackend, SearchSetup, WorkerConfig,
    run_worker,
};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

/// Hours of work for 20,000 threads.
const POINT_COUNT: u64 = 100_000_000_000;
/// A starting worker dials several replicas, and all workers share one limit on open files.
const START_INTERVAL: Duration = Duration::from_millis(1);
const WORKERS_PER_MACHINE: u64 = 10;
const THREADS_PER_WORKER: usize = 2;

#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    worker_count: u64,
    model_output: PathBuf,
}

/// Substitutes the tree's own model blob, whose name holds its parameters. A submit drops the name.
#[derive(Clone)]
struct FixedTreeBackend {
    backend: EmulatedBackend,
    model: Bytes,
}

impl SearchBackend for FixedTreeBackend {
    type Search = EmulatedSearch;

    async fn prepare_job(
        &self,
        _: Bytes,
        is_counting: bool,
        scope: shunter_settings::Scope,
        stop: Arc<AtomicBool>,
    ) -> Result<PreparedJob, String> {
        self.backend.prepare_job(self.model.clone(), is_counting, scope, stop).await
    }

    async fn reformulate_model(
        &self,
        _: Bytes,
        setup: ReformulationSetup,
        stop: Arc<AtomicBool>,
    ) -> Result<Option<PresolvedModel>, String> {
        self.backend.reformulate_model(self.model.clone(), setup, stop).await
    }

    async fn start_search(&self, setup: SearchSetup) -> Result<EmulatedSearch, String> {
        self.backend.start_search(SearchSetup { model: self.model.clone(), ..setup }).await
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let model = Bytes::from(SyntheticTree::new(TreeParameters::new(1, POINT_COUNT)).encode_model());
    let decoded = Model::decode_blob(Array::from_owner(model.clone()))?;
    write_mps_file(&Model { name: "emulated".into(), ..decoded }, &arguments.model_output)?;
    let backend = FixedTreeBackend { backend: EmulatedBackend::new(1.0), model };
    let cluster = ClusterConfig::load(&arguments.cluster)?;
    let addresses: Vec<_> = cluster.replicas.iter().map(|member| member.address.clone()).collect();
    let endpoint = Endpoint::new(&cluster, Role::Worker)?;
    let mut workers = JoinSet::new();
    let mut start_times = tokio::time::interval(START_INTERVAL);
    for index in 0..arguments.worker_count {
        start_times.tick().await;
        let mut config = WorkerConfig::new(addresses.clone(), THREADS_PER_WORKER, index);
        config.name = format!("emulated-{}", index / WORKERS_PER_MACHINE);
        workers.spawn(run_worker(
            config,
            endpoint.clone(),
            backend.clone(),
            CancellationToken::new(),
        ));
    }
    while let Some(result) = workers.join_next().await {
        result??;
    }
    Ok(())
}
