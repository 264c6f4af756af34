//! Computes the memory that the cgroups of a process have left.
//!
//! `sysinfo` takes the lowest limit of all ancestors, but the usage of the leaf alone, and ignores `memory.high`.

use std::fs::read_to_string;
use std::path::Path;

/// Version 1 states the absence of a limit as a larger number.
const MAX_LIMIT_BYTES: u64 = 1 << 62;

struct Hierarchy {
    /// The name in `/proc/PID/cgroup`, which is also the directory below the mount point.
    controller: &'static str,
    limit_files: &'static [&'static str],
    /// The fields of `memory.stat` that the kernel cannot reclaim, unlike the page cache.
    usage_fields: [&'static str; 2],
}

/// Versions 2 and 1.
const HIERARCHIES: [Hierarchy; 2] = [
    Hierarchy {
        controller: "",
        limit_files: &["memory.max", "memory.high"],
        usage_fields: ["anon", "shmem"],
    },
    Hierarchy {
        controller: "memory",
        limit_files: &["memory.limit_in_bytes"],
        usage_fields: ["total_rss", "total_shmem"],
    },
];

/// Returns `None` if no cgroup of this process has a limit.
pub(crate) fn measure_free_bytes() -> Option<u64> {
    find_least_free_bytes(&read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// `memberships` has the format of `/proc/PID/cgroup`.
fn find_least_free_bytes(memberships: &str, mount_point: &Path) -> Option<u64> {
    let free_bytes = memberships.lines().filter_map(|line| {
        let (controller, path) = line.split_once(':')?.1.split_once(":/")?;
        let hierarchy = HIERARCHIES.iter().find(|hierarchy| hierarchy.controller == controller)?;
        let directories =
            Path::new(path).ancestors().map(|path| mount_point.join(controller).join(path));
        directories.filter_map(|directory| read_free_bytes(hierarchy, &directory)).min()
    });
    free_bytes.min()
}

fn read_free_bytes(hierarchy: &Hierarchy, directory: &Path) -> Option<u64> {
    let read_file = |name: &str| read_to_string(directory.join(name)).ok();
    let limits = hierarchy.limit_files.iter();
    let limit_bytes = limits
        .filter_map(|name| read_file(name)?.trim().parse::<u64>().ok())
        .filter(|&bytes| bytes < MAX_LIMIT_BYTES)
        .min()?;
    let used_bytes = (read_file("memory.stat")?.lines())
        .filter_map(|line| line.split_once(' '))
        .filter(|(field, _)| hierarchy.usage_fields.contains(field))
        .filter_map(|(_, value)| value.parse::<u64>().ok())
        .sum();
    Some(limit_bytes.saturating_sub(used_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_free_bytes(memberships: &str, files: &[(&str, &str)]) -> Option<u64> {
        let mount_point = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mount_point.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        find_least_free_bytes(memberships, mount_point.path())
    }

    #[test]
    fn siblings_and_shared_memory_count_as_used_and_the_page_cache_does_not() {
        let files = [
            ("pod/memory.max", "1000\n"),
            ("pod/memory.stat", "anon 700\nfile 250\nshmem 100\nanon_thp 600\n"),
            ("pod/worker/memory.max", "600\n"),
            ("pod/worker/memory.stat", "anon 100\nfile 50\nshmem 0\n"),
        ];
        assert_eq!(compute_free_bytes("0::/pod/worker\n", &files), Some(200));
    }

    #[test]
    fn memory_high_is_a_limit_and_max_is_none() {
        let files =
            [("memory.max", "max\n"), ("memory.stat", "anon 100\n"), ("memory.high", "400\n")];
        assert_eq!(compute_free_bytes("0::/\n", &files), Some(300));
        assert_eq!(compute_free_bytes("0::/\n", &files[..2]), None);
    }

    #[test]
    fn version_1_container_finds_its_cgroup_at_the_mount_point() {
        let files = [
            ("memory/memory.limit_in_bytes", "600\n"),
            ("memory/memory.stat", "rss 10\ntotal_rss 400\ntotal_shmem 50\ntotal_cache 140\n"),
        ];
        assert_eq!(compute_free_bytes("5:cpu:/\n4:memory:/docker/1f\n0::/\n", &files), Some(150));
    }
}
