# A free row made a multi-objective file of Xpress unreadable

**Found by** the files tester.

**How it showed.** A limit of `xp.infinity` gave the error that all N rows need attributes.

**Cause.** Xpress writes such a constraint as an `N` row after the objectives.

**Fix.** Under Xpress's comment that row is dropped with the usual warning. In another file it may be an objective whose attributes were forgotten, so the error
stays.

**Cost.** None.

**Test.** `test_xpress_objectives_with_free_row_refused`.
