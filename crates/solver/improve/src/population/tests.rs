use std::{ops::Range, sync::mpsc, time::Duration};

use rand::SeedableRng;
use shunter_lns::{RowStructure, WorkingPoint};
use shunter_task::{Assignment, Diver, JobEvent, Message, PublishedState, TaskKind};

use super::*;
use crate::{
    message::take_messages,
    strategy::{AttemptTotals, StrategyTable, Usage},
    testing::*,
};

/// Three processes, whose incumbent has the first 6 of 20 tasks improved.
struct Group {
    problem: Problem,
    processes: Vec<(Job, Lineage, Population)>,
    events: mpsc::Receiver<JobEvent>,
    now: Instant,
    /// The latest root state.
    state: Option<PublishedState>,
    random: Xoshiro256PlusPlus,
}

impl Group {
    fn new() -> Self {
        let (problem, (sender, events)) = (build_assignment_problem(20), mpsc::channel());
        let create_process = |process_index| {
            let sender = sender.clone();
            let job = Job::new(1, process_index == 0, move |event| sender.send(event).unwrap());
            job.set_assignment(Assignment {
                process_index,
                process_count: 3,
                ..job.get_assignment()
            });
            let point = WorkingPoint::new(
                &problem,
                create_solution(&problem, |task| task < 6).values.to_vec(),
            );
            (
                job,
                Lineage::new(point, StrategyTable::new(&RowStructure::new(&problem))),
                Population::new(),
            )
        };
        let (processes, random) =
            ((0..3).map(create_process).collect(), Xoshiro256PlusPlus::seed_from_u64(0));
        Self { problem, processes, events, now: Instant::now(), state: None, random }
    }

    fn with_challenger() -> Self {
        let mut group = Self::new();
        group.processes[1].0.offer_candidate(create_solution(&group.problem, |task| task > 17));
        group.run_seconds(0..3, 4);
        group
    }

    fn run_seconds(&mut self, running_indices: Range<usize>, second_count: usize) {
        let (problem, random) = (&self.problem, &mut self.random);
        for _ in 0..second_count {
            self.now += Duration::from_secs(1);
            for (job, main, population) in &self.processes[running_indices.clone()] {
                for message in take_messages(job) {
                    let ImproveMessage::Population(message) = message else { unreachable!() };
                    population.queue_message(message);
                }
                Update { population, job, main, problem, now: self.now, random }
                    .update_population();
            }
            for event in self.events.try_iter() {
                if let JobEvent::PublishState { bound, payload, .. } = event {
                    self.state = Some(PublishedState { version: 1, bound, payload });
                } else if let JobEvent::SendMessage {
                    recipient: Recipient::Process(index),
                    payload,
                    ..
                } = event
                {
                    self.processes[index]
                        .0
                        .deliver_message(TaskKind::Improve, Message { sender_index: 0, payload });
                }
            }
        }
    }

    fn list_challenger_objectives(&self) -> Vec<Option<f64>> {
        self.processes
            .iter()
            .map(|process| Some(process.2.get_challenger()?.lineage.get_objective()))
            .collect()
    }
}

#[test]
fn incumbent_takes_the_better_parts_of_a_costlier_candidate() {
    let group = Group::with_challenger();
    let expected = create_solution(&group.problem, |task| !(6..=17).contains(&task));
    assert_eq!(group.processes[1].1.get_point().get_values(), &expected.values[..]);
}

#[test]
fn only_a_dedicated_diver_sends_its_candidate_to_further_processes() {
    let diver = Diver { kind: TaskKind::Construct, index: 0 };
    for (diver, expected) in [(None, 1), (Some(diver), 1 + MAX_DONOR_PEER_COUNT)] {
        let mut group = Group::new();
        let (problem, (job, main, population)) = (&group.problem, &group.processes[1]);
        job.set_assignment(Assignment { process_count: 1000, diver, ..job.get_assignment() });
        job.offer_candidate(create_solution(problem, |task| task > 17));
        let (now, random) = (group.now, &mut group.random);
        Update { population, job, main, problem, now, random }.update_population();
        assert_eq!(group.events.try_iter().count(), expected);
    }
}

#[test]
fn all_members_improve_one_challenger() {
    let mut group = Group::with_challenger();
    assert_eq!(group.list_challenger_objectives(), [Some(198.0); 3]);
    for (index, (.., population)) in group.processes.iter().enumerate() {
        population
            .get_challenger()
            .unwrap()
            .lineage
            .submit_proposal(Proposal { step: switch_task(10 + index), attempt: None });
    }
    group.run_seconds(0..3, 3);
    assert_eq!(group.list_challenger_objectives(), [Some(195.0); 3]);
}

#[test]
fn members_keep_the_challenger_of_a_silent_head_as_a_donor() {
    let mut group = Group::with_challenger();
    group.run_seconds(0..2, 6);
    assert_eq!(group.list_challenger_objectives(), [None, None, Some(198.0)]);
    assert_eq!(group.processes[1].2.get_donors().len(), 1);
}

#[test]
fn restarted_group_continues_from_the_root_state() {
    let (mut previous, mut group) = (Group::with_challenger(), Group::new());
    let usage = Usage { attempt_count: 1, gain: 1.0, seconds: 7.0 };
    let totals = AttemptTotals { usage, ..Default::default() };
    previous.processes[0].1.update_state(|state| state.strategies.record_attempts((0, 0), totals));
    previous.run_seconds(0..3, 20);
    for (job, ..) in &group.processes {
        job.set_state(TaskKind::Improve, previous.state.clone().unwrap());
    }
    group.run_seconds(0..3, 3);
    assert_eq!(group.list_challenger_objectives(), [Some(198.0); 3]);
    let expected = create_solution(&group.problem, |task| task > 17).values;
    for (_, main, population) in &group.processes {
        assert_eq!(population.get_donors().first(), Some(&expected));
        assert_eq!(main.get_strategies().get_total_seconds(), 7.0);
    }
}

#[test]
fn challenger_that_is_ahead_ends_only_once_it_is_adopted() {
    let mut group = Group::with_challenger();
    let challenger = group.processes[2].2.get_challenger().unwrap();
    for task in 0..16 {
        challenger.lineage.submit_proposal(Proposal { step: switch_task(task), attempt: None });
    }
    group.run_seconds(2..3, 1);
    assert_eq!(group.processes[2].1.get_objective(), 182.0);
    assert_eq!(group.list_challenger_objectives()[2], Some(182.0));
    challenger.lineage.submit_proposal(Proposal { step: switch_task(16), attempt: None });
    group.run_seconds(2..3, 1);
    assert_eq!(group.processes[2].1.get_objective(), 181.0);
    assert_eq!(group.list_challenger_objectives()[2], None);
}
