//! The watches of each view. Those of a wide domain are split by threshold, so that a small step visits few of them.

use std::ops::Range;

use crate::literal::{Literal, View};

/// The threshold of a watch whose `index` names a triple, which each change of the view wakes.
pub(super) const TRIPLE_THRESHOLD: i32 = i32::MIN;
/// A view with a domain of this width gets buckets once it has this many watches.
const MIN_SPLIT_WIDTH: u32 = 4;
const MIN_SPLIT_LENGTH: usize = 48;
const MAX_BUCKET_COUNT: u32 = 256;

/// The clause `index` needs a visit once the view reaches `threshold`, unless `blocker` is true.
#[derive(Clone, Copy)]
pub(super) struct Watch {
    pub threshold: i32,
    pub index: u32,
    pub blocker: Literal,
}

#[derive(Default)]
#[repr(align(32))]
struct WatchList {
    watches: Vec<Watch>,
    /// If `is_split`, a clause watch is in the list `bucket_offset + (threshold >> bucket_shift)`.
    bucket_offset: i32,
    bucket_count: u16,
    bucket_shift: u8,
    is_split: bool,
}

impl WatchList {
    #[inline]
    fn get_bucket(&self, threshold: i32) -> usize {
        (self.bucket_offset + (threshold >> self.bucket_shift)) as usize
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ListId {
    View(View),
    Bucket(usize),
}

#[derive(Default)]
pub(super) struct Watches {
    lists: Vec<WatchList>,
    buckets: Vec<Vec<Watch>>,
}

impl Watches {
    pub fn add_variable(&mut self, lower: i32, upper: i32) {
        let width = upper.abs_diff(lower);
        let bucket_shift = (width / MAX_BUCKET_COUNT + 1).next_power_of_two().ilog2() as u8;
        let bucket_count =
            if width >= MIN_SPLIT_WIDTH { (width >> bucket_shift) as u16 + 2 } else { 0 };
        self.lists.extend([lower, -upper].map(|lower| WatchList {
            bucket_offset: -(lower >> bucket_shift),
            bucket_count,
            bucket_shift,
            ..WatchList::default()
        }));
    }

    #[inline]
    pub fn find_list(&self, view: View, threshold: i32) -> ListId {
        let list = &self.lists[view.get_index()];
        match list.is_split && threshold != TRIPLE_THRESHOLD {
            true => ListId::Bucket(list.get_bucket(threshold)),
            false => ListId::View(view),
        }
    }

    /// Returns the buckets of the thresholds above `previous_bound` that `literal` reaches.
    #[inline]
    pub fn find_buckets(&self, literal: Literal, previous_bound: i32) -> Range<usize> {
        let list = &self.lists[literal.view.get_index()];
        if list.is_split {
            list.get_bucket(previous_bound + 1)..list.get_bucket(literal.bound) + 1
        } else {
            0..0
        }
    }

    #[inline]
    pub fn get_list(&mut self, id: ListId) -> &mut Vec<Watch> {
        match id {
            ListId::View(view) => &mut self.lists[view.get_index()].watches,
            ListId::Bucket(index) => &mut self.buckets[index],
        }
    }

    #[inline]
    pub fn add_watch(&mut self, view: View, watch: Watch) {
        self.get_list(self.find_list(view, watch.threshold)).push(watch);
        let list = &self.lists[view.get_index()];
        if list.bucket_count > 0 && !list.is_split && list.watches.len() >= MIN_SPLIT_LENGTH {
            self.split_list(view);
        }
    }

    #[cold]
    fn split_list(&mut self, view: View) {
        let list = &mut self.lists[view.get_index()];
        (list.bucket_offset, list.is_split) =
            (list.bucket_offset + self.buckets.len() as i32, true);
        self.buckets.resize_with(self.buckets.len() + usize::from(list.bucket_count), Vec::new);
        std::mem::take(&mut list.watches).into_iter().for_each(|watch| self.add_watch(view, watch));
    }
}
