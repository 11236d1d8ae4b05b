"""The revived metadata group's only copy is damaged just before it goes to new members. After `recover`, the map must take an edit.

A second argument, `sound`, leaves out the damage.
"""
from harness import *

METADATA_GROUP = 2**64 - 1


def until(what, holds, pause=0.2):
    end = time.time() + 60
    while not holds():
        staged(time.time() < end, f"waited in vain until {what}")
        time.sleep(pause)


def run():
    with Cluster(nodes=3, groups=3, flags=["--scrub-every=0s", "--allow-fault-injection"]) as c, c.channel(3) as channel:
        recover = lambda: c.cli("cluster", "recover", "--yes", seconds=100)
        get_map = channel.unary_unary("/quillmark.v1.Cluster/GetMap", pb.GetMapRequest.SerializeToString, pb.ClusterMap.FromString)
        inject = channel.unary_unary("/quillmark.v1.Admin/InjectFault", admin.InjectFaultRequest.SerializeToString)
        version = lambda: get_map(pb.GetMapRequest(), timeout=30).version
        staged(c.cli("put", "shop", "balance", 1)[0] == 0, "the write failed")
        staged(c.cli("cluster", "pause-rebalancer")[0] == 0, "the map was not edited")
        c.wait()
        c.stop(1), c.stop(2)
        for node in (1, 2):
            until("its disk is missed", lambda: c.cli("cluster", "destroyed", node, "--yes")[0] == 0)
            shutil.rmtree(c.data(node)), c.data(node).mkdir()
        staged(recover()[0] == 0 and c.cli("get", "shop", "balance", "--timeout", "15s")[0] == 0, "the groups were not revived")

        time.sleep(2)
        before = version()
        c.start(1, 2)
        until("both are admitted", lambda: version() >= before + 2, pause=0.001)
        [c.running[node].send_signal(signal.SIGSTOP) for node in (1, 2)]
        if "sound" not in sys.argv[2:]:
            inject(admin.InjectFaultRequest(garble_group=METADATA_GROUP), timeout=30)
        time.sleep(0.3)
        [c.running[node].send_signal(signal.SIGCONT) for node in (1, 2)]
        c.cli("cluster", "wait", seconds=10)

        _, advice = recover()
        code, text = c.cli("cluster", "resume-rebalancer", "--no-wait", seconds=60)
        say("the ledger reads", c.cli("get", "shop", "balance"), "and a backup exits with", c.cli("backup", c.home / "backup")[0])
        promised(code == 0, f"the map takes no edit ({text}), and `recover` said: {advice}")


main(run)
