//! Failures count against the worker before they count against the job, presolve or a leaf.

use shunter_ledger::{JobRecord, JobStatus};
use shunter_protocol::{ToCoordinator, ToWorker};
use shunter_scheduler::FailingWorker;

use crate::fixture::{Fixture, RUN, create_load, get_model_hash};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    /// Keeps each task, and commits nothing, as in a long root.
    Healthy,
    /// Never asks for a leaf.
    Busy,
    FailsAtStart,
    FailsOnTask,
    /// A supervisor starts a new process at once.
    CrashesOnTask,
    FailsDownloads,
}

struct Worker {
    name: &'static str,
    behavior: Behavior,
    process_id: u64,
    connection: u32,
    has_task: bool,
    failure_seconds: Vec<u32>,
}

struct Cluster {
    fixture: Fixture,
    workers: Vec<Worker>,
    connection_count: u32,
    seconds: u32,
    has_minimal_presolve: bool,
    has_split: bool,
}

impl Cluster {
    fn new(fixture: Fixture) -> Self {
        Self {
            fixture,
            workers: Vec::new(),
            connection_count: 0,
            seconds: 0,
            has_minimal_presolve: false,
            has_split: false,
        }
    }

    fn add_workers(&mut self, count: usize, name: &'static str, behavior: Behavior) {
        for _ in 0..count {
            let (process_id, connection, has_task, failure_seconds) = Default::default();
            self.workers.push(Worker {
                name,
                behavior,
                process_id,
                connection,
                has_task,
                failure_seconds,
            });
            self.connect_worker(self.workers.len() - 1, true);
        }
    }

    fn connect_worker(&mut self, index: usize, is_new_process: bool) {
        self.connection_count += 1;
        let worker = &mut self.workers[index];
        (worker.connection, worker.has_task) = (self.connection_count, false);
        if is_new_process {
            worker.process_id = worker.connection.into();
        }
        self.fixture.worker_name = Some(worker.name);
        self.fixture.register_worker(worker.connection, worker.process_id, None);
        if !matches!(worker.behavior, Behavior::FailsAtStart | Behavior::FailsDownloads) {
            let load = create_load(0, u32::from(worker.behavior == Behavior::Busy));
            self.fixture.send_message(worker.connection, ToCoordinator::Load(RUN, load));
        }
    }

    fn run_worker(&mut self, index: usize) {
        let (worker, fixture) = (&mut self.workers[index], &mut self.fixture);
        let connection = worker.connection;
        let inbox = fixture.inboxes.remove(&connection).unwrap_or_default();
        let has_job = inbox.iter().any(|message| matches!(message, ToWorker::SetJob(Some(_))));
        let has_presolve = inbox.iter().any(|message| matches!(message, ToWorker::Presolve { .. }));
        worker.has_task |= has_presolve
            || inbox
                .iter()
                .any(|message| matches!(message, ToWorker::Assign { .. } | ToWorker::Split(_)));
        self.has_minimal_presolve |= inbox.contains(&ToWorker::Presolve { is_minimal: true });
        self.has_split |= inbox.iter().any(|message| matches!(message, ToWorker::Split(_)));
        let message = "no thread".to_owned();
        match worker.behavior {
            _ if fixture.closed.contains(&connection) => return self.connect_worker(index, false),
            Behavior::FailsOnTask if has_presolve => {
                fixture.send_message(
                    connection,
                    ToCoordinator::PresolveFailed { run_id: RUN, message },
                );
            }
            Behavior::FailsOnTask if worker.has_task => {
                fixture
                    .send_message(connection, ToCoordinator::SearchFailed { run_id: RUN, message });
            }
            Behavior::FailsAtStart if has_job => {
                fixture
                    .send_message(connection, ToCoordinator::SearchFailed { run_id: RUN, message });
            }
            Behavior::CrashesOnTask if worker.has_task => fixture.crash_worker(connection),
            Behavior::FailsDownloads if has_job => {
                (0..20).for_each(|_| {
                    fixture.send_message(connection, ToCoordinator::LocateBlob(get_model_hash()))
                });
            }
            _ => return,
        }
        worker.failure_seconds.push(self.seconds);
        let is_restart = worker.behavior == Behavior::CrashesOnTask;
        self.connect_worker(index, is_restart);
    }

    fn run_seconds(&mut self, seconds: u32) {
        for _ in 0..seconds {
            (0..self.workers.len()).for_each(|index| self.run_worker(index));
            let connections = Vec::from_iter(self.workers.iter().map(|worker| worker.connection));
            self.fixture.advance_time(1, &connections);
            self.seconds += 1;
        }
    }

    fn get_record(&self) -> &JobRecord {
        &self.fixture.ledger.get_job(RUN.job_id).unwrap().record
    }

    fn list_failing_workers(&self) -> Vec<FailingWorker> {
        self.fixture.scheduler.build_summary(&self.fixture.ledger).failing_workers
    }
}

#[test]
fn broken_worker_is_named_and_excluded_with_a_growing_delay() {
    for (behavior, expected_reason) in [
        (Behavior::FailsAtStart, "the search failed: no thread"),
        (Behavior::FailsDownloads, "the downloads"),
    ] {
        let mut cluster = Cluster::new(Fixture::new());
        cluster.add_workers(1, "healthy", Behavior::Healthy);
        cluster.add_workers(1, "broken", behavior);
        cluster.run_seconds(600);
        assert_eq!(cluster.get_record().status, JobStatus::Running);
        let times = &cluster.workers[1].failure_seconds;
        let delays = Vec::from_iter(times.windows(2).map(|pair| pair[1] - pair[0]));
        assert_eq!(delays, [2, 3, 5, 9, 17, 33, 65, 129, 257], "{behavior:?}");
        let [worker] = &cluster.list_failing_workers()[..] else { panic!("expected one worker") };
        assert_eq!((worker.name.as_str(), worker.failure_count), ("broken", 10));
        assert!(worker.reason.starts_with(expected_reason), "{}", worker.reason);
    }
}

#[test]
fn task_of_broken_workers_reaches_a_healthy_one() {
    for (behavior, broken_count) in [
        (Behavior::FailsOnTask, 1),
        (Behavior::FailsOnTask, 5),
        (Behavior::CrashesOnTask, 1),
        (Behavior::CrashesOnTask, 3),
    ] {
        for fixture in [Fixture::new(), Fixture::create_unprepared()] {
            let mut cluster = Cluster::new(fixture);
            cluster.add_workers(broken_count, "broken", behavior);
            cluster.add_workers(1, "healthy", Behavior::Healthy);
            cluster.run_seconds(100);
            assert_eq!(cluster.get_record().status, JobStatus::Running, "{behavior:?}");
            assert!(cluster.workers[broken_count].has_task && !cluster.has_minimal_presolve);
        }
    }
}

#[test]
fn suspect_of_idle_broken_workers_goes_to_a_busy_healthy_one() {
    for (behavior, broken_count) in
        [(Behavior::FailsOnTask, 2), (Behavior::FailsOnTask, 20), (Behavior::CrashesOnTask, 3)]
    {
        let mut cluster = Cluster::new(Fixture::new());
        cluster.add_workers(1, "healthy", Behavior::Busy);
        cluster.add_workers(broken_count, "broken", behavior);
        cluster.run_seconds(200);
        assert_eq!(cluster.get_record().status, JobStatus::Running, "{behavior:?}");
        assert!(cluster.workers[0].has_task, "{broken_count} times {behavior:?}");
    }
}

#[test]
fn worker_that_never_reaches_a_suspect_does_not_prevent_its_split() {
    let mut cluster = Cluster::new(Fixture::new());
    cluster.add_workers(1, "broken", Behavior::FailsAtStart);
    cluster.run_seconds(5);
    cluster.add_workers(1, "healthy", Behavior::FailsOnTask);
    cluster.run_seconds(60);
    assert!(cluster.has_split, "{:?}", cluster.get_record().message);
}

#[test]
fn restarted_worker_inherits_its_failures_and_its_neighbour_does_not() {
    let mut cluster = Cluster::new(Fixture::new());
    cluster.add_workers(1, "machine", Behavior::Busy);
    cluster.add_workers(1, "machine", Behavior::CrashesOnTask);
    cluster.run_seconds(100);
    assert_eq!(cluster.get_record().status, JobStatus::Running);
    let [worker] = &cluster.list_failing_workers()[..] else { panic!("expected one worker") };
    assert_eq!((worker.failure_count, cluster.workers[0].connection), (7, 1));
    cluster.add_workers(1, "machine", Behavior::Healthy);
    cluster.run_seconds(1);
    assert!(cluster.workers[2].has_task);
}

#[test]
fn reconnecting_worker_does_not_inherit_the_exclusion_of_its_neighbour() {
    let mut cluster = Cluster::new(Fixture::new());
    cluster.add_workers(1, "other", Behavior::Healthy);
    cluster.add_workers(1, "machine", Behavior::Busy);
    cluster.add_workers(1, "machine", Behavior::FailsAtStart);
    cluster.run_seconds(300);
    assert!(cluster.list_failing_workers()[0].retry_seconds > Some(100.0));
    let connection = cluster.workers.pop().unwrap().connection;
    cluster.fixture.crash_worker(connection);
    cluster.connect_worker(1, false);
    let connections = [0, 1].map(|index| cluster.workers[index].connection);
    cluster.fixture.advance_time(3, &connections);
    let inbox = cluster.fixture.inboxes.remove(&connections[1]).unwrap_or_default();
    assert!(inbox.iter().any(|message| matches!(message, ToWorker::SetJob(Some(_)))));
}

#[test]
fn job_fails_once_all_workers_have_failed_repeatedly() {
    for worker_count in [1, 12] {
        for (fixture, behavior, expected_message) in [
            (Fixture::new(), Behavior::FailsAtStart, "on every worker: no thread"),
            (Fixture::new(), Behavior::FailsOnTask, "1 "),
            (Fixture::create_unprepared(), Behavior::FailsOnTask, "presolve failed: no thread"),
        ] {
            let mut cluster = Cluster::new(fixture);
            cluster.add_workers(worker_count, "broken", behavior);
            cluster.run_seconds(10);
            assert_eq!(cluster.get_record().status, JobStatus::Running, "others may reconnect");
            cluster.run_seconds(60);
            let JobRecord { status, message, .. } = cluster.get_record();
            assert_eq!(*status, JobStatus::Failed, "{worker_count} times {behavior:?}");
            assert!(message.as_ref().unwrap().contains(expected_message), "{message:?}");
            assert!(cluster.workers.iter().all(|worker| worker.failure_seconds.len() >= 3));
        }
    }
}

#[test]
fn excluded_worker_returns_when_no_other_is_left() {
    let mut cluster = Cluster::new(Fixture::new());
    cluster.add_workers(1, "repaired", Behavior::FailsAtStart);
    cluster.add_workers(1, "healthy", Behavior::Healthy);
    cluster.run_seconds(300);
    assert!(cluster.list_failing_workers()[0].retry_seconds > Some(100.0));
    cluster.workers[0].behavior = Behavior::Healthy;
    let connection = cluster.workers.pop().unwrap().connection;
    cluster.fixture.send_message(connection, ToCoordinator::Goodbye);
    cluster.run_seconds(3);
    assert!(cluster.workers[0].has_task);
}
