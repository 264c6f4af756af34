# A repeated submit did not return a lost model

**Found by** the operator tester.

**How it showed.** After an override with a corrupt model blob, the job advised to submit the model again. With the same request id, and in every local solve, its solution
stayed unreadable. If it had penalties, its status and the dashboard failed too.

**Cause.** A repeated submit only compared the model's hash. The status needed the model for its `plan`.

**Fix.** A repeated submit stores a missing model, and `ReplicateBlob` copies it to the other replicas. The status omits `plan` while its blobs are missing.

**Tests.** `test_repeated_submit_leaves_model_lost.py`.

**Limit.** The default penalty is then chosen again. If a time limit makes it differ, the submit is refused as another model.

**`repeated_replan_leaves_model_lost`,** found by the recovery tester, is the same with `--start-job` and `--change-penalty`. A repeated submit did not read that job, so it
built another model. It now does if the model is missing, which restores it while that job has the same solution. The test has this name.
