# Who confirms the bound of a job with one worker

**Problem.** With several jobs, most scenarios have one worker. It confirmed its own bounds although others were connected, so a machine that miscomputes consistently could end such a job with a wrong status.

| Option | Why |
|---|---|
| Give each job two workers | Halves the number of concurrent scenarios, and contradicts `--max-threads` |
| Move a second worker to the job for each bound | A move discards the other job's loaded model and its improvement state, up to every 2 s |
| The leader evaluates | Puts solver code, a presolved model for each job and clause proofs of unbounded length into the process that must stay up |
| A guest: any other worker, beside its own job (chosen) | One download of both models for each job, and one thread for each certificate. Jobs start their search for a guest at different workers |

A guest that lacks four times the expanded models in spare memory declines, and is not asked again for that run. Only then does the author confirm its own claim.
Guests also decide between two members that disagree, which earlier had no third worker.

The same review found that a restore revived the tokens that were revoked after its backup. No replica can know those revocations, so a token now names the history of its creation, and ends with it.
