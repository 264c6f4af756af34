//! Block models with linking rows, shared columns and master columns.

use rand::{
    Rng, SeedableRng,
    seq::{SliceRandom, index::sample},
};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_decompose::Partition;
use shunter_model::{Problem, ProblemBuilder};

#[derive(Clone, Copy)]
pub struct Shape {
    pub block_count: usize,
    pub block_row_count: usize,
    pub block_column_count: usize,
    pub linking_row_count: usize,
    /// Between each block and the next one.
    pub shared_column_count: usize,
}

/// Returns a feasible covering problem with decimal costs and shuffled rows and columns.
pub fn generate_block_model(shape: Shape, seed: u64) -> (Problem, Partition) {
    let (mut random, mut builder) =
        (Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
    let stride = shape.block_column_count - shape.shared_column_count;
    let mut columns: Vec<_> = (0..shape.block_count * stride + shape.shared_column_count)
        .map(|index| builder.add_column(random.random_range(5.0..9.0), 0.0, 1.0, index % 9 != 4))
        .collect();
    columns.shuffle(&mut random);
    let mut rows = Vec::new();
    for row in 0..shape.block_count * shape.block_row_count + shape.linking_row_count {
        let block = Some(row / shape.block_row_count).filter(|&block| block < shape.block_count);
        let candidates = block
            .map_or(&columns[..], |block| &columns[block * stride..][..shape.block_column_count]);
        let length = if block.is_some() { 6 } else { columns.len() / 4 };
        let mut entries: Vec<_> = (sample(&mut random, candidates.len(), length).into_iter())
            .map(|index| (candidates[index], f64::from(random.random_range(3..10))))
            .collect();
        let demand = (0.45 * entries.iter().map(|entry| entry.1).sum::<f64>()).round();
        if block.is_none() && row % 2 == 0 {
            entries.push((builder.add_column(0.7, 0.0, f64::INFINITY, false), 1.0));
        }
        rows.push((
            block.map(|block| block as u32),
            demand * if block.is_some() { 1.0 } else { 1.5 },
            entries,
        ));
    }
    rows.shuffle(&mut random);
    let partition = Partition::from_labels(rows.iter().map(|row| row.0));
    rows.into_iter()
        .for_each(|(_, demand, entries)| _ = builder.add_row(demand, f64::INFINITY, entries));
    (builder.build(), partition)
}
