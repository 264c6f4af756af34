//! Backups of a presolve run on workers of any size, and must all give the same blob.

use std::sync::atomic::AtomicBool;

use shunter_generate::Generator;
use shunter_parallel::ThreadPool;
use shunter_presolve::{Mode, Options, presolve};

#[test]
fn result_is_the_same_for_every_thread_count() {
    let options = Options { assumes_large_problem: true, ..Options::new(Mode::Full) };
    for arguments in
        ["rail --variables 10000 --seed 3", "crew --seed 1", "set-cover --rows 300 --columns 3000"]
    {
        let model = Generator::parse_arguments(arguments).unwrap().generate_model().unwrap();
        let [expected, results @ ..] = [1, 2, 5].map(|thread_count| {
            let pool = ThreadPool::with_thread_count(thread_count);
            pool.run_work(|| presolve(&model.problem, &options, &AtomicBool::new(false))).unwrap()
        });
        expected.problem.validate().unwrap();
        assert!(results.iter().all(|result| *result == expected), "{arguments}");
    }
}
