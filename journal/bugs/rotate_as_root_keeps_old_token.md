# `sudo shunter rotate` leaves the old token valid

**Found by** the operator tester. All three stages succeeded, but the coordinators accepted only the old token, and could not restart.

**Cause.** `rotation.tokens` and `mark.key` are new files, so they belonged to root with mode 0600. Each reload failed, and kept the old credentials.

**Fix.** Those files get the owner and the mode of `api.token` and `ca.key`. The owner of the directory is not enough: that can be root, with
files of the service user. Any other new file, such as `https.pem`, gets the directory's owner. A user who cannot keep a file readable for its owner gets an error.

**Test.** `test_rotate_as_root_keeps_old_token.py`, with both owners of the directory. **Cost.** None known.
