//! Binary columns that switch flows on through big-M rows.
//!
//! The value of a switch misleads: a full flow may need only a tenth of it, and one without any flow
//! can take the rest of a choice row. So a switch is rounded by the flow that it carries.

use std::{collections::BTreeMap, ops::Range};

use shunter_model::Problem;

/// The coefficient of a switch is at least this multiple of every other one in its row.
const MIN_COEFFICIENT_RATIO: f64 = 2.0;
/// With less flow in all its alternatives, in typical flows, a switch is rounded by its value.
const MIN_TOTAL_FLOW: f32 = 0.05;
const MAX_LEVERAGE: f32 = 100.0;

/// A row that holds all its other columns at their bounds unless its switch is on.
struct Link {
    row: u32,
    switch: u32,
    /// Whether the switch is on at 1.
    is_on_at_one: bool,
    /// The flow is `factor * (activity of the other columns - base)`.
    base: f32,
    factor: f32,
}

#[derive(Default)]
pub struct Switch {
    pub column: usize,
    /// The capacity of its row, in typical flows.
    pub leverage: f32,
    /// Whether a flow can need the value 0, and whether one can need 1.
    has_demand: [bool; 2],
    links: Range<usize>,
    /// Its rows that consist of switches, of which at most one is 1.
    choice_rows: Vec<u32>,
}

#[derive(Default)]
pub struct Switches {
    pub switches: Vec<Switch>,
    links: Vec<Link>,
    /// By column, its index in `switches`.
    indices: Vec<u32>,
}

impl Switches {
    /// The typical flow of each shape of row is taken from `values`.
    pub fn new(model: &Problem, values: &[f64]) -> Self {
        let mut result = Self::find_switches(model);
        result.normalize_flows(model, values);
        result
    }

    /// Measures each flow as a share of the capacity of its row.
    fn find_switches(model: &Problem) -> Self {
        let (mut result, mut indices) = (Self::default(), vec![u32::MAX; model.column_count()]);
        for row in 0..model.row_count() {
            let Some((column, mut link)) = find_link(model, row) else { continue };
            if indices[column] == u32::MAX {
                indices[column] = result.switches.len() as u32;
                result.switches.push(Switch { column, leverage: 1.0, ..Switch::default() });
            }
            link.switch = indices[column];
            result.switches[link.switch as usize].has_demand[usize::from(link.is_on_at_one)] = true;
            result.links.push(link);
        }
        for row in (0..model.row_count()).filter(|&row| model.row_upper[row] == 1.0) {
            let is_alternative = |(column, value): (usize, f64)| {
                let switch = result.switches.get(indices[column] as usize);
                value == 1.0 && switch.is_some_and(|switch| switch.has_demand[1])
            };
            if model.get_row(row).iter().all(is_alternative) {
                for (column, _) in model.get_row(row).iter() {
                    let switch = &mut result.switches[indices[column] as usize];
                    switch.has_demand[0] = true;
                    switch.choice_rows.push(row as u32);
                }
            }
        }
        result.links.sort_by_key(|link| link.switch);
        let mut start = 0;
        for links in result.links.chunk_by(|first, second| first.switch == second.switch) {
            result.switches[links[0].switch as usize].links = start..start + links.len();
            start += links.len();
        }
        result.indices = indices;
        result
    }

    fn normalize_flows(&mut self, model: &Problem, values: &[f64]) {
        let get_shape =
            |link: &Link| (model.get_row(link.row as usize).len(), link.factor.abs().log2() as i32);
        let mut moments = BTreeMap::<_, (f32, f32)>::new();
        for link in &self.links {
            let flow = self.compute_flow(model, link, &|column| values[column] as f32);
            let (sum, square_sum) = moments.entry(get_shape(link)).or_default();
            (*sum, *square_sum) = (*sum + flow, *square_sum + flow * flow);
        }
        for link in &mut self.links {
            let (sum, square_sum) = moments[&get_shape(link)];
            let leverage = ((sum + 1e-6) / (square_sum + 1e-6)).clamp(1.0, MAX_LEVERAGE);
            let switch = &mut self.switches[link.switch as usize];
            (link.factor, switch.leverage) =
                (link.factor * leverage, switch.leverage.max(leverage));
        }
    }

    fn compute_flow(&self, model: &Problem, link: &Link, get_value: &impl Fn(usize) -> f32) -> f32 {
        let switch = self.switches[link.switch as usize].column;
        let others = model.get_row(link.row as usize).iter().filter(|entry| entry.0 != switch);
        let activity: f32 = others.map(|(column, value)| value as f32 * get_value(column)).sum();
        (link.factor * (activity - link.base)).max(0.0)
    }

    /// Returns the flow of switch `index` that needs the value 0, and the one that needs 1.
    fn compute_demands(
        &self,
        model: &Problem,
        index: u32,
        get_value: &impl Fn(usize) -> f32,
    ) -> [f32; 2] {
        let mut demands = [0f32; 2];
        for link in &self.links[self.switches[index as usize].links.clone()] {
            let demand = &mut demands[usize::from(link.is_on_at_one)];
            *demand = demand.max(self.compute_flow(model, link, get_value));
        }
        demands
    }

    /// Returns the share of the flows in favour of the value 1. `column` is a switch.
    pub fn compute_share(
        &self,
        model: &Problem,
        column: usize,
        get_value: &impl Fn(usize) -> f32,
    ) -> f32 {
        let (index, value) = (self.indices[column], get_value(column));
        let switch = &self.switches[index as usize];
        let [mut against, favour] = self.compute_demands(model, index, get_value);
        for &row in &switch.choice_rows {
            // An alternative at 0 has no flow in a feasible point.
            let others = model.get_row(row as usize).iter().map(|entry| entry.0);
            let flows = (others.filter(|&other| other != column && get_value(other) > 0.0))
                .map(|other| self.compute_demands(model, self.indices[other], get_value)[1]);
            against = against.max(flows.sum());
        }
        match switch.has_demand {
            [false, _] => favour.max(value).min(1.0),
            [_, false] => (1.0 - against).min(value).max(0.0),
            _ if against + favour < MIN_TOTAL_FLOW => value,
            _ => favour / (against + favour),
        }
    }
}

fn find_link(model: &Problem, row: usize) -> Option<(usize, Link)> {
    let (sign, side) = match (model.row_lower[row], model.row_upper[row]) {
        (f64::NEG_INFINITY, upper) => (1.0, upper),
        (lower, f64::INFINITY) => (-1.0, -lower),
        _ => return None,
    };
    let entries = model.get_row(row).iter().map(|(column, value)| (column, sign * value));
    let (column, big_m) = entries.clone().max_by(|a, b| a.1.abs().total_cmp(&b.1.abs()))?;
    let (lower, upper) = (&model.column_lower, &model.column_upper);
    let mut base = 0.0;
    for (other, value) in entries.filter(|entry| entry.0 != column) {
        if MIN_COEFFICIENT_RATIO * value.abs() > big_m.abs() {
            return None;
        }
        base += value * if value > 0.0 { lower[other] } else { upper[other] };
    }
    let is_binary = model.is_integer[column] && (lower[column], upper[column]) == (0.0, 1.0);
    let link = Link {
        row: row as u32,
        switch: 0,
        is_on_at_one: big_m < 0.0,
        base: (sign * base) as f32,
        factor: (sign / big_m.abs()) as f32,
    };
    (is_binary && (side - big_m.max(0.0) - base).abs() < 1e-6).then_some((column, link))
}
