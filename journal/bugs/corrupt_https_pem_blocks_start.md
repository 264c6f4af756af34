# A corrupt `https.pem` keeps a replica from starting

**Found by** the operator tester. One changed character gave an error that blamed `ca.key`, at each start.

**Cause.** The cached certificate was used if it parsed. The later check of its signature was meant for `ca.key`.

**Fix.** The cached certificate must pass the same check as a new one, and is otherwise issued again.

**Test.** `test_corrupt_https_pem_blocks_start.py`. **Cost.** None known.
