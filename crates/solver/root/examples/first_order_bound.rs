//! Prints the certified bound of the first-order cut loop over time, with no other work.
//! `RUST_LOG=debug` adds the times and cuts of each round.
//!
//! Usage: `first_order_bound MODEL RELAX_THREADS SECONDS [SEPARATE_THREADS [SLOWDOWN]] [NAME=VALUE]...`
//!
//! `SLOWDOWN` multiplies the time of the combiner. A few separating threads then relate to it as those of a
//! cluster with that many times more cores do.

use std::{
    cell::Cell,
    error::Error,
    path::Path,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Sense, read_model};
use shunter_presolve::{Mode, Options, presolve};
use shunter_root::{RelaxSource, SeparateSource};
use shunter_settings::{Overrides, Scope};
use shunter_structure::reformulate_problem;
use shunter_task::{BoundOffer, Job, SubMip, SubMipResult, Submission, TaskContext, TaskSource};

/// As in the `shunter` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Context {
    deadline: Instant,
    thread_count: usize,
    started_at: Instant,
    sense: Sense,
    slowdown: f64,
    polled_at: Cell<Instant>,
    random: Xoshiro256PlusPlus,
}

impl TaskContext for Context {
    fn should_stop(&self) -> bool {
        if self.slowdown > 1.0 {
            std::thread::sleep(self.polled_at.get().elapsed().mul_f64(self.slowdown - 1.0));
            self.polled_at.set(Instant::now());
        }
        Instant::now() > self.deadline
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, _values: &[f64]) -> Submission {
        unreachable!("the root submits no solution")
    }

    fn offer_bound(&self, offer: BoundOffer) {
        let seconds = self.started_at.elapsed().as_secs_f64();
        println!("{seconds:7.2} s  bound {:.1}", self.sense.convert_objective(offer.bound));
    }

    fn record_gain(&self, _gain: f64) {}

    fn solve_sub_mip(&mut self, _sub_mip: &SubMip) -> SubMipResult {
        unreachable!("the root solves no sub-MIP")
    }

    fn reserve_threads(&self, thread_count: usize) -> usize {
        thread_count.min(self.thread_count)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    tracing_subscriber::fmt::init();
    let (settings, arguments): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument.contains('='));
    let entries = settings.iter().filter_map(|setting| setting.split_once('='));
    Scope::new(Overrides::parse_entries(entries)?).run_inside(|| run_rounds(&arguments))
}

fn run_rounds(arguments: &[String]) -> Result<(), Box<dyn Error>> {
    let [path, thread_count, seconds, rest @ ..] = arguments else {
        return Err("expected MODEL RELAX_THREADS SECONDS [SEPARATE_THREADS [SLOWDOWN]]".into());
    };
    let separate_thread_count = rest.first().map_or(Ok(0), |count| count.parse())?;
    let slowdown = rest.get(1).map_or(Ok(1.0), |factor| factor.parse())?;
    let (model, stop) = (read_model(Path::new(path), None)?, AtomicBool::new(false));
    let reformulated = reformulate_problem(&model.problem, &Default::default(), &stop);
    let problem = reformulated.as_ref().map_or(&model.problem, |result| &result.problem);
    let presolved = presolve(problem, &Options::new(Mode::Full), &stop)
        .map_err(|_| "the model is infeasible")?;
    let (thread_count, start) = (thread_count.parse()?, Instant::now());
    let deadline = start + Duration::from_secs(seconds.parse()?);
    let create_context = move |seed| Context {
        deadline,
        thread_count,
        started_at: start,
        sense: model.sense,
        slowdown: if seed == 0 { slowdown } else { 1.0 },
        polled_at: Instant::now().into(),
        random: Xoshiro256PlusPlus::seed_from_u64(seed),
    };
    let job = Arc::new(Job::new(thread_count, true, |_| {}));
    let separate = Arc::new(SeparateSource::new(job.clone(), presolved.into(), None));
    for seed in 1..=separate_thread_count {
        let (source, mut context) = (separate.clone(), create_context(seed));
        let scope = Scope::get_current();
        std::thread::spawn(move || {
            while !context.should_stop() {
                match source.get_demand() {
                    0 => std::thread::sleep(Duration::from_millis(2)),
                    _ => scope.run_inside(|| source.run_task(&mut context)),
                }
            }
        });
    }
    let (relax, mut context) = (RelaxSource::new(separate), create_context(0));
    while !context.should_stop() && relax.get_demand() > 0 {
        relax.run_task(&mut context);
    }
    Ok(())
}
