# Uploading a model

## Problem

The time to the proven gap starts at the submit, and the full-size model is 153 MB of MPS. The target
for the acknowledgement is 5 s. Parsing alone takes about 1 s.

## Where to parse

| Option | Assessment |
|---|---|
| The command parses, and uploads the binary model (92 MB) | Started, and dropped before it ran. `curl` and Python need the server's parser anyway, so there would be two paths, a second decompression limit, and a binary format that ties the client to the server's version. |
| Upload the model, then create the job in a second request | Not built. A failover between the two loses the upload, and unused uploads need collecting. |
| **One multipart request with the user's file** | Chosen. The error has the same file and line. A retry repeats the upload. |

## Parsing during the transfer

The first version buffered the file and then parsed it. Now chunks go to the parser as they arrive, once the
options, which name the format, are known. Full-size submit to three replicas, on 8 reserved cores,
alternating:

| Link | Buffered | Streamed |
|---|---|---|
| Loopback, two builds | 3.06, 2.24, 1.85, 2.29 s | 2.13, 1.82, 2.26, 1.80 s |
| `curl --limit-rate 120M`, one build, options last or first | 3.50, 3.17, 3.57 s | 2.04, 2.18, 2.26 s |

On loopback the gain is within the noise: two copies of one binary gave 1.71 to 2.35 s. At gigabit speed it
is 1.3 s, the whole transfer.

Wrong guess: streaming would also lower the leader's peak memory. It rose from 300 MB to between 315 and 370 MB.
On loopback the chunks arrive much faster than they are parsed, so most of the file is queued anyway.

## Local solves

A local solve calls the same service with a model that it parses from the file while the replica starts. A
two-variable model took 12.2 ms with every write synced, and 8.5 ms with the data directory in memory, on
reserved cores. `strace` showed 13 syncs. A temporary directory now defers them for a second
(`journal/decisions/raft-storage.md`); a `--data-dir` does not.
