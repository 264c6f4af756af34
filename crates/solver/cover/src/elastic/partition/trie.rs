//! Lists the columns that lie within a set of rows, in a time that depends little on the other columns.

use super::super::problem::Columns;

const NO_COLUMN: u32 = u32::MAX;

/// A prefix of the rows of some columns.
struct TrieNode {
    row: u32,
    /// The index of the first node that does not extend this prefix.
    end: u32,
    /// The cheapest column with exactly these rows.
    column: u32,
}

/// The nodes in preorder.
pub struct ColumnTrie(Vec<TrieNode>);

impl ColumnTrie {
    /// The entries of each column have ascending rows.
    pub fn new(columns: &Columns) -> Self {
        let list_rows = |column: usize| columns.get_entries(column).iter().map(|entry| entry.row);
        let mut order = Vec::from_iter(0..columns.costs.len());
        order.sort_unstable_by(|&first, &second| {
            let costs = columns.costs[second].total_cmp(&columns.costs[first]);
            list_rows(first).cmp(list_rows(second)).then(costs)
        });
        let (mut nodes, mut path) = (Vec::<TrieNode>::new(), Vec::<usize>::new());
        for column in order {
            let pairs = path.iter().zip(list_rows(column));
            let depth = pairs.take_while(|&(&node, row)| nodes[node].row == row).count();
            let end = nodes.len() as u32;
            path.drain(depth..).for_each(|node| nodes[node].end = end);
            for row in list_rows(column).skip(depth) {
                path.push(nodes.len());
                nodes.push(TrieNode { row, end: u32::MAX, column: NO_COLUMN });
            }
            if let Some(&node) = path.last() {
                nodes[node].column = column as u32;
            }
        }
        Self(nodes)
    }

    /// Calls `visit` for each column whose rows all have `is_free`. Returns the number of visited nodes.
    pub fn visit_columns(&self, is_free: &[bool], mut visit: impl FnMut(u32)) -> usize {
        let (mut index, mut count) = (0, 0);
        while let Some(node) = self.0.get(index) {
            count += 1;
            if !is_free[node.row as usize] {
                index = node.end as usize;
                continue;
            }
            index += 1;
            if node.column != NO_COLUMN {
                visit(node.column);
            }
        }
        count
    }
}
