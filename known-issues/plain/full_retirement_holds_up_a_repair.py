"""A retirement waits for a shelved copy on a full disk, and another member of that group is then lost. Its replica must be rebuilt.

A second argument, `roomy`, leaves the disk as it is.
"""
from harness import *


def call(c, node, name, message, reply):
    with c.channel(node) as channel:
        return channel.unary_unary(f"/quillmark.v1.Admin/{name}", type(message).SerializeToString, reply.FromString)(message, timeout=30)


def until(what, holds):
    end = time.time() + 90
    while True:
        with contextlib.suppress(grpc.RpcError):
            if holds():
                return
        staged(time.time() < end, f"waited in vain until {what}")
        time.sleep(0.1)


def run():
    # With no spool, a member that has been away needs a snapshot.
    with Cluster(nodes=5, groups=10, flags=["--spool-size=0", "--scrub-every=0s"], disks=dict.fromkeys(range(2, 6), 1024)) as c:
        group = c.led_by(1)[0]
        account = c.account_in(group)
        copy_on = lambda node: call(c, node, "ExamineCopy", admin.ExamineCopyRequest(group=group), admin.Digest)
        is_level = lambda node: 0 < copy_on(1).index <= copy_on(node).index
        holders = lambda: [i for i in c.running if c.running[i].poll() is None and copy_on(i).voters]
        command = lambda *words: until(f"`{words[0]}` is taken", lambda: c.cli("cluster", *words)[0] == 0)
        staged(c.send([request(account, [put(b"key", b"value")])])["done"], "the first write failed")
        until("it has three copies", lambda: len(holders()) == 3 and all(map(is_level, holders())))
        _, doomed, witness = holders()

        c.stop(witness)
        until("the witness is missed", lambda: all(c.metrics(i)["peers_down"] for i in (1, doomed)))
        c.send(request(account, [put(b"%d" % n, random.randbytes(16 << 10))]) for n in range(64))
        until("the other follower has the writes", lambda: is_level(doomed))
        order = admin.CondemnRequest(group=group, replica=copy_on(doomed).replica)
        until("that is condemned", lambda: call(c, doomed, "Condemn", order, admin.CondemnReply) is not None)
        until("it is repaired, unchecked", lambda: copy_on(doomed).caveats)

        command("pause-rebalancer")
        command("retire", witness, "--no-wait", "--timeout", "2s")
        c.start(witness)
        until("the witness has shelved its copy", lambda: copy_on(witness).shelved)
        command("resume-rebalancer")
        is_listed = lambda it: it.role not in (pb.ReplicaStatus.ABSENT, pb.ReplicaStatus.REMOVED)
        kept = lambda: c.node_status(witness, [it for it in range(c.groups) if it != group]).described
        until("its other groups have left", lambda: witness in c.exited() or not any(map(is_listed, kept())))
        if "roomy" not in sys.argv[2:]:
            # The reserve is 110 MiB. A node that has lost most of that takes no part in any repair.
            with open(c.data(witness) / "ballast", "wb") as ballast:
                os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(c.data(witness)).free - 95 * MIB)
            until("its disk is full", lambda: c.node_status(witness).disk_full)
            until("its leader knows that", lambda: (it := c.ask(account, put(b"key", b"value"))) and is_disk_full(None, it))
            # The leader of the metadata group must have heard of it too.
            time.sleep(3)
        c.stop(doomed)
        command("destroyed", doomed, "--yes")
        end = time.time() + 30
        while len(holders()) < 3 and time.time() < end:
            time.sleep(1)
        promised(len(holders()) >= 3, "the group stays short of a copy")


main(run)
