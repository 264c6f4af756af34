//! Many short lists in one allocation.

pub struct Lists<Item> {
    starts: Vec<u32>,
    pub items: Vec<Item>,
}

impl<Item> Default for Lists<Item> {
    fn default() -> Self {
        Self { starts: vec![0], items: Vec::new() }
    }
}

impl<Item: Copy + Default> Lists<Item> {
    /// Puts each item of `pairs` into the list with the given index, and keeps their order.
    pub fn from_pairs(
        list_count: usize,
        pairs: impl Iterator<Item = (usize, Item)> + Clone,
    ) -> Self {
        let mut starts = vec![0; list_count + 2];
        pairs.clone().for_each(|(index, _)| starts[index + 2] += 1);
        (2..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut items = vec![Item::default(); starts.pop().unwrap_or(0) as usize];
        pairs.for_each(|(index, item)| {
            items[starts[index + 1] as usize] = item;
            starts[index + 1] += 1;
        });
        Self { starts, items }
    }
}

impl<Item> Lists<Item> {
    pub fn push_list(&mut self, items: impl IntoIterator<Item = Item>) {
        self.items.extend(items);
        self.starts.push(self.items.len() as u32);
    }

    pub fn count_lists(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn get_list(&self, index: usize) -> &[Item] {
        &self.items[self.starts[index] as usize..self.starts[index + 1] as usize]
    }

    pub fn iterate_lists(&self) -> impl Iterator<Item = &[Item]> + Clone {
        (0..self.count_lists()).map(|index| self.get_list(index))
    }
}
