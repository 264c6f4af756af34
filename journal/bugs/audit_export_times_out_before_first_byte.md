# A slow audit export never arrived

**Found by** the ledger tester.

**How it showed.** With 24 archives that took 45 s to read, `shunter audit` failed after 158 s with `no_quorum`.

**Cause.** The header needs the sums of all refinements, so the leader read every archive before the first byte. The client allows 30 s of silence in a body.

**Fix.** While the leader reads an archive or converts a certificate, it sends a space every 2 s, which JSON allows before a value. That also ends an abandoned export after its current step. After 300 s in one step the spaces stop, so a stalled disk still times out.

**Rejected.** Running the first pass before the response head would only move the limit to 300 s. Storing the sums with each archive changes the ledger, and does not help stored jobs or certificates.

**Wrong guess.** The first test delayed `openat` by path, which delayed nothing: a replica opens its files through a descriptor of the directory. It delays `read`.

**Cost.** One thread for each step. A body that does stall is still reported as `no_quorum`.

**Test.** `test_audit_export_times_out_before_first_byte`.

**The original script** no longer reaches its check, because its filter matches `openat` only with an absolute path. Opening by that path was
[another bug](replica_writes_into_recreated_directory.md). A blob could be opened twice, by its path and through the handle, but only the script would gain from that.
With `read` in place of `openat`, the script holds: 24 archives, and the export after 182 s.
The test was weaker in one point: it stalls one step, whereas each step of the script is shorter than the interval of 2 s. `steps_below_the_interval_are_kept_alive` covers that.
