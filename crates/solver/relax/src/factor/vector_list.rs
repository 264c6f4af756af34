//! A growable sequence of sparse vectors.

#[derive(Clone, Copy, Debug, Default)]
pub struct Entry {
    pub index: u32,
    /// The vector that holds the entry.
    pub vector: u32,
    pub value: f64,
}

#[derive(Debug)]
pub struct VectorList {
    starts: Vec<u32>,
    pub entries: Vec<Entry>,
}

impl Default for VectorList {
    fn default() -> Self {
        Self { starts: vec![0], entries: Vec::new() }
    }
}

impl Clone for VectorList {
    fn clone(&self) -> Self {
        Self { starts: self.starts.clone(), entries: self.entries.clone() }
    }

    fn clone_from(&mut self, source: &Self) {
        self.starts.clone_from(&source.starts);
        self.entries.clone_from(&source.entries);
    }
}

impl VectorList {
    pub fn clear(&mut self) {
        self.starts.truncate(1);
        self.entries.clear();
    }

    pub fn get_vector_count(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    pub fn get_vector(&self, index: usize) -> &[Entry] {
        &self.entries[self.starts[index] as usize..self.starts[index + 1] as usize]
    }

    #[inline]
    pub fn get_entries(&self, vectors: std::ops::Range<usize>) -> &[Entry] {
        &self.entries[self.starts[vectors.start] as usize..self.starts[vectors.end] as usize]
    }

    /// Returns a copy without the entries below `first_index`.
    pub fn copy_from_index(&self, first_index: usize) -> Self {
        let mut copy = Self::default();
        for vector in 0..self.get_vector_count() {
            copy.entries.extend(
                self.get_vector(vector).iter().filter(|entry| entry.index as usize >= first_index),
            );
            copy.finish_vector();
        }
        copy
    }

    /// Appends an entry to the vector that the next [`Self::finish_vector`] ends.
    #[inline]
    pub fn push_entry(&mut self, index: usize, value: f64) {
        self.entries.push(Entry {
            index: index as u32,
            vector: self.get_vector_count() as u32,
            value,
        });
    }

    #[inline]
    pub fn finish_vector(&mut self) {
        self.starts.push(self.entries.len() as u32);
    }

    /// Replaces `self` with the transpose of `source`, whose indices are below `dimension`.
    pub fn assign_transpose(&mut self, source: &Self, dimension: usize) {
        self.starts.clear();
        self.starts.resize(dimension + 2, 0);
        source.entries.iter().for_each(|entry| self.starts[entry.index as usize + 2] += 1);
        for index in 2..dimension + 2 {
            self.starts[index] += self.starts[index - 1];
        }
        self.entries.resize(source.entries.len(), Entry::default());
        for &Entry { index, vector, value } in &source.entries {
            let cursor = &mut self.starts[index as usize + 1];
            self.entries[*cursor as usize] = Entry { index: vector, vector: index, value };
            *cursor += 1;
        }
        self.starts.pop();
    }
}
