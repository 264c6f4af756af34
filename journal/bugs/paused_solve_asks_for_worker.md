# A paused local solve told the user to start a worker

**Found by** the local tester as a lead.

**How it showed.** After SIGSTOP and SIGCONT: "no workers are connected; start one with `shunter worker`".

**Cause.** The embedded coordinator had dropped its silent worker, and gave the advice for a cluster.

**Fix.** A local solve prints no waiting reason while its own worker reconnects.

**Test.** The test of this name. **Cost.** None.
