# A repeated submit reported another start

**Found by** the clients tester.

**How it showed.** After the starts A, B and A under one request id, the reply had the outcome of B. A new start's unknown names
drew no warning.

**Cause.** The reply was the plain status, which describes the latest start with the first submit's findings.

**Fix.** The reply describes the request's own start, by the function that `update` uses.

**Test.** `test_repeated_submit_misreports_start.py`.
