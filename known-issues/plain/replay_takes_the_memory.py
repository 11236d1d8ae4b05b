"""Bug 165. The smallest node stays within `--memory` as it restarts, after 200 MB of writes that overwrite each other."""
from harness import *

MEMORY_MIB, WRITES = 256, 800


def run():
    with Cluster(groups=12, memory=f"{MEMORY_MIB}MiB", flags=["--hot-bandwidth=1000"]) as cluster:
        puts = [put(b"key", random.randbytes(10_000))] * 25
        counts = cluster.send((request(b"alice", puts) for _ in range(WRITES)), window=4)
        staged(counts["done"] > WRITES * 0.9, f"too few writes were done: {counts}")
        time.sleep(4)
        say(f"node 3 has used {cluster.memory_mib(3)} MiB")
        cluster.stop(3)
        cluster.start(3)
        cluster.wait()
        peak = cluster.memory_mib(3)
        promised(peak <= MEMORY_MIB, f"it used {peak} MiB as it restarted")


main(run)
