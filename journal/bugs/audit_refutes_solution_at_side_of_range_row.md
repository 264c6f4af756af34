# The audit checker misread a decimal range row

**Found by** the ledger tester.

**How it showed.** A true optimum was refuted: "row hours has activity 8.4, outside [6.1, 8.399999999999999]".

**Cause.** MPS states a range as a side and a width. Shunter adds them as decimals, and the checker took the binary sum of HiGHS.

**Fix.** The checker derives the other side by the rule of the format. No tolerance changes. Two rows in the export would have left the files of 0.3.0 refuted, and would have shifted the row indices of certificates.

**Cost.** None.

**Test.** `test_audit_refutes_solution_at_side_of_range_row`, which also requires that a width 1e-14 smaller is refuted.
