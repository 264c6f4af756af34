# Roles and events

## Problem

There was one token, so a dispatcher who could submit a replan could also delete the weekly job, and nothing said who had.

## Where a token is checked

| Option | Result |
|---|---|
| Each replica looks in its own ledger | No round trip, but a replica that is cut off accepts a revoked token for `/metrics` without a time limit. |
| Signed tokens with an expiry | No state, and no revocation. |
| **A linearizable read, through the leader** | One more round trip, and user tokens need a quorum. The cluster's own token needs neither. |

The ledger checks the token again when it applies a write, together with the owner of the job. An upload can take minutes, so a check at its start alone would let a revoked user
commit. The same field, `Request::author`, selects the recording of events, so commands without it replay as before.

The middleware denies by default: a route that is not a `GET` needs an admin unless it is under `/v1/jobs`. The test takes its routes from `/openapi.json`, so it covers later ones.

## Repeating a creation

Only the hash is stored, so a repeated request cannot get the same secret back. The clients therefore draw the secret, and a creation is idempotent by its hash.
A revoked token keeps its record. Otherwise a delayed attempt of its creation would restore it.
