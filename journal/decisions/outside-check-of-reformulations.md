# A first outside check of the mechanisms after 0.4.0

A tester (a model) that had only the binary, the manual and the user's brief tried to break the reformulations, the replacement of the searched model, the level limits, suspended searches,
token limits and exports. It used debug builds of 7976444f and c1e9ba11, so the allocation by measured gain and the timetable step were not covered. It wrote its own generators.

| Check | Size | Result |
|---|---|---|
| Reformulations with all job options, against HiGHS and CP-SAT | 2,317 models, of which 1,324 were reformulated | All agree. None of 297 audits was refuted, but an unconfirmed one counted as passed |
| The same with extreme numbers, with the steps on and off | 4,718 models, 1,464 reformulated | No contradiction |
| Level limits against enumeration | 1,719 models | In 26, the solver's plan was better than the reference. 24 were verified in rational arithmetic, and two by inspection |
| General constraints against enumeration | 1,827 models | All agree |
| Faults on loopback | 298 jobs, 11,226 requests, 44 kills, 55 pauses, 149 preemptions or changes of priority, 66 imports, two rolling upgrades | Counts were exact, and no plan got worse. 11 jobs were unfinished at the timeout |

It found one wrong message: a refusal during an upgrade blamed the coordinators when a worker was the cause. A user's thread limit was exceeded while workers moved, by up to 7 of 4.

## What remains

Partitions, lost disks, AMPL and the Python API were not tried. Only a few faults preceded a replacement of the model. The audits of the fault runs were unconfirmed at their time limit.
`tests/faults` does not aim at these mechanisms yet, and its `rail` jobs are not reformulated.
