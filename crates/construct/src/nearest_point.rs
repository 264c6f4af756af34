//! The point of this process with the fewest violated rows, whose repair other attempts continue.

use parking_lot::Mutex;

struct Entry {
    values: Vec<f64>,
    violation_count: usize,
    /// A point with fewer violated rows replaces this one. The limit grows with each failed repair,
    /// because the last violations of a point may have none.
    replacement_limit: usize,
}

#[derive(Default)]
pub struct NearestPoint(Mutex<Option<Entry>>);

impl NearestPoint {
    pub fn offer_point(&self, violation_count: usize, values: &[f64]) {
        let mut entry = self.0.lock();
        if entry
            .as_ref()
            .is_none_or(|old| violation_count < old.replacement_limit && old.values != values)
        {
            *entry = Some(Entry {
                values: values.to_vec(),
                violation_count,
                replacement_limit: violation_count,
            });
        }
    }

    pub fn get_violation_count(&self) -> Option<usize> {
        self.0.lock().as_ref().map(|entry| entry.violation_count)
    }

    /// Returns the point, and an effort that doubles with each call for the same point.
    pub fn start_repair(&self) -> Option<(Vec<f64>, f64)> {
        let mut entry = self.0.lock();
        let entry = entry.as_mut()?;
        let effort = entry.replacement_limit as f64 / entry.violation_count as f64;
        entry.replacement_limit = (2 * entry.replacement_limit).min(1024 * entry.violation_count);
        Some((entry.values.clone(), effort))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worse_point_replaces_one_whose_repairs_have_failed() {
        let nearest = NearestPoint::default();
        nearest.offer_point(2, &[0.0]);
        for expected in [(vec![0.0], 1.0), (vec![0.0], 2.0), (vec![1.0], 1.0)] {
            nearest.offer_point(5, &[1.0]);
            assert_eq!(nearest.start_repair(), Some(expected));
        }
    }
}
