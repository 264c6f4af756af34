//! The order of the layers of a decision diagram, and the encoding of its states.
//!
//! The deficit of a constraint is what its variables must still contribute beyond their lowest
//! contributions. A state has a bit field for each constraint that is partly assigned, which holds the
//! deficit less the lowest one that any state of the layer can have.

use super::system::{ROW_LIMIT, System, Variable};

/// The greedy order is tried from this many rows.
const START_COUNT: usize = 6;

/// Adds `change` to one bit field, stops at 0, and fails above `limit`.
struct FieldUpdate {
    shift: u32,
    mask: u64,
    change: i64,
    limit: i64,
}

/// The effect of one value of one variable.
#[derive(Default)]
pub struct Transition(Vec<FieldUpdate>);

impl Transition {
    /// Returns `None` if a constraint can no longer be met.
    #[inline]
    pub fn apply_to(&self, mut state: u64) -> Option<u64> {
        let mut is_feasible = true;
        for &FieldUpdate { shift, mask, change, limit } in &self.0 {
            let old = state >> shift & mask;
            let new = (old as i64 + change).max(0);
            is_feasible &= new <= limit;
            state ^= (old ^ new as u64) << shift;
        }
        is_feasible.then_some(state)
    }
}

/// The range of deficits of one constraint at the current layer.
#[derive(Clone, Copy, Default)]
struct Deficit {
    initial: i64,
    lowest: i64,
    /// The largest gain of the remaining variables.
    capacity: i64,
}

impl Deficit {
    /// Returns what `value` contributes beyond the lowest contribution of `variable`.
    fn get_gain(self, variable: &Variable, coefficient: i64, value: i64) -> i64 {
        let gain = if coefficient < 0 {
            coefficient * (value - variable.largest_value)
        } else if variable.is_truncated && value == variable.largest_value {
            self.initial
        } else {
            coefficient * value
        };
        gain.min(self.initial)
    }

    fn get_largest_gain(self, variable: &Variable, coefficient: i64) -> i64 {
        self.get_gain(
            variable,
            coefficient,
            if coefficient < 0 { 0 } else { variable.largest_value },
        )
    }

    fn assign_variable(&mut self, variable: &Variable, coefficient: i64) {
        let gain = self.get_largest_gain(variable, coefficient);
        (self.lowest, self.capacity) = ((self.lowest - gain).max(0), self.capacity - gain);
    }

    /// Returns the largest field value from which the constraint can be met.
    fn get_limit(self) -> i64 {
        self.initial.min(self.capacity) - self.lowest
    }
}

pub struct Layout {
    /// Each variable with one transition for each of its values.
    pub layers: Vec<(usize, Vec<Transition>)>,
}

impl Layout {
    /// Fails if a constraint cannot be met by `variables`, or if the states need over 64 bits.
    pub fn new(system: &System, variables: &[usize]) -> Option<Self> {
        let order = order_variables(system, variables);
        let mut deficits = compute_deficits(system, &order)?;
        let (mut masks, mut last_layers) = (vec![0u64; deficits.len()], vec![0; deficits.len()]);
        let mut trial = deficits.clone();
        for (layer, variable) in order.iter().map(|&index| &system.variables[index]).enumerate() {
            for &(constraint, coefficient) in &variable.entries {
                trial[constraint].assign_variable(variable, coefficient);
                masks[constraint] |=
                    (trial[constraint].get_limit() as u64 + 1).next_power_of_two() - 1;
                last_layers[constraint] = layer;
            }
        }
        let (mut shifts, mut used_bits) = (vec![None; deficits.len()], 0u64);
        let mut layers = Vec::new();
        for (layer, &index) in order.iter().enumerate() {
            let (variable, mut freed_bits) = (&system.variables[index], 0);
            let mut transitions: Vec<_> =
                (0..=variable.largest_value).map(|_| Transition::default()).collect();
            for &(constraint, coefficient) in &variable.entries {
                let (old, mask) = (deficits[constraint], masks[constraint]);
                let shift = match shifts[constraint] {
                    Some(shift) => shift,
                    None => (0..=mask.leading_zeros().min(63))
                        .find(|shift| used_bits & mask << shift == 0)?,
                };
                (shifts[constraint], used_bits) = (Some(shift), used_bits | mask << shift);
                freed_bits |= if last_layers[constraint] == layer { mask << shift } else { 0 };
                deficits[constraint].assign_variable(variable, coefficient);
                let (lowest, limit) =
                    (deficits[constraint].lowest, deficits[constraint].get_limit());
                for (value, transition) in (0..).zip(&mut transitions) {
                    let change = old.lowest - old.get_gain(variable, coefficient, value) - lowest;
                    if change != 0 || limit < old.get_limit() {
                        transition.0.push(FieldUpdate { shift, mask, change, limit });
                    }
                }
            }
            used_bits &= !freed_bits;
            layers.push((index, transitions));
        }
        Some(Self { layers })
    }
}

fn compute_deficits(system: &System, variables: &[usize]) -> Option<Vec<Deficit>> {
    let entries = variables.iter().flat_map(|&index| {
        let variable = &system.variables[index];
        variable.entries.iter().map(move |&(constraint, value)| (variable, constraint, value))
    });
    let mut demands = system.demands.clone();
    for (variable, constraint, coefficient) in entries.clone() {
        demands[constraint] -= coefficient.min(0) * variable.largest_value;
    }
    let create_deficit =
        |&demand: &i64| Deficit { initial: demand.max(0), lowest: demand.max(0), capacity: 0 };
    let mut deficits: Vec<_> = demands.iter().map(create_deficit).collect();
    for (variable, constraint, coefficient) in entries {
        deficits[constraint].capacity +=
            deficits[constraint].get_largest_gain(variable, coefficient);
    }
    deficits.iter().all(|deficit| deficit.capacity >= deficit.initial).then_some(deficits)
}

/// Completes one row after the other, each time the one that leaves the fewest rows partly assigned.
fn order_variables(system: &System, variables: &[usize]) -> Vec<usize> {
    let mut neighbours = [0u64; ROW_LIMIT];
    for mask in variables.iter().map(|&index| system.variables[index].row_mask) {
        iterate_bits(mask).for_each(|row| neighbours[row] |= mask);
    }
    let all_rows = neighbours.iter().fold(0, |rows, mask| rows | mask);
    let rank_rows = |start: usize| {
        let (mut ranks, mut completed, mut started, mut size) = ([0; ROW_LIMIT], 0u64, 0u64, 0.0);
        let mut next = Some(start);
        while let Some(row) = next {
            ranks[row] = completed.count_ones();
            started |= neighbours[row];
            size += f64::from((started & !completed).count_ones()).exp2();
            completed |= 1 << row;
            next = iterate_bits(all_rows & !completed).min_by_key(|&row| {
                ((neighbours[row] & !started).count_ones(), !started >> row & 1)
            });
        }
        (size, ranks)
    };
    let mut starts: Vec<usize> = iterate_bits(all_rows).collect();
    starts.sort_by_key(|&row| neighbours[row].count_ones());
    let rankings = starts.into_iter().take(START_COUNT).map(rank_rows);
    let ranks = rankings
        .min_by(|first, second| first.0.total_cmp(&second.0))
        .map_or([0; ROW_LIMIT], |best| best.1);
    let mut order = variables.to_vec();
    order.sort_by_cached_key(|&index| {
        let ranked = iterate_bits(system.variables[index].row_mask);
        let ranked = ranked.fold(0u64, |mask, row| mask | 1 << ranks[row]);
        (ranked.trailing_zeros(), ranked)
    });
    order
}

fn iterate_bits(mask: u64) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)))
        .take_while(|&mask| mask != 0)
        .map(|mask| mask.trailing_zeros() as usize)
}
