"""The leader's copy differs. One follower needs a snapshot while the other is away, and that one then needs one too. A sound copy must remain."""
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
        if len(read) == len(c.running) and len({it.index for it in read.values()}) == 1:
            return {i: it.checksum for i, it in read.items()}
        time.sleep(0.3)
    staged(False, "the copies did not come to one index")


def run():
    with Cluster(nodes=3, groups=3, flags=FLAGS) as c:
        group = c.led_by(1)[0]
        write = lambda key: staged(any(c.send([request(c.account_in(group), [put(key, b"v")])])["done"] or time.sleep(1) for _ in range(30)), "a write failed")
        write(b"first")
        copies(c, group)
        call(c, 1, "InjectFault", admin.InjectFaultRequest(alter_group=group), admin.InjectFaultReply)
        staged(len(set(copies(c, group).values())) == 2, "no copy differs")
        # Paused, since a member that restarts could wait for one that is away.
        c.running[2].send_signal(signal.SIGSTOP)
        time.sleep(3)
        write(b"second")
        c.running[3].send_signal(signal.SIGSTOP)
        time.sleep(3)
        c.running[2].send_signal(signal.SIGCONT)
        time.sleep(3)
        write(b"third")
        c.stop(3)
        c.start(3)
        c.wait()
        promised(len(set(copies(c, group).values())) > 1, "all three copies now come from the damaged one")


main(run)
