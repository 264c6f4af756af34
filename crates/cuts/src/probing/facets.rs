//! Finds the facets of the hull of a [`BoxTree`] on a few integer columns that a point violates.
//!
//! A projection gives one cut that touches a face of any dimension, so the LP slides along it for many rounds.
//! Here, the double description method keeps the facets of the vertices found so far. The tree either
//! confirms a violated one, or finds a vertex beyond it (`journal/probing-cuts.md`).

use super::box_tree::BoxTree;

pub const MAX_COLUMN_COUNT: usize = 7;
const MAX_FACET_COUNT: usize = 400;
/// Products of two entries do not overflow, and their sums are exact in double precision.
const MAX_MAGNITUDE: i64 = 1 << 14;
const MIN_DEPTH: f64 = 0.002;

/// The entries of the columns, and last a constant. It is 1 for a vertex, 0 for a ray, and the negated side
/// for an inequality `vector * generator >= 0`.
type Vector = [i64; MAX_COLUMN_COUNT + 1];

#[derive(Clone, Copy)]
struct Facet {
    vector: Vector,
    /// The generators that lie on it.
    incidences: u128,
    is_settled: bool,
}

/// The convex hull of some generators.
struct Polyhedron {
    equations: Vec<Vector>,
    facets: Vec<Facet>,
    generator_count: u32,
    column_count: u32,
}

fn compute_product(first: &Vector, second: &Vector) -> i64 {
    first.iter().zip(second).map(|(first, second)| first * second).sum()
}

/// Returns the positive multiple of `first` plus that multiple of `second` whose product with a generator is 0.
/// Each vector comes with its own product.
fn eliminate_product(first: (&Vector, i64), second: (&Vector, i64)) -> Option<Vector> {
    let factors = (second.1.abs(), -first.1 * second.1.signum());
    let sum: Vector = std::array::from_fn(|k| factors.0 * first.0[k] + factors.1 * second.0[k]);
    let divisor = sum.iter().fold(0, |divisor, entry| num_integer::gcd(divisor, *entry)).max(1);
    Some(sum.map(|entry| entry / divisor)).filter(|sum| sum.iter().all(|entry| entry.abs() <= MAX_MAGNITUDE))
}

fn create_unit_vector(index: usize) -> Vector {
    std::array::from_fn(|other| i64::from(other == index))
}

impl Polyhedron {
    fn new(column_count: usize) -> Self {
        let equations = (0..column_count).chain([MAX_COLUMN_COUNT]).map(create_unit_vector).collect();
        Self { equations, facets: Vec::new(), generator_count: 0, column_count: column_count as u32 }
    }

    /// Returns `None` at a limit.
    fn add_generator(&mut self, generator: &Vector) -> Option<()> {
        let bit = 1u128.checked_shl(self.generator_count)?;
        self.generator_count += 1;
        let get_product = |vector: &Vector| compute_product(vector, generator);
        if let Some(index) = self.equations.iter().position(|equation| get_product(equation) != 0) {
            let pivot = self.equations.swap_remove(index);
            let product = get_product(&pivot);
            for vector in self.equations.iter_mut().chain(self.facets.iter_mut().map(|facet| &mut facet.vector)) {
                *vector = eliminate_product((vector, get_product(vector)), (&pivot, product))?;
            }
            for facet in &mut self.facets {
                (facet.incidences, facet.is_settled) = (facet.incidences | bit, false);
            }
            let vector = pivot.map(|entry| entry * product.signum());
            self.facets.push(Facet { vector, incidences: bit - 1, is_settled: false });
            return Some(());
        }
        let products = Vec::from_iter(self.facets.iter().map(|facet| get_product(&facet.vector)));
        let facets = self.facets.iter().zip(products.iter().copied());
        let ridge_size = (self.column_count - self.equations.len() as u32).saturating_sub(1);
        let mut new_facets = Vec::new();
        for (lost, lost_product) in facets.clone().filter(|entry| entry.1 < 0) {
            for (kept, kept_product) in facets.clone().filter(|entry| entry.1 > 0) {
                let ridge = lost.incidences & kept.incidences;
                if ridge.count_ones() >= ridge_size
                    && self.facets.iter().filter(|facet| facet.incidences & ridge == ridge).nth(2).is_none()
                {
                    let vector = eliminate_product((&lost.vector, lost_product), (&kept.vector, kept_product))?;
                    new_facets.push(Facet { vector, incidences: ridge | bit, is_settled: false });
                }
            }
        }
        new_facets.extend(facets.filter(|entry| entry.1 >= 0).map(|(facet, product)| Facet {
            incidences: facet.incidences | if product == 0 { bit } else { 0 },
            ..*facet
        }));
        self.facets = new_facets;
        (self.facets.len() <= MAX_FACET_COUNT).then_some(())
    }
}

/// Returns `(weights, side)` of inequalities `weights * x >= side` that `values` violate, or `None` if a limit
/// came before the first. A column that `has_ray` gets no negative weight.
pub fn separate_facets(tree: &mut BoxTree, values: &[f64], has_ray: &[bool]) -> Option<Vec<(Vec<f64>, f64)>> {
    let (mut polyhedron, mut cuts) = (Polyhedron::new(values.len()), Vec::new());
    for column in (0..values.len()).filter(|&column| has_ray[column]) {
        polyhedron.add_generator(&create_unit_vector(column))?;
    }
    let compute_depth = |vector: &Vector| {
        let weights = vector[..values.len()].iter().map(|&weight| weight as f64);
        let activity: f64 = weights.clone().zip(values).map(|(weight, value)| weight * value).sum();
        -(activity + vector[MAX_COLUMN_COUNT] as f64) / weights.map(|weight| weight * weight).sum::<f64>().sqrt()
    };
    let cut_limit = 4.0 as usize;
    let mut settled_equations = Vec::new();
    while cuts.len() < cut_limit {
        let equations = polyhedron.equations.iter().flat_map(|vector| [*vector, vector.map(|entry| -entry)]);
        let equations = equations.filter(|vector| !settled_equations.contains(vector)).map(|vector| (vector, None));
        let facets = polyhedron.facets.iter().enumerate().filter(|entry| !entry.1.is_settled);
        let candidates = equations.chain(facets.map(|(index, facet)| (facet.vector, Some(index))));
        let candidates = candidates.map(|(vector, index)| (compute_depth(&vector), vector, index));
        let Some((_, vector, index)) = candidates.filter(|entry| entry.0 > MIN_DEPTH).max_by(|first, second| first.0.total_cmp(&second.0))
        else {
            break;
        };
        let weights = Vec::from_iter(vector[..values.len()].iter().map(|&weight| weight as f64));
        let side = -vector[MAX_COLUMN_COUNT] as f64;
        let sufficient_value = if 0.0 > 0.0 { side } else { f64::NEG_INFINITY };
        if let Some((_, vertex)) = tree.minimize_sum(&weights, side, sufficient_value) {
            let mut generator = create_unit_vector(MAX_COLUMN_COUNT);
            generator.iter_mut().zip(&vertex).for_each(|(entry, &value)| *entry = value as i64);
            let is_small = vertex.iter().all(|value| value.abs() <= MAX_MAGNITUDE as f64);
            if !is_small || polyhedron.add_generator(&generator).is_none() {
                return (!cuts.is_empty()).then_some(cuts);
            }
            continue;
        }
        cuts.push((weights, side));
        match index {
            Some(index) => polyhedron.facets[index].is_settled = true,
            None => settled_equations.push(vector),
        }
    }
    Some(cuts)
}
