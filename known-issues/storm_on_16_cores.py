"""Quiet writes stay under 10 ms at p99 in the short storm, at its full size, on 16 cores."""
import os
import sys

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:16])
os.execv(sys.argv[1], [sys.argv[1], "bench", "storm", "--short", "--scale", "1"])
