//! Tests of states that a client cannot cause quickly, on a coordinator in this process.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use shunter_client::{
    ErrorCode, JobOptions, JobUpdate, NewToken, RESTART_WARNING, StartOutcome, Upload,
};
use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_ledger::{
    Action, Author, BlobHash, CheckedStart, Command, History, HistoryPoint, Incumbent, JobId,
    JobSpec, JobStatus, JobUpgrade, Ledger, LevelSetup, LevelSwitch, NewJob, Operation,
    Preparation, Rules,
};
use shunter_model::parse_model;
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, PROTOCOL_VERSIONS, Role};
use shunter_tree::ObjectiveLattice;
use tempfile::TempDir;

use super::{
    Service, Submission,
    start::{parse_upload, prepare_start},
    status::{CHECK_TIMEOUT_MESSAGE, describe_history, describe_job, describe_start},
};
use crate::http::memory::Reservation;

pub(super) async fn start_coordinator(
    versions: RangeInclusive<u32>,
) -> (Coordinator, Vec<Member>, TempDir) {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(MemoryNetwork::default()));
    let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator)
        .with_protocol_versions(versions);
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let mut config = CoordinatorConfig::new(ReplicaOptions::new(1, "replica:1", endpoint, disk));
    config.replica.is_standalone = true;
    let coordinator = Coordinator::start(config).await.unwrap();
    let members = vec![Member { id: 1, address: "replica:1".into() }];
    coordinator.get_replica().bootstrap(members.clone()).await.unwrap();
    let mut leadership = coordinator.get_replica().watch_leadership();
    let election = leadership.wait_for(|view| view.is_leader);
    tokio::time::timeout(Duration::from_secs(120), election).await.unwrap().unwrap();
    (coordinator, members, directory)
}

pub(crate) async fn start_service() -> (Service, TempDir) {
    let (coordinator, members, directory) = start_coordinator(PROTOCOL_VERSIONS).await;
    // A read raises the cluster version, as before every submit. Jobs of an earlier version may be retired.
    coordinator.read(|_| ()).await.unwrap();
    (Service::new(coordinator, members), directory)
}

#[tokio::test]
async fn start_stays_pending_in_a_stopped_job_only_if_its_check_timed_out() {
    let (service, _directory) = start_service().await;
    let blob = service.coordinator.put_blob("content".into()).await.unwrap();
    for (id, message, expected) in
        [(1, CHECK_TIMEOUT_MESSAGE, StartOutcome::Pending), (2, "", StartOutcome::Ignored)]
    {
        let (name, options, metadata) = Default::default();
        let spec = JobSpec {
            settings: None,
            request_id: id.to_string(),
            name,
            model: blob,
            options,
            metadata,
        };
        let starts = vec![CheckedStart::create_pending(blob, message.to_owned())];
        let job = NewJob { starts, ..NewJob::from_spec(spec) };
        for operation in [Operation::Submit(job), Operation::Cancel(JobId(id))] {
            service.coordinator.propose(operation.into()).await.unwrap();
        }
        let record = service.read_record(JobId(id)).await.unwrap();
        assert!(!record.status.is_active());
        assert_eq!(describe_start(&record, &record.starts[0], None).outcome, expected);
    }
}

#[tokio::test]
async fn request_above_half_of_the_memory_limit_frees_the_cached_model() {
    let (service, _directory) = start_service().await;
    let text = "Minimize\n x\nSubject To\n x >= 1\nEnd\n";
    let parsed = parse_model(text.as_bytes(), "model.lp", None).unwrap();
    let blob = service.coordinator.put_blob(parsed.model.encode_blob().into()).await.unwrap();
    let model = Arc::downgrade(&service.load_model_blob(blob).await.unwrap());
    let (reservation, mut is_cached) = (Reservation::new(&service, Default::default()), Vec::new());
    while reservation.add_bytes(16 << 20).await.is_ok() {
        is_cached.push(model.strong_count() > 0);
    }
    let cached_count = is_cached.iter().filter(|&&flag| flag).count();
    assert!(cached_count > 0);
    assert_eq!(cached_count, is_cached.len() / 2);
}

#[tokio::test]
async fn refuted_bound_is_reported_nowhere() {
    let (service, _directory) = start_service().await;
    for relax_rows in [Vec::new(), vec!["*".to_owned()]] {
        let text = "Minimize\n x\nSubject To\n x >= 1\nEnd\n";
        let model = parse_model(text.as_bytes(), "model.lp", None).unwrap();
        let options = JobOptions { relax_rows, ..JobOptions::default() };
        let (start, fix, decomposition, variable_keys) = Default::default();
        let submission = Submission { model, options, start, fix, decomposition, variable_keys };
        let id = service.submit_job(submission, None).await.unwrap().job_id.parse().unwrap();
        let mut record = service.read_record(id).await.unwrap();
        (record.status, record.levels.guide) = (JobStatus::Failed, None);
        record.incumbent = Some(Incumbent { objective: 2.0, ..Incumbent::default() });
        for (bound, is_reported) in [(1.0, true), (3.0, false)] {
            record.bound = bound;
            let job = describe_job(&record).unwrap();
            if let Some(level) = job.levels.first() {
                assert_eq!(level.bound.is_some(), is_reported);
                continue;
            }
            let (unix_ms, running_seconds, objective, node_count, open_node_count, thread_seconds) =
                Default::default();
            let points = vec![HistoryPoint {
                unix_ms,
                running_seconds,
                objective,
                bound,
                node_count,
                open_node_count,
                thread_seconds,
            }];
            let history = describe_history(&record, &job, &History { points, outages: Vec::new() });
            let values = [job.bound, job.gap, history.progress[0].bound];
            assert_eq!(values.map(|value| value.is_some()), [is_reported; 3]);
        }
    }
}

#[test]
fn refuted_leaf_withdraws_the_bounds_of_all_levels() {
    let (job, blob, mut ledger) = (JobId(1), BlobHash([0; 32]), Ledger::default());
    let level = serde_json::json!({"name": "level", "scale": 1.0});
    let metadata = serde_json::json!({
        "model": {
            "name": "", "hash": "", "is_maximization": false, "row_count": 1, "column_count": 1,
            "integer_count": 1, "nonzero_count": 1, "fixed_count": 0,
        },
        "options": {},
        "warnings": [],
        "levels": [level, level],
    });
    let ((request_id, name, options), metadata) = (Default::default(), metadata.to_string().into());
    let spec = JobSpec { settings: None, request_id, name, model: blob, options, metadata };
    let create_solution = |objective| Incumbent { objective, ..Incumbent::default() };
    let setup = LevelSetup {
        model: BlobHash([1; 32]),
        previous_objective: Some(5.0),
        solution: Some(create_solution(100.0)),
        unrepaired_starts: Vec::new(),
        previous_limit: Some(5.0),
        candidate_key: None,
    };
    let mut apply_actions = |actions: Vec<Action>| {
        for action in actions {
            ledger
                .apply(Command {
                    unix_ms: 0,
                    term_id: None,
                    clocks: Vec::new(),
                    run_id: None,
                    action,
                })
                .unwrap();
        }
        describe_job(&ledger.get_job(job).unwrap().record).unwrap()
    };
    let status = apply_actions(vec![
        Action::AdoptRules(Rules::LATEST),
        Operation::Submit(NewJob { level_bounds: vec![1.0, 100.0], ..NewJob::from_spec(spec) })
            .into(),
        Action::CommitSolution(job, create_solution(5.0)),
        Action::SwitchLevel(job, LevelSwitch { index: 1, setup: Some(setup) }),
        Action::SwitchLevel(job, LevelSwitch { index: 0, setup: None }),
    ]);
    assert_eq!((status.bound, status.levels[1].is_proven), (Some(100.0), true));
    let status =
        apply_actions(vec![Action::RefuteLeaf { job, solution: None, message: String::new() }]);
    assert_eq!((status.objective, status.bound, status.gap), (Some(100.0), None, None));
    assert!(status.levels.iter().all(|level| level.bound.is_none() && !level.is_proven));
    assert_eq!(status.earlier_result.unwrap().bound, Some(100.0));
}

#[tokio::test]
async fn restarted_job_adds_no_tolerance_twice() {
    let (service, _directory) = start_service().await;
    let create_submission = |start: Option<&'static str>| {
        let text = "Minimize multi-objectives\n uncovered: Priority=2 AbsTol=1\n skip\n cost: Priority=1\n \
                    duty\nSubject To\n duty + skip >= 5\nGenerals\n duty skip\nEnd\n";
        let model = parse_model(text.as_bytes(), "model.lp", None).unwrap();
        let start =
            start.map(|text| Upload { file_name: "start.sol".into(), content: text.into() });
        let (options, fix, decomposition, variable_keys) = Default::default();
        Submission { model, options, start, fix, decomposition, variable_keys }
    };
    let wait_for_last_level = async |id: &str| loop {
        let job = service.get_job(id).await.unwrap();
        match job.objective {
            Some(objective) => return (job.levels[0].objective, objective),
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    service.submit_job(create_submission(Some("skip 0\nduty 5\n")), None).await.unwrap();
    assert_eq!(wait_for_last_level("1").await, (Some(0.0), 5.0));
    let update = JobUpdate { start: Some("skip 1\nduty 4\n".into()), ..JobUpdate::default() };
    service.update_job("1", update, None).await.unwrap();
    let job = service.replace_job_keeping_solution("1", create_submission(None)).await.unwrap();
    assert_eq!(job.levels[0].objective, Some(0.0));
    assert_eq!(wait_for_last_level("2").await, (Some(0.0), 4.0));
}

fn create_submission(text: &str, options: JobOptions) -> Submission {
    let model = parse_model(text.as_bytes(), "model.lp", None).unwrap();
    let (start, fix, decomposition, variable_keys) = Default::default();
    Submission { model, options, start, fix, decomposition, variable_keys }
}

#[tokio::test]
async fn lattice_after_the_verdict_restarts_an_upgraded_job() {
    let (coordinator, members, _directory) = start_coordinator(4..=4).await;
    let service = Service::new(coordinator, members);
    let text = "Minimize\n 0.009 b + 1e9 shortage\nSubject To\n \
                1234567.89 a + 1234567.89 b + 1234567.89 c + shortage = 2469135.78\n\
                Binaries\n a b c\nEnd\n";
    service.submit_job(create_submission(text, JobOptions::default()), None).await.unwrap();
    let (id, blob) = (JobId(1), service.coordinator.put_blob("content".into()).await.unwrap());
    let get_record = || service.find_local_record(id).unwrap();
    let wait_for_verdict = async {
        while service.find_verdict(&get_record()).is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait_for_verdict).await.unwrap();
    assert_eq!(service.find_verdict(&get_record()), Some(JobUpgrade::Keep));

    // A worker of 0.3.0 presolves the job before the cluster version rises.
    let lattice = Some(ObjectiveLattice { step: 1.23456789e15, offset: 0.0 });
    let presolve = Action::Prepare(id, Preparation::Presolved { blob, lattice });
    service.coordinator.propose(presolve).await.unwrap();
    assert_eq!(get_record().lattice, lattice);
    service.coordinator.propose(Action::AdoptRules(Rules::LATEST)).await.unwrap();
    let wait_for_check = async {
        while service.is_check_pending(id) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait_for_check).await.unwrap();
    assert_eq!(get_record().lattice, None);
    assert!(service.get_job("1").await.unwrap().warnings.contains(&RESTART_WARNING.to_owned()));
}

#[tokio::test]
async fn plan_that_sets_a_limit_is_completed_without_remaining_time() {
    // `lower` contradicts `upper` by `w0`, which is 3e-16. The chain makes the completion slow.
    let scales = (0..4).map(|index| format!(" 10000 w{index} - w{} = 0\n", index + 1));
    let chain = (0..2500).map(|index| format!(" y{index} - y{} = 0\n", index + 1));
    let text = format!(
        "Minimize\n y0 + 2 z\nSubject To\n{} lower: y0 + z - w0 >= 1\n upper: y2500 + z <= 1\n\
         Bounds\n w4 = 3\nEnd\n",
        String::from_iter(scales.chain(chain))
    );
    let (service, _directory) = start_service().await;
    let relax_rows = vec!["lower".to_owned(), "upper".to_owned()];
    let submission = create_submission(&text, JobOptions { relax_rows, ..JobOptions::default() });
    service.submit_job(submission, None).await.unwrap();
    let mut record = service.read_record(JobId(1)).await.unwrap();
    let model = service.load_model(&record).await.unwrap();
    // A guide supplies such a plan, whose violation is hidden in a rounding error.
    let plan = "=obj= 0\nz 1\nw0 3e-16\nw1 3e-12\nw2 3e-8\nw3 3e-4\nw4 3\n";
    let upload = Upload { file_name: "plan.sol".into(), content: plan.into() };
    let plan = parse_upload(&upload, &model.linear).unwrap();
    let values = prepare_start(&model, &plan).feasible_values.unwrap();
    let verdict =
        service.coordinator.build_incumbent(record.get_search_model(), None, None, values);
    record.incumbent = Some(verdict.await.unwrap().unwrap());
    assert_eq!(record.get_objective(), Some(0.0));

    record.spec.options.time_limit_seconds = Some(0.0);
    let switch = service.prepare_switch(&record, 1, false, &[]).await.unwrap();
    let limit = switch.setup.unwrap().previous_limit.unwrap();
    assert!(switch.index == 1 && limit >= 3e-16, "the limit of the violation is {limit}");
}

#[tokio::test]
async fn forbidden_replacement_does_not_take_the_solution_lock() {
    let (service, _directory) = start_service().await;
    let create_submission = |options| {
        let text = "Minimize\n x\nSubject To\n x >= 1\nEnd\n";
        let model = parse_model(text.as_bytes(), "model.lp", None).unwrap();
        let (start, fix, decomposition, variable_keys) = Default::default();
        Submission { model, options, start, fix, decomposition, variable_keys }
    };
    let id =
        service.submit_job(create_submission(JobOptions::default()), None).await.unwrap().job_id;
    let token = NewToken {
        user: "other".to_owned(),
        role: shunter_client::Role::Submitter,
        limits: Default::default(),
        token: None,
    };
    let token = service.create_token(token).await.unwrap().token.unwrap();
    let other =
        service.clone().with_author(Author::UserToken(BlobHash::hash_bytes(token.as_bytes())));
    // A commit of the owner's job holds this guard. A writer would wait for it, and block all later ones.
    let _shared = service.coordinator.get_solution_lock(id.parse().unwrap()).read_owned().await;
    let replacement = other.replace_job(&id, create_submission(JobOptions::default()));
    let result = tokio::time::timeout(Duration::from_secs(60), replacement).await;
    assert_eq!(result.unwrap().unwrap_err().code, ErrorCode::Forbidden);
}
