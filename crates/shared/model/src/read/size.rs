//! The size of a model while it is read, by which a caller can limit its memory.

const NONZERO_BYTES: usize = 64;
/// One derived row, column or level is enough for a second copy of the matrix, built in growing arrays.
const REFORMULATED_NONZERO_BYTES: usize = 160;
const ROW_OR_COLUMN_BYTES: usize = 256;
const NAME_COPY_COUNT: usize = 4;
/// The model of a level is built beside that of the previous one.
const LEVEL_NAME_COPY_COUNT: usize = 8;
/// For the rows and columns that one penalty or logical constraint adds.
const DERIVED_BYTES: usize = 1500;
const DERIVED_NAME_COPY_COUNT: usize = 12;

/// What a reader holds so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct ModelSize {
    pub row_count: usize,
    pub column_count: usize,
    pub nonzero_count: usize,
    pub row_name_bytes: usize,
    pub column_name_bytes: usize,
    pub indicator_count: usize,
    /// Sets, their members and semicontinuous columns.
    pub disjunction_count: usize,
    /// Those of a file with several objectives.
    pub objective_count: usize,
    pub line_buffer_bytes: usize,
}

impl ModelSize {
    /// Returns the peak memory of reading, reformulating and storing a model. It assumes that a penalty
    /// applies to all rows or columns.
    pub fn estimate_job_bytes(self, relaxes_rows: bool, charges_changes: bool) -> usize {
        let is_relaxed = usize::from(relaxes_rows);
        let is_charged = usize::from(charges_changes);
        let has_indicators = usize::from(self.indicator_count > 0);
        let derived_count = self.indicator_count
            + self.disjunction_count
            + is_relaxed * self.row_count
            + is_charged * self.column_count;
        let derived_name_bytes = (is_relaxed + has_indicators) * self.row_name_bytes
            + (is_charged + usize::from(self.disjunction_count > 0)) * self.column_name_bytes;
        let has_levels = relaxes_rows || self.objective_count > 1;
        let name_copy_count = if has_levels { LEVEL_NAME_COPY_COUNT } else { NAME_COPY_COUNT };
        let nonzero_bytes = if derived_count > 0 || has_levels {
            REFORMULATED_NONZERO_BYTES
        } else {
            NONZERO_BYTES
        };
        nonzero_bytes * self.nonzero_count
            + ROW_OR_COLUMN_BYTES * (self.row_count + self.column_count)
            + name_copy_count * (self.row_name_bytes + self.column_name_bytes)
            + DERIVED_BYTES * derived_count
            + DERIVED_NAME_COPY_COUNT * derived_name_bytes
            + 2 * self.line_buffer_bytes
    }
}

/// Its error ends the read, with that message.
pub type SizeCheck<'a> = &'a dyn Fn(ModelSize) -> Result<(), String>;
