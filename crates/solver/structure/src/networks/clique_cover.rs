//! Covers the edges of a dense conflict graph with maximal cliques.

use fixedbitset::FixedBitSet;

/// Returns ascending maximal cliques of the symmetric, loop-free `graph` that contain each edge of its subgraph
/// `uncovered`. Returns `None` once they have over `size_limit` members in all, or `should_stop` holds.
pub(crate) fn cover_edges(
    graph: &[FixedBitSet],
    mut uncovered: Vec<FixedBitSet>,
    size_limit: usize,
    should_stop: impl Fn() -> bool,
) -> Option<Vec<Vec<u32>>> {
    let (mut cliques, mut size) = (Vec::new(), 0);
    let mut members = FixedBitSet::with_capacity(graph.len());
    // Each vertex that can extend the clique, with the number of uncovered edges that it would add.
    let mut candidates: Vec<(usize, u32)> = Vec::new();
    for root in 0..graph.len() {
        while let Some(partner) = uncovered[root].minimum() {
            members.clone_from(&graph[root]);
            members.intersect_with(&graph[partner]);
            candidates
                .extend(members.ones().map(|vertex| (vertex, u32::from(uncovered[root][vertex]))));
            members.clear();
            members.insert(root);
            let mut next_member = Some(partner);
            while let Some(member) = next_member {
                members.insert(member);
                let (neighbours, open_neighbours) = (&graph[member], &uncovered[member]);
                let mut best: Option<(usize, u32)> = None;
                candidates.retain_mut(|(vertex, gain)| {
                    if !neighbours[*vertex] {
                        return false;
                    }
                    *gain += u32::from(open_neighbours[*vertex]);
                    if best.is_none_or(|(_, best_gain)| *gain > best_gain) {
                        best = Some((*vertex, *gain));
                    }
                    true
                });
                next_member = best.map(|(vertex, _)| vertex);
            }
            let clique = Vec::from_iter(members.ones().map(|member| member as u32));
            clique.iter().for_each(|&member| uncovered[member as usize].difference_with(&members));
            size += clique.len();
            if size > size_limit || should_stop() {
                return None;
            }
            cliques.push(clique);
        }
    }
    Some(cliques)
}
