# A new start of a job with `--fix` gets 0 for an omitted constant

**Found by** the clients tester. It is the cost of [the report of fixed variables](report_omits_fixed_variable_without_rows.md).

**How it showed.** A start omits zeros and the column of the objective constant. `submit` accepts it. `update` and `resume` take that column as 0, and leave the start `pending` for a repair.

**Cause.** A stored job does not always list its fixed columns. `check_start_file` therefore cannot tell the constant from a variable in no row that `--fix` sets to 1.

**Still open.** No fix was tried. Taking both as constants would undo that fix for such a variable. Storing all fixed columns would change the model's blob, whose hash identifies
a repeated submit. List the column in the start.

**Test.** The test of this name, which is expected to fail.
