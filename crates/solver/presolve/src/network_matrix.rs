//! Recognizes network matrices, which are totally unimodular, by Tutte's decomposition at a separating arc.
//!
//! The vectors of such a matrix are paths in one directed tree, with the sign of each arc's direction. The cycle
//! rows of a periodic timetable have that form in their durations.

use petgraph::unionfind::UnionFind;
use rustc_hash::{FxHashMap, FxHashSet};

/// `(arc, whether the entry is positive)`, with distinct arcs.
pub type Path = Vec<(u32, bool)>;

/// Returns false if `paths` form no network matrix, or if `remaining_work` is used up.
pub fn is_network_matrix(paths: Vec<Path>, remaining_work: &mut usize) -> bool {
    let mut pending = vec![paths];
    while let Some(mut paths) = pending.pop() {
        paths.retain(|path| path.len() > 1);
        let arc_count = renumber_arcs(&mut paths);
        let entry_count: usize = paths.iter().map(Vec::len).sum();
        *remaining_work = remaining_work.saturating_sub(8 * entry_count);
        let Some(path) = paths.iter().max_by_key(|path| path.len()).filter(|path| path.len() > 2)
        else {
            let mut signs = UnionFind::new(2 * arc_count);
            let convert_entry = |&(arc, is_positive): &(u32, bool)| {
                (arc as usize, if is_positive { 1.0 } else { -1.0 })
            };
            if paths.iter().all(|path| add_arc(&mut signs, path.iter().map(convert_entry))) {
                continue;
            }
            return false;
        };
        // The middle one of any three arcs of a path separates the two others.
        let find_bridges = |position: usize| Bridges::find(&paths, arc_count, path[position].0);
        match [path.len() / 2, 0, path.len() - 1].into_iter().find_map(find_bridges) {
            Some(bridges)
                if *remaining_work > 0 && bridges.fit_on_two_sides(&paths, remaining_work) =>
            {
                pending.extend(bridges.split_paths(&paths));
            }
            _ => return false,
        }
    }
    true
}

/// Returns the number of arcs.
fn renumber_arcs(paths: &mut [Path]) -> usize {
    let mut indices = FxHashMap::default();
    for (arc, _) in paths.iter_mut().flatten() {
        let next_index = indices.len() as u32;
        *arc = *indices.entry(*arc).or_insert(next_index);
    }
    indices.len()
}

/// The classes of arcs that the paths without `separator` connect.
struct Bridges {
    separator: u32,
    /// By arc: its bridge, named by one of its arcs.
    labels: Vec<u32>,
}

impl Bridges {
    /// Returns `None` unless there are several.
    fn find(paths: &[Path], arc_count: usize, separator: u32) -> Option<Self> {
        let (mut sets, mut set_count) = (UnionFind::<u32>::new(arc_count), arc_count - 1);
        for path in paths.iter().filter(|path| path.iter().all(|entry| entry.0 != separator)) {
            set_count -= path.iter().filter(|entry| sets.union(path[0].0, entry.0)).count();
        }
        (set_count > 1).then(|| Self { separator, labels: sets.into_labeling() })
    }

    /// Two bridges lie on different sides of the separator if each has an arc that only some of the other's paths use.
    fn fit_on_two_sides(&self, paths: &[Path], remaining_work: &mut usize) -> bool {
        let mut paths_by_bridge = vec![Vec::new(); self.labels.len()];
        for path in paths.iter().filter(|path| path.iter().any(|entry| entry.0 == self.separator)) {
            let bridges =
                FxHashSet::from_iter(path.iter().map(|entry| self.labels[entry.0 as usize]));
            bridges.into_iter().for_each(|bridge| paths_by_bridge[bridge as usize].push(path));
            *remaining_work = remaining_work.saturating_sub(path.len().pow(2));
            if *remaining_work == 0 {
                return false;
            }
        }
        let mut divisions = FxHashSet::default();
        for (bridge, paths) in paths_by_bridge.iter().enumerate() {
            let mut counts = FxHashMap::<u32, usize>::default();
            paths
                .iter()
                .copied()
                .flatten()
                .for_each(|entry| *counts.entry(entry.0).or_default() += 1);
            let arcs = counts.into_iter().filter(|entry| entry.1 < paths.len());
            divisions.extend(arcs.map(|(arc, _)| (self.labels[arc as usize] as usize, bridge)));
        }
        let mut sides = UnionFind::new(2 * self.labels.len());
        (divisions.iter())
            .filter(|&&(first, second)| first < second && divisions.contains(&(second, first)))
            .all(|&(first, second)| add_arc(&mut sides, [(first, 1.0), (second, 1.0)].into_iter()))
    }

    /// Returns, for each bridge, the paths within it and the separator.
    fn split_paths(&self, paths: &[Path]) -> impl Iterator<Item = Vec<Path>> {
        let (mut parts, get_bridge) =
            (vec![Vec::new(); self.labels.len()], |entry: &(u32, bool)| {
                self.labels[entry.0 as usize]
            });
        for path in paths {
            let (separator, mut entries): (Path, Path) =
                path.iter().partition(|entry| entry.0 == self.separator);
            entries.sort_by_key(get_bridge);
            for piece in entries.chunk_by(|first, second| get_bridge(first) == get_bridge(second)) {
                parts[get_bridge(&piece[0]) as usize].push([piece, &separator].concat());
            }
        }
        parts.into_iter().filter(|part| !part.is_empty())
    }
}

/// Requires the at most two `entries` to have opposite signs after each index is given a sign.
/// Elements `2 * i` and `2 * i + 1` of `signs` are index `i` and its negation.
pub fn add_arc(
    signs: &mut UnionFind<usize>,
    mut entries: impl Iterator<Item = (usize, f64)>,
) -> bool {
    let (Some(first), Some(second)) = (entries.next(), entries.next()) else { return true };
    let parity = usize::from(first.1 * second.1 > 0.0);
    signs.union(2 * first.0, 2 * second.0 + parity);
    signs.union(2 * first.0 + 1, 2 * second.0 + 1 - parity);
    entries.next().is_none() && signs.find_mut(2 * first.0) != signs.find_mut(2 * first.0 + 1)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const ARC_COUNT: usize = 7;

    /// Arc `index` joins the node `index + 1` to an earlier one.
    fn generate_tree_paths(
        random: &mut impl Rng,
        arc_count: usize,
        path_count: usize,
    ) -> Vec<Path> {
        let arcs = Vec::from_iter(
            (0..arc_count).map(|arc| (random.random_range(arc / 2..=arc), random.random())),
        );
        let generate_path = |_| {
            let (mut ends, mut path) =
                ([0; 2].map(|_| random.random_range(0..=arc_count)), Path::new());
            while ends[0] != ends[1] {
                let end = usize::from(ends[1] > ends[0]);
                let (parent, is_forward): (usize, bool) = arcs[ends[end] - 1];
                path.push((ends[end] as u32 - 1, is_forward == (end == 0)));
                ends[end] = parent;
            }
            path
        };
        (0..path_count).map(generate_path).collect()
    }

    /// Each subset of the arcs has signs under which every path sums to -1, 0 or 1 (Ghouila-Houri).
    fn is_totally_unimodular(paths: &[Path]) -> bool {
        let is_balanced = |path: &Path, subset: u32, signs: u32| {
            let entries = path.iter().filter(|entry| subset >> entry.0 & 1 == 1);
            entries
                .map(|entry| if entry.1 == (signs >> entry.0 & 1 == 1) { 1i32 } else { -1 })
                .sum::<i32>()
                .abs()
                <= 1
        };
        (0..1 << ARC_COUNT).all(|subset| {
            (0..=subset).any(|signs| {
                signs & !subset == 0 && paths.iter().all(|path| is_balanced(path, subset, signs))
            })
        })
    }

    #[test]
    fn paths_of_a_tree_are_recognized() {
        for seed in 0..200 {
            let paths = generate_tree_paths(
                &mut Xoshiro256PlusPlus::seed_from_u64(seed),
                40,
                20 + seed as usize,
            );
            assert!(is_network_matrix(paths, &mut { usize::MAX }), "seed {seed}");
        }
    }

    #[test]
    fn perturbed_paths_are_accepted_only_if_totally_unimodular() {
        let mut accepted_count = 0;
        for seed in 0..20_000 {
            let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
            let mut paths = generate_tree_paths(random, ARC_COUNT, 4 + seed as usize % 7);
            for path in paths.iter_mut().take(1 + seed as usize % 3) {
                let arc = random.random_range(0..ARC_COUNT as u32);
                path.retain(|entry| entry.0 != arc);
                path.extend(random.random_bool(0.7).then(|| (arc, random.random())));
            }
            if is_network_matrix(paths.clone(), &mut { usize::MAX }) {
                assert!(is_totally_unimodular(&paths), "seed {seed}: {paths:?}");
                accepted_count += 1;
            }
        }
        assert!((2000..18_000).contains(&accepted_count), "accepted_count = {accepted_count}");
    }
}
