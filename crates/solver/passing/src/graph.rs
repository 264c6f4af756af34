//! Assembles the factors of a problem, and connects their slots.

use std::ops::Range;

use rustc_hash::FxHashMap;
use shunter_model::Problem;
use shunter_simd::{LANE_COUNT, Mask};

use crate::{
    Relaxation, Stocks, Threads,
    decoding::Decoder,
    factors::{Chain, ChainEnd, ChainNode, Factor, Price, Table, Term},
    structure::{
        ColumnRole, Groups, Lists, Peer, RowCost, Scope, Scopes, SlotTable, StockChain, Variables,
    },
};

/// Values with a higher reduced cost, in typical costs, are left out.
const MAX_REDUCED_COST: f64 = 10.0;
/// A row whose terms have at most this many combinations is a table.
const MAX_COMBINATION_COUNT: usize = 256;
/// A column with a greater relaxed value, such as the staff of a depot, is treated as continuous.
const MAX_COUNTED_VALUE: f64 = 12.0;
/// A row with more terms is priced.
const MAX_SUMMED_TERM_COUNT: usize = 64;
/// A row with fractional data is rounded to a grid if its mean term spans this many lanes.
const MIN_LANES_PER_TERM: f64 = 4.0;
/// Of the tables, for [`FactorGraph::has_choices`].
const MIN_CHOICE_SHARE: f64 = 0.05;

pub struct FactorGraph {
    /// Each with its blocks of slots. The tables of the scopes come first.
    pub(crate) factors: Vec<(Factor, Range<usize>)>,
    /// By slot, that of the same state in the other factor. Padding refers to slot 0, which is unused.
    pub(crate) peers: Vec<u32>,
    /// By block, the slots that exchange a marginal for a price, and the padding.
    pub(crate) priced_masks: Vec<Mask>,
    /// By block, the index of its factor.
    pub(crate) owners: Vec<u32>,
    pub(crate) decoder: Decoder,
    /// The expected cost of one unit of violation, for each row with a [`Price`].
    pub(crate) row_prices: FxHashMap<usize, f64>,
    /// The cost of a typical decision.
    pub cost_scale: f64,
    /// The highest cost of one unit of a stock, with the prices of its fleet.
    pub(crate) vehicle_cost: f64,
    /// Whether a good part of the groups are binary columns in several tables of their own, such as duties.
    pub(crate) has_choices: bool,
}

/// Makes the dive of a region stay near a point.
#[derive(Clone, Copy)]
pub struct Bias<'a> {
    pub values: &'a [f64],
    /// The charge for each group that differs from `values`, in typical costs.
    pub cost: f64,
    /// The typical cost in the whole problem. In a region, the totals of the fleets would dominate it.
    pub cost_scale: f64,
}

struct GraphBuilder<'a> {
    problem: &'a Problem,
    stocks: &'a Stocks,
    relaxation: &'a Relaxation,
    groups: &'a Groups,
    bias: Option<Bias<'a>>,
    cost_scale: f64,
    /// By row.
    terms: Vec<Vec<Term>>,
    factors: Vec<(Factor, Range<usize>)>,
    peers: Vec<u32>,
    priced_masks: Vec<Mask>,
    row_prices: FxHashMap<usize, f64>,
}

impl FactorGraph {
    /// Returns `None` if a group or a table is too large, or the relaxation is not finite.
    pub async fn new(
        problem: &Problem,
        mut stocks: Stocks,
        relaxation: &Relaxation,
        bias: Option<Bias<'_>>,
        threads: &mut Threads,
    ) -> Option<Self> {
        let estimate_scale =
            || shunter_first_order::estimate_cost_scale(problem, &relaxation.values);
        let cost_scale = bias.map_or_else(estimate_scale, |bias| bias.cost_scale);
        let mut numbers = relaxation.values.iter().chain(&relaxation.reduced_costs);
        if !cost_scale.is_normal() || numbers.any(|number| !number.is_finite()) {
            return None;
        }
        stocks.declare_slacks(problem, |column, _| relaxation.values[column] > MAX_COUNTED_VALUE);
        let groups =
            Groups::new(problem, &stocks, relaxation, MAX_REDUCED_COST * cost_scale, threads).await;
        let scopes = Scopes::new(problem, &groups, relaxation, threads).await?;
        let decoder = Decoder { stocks, groups, scopes };
        let Decoder { stocks, groups, scopes } = &decoder;
        let variables = Variables::new(problem, groups, scopes, relaxation, threads).await;
        let mut builder = GraphBuilder {
            problem,
            stocks,
            relaxation,
            groups,
            bias,
            cost_scale,
            terms: Vec::new(),
            factors: Vec::new(),
            peers: vec![0; LANE_COUNT],
            priced_masks: vec![Mask::MAX],
            row_prices: FxHashMap::default(),
        };
        if variables.tables.iter().any(|table| table.slots.len() > Table::MAX_SLOT_COUNT) {
            return None;
        }
        let tables = threads
            .map_indices(scopes.list.len(), |index| {
                builder.create_table(scopes, index, &variables.tables[index])
            })
            .await;
        builder.add_tables(tables, variables);
        stocks.chains.iter().for_each(|chain| builder.add_stock_chain(chain));
        (0..problem.row_count()).for_each(|row| builder.add_row(row));
        let compute_unit_cost = |column: usize| {
            let entries =
                problem.get_column(column).iter().filter(|entry| !stocks.is_node[entry.0]);
            let prices = entries.map(|(row, value)| relaxation.duals[row] * value);
            (problem.objective[column] - prices.sum::<f64>()).abs()
        };
        let stock_columns = stocks.chains.iter().flatten().filter_map(|node| node.stock);
        let vehicle_cost = stock_columns.map(compute_unit_cost).fold(0.0, f64::max);
        let is_choice =
            |scope: &&Scope| scope.groups.iter().all(|&group| groups.is_binary[group as usize]);
        let choice_count =
            scopes.list.iter().filter(is_choice).filter(|scope| scope.groups.len() > 1).count();
        let has_choices = choice_count as f64 > MIN_CHOICE_SHARE * scopes.list.len() as f64;
        let GraphBuilder { factors, peers, priced_masks, row_prices, .. } = builder;
        let mut owners = vec![0; priced_masks.len()];
        factors.iter().zip(0..).for_each(|((_, blocks), index)| owners[blocks.clone()].fill(index));
        tracing::trace!(
            cost_scale,
            vehicle_cost,
            has_choices,
            factor_count = factors.len(),
            slot_count = peers.len(),
            work = factors.iter().map(|factor| factor.0.estimate_work()).sum::<usize>(),
            "factor graph"
        );

        Some(Self {
            factors,
            peers,
            priced_masks,
            owners,
            decoder,
            row_prices,
            cost_scale,
            vehicle_cost,
            has_choices,
        })
    }
}

impl Factor {
    pub fn estimate_work(&self) -> usize {
        match self {
            Self::Table(table) => table.estimate_work(),
            Self::Chain(chain) => chain.estimate_work(),
            Self::Price(price) => price.estimate_work(),
        }
    }
}

impl GraphBuilder<'_> {
    /// The scopes of a column share its reduced cost, and those of a row its dual times its activity.
    fn create_table(&self, scopes: &Scopes, index: usize, table: &SlotTable) -> Table {
        let (scope, Relaxation { duals, reduced_costs, .. }) =
            (&scopes.list[index], self.relaxation);
        let mut pattern_costs = Lists::default();
        for group in scope.groups.iter().map(|&group| group as usize) {
            let scope_count = scopes.by_group.get_list(group).len() as f64;
            let compute_cost = |&column: &u32| {
                let entries = self.problem.get_column(column as usize).iter();
                let entries =
                    entries.filter(|entry| scope.rows.binary_search(&(entry.0 as u32)).is_ok());
                let prices = entries
                    .map(|(row, value)| duals[row] * value / f64::from(scopes.row_counts[row]));
                reduced_costs[column as usize] / scope_count + prices.sum::<f64>()
            };
            let costs =
                Vec::from_iter(self.groups.columns.get_list(group).iter().map(compute_cost));
            pattern_costs.push_list(self.groups.iterate_patterns(group).map(|changes| {
                let terms =
                    costs.iter().zip(changes).map(|(cost, &change)| cost * f64::from(change));
                terms.sum::<f64>() + self.compute_bias(group, changes) / scope_count
            }));
        }
        Table::new(&table.tuples, table.iterate_variables().map(<[_]>::len), |tuple| {
            let label = table.tuple_indices[tuple];
            let members = scope.tuples.get_list(label as usize).iter();
            let costs = members.map(|&(position, pattern)| {
                let costs = pattern_costs.get_list(position.into());
                costs[usize::from(pattern)] - costs[0]
            });
            (label as u16, costs.sum())
        })
    }

    /// Returns the charge for the pattern of `group` that has `changes`.
    fn compute_bias(&self, group: usize, changes: &[i8]) -> f64 {
        let Some(Bias { values, cost, cost_scale }) = self.bias else { return 0.0 };
        let columns = self.groups.columns.get_list(group).iter().map(|&column| column as usize);
        let is_changed = columns.zip(changes).any(|(column, &change)| {
            (self.groups.base_values[column] + f64::from(change) - values[column]).abs() > 0.5
        });
        f64::from(is_changed) * cost * cost_scale
    }

    /// Returns the first slot of `factor`.
    fn add_factor(&mut self, factor: Factor, peers: impl IntoIterator<Item = Option<u32>>) -> u32 {
        let (first_slot, first_block) = (self.peers.len(), self.priced_masks.len());
        for (peer, slot) in peers.into_iter().zip(first_slot..) {
            if slot == self.peers.len() {
                self.peers.extend([0; LANE_COUNT]);
                self.priced_masks.push(Mask::MAX);
            }
            for (own, other) in
                peer.into_iter().flat_map(|peer| [(slot, peer as usize), (peer as usize, slot)])
            {
                self.peers[own] = other as u32;
                if !matches!(factor, Factor::Price(_)) {
                    self.priced_masks[own / LANE_COUNT] &= !(1 << (own % LANE_COUNT));
                }
            }
        }
        self.factors.push((factor, first_block..self.priced_masks.len()));
        first_slot as u32
    }

    fn add_tables(&mut self, tables: Vec<Table>, variables: Variables) {
        let (mut first_slots, mut peers) = (Vec::<u32>::new(), Vec::new());
        for ((table, slot_table), index) in tables.into_iter().zip(&variables.tables).zip(0..) {
            for slots in slot_table.iterate_variables() {
                match slots[0].0 {
                    Peer::Table(other) if other < index => {
                        let slots = variables.tables[other as usize].find_slots(Peer::Table(index));
                        peers.extend(
                            slots.map(|slot| Some(first_slots[other as usize] + slot as u32)),
                        );
                    }
                    _ => peers.extend(slots.iter().map(|_| None)),
                }
            }
            first_slots.push(self.add_factor(Factor::Table(table), peers.drain(..)));
        }
        for (terms, row) in variables.terms.iterate_lists().zip(0..) {
            let terms = terms.iter().map(|&(index, relaxed_activity)| {
                let table = &variables.tables[index as usize];
                let slots = table.find_slots(Peer::Row(row));
                Term {
                    first_slot: first_slots[index as usize] + slots.start as u32,
                    activities: slots.map(|slot| table.get_activity(slot)).collect(),
                    relaxed_activity,
                }
            });
            self.terms.push(terms.filter(|term| !term.activities.is_empty()).collect());
        }
    }

    fn add_chain(&mut self, nodes: &mut [ChainNode], end: ChainEnd) {
        let layout = Chain::create_layout(nodes, end);
        let first_slot = self.add_factor(Factor::Chain(layout.chain), layout.peers);
        for (row, term) in layout.priced_terms {
            self.terms[row].push(Term { first_slot: first_slot + term.first_slot, ..term });
        }
    }

    fn add_stock_chain(&mut self, chain: &StockChain) {
        let (problem, relaxation) = (self.problem, self.relaxation);
        let mut nodes = Vec::from_iter(chain.iter().map(|node| {
            let excess =
                self.groups.compute_base_activity(problem, node.row) - problem.row_lower[node.row];
            let get_value = |values: &[f64]| node.stock.map_or(0.0, |column| values[column]);
            let entries = node.stock.iter().flat_map(|&column| problem.get_column(column).iter());
            ChainNode {
                terms: scale_terms(std::mem::take(&mut self.terms[node.row]), node.scale),
                constant: (node.scale * excess).round(),
                bounds: round_inward([
                    get_value(&problem.column_lower),
                    get_value(&problem.column_upper),
                ]),
                unit_cost: get_value(&relaxation.reduced_costs),
                relaxed_sum: get_value(&relaxation.values),
                priced_entries: entries.filter(|entry| !self.stocks.is_node[entry.0]).collect(),
            }
        }));
        if chain.iter().any(|node| node.stock.is_none()) {
            return self.add_chain(&mut nodes, ChainEnd::Cost(&|_| Some(0.0)));
        }
        // Each likely first stock takes its own passes, so the cycle starts where the stock is most certain.
        let compare_costs = |&first: &usize, &second: &usize| {
            nodes[first].unit_cost.total_cmp(&nodes[second].unit_cost)
        };
        let last_index = (0..nodes.len()).max_by(compare_costs).unwrap_or(0);
        nodes.rotate_left(last_index + 1);
        self.add_chain(&mut nodes, ChainEnd::Cycle);
    }

    /// Adds the most exact factor that is affordable for a row that no table or stock chain holds.
    fn add_row(&mut self, row: usize) {
        let (terms, roles) = (std::mem::take(&mut self.terms[row]), &self.stocks.roles);
        let mut row_roles = self.problem.get_row(row).iter().map(|entry| roles[entry.0]);
        let is_foreign = |role| matches!(role, ColumnRole::Slack(other) if other as usize != row);
        if terms.is_empty() || row_roles.clone().any(is_foreign) {
            return;
        }
        let dual = self.relaxation.duals[row];
        let get_slack_cost =
            |column: usize, value| self.relaxation.reduced_costs[column] + dual * value;
        let cost = RowCost::new(self.problem, roles, &self.groups.base_values, row, get_slack_cost);
        let compute_cost = |activity: f64| Some(dual * activity + cost.compute_cost(activity)?);
        let peers =
            terms.iter().flat_map(|term| (term.first_slot..).take(term.activities.len())).map(Some);
        let has_stock = row_roles.any(|role| role == ColumnRole::Stock);
        let counts = terms.iter().map(|term| term.activities.len() + 1);
        if !has_stock
            && counts.fold(1, usize::saturating_mul)
                <= MAX_COMBINATION_COUNT.min(16 * peers.clone().count())
        {
            self.add_factor(Factor::Table(tabulate_terms(&terms, compute_cost)), peers);
        } else if !has_stock && let Some(unit) = select_grid(&terms, &cost) {
            let node = ChainNode {
                constant: 0.0,
                bounds: round_inward([cost.lower / unit, cost.upper / unit]),
                unit_cost: 0.0,
                relaxed_sum: terms.iter().map(|term| term.relaxed_activity / unit).sum(),
                priced_entries: Vec::new(),
                terms: scale_terms(terms.clone(), unit.recip()),
            };
            self.add_chain(&mut [node], ChainEnd::Cost(&|sum| compute_cost(sum * unit)));
        } else {
            let largest = self
                .problem
                .get_row(row)
                .values
                .iter()
                .fold(0.0, |max, value| value.abs().max(max));
            self.row_prices.insert(row, dual.abs() + self.cost_scale / largest);
            self.add_factor(Factor::Price(Price::new(&terms, cost, dual, has_stock)), peers);
        }
    }
}

fn round_inward([lower, upper]: [f64; 2]) -> [f64; 2] {
    [(lower - 1e-4).ceil(), (upper + 1e-4).floor()]
}

fn scale_terms(mut terms: Vec<Term>, scale: f64) -> Vec<Term> {
    for term in &mut terms {
        term.activities.iter_mut().for_each(|activity| *activity = (*activity * scale).round());
        term.relaxed_activity *= scale;
    }
    terms
}

fn tabulate_terms(terms: &[Term], compute_cost: impl Fn(f64) -> Option<f64>) -> Table {
    let (mut tuples, mut costs) = (Lists::default(), Vec::new());
    let slot_counts = terms.iter().map(|term| term.activities.len());
    for mut combination in 0..slot_counts.clone().map(|count| count + 1).product::<usize>() {
        let (mut slots, mut first_slot, mut activity) = (Vec::new(), 0, 0.0);
        for Term { activities, .. } in terms {
            let state = combination % (activities.len() + 1);
            if let Some(summand) = activities.get(state) {
                slots.push((first_slot + state) as u32);
                activity += summand;
            }
            (combination, first_slot) =
                (combination / (activities.len() + 1), first_slot + activities.len());
        }
        if let Some(cost) = compute_cost(activity) {
            tuples.push_list(slots);
            costs.push(cost);
        }
    }
    Table::new(&tuples, slot_counts, |tuple| (0, costs[tuple]))
}

/// Returns the activity of one lane, if the partial sums of `terms` fit into a chain.
fn select_grid(terms: &[Term], cost: &RowCost) -> Option<f64> {
    let [least, greatest] =
        [0, 1].map(|side| terms.iter().map(|term| term.get_range()[side]).sum::<f64>());
    // The positive terms come first.
    let range =
        greatest.min(cost.upper - least).max(greatest.min(cost.upper) - least.max(cost.lower));
    let min_unit = range / (Chain::MAX_LANE_COUNT - 1) as f64;
    let magnitudes = terms.iter().flat_map(|term| &term.activities).map(|activity| activity.abs());
    let unit = magnitudes.clone().fold(f64::MAX, f64::min);
    if terms.len() > MAX_SUMMED_TERM_COUNT {
        None
    } else if magnitudes.clone().all(|value| (value / unit - (value / unit).round()).abs() < 1e-4) {
        (unit >= min_unit).then_some(unit)
    } else {
        let mean = magnitudes.clone().sum::<f64>() / magnitudes.count() as f64;
        (min_unit > 0.0 && mean >= MIN_LANES_PER_TERM * min_unit).then_some(min_unit)
    }
}
