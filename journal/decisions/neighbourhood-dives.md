# Dives as a neighbourhood method

## Problem

With the crews polished, the full-size schedule stood at 10,560,000. Its locomotives cost 4,932,000
against 4,792,000 in the relaxation, and fleet and leases alone were 198,000 above it. Sixty seconds of
14 kinds of sub-MIP removed no locomotive. One fewer means other consists through the whole week, in a
region that no simplex root finishes. Figures are single runs on ten or eleven threads of a loaded machine.

## Options

| Option | Result |
|---|---|
| Sub-MIPs of 10,000 to 40,000 entries on flow rows | A gain of 20 to 70 a second, against 150 for 2,000 entries |
| A penalty dive on the region, with the root's cuts and iterate | 60,000 variables: 1,416,600 to 1,404,300 in 25 s, after sub-MIPs had stalled. Half of that came from one dive on all locomotives |
| The same with the fleet costs multiplied by 1.5 to 5 | Worse: medians of -5,000 to +6,900 against -12,000 |
| Slower penalties, longer epochs, or starting from the incumbent | No difference |
| Polishing the dive's crews before the fusion | Took the result back to the start in most regions. Not kept |
| A cost for leaving the incumbent's bounds | 10% of a typical cost gave 632 a second, 3% gave 310 and 30% gave 368. All three are drawn |

Cuts hurt sub-MIPs, which find their own, but a dive has no time to separate.

**Fusion does not split a change of flows.** The power rows tie the cycles of all classes together, so
a dive on all locomotives is one piece. At full size such dives gained up to 32,000 and were lost to 3
or 4 violated rows. They count since the dive decides its last columns by a sub-MIP.

With all three methods, the full size goes from 10,601,000 to 10,437,000 in 130 s, and fleet and leases
end 49,000 above the relaxation.

## Dividing the time

The first table gave work by estimated microseconds, and forgot a record only when it succeeded. It
left the large sizes almost untried. The second one counts seconds, forgets all records at one rate
(over 15% of the time so far), and gives an unused record the mean rate, so that each is tried again.
A size opens after two attempts of the size below, so an attempt of 20 s does not come first.

That table failed once the sizes were open-ended:

| Rule | Failure at full size |
|---|---|
| The work limit follows the size | Sub-MIPs of one kind took 0.3 s up to 512,000 entries and over 60 s at the next size. They held all four threads for half of a run |
| Optimistic priors for dives and restarts | Best at 20,000 variables. On `generate rail`, failed attempts of 25 to 95 s took half of the time, and message passing under a tenth |
| Any thread may start a long attempt | On `hiring` the incumbent stood still for 90 s. One of the attempts then reported a gain of 165 million over a start that was long obsolete |

Now a sub-MIP ends at five times the mean of its kind, each family of methods has a fixed share for exploration, a credit
is at most a tenth of the remaining gap, and half of the threads keep to short attempts.

## Gains on flows start abruptly

Single runs on one core, on models of 20,000 variables, from the planted solution. On `hiring`, sub-MIPs on flow rows gained 0 to
43 a second up to 4,000 entries, 1,945 at 8,000 and 32,915 at 16,000, where a region first spans the week. A rule that opens
a size only if the smaller one pays never gets there. In 12 of 16 runs on `hiring` and `outsourcing` the largest single gain was a
dive on the flows, and in the others such a sub-MIP.

| Change | Result |
|---|---|
| Selecting the columns that differ from the relaxation, which form closed cycles | 10,000 to 14,000 a second on the two models at full size, among the best kinds. Kept |
| A separate search for cycles | Not built: the repair of each dive already descends along them |
| Exact slack rows in sub-MIPs, instead of prices | No difference at 20,000 variables. On the joined model, priced sub-MIPs kept proposing moves that lost. Kept |
| A work limit of 0.4 or 3 times the present one | Within the noise |
| Ejection chains instead of a sub-MIP for the last columns of a dive | `consist` at 50,000 variables: gaps of 12.9 and 13.7% against 15.9 and 16.3%. Elsewhere equal. Kept |
| Big-M coefficients reduced to the usual flow, in the dive's relaxation only | 32 runs on four models, all within the range of the others. Removed |
| Random costs of 0.1 to 10% of a typical cost that fall to zero, with all moves accepted (annealing and plateau moves) | `outsourcing` 4.6% against 2.3%, `hiring` 3.2 to 3.8% against 1.8 to 3.1%, the others equal. Removed |

A profile of the small sub-MIPs is flat: selection took 10 to 17%, building the subproblem 3 to 4% and allocation 7 to 11%, and most
of the rest is presolve. Bit sets and one sort replaced the hash tables; the gain of that was not measured alone.
