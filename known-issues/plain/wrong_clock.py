"""One node's clock is 30 s behind. A write that is sent 20 s after its deadline must not run."""
from harness import *

BEHIND = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec -= 30;
    return result;
}
"""


def run():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/behind.so"], input=BEHIND, text=True, check=True)
        with Cluster(env={1: {"LD_PRELOAD": f"{folder}/behind.so"}}) as c:
            time.sleep(10)  # For the others to notice.
            late = (request(c.account_in(group), [put(b"k", b"v")], seconds=-20) for group in range(c.groups))
            for group in c.led_by(1):
                c.leaders[group] = 1
            counts = c.send(late, retry=False, seconds=20)
            promised(not counts["done"], f"{counts['done']} writes ran 20 s after their deadline")


main(run)
