"""Memory that is not counted, or is counted against the wrong groups.

The second argument names a case.
"""

import random
import signal
import sys
import time

from faults import Faulty
from harness import Cluster, add, delete, get, main, promised, put, request, staged

LIMIT = 256


def fill(cluster, accounts, count, size=64 << 10):
    ops = ([put(b"d%d" % n, random.randbytes(size))] for n in range(count))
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


def stopped_group():
    with Faulty(5, 60, memory="512MiB") as cluster:
        on = cluster.placement()
        pairs = ((a, b) for a in on for b in on if on[a][0] == on[b][0])
        stopped, sound = next((a, b) for a, b in pairs if len({*on[a], *on[b]}) == 5)
        archive, shop = cluster.account_in(stopped), cluster.account_in(sound)
        fill(cluster, [archive], 8, 60 << 10)
        fill(cluster, [shop], 1, 2 << 10)
        time.sleep(5)
        for node in on[stopped][1:]:
            cluster.running[node].send_signal(signal.SIGSTOP)
        ops = [add(b"downloads", 1), *(get(b"d%d" % n) for n in range(8))]
        cluster.send([request(archive, ops, seconds=3) for _ in range(40)], retry=False, seconds=8)
        for node in on[stopped][1:]:
            cluster.stop(node)
        time.sleep(5)
        write = request(shop, [add(b"visits", 1), get(b"d0")])
        promised(cluster.send([write], seconds=15)["done"], "a sound group refused a small write")


main(globals()[sys.argv[2]])
