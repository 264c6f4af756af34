# A rollback that loses a user's token is not noticed

**Found by** the leads tester. A user whose token was newer than the disks got `unauthorized`, the cluster went on, and the revoked
token that it had replaced worked again and reused a job id.

**Cause.** Authentication preceded the check of the commit marks, and the Rust client sent no marks with its probe, where it stopped.

**Fix.** The leader checks the marks of a request whose user token it refuses, on every route. A follower passes them on with its lookup,
and the Rust client repeats a refused probe with them.

That alone would let the key of the marks pause a cluster, and that key outlives a rotation, which is done after a leak. The suggestion to sign the
hash of the user's token into the mark does not help: whoever has the key signs any hash. So a client's mark has an *endorsement*, a keyed hash
that includes the cluster's own token, and only an endorsed mark counts without a valid token. The field is inside the signed text, where 0.3.0 ignores it.

**Limit.** A mark from before a rotation does not count with a lost token. **Cost.** 82 more bytes in a mark, and a second probe after a refusal.

**Test.** `test_lost_token_hides_rollback.py`: both clients, HTTP through a follower, and a mark without a current endorsement.
