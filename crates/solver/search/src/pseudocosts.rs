//! Branching statistics by presolved column, shared by all threads of a pool.
//!
//! Updates are unsynchronized read-modify-write sequences. A lost update only changes a heuristic
//! choice.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use shunter_tree::Side;

/// A mean with more samples becomes a moving average.
const MAX_SAMPLE_COUNT: u32 = 256;
/// Bounds the size of an exported hint to about 200 kB.
const MAX_EXPORTED_COUNT: usize = 20_000;
const MAX_SUM_COUNT: usize = 30_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mean {
    pub value: f32,
    pub sample_count: u32,
}

#[derive(Default)]
struct AtomicMean(AtomicU64);

impl AtomicMean {
    #[inline]
    fn load(&self) -> Mean {
        let bits = self.0.load(Relaxed);
        Mean { value: f32::from_bits(bits as u32), sample_count: (bits >> 32) as u32 }
    }

    #[inline]
    fn store(&self, mean: Mean) {
        self.0.store(u64::from(mean.value.to_bits()) | u64::from(mean.sample_count) << 32, Relaxed);
    }

    #[inline]
    fn add_sample(&self, sample: f64, max_sample_count: u32) {
        let mean = self.load();
        let sample_count = (mean.sample_count + 1).min(max_sample_count);
        let value = mean.value + (sample.min(1e30) as f32 - mean.value) / sample_count as f32;
        self.store(Mean { value, sample_count });
    }
}

/// What one side of a branch has caused.
#[derive(Default)]
struct SideRecord {
    /// The objective gain per unit of change in the column.
    unit_gain: AtomicMean,
    inference_count: AtomicMean,
    prune_rate: AtomicMean,
}

/// The means of one side of a branch, or of all branches.
#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    pub unit_gain: Mean,
    pub inference_count: f64,
    pub prune_rate: f64,
}

impl SideRecord {
    #[inline]
    fn get_estimate(&self) -> Estimate {
        Estimate {
            unit_gain: self.unit_gain.load(),
            inference_count: self.inference_count.load().value.into(),
            prune_rate: self.prune_rate.load().value.into(),
        }
    }
}

/// See the module documentation.
pub(crate) struct Pseudocosts {
    /// Indexed by `2 * column + side`. The records of sums follow those of the columns.
    records: Box<[SideRecord]>,
    column_count: usize,
    overall: SideRecord,
    /// The gain of all branches, not divided by their distance.
    gain: AtomicMean,
}

impl Pseudocosts {
    pub fn new(column_count: usize) -> Self {
        let sum_count = (4 * column_count).clamp(1, MAX_SUM_COUNT);
        let records = (0..2 * (column_count + sum_count)).map(|_| SideRecord::default()).collect();
        Self { records, column_count, overall: SideRecord::default(), gain: AtomicMean::default() }
    }

    /// Returns the column under which sum `id` is recorded. Two sums may share one.
    #[inline]
    pub fn get_sum_column(&self, id: u32) -> usize {
        let hash = u64::from(id).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        self.column_count + hash as usize % (self.records.len() / 2 - self.column_count)
    }

    #[inline]
    pub fn get_estimate(&self, column: usize, side: Side) -> Estimate {
        self.records[2 * column + side as usize].get_estimate()
    }

    #[inline]
    pub fn get_overall_estimate(&self) -> Estimate {
        self.overall.get_estimate()
    }

    pub fn get_mean_gain(&self) -> f64 {
        self.gain.load().value.into()
    }

    pub fn record_gain(&self, column: usize, side: Side, gain: f64, distance: f64) {
        self.gain.add_sample(gain.max(0.0), MAX_SAMPLE_COUNT);
        self.record_sample(column, side, gain.max(0.0) / distance, |record| &record.unit_gain);
    }

    pub fn record_inferences(&self, column: usize, side: Side, inference_count: usize) {
        self.record_sample(column, side, inference_count as f64, |record| &record.inference_count);
    }

    pub fn record_outcome(&self, column: usize, side: Side, is_pruned: bool) {
        self.record_sample(column, side, u8::from(is_pruned).into(), |record| &record.prune_rate);
    }

    #[inline]
    fn record_sample(
        &self,
        column: usize,
        side: Side,
        sample: f64,
        select: impl Fn(&SideRecord) -> &AtomicMean,
    ) {
        select(&self.records[2 * column + side as usize]).add_sample(sample, MAX_SAMPLE_COUNT);
        select(&self.overall).add_sample(sample, 16 * MAX_SAMPLE_COUNT);
    }

    /// Initializes the gains of `column` from `source_column` of `source`, as one sample each.
    pub fn inherit_gains(&self, column: usize, source: &Self, source_column: usize) {
        for side in Side::BOTH {
            let mean = source.get_estimate(source_column, side).unit_gain;
            if mean.sample_count > 0 {
                self.record_sample(column, side, mean.value.into(), |record| &record.unit_gain);
            }
        }
    }

    /// Encodes the gains with the most samples, or returns `None` if there are none.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let mut gains: Vec<(usize, Mean)> = (self.records.iter().enumerate())
            .map(|(index, record)| (index, record.unit_gain.load()))
            .filter(|(_, mean)| mean.sample_count > 0)
            .collect();
        gains.sort_by_key(|(_, mean)| std::cmp::Reverse(mean.sample_count));
        gains.truncate(MAX_EXPORTED_COUNT);
        (!gains.is_empty()).then(|| postcard::to_stdvec(&gains).expect("a vector is encodable"))
    }

    /// Adopts each encoded gain that has more samples than the local one. That is idempotent, so
    /// statistics that circulate between processes are not counted twice.
    pub fn merge_encoded(&self, bytes: &[u8]) {
        let Ok(gains) = postcard::from_bytes::<Vec<(usize, Mean)>>(bytes) else { return };
        for (index, mean) in gains {
            let is_valid =
                (0.0..=1e30).contains(&mean.value) && mean.sample_count <= MAX_SAMPLE_COUNT;
            if let Some(record) = self.records.get(index).filter(|_| is_valid)
                && mean.sample_count > record.unit_gain.load().sample_count
            {
                record.unit_gain.store(mean);
                self.overall.unit_gain.add_sample(mean.value.into(), 16 * MAX_SAMPLE_COUNT);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_is_idempotent_and_ignores_foreign_data() {
        let (source, target) = (Pseudocosts::new(99), Pseudocosts::new(2));
        assert_eq!(source.encode(), None);
        for (column, gain) in [(1, 2.0), (1, 4.0), (98, 1.0)] {
            source.record_gain(column, Side::Up, gain, 1.0);
        }
        for bytes in [source.encode().unwrap(), source.encode().unwrap(), vec![255; 7]] {
            target.merge_encoded(&bytes);
        }
        assert_eq!(
            target.get_estimate(1, Side::Up).unit_gain,
            Mean { value: 3.0, sample_count: 2 }
        );
    }
}
