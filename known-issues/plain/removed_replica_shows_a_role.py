"""A node comes back on a disk from before some removals. Those replicas must never show a role again."""
from harness import *

GROUPS, NODE = 8_000, 4


def run():
    with Cluster(nodes=4, groups=GROUPS) as c:
        channel = grpc.insecure_channel(c.address(NODE), [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 100), ("grpc.initial_reconnect_backoff_ms", 100)])
        status = channel.unary_unary("/quillmark.v1.Cluster/GetStatus", pb.GetStatusRequest.SerializeToString, pb.NodeStatus.FromString)

        def roles(groups):
            described = status(pb.GetStatusRequest(groups=groups), timeout=10, wait_for_ready=True).described
            return {it.group: it.replica for it in described if pb.ReplicaStatus.LEARNER <= it.role <= pb.ReplicaStatus.LEADER}

        staged(c.cli("cluster", "pause-rebalancer")[0] == 0, "the rebalancer goes on")
        c.send((request(c.account_in(group), [put(b"k", b"v")]) for group in range(GROUPS)), window=500)
        old = roles(range(GROUPS))
        c.stop(NODE)
        shutil.copytree(c.data(NODE), c.home / "copy")
        c.start(NODE)
        code, text = c.cli("move", ",".join(map(str, old)), "--from", NODE, seconds=120)
        staged(code == 0, f"the move failed: {text}")
        others, watched = [c.running[i] for i in c.ids if i != NODE], sorted(old)[::len(old) // 20]
        for _ in range(5):
            c.stop(NODE)
            shutil.rmtree(c.data(NODE))
            shutil.copytree(c.home / "copy", c.data(NODE))
            # It loads its replicas under the old map, and only then hears of the new one.
            [other.send_signal(signal.SIGSTOP) for other in others]
            c.start(NODE)
            time.sleep(2)
            [other.send_signal(signal.SIGCONT) for other in others]
            until = time.time() + 4
            while time.time() < until:
                with contextlib.suppress(grpc.RpcError):
                    shown = roles(watched).items() & old.items()
                    promised(not shown, f"{len(shown)} of {len(watched)} removed replicas showed a role under their old ids")


main(run)
