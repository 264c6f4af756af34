//! Binary columns that switch flows on through big-M rows.
//!
//! The value of a switch misleads: a full flow may need only a tenth of it, and one without any flow
//! can take the rest of a choice row. So a switch is rounded by the flow that it carries.

use std::collections::BTreeMap;

use shunter_model::Problem;

use crate::executor::Executor;

const LINKS_PER_TASK: usize = 1024;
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

#[derive(Clone, Copy, Default)]
pub struct Switch {
    pub column: usize,
    /// The capacity of its row, in typical flows.
    pub leverage: f32,
    /// Whether a flow can need the value 0, and whether one can need 1.
    has_demand: [bool; 2],
}

#[derive(Default)]
pub struct Switches {
    pub switches: Vec<Switch>,
    links: Vec<Link>,
    /// The switches of each row in which at most one column is 1.
    choices: Vec<Vec<u32>>,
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
                let choice: Vec<_> =
                    model.get_row(row).iter().map(|entry| indices[entry.0]).collect();
                choice
                    .iter()
                    .for_each(|&index| result.switches[index as usize].has_demand[0] = true);
                result.choices.push(choice);
            }
        }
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

    /// Returns, for each switch, the flow that needs the value 0 and the one that needs 1.
    fn compute_demands(
        &self,
        executor: &Executor,
        model: &Problem,
        get_value: &(impl Fn(usize) -> f32 + Sync),
    ) -> Vec<[f32; 2]> {
        let flows = executor.map(self.links.chunks(LINKS_PER_TASK), |links| {
            Vec::from_iter(links.iter().map(|link| self.compute_flow(model, link, get_value)))
        });
        let mut demands = vec![[0f32; 2]; self.switches.len()];
        for (link, &flow) in self.links.iter().zip(flows.iter().flatten()) {
            let demand = &mut demands[link.switch as usize][usize::from(link.is_on_at_one)];
            *demand = demand.max(flow);
        }
        for choice in &self.choices {
            let total: f32 = choice.iter().map(|&index| demands[index as usize][1]).sum();
            for &index in choice {
                let [against, favour] = &mut demands[index as usize];
                *against = against.max(total - *favour);
            }
        }
        demands
    }

    /// Returns, for each switch, the share of the flows in favour of the value 1.
    pub fn compute_shares(
        &self,
        executor: &Executor,
        model: &Problem,
        get_value: impl Fn(usize) -> f32 + Sync,
    ) -> Vec<f32> {
        let demands = self.compute_demands(executor, model, &get_value);
        let compute_share =
            |(switch, [against, favour]): (&Switch, [f32; 2])| match switch.has_demand {
                [false, _] => favour.max(get_value(switch.column)).min(1.0),
                [_, false] => (1.0 - against).min(get_value(switch.column)).max(0.0),
                _ if against + favour < MIN_TOTAL_FLOW => get_value(switch.column),
                _ => favour / (against + favour),
            };
        self.switches.iter().zip(demands).map(compute_share).collect()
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
