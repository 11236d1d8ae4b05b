"""A leader's client port is closed, one member is dead and the other drained. Calls with short deadlines at a fourth node must be served.

It needs nft."""
from harness import *

GROUPS, SECONDS = 20, 0.2
NFT = shutil.which("nft") or "/usr/sbin/nft"


def run():
    with Cluster(nodes=5, groups=GROUPS) as c:
        group = c.led_by(1)[0]
        with c.channel(1) as channel:
            spans = channel.unary_unary("/quillmark.v1.Cluster/GetMap", None, pb.ClusterMap.FromString)(b"", timeout=5).spans
        members, = [it.nodes for it in spans if it.start <= group < it.end]
        dead, drained = [i for i in members if i != 1]
        outsider = next(i for i in c.ids if i not in members)
        execute = c.enter_context(c.channel(outsider)).unary_unary("/quillmark.v1.Ledger/Execute", pb.Request.SerializeToString, pb.Reply.FromString)

        def is_served_within(patience, seconds):
            until = time.time() + patience
            while time.time() < until:
                with contextlib.suppress(grpc.RpcError):
                    if outcome(execute(request(c.account_in(group), [put(b"key", b"1")], seconds=seconds), timeout=seconds + 2)) == "done":
                        return True
                time.sleep(0.05)
            return False

        staged(c.cli("cluster", "drain", drained)[0] == 0, "the drain failed")
        c.stop(dead)
        staged(is_served_within(30, SECONDS) and group in c.led_by(1), "node 1 does not serve the group")
        rules = f"add table ip closed; add chain ip closed in {{ type filter hook input priority 0; }}; add rule ip closed in tcp dport {c.base + 1} drop"
        subprocess.run([NFT, rules], check=True)
        c.callback(subprocess.run, [NFT, "delete table ip closed"])
        is_served = is_served_within(20, SECONDS)
        say("calls with long deadlines are served:", is_served_within(30, 5))
        promised(is_served, "no call with a short deadline was served")


main(run)
