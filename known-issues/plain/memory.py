"""Memory that is not counted.

The second argument names a case.
"""

import random
import sys
import time

from harness import Cluster, delete, get, main, promised, put, request, staged

LIMIT = 256


def fill(cluster, accounts, count):
    ops = ([put(b"d%d" % n, random.randbytes(64 << 10))] for n in range(count))
    done = cluster.send(request(account, it) for it in ops for account in accounts)["done"]
    staged(done == count * len(accounts), "the values were not written")


def stays_within_its_limit(cluster, burst):
    peaks = cluster.watch_memory(6 * LIMIT)
    time.sleep(3)
    staged(max(peaks.values()) < LIMIT, "the values alone took too much")
    cluster.send(burst, window=len(burst), retry=False, seconds=25)
    time.sleep(3)
    promised(max(peaks.values()) <= LIMIT, f"nodes exceeded {LIMIT} MiB: {peaks}")


def replies():
    with Cluster(groups=900, memory=f"{LIMIT}MiB") as cluster:
        accounts = [cluster.account_in(group) for group in cluster.led_by(1)]
        fill(cluster, accounts, 1)
        ops = [get(b"d0")] * 15 + [delete(b"x")]
        stays_within_its_limit(cluster, [request(it, ops, True, 25) for it in accounts * 4])


def deletes():
    with Cluster(groups=16, memory=f"{LIMIT}MiB") as cluster:
        accounts = [cluster.account_in(group) for group in range(16)]
        fill(cluster, accounts, 255)
        ops = [delete(b"d%d" % n) for n in range(255)]
        stays_within_its_limit(cluster, [request(it, ops, True, 25) for it in accounts])


main(globals()[sys.argv[2]])
