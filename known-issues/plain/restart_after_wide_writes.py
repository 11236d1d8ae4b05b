"""A node stays within `--memory` as it restarts, after one large write to each of many groups."""
from harness import *

GROUPS, MEMORY_MIB = 1000, 256


def run():
    with Cluster(groups=GROUPS, memory=f"{MEMORY_MIB}MiB", flags=["--hot-bandwidth=1000"]) as cluster:
        ops = [put(b"k", random.randbytes(10_000))] * 24
        writes = (request(cluster.account_in(group), ops) for group in range(GROUPS))
        say(dict(cluster.send(writes, window=8, seconds=60)))
        time.sleep(4)
        cluster.stop(3)
        cluster.start(3)
        cluster.wait()
        peak = cluster.memory_mib(3)
        promised(peak <= MEMORY_MIB, f"it used {peak} MiB as it restarted")


main(run)
