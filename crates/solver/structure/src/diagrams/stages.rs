//! Groups networks into crews, and orders their nodes into the stages of a decision diagram.
//!
//! A stage decides whether each of its nodes is visited, and by which arc. A row such as `2 v = a + b`, on the
//! arcs into one duty of each of two persons, joins those nodes and `v` into one stage.

use std::hash::{Hash, Hasher};

use petgraph::{algo::toposort, graph::DiGraph, unionfind::UnionFind};
use rustc_hash::{FxHashMap, FxHashSet, FxHasher};
use serde::Serialize;
use shunter_model::Problem;

use crate::networks::{NetworkArc, PathNetwork, network::has_valid_range};

/// The states of a crew are the product of those of its networks.
const MAX_CREW_SIZE: usize = 4;
/// A stage has a decision for each subset of its items.
const MAX_STAGE_SIZE: usize = 8;

/// A network in the direction in which the arcs into a node differ least in the other rows.
pub(super) struct OrientedNetwork<'a> {
    pub source: &'a PathNetwork,
    pub is_reversed: bool,
    /// All arcs of `source`, in ascending order of `head`.
    pub arcs: Vec<NetworkArc>,
}

impl<'a> OrientedNetwork<'a> {
    /// Returns `None` if most arcs differ in both directions, so that a diagram would merge few of them.
    pub fn new(problem: &Problem, source: &'a PathNetwork) -> Option<Self> {
        let mut classes = [FxHashSet::default(), FxHashSet::default()];
        for &arc in &source.arcs {
            let mut hasher = FxHasher::default();
            source
                .iterate_outside_entries(problem, arc)
                .for_each(|(row, value)| (row, value.to_bits()).hash(&mut hasher));
            classes[0].insert((arc.head, hasher.finish()));
            classes[1].insert((arc.tail, hasher.finish()));
        }
        let (is_reversed, sink) = (classes[1].len() < classes[0].len(), source.get_sink() as u32);
        (2 * classes[usize::from(is_reversed)].len() <= source.arcs.len()).then_some(())?;
        let mut arcs = source.arcs.clone();
        for arc in arcs.iter_mut().filter(|_| is_reversed) {
            (arc.tail, arc.head) = (sink - arc.head, sink - arc.tail);
        }
        arcs.sort_by_key(|arc| (arc.head, arc.tail));
        Some(Self { source, is_reversed, arcs })
    }

    pub fn get_incoming_arcs(&self, node: u32) -> &[NetworkArc] {
        &self.arcs[self.arcs.partition_point(|arc| arc.head < node)
            ..self.arcs.partition_point(|arc| arc.head <= node)]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Item {
    /// The index of a network, and one of its nodes other than the source.
    Node(usize, u32),
    /// A binary column outside the networks.
    Column(u32),
}

/// Networks that are compiled together.
pub(super) struct Crew {
    /// Ascending.
    pub networks: Vec<usize>,
    /// Each list has items that belong to one stage.
    pub links: Vec<Vec<Item>>,
}

/// Returns the items of `row`, if it has arcs and could belong to one stage.
fn read_link(problem: &Problem, row: usize, heads: &[Option<(usize, u32)>]) -> Option<Vec<Item>> {
    let mut items = Vec::new();
    for (column, _) in problem.get_row(row).iter() {
        let item = heads[column]
            .map_or(Item::Column(column as u32), |(network, node)| Item::Node(network, node));
        let is_binary = problem.is_integer[column]
            && problem.column_lower[column] >= 0.0
            && problem.column_upper[column] <= 1.0
            && has_valid_range(problem, column);
        if !items.contains(&item) {
            items.push(item);
            ((is_binary || heads[column].is_some()) && is_valid_stage(&items)).then_some(())?;
        }
    }
    (items.len() > 1 && items.iter().any(|item| matches!(item, Item::Node(..)))).then_some(items)
}

/// Returns whether the distinct `items` are few, and have at most one node of each network.
fn is_valid_stage(items: &[Item]) -> bool {
    let is_same_network = |first: &Item, second: &Item| match (first, second) {
        (Item::Node(first, _), Item::Node(second, _)) => first == second,
        _ => false,
    };
    items.len() <= MAX_STAGE_SIZE
        && items
            .iter()
            .enumerate()
            .all(|(index, item)| !items[..index].iter().any(|other| is_same_network(item, other)))
}

/// Partitions `networks`. Those of a crew that would be too large each form their own, without links.
pub(super) fn list_crews(problem: &Problem, networks: &[OrientedNetwork]) -> Vec<Crew> {
    let mut heads = vec![None; problem.column_count()];
    for (index, network) in networks.iter().enumerate() {
        network.arcs.iter().for_each(|arc| heads[arc.column as usize] = Some((index, arc.head)));
    }
    let links =
        Vec::from_iter((0..problem.row_count()).filter_map(|row| read_link(problem, row, &heads)));
    let get_element = |item: Item| match item {
        Item::Node(network, _) => network,
        Item::Column(column) => networks.len() + column as usize,
    };
    let mut components = UnionFind::new(networks.len() + problem.column_count());
    for (link, &item) in links.iter().flat_map(|link| link.iter().map(move |item| (link, item))) {
        components.union(get_element(link[0]), get_element(item));
    }
    let (mut crews, mut crew_indices) = (Vec::new(), FxHashMap::default());
    for network in 0..networks.len() {
        let index = *crew_indices.entry(components.find(network)).or_insert_with(|| {
            crews.push(Crew { networks: Vec::new(), links: Vec::new() });
            crews.len() - 1
        });
        crews[index].networks.push(network);
    }
    for link in links {
        crews[crew_indices[&components.find(get_element(link[0]))]].links.push(link);
    }
    let split_crew = |crew: Crew| {
        if crew.networks.len() > MAX_CREW_SIZE { crew.split_networks() } else { vec![crew] }
    };
    Vec::from_iter(crews.into_iter().flat_map(split_crew))
}

impl Crew {
    pub fn split_networks(&self) -> Vec<Crew> {
        Vec::from_iter(
            self.networks
                .iter()
                .map(|&network| Crew { networks: vec![network], links: Vec::new() }),
        )
    }

    /// Returns the stages in ascending order of their longest distance from a source, which follows the time in a
    /// schedule. Returns `None` if a stage is invalid, or the networks disagree about the order.
    pub fn order_stages(&self, networks: &[OrientedNetwork]) -> Option<Vec<Vec<Item>>> {
        let iterate_nodes = |&index: &usize| {
            (1..=networks[index].source.get_sink() as u32).map(move |node| Item::Node(index, node))
        };
        let mut items =
            Vec::from_iter(self.networks.iter().flat_map(iterate_nodes).chain(self.links.concat()));
        items.sort_unstable();
        items.dedup();
        let get_index = |item: Item| items.binary_search(&item).expect("the crew has the item");
        let mut components = UnionFind::new(items.len());
        for (link, &item) in
            self.links.iter().flat_map(|link| link.iter().map(move |item| (link, item)))
        {
            components.union(get_index(link[0]), get_index(item));
        }
        let labels = components.into_labeling();
        let mut graph = DiGraph::<Vec<Item>, ()>::new();
        let vertices = Vec::from_iter(items.iter().map(|_| graph.add_node(Vec::new())));
        let get_vertex = |item: Item| vertices[labels[get_index(item)]];
        items.iter().for_each(|&item| graph[get_vertex(item)].push(item));
        for &network in &self.networks {
            for arc in networks[network].arcs.iter().filter(|arc| arc.tail != 0) {
                graph.add_edge(
                    get_vertex(Item::Node(network, arc.tail)),
                    get_vertex(Item::Node(network, arc.head)),
                    (),
                );
            }
        }
        let (mut order, mut levels) =
            (toposort(&graph, None).ok()?, vec![(0usize, 0usize); items.len()]);
        for &vertex in &order {
            for successor in graph.neighbors(vertex) {
                let (level, predecessor_count) = levels[successor.index()];
                levels[successor.index()] =
                    (level.max(levels[vertex.index()].0 + 1), predecessor_count + 1);
            }
        }
        order.sort_by_key(|vertex| levels[vertex.index()]);
        let stages = order
            .into_iter()
            .map(|vertex| std::mem::take(&mut graph[vertex]))
            .filter(|stage| !stage.is_empty());
        stages.map(|stage| is_valid_stage(&stage).then_some(stage)).collect()
    }
}
