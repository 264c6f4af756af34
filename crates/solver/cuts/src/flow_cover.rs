//! Lifted simple generalized flow cover inequalities (Gu, Nemhauser and Savelsbergh).

use crate::{
    accumulator::{Accumulator, Inequality},
    point::{Point, TOLERANCE},
    variable_bounds::TightestBounds,
};

/// The flow `scale * variable + shift`, between 0 and `capacity` times the switch.
#[derive(Clone, Copy)]
struct Arc {
    variable: usize,
    scale: f64,
    shift: f64,
    is_outflow: bool,
    capacity: f64,
    /// A binary column and the value that opens the arc. Without one, the arc is always open.
    switch: Option<(usize, bool)>,
    flow_value: f64,
    switch_value: f64,
    is_in_cover: bool,
}

impl Arc {
    fn new(
        point: &Point,
        bounds: &TightestBounds,
        variable: usize,
        coefficient: f64,
    ) -> Option<Self> {
        let state = &point.variables[variable];
        // The flow is measured from the simple bound at which a variable bound closes the arc.
        let find_switch = |sign: f64| {
            let bound = bounds
                .get_bound(variable, sign)
                .filter(|bound| point.variables[bound.integer_column].is_binary())?;
            let origin = if sign > 0.0 { state.lower } else { -state.upper };
            let is_closed = bound.constant + bound.coefficient.min(0.0) <= origin;
            is_closed.then_some((
                sign,
                bound.coefficient.abs(),
                Some((bound.integer_column, bound.coefficient > 0.0)),
            ))
        };
        let is_closer_to_lower = state.value - state.lower <= state.upper - state.value;
        let (sign, range, switch) = if state.is_binary() {
            (coefficient.signum(), 1.0, Some((variable, coefficient > 0.0)))
        } else {
            let simple =
                (if is_closer_to_lower { 1.0 } else { -1.0 }, state.upper - state.lower, None);
            find_switch(1.0).or_else(|| find_switch(-1.0)).unwrap_or(simple)
        };
        let scale = sign * coefficient.abs();
        let shift = -scale * if sign > 0.0 { state.lower } else { state.upper };
        let get_switch_value = |(column, value): (usize, bool)| {
            if value { point.variables[column].value } else { 1.0 - point.variables[column].value }
        };
        shift.is_finite().then(|| Self {
            variable,
            scale,
            shift,
            is_outflow: sign * coefficient > 0.0,
            capacity: coefficient.abs() * range,
            switch,
            flow_value: scale * state.value + shift,
            switch_value: switch.map_or(1.0, get_switch_value),
            is_in_cover: false,
        })
    }

    /// Adds `flow_factor * flow + switch_factor * switch`.
    fn add_to(&self, sum: &mut Accumulator, point: &Point, flow_factor: f64, switch_factor: f64) {
        if flow_factor != 0.0 {
            sum.add_product(point, self.variable, flow_factor, self.scale);
            sum.add_constant(flow_factor * self.shift);
        }
        match self.switch {
            Some((column, true)) => sum.add_term(point, column, switch_factor),
            Some((column, false)) => {
                sum.add_term(point, column, -switch_factor);
                sum.add_constant(switch_factor);
            }
            None => sum.add_constant(switch_factor),
        }
    }
}

/// Writes a violated flow cover `expression <= 0` of `base` to `sum`.
pub fn find_flow_cover(
    base: &Inequality,
    point: &Point,
    bounds: &TightestBounds,
    sum: &mut Accumulator,
) -> Option<()> {
    let arcs = base
        .terms
        .iter()
        .map(|&(variable, coefficient)| Arc::new(point, bounds, variable, coefficient));
    let mut arcs: Vec<Arc> = arcs.collect::<Option<_>>()?;
    arcs.iter().find(|arc| (TOLERANCE..1.0 - TOLERANCE).contains(&arc.switch_value))?;
    let shifts = arcs.iter().map(|arc| if arc.is_outflow { arc.shift } else { -arc.shift });
    let demand = base.upper + shifts.sum::<f64>();
    let excess = choose_cover(&mut arcs, demand)?;
    let is_switched_inflow = |arc: &Arc| {
        !arc.is_outflow
            && !arc.is_in_cover
            && arc.capacity > excess
            && excess * arc.switch_value < arc.flow_value + TOLERANCE
            && arc.switch.is_some()
    };
    let large_arcs = arcs.iter().filter(|arc| {
        arc.is_outflow && arc.is_in_cover && arc.capacity > excess || is_switched_inflow(arc)
    });
    let lifting = Lifting::new(large_arcs.map(|arc| arc.capacity).collect(), excess)?;
    let magnitude = demand.abs()
        + lifting.prefix_sums.last()?
        + arcs
            .iter()
            .map(|arc| arc.shift.abs() + if arc.is_in_cover { arc.capacity } else { 0.0 })
            .sum::<f64>();
    sum.clear();
    // The error of `demand` and `excess` enters once for each arc.
    sum.add_constant(-demand - 4.0 * f64::EPSILON * magnitude * arcs.len() as f64);
    for arc in &arcs {
        match (arc.is_outflow, arc.is_in_cover) {
            (true, true) => {
                let surplus = (arc.capacity - excess).max(0.0);
                sum.add_constant(surplus);
                arc.add_to(sum, point, 1.0, -surplus);
            }
            (true, false) => {
                if let Some(fixed_cost) = lifting
                    .find_tangent(arc.capacity)
                    .filter(|cost| arc.flow_value + TOLERANCE >= cost * arc.switch_value)
                {
                    arc.add_to(sum, point, 1.0, -fixed_cost);
                }
            }
            (false, true) => {
                let lifted = lifting.evaluate(arc.capacity);
                sum.add_constant(lifted - arc.capacity);
                arc.add_to(sum, point, 0.0, -lifted);
            }
            (false, false) if is_switched_inflow(arc) => arc.add_to(sum, point, 0.0, -excess),
            (false, false) => arc.add_to(sum, point, -1.0, 0.0),
        }
    }
    Some(())
}

/// Marks a cover, and returns by how much its net outflow capacity exceeds `demand`.
fn choose_cover(arcs: &mut [Arc], demand: f64) -> Option<f64> {
    // Each candidate raises the excess by its capacity: an outflow by joining, an inflow by leaving.
    let mut candidates = Vec::new();
    let mut excess = -demand;
    for (index, arc) in arcs.iter_mut().enumerate().filter(|entry| entry.1.capacity < 1e12) {
        let is_saturated = arc.flow_value >= 0.5 * arc.capacity * arc.switch_value;
        if arc.flow_value <= TOLERANCE || !is_saturated && arc.switch.is_none() {
            continue;
        }
        let is_open = arc.switch_value >= 1.0 - TOLERANCE;
        arc.is_in_cover = is_open || !arc.is_outflow;
        excess += match (arc.is_in_cover, arc.is_outflow) {
            (false, _) => 0.0,
            (true, true) => arc.capacity,
            (true, false) => -arc.capacity,
        };
        if !is_open {
            let loss = if arc.is_outflow { 1.0 - arc.switch_value } else { arc.switch_value };
            candidates.push((loss / arc.capacity, index));
        }
    }
    candidates.sort_by(|first, second| first.0.total_cmp(&second.0));
    let minimum_excess = 1e-5 * demand.abs().max(1.0);
    for (_, index) in candidates {
        if excess > minimum_excess {
            break;
        }
        arcs[index].is_in_cover = arcs[index].is_outflow;
        excess += arcs[index].capacity;
    }
    (excess > minimum_excess).then_some(excess)
}

/// The superadditive least slack of the inequality when `z` units of the demand are taken away.
struct Lifting {
    /// The sums of the `i + 1` largest capacities.
    prefix_sums: Vec<f64>,
    excess: f64,
}

impl Lifting {
    fn new(mut capacities: Vec<f64>, excess: f64) -> Option<Self> {
        capacities.sort_by(|first, second| second.total_cmp(first));
        for index in 1..capacities.len() {
            capacities[index] += capacities[index - 1];
        }
        (*capacities.last()? < 1e9 * excess).then_some(Self { prefix_sums: capacities, excess })
    }

    /// Returns the number of plateaus of the function that end below `z`.
    fn count_steps(&self, z: f64) -> usize {
        self.prefix_sums.partition_point(|&sum| sum - self.excess < z)
    }

    fn evaluate(&self, z: f64) -> f64 {
        match self.count_steps(z) {
            0 => 0.0,
            count => count as f64 * self.excess + (z - self.prefix_sums[count - 1]).min(0.0),
        }
    }

    /// Returns `b` such that `z - b` is below the function up to `capacity` and touches it there.
    fn find_tangent(&self, capacity: f64) -> Option<f64> {
        let count = self.count_steps(capacity);
        let sum = *self.prefix_sums.get(count.checked_sub(1)?)?;
        (capacity <= sum).then_some(sum - count as f64 * self.excess)
    }
}
