//! Runs tasks on the calling thread, and on a team if there is one.

use std::sync::mpsc::{Receiver, channel};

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
        self.map_weighted(tasks, &[], run_task)
    }

    /// Like [`Self::map`], but gives the threads equal work. `work_totals[k]` is that of the first `k` tasks.
    pub(crate) fn map_weighted<Task: Send, Output: Send>(
        &self,
        tasks: impl Iterator<Item = Task>,
        work_totals: &[usize],
        run_task: impl Fn(Task) -> Output + Sync + Send,
    ) -> Vec<Output> {
        match &self.team {
            Some(team) => team.map_tasks(tasks, work_totals, run_task),
            None => tasks.map(run_task).collect(),
        }
    }

    /// Starts `task` on one thread of the team, while the others go on with [`Self::map`]. Without a
    /// free thread, it returns only after `task`.
    pub fn spawn_task<Output: Send + 'static>(
        &self,
        task: impl FnOnce() -> Output + Send + 'static,
    ) -> Receiver<Output> {
        let (sender, receiver) = channel();
        let task = move || _ = sender.send(task());
        match &self.team {
            Some(team) => team.spawn_task(Box::new(task)),
            None => task(),
        }
        receiver
    }
}

/// Adds arrays of partial sums element by element.
pub fn add_partial_sums<const N: usize>(partial_sums: Vec<[f64; N]>) -> [f64; N] {
    partial_sums.iter().fold([0.0; N], |total, sums| std::array::from_fn(|k| total[k] + sums[k]))
}
