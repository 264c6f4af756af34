//! Keeps a process within its memory limit, by bounding its frontier and then its running threads.

/// From this fraction of the limit on, the frontier shrinks.
const FRONTIER_FRACTION: f64 = 0.75;
/// A further thread runs if its estimated memory fits below this fraction.
const GROWTH_FRACTION: f64 = 0.8;
/// Above this fraction, threads are parked. Their tasks grow until they are preempted.
const PARKING_FRACTION: f64 = 0.88;
const MIN_OPEN_NODES_PER_THREAD: usize = 32;

/// One measurement of a process.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub resident_bytes: u64,
    pub limit_bytes: u64,
}

impl MemoryUsage {
    /// Returns the bytes that the process can take before its frontier shrinks.
    pub fn get_spare_bytes(self) -> u64 {
        self.get_free_bytes(FRONTIER_FRACTION) as u64
    }

    fn get_free_bytes(self, limit_fraction: f64) -> f64 {
        limit_fraction * self.limit_bytes as f64 - self.resident_bytes as f64
    }
}

/// See the module documentation.
pub struct MemoryController {
    /// They are parked for work beside the search, which takes their cores.
    pub reserved_thread_count: usize,
    thread_count: usize,
    /// The estimated memory of one task or engine.
    thread_bytes: f64,
    /// `None` before the first measurement.
    usable_thread_count: Option<usize>,
    max_open_node_count: usize,
    /// Up to the limit, at the latest measurement.
    free_bytes: f64,
}

impl MemoryController {
    pub fn new(thread_count: usize, thread_bytes: usize) -> Self {
        Self {
            reserved_thread_count: 0,
            thread_count,
            thread_bytes: thread_bytes.max(1) as f64,
            usable_thread_count: None,
            max_open_node_count: usize::MAX,
            free_bytes: f64::INFINITY,
        }
    }

    /// Takes one of a periodic series of measurements, and the current size of the frontier.
    pub fn handle_usage(&mut self, usage: MemoryUsage, open_node_count: usize) {
        self.free_bytes = usage.get_free_bytes(1.0);
        self.max_open_node_count = match usage.get_free_bytes(FRONTIER_FRACTION) < 0.0 {
            true => (open_node_count.min(self.max_open_node_count) / 20 * 19)
                .max(MIN_OPEN_NODES_PER_THREAD * self.thread_count),
            false => usize::MAX,
        };
        let fitting_count = (usage.get_free_bytes(GROWTH_FRACTION) / self.thread_bytes) as usize;
        let count = match self.usable_thread_count {
            None => fitting_count,
            Some(count) if usage.get_free_bytes(1.0) < 0.0 => count / 2,
            Some(count) if usage.get_free_bytes(PARKING_FRACTION) < 0.0 => count * 3 / 4,
            Some(count) => count + fitting_count.min(1),
        };
        // Parking all threads that fit into a tenth of the resident memory would free next to nothing.
        let min_count = (0.1 * usage.resident_bytes as f64 / self.thread_bytes) as usize;
        self.usable_thread_count = Some(count.max(min_count).clamp(1, self.thread_count));
    }

    pub fn limit_threads(&mut self, thread_count: usize) {
        self.thread_count = thread_count.clamp(1, self.thread_count);
    }

    /// Returns how many threads may run. Those with a higher index are parked.
    pub fn get_usable_thread_count(&self) -> usize {
        let unreserved_count = self.thread_count.saturating_sub(self.reserved_thread_count).max(1);
        self.usable_thread_count.unwrap_or(usize::MAX).min(unreserved_count)
    }

    pub fn has_free_bytes(&self, byte_count: usize) -> bool {
        self.free_bytes >= byte_count as f64
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.free_bytes as u64
    }

    pub fn get_max_open_node_count(&self) -> usize {
        self.max_open_node_count
    }
}
