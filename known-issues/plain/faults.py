"""A cluster in which single links can be cut, and one node's store stalled."""

import contextlib
import itertools
import random
import subprocess
import time

from harness import Cluster, add, pb, put, request, slow_disk, staged


def within(seconds, condition):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.5)
    return True


class Faulty(Cluster):
    def __init__(self, nodes, groups, **more):
        # By its group id, nft tells a node's sockets from the others'.
        ids = range(1, nodes + 1)
        prefix = {i: ["setpriv", f"--regid={5000 + i}", "--keep-groups"] for i in ids}
        super().__init__(nodes, groups, prefix=prefix, **more)

    def cut(self, *pairs):
        rules = ["add table ip q", "add chain ip q cuts { type filter hook output priority 0; }"]
        for i, j in itertools.permutations(self.ids, 2):
            calls = f"meta skgid {5000 + i} tcp dport {{ {self.base + j}, {self.base + j + 10} }}"
            rules.append(f"add rule ip q cuts {calls} ct mark set {i * 64 + j}")
        for i, j in pairs:
            rules.append(f"add rule ip q cuts ct mark {{ {i * 64 + j}, {j * 64 + i} }} drop")
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)

    def placement(self, node=1):
        """Each group's nodes, with the one that should lead first."""
        with self.channel(node) as channel:
            found = channel.unary_unary("/quillmark.v1.Cluster/GetMap")(b"", timeout=10)
        spans = pb.ClusterMap.FromString(found).spans
        return {group: list(it.nodes) for it in spans for group in range(it.start, it.end)}

    def serves(self, groups, seconds):
        writes = [request(self.account_in(it), [add(b"n", 1)]) for it in groups]
        return self.send(writes, seconds=seconds)["done"] == len(writes)

    def have_three_voters(self, groups):
        found = [it for i in self.running for it in self.node_status(i, groups).described]
        voters = [it for it in found if it.role in (it.FOLLOWER, it.CANDIDATE, it.LEADER)]
        return len(voters) >= 3 * len(groups)


@contextlib.contextmanager
def with_a_stalled_store(nodes, groups, stalled, **more):
    with (
        slow_disk("/state/") as (env, switch),
        Faulty(nodes, groups, memory="384MiB", env={stalled: env}, **more) as cluster,
    ):
        held = [group for group, on in cluster.placement().items() if stalled in on]
        switch.write_text("1")

        def has_stalled():
            ops = ([put(b"k%d" % n, random.randbytes(60_000))] for n in range(20))
            writes = (request(cluster.account_in(group), it) for it in ops for group in held)
            cluster.send(writes, seconds=3)
            return "state store has stalled" in cluster.cli("status")[1]

        staged(within(60, has_stalled), "the store did not stall")
        yield cluster
