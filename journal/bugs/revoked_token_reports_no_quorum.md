# A revoked token gets `no_quorum`, and its `wait` never ends

**Found by** the operator tester, after `token revoke` and after `recover --force` on three replicas.

**Cause.** Both clients believed `unauthorized` only from a majority, which is the rule for the cluster's own token. Only the leader can refuse a user's token.

**Fix.** That refusal follows a read with a quorum, so the clients return it at once.

**Test.** `test_revoked_token_reports_no_quorum.py`. **Cost.** None.
