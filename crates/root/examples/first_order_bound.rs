//! Prints the certified bound after each round of the first-order cut loop, with no other work.
//!
//! Usage: `first_order_bound MODEL RELAX_THREADS SECONDS [SEPARATE_THREADS]`

use std::{
    cell::Cell,
    error::Error,
    path::Path,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::read_model;
use shunter_presolve::{Mode, Options, presolve};
use shunter_relax::CertifiedBound;
use shunter_root::{RelaxSource, SeparateSource};
use shunter_task::{Job, SubMip, SubMipResult, Submission, TaskContext, TaskSource};

/// As in the `shunter` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Context {
    deadline: Instant,
    thread_count: usize,
    bound: Cell<f64>,
    random: Xoshiro256PlusPlus,
}

impl TaskContext for Context {
    fn should_stop(&self) -> bool {
        Instant::now() > self.deadline
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.random
    }

    fn submit_solution(&mut self, _values: &[f64]) -> Submission {
        unreachable!("the root submits no solution")
    }

    fn raise_bound(&self, bound: CertifiedBound) {
        self.bound.set(bound.get_value());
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
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, thread_count, seconds, rest @ ..] = &arguments[..] else {
        return Err("expected MODEL RELAX_THREADS SECONDS [SEPARATE_THREADS]".into());
    };
    let separate_thread_count = rest.first().map_or(Ok(0), |count| count.parse())?;
    let (thread_count, start) = (thread_count.parse()?, Instant::now());
    let deadline = start + Duration::from_secs(seconds.parse()?);
    let create_context = move |seed| Context {
        deadline,
        thread_count,
        bound: Cell::new(f64::NEG_INFINITY),
        random: Xoshiro256PlusPlus::seed_from_u64(seed),
    };
    let model = read_model(Path::new(path), None)?;
    let presolved = presolve(&model.problem, &Options::new(Mode::Full), &AtomicBool::new(false))
        .map_err(|_| "the model is infeasible")?;
    let (job, model_row_count) =
        (Arc::new(Job::new(thread_count, true, |_| {})), presolved.problem.row_count());
    let separate = Arc::new(SeparateSource::new(job.clone(), presolved.into(), None));
    for seed in 1..=separate_thread_count {
        let (source, mut context) = (separate.clone(), create_context(seed));
        std::thread::spawn(move || {
            while !context.should_stop() {
                match source.get_demand() {
                    0 => std::thread::sleep(Duration::from_millis(10)),
                    _ => source.run_task(&mut context),
                }
            }
        });
    }
    let (relax, mut context) = (RelaxSource::new(separate), create_context(0));
    while !context.should_stop() && relax.get_demand() > 0 {
        relax.run_task(&mut context);
        let Some(relaxation) = job.get_relaxation() else { continue };
        println!(
            "{:7.2} s  round {:3}  bound {:.1}  primal {:.1}  {} cuts  {} nonzeros",
            start.elapsed().as_secs_f64(),
            relaxation.round_count,
            model.sense.convert_objective(context.bound.get()),
            model.sense.convert_objective(relaxation.problem.compute_objective(&relaxation.values)),
            relaxation.problem.row_count() - model_row_count,
            relaxation.problem.nonzero_count(),
        );
    }
    Ok(())
}
