//! Divides whole workers among jobs. It is a pure function.
//!
//! Each job makes several claims, and all claims have one order. A claim keeps the workers that its job
//! has, then takes free ones, then those of the last claims. See `journal/decisions/several-jobs.md`.

use std::cmp::Reverse;

#[derive(Clone, Copy, Debug)]
pub(crate) struct JobDemand {
    pub priority: i32,
    pub has_deadline: bool,
    /// Further threads go to this job only if no other job can use them.
    pub useful_thread_count: u64,
    pub max_thread_count: u64,
    pub quota: Option<Quota>,
}

/// Limits the threads of all jobs with a quota of the same user.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quota {
    /// Below the number of jobs.
    pub user_index: usize,
    pub thread_count: u64,
}

/// The threads of one worker that search for one job. Its other threads are idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Share {
    pub job_index: usize,
    pub thread_count: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct WorkerSupply {
    pub thread_count: u32,
    pub share: Option<Share>,
    /// Whether it joined its job so recently that an earlier job of that priority has to wait for it.
    pub is_recent: bool,
    /// Among the workers of one job, and among the free ones, those with the lowest cost move first.
    pub move_cost: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum ClaimKind {
    /// One worker. Each job of a priority gets it before any gets a second.
    Reservation,
    Demand,
    Surplus,
}

#[derive(Clone, Copy)]
struct Claim {
    job_index: usize,
    kind: ClaimKind,
    /// Includes the threads of the job's earlier claims.
    thread_count: u64,
}

/// Returns the share of each worker. `jobs` are in the order of the queue, and `is_eligible` takes the
/// indices of a job and a worker.
pub(crate) fn allocate_workers(
    jobs: &[JobDemand],
    workers: &[WorkerSupply],
    is_eligible: impl Fn(usize, usize) -> bool,
) -> Vec<Option<Share>> {
    let claims = list_claims(jobs);
    let members = list_members(jobs.len(), workers, &is_eligible);
    let holders = find_holders(&claims, &members, workers);
    // The free workers are last, after those of the last claim.
    let mut candidates = Vec::from_iter(0..workers.len());
    candidates.sort_by_key(|&index| (holders[index], Reverse(workers[index].move_cost), index));
    let (mut shares, mut totals) = (vec![None; workers.len()], vec![0; jobs.len()]);
    let mut user_totals = vec![0; jobs.len()];
    for (claim_index, claim) in claims.iter().enumerate() {
        let (job_index, job) = (claim.job_index, &jobs[claim.job_index]);
        let can_take = |&&index: &&usize| {
            let is_released =
                claims.get(holders[index]).is_none_or(|holder| match (claim.kind, holder.kind) {
                    // The holder has had its turn, and has not kept the worker.
                    _ if holders[index] < claim_index => true,
                    (ClaimKind::Surplus, _) => false,
                    (ClaimKind::Demand, ClaimKind::Demand) => {
                        !workers[index].is_recent || jobs[holder.job_index].priority < job.priority
                    }
                    _ => true,
                });
            is_released && is_eligible(job_index, index)
        };
        for &index in members[job_index].iter().chain(candidates.iter().rev().filter(can_take)) {
            let quota_count = job.quota.map_or(u64::MAX, |quota| {
                quota.thread_count.saturating_sub(user_totals[quota.user_index])
            });
            if totals[job_index] >= claim.thread_count || quota_count == 0 {
                break;
            }
            shares[index].get_or_insert_with(|| {
                let thread_count = (job.max_thread_count - totals[job_index])
                    .min(quota_count)
                    .min(workers[index].thread_count.into());
                job.quota.inspect(|quota| user_totals[quota.user_index] += thread_count);
                totals[job_index] += thread_count;
                Share { job_index, thread_count: thread_count as u32 }
            });
        }
        while candidates.pop_if(|index| shares[*index].is_some()).is_some() {}
    }
    shares
}

fn list_claims(jobs: &[JobDemand]) -> Vec<Claim> {
    let create_claim = |job_index: usize, kind, thread_count: u64| Claim {
        job_index,
        kind,
        thread_count: thread_count.min(jobs[job_index].max_thread_count),
    };
    let (mut claims, indices) = (Vec::new(), Vec::from_iter(0..jobs.len()));
    for group in indices.chunk_by(|&a, &b| jobs[a].priority == jobs[b].priority) {
        let mut reservations = group.to_vec();
        reservations[1..].sort_by_key(|&index| !jobs[index].has_deadline);
        for index in reservations {
            claims.push(create_claim(index, ClaimKind::Reservation, 1));
        }
        for &index in group {
            claims.push(create_claim(index, ClaimKind::Demand, jobs[index].useful_thread_count));
        }
    }
    claims.extend(indices.iter().map(|&index| create_claim(index, ClaimKind::Surplus, u64::MAX)));
    claims
}

/// Returns the workers of each job in the order in which it keeps them. Only the last share of a job
/// can be a part of a worker.
fn list_members(
    job_count: usize,
    workers: &[WorkerSupply],
    is_eligible: impl Fn(usize, usize) -> bool,
) -> Vec<Vec<usize>> {
    let mut members = vec![Vec::new(); job_count];
    for (index, worker) in workers.iter().enumerate() {
        if let Some(share) = worker.share.filter(|share| is_eligible(share.job_index, index)) {
            members[share.job_index].push(index);
        }
    }
    let get_rank = |&index: &usize| {
        let WorkerSupply { thread_count, share, move_cost, .. } = workers[index];
        (share.is_some_and(|share| share.thread_count < thread_count), Reverse(move_cost))
    };
    members.iter_mut().for_each(|indices| indices.sort_by_key(get_rank));
    members
}

/// Returns the index of the claim that each worker serves now, or `claims.len()` for a free one.
fn find_holders(claims: &[Claim], members: &[Vec<usize>], workers: &[WorkerSupply]) -> Vec<usize> {
    let mut holders = vec![claims.len(); workers.len()];
    let mut cursors = Vec::from_iter(members.iter().map(|indices| (indices.iter(), 0)));
    for (claim_index, claim) in claims.iter().enumerate() {
        let (indices, total) = &mut cursors[claim.job_index];
        while *total < claim.thread_count
            && let Some(&index) = indices.next()
        {
            holders[index] = claim_index;
            *total += u64::from(workers[index].thread_count);
        }
    }
    holders
}

#[cfg(test)]
mod tests;
