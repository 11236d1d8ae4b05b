"""A copy is repaired while the third member is away, and has missed writes. Once that is back, no copy may stay shelved."""
from harness import *


def call(c, node, name, message, reply):
    with c.channel(node) as channel:
        return channel.unary_unary(f"/quillmark.v1.Admin/{name}", type(message).SerializeToString, reply.FromString)(message, timeout=30)


def until(what, holds):
    end = time.time() + 90
    while not holds():
        staged(time.time() < end, f"waited in vain until {what}")
        time.sleep(0.1)


def run():
    # With no spool, a member that has been away needs a snapshot.
    with Cluster(nodes=3, groups=3, flags=["--spool-size=0", "--scrub-every=0s", "--allow-fault-injection"]) as c:
        group = c.led_by(1)[0]
        account = c.account_in(group)
        copy_on = lambda node: call(c, node, "ExamineCopy", admin.ExamineCopyRequest(group=group), admin.Digest)
        is_level = lambda node: 0 < copy_on(1).index <= copy_on(node).index
        staged(c.send([request(account, [put(b"key", b"value")])])["done"], "the first write failed")
        until("node 3 has the first write", lambda: is_level(3))

        c.running[3].send_signal(signal.SIGSTOP)
        until("node 3 is missed", lambda: all(c.metrics(i)["peers_down"] for i in (1, 2)))
        c.send(request(account, [put(b"%d" % n, random.randbytes(16 << 10))]) for n in range(64))
        writes = [request(account, [add(b"balance", 1)], with_id=True, seconds=55) for _ in range(12)]
        staged(c.send(writes, window=1)["done"] == 12, "the writes with ids failed")
        until("node 2 has them", lambda: is_level(2))
        # The resends make node 2 meet the damage.
        call(c, 2, "InjectFault", admin.InjectFaultRequest(malform_group=group), admin.InjectFaultReply)
        c.send(writes, window=1)
        until("node 2 is repaired, unchecked", lambda: copy_on(2).caveats)

        c.running[3].send_signal(signal.SIGCONT)
        until("node 3 has a snapshot", lambda: copy_on(3).copy)
        c.wait()
        shelved = lambda: sum(copy_on(i).shelved for i in c.ids)
        end = time.time() + 30
        while shelved() and time.time() < end:
            time.sleep(1)
        promised(not shelved(), f"{shelved()} copies stay shelved")


main(run)
