"""Under load, the nodes of a sound cluster are paused briefly, in turn. Once all have caught up, no copy may stay shelved."""
from harness import *

GROUPS = 150


def run():
    with Cluster(nodes=3, groups=GROUPS, flags=["--spool-size", "64KiB"]) as c:
        accounts = [c.account_in(group) for group in range(GROUPS)]
        writes = lambda: (request(it, [put(b"key", random.randbytes(2000))]) for it in accounts * 3)
        load = c.every(0.01, lambda: c.send(writes(), window=450, seconds=0.3))
        shelved = lambda: sum(c.metrics(i)["state_shelved_copies"] for i in c.ids)
        for node in (2, 3, 1) * 4:
            c.running[node].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(1, 3))
            c.running[node].send_signal(signal.SIGCONT)
        time.sleep(2)
        load.set()
        c.wait()
        until = time.time() + 30
        while shelved() and time.time() < until:
            time.sleep(1)
        promised(not shelved(), f"{shelved():.0f} copies stay shelved")


main(run)
