//! Random problems that have the structure of one reduction, except for up to two changed numbers.

use rand::{Rng, SeedableRng, seq::IndexedRandom, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};

const INFINITY: f64 = f64::INFINITY;
const COLUMN_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct Column {
    cost: f64,
    lower: f64,
    upper: f64,
    is_integer: bool,
}

#[derive(Clone, Copy)]
struct Row {
    lower: f64,
    upper: f64,
    values: [f64; COLUMN_COUNT],
}

struct Draft {
    rng: Xoshiro256PlusPlus,
    columns: [Column; COLUMN_COUNT],
    rows: Vec<Row>,
}

impl Draft {
    fn draw_integer(&mut self, lower: i32, upper: i32) -> f64 {
        self.rng.random_range(lower..=upper).into()
    }

    fn add_row(&mut self, lower: f64, upper: f64, entries: impl IntoIterator<Item = (usize, f64)>) {
        let mut values = [0.0; COLUMN_COUNT];
        entries.into_iter().for_each(|(column, value)| values[column] += value);
        self.rows.push(Row { lower, upper, values });
    }

    fn add_packing_row(&mut self, columns: impl IntoIterator<Item = usize>) {
        let lower = if self.rng.random() { 1.0 } else { -INFINITY };
        self.add_row(lower, 1.0, columns.into_iter().map(|column| (column, 1.0)));
    }

    fn draw_entries(&mut self, length: usize, limit: i32) -> Vec<(usize, f64)> {
        let columns = sample(&mut self.rng, COLUMN_COUNT, length);
        columns.into_iter().map(|column| (column, self.draw_integer(-limit, limit))).collect()
    }

    /// For symmetry breaking: items go to equal bins.
    fn add_symmetric_bins(&mut self) {
        let bin_count = self.rng.random_range(2..=4);
        let (item_count, capacity) = (COLUMN_COUNT / bin_count, self.draw_integer(2, 6));
        let mut weights = Vec::new();
        for item in 0..item_count {
            let (columns, cost) =
                (item * bin_count..(item + 1) * bin_count, self.draw_integer(-3, 0));
            self.columns[columns.clone()].iter_mut().for_each(|column| column.cost = cost);
            self.add_packing_row(columns);
            weights.push(self.draw_integer(2, 3));
        }
        for bin in 0..bin_count {
            let entries = (0..item_count).map(|item| (item * bin_count + bin, weights[item]));
            self.add_row(-INFINITY, capacity, entries);
        }
    }

    /// For congruences: all coefficients of an equality but one share a divisor.
    fn add_congruences(&mut self) {
        (self.columns[0].lower, self.columns[0].upper, self.columns[1].upper) = (-4.0, 5.0, 3.0);
        for _ in 0..self.rng.random_range(1..=2) {
            let (modulus, mut entries) = (self.draw_integer(2, 4), self.draw_entries(4, 3));
            entries.iter_mut().for_each(|entry| entry.1 *= modulus);
            entries.push((
                self.rng.random_range(0..2),
                *[1.0, -1.0, 5.0].choose(&mut self.rng).unwrap(),
            ));
            let side = self.draw_integer(-3, 5);
            self.add_row(side, side, entries);
        }
    }

    /// For identical parts without a packing row: equal machines have a switch, and share a demand.
    fn add_symmetric_machines(&mut self) {
        let [fixed_cost, cost, capacity, demand] =
            [4, 2, 2, 5].map(|limit| self.draw_integer(1, limit));
        for column in (0..COLUMN_COUNT).step_by(2) {
            (self.columns[column].cost, self.columns[column + 1].cost) = (cost, fixed_cost);
            self.columns[column].upper = 2.0;
            self.add_row(-INFINITY, 0.0, [(column, 1.0), (column + 1, -capacity)]);
        }
        self.add_row(
            demand,
            demand + 1.0,
            (0..COLUMN_COUNT).step_by(2).map(|column| (column, 1.0)),
        );
    }

    /// For congruences with a clique: literals select the value of a sum of multiples.
    fn add_selected_values(&mut self) {
        (self.columns[0].upper, self.columns[1].upper, self.columns[2].lower) = (7.0, 2.0, -1.0);
        let [modulus, residue, side] =
            [(2, 3), (0, 1), (-2, 4)].map(|(lower, upper)| self.draw_integer(lower, upper));
        self.add_row(residue, residue, [(0, 1.0), (1, -modulus), (3, modulus)]);
        let (lower, upper) = *[(1.0, 1.0), (-INFINITY, 1.0), (3.0, 3.0), (3.0, INFINITY)]
            .choose(&mut self.rng)
            .unwrap();
        self.add_row(lower, upper, (4..8).map(|column| (column, 1.0)));
        let values = Vec::from_iter((4..8).map(|column| (column, self.draw_integer(-2, 5))));
        self.add_row(side, side, values.into_iter().chain([(0, -1.0), (2, modulus)]));
    }

    /// For sparsification: rows contain a multiple of an equality.
    fn add_multiples(&mut self) {
        self.columns[0].upper = 3.0;
        let entries = self.draw_entries(5, 3);
        let side = entries[0].1 + entries[1].1;
        self.add_row(side, side, entries.clone());
        for _ in 0..self.rng.random_range(1..=3) {
            let multiplier = *[1.0, -1.0, 2.0, 0.5].choose(&mut self.rng).unwrap();
            let multiple = entries.iter().map(|&(column, value)| (column, multiplier * value));
            let (others, upper) =
                (self.draw_entries(3, 4), multiplier * side + self.draw_integer(0, 3));
            let range = *[INFINITY, 3.0, 0.0].choose(&mut self.rng).unwrap();
            self.add_row(upper - range, upper, multiple.chain(others));
        }
    }

    /// For clique activities: two start times are chosen from lists, and a big-M row orders them.
    fn add_time_windows(&mut self) {
        self.add_packing_row(0..3);
        self.add_packing_row(3..6);
        let times =
            Vec::from_iter((0..6).map(|column| {
                (column, self.draw_integer(0, 9) * if column < 3 { 1.0 } else { -1.0 })
            }));
        let (big_m, gap) = (self.draw_integer(5, 30), self.draw_integer(0, 4));
        self.add_row(-INFINITY, big_m - gap, times.iter().copied().chain([(6, big_m)]));
        self.add_row(gap, INFINITY, times.into_iter().chain([(6, big_m), (7, 2.0)]));
    }

    /// For the coefficients that probing strengthens: binaries switch other columns off.
    fn add_switches(&mut self) {
        for column in 0..4 {
            self.columns[column].upper = self.draw_integer(1, 3);
            let (switch, capacity) = (self.rng.random_range(4..6), self.draw_integer(1, 4));
            self.add_row(-INFINITY, 0.0, [(column, 1.0), (switch, -capacity)]);
        }
        for _ in 0..2 {
            let (entries, side) = (self.draw_entries(5, 6), self.draw_integer(0, 7));
            self.add_row(-INFINITY, side, entries);
        }
    }

    fn change_number(&mut self, allows_continuous: bool) {
        let delta = *[1.0, -1.0, 1.0, -2.0, 0.5, -0.25].choose(&mut self.rng).unwrap();
        let (row, index) =
            (self.rng.random_range(0..self.rows.len()), self.rng.random_range(0..COLUMN_COUNT));
        let (row, column) = (&mut self.rows[row], &mut self.columns[index]);
        match self.rng.random_range(0..11) {
            0 => column.cost += delta,
            1 => column.upper += 1.0,
            2 => column.lower -= 1.0,
            3 => column.lower = column.upper,
            4 | 5 => column.is_integer = !allows_continuous,
            6 => (row.lower, row.upper) = (row.lower + delta, row.upper + delta),
            7 => row.lower = row.lower.min(row.upper) - 1.0,
            8 => row.values[index] = -row.values[index],
            _ => row.values[index] += delta,
        }
    }
}

pub fn generate_near_structure(seed: u64, allows_continuous: bool) -> Problem {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let columns = [(); COLUMN_COUNT].map(|()| Column {
        cost: rng.random_range(-5..=5).into(),
        lower: 0.0,
        upper: 1.0,
        is_integer: true,
    });
    let mut draft = Draft { rng, columns, rows: Vec::new() };
    let structures = [
        Draft::add_symmetric_bins,
        Draft::add_congruences,
        Draft::add_multiples,
        Draft::add_time_windows,
        Draft::add_switches,
        Draft::add_symmetric_machines,
        Draft::add_selected_values,
    ];
    structures[seed as usize % structures.len()](&mut draft);
    for _ in 0..draft.rng.random_range(0..=2) {
        draft.change_number(allows_continuous);
    }
    let mut builder = ProblemBuilder::default();
    for Column { cost, lower, upper, is_integer } in draft.columns {
        builder.add_column(cost, lower, upper, is_integer);
    }
    for Row { lower, upper, values } in draft.rows {
        builder.add_row(lower, upper, values.into_iter().enumerate());
    }
    builder.build()
}
