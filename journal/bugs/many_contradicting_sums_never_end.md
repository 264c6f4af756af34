# Hundreds of contradicting sums of unbounded integers never ended

**Cause.** The search without the objective took all rows of the unbounded columns as one system, and skipped it above 5,000 nonzeros.

**Fix.** It takes each group of rows that unbounded columns connect, for 0.3 s of work in all. On a larger model it precedes the root, whose cuts can take long.
One connected system above that size can still be searched without end.
