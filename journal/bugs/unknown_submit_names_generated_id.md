# `outcome_unknown` of an HTTP submit names a generated request id

**Found by** the second history tester, as a lead.

**How it showed.** A submit with the header `Shunter-Request-Id` lost its quorum, and the error said to repeat it with another id. A client that sent that id as its header could create a second job.

**Cause.** The service named the option `request_id`, which it generates if the request has none. Both bundled clients replace that text, so only other HTTP clients saw it.

**Fix.** The handler names the id of the header, if there is one. No cost.

**Test.** The test of this name.
