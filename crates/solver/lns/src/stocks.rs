//! Stock chains: equations that pass an integer stock on, such as the locomotives at one station.

use petgraph::unionfind::UnionFind;
use shunter_model::Problem;

/// A longer row limits a resource of the whole model.
const MAX_LOCAL_LENGTH: usize = 64;
/// A row counts units of a column if its data are integers up to this multiple of that coefficient.
const MAX_UNIT_COUNT: f64 = 12.0;
const MIN_NODE_COUNT: usize = 3;
/// Chains are typical of a problem if this share of its rows are their nodes,
const MIN_NODE_SHARE: f64 = 0.03;
/// and they have this many nodes on average.
const MIN_MEAN_NODE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnRole {
    /// An integer column, or a continuous one that counts whole units.
    Discrete,
    Stock,
    /// Follows from the activity of this row.
    Slack(u32),
}

/// The stock after the node is that before it, plus `scale` times the excess of the other columns of `row`.
#[derive(Clone)]
pub struct StockNode {
    pub row: usize,
    pub scale: f64,
    /// The stock after the node. Only the last node of an open chain has none.
    pub stock: Option<usize>,
}

/// The stock of its last node precedes its first node.
pub type StockChain = Vec<StockNode>;

#[derive(Clone)]
pub struct Stocks {
    pub chains: Vec<StockChain>,
    pub roles: Vec<ColumnRole>,
    /// By row.
    pub is_node: Vec<bool>,
}

/// An equation of a stock column, and whether its coefficient there is positive.
type End = (usize, bool);
type Ends = [End; 2];

/// Disjoint paths and cycles of equations.
struct PathCover {
    /// By row and sign: the stock column, and its other end.
    ports: Vec<[Option<(usize, End)>; 2]>,
    sets: UnionFind<usize>,
}

impl PathCover {
    fn add_column(&mut self, column: usize, [first, second]: Ends) {
        if [first, second].iter().all(|&(row, sign)| self.ports[row][usize::from(sign)].is_none()) {
            self.ports[first.0][usize::from(first.1)] = Some((column, second));
            self.ports[second.0][usize::from(second.1)] = Some((column, first));
            self.sets.union(first.0, second.0);
        }
    }

    /// Follows the stocks from `first_row`, which is entered at the port of `sign`.
    fn trace_chain(&self, problem: &Problem, first_row: usize, mut sign: bool) -> StockChain {
        let (mut nodes, mut row) = (Vec::new(), first_row);
        loop {
            let [incoming, outgoing] = [sign, !sign].map(|sign| self.ports[row][usize::from(sign)]);
            let column = incoming.or(outgoing).map(|port| port.0);
            let entry = problem.get_row(row).iter().find(|entry| Some(entry.0) == column);
            let scale = if sign { 1.0 } else { -1.0 } / entry.map_or(1.0, |entry| entry.1.abs());
            nodes.push(StockNode { row, scale, stock: outgoing.map(|port| port.0) });
            match outgoing {
                Some((_, next)) if next.0 != first_row => (row, sign) = next,
                _ => return nodes,
            }
        }
    }
}

impl Stocks {
    /// Returns `None` unless long chains hold a good part of the rows.
    pub fn detect_common_chains(problem: &Problem) -> Option<Self> {
        let min_count = MIN_NODE_SHARE * problem.row_count() as f64;
        let columns = (0..problem.column_count()).filter(|&column| !is_binary(problem, column));
        let stocks =
            (columns.count() as f64 > 0.5 * min_count).then(|| Self::detect_chains(problem))?;
        let node_count: usize = stocks.chains.iter().map(Vec::len).sum();
        (node_count as f64 > min_count && node_count >= MIN_MEAN_NODE_COUNT * stocks.chains.len())
            .then_some(stocks)
    }

    /// Takes a few passes over the matrix.
    pub fn detect_chains(problem: &Problem) -> Self {
        let columns = 0..problem.column_count();
        let is_integral =
            Vec::from_iter(columns.clone().map(|column| is_integral(problem, column)));
        let chains = find_chains(problem, &is_integral);
        let mut roles = vec![ColumnRole::Discrete; columns.len()];
        let (mut is_node, mut has_stock) =
            (vec![false; problem.row_count()], vec![false; problem.row_count()]);
        for node in chains.iter().flatten() {
            is_node[node.row] = true;
            if let Some(column) = node.stock {
                roles[column] = ColumnRole::Stock;
                problem.get_column(column).iter().for_each(|(row, _)| has_stock[row] = true);
            }
        }
        let mut stocks = Self { chains, roles, is_node };
        stocks.declare_slacks(problem, |column, row| {
            let is_total = problem.get_column(column).len() == 1
                && !is_binary(problem, column)
                && (has_stock[row] || problem.get_row(row).len() > MAX_LOCAL_LENGTH);
            is_total || !is_integral[column]
        });
        stocks
    }

    /// `is_slack` gets each column outside the chains, and its longest row.
    pub fn declare_slacks(&mut self, problem: &Problem, is_slack: impl Fn(usize, usize) -> bool) {
        for (column, role) in self.roles.iter_mut().enumerate() {
            let mut rows = problem.get_column(column).iter().map(|entry| entry.0);
            if let Some(row) = rows.clone().max_by_key(|&row| problem.get_row(row).len())
                && is_slack(column, row)
                && !rows.any(|row| self.is_node[row])
            {
                *role = ColumnRole::Slack(row as u32);
            }
        }
    }
}

pub fn is_binary(problem: &Problem, column: usize) -> bool {
    problem.column_upper[column] - problem.column_lower[column] < 1.5
}

fn is_near_integer(value: f64) -> bool {
    !value.is_finite() || (value - value.round()).abs() < 1e-5
}

fn counts_units(problem: &Problem, row: usize, unit: f64) -> bool {
    let is_count =
        |value: &f64| is_near_integer(value / unit) && (value / unit).abs() <= MAX_UNIT_COUNT;
    problem.get_row(row).values.iter().take(MAX_LOCAL_LENGTH).all(is_count)
        && is_near_integer(problem.row_lower[row] / unit)
        && is_near_integer(problem.row_upper[row] / unit)
}

/// The equations of a continuous column decide, or all its rows if it has no equation.
fn is_integral(problem: &Problem, column: usize) -> bool {
    problem.is_integer[column] || {
        let mut entries = problem.get_column(column).iter();
        let has_equation = entries.clone().any(|(row, _)| problem.is_narrow_row(row));
        entries.all(|(row, value)| {
            (has_equation && !problem.is_narrow_row(row)) || counts_units(problem, row, value)
        })
    }
}

fn find_chains(problem: &Problem, is_integral: &[bool]) -> Vec<StockChain> {
    let compute_unit = |row: usize| {
        let entries = Some(problem.get_row(row)).filter(|_| problem.is_narrow_row(row))?;
        let unit = entries.values.iter().map(|value| value.abs()).reduce(f64::min)?;
        (entries.iter().all(|entry| is_integral[entry.0]) && counts_units(problem, row, unit))
            .then_some(unit)
    };
    let units = Vec::from_iter((0..problem.row_count()).map(compute_unit));
    let list_ends = |column: usize| {
        let entries = problem.get_column(column).iter();
        let ends = entries.filter(|&(row, value)| units[row] == Some(value.abs()));
        ends.map(|(row, value)| (row, value > 0.0))
    };
    let get_ends = |column: usize| -> Option<Ends> {
        let mut ends = list_ends(column).filter(|_| !is_binary(problem, column));
        Some([ends.next()?, ends.next()?]).filter(|_| ends.next().is_none())
    };
    // A stock may be part of a fleet or of the capacity of a yard, but of no row of a train.
    let admits_stock = |row: usize| {
        let mut entries = problem.get_row(row).iter();
        let sign = if problem.row_upper[row].is_finite() { 1.0 } else { -1.0 };
        units[row].is_some()
            || problem.get_row(row).len() > MAX_LOCAL_LENGTH
            || ((problem.row_lower[row]..=problem.row_upper[row]).contains(&0.0)
                && entries.all(|(column, value)| sign * value > 0.0 && get_ends(column).is_some()))
    };
    let admits_stock = Vec::from_iter((0..problem.row_count()).map(admits_stock));
    let mut columns = Vec::from_iter((0..problem.column_count()).filter(|&column| {
        !is_binary(problem, column) && (2..=4).contains(&list_ends(column).count())
    }));
    // A light move also joins two equations, but it costs more than waiting.
    columns.sort_by_key(|&column| problem.objective[column].abs().to_bits());
    let mut cover = PathCover {
        ports: vec![[None; 2]; problem.row_count()],
        sets: UnionFind::<usize>::new(problem.row_count()),
    };
    let is_admitted = |column| problem.get_column(column).iter().all(|(row, _)| admits_stock[row]);
    // The stock at the end of the period carries the cost of a vehicle and is part of a fleet row. So
    // columns that close a cycle come before those with a cost, and need no admission.
    for has_cost in [false, true] {
        for &column in &columns {
            if (problem.objective[column] != 0.0) == has_cost
                && is_admitted(column)
                && let Some(ends) = get_ends(column)
            {
                cover.add_column(column, ends);
            }
        }
        for &column in columns.iter().filter(|&&column| problem.get_column(column).len() <= 4) {
            for (index, first) in list_ends(column).enumerate() {
                for second in list_ends(column).take(index) {
                    if cover.sets.find_mut(first.0) == cover.sets.find_mut(second.0) {
                        cover.add_column(column, [first, second]);
                    }
                }
            }
        }
    }
    let (mut chains, mut is_traced) = (Vec::new(), vec![false; problem.row_count()]);
    // Paths first, because they have to start at an end.
    for port_count in [1, 2] {
        for (row, ports) in cover.ports.iter().enumerate() {
            if !is_traced[row] && ports.iter().flatten().count() == port_count {
                let chain = cover.trace_chain(problem, row, ports[0].is_some());
                chain.iter().for_each(|node| is_traced[node.row] = true);
                chains.extend(Some(chain).filter(|chain| chain.len() >= MIN_NODE_COUNT));
            }
        }
    }
    chains
}
