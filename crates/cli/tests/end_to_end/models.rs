//! Test models, with answers that do not come from the solver.

/// The optimum is 18, at `express = 1`, `freight = 1` and `overtime = 1`.
pub const SMALL_MODEL: &str = include_str!("../../../../examples/small.lp");

/// A binary maximization with two capacity rows of small weights.
pub struct Knapsack {
    profits: Vec<u64>,
    weights: Vec<[usize; 2]>,
    capacities: [usize; 2],
}

fn generate_numbers(mut state: u64) -> impl FnMut(u64) -> u64 {
    move |limit| {
        state =
            state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) % limit
    }
}

fn format_terms(coefficients: impl Iterator<Item = u64>) -> String {
    coefficients.enumerate().map(|(index, value)| format!(" + {value} item_{index}")).collect()
}

fn format_binaries(count: usize) -> String {
    (0..count).map(|index| format!(" item_{index}")).collect()
}

impl Knapsack {
    pub fn generate(item_count: usize) -> Self {
        let mut draw = generate_numbers(7);
        let weights: Vec<_> = (0..item_count).map(|_| [1 + draw(30), 1 + draw(30)]).collect();
        Self {
            profits: weights
                .iter()
                .map(|[first, second]| 10 * (first + second) + draw(40))
                .collect(),
            capacities: [0, 1]
                .map(|row| weights.iter().map(|item| item[row]).sum::<u64>() as usize / 2),
            weights: weights.iter().map(|item| item.map(|weight| weight as usize)).collect(),
        }
    }

    pub fn format_lp(&self) -> String {
        let [first, second] = [0, 1].map(|row| {
            let terms = format_terms(self.weights.iter().map(|item| item[row] as u64));
            format!(" capacity_{row}:{terms} <= {}", self.capacities[row])
        });
        let objective = format_terms(self.profits.iter().copied());
        let binaries = format_binaries(self.profits.len());
        format!(
            "Maximize\n profit:{objective}\nSubject To\n{first}\n{second}\nBinary\n{binaries}\nEnd\n"
        )
    }

    /// Returns the optimum and the number of feasible points, by dynamic programming.
    pub fn solve_exactly(&self) -> (f64, u64) {
        let [first_capacity, second_capacity] = self.capacities;
        let mut table = vec![vec![(0, 1u64); second_capacity + 1]; first_capacity + 1];
        for (&profit, &[first_weight, second_weight]) in self.profits.iter().zip(&self.weights) {
            for first in (first_weight..=first_capacity).rev() {
                for second in second_weight..=second_capacity {
                    let (best, count) = table[first - first_weight][second - second_weight];
                    let cell = &mut table[first][second];
                    *cell = (cell.0.max(best + profit), cell.1 + count);
                }
            }
        }
        let (optimum, count) = table[first_capacity][second_capacity];
        (optimum as f64, count)
    }
}

/// Returns a market split problem: solutions come at once, and no search proves the optimum.
pub fn format_endless_model() -> String {
    const ROW_COUNT: usize = 9;
    const ITEM_COUNT: usize = 80;
    let mut draw = generate_numbers(11);
    let (mut objective, mut rows) = (String::new(), String::new());
    for row in 0..ROW_COUNT {
        let weights: Vec<_> = (0..ITEM_COUNT).map(|_| draw(100)).collect();
        let target = weights.iter().sum::<u64>() / 2;
        let terms = format_terms(weights.into_iter());
        objective += &format!(" + slack_{row}");
        rows += &format!(" split_{row}:{terms} + slack_{row} = {target}\n");
    }
    let binaries = format_binaries(ITEM_COUNT);
    format!("Minimize\n cost:{objective}\nSubject To\n{rows}Binary\n{binaries}\nEnd\n")
}
