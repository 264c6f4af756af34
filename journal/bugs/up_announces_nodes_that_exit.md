# `up` on a copy announces the original cluster

**Found by** the local tester. `up` on a copy of a running cluster's directory printed that it was ready, and a `delete` there removed the original's job.

**Cause.** `up` took any cluster that answered at the addresses for its own. The original answered before the copy's coordinators failed to listen.

**Fix.** `up` binds each address once before it starts a coordinator. It does not end when its coordinators exit, because users restart them by hand.

**Test.** `test_up_announces_nodes_that_exit.py`. **Cost.** None known.
