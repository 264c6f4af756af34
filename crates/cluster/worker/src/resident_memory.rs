//! Measures the resident memory of this process with one system call, and without an allocation.

use std::{fs::File, io, os::unix::fs::FileExt};

pub struct ResidentMemory(File);

impl ResidentMemory {
    pub fn open() -> io::Result<Self> {
        File::open("/proc/self/statm").map(Self)
    }

    pub fn measure_bytes(&self) -> Option<u64> {
        let mut buffer = [0; 128];
        let length = self.0.read_at(&mut buffer, 0).ok()?;
        let page_count: u64 =
            str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(page_count * rustix::param::page_size() as u64)
    }
}
