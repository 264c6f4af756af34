//! A process with one thread, and the models that the tests give it.

use std::{
    cell::Cell,
    sync::{Arc, atomic::AtomicBool, mpsc},
};

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_generate::Generator;
use shunter_model::Problem;
use shunter_presolve::{Mode, Options, Presolved, presolve};
use shunter_relax::CertifiedBound;
use shunter_root::{RelaxSource, RootCertificate, SeparateSource};
use shunter_task::{
    BoundOffer, Job, JobEvent, Message, PublishedState, SubMip, SubMipResult, Submission,
    TaskContext, TaskSource,
};

pub fn presolve_problem(problem: &Problem) -> Option<Arc<Presolved>> {
    let options = Options::new(Mode::ColumnPreserving);
    presolve(problem, &options, &AtomicBool::new(false)).ok().map(Arc::new)
}

pub fn generate_presolved(arguments: &str) -> Arc<Presolved> {
    let model = Generator::parse_arguments(arguments).unwrap().generate_model().unwrap();
    presolve_problem(&model.problem).unwrap()
}

pub struct Context {
    pub bound: Cell<f64>,
    pub has_conflict: Cell<bool>,
    /// The calls of `should_stop` that still return false.
    pub remaining_poll_count: Cell<usize>,
    problem: Problem,
    random: Xoshiro256PlusPlus,
}

impl TaskContext for Context {
    fn should_stop(&self) -> bool {
        self.remaining_poll_count.replace(self.remaining_poll_count.get().saturating_sub(1)) == 0
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, _values: &[f64]) -> Submission {
        unreachable!("the root submits no solution")
    }

    fn offer_bound(&self, offer: BoundOffer) {
        let (offered, (claim, payload)) = (offer.bound, offer.encode_claim());
        let certificate = RootCertificate::decode_payload(&payload, &self.problem).unwrap();
        assert!(certificate.evaluate_bound().reaches(claim));
        assert!(
            claim == offered || offered - claim <= 1e-9 * offered.abs().max(1.0),
            "the certificate of {offered} proves only {claim}"
        );
        self.bound.set(self.bound.get().max(claim));
    }

    fn report_conflict(&self, _bound: CertifiedBound) {
        self.has_conflict.set(true);
    }

    fn record_gain(&self, _gain: f64) {}

    fn solve_sub_mip(&mut self, _sub_mip: &SubMip) -> SubMipResult {
        unreachable!("the root solves no sub-MIP")
    }

    fn reserve_threads(&self, _thread_count: usize) -> usize {
        1
    }
}

pub struct Process {
    pub job: Arc<Job>,
    pub relax: RelaxSource,
    pub separate: Arc<SeparateSource>,
    pub context: Context,
    events: mpsc::Receiver<JobEvent>,
}

impl Process {
    pub fn new(presolved: &Arc<Presolved>, is_combiner: bool) -> Self {
        let (sender, events) = mpsc::channel();
        let job = Arc::new(Job::new(1, is_combiner, move |event| _ = sender.send(event)));
        let separate = Arc::new(SeparateSource::new(job.clone(), presolved.clone(), None));
        let relax = RelaxSource::new(separate.clone());
        let context = Context {
            bound: Cell::new(f64::NEG_INFINITY),
            has_conflict: Cell::new(false),
            remaining_poll_count: Cell::new(usize::MAX),
            problem: presolved.problem.clone(),
            random: Xoshiro256PlusPlus::seed_from_u64(1),
        };
        Self { job, relax, separate, context, events }
    }

    /// Runs up to `task_limit` tasks while there is a demand.
    pub fn run_tasks(&mut self, task_limit: usize) {
        for _ in (0..task_limit).take_while(|_| self.relax.get_demand() > 0) {
            self.relax.run_task(&mut self.context);
        }
    }

    pub fn get_round_count(&self) -> usize {
        self.job.get_relaxation().expect("a task has set the relaxation").round_count
    }

    /// Passes the messages of this process to `recipient`, and returns their count.
    pub fn deliver_messages(&self, recipient: &Self) -> usize {
        let sender_index = self.job.get_assignment().process_index;
        let mut message_count = 0;
        for event in self.events.try_iter() {
            if let JobEvent::SendMessage { kind, payload, .. } = event {
                recipient.job.deliver_message(kind, Message { sender_index, payload });
                message_count += 1;
            }
        }
        message_count
    }

    /// Returns the latest state that this process has published since the last call.
    pub fn take_state(&self, version: u64) -> Option<PublishedState> {
        let states = self.events.try_iter().filter_map(|event| match event {
            JobEvent::PublishState { bound, payload, .. } => {
                Some(PublishedState { version, bound, payload })
            }
            _ => None,
        });
        states.last()
    }
}
