"""The leader's copy differs. One follower is moved, and the other then needs a snapshot. A sound copy must remain."""
from harness import *

FLAGS = ["--allow-fault-injection", "--spool-size", "0"]


def call(c, node, name, request, reply):
    with c.channel(node) as channel:
        return channel.unary_unary(f"/quillmark.v1.Admin/{name}", type(request).SerializeToString, reply.FromString)(request, timeout=30)


def copies(c, group):
    """The checksum on each node that has a copy, once they are all at one index."""
    for _ in range(100):
        read = {i: call(c, i, "ExamineCopy", admin.ExamineCopyRequest(group=group, index=0), admin.Digest) for i in c.running}
        read = {i: it for i, it in read.items() if it.replica}
        if len(read) == len(c.running) - 1 and len({it.index for it in read.values()}) == 1:
            return {i: it.checksum for i, it in read.items()}
        time.sleep(0.3)
    staged(False, "the copies did not come to one index")


def run():
    with Cluster(nodes=4, groups=4, flags=FLAGS) as c:
        c.cli("cluster", "pause-rebalancer")
        group = c.led_by(1)[0]
        write = lambda key: staged(c.send([request(c.account_in(group), [put(key, b"v")])])["done"], "a write failed")
        write(b"first")
        moved, laggard = (i for i in copies(c, group) if i != 1)
        call(c, 1, "InjectFault", admin.InjectFaultRequest(alter_group=group), admin.InjectFaultReply)
        staged(c.cli("move", group, "--from", moved, seconds=60)[0] == 0, "the move failed")
        staged(len(set(copies(c, group).values())) == 2, "no copy differs")
        c.stop(laggard)
        time.sleep(2)
        write(b"second")
        c.start(laggard)
        c.wait()
        promised(len(set(copies(c, group).values())) > 1, "all three copies now come from the damaged one")


main(run)
