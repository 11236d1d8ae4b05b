"""What cut links stop, though the groups have sound majorities.

The second argument names a case.
"""

import sys
import time

from faults import Faulty, within
from harness import main, promised, staged


def ring():
    with Faulty(5, 20) as cluster:
        cluster.cut(*((i, (i + 1) % 5 + 1) for i in cluster.ids))
        time.sleep(10)
        staged(within(20, lambda: cluster.cli("status")[0] == 0), "a group does not serve")
        promised(cluster.cli("trial-balance")[0] == 0, "there is no cut")


main(globals()[sys.argv[2]])
