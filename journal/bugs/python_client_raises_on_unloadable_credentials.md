# A credential file that does not load ended a running Python client

**Found by** the clients tester.

**How it showed.** A token or `ca.pem` that was saved as UTF-16 or with a byte order mark raised `UnicodeDecodeError`, `UnicodeEncodeError` or `TypeError`, once with the token in the message.

**Cause.** The client decoded and used the files unchecked. The Rust reader took a byte order mark as a part of the token.

**Fix.** Both readers skip a byte order mark, and refuse a token that is not one line of printable ASCII. Every failure of the load is `bad_input` without the file's content, so a running client keeps its earlier credentials.
Python also checks the addresses of `cluster.toml`.

**Test.** `test_python_client_raises_on_unloadable_credentials.py`.

**Cost.** None.
