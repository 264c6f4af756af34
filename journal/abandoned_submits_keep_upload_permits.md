# Abandoned submits keep their upload permits, and block every submit (open)

**Found by** the cluster tester.

**How it showed.** One client sent a large model over a slow link. The `shunter submit` of a second large model waited behind it, and repeated its stalled attempt. After 70 s, the submit of a one-line model
hung too, until the slow upload ended. 0.3.0 has it too.

**Promise.** docs/http-api.md, Limits: four bodies are received at a time, and one that stalls for 30 s is dropped. docs/operations.md, Sizing: small requests have memory of their own.

**Cause.** `parse_model` waits for `GROWTH_LOCK` in `block_on`, on a blocking thread that owns one of the four `UPLOAD_PERMITS`. Only its reader checks the cancellation. So each attempt whose client has left keeps a permit.

**Test.** The test of this name.
