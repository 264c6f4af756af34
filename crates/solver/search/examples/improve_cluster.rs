//! Improves one dive with many workers inside this process, and prints the committed objective over time.
//! Messages and commits take fixed delays. See `journal/decisions/column-ownership.md` for more threads than cores.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Context as _;
use clap::Parser;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_clock::Instant;
use shunter_construct::ConstructionSource;
use shunter_improve::ImproveSource;
use shunter_model::{Array, Model, Problem, Sense, read_model};
use shunter_search::{PoolConfig, SearchPool, prepare, run_with_task_context};
use shunter_task::*;

/// As in the product.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MESSAGE_DELAY: Duration = Duration::from_millis(5);
const THREAD_STACK_BYTES: usize = 16 << 20;

#[derive(Parser)]
struct Arguments {
    /// Holds the presolved problem, its relaxation and the dive.
    input: PathBuf,
    /// Writes `input` instead, after `--seconds` for the relaxation of this model and as many for dives.
    #[arg(long)]
    model: Option<PathBuf>,
    /// With `--model`: a feasible solution with a name and a value on each line, which replaces the dive.
    #[arg(long)]
    start: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    workers: usize,
    /// For each worker.
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 5.0)]
    seconds: f64,
    /// From a submission until all workers have its vector.
    #[arg(long, default_value_t = 0.25)]
    commit_seconds: f64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Writes an input that starts from the final solution.
    #[arg(long)]
    output: Option<PathBuf>,
}

/// The blobs of the problem and the relaxation, and the dive, the relaxation's values and its duals.
type Input = ([Vec<u8>; 2], [Vec<f64>; 3]);

struct Context<'a> {
    inner: &'a mut dyn TaskContext,
    problem: Problem,
    job: Arc<Job>,
    deadline: Instant,
}

impl TaskContext for Context<'_> {
    fn should_stop(&self) -> bool {
        Instant::now() >= self.deadline
    }

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus {
        self.inner.get_random()
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let mut values = values.to_vec();
        let Some(objective) = shunter_engine::accept_candidate(&self.problem, &mut values) else {
            return Submission::Rejected;
        };
        self.job.set_incumbent(Solution { objective, values: values.into() });
        Submission::Feasible { objective }
    }

    fn offer_bound(&self, _: BoundOffer) {}

    fn record_gain(&self, _: f64) {}

    fn solve_sub_mip(&mut self, sub_mip: &SubMip) -> SubMipResult {
        self.inner.solve_sub_mip(sub_mip)
    }

    fn reserve_threads(&self, _: usize) -> usize {
        1
    }

    fn spawn_background(&self, work: BackgroundLoop) -> bool {
        let (problem, job, deadline) = (self.problem.clone(), self.job.clone(), self.deadline);
        let seed = job.get_assignment().process_index as u64;
        std::thread::spawn(move || {
            run_with_task_context(seed, |inner| {
                work(&mut Context { inner, problem, job, deadline })
            })
        });
        true
    }
}

fn run_source(
    source: &dyn TaskSource,
    problem: &Problem,
    job: &Arc<Job>,
    deadline: Instant,
    seed: u64,
) {
    run_with_task_context(seed, |inner| {
        let context = &mut Context { inner, problem: problem.clone(), job: job.clone(), deadline };
        while !context.should_stop() {
            source.run_task(context);
        }
    });
}

fn read_start(path: &Path, model: &Model) -> anyhow::Result<Vec<f64>> {
    let text = std::fs::read_to_string(path)?;
    let entries = text.lines().filter_map(|line| line.split_once(' '));
    let values: HashMap<_, f64> =
        entries.map(|(name, value)| Ok((name, value.parse()?))).collect::<anyhow::Result<_>>()?;
    Ok(model
        .column_names
        .iter()
        .map(|name| values.get(name.as_str()).copied().unwrap_or(0.0))
        .collect())
}

fn create_input(
    original: Problem,
    start: Option<Vec<f64>>,
    duration: Duration,
) -> anyhow::Result<Input> {
    let prepared = Arc::new(prepare(&original, &Default::default(), &false.into()));
    let (problem, job) = (prepared.get_problem().clone(), Arc::new(Job::new(2, true, |_| {})));
    let start = start.map(|values| prepared.reduce_solution(&values));
    let (cutoff_rule, settings) = Default::default();
    let config = PoolConfig {
        job: Some(job.clone()),
        original,
        prepared,
        cutoff_rule,
        thread_count: 2,
        seed: 0,
        settings,
        max_open_node_count: 1,
    };
    let pool = SearchPool::start(config, |_| {});
    std::thread::sleep(duration);
    drop(pool);
    let relaxation = job.get_relaxation().context("no relaxation within --seconds")?;
    let job = Arc::new(Job::new(1, true, |_| {}));
    job.set_relaxation(relaxation.clone());
    job.record_bound(relaxation.bound);
    let find_dive = || {
        let source = ConstructionSource::new(&problem, job.clone());
        run_source(&source, &problem, &job, Instant::now() + duration, 0);
        job.get_incumbent().map(|best| best.values.to_vec())
    };
    let dive = start.or_else(find_dive).context("no solution within --seconds")?;
    let blobs = [problem, relaxation.problem.clone()].map(|problem| {
        let list_names = |count| (0..count).map(|index: usize| index.to_string()).collect();
        let (column_names, row_names) =
            (list_names(problem.column_count()), list_names(problem.row_count()));
        Model { name: String::new(), sense: Sense::Minimize, problem, column_names, row_names }
            .encode_blob()
    });
    Ok((blobs, [dive, relaxation.values.clone(), relaxation.duals.clone()]))
}

/// Delivers messages and commits solutions until `arguments.seconds`.
fn run_network(
    started_at: Instant,
    arguments: &Arguments,
    jobs: &[Arc<Job>],
    events: mpsc::Receiver<(Instant, usize, JobEvent)>,
) {
    let mut print_seconds = arguments.seconds / 8.0;
    let mut committed = jobs[0].get_incumbent().expect("the dive is an incumbent");
    let (mut commit, mut in_transit) = (None::<(Instant, Solution)>, Vec::new());
    while print_seconds <= arguments.seconds {
        std::thread::sleep(Duration::from_millis(2));
        let now = Instant::now();
        in_transit.extend(events.try_iter());
        for (_, sender_index, event) in
            in_transit.extract_if(.., |entry| entry.0 + MESSAGE_DELAY <= now)
        {
            let JobEvent::SendMessage { kind, recipient, payload } = event else { continue };
            let indices = match recipient {
                Recipient::Combiner => 0..1,
                Recipient::Process(index) => index..index + 1,
                Recipient::Others => 0..jobs.len(),
            };
            for index in indices.filter(|&index| index != sender_index) {
                jobs[index]
                    .deliver_message(kind, Message { sender_index, payload: payload.clone() });
            }
        }
        if let Some((_, solution)) = commit.take_if(|(time, _)| now >= *time) {
            jobs.iter().for_each(|job| job.set_incumbent(solution.clone()));
            committed = solution;
        }
        let solutions = jobs.iter().filter_map(|job| job.get_incumbent());
        let best = solutions.min_by(|first, second| first.objective.total_cmp(&second.objective));
        if let Some(best) = best.filter(|best| best.objective < committed.objective) {
            commit.get_or_insert((now + Duration::from_secs_f64(arguments.commit_seconds), best));
        }
        if (now - started_at).as_secs_f64() >= print_seconds {
            let gap = 1.0 - jobs[0].get_bound() / committed.objective;
            print!("{print_seconds} s: {:.2}%  ", 100.0 * gap);
            print_seconds *= 2.0;
        }
    }
    println!("objective: {}", committed.objective);
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(tracing_subscriber::fmt::time::uptime())
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let duration = Duration::from_secs_f64(arguments.seconds);
    if let Some(path) = &arguments.model {
        let model = read_model(path, None)?;
        let start = arguments.start.as_ref().map(|path| read_start(path, &model)).transpose()?;
        let input = create_input(model.problem, start, duration)?;
        return Ok(std::fs::write(&arguments.input, postcard::to_stdvec(&input)?)?);
    }
    let mut input: Input = postcard::from_bytes(&std::fs::read(&arguments.input)?)?;
    let (blobs, [dive, values, duals]) = input.clone();
    let [problem, relaxed] = blobs.map(|blob| Problem::decode_blob(Array::from_owner(blob)));
    let (problem, relaxed) = (problem?, relaxed?);
    let bound = problem.compute_objective(&values);
    let relaxation = Arc::new(RootRelaxation {
        problem: relaxed,
        values,
        duals,
        round_count: 1,
        bound,
        objective_limit: f64::MAX,
    });
    let dive = Solution { objective: problem.compute_objective(&dive), values: dive.into() };
    print!("dive: {}  ", dive.objective);
    let (sender, events) = mpsc::channel();
    let create_job = |process_index| {
        let sender = sender.clone();
        let on_event = move |event| _ = sender.send((Instant::now(), process_index, event));
        let job = Job::new(arguments.threads, process_index == 0, on_event);
        job.set_assignment(Assignment {
            process_index,
            process_count: arguments.workers,
            first_thread_index: process_index * arguments.threads,
            cluster_thread_count: arguments.workers * arguments.threads,
            ..job.get_assignment()
        });
        job.set_relaxation(relaxation.clone());
        job.record_bound(bound);
        job.set_incumbent(dive.clone());
        Arc::new(job)
    };
    let jobs: Vec<_> = (0..arguments.workers).map(create_job).collect();
    let sources = Vec::from_iter(jobs.iter().map(|job| ImproveSource::new(&problem, job.clone())));
    let barrier = std::sync::Barrier::new(arguments.workers * arguments.threads + 1);
    std::thread::scope(|scope| {
        for thread_index in 0..arguments.workers * arguments.threads {
            let index = thread_index / arguments.threads;
            let (source, problem, job, barrier) =
                (&sources[index], &problem, &jobs[index], &barrier);
            let seed = arguments.seed << 32 | thread_index as u64;
            std::thread::Builder::new().stack_size(THREAD_STACK_BYTES).spawn_scoped(
                scope,
                move || {
                    barrier.wait();
                    run_source(source, problem, job, Instant::now() + 2 * duration, seed)
                },
            )?;
        }
        let started_at = Instant::now();
        barrier.wait();
        run_network(started_at, &arguments, &jobs, events);
        if let Some(path) = &arguments.output {
            input.1[0] = jobs[0].get_incumbent().context("no incumbent")?.values.to_vec();
            std::fs::write(path, postcard::to_stdvec(&input)?)?;
        }
        // A long attempt would delay the end of the scope.
        std::process::exit(0)
    })
}
