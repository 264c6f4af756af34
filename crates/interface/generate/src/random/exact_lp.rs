//! A rational simplex method for tiny LPs: Terlaky's criss-cross rule, which is finite and needs
//! no first phase.

use dashu_ratio::RBig;

/// `coefficients * x <= limit`.
pub(super) struct Inequality {
    pub coefficients: Vec<RBig>,
    pub limit: RBig,
}

pub(super) enum LpAnswer {
    Infeasible,
    Unbounded,
    Optimal(Vec<RBig>),
}

/// Row `i` states `basic[i] = rows[i] * (nonbasic..., 1)`. The last row is the objective.
/// All variables are nonnegative.
struct Dictionary {
    rows: Vec<Vec<RBig>>,
    basic: Vec<usize>,
    nonbasic: Vec<usize>,
}

/// Minimizes `costs * x` over free `x`.
pub(super) fn solve_exact_lp(costs: &[RBig], inequalities: Vec<Inequality>) -> LpAnswer {
    // Variable `j` is the positive part of `x[j]`, and `count + j` is its negative part.
    let count = costs.len();
    let build_row = |coefficients: &[RBig], constant: RBig| -> Vec<RBig> {
        let negated = coefficients.iter().map(|value| -value);
        negated.chain(coefficients.iter().cloned()).chain([constant]).collect()
    };
    let negated_costs: Vec<RBig> = costs.iter().map(|cost| -cost).collect();
    let mut dictionary = Dictionary {
        basic: (2 * count..2 * count + inequalities.len()).collect(),
        nonbasic: (0..2 * count).collect(),
        rows: (inequalities.into_iter().map(|row| build_row(&row.coefficients, row.limit)))
            .chain([build_row(&negated_costs, RBig::ZERO)])
            .collect(),
    };
    if !dictionary.find_optimum() {
        // The LP or its dual is infeasible. Without an objective, the dual is feasible.
        dictionary.rows[dictionary.basic.len()].fill(RBig::ZERO);
        return if dictionary.find_optimum() { LpAnswer::Unbounded } else { LpAnswer::Infeasible };
    }
    let get_value = |variable: usize| match dictionary.basic.iter().position(|&b| b == variable) {
        Some(row) => dictionary.rows[row][2 * count].clone(),
        None => RBig::ZERO,
    };
    LpAnswer::Optimal((0..count).map(|index| get_value(index) - get_value(count + index)).collect())
}

/// Returns the position of the smallest variable whose position satisfies `predicate`.
fn find_smallest(variables: &[usize], predicate: impl Fn(usize) -> bool) -> Option<usize> {
    (0..variables.len()).filter(|&index| predicate(index)).min_by_key(|&index| variables[index])
}

impl Dictionary {
    /// Pivots to a primal and dual feasible basis; returns false if there is none.
    fn find_optimum(&mut self) -> bool {
        let (objective, constant) = (self.basic.len(), self.nonbasic.len());
        loop {
            let row = find_smallest(&self.basic, |row| self.rows[row][constant] < RBig::ZERO);
            let column =
                find_smallest(&self.nonbasic, |column| self.rows[objective][column] < RBig::ZERO);
            let row = row
                .filter(|&row| column.is_none_or(|column| self.basic[row] < self.nonbasic[column]));
            let pivot = match (row, column) {
                (None, None) => return true,
                (Some(row), _) => {
                    find_smallest(&self.nonbasic, |column| self.rows[row][column] > RBig::ZERO)
                        .map(|column| (row, column))
                }
                (None, Some(column)) => {
                    find_smallest(&self.basic, |row| self.rows[row][column] < RBig::ZERO)
                        .map(|row| (row, column))
                }
            };
            let Some((row, column)) = pivot else { return false };
            self.exchange_variables(row, column);
        }
    }

    fn exchange_variables(&mut self, pivot_row: usize, pivot_column: usize) {
        let mut solved = std::mem::take(&mut self.rows[pivot_row]);
        let divisor = -std::mem::replace(&mut solved[pivot_column], RBig::NEG_ONE);
        solved.iter_mut().for_each(|value| *value /= &divisor);
        for row in self.rows.iter_mut().filter(|row| !row.is_empty()) {
            let factor = std::mem::take(&mut row[pivot_column]);
            if factor != RBig::ZERO {
                row.iter_mut().zip(&solved).for_each(|(value, term)| *value += &factor * term);
            }
        }
        self.rows[pivot_row] = solved;
        std::mem::swap(&mut self.basic[pivot_row], &mut self.nonbasic[pivot_column]);
    }
}
