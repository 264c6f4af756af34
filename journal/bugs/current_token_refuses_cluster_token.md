# `GET /v1/token` refuses the cluster's own token

**Found by** the clients tester, who compared the replies with `/openapi.json`.

**Cause.** The reply's type needed an id and a creation time, which that token lacks.

**Fix.** It gets only `user` and `role`. The document also lists the content type of `/metrics`, and an id that is not UTF-8 gets an `ApiError`.

**Test.** `test_current_token_refuses_cluster_token.py`. **Cost.** None.
