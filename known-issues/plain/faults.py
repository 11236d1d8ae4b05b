"""A cluster in which single links can be cut."""

import itertools
import subprocess
import time

from harness import Cluster, pb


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
