"""A zone with the metadata group's leader loses its power, and a node elsewhere is restarted cleanly. It must serve again at once.
Syncs take SYNC (200ms), which uses up the stop's margin.

    python clean_stop_as_a_zone_fails.py PATH_TO_QUILLMARK [SYNC]
"""
from harness import *

zone = lambda i: "abc"[(i - 1) % 3]


async def work():
    c = await Cluster(24, 240, f"--inject-fsync-delay {(sys.argv[2:] or ['200ms'])[0]}", zone=zone, repair="5m").found()
    r = await Recorder(c, 50, moves=False).begin()
    while now() < BEGAN + 110:
        leader = await c.metadata_leader()
        dead, node = [n for n in c.ids if zone(n) == zone(leader)], random.choice(await c.peers(leader))
        c.unplug(*dead); c.kill(*dead); began = now()
        await c.stop(node); say(f"it took {now() - began:.1f} s to stop"); c.start(node)
        if await r.serve(f"with zone {zone(leader)} lost, and node {node} restarted", 12, promise=None):
            await c.status()
            return True
        c.plug(*dead); c.start(*dead); await r.settle()


main(work)
