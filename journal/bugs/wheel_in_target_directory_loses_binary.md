# `pip install --target` lost the wheel's binary

**Found by** the clients tester.

**How it showed.** `cannot find the shunter binary`, although `DIR/bin/shunter` existed.

**Cause.** pip moves the script to `DIR/bin` after it has written `RECORD`, which keeps the old relative path.

**Fix.** `find_wheel_binary` prefers `bin/shunter` beside the package.

**Test.** `test_wheel_solves_in_an_empty_environment`, which already builds the wheel, now also installs it with `--target`.
