//! Runs tasks on the calling thread, and on a team if there is one.

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

use crate::thread_team::ThreadTeam;

/// Has no team when one thread is requested, so that small solves start no thread.
#[derive(Debug, Default)]
pub struct Executor {
    team: Option<ThreadTeam>,
}

/// A copy starts without threads.
impl Clone for Executor {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Executor {
    /// Keeps the current threads if their count matches. The calling thread counts.
    pub fn set_thread_count(&mut self, thread_count: usize) {
        if self.get_thread_count() != thread_count {
            self.team = (thread_count > 1).then(|| ThreadTeam::new(thread_count));
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.team.as_ref().map_or(1, ThreadTeam::get_thread_count)
    }

    /// Within `first` and `second`, [`Self::map`] runs on one thread.
    pub fn join<First: Send, Second: Send>(
        &self,
        first: impl FnOnce() -> First + Send,
        second: impl FnOnce() -> Second + Send,
    ) -> (First, Second) {
        let tasks = [(Some(first), None), (None, Some(second))].into_iter();
        let mut results =
            self.map(tasks, |(first, second)| (first.map(|run| run()), second.map(|run| run())));
        results[0].0.take().zip(results[1].1.take()).expect("both tasks have run")
    }

    /// Returns the results in the order of `tasks`, so that sums over them are reproducible.
    pub fn map<Task: Send, Output: Send>(
        &self,
        tasks: impl Iterator<Item = Task>,
        run_task: impl Fn(Task) -> Output + Sync + Send,
    ) -> Vec<Output> {
        let Some(team) = &self.team else { return tasks.map(run_task).collect() };
        let slots: Vec<_> =
            tasks.map(|task| CachePadded::new(Mutex::new((Some(task), None)))).collect();
        team.run_loop(slots.len(), &|index| {
            let (task, output) = &mut *slots[index].lock();
            *output = task.take().map(&run_task);
        });
        slots.into_iter().filter_map(|slot| slot.into_inner().into_inner().1).collect()
    }
}

/// Adds arrays of partial sums element by element.
pub fn add_partial_sums<const N: usize>(partial_sums: Vec<[f64; N]>) -> [f64; N] {
    partial_sums.iter().fold([0.0; N], |total, sums| std::array::from_fn(|k| total[k] + sums[k]))
}
