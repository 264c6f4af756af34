//! Has a worker solve a large linear program of a request, which would else take the leader's processor and memory.
//!
//! A request must not depend on the workers. Without one, or when it declines or fails, the leader solves the program.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{RecvTimeoutError, sync_channel},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use shunter_acceptance::accept_solution;
use shunter_ledger::BlobHash;
use shunter_model::Problem;
use shunter_protocol::{
    PROGRAM_HEARTBEAT_INTERVAL, PackedBlob, ProgramProgress, ToWorker, receive_blob, send_blob,
};
use shunter_search::{
    CompletedStart, DualSolution, ProgramGoal, ProgramResult, complete_start, compute_duals,
};
use shunter_transport::Connection;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use crate::Coordinator;

/// A program with fewer nonzeros takes less time than its transfer.
const MIN_NONZERO_COUNT: usize = 20_000;
/// A worker is given up after this many silent heartbeat intervals.
const SILENT_INTERVAL_COUNT: u32 = 4;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

type StopSignal = Arc<dyn Fn() -> bool + Send + Sync>;

#[derive(Default)]
pub(crate) struct RemotePrograms {
    /// The name and the control connection of each worker.
    workers: Mutex<Vec<(String, mpsc::WeakSender<ToWorker>)>>,
    /// By id: the programs that wait for the connection of their worker.
    offers: Mutex<BTreeMap<u64, oneshot::Sender<Connection>>>,
    offer_count: AtomicU64,
}

impl RemotePrograms {
    pub fn add_worker(&self, name: String, sender: &mpsc::Sender<ToWorker>) {
        let workers = &mut self.workers.lock();
        workers.retain(|(_, sender)| sender.strong_count() > 0);
        workers.push((name, sender.downgrade()));
    }

    /// Closes `connection` if its program no longer waits.
    pub fn accept_connection(&self, id: u64, connection: Connection) {
        if let Some(offer) = self.offers.lock().remove(&id) {
            _ = offer.send(connection);
        }
    }
}

/// These methods block, and run on a blocking thread of the runtime.
impl Coordinator {
    /// As [`complete_start`].
    pub fn complete_start(
        &self,
        problem: &Problem,
        values: Vec<f64>,
        objective_limit: Option<f64>,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<CompletedStart> {
        let columns = (0..problem.column_count()).filter(|&column| !problem.is_integer[column]);
        let nonzero_count = columns.map(|column| problem.get_column(column).len()).sum();
        let create_goal = || ProgramGoal::Completion { values: values.clone(), objective_limit };
        let is_feasible = |completed: &CompletedStart| {
            completed.values.len() == problem.column_count()
                && accept_solution(problem, &mut completed.values.clone()).is_ok()
        };
        match self.solve_remotely((problem, nonzero_count), create_goal, should_stop) {
            Some(ProgramResult::Completion(Some(completed))) if is_feasible(&completed) => {
                Some(completed)
            }
            // One worker's word does not suffice to refuse a start.
            _ => complete_start(problem, values, objective_limit, should_stop),
        }
    }

    /// As [`compute_duals`].
    pub fn compute_duals(
        &self,
        problem: &Problem,
        time_limit: Duration,
        is_cancelled: StopSignal,
        is_out_of_memory: StopSignal,
    ) -> Result<DualSolution, String> {
        let (start, create_goal) = (Instant::now(), || ProgramGoal::Duals { time_limit });
        match self.solve_remotely((problem, problem.nonzero_count()), create_goal, &*is_cancelled) {
            Some(ProgramResult::Duals(result)) => result,
            _ => {
                let time_limit = time_limit.saturating_sub(start.elapsed());
                Ok(compute_duals(problem, time_limit, is_cancelled, is_out_of_memory)?)
            }
        }
    }

    fn solve_remotely(
        &self,
        (problem, nonzero_count): (&Problem, usize),
        create_goal: impl FnOnce() -> ProgramGoal,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<ProgramResult> {
        // The worker of a local solve has the same processors and memory.
        if nonzero_count < MIN_NONZERO_COUNT || self.shared.endpoint.is_in_process() {
            return None;
        }
        let id = self.shared.remote_programs.offer_count.fetch_add(1, Relaxed);
        let (name, worker) = self.select_program_worker(id)?;
        let blob = Bytes::from(create_goal().encode_program(problem));
        let blob = PackedBlob::from_plain(BlobHash::hash_bytes(&blob), blob);
        let (coordinator, (sender, results)) = (self.clone(), sync_channel(1));
        let _task = AbortOnDropHandle::new(tokio::spawn(async move {
            _ = sender.send(coordinator.exchange_program(id, worker, blob).await);
        }));
        loop {
            match results.recv_timeout(STOP_POLL_INTERVAL) {
                Ok(Ok(result)) => {
                    tracing::info!(worker = name, "a worker has solved a linear program");
                    return ProgramResult::decode(&result);
                }
                Ok(Err(error)) => {
                    tracing::info!(worker = name, %error, "solving a linear program here")
                }
                Err(RecvTimeoutError::Timeout) if !should_stop() => continue,
                Err(_) => {}
            }
            return None;
        }
    }

    /// The workers that are not failing take turns.
    fn select_program_worker(&self, id: u64) -> Option<(String, mpsc::Sender<ToWorker>)> {
        let (summary, workers) = (self.get_summary(), self.shared.remote_programs.workers.lock());
        let is_healthy =
            |name: &String| summary.failing_workers.iter().all(|worker| worker.name != *name);
        let candidates = (workers.iter().filter(|(name, _)| is_healthy(name)))
            .filter_map(|(name, sender)| Some((name, sender.upgrade()?)));
        let mut candidates = Vec::from_iter(candidates);
        let index = (id as usize).checked_rem(candidates.len())?;
        let (name, sender) = candidates.swap_remove(index);
        Some((name.clone(), sender))
    }

    /// Dropping it closes the connection, which stops the worker.
    async fn exchange_program(
        &self,
        id: u64,
        worker: mpsc::Sender<ToWorker>,
        blob: PackedBlob,
    ) -> io::Result<Bytes> {
        let (offer, connection) = oneshot::channel();
        {
            let offers = &mut self.shared.remote_programs.offers.lock();
            offers.retain(|_, offer| !offer.is_closed());
            offers.insert(id, offer);
        }
        worker.try_send(ToWorker::SolveProgram(id)).map_err(io::Error::other)?;
        // The control connection ends with its last sender.
        drop(worker);
        let silence_timeout = SILENT_INTERVAL_COUNT * PROGRAM_HEARTBEAT_INTERVAL;
        let mut connection =
            timeout(silence_timeout, connection).await?.map_err(io::Error::other)?;
        send_blob(&mut connection.writer, &blob).await?;
        drop(blob);
        while let ProgramProgress::Running =
            timeout(silence_timeout, connection.reader.receive()).await??
        {}
        Ok(receive_blob(&mut connection.reader).await?.1)
    }
}
