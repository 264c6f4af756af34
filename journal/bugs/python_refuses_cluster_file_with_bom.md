# Python refused a `cluster.toml` with a byte order mark

**Found by** the clients tester.

**How it showed.** `Client` refused a file that the command line reads.

**Cause.** The file was decoded as `utf-8`.

**Fix.** It is decoded as `utf-8-sig`.

**Test.** `test_python_refuses_cluster_file_with_bom.py`.
