use proptest::{collection::vec, prelude::*};

use super::*;

const LARGE_JOB: JobDemand = JobDemand {
    priority: 0,
    has_deadline: false,
    useful_thread_count: u64::MAX,
    max_thread_count: u64::MAX,
    quota: None,
};
const SMALL_JOB: JobDemand = JobDemand { useful_thread_count: 1, ..LARGE_JOB };

fn create_workers(job_indices: &[Option<usize>], is_recent: bool) -> Vec<WorkerSupply> {
    let create_worker = |job_index: &Option<usize>| WorkerSupply {
        thread_count: 4,
        share: job_index.map(|job_index| Share { job_index, thread_count: 4 }),
        is_recent,
        move_cost: 0,
    };
    job_indices.iter().map(create_worker).collect()
}

fn sum_threads(job_count: usize, shares: &[Option<Share>]) -> Vec<u64> {
    let mut totals = vec![0; job_count];
    shares
        .iter()
        .flatten()
        .for_each(|share| totals[share.job_index] += u64::from(share.thread_count));
    totals
}

fn allocate_threads(jobs: &[JobDemand], workers: &[WorkerSupply]) -> Vec<u64> {
    sum_threads(jobs.len(), &allocate_workers(jobs, workers, |_, _| true))
}

#[test]
fn later_jobs_get_one_worker_and_what_earlier_ones_cannot_use() {
    let workers = create_workers(&[None; 4], false);
    assert_eq!(allocate_threads(&[LARGE_JOB, LARGE_JOB], &workers), [12, 4]);
    assert_eq!(allocate_threads(&[SMALL_JOB, LARGE_JOB], &workers), [4, 12]);
    assert_eq!(allocate_threads(&[SMALL_JOB, SMALL_JOB], &workers), [12, 4]);
    assert_eq!(
        allocate_threads(&[JobDemand { max_thread_count: 6, ..LARGE_JOB }, LARGE_JOB], &workers),
        [6, 8]
    );
}

#[test]
fn each_of_1000_jobs_gets_one_of_1000_workers() {
    let workers = create_workers(&[Some(0); 1000], true);
    assert_eq!(allocate_threads(&[LARGE_JOB; 1000], &workers), [4; 1000]);
}

#[test]
fn jobs_of_one_user_share_a_quota() {
    let limited = JobDemand { quota: Some(Quota { user_index: 0, thread_count: 10 }), ..LARGE_JOB };
    let workers = create_workers(&[None; 6], false);
    assert_eq!(allocate_threads(&[limited, limited, LARGE_JOB], &workers), [6, 4, 12]);
    assert_eq!(allocate_threads(&[limited; 4], &workers), [4, 4, 2, 0]);
}

#[test]
fn deadline_reserves_a_worker_only_within_its_priority() {
    let due_job = JobDemand { has_deadline: true, ..LARGE_JOB };
    let workers = create_workers(&[Some(0); 2], true);
    assert_eq!(allocate_threads(&[LARGE_JOB, LARGE_JOB, due_job, due_job], &workers), [4, 0, 4, 0]);
    assert_eq!(
        allocate_threads(&[JobDemand { priority: 1, ..LARGE_JOB }, due_job], &workers),
        [8, 0]
    );
}

#[test]
fn only_a_higher_priority_takes_a_recent_worker() {
    let [recent, settled] =
        [true, false].map(|is_recent| create_workers(&[Some(0), Some(1), Some(1)], is_recent));
    assert_eq!(allocate_threads(&[LARGE_JOB, LARGE_JOB], &recent), [4, 8]);
    assert_eq!(allocate_threads(&[LARGE_JOB, LARGE_JOB], &settled), [8, 4]);
    assert_eq!(
        allocate_threads(&[JobDemand { priority: 1, ..LARGE_JOB }, LARGE_JOB], &recent),
        [12, 0]
    );
}

#[test]
fn cheapest_worker_of_the_last_claim_moves() {
    let jobs = [
        JobDemand { priority: 1, ..SMALL_JOB },
        LARGE_JOB,
        JobDemand { has_deadline: true, ..LARGE_JOB },
    ];
    let mut workers = create_workers(&[Some(1), Some(1), Some(1), Some(2)], false);
    (workers[0].move_cost, workers[2].move_cost) = (3, 1);
    let shares = allocate_workers(&jobs, &workers, |_, _| true);
    assert_eq!(Vec::from_iter(shares.iter().flatten().map(|share| share.job_index)), [1, 0, 1, 2]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40_000))]

    #[test]
    fn allocation_meets_the_limits_wastes_no_worker_and_is_stable(
        job_fields in vec((0..3, any::<bool>(), 1..20u64, 1..30u64, 0..4usize), 1..6),
        quotas in prop_oneof![Just(Vec::new()), vec(1..20u64, 2)],
        worker_fields in vec((1..6u32, 0..8usize, any::<bool>(), 0..3u32, 0..20usize), 0..10),
    ) {
        let user_count = quotas.len().min(job_fields.len());
        let mut jobs = Vec::from_iter(job_fields.into_iter().map(|(priority, has_deadline, useful, limit, user_index)| {
            let quota = quotas[..user_count].get(user_index).map(|&thread_count| Quota { user_index, thread_count });
            JobDemand { priority, has_deadline, useful_thread_count: useful, max_thread_count: limit, quota }
        }));
        jobs.sort_by_key(|job| Reverse(job.priority));
        let mut workers = Vec::from_iter(worker_fields.iter().map(|&(thread_count, job_index, is_recent, move_cost, _)| {
            let share = (job_index < jobs.len()).then_some(Share { job_index, thread_count });
            WorkerSupply { thread_count, share, is_recent, move_cost }
        }));
        let is_eligible = |job_index: usize, index: usize| worker_fields[index].4 != job_index;
        let mut round_count = 0;
        loop {
            let shares = allocate_workers(&jobs, &workers, is_eligible);
            let totals = sum_threads(jobs.len(), &shares);
            let is_stable = workers.iter().map(|worker| worker.share).eq(shares.iter().copied());
            // A worker that exceeds a quota first has to leave its job.
            let may_be_free = !is_stable && jobs.iter().any(|job| job.quota.is_some());
            for (job_index, (job, &total)) in jobs.iter().zip(&totals).enumerate() {
                prop_assert!(total <= job.max_thread_count);
                let has_free_worker = (0..workers.len()).any(|index| shares[index].is_none() && is_eligible(job_index, index));
                let spare_quota = job.quota.map(|quota| {
                    let is_same_user = |other: &JobDemand| other.quota.is_some_and(|other| other.user_index == quota.user_index);
                    let user_total: u64 = jobs.iter().zip(&totals).filter(|(other, _)| is_same_user(other)).map(|(_, total)| total).sum();
                    quota.thread_count as i64 - user_total as i64
                });
                prop_assert!(spare_quota.is_none_or(|count| count >= 0));
                prop_assert!(total == job.max_thread_count || spare_quota == Some(0) || !has_free_worker || may_be_free);
            }
            if is_stable {
                break;
            }
            round_count += 1;
            prop_assert!(round_count <= jobs.len() + 1, "the workers keep moving");
            for (index, share) in shares.into_iter().enumerate() {
                prop_assert!(share.is_none_or(|share| is_eligible(share.job_index, index)));
                workers[index].share = share;
            }
        }
    }
}
