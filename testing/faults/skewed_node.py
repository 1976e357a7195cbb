"""A `crashing_node` whose wall clock is wrong, on a machine whose clock is right.

Run it as `python -m testing.faults.skewed_node OFFSET_SECONDS CONFIG`. It shifts `time.time` and
`time.time_ns`, which libraries in Python read too. Native code, such as TLS, keeps the true time.
"""

import runpy
import sys
import time

if __name__ == "__main__":
    offset_nanoseconds, read_true_time_ns = int(sys.argv.pop(1)) * 10**9, time.time_ns
    time.time_ns = lambda: read_true_time_ns() + offset_nanoseconds
    time.time = lambda: time.time_ns() / 1e9
    runpy.run_module("testing.faults.crashing_node", run_name="__main__")
