"""A copy is repaired while the third member is away, and has missed writes. Once that is back, no copy may stay shelved.

It must fail in every run, so each step is repeated until it holds, and any node may lead.
"""
from harness import *

GROUP = 0


def call(c, node, name, message, reply):
    with c.channel(node) as channel:
        return channel.unary_unary(f"/quillmark.v1.{name}", type(message).SerializeToString, reply.FromString)(message, timeout=30)


def until(what, holds):
    end = time.time() + 90
    while True:
        with contextlib.suppress(grpc.RpcError):
            if found := holds():
                return found
        staged(time.time() < end, f"waited in vain until {what}")
        time.sleep(0.1)


def run():
    # With no spool, a member that has been away needs a snapshot.
    with Cluster(nodes=3, groups=3, flags=["--spool-size=0", "--scrub-every=0s"]) as c:
        examine = lambda node: call(c, node, "Admin/ExamineCopy", admin.ExamineCopyRequest(group=GROUP), admin.Digest)
        # A node that is out of touch answers with an empty digest, in which nothing is shelved.
        copy_on = lambda node: until(f"node {node} describes its copy", lambda: (it := examine(node)).replica and it)
        are_level = lambda *nodes: len(indexes := {copy_on(it).index for it in nodes}) == 1 and 0 not in indexes
        views = lambda node: call(c, node, "Admin/Inspect", admin.InspectRequest(), admin.Inspection).nodes

        def write(op):
            until("it is written", lambda: call(c, 1, "Ledger/Execute", request(c.account_in(GROUP), [op]), pb.Reply))

        write(put(b"key", b"value"))
        until("all have the first write", lambda: are_level(1, 2, 3))
        witness = copy_on(3).copy

        c.running[3].send_signal(signal.SIGSTOP)
        until("node 3 is missed", lambda: all(it.health == "down" for i in (1, 2) for it in views(i) if it.id == 3))
        for n in range(64):
            write(put(b"%d" % n, random.randbytes(16 << 10)))
        for _ in range(12):
            write(add(b"balance", 1))
        until("both have the writes", lambda: are_level(1, 2))
        damaged = copy_on(2)
        order = admin.CondemnRequest(group=GROUP, replica=damaged.replica, copy=damaged.copy)
        until("node 2's copy is condemned", lambda: call(c, 2, "Admin/Condemn", order, admin.CondemnReply))
        until("it is repaired, unchecked", lambda: (it := copy_on(2)).copy != damaged.copy and it.caveats)

        c.running[3].send_signal(signal.SIGCONT)
        until("node 3 has a snapshot", lambda: copy_on(3).copy != witness)
        c.wait()
        shelved = lambda: sum(copy_on(i).shelved for i in c.ids)
        end = time.time() + 30
        while shelved() and time.time() < end:
            time.sleep(1)
        promised(not shelved(), f"{shelved()} copies stay shelved")


main(run)
