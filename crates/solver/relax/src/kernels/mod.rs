//! Dense loops, compiled for several instruction sets and selected at run time.

mod selection;

pub use self::selection::{INDEX_PADDING, RatioScan, SCAN_GROUP_CHUNK_COUNT, list_nonzeros};

/// Compiles a function for AVX-512, AVX2 and the baseline.
macro_rules! vectorized {
    ($function:item) => {
        #[multiversion::multiversion(targets(
            "x86_64+avx512f+avx512vl+avx512dq+avx512bw+avx512vpopcntdq+avx2+fma+bmi1+bmi2+lzcnt+popcnt",
            "x86_64+avx2+fma+bmi1+bmi2+lzcnt+popcnt",
        ))]
        $function
    };
}
pub(crate) use vectorized;

vectorized! {
    /// Computes `target -= factor * source` over the common length.
    pub fn subtract_scaled(target: &mut [f64], factor: f64, source: &[f64]) {
        target.iter_mut().zip(source).for_each(|(target, source)| *target -= factor * source);
    }
}

vectorized! {
    pub fn compute_squared_norm(values: &[f64]) -> f64 {
        let (chunks, remainder) = values.as_chunks::<16>();
        let mut sums = [0.0; 16];
        for chunk in chunks {
            sums = std::array::from_fn(|lane| sums[lane] + chunk[lane] * chunk[lane]);
        }
        sums.iter().sum::<f64>() + remainder.iter().map(|value| value * value).sum::<f64>()
    }
}
