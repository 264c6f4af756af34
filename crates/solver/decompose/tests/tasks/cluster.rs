//! Several processes on one thread, with real sub-MIPs and a network that can be faulty.

use std::{
    cell::{Cell, RefCell},
    sync::{Arc, mpsc},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_clock::Instant;
use shunter_decompose::{DecomposeSource, Partition, evaluate_certificate};
use shunter_model::Problem;
use shunter_relax::{Limits, Simplex};
use shunter_search::run_with_task_context;
use shunter_task::{
    Assignment, BoundOffer, Job, JobEvent, Message, PublishedState, Recipient, RootRelaxation,
    Solution, SubMip, SubMipResult, Submission, TaskContext, TaskKind, TaskSource,
};

const KIND: TaskKind = TaskKind::Decompose;
const TIMEOUT: Duration = Duration::from_secs(600);

/// What the tasks of all processes have found.
pub struct Findings {
    pub bound: Cell<f64>,
    /// That of `bound`.
    pub certificate: RefCell<Vec<u8>>,
    pub incumbent: Option<Solution>,
    /// The sub-MIPs that continued a tree with a branch.
    pub resumed_count: usize,
    /// The work limit of a sub-MIP per second of its time limit.
    pub work_rate: f64,
    /// Time limits grow with the load of the machine. This limit on them grows with each sub-MIP instead.
    max_seconds: f64,
    problem: Problem,
    random: Xoshiro256PlusPlus,
}

impl TaskContext for Findings {
    fn should_stop(&self) -> bool {
        false
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let mut values = values.to_vec();
        let Ok(objective) = accept_solution(&self.problem, &mut values) else {
            return Submission::Rejected;
        };
        if self.incumbent.as_ref().is_none_or(|known| objective < known.objective) {
            self.incumbent = Some(Solution { objective, values: values.into() });
        }
        Submission::Feasible { objective }
    }

    fn offer_bound(&self, offer: BoundOffer) {
        let (offered, (claim, payload)) = (offer.bound, offer.encode_claim());
        let bound = evaluate_certificate(&payload, &self.problem).unwrap().get_value();
        assert_eq!([offered, claim], [bound; 2]);
        if bound > self.bound.get() {
            self.bound.set(bound);
            self.certificate.replace(payload.into());
        }
    }

    fn record_gain(&self, _: f64) {}

    fn solve_sub_mip(&mut self, sub_mip: &SubMip) -> SubMipResult {
        self.resumed_count +=
            usize::from(sub_mip.tree.is_some_and(|tree| tree.subtree.nodes().len() > 1));
        let seconds = (sub_mip.deadline.unwrap() - Instant::now()).as_secs_f64();
        let seconds = seconds.min(self.max_seconds);
        self.max_seconds *= 1.2;
        let (seed, work_limit) = (self.random.random(), self.work_rate * (seconds + 1e-3));
        let should_cancel = |_: &dyn TaskContext| {
            sub_mip.should_cancel.is_some_and(|should_cancel| should_cancel(self))
        };
        let mut sub_mip = SubMip { should_cancel: Some(&should_cancel), work_limit, ..*sub_mip };
        // Under load the deadline would come first, and the limits would double until one search solves the block.
        if work_limit.is_finite() {
            (sub_mip.deadline, sub_mip.solved_deadline) = (None, None);
        }
        run_with_task_context(seed, |context| context.solve_sub_mip(&sub_mip))
    }

    fn reserve_threads(&self, _: usize) -> usize {
        1
    }
}

struct Process {
    job: Arc<Job>,
    source: DecomposeSource,
    events: mpsc::Receiver<JobEvent>,
}

pub struct Cluster {
    pub findings: Findings,
    pub state: Option<PublishedState>,
    /// For each of loss, duplication, delay and misdelivery of a message.
    pub fault_probability: f64,
    pub is_audited: bool,
    /// The bound that the jobs have from other tasks.
    pub root_bound: f64,
    /// What the assignments state. The default makes even the smallest share sufficient.
    pub thread_count: usize,
    partition: Partition,
    pub relaxation: Arc<RootRelaxation>,
    /// Whether new processes get `relaxation`.
    pub has_relaxation: bool,
    processes: Vec<Process>,
    combiner_index: usize,
    messages: Vec<(usize, Message)>,
}

impl Cluster {
    pub fn new(problem: &Problem, partition: Partition, process_count: usize, seed: u64) -> Self {
        let mut lp = Simplex::new(problem);
        lp.solve(&Limits::default());
        let (duals, values) = (lp.get_row_duals().to_vec(), lp.get_column_values().to_vec());
        let findings = Findings {
            bound: f64::NEG_INFINITY.into(),
            certificate: RefCell::default(),
            incumbent: None,
            resumed_count: 0,
            work_rate: f64::INFINITY,
            max_seconds: 0.1,
            problem: problem.clone(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        };
        let mut cluster = Self {
            findings,
            state: None,
            thread_count: 1000,
            fault_probability: 0.0,
            is_audited: false,
            root_bound: f64::NEG_INFINITY,
            partition,
            relaxation: RootRelaxation {
                problem: problem.clone(),
                values,
                duals,
                round_count: 100,
                bound: lp.get_objective_value(),
                objective_limit: f64::INFINITY,
            }
            .into(),
            has_relaxation: true,
            processes: Vec::new(),
            combiner_index: 0,
            messages: Vec::new(),
        };
        cluster.restart_processes(process_count);
        cluster
    }

    /// Replaces all processes. Only the published state and the messages in transit remain.
    pub fn restart_processes(&mut self, process_count: usize) {
        let create_process = |_| {
            let (sender, events) = mpsc::channel();
            let job = Arc::new(Job::new(1, false, move |event| _ = sender.send(event)));
            if self.has_relaxation {
                job.set_relaxation(self.relaxation.clone());
            }
            self.state.iter().for_each(|state| job.set_state(KIND, state.clone()));
            let (problem, partition) = (self.findings.problem.clone(), self.partition.clone());
            Process {
                source: DecomposeSource::new(job.clone(), problem, partition.get_row_blocks()),
                job,
                events,
            }
        };
        self.processes = (0..process_count).map(create_process).collect();
        self.assign_combiners(&[0]);
    }

    /// Messages for the combiner go to the first of `indices`.
    pub fn assign_combiners(&mut self, indices: &[usize]) {
        self.combiner_index = indices[0];
        for (process_index, process) in self.processes.iter().enumerate() {
            process.job.set_assignment(Assignment {
                process_index,
                process_count: self.processes.len(),
                ..Assignment::for_single_process(
                    self.thread_count,
                    indices.contains(&process_index),
                )
            });
        }
    }

    /// Does what SIGTERM does to each process.
    pub fn request_states(&self) {
        self.processes.iter().for_each(|process| process.job.request_states());
    }

    pub fn get_demand(&self) -> usize {
        self.processes.iter().map(|process| process.source.get_demand()).sum()
    }

    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let started_at = Instant::now();
        while !condition(self) {
            let objective = self.findings.incumbent.as_ref().map(|known| known.objective);
            assert!(
                started_at.elapsed() < TIMEOUT,
                "timeout at {:?}, {objective:?}",
                self.findings.bound
            );
            self.run_step();
        }
    }

    pub fn run_step(&mut self) {
        if self.get_demand() == 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        for index in 0..self.processes.len() {
            let Process { job, source, .. } = &self.processes[index];
            job.record_bound(self.root_bound.max(self.findings.bound.get()));
            job.set_audited(self.is_audited);
            self.findings.incumbent.iter().for_each(|known| job.set_incumbent(known.clone()));
            if source.get_demand() > 0 {
                source.run_task(&mut self.findings);
            }
            while let Ok(event) = self.processes[index].events.try_recv() {
                self.handle_event(index, event);
            }
            self.deliver_messages();
        }
    }

    fn handle_event(&mut self, sender_index: usize, event: JobEvent) {
        let others = (0..self.processes.len()).filter(|&index| index != sender_index);
        match event {
            JobEvent::RestartTree | JobEvent::BoundOffered => unreachable!("unexpected {event:?}"),
            JobEvent::SendMessage { recipient, payload, .. } => {
                let recipients = match recipient {
                    Recipient::Combiner => vec![self.combiner_index],
                    Recipient::Process(index) => vec![index],
                    Recipient::Others => others.collect(),
                };
                let message = Message { sender_index, payload };
                self.messages.extend(recipients.into_iter().map(|index| (index, message.clone())));
            }
            JobEvent::PublishState { bound, payload, .. } => {
                assert!(bound <= self.findings.bound.get(), "a published bound was not offered");
                if self.state.as_ref().is_none_or(|state| bound >= state.bound) {
                    let version = self.state.as_ref().map_or(1, |state| state.version + 1);
                    let state = self.state.insert(PublishedState { version, bound, payload });
                    others
                        .for_each(|index| self.processes[index].job.set_state(KIND, state.clone()));
                }
            }
        }
    }

    fn deliver_messages(&mut self) {
        for (index, message) in std::mem::take(&mut self.messages) {
            let mut draw_fault = || self.findings.random.random_bool(self.fault_probability);
            let (is_lost, is_repeated, is_misdelivered) =
                (draw_fault(), draw_fault(), draw_fault());
            if is_repeated {
                self.messages.push((index, message.clone()));
            }
            if !is_lost {
                let index = (index + usize::from(is_misdelivered)) % self.processes.len();
                self.processes[index].job.deliver_message(KIND, message);
            }
        }
    }
}
