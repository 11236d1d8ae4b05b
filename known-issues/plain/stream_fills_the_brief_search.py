"""Bug 263: a steady stream of `Execute` for groups without a majority makes a node refuse that caller's writes for sound groups.

    python stream_fills_the_brief_search.py BINARY [--killed] [--control]

Two of five nodes are paused. Six connections to node 1 carry small writes for the groups that have lost their majority.
One of them also carries a few for sound groups that node 2 leads.
--killed kills the two instead. --control sends as many calls a second, but with deadlines so short that few wait.
"""
from harness import *

PER_SECOND, FIRST, PROBES = 500, 3000, 40
SECONDS = 1 if "--control" in sys.argv else 55
OPS = [add(b"n", 1)]


def execute(channel):
    return channel.unary_unary("/quillmark.v1.Ledger/Execute", pb.Request.SerializeToString, pb.Reply.FromString)


def run():
    with Cluster(nodes=5, groups=200, memory="8GiB") as c:
        channel = c.channel(1)
        get_map = channel.unary_unary("/quillmark.v1.Cluster/GetMap", pb.GetMapRequest.SerializeToString, pb.ClusterMap.FromString)
        nodes = {g: set(span.nodes) for span in get_map(pb.GetMapRequest()).spans for g in range(span.start, span.end)}
        stopped = [g for g in nodes if {4, 5} <= nodes[g] and 1 not in nodes[g]]
        sound = [g for g in c.led_by(2) if not {4, 5} & nodes[g]]
        staged(stopped and sound, "no groups are placed so")
        for i in (4, 5):
            c.stop(i) if "--killed" in sys.argv else c.running[i].send_signal(signal.SIGSTOP)
        time.sleep(1)
        heavy, light, direct, calls = [execute(c.channel(1)) for _ in range(6)], execute(c.channel(1)), execute(c.channel(2)), []

        def probe(caller):
            """Counts the outcomes by their words, since the limit on memory gives BUSY too, with other words."""
            sent = []
            for n in range(PROBES):
                sent.append(caller.future(request(c.account_in(sound[n % len(sound)]), OPS, True, 10)))
                time.sleep(0.1)
            return dict(collections.Counter(it.details() if it.exception() else "done" for it in sent))

        def call_stopped_groups(count):
            for _ in range(count):
                calls.append(heavy[len(calls) % len(heavy)].future(request(c.account_in(random.choice(stopped)), OPS, seconds=SECONDS)))

        [c.account_in(group) for group in stopped]
        call_stopped_groups(FIRST)
        began = time.time()
        stream = c.every(0.01, lambda: call_stopped_groups(min(50, FIRST + int((time.time() - began) * PER_SECOND) - len(calls))))
        time.sleep(4)
        say("meanwhile, on one of those connections:", during := probe(heavy[0]))
        say(sum(not it.done() for it in list(calls)), "calls wait, of", len(calls))
        say("meanwhile, on a connection of its own:", probe(light))
        say("meanwhile, at the leader:", at_leader := probe(direct))
        stream.set()
        staged(at_leader == {"done": PROBES}, "the leader is itself overloaded")
        c.require_alive("")
        promised(during.get("BUSY", 0) < PROBES // 4, f"sound groups were refused for the sake of calls to stopped ones: {during}")


main(run)
