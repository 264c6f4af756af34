# Python reset the mode of a row file

**Found by** the clients tester. A regression.

**How it showed.** A `conflict` file of mode 0600 had the mode 0644 after the solve.

**Cause.** `write_file` renames a new file over the old one.

**Fix.** The new file gets the old mode before its content, and the old owner and group where the system permits.

**Test.** `test_python_row_file_loses_permissions.py` and `test_replaced_file_keeps_owner_and_group`.
