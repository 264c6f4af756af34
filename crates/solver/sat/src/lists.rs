//! A sequence of immutable lists in one allocation.

pub(crate) struct Lists<T> {
    starts: Vec<u32>,
    pub items: Vec<T>,
}

impl<T> Default for Lists<T> {
    fn default() -> Self {
        Self { starts: vec![0], items: Vec::new() }
    }
}

impl<T: Copy + Default> Lists<T> {
    /// Groups `(list index, item)` pairs.
    pub fn from_pairs(list_count: usize, pairs: impl Iterator<Item = (usize, T)> + Clone) -> Self {
        let mut starts = vec![0u32; list_count + 1];
        pairs.clone().for_each(|(index, _)| starts[index + 1] += 1);
        (0..list_count).for_each(|index| starts[index + 1] += starts[index]);
        let (mut items, mut cursors) =
            (vec![T::default(); starts[list_count] as usize], starts.clone());
        pairs.for_each(|(index, item)| {
            items[cursors[index] as usize] = item;
            cursors[index] += 1;
        });
        Self { starts, items }
    }

    pub fn push_list(&mut self, items: impl IntoIterator<Item = T>) {
        self.items.extend(items);
        self.starts.push(u32::try_from(self.items.len()).expect("the item count exceeds u32"));
    }

    pub fn count_lists(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    pub fn get_range(&self, index: usize) -> std::ops::Range<usize> {
        self.starts[index] as usize..self.starts[index + 1] as usize
    }

    /// Returns an empty list for an `index` beyond the last.
    #[inline]
    pub fn get_list(&self, index: usize) -> &[T] {
        if index + 1 < self.starts.len() { &self.items[self.get_range(index)] } else { &[] }
    }

    /// Iterates over `(list index, item)`.
    pub fn iterate_pairs(&self) -> impl Iterator<Item = (usize, T)> + Clone {
        (0..self.count_lists())
            .flat_map(|index| self.get_list(index).iter().map(move |&item| (index, item)))
    }
}
