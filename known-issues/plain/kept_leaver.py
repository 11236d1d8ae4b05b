"""Stages `keep-copy` of a replica that a move is removing, for bugs 275 and 277.

The command first waits to see that such a move stands still. These are the orders that it gives next, to a move that has just gone on.
"""
from harness import *

GROUPS, SYNC_MILLIS = 8, 120
FLAGS = ["--scrub-every=0s", "--allow-fault-injection", f"--inject-fsync-delay={SYNC_MILLIS}ms"]


class Race:
    """A move of `group` off a follower, which has come as far as its new replica."""

    def __init__(self, c, group):
        self.c, self.group = c, group
        holders = [i for i in c.ids if self.copy_on(i).replica]
        leaders = [i for i in holders if self.role_of(i) == pb.ReplicaStatus.LEADER]
        staged(len(holders) == 3 and leaders, "the group is not whole")
        self.leader, newcomer = leaders[0], next(i for i in c.ids if i not in holders)
        leaver, follower = (i for i in holders if i != self.leader)
        self.followers, self.kept = [follower, newcomer], self.copy_on(leaver)
        command = [BINARY, "move", str(group), "--from", str(leaver), "--to", str(newcomer), "--cluster", c.file]
        self.move = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while self.move.poll() is None and not self.copy_on(newcomer).replica:
            time.sleep(0.005)

    def call(self, node, name, message, reply):
        with self.c.channel(node) as channel:
            return channel.unary_unary(f"/quillmark.v1.Admin/{name}", type(message).SerializeToString, reply.FromString)(message, timeout=20)

    def copy_on(self, node):
        return self.call(node, "ExamineCopy", admin.ExamineCopyRequest(group=self.group), admin.Digest)

    def role_of(self, node):
        return self.c.node_status(node, [self.group]).described[0].role

    def order(self, step, nodes):
        """Returns whether all obeyed."""
        obeyed = []

        def give(node):
            copy, kept = self.copy_on(node), admin.CopyName(replica=self.kept.replica, copy=self.kept.copy)
            with contextlib.suppress(grpc.RpcError):
                order = admin.CondemnRequest(group=self.group, replica=copy.replica, copy=copy.copy, kept=kept, step=step)
                obeyed.append(self.call(node, "Condemn", order, admin.CondemnReply))

        side_by_side(give, nodes)
        return len(obeyed) == len(nodes)

    def await_move(self, seconds):
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.move.wait(seconds)
        self.move.kill()
        self.move.wait()


def side_by_side(act, items):
    threads = [threading.Thread(target=act, args=(item,)) for item in items]
    [it.start() for it in threads], [it.join() for it in threads]


def race_every_group(shows, complaint):
    """Raises `complaint` if `shows` is true of any group's race. Each group has one account, which holds `sound4`."""
    with Cluster(4, GROUPS, flags=FLAGS) as c:
        c.cli("cluster", "pause-rebalancer")
        names, tried, hit = [c.account_in(group).decode() for group in range(GROUPS)], [], []
        for name in names:
            staged(c.cli("put", name, "key", "sound4", "--timeout", "20s")[0] == 0, "a write failed")

        def attempt(group):
            read = lambda: c.cli("get", names[group], "key", "--timeout", "8s")
            if shows(Race(c, group), group / GROUPS * SYNC_MILLIS * 0.006, read):
                hit.append(group)
            tried.append(group)

        side_by_side(attempt, range(GROUPS))
        c.require_alive("meanwhile")
        staged(tried, "no race was run")
        promised(not hit, f"groups {sorted(hit)} {complaint}")
