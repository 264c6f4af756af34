//! Tells when the search has to stop growing.

use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

/// Running tasks and nodes still grow after that, so this is well below 1.
const USABLE_FRACTION: f64 = 0.8;

/// Returns whether the resident memory of this process is near `limit_bytes`, or the machine is near
/// its own limit, as it can be with several workers.
pub(crate) fn is_memory_low(limit_bytes: Option<u64>) -> Option<bool> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let details = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
    let resident_bytes = system.process(pid)?.memory();
    let limit_bytes =
        limit_bytes.unwrap_or(u64::MAX).min(resident_bytes + system.available_memory());
    Some(resident_bytes as f64 > USABLE_FRACTION * limit_bytes as f64)
}
