"""After `two-failed-mounts`, moves end within the minute or so that `quillmark chaos` allows.

It holds the run to three cores, and crowds them once the nodes are back. With six times the usual
groups, there are more moves than those cores can compare in that time.
"""
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile

CORES, SPINNERS = 3, 3
SECONDS = 180
CHAOS = [sys.argv[1], "chaos", "--seed", "3301", "--faults", "two-failed-mounts", "--groups", "6000"]


def crowd():
    """Each of these ends when this script does."""
    spin = f"import os\nwhile os.getppid() == {os.getpid()}: pass"
    for _ in range(SPINNERS):
        subprocess.Popen([sys.executable, "-c", spin])


def judge(lines):
    """1 if the bug shows, 0 if the run passes, and 2 if it fails in another way or is cut off."""
    is_mended = False
    for line in lines:
        print(line, end="", flush=True)
        if "did not take place" in line:
            return 2
        if line.rstrip().endswith("mended") and not is_mended:
            is_mended = True
            crowd()
        if "VIOLATION" in line:
            moving = re.search(r"sees (\d+) groups moving", line)
            if not (is_mended and moving):
                return 2
            print(f"BUG: {moving[1]} groups still move a minute after two failed mounts")
            return 1
    return 0 if chaos.wait() == 0 else 2


# Linux may share a core out by session, and then this load counts for more than the machine's other work.
with contextlib.suppress(PermissionError):
    os.setsid()
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORES:])
for number in (signal.SIGTERM, signal.SIGALRM):
    signal.signal(number, lambda *_: sys.exit(2))
signal.alarm(SECONDS)
with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
    chaos = subprocess.Popen(CHAOS, env={**os.environ, "TMPDIR": home}, stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT, text=True)
    try:
        sys.exit(judge(chaos.stdout))
    finally:
        # Its nodes end with it.
        chaos.kill()
        chaos.wait()
