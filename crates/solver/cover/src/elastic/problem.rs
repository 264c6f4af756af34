//! A problem on binary columns in which each row may be violated at a price.

pub const TOLERANCE: f32 = 1e-4;

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub lower: f32,
    pub upper: f32,
    /// For each unit below `lower`, and for each above `upper`.
    pub prices: [f32; 2],
}

impl Row {
    /// Returns by how much `activity` is below the lower side, and above the upper side.
    #[inline]
    pub fn compute_violations(&self, activity: f32) -> [f32; 2] {
        let excesses = [self.lower - activity, activity - self.upper];
        excesses.map(|excess| if excess > TOLERANCE { excess } else { 0.0 })
    }

    #[inline]
    pub fn compute_penalty(&self, activity: f32) -> f32 {
        let [below, above] = self.compute_violations(activity);
        self.prices[0] * below + self.prices[1] * above
    }

    /// Returns the product of `dual` and the side that it refers to.
    pub fn price_side(&self, dual: f32) -> f32 {
        if dual == 0.0 { 0.0 } else { dual * if dual > 0.0 { self.lower } else { self.upper } }
    }

    pub fn has_demand(&self) -> bool {
        self.lower > TOLERANCE
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub row: u32,
    pub value: f32,
}

/// Sparse columns with their costs.
#[derive(Clone, Default)]
pub struct Columns {
    pub costs: Vec<f32>,
    ends: Vec<u32>,
    pub entries: Vec<Entry>,
}

impl Columns {
    #[inline]
    pub fn get_entries(&self, column: usize) -> &[Entry] {
        let start = column.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.entries[start as usize..self.ends[column] as usize]
    }

    pub fn push_column(&mut self, cost: f32, entries: impl Iterator<Item = Entry>) {
        self.entries.extend(entries);
        self.costs.push(cost);
        self.ends.push(self.entries.len() as u32);
    }

    #[inline]
    pub fn compute_reduced_cost(&self, column: usize, duals: &[f32]) -> f32 {
        let entries = self.get_entries(column).iter();
        self.costs[column]
            - entries.map(|entry| entry.value * duals[entry.row as usize]).sum::<f32>()
    }

    #[inline]
    pub fn add_multiple(&self, column: usize, factor: f32, activities: &mut [f32]) {
        for entry in self.get_entries(column) {
            activities[entry.row as usize] += factor * entry.value;
        }
    }

    pub fn compute_activities(&self, row_count: usize, selection: &[u32]) -> Vec<f32> {
        let mut activities = vec![0.0; row_count];
        selection
            .iter()
            .for_each(|&column| self.add_multiple(column as usize, 1.0, &mut activities));
        activities
    }

    /// Returns the change of the costs and penalties if `column` moves by `step`.
    pub fn evaluate_move(&self, column: usize, step: f32, rows: &[Row], activities: &[f32]) -> f32 {
        let evaluate_entry = |entry: &Entry| {
            let (row, activity) = (&rows[entry.row as usize], activities[entry.row as usize]);
            row.compute_penalty(activity + step * entry.value) - row.compute_penalty(activity)
        };
        step * self.costs[column] + self.get_entries(column).iter().map(evaluate_entry).sum::<f32>()
    }

    /// Returns the costs and penalties of the columns in `selection`.
    pub fn compute_cost(&self, rows: &[Row], selection: &[u32]) -> f64 {
        let activities = self.compute_activities(rows.len(), selection);
        let penalties =
            rows.iter().zip(activities).map(|(row, activity)| row.compute_penalty(activity));
        let costs = selection.iter().map(|&column| self.costs[column as usize]);
        penalties.chain(costs).map(f64::from).sum()
    }

    /// Removes each column from `selection` that costs more than the penalties it saves.
    pub fn drop_columns(&self, rows: &[Row], selection: &mut Vec<u32>) {
        let mut activities = self.compute_activities(rows.len(), selection);
        selection.retain(|&column| {
            let is_kept = self.evaluate_move(column as usize, -1.0, rows, &activities) >= 0.0;
            if !is_kept {
                self.add_multiple(column as usize, -1.0, &mut activities);
            }
            is_kept
        });
    }
}
