"""The revived metadata group's only copy is damaged before it has others. After `recover`, the ledger must still be read.

A second argument, `sound`, leaves out the damage.
"""
from harness import *

METADATA_GROUP = 2**64 - 1


def until(what, holds):
    end = time.time() + 60
    while not holds():
        staged(time.time() < end, f"waited in vain until {what}")
        time.sleep(0.2)


def run():
    with Cluster(nodes=3, groups=3, flags=["--scrub-every=0s", "--allow-fault-injection"]) as c:
        recover = lambda: c.cli("cluster", "recover", "--yes", seconds=100)
        is_read = lambda: c.cli("get", "shop", "balance", "--timeout", "15s")[0] == 0
        staged(c.cli("put", "shop", "balance", 1)[0] == 0, "the write failed")
        staged(c.cli("cluster", "pause-rebalancer")[0] == 0, "the map was not edited")
        c.wait()
        c.stop(1), c.stop(2)
        for node in (1, 2):
            until("its disk is missed", lambda: c.cli("cluster", "destroyed", node, "--yes")[0] == 0)
        staged(recover()[0] == 0 and is_read(), "the groups were not revived")

        if "sound" not in sys.argv[2:]:
            with c.channel(3) as channel:
                inject = channel.unary_unary("/quillmark.v1.Admin/InjectFault", admin.InjectFaultRequest.SerializeToString)
                inject(admin.InjectFaultRequest(garble_group=METADATA_GROUP), timeout=30)
            until("the damage is met", lambda: "metadata group is damaged" in c.log(3))
        code, text = recover()
        promised(is_read(), f"the ledger cannot be read, and `recover` exited with {code}: {text}")


main(run)
