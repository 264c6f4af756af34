//! Worker 0 closes the down child of the root, and other workers search it again.

use shunter_ledger::{JobOptions, JobRecord, JobStatus};
use shunter_protocol::{RepetitionResult, SharingReport, SharingUpdate, ToCoordinator, ToWorker};
use shunter_scheduler::Scheduler;
use shunter_tree::{Branch, Decision, Side, Subtree, SubtreeNode};

use crate::fixture::{Fixture, RUN, create_load, create_report};

const BRANCH: Branch = Branch { column: 0, value: 0 };

impl Fixture {
    fn close_leaf(is_counting: bool, search_seconds: f64) -> Self {
        let mut fixture =
            Self::create_presolved(JobOptions { is_counting, ..JobOptions::default() });
        (0..3).for_each(|connection| fixture.add_idle_worker(connection, connection.into()));
        let closed = SubtreeNode::Closed { solution_count: if is_counting { 7 } else { 0 } };
        let nodes = vec![SubtreeNode::Branch(BRANCH), closed, SubtreeNode::Open { bound: 1.0 }];
        let subtree = Subtree::try_from(nodes).unwrap();
        for connection in [1, 2, 0] {
            let mut report = create_report(connection.into(), 0, fixture.root, subtree.clone());
            report.batch.refinements.retain(|_| connection == 0);
            report.batch.statistics.thread_seconds.search = search_seconds;
            let load = create_load(1, u32::from(connection == 0));
            fixture.send_message(connection, ToCoordinator::Checkpoint(RUN, report, load));
        }
        fixture.advance_time(1, &[0, 1, 2]);
        fixture
    }

    fn take_repeaters(&mut self) -> Vec<u32> {
        let mut repeaters = Vec::new();
        for (&connection, inbox) in &mut self.inboxes {
            inbox.retain(|message| {
                let ToWorker::Sharing(SharingUpdate::RepeatLeaf(repetition)) = message else {
                    return true;
                };
                assert_eq!(repetition.path, [Decision { branch: BRANCH, side: Side::Down }]);
                repeaters.push(connection);
                false
            });
        }
        repeaters
    }

    fn send_repetition(&mut self, connection: u32, result: RepetitionResult) -> &JobRecord {
        self.send_message(
            connection,
            ToCoordinator::Sharing(RUN, SharingReport::RepeatedLeaf(result)),
        );
        &self.ledger.get_job(RUN.job_id).unwrap().record
    }
}

#[test]
fn short_search_has_no_repetition() {
    assert!(Fixture::close_leaf(true, 1.0).take_repeaters().is_empty());
}

#[test]
fn third_worker_decides_between_two_counts() {
    for (third_count, expected_faulty, expected_status, expected_count) in [
        (7, vec![1], JobStatus::Running, 7),
        (8, vec![0], JobStatus::Failed, 0),
        (6, vec![], JobStatus::Running, 7),
    ] {
        let mut fixture = Fixture::close_leaf(true, 10.0);
        assert_eq!(fixture.take_repeaters(), [1]);
        assert!(fixture.send_repetition(1, RepetitionResult::PartialCount(8)).is_running());
        assert_eq!(fixture.take_repeaters(), [2]);
        let record = fixture.send_repetition(2, RepetitionResult::Closed(third_count));
        assert_eq!((record.status, record.solution_count), (expected_status, expected_count));
        assert_eq!(fixture.closed, expected_faulty);
    }
}

#[test]
fn only_a_verified_solution_refutes_a_leaf() {
    for (values, expected_faulty, expected) in [
        ("feasible", 0, (JobStatus::Failed, Some(5.0), f64::NEG_INFINITY)),
        ("infeasible", 1, (JobStatus::Running, None, 1.0)),
    ] {
        let mut fixture = Fixture::close_leaf(false, 10.0);
        assert_eq!(fixture.take_repeaters(), [1]);
        let result = RepetitionResult::Solution { objective: 5.0, values: values.into() };
        assert!(fixture.send_repetition(2, result.clone()).is_running());
        let record = fixture.send_repetition(1, result);
        assert_eq!((record.status, record.get_objective(), record.bound), expected);
        assert_eq!(fixture.closed, [expected_faulty]);
    }
}

#[test]
fn refutation_whose_proposal_is_lost_commits_under_the_next_leader() {
    let solution = RepetitionResult::Solution { objective: 5.0, values: "feasible".into() };
    for (is_counting, results, expected_objective) in
        [(false, vec![solution], Some(5.0)), (true, vec![RepetitionResult::Closed(8); 2], None)]
    {
        let mut fixture = Fixture::close_leaf(is_counting, 10.0);
        fixture.is_disk_stalled = true;
        let last_repeater = results.len() as u32;
        for (repeater, result) in (1..).zip(results) {
            assert!(fixture.send_repetition(repeater, result).is_running());
        }
        let Some(refutation) =
            fixture.inboxes[&last_repeater].iter().find_map(|message| match message {
                ToWorker::Sharing(SharingUpdate::RetainRefutation(refutation)) => {
                    Some(refutation.clone())
                }
                _ => None,
            })
        else {
            panic!("the repeater has no copy of the refutation")
        };
        fixture.scheduler = Scheduler::new(Default::default(), &fixture.ledger, Default::default());
        fixture.is_disk_stalled = false;
        fixture.register_worker(3, last_repeater.into(), None);
        let report = SharingReport::RetainedRefutation(refutation);
        fixture.send_message(3, ToCoordinator::Sharing(RUN, report));
        let record = &fixture.ledger.get_job(RUN.job_id).unwrap().record;
        assert_eq!(
            (record.status, record.get_objective()),
            (JobStatus::Failed, expected_objective)
        );
    }
}
