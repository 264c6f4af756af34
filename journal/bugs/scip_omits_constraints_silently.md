# A file in which SCIP had omitted a constraint was solved without it

**Found by** the fixer of the answers, in the sample files of SCIP.

**How it showed.** SCIP writes neither `xor`, `or` and cardinality constraints nor semicontinuity to LP or MPS. The sample with two semicontinuous variables was `optimal` at -26 instead of -22,
without a message. Version 0.3.0 has the bug too.

**Cause.** In LP, SCIP writes such a constraint as the comment `[TYPE] <NAME>: ...`. In MPS, only the header's count of constraints shows it. The readers ignored both.

**Fix.** Under SCIP's header, that comment is refused with its type. An MPS file is refused if it has fewer rows, indicators and sets than the header states.

**Cost.** An MPS file of SCIP from which rows were deleted is refused until that header line is removed.

**Test.** `test_scip_omits_constraints_silently`. `files_of_other_programs_give_their_optimum` had expected -26 from the samples; it now expects the refusal, and -26 once those lines are removed.
