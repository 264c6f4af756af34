# A coordinator with less memory refused a request that had committed

**Found by** the developer of the [memory limit of requests](request_exhausts_coordinator_memory.md), from the code.

**How it showed.** A submit or an `update` committed. Its retry reached a leader with less memory, and got `too_large`. In the other order, a refused
request took effect. Both break P5.

**Cause.** That refusal precedes the parse, so it had no content hash, and never reached the ledger's record of requests.

**Fix.** It is committed under the request id, with a hash that matches any content. If a request with that id has taken effect, the reply is `outcome_unknown`.
The first fix returned that request's result, which a tester showed to be a false success if the id was reused for another model or job.

So the limit may now depend on the state. It omitted the open trees and the caches, which could exceed the quarter of the memory that was left for them.
The trees now lower the limit by their excess, and a request above half of the limit empties the caches. No crash from either was reproduced.

**Tests.** `test_smaller_coordinator_refuses_committed_request` and `large_tree_lowers_the_limit_but_admits_a_small_request`. `request_above_half_of_the_memory_limit_frees_the_cached_model` covers the cache of the API, and no test those of the coordinator.

**Cost.** That refusal needs a quorum. After more memory is added, the request needs a new id, which both clients generate by default.
