//! The harness of all steps: it perturbs and shuffles small models, and compares the stage with exact enumeration.

use std::sync::atomic::AtomicBool;

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_generate::random::{Answer, enumerate_feasible_points, solve_by_enumeration};
use shunter_model::{Array, BlobReader, BlobWriter, Problem, ProblemBuilder};
use shunter_parallel::ThreadPool;
use shunter_structure::{Options, Reformulated, Reformulation, reformulate_problem};

pub type Random = Xoshiro256PlusPlus;
pub const INFINITY: f64 = f64::INFINITY;

pub fn run_stage(problem: &Problem, options: &Options) -> Option<Reformulated> {
    reformulate_problem(problem, options, &AtomicBool::new(false))
}

/// Checks the stage on models of `generate_problem`, of which half get one change that may destroy the structure.
/// `SHUNTER_SEED_COUNT` overrides `seed_count`. The step `step_name` has to apply to a quarter of the models.
pub fn check_generated_problems(
    step_name: &str,
    seed_count: u64,
    generate_problem: impl Fn(&mut Random) -> Problem,
) {
    let seed_count =
        std::env::var("SHUNTER_SEED_COUNT").map_or(seed_count, |text| text.parse().unwrap());
    let pool = ThreadPool::with_thread_count(3);
    let mut applied_count = 0;
    for seed in 0..seed_count {
        let random = &mut Random::seed_from_u64(seed);
        let mut problem = generate_problem(random);
        if random.random_bool(0.5) {
            problem = perturb_problem(&problem, random);
        }
        let problem = shuffle_problem(&problem, random);
        let options = Options { is_counting: seed % 4 == 0, is_audited: true };
        let result = run_stage(&problem, &options);
        assert_eq!(result, pool.run_work(|| run_stage(&problem, &options)), "seed={seed}");
        let Some(result) = result else { continue };
        applied_count += u64::from(
            result.reformulation.get_reports().iter().any(|report| report.step == step_name),
        );
        check_encoding(&result.reformulation);
        check_optimum(&problem, &result, seed);
        if options.is_counting && problem.is_integer.iter().all(|&is_integer| is_integer) {
            check_bijection(&problem, &result, seed);
        }
    }
    assert!(4 * applied_count >= seed_count, "applied_count={applied_count} of {seed_count}");
}

fn check_encoding(reformulation: &Reformulation) {
    const TAG: [u8; 8] = *b"TESTTAG1";
    let mut writer = BlobWriter::new(TAG);
    reformulation.write_sections(&mut writer);
    let mut reader = BlobReader::new(Array::from_owner(writer.into_bytes()), TAG).unwrap();
    assert_eq!(&Reformulation::read_sections(&mut reader).unwrap(), reformulation);
}

/// The optima have to be equal, and each has to map to the other problem.
fn check_optimum(
    original: &Problem,
    Reformulated { problem, reformulation }: &Reformulated,
    seed: u64,
) {
    match (solve_by_enumeration(original), solve_by_enumeration(problem)) {
        (Answer::Optimal(expected), Answer::Optimal(actual)) => {
            let mut restored = reformulation.restore_solution(actual.values);
            let mut reduced = reformulation.reduce_solution(&expected.values);
            let objectives = [
                Ok(actual.objective),
                accept_solution(original, &mut restored),
                accept_solution(problem, &mut reduced),
            ];
            for objective in objectives {
                let objective = objective.unwrap_or_else(|error| panic!("seed={seed}: {error:?}"));
                let difference = objective - expected.objective;
                assert!(difference.abs() < 1e-9, "seed={seed}: the optimum moves by {difference}");
            }
        }
        (expected, actual) => assert_eq!(expected, actual, "seed={seed}"),
    }
}

fn check_bijection(
    original: &Problem,
    Reformulated { problem, reformulation }: &Reformulated,
    seed: u64,
) {
    let restore = |values| reformulation.restore_solution(values);
    let mut actual = Vec::from_iter(enumerate_feasible_points(problem).into_iter().map(restore));
    actual.sort_by(|first, second| first.partial_cmp(second).unwrap());
    assert!(
        actual == enumerate_feasible_points(original),
        "seed={seed}: the feasible points differ"
    );
}

type RowData = (f64, f64, Vec<(usize, f64)>);

fn list_rows(problem: &Problem) -> Vec<RowData> {
    let get_row = |row| {
        (problem.row_lower[row], problem.row_upper[row], problem.get_row(row).iter().collect())
    };
    (0..problem.row_count()).map(get_row).collect()
}

fn copy_columns(problem: &Problem, columns: impl Iterator<Item = usize>) -> ProblemBuilder {
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = problem.objective_offset;
    for column in columns {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    builder
}

/// Changes one coefficient, side, bound or column type.
fn perturb_problem(problem: &Problem, random: &mut Random) -> Problem {
    let (mut builder, mut rows) =
        (copy_columns(problem, 0..problem.column_count()), list_rows(problem));
    let column = random.random_range(0..problem.column_count());
    let (lower, upper, entries) = &mut rows[random.random_range(0..problem.row_count())];
    let change = *[-1.0, -0.5, 0.5, 1.0, 2.0].choose(random).unwrap();
    let position = random.random_range(0..entries.len().max(1));
    match random.random_range(0..8) {
        0 if !entries.is_empty() => entries[position].1 += change,
        1 if !entries.is_empty() => _ = entries.remove(position),
        2 if entries.iter().all(|entry| entry.0 != column) => entries.push((column, change)),
        3 => (*lower, *upper) = (*lower + change, *upper + change),
        4 => (*lower, *upper) = (*lower - change.abs(), *upper + change.abs()),
        5 => {
            builder.column_lower[column] =
                (builder.column_lower[column] + change.signum()).min(builder.column_upper[column])
        }
        6 => {
            builder.column_upper[column] =
                (builder.column_upper[column] + change.signum()).max(builder.column_lower[column])
        }
        _ => builder.is_integer[column] = false,
    }
    rows.into_iter().for_each(|(lower, upper, entries)| _ = builder.add_row(lower, upper, entries));
    builder.build()
}

/// Permutes the rows and the columns, and scales each row by a signed power of two.
pub fn shuffle_problem(problem: &Problem, random: &mut Random) -> Problem {
    let (mut columns, mut rows) = (Vec::from_iter(0..problem.column_count()), list_rows(problem));
    columns.shuffle(random);
    rows.shuffle(random);
    let mut builder = copy_columns(problem, columns.iter().copied());
    for (lower, upper, entries) in rows {
        let factor = *[1.0, -1.0, 1.0, -1.0, 0.5, -4.0].choose(random).unwrap();
        let (lower, upper) = if factor > 0.0 { (lower, upper) } else { (upper, lower) };
        let find_index = |column| columns.iter().position(|&other| other == column).unwrap();
        let entries =
            entries.into_iter().map(|(column, value)| (find_index(column), factor * value));
        builder.add_row(factor * lower + 0.0, factor * upper + 0.0, entries);
    }
    builder.build()
}
