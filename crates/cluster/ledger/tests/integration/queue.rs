//! The queue ends each job at its deadline, without visiting every job for every command.

use shunter_ledger::*;

fn create_job(index: u64, deadline_unix_ms: Option<u64>) -> Operation {
    Operation::Submit(NewJob::from_spec(JobSpec {
        settings: None,
        request_id: index.to_string(),
        name: String::new(),
        model: BlobHash::hash_bytes(b"model"),
        options: JobOptions { deadline_unix_ms, ..JobOptions::default() },
        metadata: "".into(),
    }))
}

fn apply_operation(ledger: &mut Ledger, operation: Operation, unix_ms: u64) {
    ledger
        .apply(Command {
            unix_ms,
            term_id: None,
            run_id: None,
            clocks: Vec::new(),
            action: operation.into(),
        })
        .ok();
}

proptest::proptest! {
    /// The clock also steps back, as it can with a new leader.
    #[test]
    fn queue_holds_the_active_jobs_and_none_past_its_deadline(
        steps in proptest::collection::vec((0..7, 1..9u64, 0..40u64, 0..4u64), 1..80),
    ) {
        let mut ledger = Ledger::default();
        for (index, (kind, id, delay_ms, offset_ms)) in (0..).zip(steps) {
            let (job, unix_ms) = (JobId(id), index + offset_ms);
            let deadline = (delay_ms < 30).then_some(unix_ms + delay_ms);
            let change = JobChange { deadline_unix_ms: LimitChange::Set(deadline), ..JobChange::default() };
            let operation = match kind {
                0 => Operation::Change { job, kind: ChangeKind::Update, change, start: None },
                1 => Operation::Change { job, kind: ChangeKind::Resume, change, start: None },
                2 => Operation::Cancel(job),
                3 => Operation::Delete(job),
                _ => create_job(index, deadline),
            };
            if index % 17 == 0 {
                ledger = Ledger::decode_snapshot(&ledger.encode_snapshot()).unwrap();
            }
            apply_operation(&mut ledger, operation, unix_ms);
            for Job { record, .. } in ledger.iter_jobs() {
                let count = ledger.iter_queue().filter(|job| job.record.id == record.id).count();
                assert_eq!(count, usize::from(record.status.is_active()));
                let deadline = record.spec.options.deadline_unix_ms.unwrap_or(u64::MAX);
                assert!(count == 0 || deadline > unix_ms);
                assert!(record.status != JobStatus::TimeLimit || Some(deadline) <= record.finished_unix_ms);
            }
        }
    }
}

/// With a visit of each job for each command, this takes 5e9 visits.
#[test]
fn long_queue_replays_and_expires() {
    const JOB_COUNT: u64 = 100_000;
    let mut ledger = Ledger::default();
    for index in 0..JOB_COUNT {
        apply_operation(&mut ledger, create_job(index, (index % 2 == 1).then_some(index + 1)), 0);
    }
    apply_operation(&mut ledger, create_job(JOB_COUNT, None), JOB_COUNT);
    assert_eq!(ledger.iter_queue().len() as u64, JOB_COUNT / 2 + 1);
}
