# Workers and clients never learned of new replicas

Found by the operator tester.

**Symptom.** After both followers had been replaced, the loss of the leader left all workers and `wait` dialing dead addresses for ever.

**Cause.** A worker learned the members only when it was admitted, and a client only of a leader that a known replica named.

**Fix.** The leader sends each change of the membership to its workers, and a worker also takes the members from a replica that does not
admit it. Every authenticated HTTP response lists them. A client that has found no leader for 1 s adds that list, and reads `cluster.toml`
again. A worker without a leader reads the file every 5 s. No address is forgotten, because the source of a list may be stale.

**Failed attempt.** Clients first used the listed addresses at once. A client whose file names a proxy could then go around it.

**Tests.** The regression test of this name, and `test_nodes_follow_the_replacement_of_every_known_replica`.
