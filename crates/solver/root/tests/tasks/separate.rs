//! Separation on a process other than the combiner.

use shunter_task::{Assignment, TaskSource};

use crate::process::{Process, generate_presolved};

/// Returns the cuts in the third round of a combiner that is preempted as soon as it separates.
fn count_cuts(remote_task_count: usize) -> usize {
    let presolved = generate_presolved("rail --variables 20000 --seed 1");
    let [mut combiner, mut remote] = [0, 1].map(|process_index| {
        let process = Process::new(&presolved, process_index == 0);
        let assignment = process.job.get_assignment();
        process.job.set_assignment(Assignment { process_index, process_count: 2, ..assignment });
        process
    });
    assert_eq!(remote.separate.get_demand(), 0);
    for _ in 0..2 {
        for poll_count in [usize::MAX, 0] {
            combiner.context.remaining_poll_count.set(poll_count);
            combiner.run_tasks(1);
        }
        assert_eq!(combiner.deliver_messages(&remote), 1);
        assert!(remote.separate.get_demand() > 0);
        (0..remote_task_count).for_each(|_| remote.separate.run_task(&mut remote.context));
        remote.deliver_messages(&combiner);
    }
    combiner.context.remaining_poll_count.set(3);
    combiner.run_tasks(1);
    combiner.job.get_relaxation().unwrap().problem.row_count() - presolved.problem.row_count()
}

#[test]
fn late_cuts_of_another_process_reach_the_relaxation() {
    let (local_count, combined_count) = (count_cuts(0), count_cuts(3));
    assert!(combined_count > local_count + 100, "{local_count} and {combined_count} cuts");
}
