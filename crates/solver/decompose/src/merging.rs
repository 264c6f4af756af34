//! Merges pairs of blocks whose links the master satisfies only on average. That closes duality gap.

use std::{collections::BTreeMap, sync::Arc};

use rustc_hash::FxHashMap;

use crate::{
    Partition,
    bundle::Bundle,
    structure::{LinkOrigin, Structure},
};

/// At most this fraction of the blocks takes part in one merge, so that the others keep their points.
const MERGED_FRACTION: f64 = 0.6;
/// A link with more blocks does not become a row of a block within a few merges.
const MAX_LINK_BLOCK_COUNT: usize = 8;

/// Returns an empty bundle for a coarser partition with at least two blocks, if any blocks disagree.
pub(crate) fn merge_blocks(bundle: &Bundle) -> Option<Bundle> {
    let old = &*bundle.structure;
    let labels = match_blocks(bundle)?;
    let row_labels =
        old.partition.row_blocks.iter().map(|block| block.map(|block| labels[block as usize]));
    let partition = Partition::from_labels(row_labels).absorb_linking_rows(&old.problem);
    let mut new_blocks = vec![0; old.blocks.len()];
    for blocks in old.partition.row_blocks.iter().zip(&partition.row_blocks) {
        if let (Some(old_block), Some(new_block)) = blocks {
            new_blocks[*old_block as usize] = *new_block;
        }
    }
    let mut multipliers = FxHashMap::<_, f64>::default();
    for (link, multiplier) in old.links.iter().zip(&bundle.centre) {
        let origin = match link.origin {
            LinkOrigin::Copy { column, block } => {
                LinkOrigin::Copy { column, block: new_blocks[block as usize] }
            }
            row => row,
        };
        *multipliers.entry(origin).or_default() += multiplier;
    }
    let structure = Arc::new(Structure::new(&old.problem, partition, old.cuts.clone()));
    let centre =
        structure.links.iter().map(|link| multipliers.get(&link.origin).copied().unwrap_or(0.0));
    Some(Bundle::new(structure.clone(), structure.round_multipliers(centre.collect())))
}

/// Returns a label for each block, which is the lower index of its pair.
fn match_blocks(bundle: &Bundle) -> Option<Vec<u32>> {
    let Structure { blocks, links, .. } = &*bundle.structure;
    let mut deviations = vec![0.0; links.len()];
    for (block, pool) in blocks.iter().zip(&bundle.pools) {
        for (index, &link) in block.links.iter().enumerate() {
            let terms =
                pool.entries.iter().map(|entry| (entry.weight, entry.point.activities[index]));
            let mean: f64 = terms.clone().map(|(weight, activity)| weight * activity).sum();
            deviations[link] +=
                terms.map(|(weight, activity)| weight * (activity - mean).abs()).sum::<f64>();
        }
    }
    let mut scores = BTreeMap::<_, f64>::new();
    for (link, deviation) in links.iter().zip(deviations) {
        if link.blocks.len() <= MAX_LINK_BLOCK_COUNT && deviation > 1e-6 * link.scale {
            for (&first, &second) in link
                .blocks
                .iter()
                .flat_map(|first| link.blocks.iter().map(move |second| (first, second)))
            {
                if first < second {
                    let size = blocks[first].get_size() + blocks[second].get_size();
                    *scores.entry((first, second)).or_default() +=
                        deviation / link.scale / (link.blocks.len() as f64).powi(3) / size;
                }
            }
        }
    }
    let mut pairs = Vec::from_iter(scores);
    pairs.sort_by(|left, right| right.1.total_cmp(&left.1));
    let mut labels: Vec<_> = (0..blocks.len() as u32).collect();
    let (mut is_matched, mut pair_count) = (vec![false; blocks.len()], 0);
    let max_pair_count = ((MERGED_FRACTION / 2.0 * blocks.len() as f64).ceil() as usize)
        .min(blocks.len().saturating_sub(2));
    for ((first, second), _) in pairs {
        if pair_count < max_pair_count && !is_matched[first] && !is_matched[second] {
            (labels[second], is_matched[first], is_matched[second]) = (first as u32, true, true);
            pair_count += 1;
        }
    }
    (pair_count > 0).then_some(labels)
}
