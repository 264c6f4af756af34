//! Several processes on virtual time, connected by a network that loses, duplicates and delays.

use std::sync::mpsc;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_lns::RowStructure;
use shunter_model::Problem;
use shunter_task::{Assignment, JobEvent, Message, Solution};

use super::*;
use crate::{lineage::Proposal, strategy::StrategyTable, testing::*};

const PROCESS_COUNT: usize = 5;
const TASK_COUNT: usize = 200;
const TICK: Duration = Duration::from_millis(100);

struct Process {
    job: Job,
    events: mpsc::Receiver<JobEvent>,
    lineage: Lineage,
    exchange: Mutex<Exchange>,
    is_running: bool,
}

struct Cluster {
    problem: Problem,
    processes: Vec<Process>,
    committed: Solution,
    is_committing: bool,
    /// With the time of arrival and the index of the recipient.
    messages: Vec<(Instant, usize, Message)>,
    loss_probability: f64,
    now: Instant,
    random: Xoshiro256PlusPlus,
}

impl Cluster {
    fn new(loss_probability: f64, seed: u64) -> Self {
        let (problem, now) = (build_assignment_problem(TASK_COUNT), Instant::now());
        let committed = create_solution(&problem, |_| false);
        let create_process = |_| {
            let (sender, events) = mpsc::channel();
            let job = Job::new(1, false, move |event| sender.send(event).unwrap());
            let point = WorkingPoint::new(&problem, committed.values.to_vec());
            let lineage = Lineage::new(point, StrategyTable::new(&RowStructure::new(&problem)));
            Process { job, events, lineage, exchange: Exchange::new(now).into(), is_running: true }
        };
        let processes = (0..PROCESS_COUNT).map(create_process).collect();
        let (random, messages) = (Xoshiro256PlusPlus::seed_from_u64(seed), Vec::new());
        let mut cluster = Self {
            problem,
            processes,
            committed,
            is_committing: true,
            messages,
            loss_probability,
            now,
            random,
        };
        cluster.set_combiner(0);
        cluster.run_ticks(1);
        cluster
    }

    fn set_combiner(&mut self, combiner_index: usize) {
        for (process_index, process) in self.processes.iter().enumerate() {
            let single = Assignment::for_single_process(1, process_index == combiner_index);
            process.job.set_assignment(Assignment {
                process_index,
                process_count: PROCESS_COUNT,
                ..single
            });
        }
    }

    fn improve_task(&self, process_index: usize, task: usize) {
        self.processes[process_index]
            .lineage
            .submit_proposal(Proposal { step: switch_task(task), attempt: None });
    }

    fn count_improved_tasks(&self) -> usize {
        10 * TASK_COUNT - self.committed.objective as usize
    }

    fn run_ticks(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            self.now += TICK;
            for (_, index, message) in self.messages.extract_if(.., |entry| entry.0 <= self.now) {
                self.processes[index].job.deliver_message(TaskKind::Improve, message);
            }
            self.processes
                .iter()
                .for_each(|process| process.job.set_incumbent(self.committed.clone()));
            (0..PROCESS_COUNT).for_each(|index| self.run_process(index));
        }
    }

    fn run_process(&mut self, sender_index: usize) {
        let Process { job, events, lineage, exchange, is_running: true } =
            &mut self.processes[sender_index]
        else {
            return;
        };
        let context = &mut TestContext::new(&self.problem, job, self.random.random());
        exchange.lock().synchronize_lineage(job, lineage, self.now, &mut self.random);
        Exchange::submit_lineage(exchange, context, job, lineage, self.now);
        if let Some(best) = job
            .get_incumbent()
            .filter(|best| self.is_committing && best.objective < self.committed.objective)
        {
            self.committed = best;
        }
        for event in Vec::from_iter(events.try_iter()) {
            let JobEvent::SendMessage { recipient, payload, .. } = event else { continue };
            for (index, process) in self.processes.iter().enumerate() {
                let is_addressed = match recipient {
                    Recipient::Combiner => {
                        process.job.get_assignment().is_combiner[TaskKind::Improve]
                    }
                    Recipient::Process(process_index) => index == process_index,
                    Recipient::Others => index != sender_index,
                };
                let is_delivered = is_addressed && !self.random.random_bool(self.loss_probability);
                for _ in 0..usize::from(is_delivered) * self.random.random_range(1..3) {
                    let arrives_at = self.now + TICK * self.random.random_range(1..5);
                    self.messages.push((
                        arrives_at,
                        index,
                        Message { sender_index, payload: payload.clone() },
                    ));
                }
            }
        }
    }
}

#[test]
fn all_moves_reach_the_incumbent_despite_loss_duplication_and_delay() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(0.3, seed);
        for task in 0..TASK_COUNT {
            cluster.improve_task(task % PROCESS_COUNT, task);
            cluster.run_ticks(task % 2);
        }
        cluster.run_ticks(200);
        assert_eq!(cluster.count_improved_tasks(), TASK_COUNT, "seed={seed}");
    }
}

#[test]
fn combiner_merges_simultaneous_moves_before_any_timeout() {
    let mut cluster = Cluster::new(0.0, 0);
    (0..PROCESS_COUNT).for_each(|index| cluster.improve_task(index, index));
    cluster.run_ticks(8);
    assert_eq!(cluster.count_improved_tasks(), PROCESS_COUNT);
}

#[test]
fn improvements_resume_within_five_seconds_without_a_combiner_and_no_move_is_lost() {
    let mut cluster = Cluster::new(0.0, 0);
    cluster.processes[0].is_running = false;
    (1..PROCESS_COUNT).for_each(|index| cluster.improve_task(index, index));
    cluster.run_ticks(50);
    assert!(cluster.count_improved_tasks() > 0);
    cluster.set_combiner(1);
    cluster.run_ticks(25);
    assert_eq!(cluster.count_improved_tasks(), PROCESS_COUNT - 1);
}

#[test]
fn new_combiner_gets_the_moves_that_its_predecessor_lost() {
    let mut cluster = Cluster::new(0.0, 0);
    cluster.processes[0].is_running = false;
    (1..PROCESS_COUNT).for_each(|index| cluster.improve_task(index, index));
    cluster.run_ticks(10);
    cluster.set_combiner(1);
    cluster.run_ticks(15);
    assert_eq!(cluster.count_improved_tasks(), PROCESS_COUNT - 1);
}

#[test]
fn all_processes_follow_the_combiner_without_any_commit_despite_loss_duplication_and_delay() {
    for seed in 0..10 {
        let mut cluster = Cluster { is_committing: false, ..Cluster::new(0.2, seed) };
        for task in 0..100 {
            cluster.improve_task(0, task);
            cluster.loss_probability *= f64::from(task < 70);
            cluster.run_ticks(1);
        }
        cluster.run_ticks(5);
        for process in &cluster.processes {
            assert_eq!(
                process.lineage.get_objective(),
                (10 * TASK_COUNT - 100) as f64,
                "seed={seed}"
            );
        }
    }
}

#[test]
fn malformed_messages_change_nothing() {
    let mut cluster = Cluster::new(0.0, 0);
    let job = &cluster.processes[1].job;
    let entries =
        [vec![(u32::MAX, 1.0)], vec![(0, f64::NAN)], vec![(0, -1.0)], vec![(1, 1.0), (0, -1.0)]];
    ImproveMessage::Moves(
        entries.map(|entries| SharedMove { step: Move(entries), credit: None }).into(),
    )
    .send_to(job, Recipient::Combiner);

    job.send_message(TaskKind::Improve, Recipient::Others, vec![200; 3].into());
    cluster.improve_task(2, 7);
    cluster.run_ticks(8);
    assert_eq!(cluster.count_improved_tasks(), 1);
}
