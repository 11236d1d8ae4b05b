"""One group with one balance, for the reproductions in which bad memory changes a copy of it."""
from harness import *

FLAGS = ["--scrub-every=0s", "--allow-fault-injection"]


def until(what, holds):
    end = time.time() + 90
    while not holds():
        staged(time.time() < end, f"waited in vain until {what}")
        time.sleep(0.1)


def call(c, node, method, message, reply):
    with c.channel(node) as channel:
        return channel.unary_unary(f"/quillmark.v1.{method}", type(message).SerializeToString, reply.FromString)(message, timeout=30)


def leader(c):
    """The preferred one, once it leads."""
    node = call(c, 1, "Cluster/GetMap", pb.GetMapRequest(), pb.ClusterMap).spans[0].nodes[0]
    until("the preferred leader leads", lambda: c.led_by(node))
    return node


def garble_balance(c, node):
    """Writes a balance of 100, which that node then has as 101."""
    copy_on = lambda i: c.cli("export", "--group", 0, "--node", i)[1]
    staged(c.cli("put", "alice", "balance", "100")[0] == 0, "the write failed")
    until("every copy has it", lambda: all('"100"' in copy_on(i) for i in c.ids))
    if "control" not in sys.argv[2:]:
        call(c, node, "Admin/InjectFault", admin.InjectFaultRequest(garble_group=0), admin.InjectFaultReply)
        until("the copy is damaged", lambda: '"101"' in copy_on(node))


def restored_balance(location):
    with Cluster(groups=1) as c:
        staged(c.cli("restore", location, "--no-wait", seconds=100)[0] == 0, "the restore failed")
        code, balance = c.cli("get", "alice", "balance")
        staged(code == 0, "the read failed")
        return balance
