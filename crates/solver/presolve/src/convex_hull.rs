//! The facets of a small set of integer points, by the double description method in exact
//! arithmetic.

use num_integer::gcd;

const POINT_LIMIT: usize = u128::BITS as usize;
const RAY_LIMIT: usize = 200;

/// A point `(x, 1)`, a direction `(x, 0)`, or the inequality `vector * (x, 1) >= 0`. Unused coordinates are 0.
type Vector<const N: usize> = [i64; N];

/// An extreme ray of the cone of valid inequalities, with the points at which it is tight.
#[derive(Clone, Copy)]
struct Ray<const N: usize> {
    vector: Vector<N>,
    tight_points: u128,
}

fn compute_dot_product<const N: usize>(first: &Vector<N>, second: &Vector<N>) -> i64 {
    first.iter().zip(second).map(|(first, second)| first * second).sum()
}

/// Returns the primitive combination of `vector` and `positive` that is tight at `point`.
fn cancel_vector<const N: usize>(
    vector: &Vector<N>,
    positive: &Vector<N>,
    point: &Vector<N>,
) -> Vector<N> {
    let factors = [positive, vector].map(|vector| compute_dot_product(vector, point));
    let sum: Vector<N> =
        std::array::from_fn(|index| factors[0] * vector[index] - factors[1] * positive[index]);
    let divisor = sum.iter().fold(0, |divisor, value| gcd(value.unsigned_abs(), divisor));
    sum.map(|value| value / divisor as i64)
}

/// Returns `None` if the hull is not full-dimensional or too complex. The product of the coordinate
/// ranges must be small enough for the squared minors to fit an `i64`.
pub fn compute_facets<const N: usize>(
    points: &[Vector<N>],
    dimension: usize,
) -> Option<Vec<Vector<N>>> {
    let create_unit = |axis: usize| std::array::from_fn(|index| i64::from(index == axis));
    let mut lines: Vec<Vector<N>> = (0..dimension).chain([N - 1]).map(create_unit).collect();
    let mut rays: Vec<Ray<N>> = Vec::new();
    for (index, point) in points.iter().enumerate() {
        if index >= POINT_LIMIT || rays.len() > RAY_LIMIT {
            return None;
        } else if let Some(position) =
            lines.iter().position(|line| compute_dot_product(line, point) != 0)
        {
            let line = lines.swap_remove(position);
            let vector = line.map(|value| value * compute_dot_product(&line, point).signum());
            lines.iter_mut().for_each(|line| *line = cancel_vector(line, &vector, point));
            rays.iter_mut().for_each(|ray| ray.vector = cancel_vector(&ray.vector, &vector, point));
            rays.push(Ray { vector, tight_points: (1 << index) - 1 });
        } else {
            rays = intersect_cone(&rays, point);
        }
        for ray in rays.iter_mut().filter(|ray| compute_dot_product(&ray.vector, point) == 0) {
            ray.tight_points |= 1 << index;
        }
    }
    lines.is_empty().then(|| rays.into_iter().map(|ray| ray.vector).collect())
}

/// Returns the extreme rays of the part of the cone that is valid for `point`.
fn intersect_cone<const N: usize>(rays: &[Ray<N>], point: &Vector<N>) -> Vec<Ray<N>> {
    let evaluate = |ray: &Ray<N>| compute_dot_product(&ray.vector, point);
    let mut result: Vec<Ray<N>> = rays.iter().copied().filter(|ray| evaluate(ray) >= 0).collect();
    for negative in rays.iter().filter(|ray| evaluate(ray) < 0) {
        for positive in rays.iter().filter(|ray| evaluate(ray) > 0) {
            let tight_points = negative.tight_points & positive.tight_points;
            let is_adjacent =
                rays.iter().filter(|ray| tight_points & !ray.tight_points == 0).nth(2).is_none();
            if is_adjacent {
                result.push(Ray {
                    vector: cancel_vector(&negative.vector, &positive.vector, point),
                    tight_points,
                });
            }
        }
    }
    result
}
