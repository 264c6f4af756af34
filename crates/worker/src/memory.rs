//! Measures the memory of this process.

use shunter_policy::MemoryUsage;
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

/// Lowers `limit_bytes` to what the machine has left, which it may share with other workers.
pub(crate) fn measure_memory(limit_bytes: Option<u64>) -> Option<MemoryUsage> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let details = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
    let resident_bytes = system.process(pid)?.memory();
    let limit_bytes =
        limit_bytes.unwrap_or(u64::MAX).min(resident_bytes + system.available_memory());
    Some(MemoryUsage { resident_bytes, limit_bytes })
}
