# How clients find the leader, and what `no_quorum` may claim

## Problem

For `submit`, `no_quorum` promises that no job will appear, and it has to come within 10 s. A request
also has no natural timeout: a submit of ten times the full size takes 28 s, and a long poll any time.
A paused or cut-off leader accepts a TCP connection and then says nothing.

## Options

Only the chosen one was built. The others were rejected by the argument given.

| Option | Why not |
|---|---|
| Try the replicas in turn, with a timeout on the request | One paused replica costs a whole timeout, and no timeout fits both `status` and a large submit. A write sent to a paused leader can commit when it wakes, so nearly every quorum loss would become `outcome_unknown`. |
| Send the request to all replicas at once | Uploads the model three or five times, with the same doubt about each. |
| HTTP redirects | `curl` drops the token on a redirect to another host, and a browser has to accept each replica's certificate. |
| **Probe, then send, and keep probing** | Chosen. |

The client probes all replicas concurrently with a linearizable read, and sends the request to the one
that answers. While the request is in flight it probes that replica every 0.75 s, and abandons the request
if a probe fails. A write is sent only directly after a successful probe. So `no_quorum` is certain
whenever the quorum was gone before the call, and any attempt that may have arrived makes the final error
`outcome_unknown`, whatever later attempts say. Followers forward requests for plain HTTP clients.

The cost is one more round trip and a TLS handshake with each replica: `status` takes 10 to 14 ms as a
process, of which 2 ms is process start. The Python client keeps no connection and takes 22 to 27 ms.

## What went wrong

- An early refusal of a large upload closes the connection while the client still writes. The client
  cannot tell that from a lost leader, and would retry. A test with an oversized `Content-Length` was flaky
  for this reason. Clients now check the size themselves, and the server reads a malformed model to its end
  before it replies.
- Credentials of another cluster first appeared as `no_quorum` after 8 s. A certificate error from every
  address is now bad input at once. From some addresses only, it is one more unreachable replica.
- `bootstrap` and `replica add` failed when the coordinator had been started a moment earlier. They now
  wait for its `/healthz`.
- The API first had its own port. `init` takes one port per replica, and that port plus one collides for
  7001, 7002, 7003. The server name in the TLS greeting now selects the protocol on one port.
- `up` lost a free port to another process between choosing and binding it, once in about ten runs of the
  tests on a busy machine. It now chooses again, which is safe until the bootstrap fixes the addresses.
- Long polls, exports and uploads had no timeout, and the probes that accompany them use other connections. Each kind of request
  now has one, counted from the last chunk that the server accepted, so that a slow link still finishes. The first version
  wrapped every request body in a stall timeout, which hid its size, and so gave every forwarded request the 307 s of a large
  upload. The fault test of a silent connection found it. The size now comes from the headers.
