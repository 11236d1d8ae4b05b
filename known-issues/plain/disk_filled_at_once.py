"""A node whose free space another program takes at once refuses writes, and goes on running."""

import random
import shutil
import signal

from harness import Cluster, main, promised, put, request, staged


def run() -> None:
    with Cluster(groups=6, disks={1: 256}) as cluster:
        accounts = [cluster.account_in(group) for group in range(6)]
        puts = (
            request(account, [put(b"%d" % key, random.randbytes(64 << 10))])
            for key in range(20)
            for account in accounts
        )
        staged(cluster.send(puts, window=8, seconds=30)["done"], "nothing was written")
        # Stopped, so that it cannot see the space go. Its write buffer has yet to be flushed.
        cluster.running[1].send_signal(signal.SIGSTOP)
        with open(cluster.data(1) / ".other-program", "wb", buffering=0) as file:
            file.write(bytes(shutil.disk_usage(cluster.data(1)).free))
        cluster.running[1].send_signal(signal.SIGCONT)
        more = (request(account, [put(b"more", b"")]) for account in accounts)
        cluster.send(more, seconds=15)
        staged(cluster.exited() in ({}, {1: 74}), f"other exits: {cluster.exited()}")
        promised(not cluster.exited(), f"node 1 exited with 74: {cluster.last_words(1)}")


main(run)
