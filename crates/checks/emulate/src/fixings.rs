//! Emulates the shared root of the tree: workers probe shards of the points, the combiner publishes
//! the shards without a point of interest, and all workers close their nodes there.

use shunter_assignment::{Recipient, TaskKind};
use shunter_task::Job;

use crate::{Region, SyntheticTree, threads::Threads};

const SHARD_COUNT: u64 = u64::BITS as u64;
const MIN_PRESOLVED_SHARD_COUNT: u32 = 4;

/// Stands for cuts and fixings: no point of these shards has an objective up to `threshold`.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Fixings {
    shard_mask: u64,
    threshold: f64,
}

impl Fixings {
    pub const NONE: Self = Self { shard_mask: 0, threshold: f64::MAX };

    pub fn excludes_region(self, tree: &SyntheticTree, region: Region) -> bool {
        let size = get_shard_size(tree);
        self.shard_mask != 0
            && (region.start / size..region.end.div_ceil(size))
                .all(|shard| self.shard_mask >> shard & 1 == 1)
    }

    /// Returns whether a further presolve for the points up to `threshold` would remove a part of the model.
    pub fn is_presolve_due(self, threshold: f64) -> bool {
        self.shard_mask.count_ones() >= MIN_PRESOLVED_SHARD_COUNT && threshold <= self.threshold
    }

    /// Ignores fixings whose threshold no committed solution justifies.
    fn merge_encoded(&mut self, job: &Job, payload: &[u8]) {
        let other: Self = serde_json::from_slice(payload).expect("the payload holds fixings");
        if other.threshold >= job.get_committed_threshold() {
            self.shard_mask |= other.shard_mask;
            self.threshold = self.threshold.min(other.threshold);
        }
    }

    fn encode(self) -> bytes::Bytes {
        serde_json::to_vec(&self).expect("fixings are plain data").into()
    }
}

fn get_shard_size(tree: &SyntheticTree) -> u64 {
    tree.parameters.point_count.div_ceil(SHARD_COUNT)
}

/// Probes the shard of `point`, and merges what the other workers have sent or published.
pub(crate) fn exchange_fixings(job: &Job, threads: &mut Threads, point: u64) {
    let (tree, cutoff) = (threads.tree.clone(), threads.frontier.get_cutoff());
    let size = get_shard_size(&tree);
    let shard = point / size;
    let best = tree.find_best_point(Region { start: shard * size, end: (shard + 1) * size });
    if best.is_none_or(|(_, objective)| cutoff.prunes(objective)) {
        let offer = Fixings { shard_mask: 1 << shard, threshold: cutoff.threshold };
        job.send_message(TaskKind::Tree, Recipient::Combiner, offer.encode());
    }
    job.get_state(TaskKind::Tree)
        .inspect(|state| threads.fixings.merge_encoded(job, &state.payload));
    let published = threads.fixings;
    for message in job.take_messages(TaskKind::Tree) {
        threads.fixings.merge_encoded(job, &message.payload);
    }
    if threads.fixings != published {
        let bound = tree.get_bound(tree.get_region(&[]));
        job.publish_state(TaskKind::Tree, bound, threads.fixings.encode());
    }
}
