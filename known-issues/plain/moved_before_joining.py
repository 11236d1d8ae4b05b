"""Bug 158. A node is listed by hand, and started at other addresses with only its own file corrected.
The others lose it once they start again with the first file, and its groups wait for it."""
from harness import *


def run():
    with Cluster(nodes=3, groups=12) as cluster:
        founding = cluster.file.read_text()

        def list_node_4(port):
            entry = f'[[nodes]]\nid = 4\nclient = "{cluster.address(port)}"\npeer = "{cluster.address(port + 10)}"\n'
            cluster.file.write_text(founding + entry)

        list_node_4(4)
        cluster.start(4)
        until = time.time() + 120
        while not cluster.metrics(4)["replicas"]:
            staged(time.time() < until, "node 4 was given no replica")
            time.sleep(0.2)
        cluster.wait(120)

        for i in cluster.ids:
            cluster.stop(i)
        list_node_4(4 if os.environ.get("CONTROL") else 5)
        cluster.start(*cluster.ids)
        code, _ = cluster.cli("cluster", "wait", seconds=20)
        staged(not cluster.exited(), "a node exited")
        promised(code == 0, f"node 4 runs, but is not reached: {cluster.status()}")


main(run)
