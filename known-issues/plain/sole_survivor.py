"""A sole survivor that has restarted answers for the present."""

import time

from faults import within
from harness import Cluster, main, promised, staged


def run():
    with Cluster(groups=4) as cluster:

        def do(*words):
            staged(within(20, lambda: cluster.cli(*words)[0] == 0), f"{words} failed")

        do("transfer", "bank", "alice", 100)
        for node in cluster.ids:
            cluster.stop(node)
        cluster.start(1)
        for node in 2, 3:
            do("cluster", "destroyed", node, "--yes")
        do("cluster", "recover", "--yes")
        soon = time.time_ns() + 2 * 10**9
        time.sleep(5)
        code, text = cluster.cli("trial-balance", "--at", soon)
        promised(code == 0, text)


main(run)
