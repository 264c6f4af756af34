# Small models that took seconds

The times are single runs on one thread of a loaded machine.

## Conflicts on wide integer columns

**Found by** the exact tester and the last tester, with `--relax-rows`: a lot-sizing model took 14.9 s, and a product mix with 5 columns 8.4 s.

**Cause.** Beside a large penalty, the search steps through a wide integer range, so a path changes one bound thousands of times. Loading it visited all
conflicts of that bound once for each change.

**Fix.** Only the last change visits them. The two models now take 1.4 s and 4.3 s. The product mix still enumerates about 8,000 nodes at its default penalty of 1e10,
and 3 nodes at 1e8.

**Test.** `repeated_changes_of_a_bound_visit_its_conflicts_once`. **Cost.** None measured.

## Rational solves for the noise of 12-digit data

**Found by** the developer's round trips of random models. A blend took 7.7 s, and 0.01 s with 6533434.

**Cause.** `allow_data_noise` solved components of up to 100 columns in rational arithmetic, for each solution.

**Fix.** Above 16 columns it uses iterative refinement. The model takes 0.01 s.

**Test.** `test_data_noise_stalls_blend`. **Cost.** None measured.

## Other reports

| Model | Finding |
|---|---|
| Facility location with a rounded capacity, 16 s | A refused leaf computed its least violation only to learn that it has one. It now tests feasibility alone. The rule for rounded capacities had by then removed those leaves |
| A classifier with a big-M | The seed decides: four seeds take 0.2 to 11 s, and 0.5 to 7.9 s with 6533434 |
| A schedule with `--relax-rows` | It ends after 86,127 nodes in 13 s, and after 29,169 in 3.5 s with 6533434. Not changed |
| A two-stage farm model with a cutoff at its optimum | It ends after 8,188 nodes in 20 s, and after 218 in 0.6 s with 6533434. Not changed |
| [Block bounds below -1e9](decomposition.md) | Not repeated: the lowest of 17 block bounds of a model with 14 regions was 64,675. A block keeps the highest of its bounds, so a low one only delays progress |
