//! Adds the cores of the lenders to the affinity mask of this process, and removes them again.

use std::collections::BTreeSet;

use rustix::{
    process::getpid,
    thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity},
};

/// Restores the mask when it is dropped.
#[derive(Default)]
pub(crate) struct BorrowedCores {
    /// While cores are borrowed: the mask of the worker, and the mask with those cores.
    masks: Option<(BTreeSet<usize>, BTreeSet<usize>)>,
}

impl BorrowedCores {
    /// A mask that an operator has set meanwhile becomes the mask of the worker.
    pub fn set_cores(&mut self, borrowed: impl IntoIterator<Item = usize>) {
        let current = list_allowed_cores();
        let previous = self.masks.take();
        let had_borrowed = previous.is_some();
        let own =
            previous.filter(|(_, widened)| *widened == current).map_or(current, |(own, _)| own);
        let cores = own.iter().copied().chain(borrowed).collect();
        if had_borrowed || cores != own {
            set_allowed_cores(&cores);
        }
        // The cpuset of the cgroup can exclude some of `cores`.
        self.masks = (cores != own).then(|| (own, list_allowed_cores()));
    }
}

impl Drop for BorrowedCores {
    fn drop(&mut self) {
        self.set_cores([]);
    }
}

/// Reads the mask of the main thread, which `taskset -p` sets.
pub(super) fn list_allowed_cores() -> BTreeSet<usize> {
    let cores = sched_getaffinity(Some(getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

/// Applies to all threads of this process.
fn set_allowed_cores(cores: &BTreeSet<usize>) {
    let mut set = CpuSet::new();
    cores.range(..CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    for thread in
        entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
    {
        // The thread may have ended.
        _ = sched_setaffinity(Some(thread), &set);
    }
}
