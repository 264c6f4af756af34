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
left the large sizes almost untried. The present one counts seconds, forgets all records at one rate
(over 15% of the time so far), and gives an unused record the mean rate, so that each is tried again.
A size opens after two attempts of the size below, so an attempt of 20 s does not come first.
