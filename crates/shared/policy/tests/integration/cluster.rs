//! The policy with the allocators of all its processes, whose tasks never end by themselves.

use std::time::Duration;

use shunter_assignment::{
    Assignment, ByKind, Diver, Report, TaskKind, TaskKind::*, get_report_interval,
};
use shunter_policy::{Policy, Slot, ThreadAllocator};

const STEP: Duration = Duration::from_millis(20);
/// These kinds run one task, on as many threads as they get.
const MULTITHREADED_KINDS: [TaskKind; 3] = [Relax, Construct, PassMessages];

struct Process {
    allocator: ThreadAllocator,
    slots: Vec<Option<Slot>>,
    assignment: Assignment,
    demands: ByKind<usize>,
    claims: ByKind<f32>,
    thread_seconds: ByKind<f64>,
}

impl Process {
    fn run_step(&mut self, now: Duration) {
        let allocator = &mut self.allocator;
        allocator.advance_time(now);
        let mut demands = self.demands;
        demands[Relax] *= usize::from(self.assignment.is_combiner[Relax]);
        for kind in [Construct, PassMessages] {
            demands[kind] *= usize::from(self.assignment.get_diver_index(kind).is_some());
        }
        let shares = self.assignment.shares.map(|kind, share| share.apply_claim(self.claims[kind]));
        allocator.set_demands(demands, shares);
        allocator.preempt_tasks();
        let thread_count = self.slots.len();
        for (index, slot) in self.slots.iter_mut().enumerate() {
            match *slot {
                Some(Slot::Task(kind)) if allocator.is_preempted(index) || demands[kind] == 0 => {
                    allocator.finish_task(index);
                    *slot = None;
                }
                Some(Slot::Task(kind)) if MULTITHREADED_KINDS.contains(&kind) => {
                    allocator.reserve_threads(index, thread_count - 1);
                }
                Some(Slot::Reserved(kind)) if allocator.try_release_thread(kind) => *slot = None,
                _ => {}
            }
            if slot.is_none() {
                *slot = allocator.choose_slot(|_| true);
                slot.inspect(|&slot| allocator.occupy_slot(index, slot));
            }
        }
    }

    fn count_threads(&self, kind: TaskKind) -> usize {
        let slots = self.slots.iter().flatten();
        slots.filter(|(Slot::Task(other) | Slot::Reserved(other))| *other == kind).count()
    }
}

struct Cluster {
    policy: Policy<usize>,
    processes: Vec<Process>,
    objective: Option<f64>,
    /// In each report.
    improvement_gain: f64,
    /// Of the relaxation, in each second.
    bound_gain: f64,
    now: Duration,
    report_at: Duration,
}

impl Cluster {
    /// Two dives and a repair claim most threads of each process.
    fn new(process_count: usize, thread_count: usize) -> Self {
        let create_process = |_| {
            let (mut demands, mut claims) = (ByKind::default(), ByKind::default());
            (demands[Relax], demands[Construct], demands[PassMessages]) = (1, 1, 1);
            (claims[Construct], claims[PassMessages], claims[Improve]) = (0.7, 0.75, 0.7);
            demands[Improve] = thread_count;
            Process {
                allocator: ThreadAllocator::new(thread_count),
                slots: vec![None; thread_count],
                assignment: Assignment::for_single_process(thread_count, false),
                demands,
                claims,
                thread_seconds: ByKind::default(),
            }
        };
        Self {
            policy: Policy::new(Duration::ZERO),
            processes: (0..process_count).map(create_process).collect(),
            objective: Some(1000.0),
            improvement_gain: 0.0,
            bound_gain: 0.0,
            now: Duration::ZERO,
            report_at: Duration::ZERO,
        }
    }

    fn run_steps(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        self.processes.iter_mut().for_each(|process| process.thread_seconds = ByKind::default());
        while self.now < end {
            self.now += STEP;
            self.processes.iter_mut().for_each(|process| process.run_step(self.now));
            if self.now >= self.report_at {
                self.report_at = self.now + get_report_interval(self.processes.len());
                self.exchange_reports();
            }
        }
    }

    fn exchange_reports(&mut self) {
        for (id, process) in self.processes.iter_mut().enumerate() {
            let (thread_count, mut claims) = (process.slots.len(), process.claims);
            for kind in [Construct, PassMessages] {
                claims[kind] *= f32::from(process.assignment.get_diver_index(kind).is_some());
            }
            let mut report = Report {
                thread_count,
                claims,
                diver: process.assignment.diver,
                ..Report::default()
            };
            for (kind, seconds) in process.allocator.take_thread_seconds() {
                process.thread_seconds[kind] += seconds;
                report.usage[kind].thread_seconds = seconds as f32;
                report.cpu_seconds += seconds as f32;
            }
            report.usage[Relax].bound = 900.0 + self.bound_gain * self.now.as_secs_f64();
            report.usage[Improve].gain = self.improvement_gain;
            self.policy.handle_report(id, &report, self.now);
        }
        for (id, assignment) in self.policy.poll_assignments(900.0, self.objective, self.now) {
            self.processes[id].assignment = assignment;
        }
    }

    fn list_divers(&self) -> Vec<Option<Diver>> {
        self.processes.iter().map(|process| process.assignment.diver).collect()
    }

    fn get_combiner(&self, kind: TaskKind) -> &Process {
        &self.processes[self.policy.get_combiner(kind).unwrap()]
    }
}

#[test]
fn the_relaxation_has_its_worker_despite_all_claims() {
    for process_count in [4, 125] {
        let mut cluster = Cluster::new(process_count, 8);
        cluster.run_steps(2.0);
        cluster.run_steps(20.0);
        let seconds = cluster.get_combiner(Relax).thread_seconds;
        assert!(seconds[Relax] > 0.94 * seconds.values().sum::<f64>(), "{seconds:?}");
    }
}

#[test]
fn regions_get_most_of_a_large_cluster_at_once_but_leave_the_leading_dives() {
    for (process_count, thread_count) in [(125, 8), (1000, 1)] {
        let mut cluster = Cluster { bound_gain: 1.0, ..Cluster::new(process_count, thread_count) };
        for process in &mut cluster.processes {
            process.claims[Improve] = 0.0;
        }
        cluster.run_steps(10.0);
        cluster.processes.iter_mut().for_each(|process| process.demands[Separate] = 6);
        cluster.run_steps(0.1);
        let counts = cluster.processes.iter().map(|process| process.count_threads(Separate));
        let others = cluster.processes.iter().filter(|process| process.assignment.diver.is_none());
        let expected = (others.clone().count() - 1) * thread_count.min(6);
        assert!(counts.clone().sum::<usize>() >= expected, "{:?}", Vec::from_iter(counts));
        let mut divers =
            cluster.processes.iter().filter(|process| process.assignment.diver.is_some());
        assert!(divers.all(|process| process.assignment.shares[Separate].reserved == 0.0));
    }
}

#[test]
fn dedicated_divers_have_their_workers_with_any_schedule_and_yield_to_a_repair() {
    for (objective, repair_claim, expected) in [
        (None, 0.0, [20, 11]),
        (Some(1400.0), 0.0, [20, 11]),
        (Some(1000.0), 0.0, [20, 11]),
        (Some(1000.0), 0.7, [0, 0]),
    ] {
        let mut cluster = Cluster { objective, ..Cluster::new(125, 8) };
        for process in &mut cluster.processes {
            (process.claims[Improve], process.demands[Separate]) = (repair_claim, 6);
        }
        cluster.run_steps(3.0);
        let count_divers = |kind| {
            cluster.processes.iter().filter(|process| process.count_threads(kind) >= 7).count()
        };
        assert_eq!([PassMessages, Construct].map(count_divers), expected, "{objective:?}");
    }
}

#[test]
fn divers_keep_their_roles_under_a_new_leader_and_a_lost_one_is_replaced() {
    let mut cluster = Cluster::new(20, 2);
    cluster.run_steps(2.0);
    cluster.processes.swap(8, 18);
    let divers = cluster.list_divers();
    cluster.policy = Policy::new(cluster.now);
    cluster.run_steps(2.0);
    assert_eq!(cluster.list_divers(), divers);
    let lost_diver = cluster.processes.pop().unwrap().assignment.diver;
    cluster.policy.remove_process(19, cluster.now);
    cluster.run_steps(2.0);
    assert!(lost_diver.is_some() && cluster.list_divers().contains(&lost_diver));
}

#[test]
fn regions_get_threads_of_a_small_cluster_despite_all_claims() {
    let mut cluster = Cluster::new(4, 8);
    cluster.run_steps(5.0);
    cluster.processes.iter_mut().for_each(|process| process.demands[Separate] = 6);
    cluster.run_steps(0.1);
    assert!(cluster.processes[1..].iter().all(|process| process.count_threads(Separate) >= 2));
}

#[test]
fn endless_tasks_share_fewer_threads_than_there_are_claims() {
    for thread_count in [1, 2, 4] {
        let mut cluster = Cluster::new(1, thread_count);
        cluster.processes[0].claims[Relax] = 0.6;
        cluster.run_steps(300.0);
        let seconds = cluster.processes[0].thread_seconds;
        // The relaxation has its minimum share, and the three ways to a better schedule divide the rest.
        for (kind, expected) in
            [(Relax, 0.4), (Improve, 0.19), (PassMessages, 0.22), (Construct, 0.19)]
        {
            // A kind can be ahead by a debt of 20 thread-seconds.
            let expected = expected * seconds.values().sum::<f64>();
            assert!((0.5 * expected..expected + 20.0).contains(&seconds[kind]), "{seconds:?}");
        }
    }
}

#[test]
fn a_first_dive_gets_threads_beside_a_repair_and_the_rounds() {
    let mut cluster = Cluster::new(1, 32);
    cluster.processes[0].claims[PassMessages] = 0.0;
    cluster.run_steps(20.0);
    let counts = [Construct, Improve, Relax].map(|kind| cluster.processes[0].count_threads(kind));
    assert!(counts[0] >= 9 && counts[1] >= 9 && counts[2] >= 12, "{counts:?}");
}

#[test]
fn regions_keep_only_their_minimum_share_beside_an_improvement_that_alone_gains() {
    let mut cluster = Cluster { improvement_gain: 0.01, ..Cluster::new(125, 8) };
    cluster.processes.iter_mut().for_each(|process| process.claims[Improve] = 0.0);
    cluster.run_steps(5.0);
    let shares = cluster.processes.iter().map(|process| process.assignment.shares[Separate]);
    assert_eq!(shares.fold(0.0, |max, share| share.reserved.max(max)), 0.4);
}

#[test]
fn the_relaxation_keeps_its_minimum_share_beside_all_claims_until_there_is_a_tree() {
    for (objective, has_tree, expected) in
        [(None, false, 12..=13), (Some(9000.0), false, 12..=13), (Some(1000.0), true, 0..=1)]
    {
        let mut cluster = Cluster { objective, ..Cluster::new(1, 32) };
        has_tree.then(|| cluster.policy.record_tree());
        cluster.run_steps(10.0);
        let thread_count = cluster.processes[0].count_threads(Relax);
        assert!(expected.contains(&thread_count), "{thread_count} with {objective:?}");
    }
}
