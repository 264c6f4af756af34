#!/usr/bin/env python3
"""Checks Shunter's promises under faults; see docs/user/guarantees.md."""

import sys

from faultcheck.main import main

if __name__ == "__main__":
    sys.exit(main())
