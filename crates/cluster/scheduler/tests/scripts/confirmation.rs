//! Bounds on the whole problem, with confirmers that are lost, slow or wrong. Worker 0 is the author.

use shunter_assignment::Report;
use shunter_ledger::{Action, BlobHash, ChangeKind, JobChange, JobOptions, LimitChange, Operation};
use shunter_protocol::{
    CertificateBound, MemberStatus, SharingReport, SharingUpdate, ToCoordinator, ToWorker,
};

use crate::fixture::{Fixture, RUN, apply_action};

const NO_BOUND: f64 = f64::NEG_INFINITY;

fn get_certificate_hash() -> BlobHash {
    BlobHash::hash_bytes(b"certificate")
}

impl Fixture {
    fn create_team(member_count: u32) -> Self {
        let mut fixture = Self::create_presolved(JobOptions::default());
        (0..member_count).for_each(|connection| fixture.add_member(connection));
        fixture
    }

    fn add_member(&mut self, connection: u32) {
        self.add_idle_worker(connection, connection.into());
        self.join_team(connection);
    }

    fn join_team(&mut self, connection: u32) {
        let report = Report { thread_count: 1, ..Report::default() };
        let status = SharingReport::Status(
            MemberStatus { report, busy_thread_count: 1, tree_shortage: None }.into(),
        );
        self.send_message(connection, ToCoordinator::Sharing(RUN, status));
    }

    fn claim_bound(&mut self, bound: f64) {
        let claim = CertificateBound { blob: get_certificate_hash(), bound };
        self.send_message(0, ToCoordinator::Sharing(RUN, SharingReport::ClaimedBound(claim)));
    }

    /// Returns the job's bound afterwards.
    fn send_evaluation(&mut self, connection: u32, bound: f64) -> f64 {
        let result = CertificateBound { blob: get_certificate_hash(), bound };
        self.send_message(
            connection,
            ToCoordinator::Sharing(RUN, SharingReport::EvaluatedBound(result)),
        );
        self.ledger.get_job(RUN.job_id).unwrap().record.bound
    }

    fn take_recipients(&mut self, create_update: fn(BlobHash) -> SharingUpdate) -> Vec<u32> {
        let expected = ToWorker::Sharing(create_update(get_certificate_hash()));
        let mut recipients = Vec::new();
        for (&connection, inbox) in &mut self.inboxes {
            recipients
                .extend(inbox.extract_if(.., |message| *message == expected).map(|_| connection));
        }
        recipients
    }

    /// Returns a job that has worker 0 only, in a cluster of `worker_count`.
    fn create_team_with_guests(worker_count: u32) -> Self {
        let options = JobOptions { max_thread_count: Some(1), ..JobOptions::default() };
        let mut fixture = Self::create_presolved(options);
        fixture.add_member(0);
        (1..worker_count).for_each(|index| fixture.register_worker(index, index.into(), None));
        fixture
    }

    /// Returns the only guest with a request.
    fn take_guest(&mut self) -> u32 {
        let is_request = |message: &mut ToWorker| matches!(message, ToWorker::EvaluateAsGuest(_));
        let mut guests = Vec::new();
        for (&connection, inbox) in &mut self.inboxes {
            guests.extend(inbox.extract_if(.., is_request).map(|_| connection));
        }
        assert_eq!((guests.len(), self.take_confirmers()), (1, vec![]));
        guests[0]
    }

    fn take_confirmers(&mut self) -> Vec<u32> {
        self.take_recipients(SharingUpdate::EvaluateCertificate)
    }
}

#[test]
fn one_other_worker_confirms_a_claim_in_a_team_of_any_size() {
    for member_count in [2, 200] {
        let mut fixture = Fixture::create_team(member_count);
        fixture.claim_bound(5.0);
        assert_eq!(fixture.take_confirmers(), [1]);
        assert_eq!(fixture.send_evaluation(0, 5.0), NO_BOUND);
        assert_eq!(fixture.send_evaluation(1, 1e9), 5.0);
        assert_eq!(fixture.take_recipients(SharingUpdate::ReleaseCertificate), [0]);
        assert!(fixture.take_confirmers().is_empty() && fixture.closed.is_empty());
    }
}

#[test]
fn confirmer_is_on_another_machine_if_possible() {
    let mut fixture = Fixture::create_team(1);
    for (connection, cache_id) in [(1, 0), (2, 2)] {
        fixture.shared_cache_id = Some(cache_id);
        fixture.add_member(connection);
    }
    fixture.claim_bound(5.0);
    assert_eq!(fixture.take_confirmers(), [2]);
}

#[test]
fn only_worker_confirms_or_refutes_its_own_claim() {
    for (claim, expected_closed) in [(5.0, vec![]), (f64::INFINITY, vec![0])] {
        let mut fixture = Fixture::create_team(1);
        fixture.claim_bound(claim);
        assert_eq!(fixture.take_confirmers(), [0]);
        assert_eq!(fixture.send_evaluation(0, 5.0), 5.0);
        assert_eq!(fixture.closed, expected_closed);
    }
}

#[test]
fn claim_waits_for_a_loading_worker_until_a_timeout() {
    for is_loaded in [true, false] {
        let mut fixture = Fixture::create_team(1);
        fixture.register_worker(1, 1, None);
        fixture.claim_bound(5.0);
        fixture.advance_time(9, &[0, 1]);
        assert!(fixture.take_confirmers().is_empty());
        if is_loaded {
            fixture.join_team(1);
        }
        fixture.advance_time(1, &[0, 1]);
        assert_eq!(fixture.take_confirmers(), [u32::from(is_loaded)]);
    }
}

#[test]
fn lost_confirmer_is_replaced_at_once() {
    let mut fixture = Fixture::create_team(3);
    fixture.claim_bound(5.0);
    for connection in [1, 2] {
        assert_eq!(fixture.take_confirmers(), [connection]);
        fixture.crash_worker(connection);
    }
    assert_eq!(fixture.take_confirmers(), [0]);
    assert_eq!(fixture.send_evaluation(0, 5.0), 5.0);
}

#[test]
fn slow_confirmer_gets_a_backup_and_is_then_avoided() {
    let mut fixture = Fixture::create_team(3);
    fixture.claim_bound(5.0);
    fixture.advance_time(2, &[0, 1, 2]);
    assert_eq!(fixture.take_confirmers(), [1, 2]);
    assert_eq!(fixture.send_evaluation(2, 5.0), 5.0);
    assert_eq!(fixture.take_recipients(SharingUpdate::ReleaseCertificate), [0, 1]);
    fixture.claim_bound(6.0);
    assert_eq!(fixture.take_confirmers(), [2]);
}

#[test]
fn author_never_replaces_a_slow_confirmer() {
    let mut fixture = Fixture::create_team(2);
    fixture.claim_bound(5.0);
    fixture.advance_time(60, &[0, 1]);
    assert_eq!(fixture.take_confirmers(), [1; 5]);
    assert_eq!(fixture.send_evaluation(1, 5.0), 5.0);
}

#[test]
fn third_worker_decides_whether_the_author_or_the_confirmer_is_faulty() {
    for (third_result, expected_faulty) in [(3.0, 0), (5.0, 1)] {
        let mut fixture = Fixture::create_team(3);
        fixture.claim_bound(5.0);
        assert_eq!(fixture.send_evaluation(1, 3.0), 3.0);
        assert_eq!((fixture.take_confirmers(), fixture.closed.len()), (vec![1, 2], 0));
        assert_eq!(fixture.send_evaluation(2, third_result), third_result);
        assert_eq!(fixture.closed, [expected_faulty]);
    }
}

#[test]
fn two_workers_that_disagree_commit_the_lower_value_and_both_stay() {
    for (result, expected) in [(3.0, 3.0), (f64::NAN, NO_BOUND)] {
        let mut fixture = Fixture::create_team(2);
        fixture.claim_bound(5.0);
        fixture.send_evaluation(1, result);
        assert_eq!(fixture.send_evaluation(0, 5.0), expected);
        assert_eq!(fixture.take_recipients(SharingUpdate::ReleaseCertificate), [0]);
        assert!(fixture.closed.is_empty());
    }
}

#[test]
fn guests_refute_the_only_worker_of_a_job() {
    let mut fixture = Fixture::create_team_with_guests(3);
    fixture.claim_bound(5.0);
    assert_eq!(fixture.send_evaluation(0, 5.0), NO_BOUND);
    for _ in 0..2 {
        let guest = fixture.take_guest();
        assert!(fixture.closed.is_empty());
        assert_eq!(fixture.send_evaluation(guest, 3.0), 3.0);
    }
    assert_eq!(fixture.closed, [0]);
}

#[test]
fn author_confirms_its_claim_only_after_all_guests_have_declined_or_left() {
    let mut fixture = Fixture::create_team_with_guests(3);
    fixture.claim_bound(5.0);
    let guest = fixture.take_guest();
    fixture.send_message(guest, ToCoordinator::Sharing(RUN, SharingReport::EvaluationDeclined));
    assert_eq!(fixture.take_guest(), 3 - guest);
    fixture.crash_worker(3 - guest);
    assert_eq!(fixture.take_confirmers(), [0]);
    assert_eq!(fixture.send_evaluation(0, 5.0), 5.0);
}

#[test]
fn author_is_released_only_after_the_ledger_has_applied_its_bound() {
    let mut fixture = Fixture::create_team(2);
    fixture.claim_bound(5.0);
    fixture.is_disk_stalled = true;
    assert_eq!(fixture.send_evaluation(1, 5.0), NO_BOUND);
    assert!(fixture.take_recipients(SharingUpdate::ReleaseCertificate).is_empty());
    apply_action(&mut fixture.ledger, Action::RaiseBound(RUN.job_id, 5.0.into()));
    fixture.run_scheduler();
    assert_eq!(fixture.take_recipients(SharingUpdate::ReleaseCertificate), [0]);
}

/// A worker drops its submission with its run. The ledger refuses a bound only for a job that does not run.
#[test]
fn author_of_a_refused_bound_gets_a_new_run() {
    let mut fixture = Fixture::create_team(2);
    fixture.claim_bound(5.0);
    fixture.is_disk_stalled = true;
    fixture.send_evaluation(1, 5.0);
    fixture.inboxes.clear();
    // The scheduler sees no state between these three.
    let resume = Operation::create_change(RUN.job_id, ChangeKind::Resume, Default::default());
    let actions = [
        Operation::Cancel(RUN.job_id).into(),
        Action::RaiseBound(RUN.job_id, 5.0.into()),
        resume.into(),
    ];
    assert_eq!(
        actions.map(|action| apply_action(&mut fixture.ledger, action).is_some()),
        [true, false, true]
    );
    fixture.run_scheduler();
    let is_new_run =
        |message: &ToWorker| matches!(message, ToWorker::SetJob(Some(job)) if job.run_id != RUN);
    assert!(fixture.inboxes[&0].iter().any(is_new_run));
}

#[test]
fn guest_that_has_joined_the_job_is_released_from_its_evaluation() {
    let mut fixture = Fixture::create_team_with_guests(3);
    fixture.claim_bound(5.0);
    let slow_guest = fixture.take_guest();
    fixture.advance_time(2, &[0, 1, 2]);
    let guest = fixture.take_guest();
    // The job takes the workers of its new limit.
    let change = JobChange { max_thread_count: LimitChange::Set(None), ..Default::default() };
    let update = Operation::create_change(RUN.job_id, ChangeKind::Update, change);
    apply_action(&mut fixture.ledger, update.into());
    fixture.advance_time(1, &[0, 1, 2]);
    let is_job = |message: &ToWorker| matches!(message, ToWorker::SetJob(Some(_)));
    assert!(fixture.inboxes[&slow_guest].iter().any(is_job));
    fixture.join_team(slow_guest);
    assert_eq!(fixture.send_evaluation(guest, 5.0), 5.0);
    let expected = ToWorker::ReleaseGuest(RUN.job_id, get_certificate_hash());
    assert!(fixture.inboxes[&slow_guest].contains(&expected));
}

/// The job of the guest can have the same model, and so an offer with the same certificate.
#[test]
fn release_of_a_guest_ends_no_offer_of_its_own_job() {
    let mut fixture = Fixture::create_team_with_guests(3);
    fixture.claim_bound(5.0);
    let slow_guest = fixture.take_guest();
    fixture.advance_time(2, &[0, 1, 2]);
    let guest = fixture.take_guest();
    assert_eq!(fixture.send_evaluation(guest, 5.0), 5.0);
    assert_eq!(fixture.take_recipients(SharingUpdate::ReleaseCertificate), [0]);
    let expected = ToWorker::ReleaseGuest(RUN.job_id, get_certificate_hash());
    assert!(fixture.inboxes[&slow_guest].contains(&expected));
}
