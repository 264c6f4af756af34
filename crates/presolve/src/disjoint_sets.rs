//! Union-find with path halving.

pub struct DisjointSets {
    parents: Vec<u32>,
}

impl DisjointSets {
    pub fn new(element_count: usize) -> Self {
        Self { parents: (0..element_count as u32).collect() }
    }

    /// Returns the least element of the set.
    pub fn find_root(&mut self, mut element: usize) -> usize {
        while self.parents[element] as usize != element {
            self.parents[element] = self.parents[self.parents[element] as usize];
            element = self.parents[element] as usize;
        }
        element
    }

    pub fn merge_sets(&mut self, first: usize, second: usize) {
        let (first, second) = (self.find_root(first), self.find_root(second));
        self.parents[first.max(second)] = first.min(second) as u32;
    }
}
