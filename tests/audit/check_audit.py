#!/usr/bin/env python3
"""Checks the output of `shunter audit`; see docs/user/guarantees.md."""

import sys

from auditcheck.main import main

if __name__ == "__main__":
    sys.exit(main())
