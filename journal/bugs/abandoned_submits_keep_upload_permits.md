# Abandoned submits keep their upload permits, and block every submit

**Found by** the cluster tester.

**How it showed.** One client sent a large model over a slow link. The `shunter submit` of a second large model waited behind it, and repeated its stalled attempt. After 70 s, the submit of a one-line model
hung too, until the slow upload ended. 0.3.0 has it too.

**Promise.** docs/user/http-api.md, Limits: four bodies are received at a time, and one that stalls for 30 s is dropped. docs/operations/sizing.md: small requests have memory of their own.

**Cause.** `parse_model` waits for `GROWTH_LOCK` in `block_on`, on a blocking thread that owns one of the four `UPLOAD_PERMITS`. Only its reader checks the cancellation. So each attempt whose client has left keeps a permit.

**Fix.** The cancellation, and a broken body, also end the wait for memory. Two more causes had the same effect:

- The leader did not read a body whose parser waited. The client's connection then timed out, and the leader could not see that it had left. After 3 s the rest of the model now goes to a temporary file.
- A waiting upload keeps what it has of the small pool, so two of them filled it. Its last eighth is now for requests up to 1/128 of the limit.

**Rejected.** Releasing the permit during the wait: nothing would bound the waiting threads and their memory.

**Cost.** Up to three waiting models in `TMPDIR`. **Tests.** The file of this name.
