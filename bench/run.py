#!/usr/bin/env python3
"""Run Shunter and peer solvers side by side on instance lists, and check every answer."""

import sys

from runner.main import main

if __name__ == "__main__":
    sys.exit(main())
