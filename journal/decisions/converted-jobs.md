# Jobs of earlier versions: continue or retire

**Problem.** An earlier version's presolve, cuts and tolerances may have closed regions wrongly. Commit d1d5aa71 finished such a search,
discarded it, searched again, repeated finished proofs in a temporary directory, and rebuilt the earlier, defective model to compare hashes. That took
about 700 lines and three actions, and left five known issues. Its own jobs now have the same problem: it ends `rounded.lp` of the fixture
`cluster-format-4` as `optimal` at 0, and the optimum is 100.

**Cause of those issues.** One job cannot both keep its promises and be corrected. Its solution must not get worse, its bound must not fall, and its model is stored.

**Decision.** The leader checks each converted job once. It continues, or it is retired, and a correction is another job.

| Question | Choice | Rejected |
|---|---|---|
| Where is the check? | On the leader, committed as one action. A read of an unchecked job runs it first | In the conversion: it needs blobs, and the rules of a later version would change a replay |
| Finished jobs of d1d5aa71? | The same check | Leaving them: the example above would stay `optimal` |
| The status of a withdrawn proof? | A new one, `unverified` | `failed` makes scripts discard a usable plan. A warning beside `optimal` is still a wrong answer |
| How does a repeated command find the successor? | It takes over the request id | A link in the record, which every submit would have to follow |
| Is a repeated file the same model? | Equal sizes, sense and options | Equal hashes need the earlier readers. A file with other numbers gets a right answer for those numbers, and the retired job stays |
| A default penalty of d1d5aa71? | Retired | Continuing: the same command now means two levels |

**Wrong guess.** `resume` was to give any retired job a successor with its stored model. For logical constraints, penalties and fixings, that model is a
reformulation whose defects are the known issues, such as the side 28 for 28.999999999999996, and allowances belong before a reformulation.
The successor would have reported a wrong `optimal`. `resume` now refuses those jobs, and names the submit that replaces it.

**Cost.** A retired job loses the use of its tree, also where the earlier search was right.
