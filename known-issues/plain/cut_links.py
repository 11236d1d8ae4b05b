"""What a cut link or a stalled store stops, though the groups have sound majorities.

The second argument names a case.
"""

import sys
import time

from faults import Faulty, with_a_stalled_store, within
from harness import main, promised, staged


def repair():
    with Faulty(6, 240, flags=["--repair-after", "3s"]) as cluster:
        placed = cluster.placement().items()
        held = [group for group, on in placed if 6 in on and not {1, 2} <= set(on)]
        staged(cluster.serves(held, 20), "a group does not serve")
        cluster.cut((1, 2))
        time.sleep(5)
        cluster.stop(6)
        promised(within(30, lambda: cluster.have_three_voters(held)), "groups were not rebuilt")


def ring():
    with Faulty(5, 20) as cluster:
        cluster.cut(*((i, (i + 1) % 5 + 1) for i in cluster.ids))
        time.sleep(10)
        staged(within(20, lambda: cluster.cli("status")[0] == 0), "a group does not serve")
        promised(cluster.cli("trial-balance")[0] == 0, "there is no cut")


def restarts():
    with Faulty(4, 12) as cluster:
        cluster.cut((1, 2))
        for node in 1, 2:
            time.sleep(10)
            staged(cluster.serves(range(12), 20), "a group does not serve")
            cluster.stop(node)
            cluster.start(node)
        time.sleep(3)
        promised(cluster.serves(range(12), 20), "groups took no write")


def fence():
    with Faulty(4, 12) as cluster:
        shared = [group for group, on in cluster.placement().items() if {2, 3} <= set(on)]
        cluster.cut((1, 4))
        time.sleep(8)
        cluster.stop(3)
        time.sleep(15)
        staged(cluster.serves(shared, 10), "a group did not serve before the restart")
        cluster.stop(2)
        cluster.start(2)
        time.sleep(3)
        promised(cluster.serves(shared, 15), "groups took no write")


def repair_beside_a_stalled_store():
    with with_a_stalled_store(5, 20, 4, flags=["--repair-after", "5s"]) as cluster:
        held = [group for group, on in cluster.placement().items() if 5 in on and 4 not in on]
        staged(cluster.serves(held, 20), "a group does not serve")
        cluster.stop(5)
        promised(within(30, lambda: cluster.have_three_voters(held)), "groups were not rebuilt")


main(globals()[sys.argv[2]])
