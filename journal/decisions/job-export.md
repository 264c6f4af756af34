# A job as a file

## Problem

A job could not leave the addresses of its coordinators. A restore at new addresses found no leader, and `recover --solution` with a new submit kept the plan but lost the bound, the root state and the tree.
A backup was manual and stopped a follower, so the loss of a site cost days.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The content | The job as a snapshot stores it, and its blobs. A field that a job gains is then exported without further code, and the rules for stored data keep old files readable. | A format of its own, in the columns of the user's model: the tree and the cuts refer to the presolved model anyway. |
| The leaf ids | They stay, and the search records its old root id. An id still denotes one region. The audit log needs no change. | Deriving them from the new job id: the archived parts of an audit log would have to be rewritten. |
| The import | One command with the state, after the blobs are replicated. It creates the whole job or nothing. | Several commands: a half-imported job would need a status and a cleanup. |
| Who may import | An admin | Any submitter: the bound, the owner and the priority are taken from the file, and the ledger's invariants are not checked again. |
| The periodic export | A client | The leader: its directory would move with each failover, and lie at the site whose loss it is for. |

## Costs and what remains

- The state has to fit into one command, which allows about ten million open nodes. Frontiers that are stored as blobs would lift that.
- Each pass downloads the model again. A directory of blobs by hash would avoid that, but the job would no longer be one file.
- The Python client has no method for either step.
- `recover` cannot yet move the replicas of a cluster to new addresses.
