# Root cuts froze the bound of a small timetable

**Found by** the core tester. A model with 600 unbounded event times and costs on their differences kept its root bound. 6533434 ends at once, with
uncertified bounds.

**Cause.** A shift of all times is a ray without a cost. The safely rounded coefficients of a cut do not sum to exactly 0, so a large enough shift leaves the
cut. The simplex method does not see that slope, and keeps a dual on the cut. The exact correction then fails, or returns a lower bound.

**Fix.** An LP finds the columns of such rays. The cut loops of the simplex method take no cut with a rounded coefficient on them. The first-order
certification gives such rows a dual of 0 once it has failed with them. 18 timetables, with nonnegative and with free times, on 1 and 3 threads, now reach
the optimum of their bounded versions within 6 s each.

**Failed attempt.** Removing those cuts after a loop whose bound was infinite left 10 of 36 runs undecided after 10 s. In the traced runs the bound was finite,
but too low. With 3 threads, a tree can also start from the LP of an earlier round.

**A regression of this fix.** The root LP of `test_resume_turns_refuted_proof_into_optimal` has no certificate, and had got one only through such a cut.
A root without a certificate now takes the weaker bound of the first-order certification.

**Test.** The test of this name.

**Cost.** These models get fewer cuts: 0.1 to 5.3 s, against at most 0.5 s with bounds on the times. Each cut loop of a problem with an infinite bound
starts with one more propagation, which was not measured.
