//! A set of small integers with constant-time updates and random access.

const ABSENT: u32 = u32::MAX;

#[derive(Clone)]
pub struct IndexSet {
    members: Vec<u32>,
    positions: Vec<u32>,
}

impl IndexSet {
    pub fn new(capacity: usize) -> Self {
        Self { members: Vec::new(), positions: vec![ABSENT; capacity] }
    }

    pub fn members(&self) -> &[u32] {
        &self.members
    }

    #[inline]
    pub fn set_membership(&mut self, index: usize, is_member: bool) {
        let position = self.positions[index];
        if is_member && position == ABSENT {
            self.positions[index] = self.members.len() as u32;
            self.members.push(index as u32);
        } else if !is_member && position != ABSENT {
            self.members.swap_remove(position as usize);
            if let Some(&moved) = self.members.get(position as usize) {
                self.positions[moved as usize] = position;
            }
            self.positions[index] = ABSENT;
        }
    }
}
