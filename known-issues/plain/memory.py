"""Callers that keep reading 15 MiB from sixteen accounts take no node past its limit."""

import contextlib
import random
import time

import grpc
from harness import Cluster, get, main, pb, promised, put, request, staged

LIMIT, SECONDS = 256, 40
KEYS = [b"%d" % n for n in range(15)]


def keep_reading(cluster, node, accounts):
    legs = [pb.Leg(account=it, ops=map(get, KEYS)) for it in accounts]
    read = request(accounts[0], [pb.Op(transact=pb.Transact(legs=legs))]).SerializeToString()
    execute = cluster.channel(node).unary_unary("/quillmark.v1.Ledger/Execute")

    def call():
        with contextlib.suppress(grpc.RpcError):
            execute(read, timeout=10)

    cluster.every(0.05, call)


def run():
    with Cluster(groups=128, memory=f"{LIMIT}MiB") as cluster:
        accounts = [cluster.account_in(group) for group in range(128)]
        value = random.randbytes(64 << 10)
        puts = [request(it, [put(key, value)]) for key in KEYS for it in accounts]
        staged(cluster.send(puts)["done"] == len(puts), "the values were not written")
        for n in range(100):
            keep_reading(cluster, 1 + n % 3, random.sample(accounts, 16))
        for _ in range(SECONDS):
            time.sleep(1)
            peaks = [cluster.memory_mib(node) for node in cluster.ids]
            promised(max(peaks) <= LIMIT, f"nodes exceeded {LIMIT} MiB: {peaks}")


main(run)
