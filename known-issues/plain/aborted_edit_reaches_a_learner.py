"""The revived metadata group's only voter is damaged while a learner has a sound copy, and an edit is tried. After `recover`, all copies must be alike.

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
        def call(node, method, request, reply):
            with c.channel(node) as channel, contextlib.suppress(grpc.RpcError):
                return channel.unary_unary(f"/quillmark.v1.Admin/{method}", type(request).SerializeToString, reply.FromString)(request, timeout=3)
            return reply()
        recover = lambda: c.cli("cluster", "recover", "--yes", seconds=100)[0] == 0
        examine = lambda node, index=None: call(node, "ExamineCopy", admin.ExamineCopyRequest(group=METADATA_GROUP, index=index), admin.Digest)
        staged(c.cli("put", "shop", "balance", 1)[0] == 0, "the write failed")
        staged(c.cli("cluster", "pause-rebalancer")[0] == 0, "the map was not edited")
        c.wait()
        c.stop(1), c.stop(2)
        for node in (1, 2):
            until("its disk is missed", lambda: c.cli("cluster", "destroyed", node, "--yes")[0] == 0)
            shutil.rmtree(c.data(node)), c.data(node).mkdir()
        staged(recover(), "the groups were not revived")
        c.start(2)
        until("the learner has a copy", lambda: examine(2).index > 0)
        time.sleep(2)

        # The edit must come before the node's own look at the record, which is made once a second.
        for _ in range(0 if "sound" in sys.argv[2:] else 4):
            met = c.log(3).count("metadata group is damaged")
            call(3, "InjectFault", admin.InjectFaultRequest(garble_group=METADATA_GROUP), admin.InjectFaultReply)
            call(3, "Change", admin.ChangeRequest(pause_rebalancer=False, id=os.urandom(16)), admin.ChangeReply)
            until("the damage is met", lambda: c.log(3).count("metadata group is damaged") > met)
            staged(recover(), "the damage was not written over")
            staged(c.cli("cluster", "pause-rebalancer")[0] == 0, "the map was not edited")
        c.start(1)
        settled = c.cli("cluster", "wait", seconds=60)[0]
        copies = [examine(node, 0) for node in c.ids]
        say("`cluster wait` exits with", settled, [(it.index, it.checksum.hex()[:8], it.replica in it.voters) for it in copies], c.status())
        say("the ledger reads", c.cli("get", "shop", "balance"), "and an edit exits with", c.cli("cluster", "resume-rebalancer", "--no-wait")[0])
        promised(len({(it.index, it.checksum) for it in copies}) == len({it.index for it in copies}), "copies of the metadata group differ")


main(run)
