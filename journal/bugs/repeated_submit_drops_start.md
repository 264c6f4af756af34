# A repeated submit dropped its new start

**Found by** the history tester. Partly a regression.

**How it showed.** `submit --request-id week12 --start plan.sol` was repeated with a better plan. It exited with 0 and showed the first start's
`accepted`, and `solve --solution plan.sol` then overwrote the better plan. A new `--start-job` or `--replace` was dropped too.

**Cause.** A submit with a known request id only compared the model, the cutoff and `--audit`.

**Fix.** The job takes a start that it does not have, also if it has stopped, and stays stopped. Another `--start-job` or an added `--replace` is a
`conflict`. A conflict for another start was rejected: a repeated `solve --start plan.sol --solution plan.sol` has rewritten its own start.

**Test.** `test_repeated_submit_drops_start.py`.
