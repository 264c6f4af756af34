# Rows of large amounts lost the dense engine

**Found by** the numbers tester. It is a regression of [the rule for several big-M terms](core_search_delays_big_m_schedule.md).

**How it showed.** A selection of 34 items, with rows `sum amount_j x_j + under - over = target` and amounts up to 300,000.00, had a bound of 0 after 30 s. It had taken 1.2 s.

**Cause.** `has_row_with_several_big_m_terms` held for each row with two coefficients of over 1e5 times its slack's.

**Fix.** The row must also have a continuous column that occurs in another row, and at most 3 distinct magnitudes of integer coefficients.
The second condition covers makespan rows, and slacks whose sum has a limit.

| Random models, 1 thread, limit of 0.7 s | Count | At the limit before | After |
|---|---|---|---|
| Selections with targets | 131 | 52 | 2 |
| Schedules with one or two values of big-M | 262 | 25 | 23 |
| Packings, capacity modules, makespans and budgets | 524 | 5 | 5 |

No optimum changed.

**Cost.** A big-M row with more distinct coefficients goes to the dense engine, as in 6533434.

**Test.** `test_large_amounts_with_slack_lose_dense_engine`.
