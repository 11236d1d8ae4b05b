"""Once the metrics say that removed replicas have left a disk, their values are not on it."""

import random
import time

from faults import Faulty, within
from harness import main, promised, put, request, staged

MARK = b"card-4111111111111111-"
GAUGES = "cleanups_pending", "state_lingering_copies", "replicas"


def run():
    with Faulty(4, 8, memory="256MiB") as cluster:
        staged(cluster.cli("cluster", "pause-rebalancer")[0] == 0, "the rebalancer runs")
        held = [group for group, on in cluster.placement().items() if 1 in on]
        ops = [put(b"card/%d" % n, MARK + random.randbytes(8)) for n in range(50)]
        staged(cluster.send(request(cluster.account_in(it), ops) for it in held)["done"], "no data")
        staged(cluster.cli("move", ",".join(map(str, held)), "--from", 1)[0] == 0, "no move")
        cluster.wait()
        if within(40, lambda: not any(map(cluster.metrics(1).get, GAUGES))):
            time.sleep(5)
            files = (it for it in cluster.data(1).rglob("*") if it.is_file())
            promised(not any(MARK in it.read_bytes() for it in files), "values are on the disk")


main(run)
