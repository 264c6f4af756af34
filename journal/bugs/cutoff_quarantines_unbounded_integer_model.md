# A valid cutoff made a lot-sizing model of 5 rows fail

**Found by** the tester of exact answers. With a cutoff or a start, 116 leaves were quarantined, or the bound stalled. A regression of
[the columns for unbounded sums](endless_search_on_integer_ray.md).

**Cause.** Each row got a free column for the sum of its batches. With a batch size of 100/3, that column cannot replace the terms of the row, and
leaves then got no certified bound. Why their certification fails was not traced. The model needs no such column: its stock absorbs any sum, and each
of its rays has a positive cost.

**Fix.** A sum is left out if it cannot replace its terms, the row has an unbounded continuous column, and no ray without a cost changes a term.
Of 30 generated models with that batch size and a cutoff, 4 stalled before and none does now. The 60 with exact batch sizes never did.

That fix [stalled other models](omitted_sum_column_stalls_batch_model.md), and was replaced by one for the certification.

**Test.** The test of this name. **Cost.** None measured.
