"""A node starts with its clock 120 s behind. Until it knows the time, it must not call a sound request invalid."""
from harness import *

BEHIND = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec -= 120;
    return result;
}
"""


def run():
    with tempfile.TemporaryDirectory() as folder, Cluster() as c:
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/behind.so"], input=BEHIND, text=True, check=True)
        c.env[1] = {"LD_PRELOAD": f"{folder}/behind.so"}
        for _ in range(5):
            c.stop(1)
            c.start(1)
            until = time.time() + 30
            while time.time() < until:
                try:
                    with c.channel(1) as channel:
                        execute = channel.unary_unary("/quillmark.v1.Ledger/Execute", pb.Request.SerializeToString)
                        execute(request(b"account", [get(b"k")], seconds=2), timeout=2)
                    break
                except grpc.RpcError as error:
                    promised(error.code().name != "INVALID_ARGUMENT", f"a sound request was called invalid: {error.details()}")


main(run)
