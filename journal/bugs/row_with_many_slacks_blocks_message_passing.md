# A row with many slacks made each sweep quadratic

**Found by** the tester of model shapes.

**How it showed.** Lot sizing with a budget over thousands of purchases stalled one thread, and kept a core after the job.

**Cause.** `RowCost` summed all other pieces anew for each piece, and the estimate of a sweep omitted the pieces.

**Fix.** It stores prefix and suffix sums. A price and a split are linear, a cost is logarithmic, and the estimate includes the pieces.

**Wrong guess.** Models with a loose budget and 9,600 to 200,000 purchases did not show the bug on one thread. The test has a tight budget.

**Cost.** 32 bytes a piece.

**Tests.** `test_row_with_many_slacks_blocks_message_passing`.
