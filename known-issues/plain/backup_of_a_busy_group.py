"""One copy of three is damaged, and its group never rests. A backup must fail, or hold the right balance.

A second argument, `control`, leaves the damage out.
"""
from damage import *

# A backup that finds the group at rest, as the writer has stalled, is right.
ATTEMPTS = 5


def run():
    with Cluster(groups=1, flags=FLAGS) as c:
        garble_balance(c, leader(c))
        has_begun, is_over = threading.Event(), threading.Event()
        writes = (request(b"bob", [add(b"count", 1)]) for _ in iter(is_over.is_set, True))
        writer = threading.Thread(target=lambda: c.send(writes, window=8, seconds=400, on_reply=lambda *_: has_begun.set()))
        writer.start()
        c.callback(lambda: (is_over.set(), writer.join()))
        staged(has_begun.wait(60), "no write was answered")
        for _ in range(ATTEMPTS):
            with tempfile.TemporaryDirectory() as location:
                if c.cli("backup", location, "--full", seconds=100)[0] == 0:
                    balance = restored_balance(location)
                    promised(balance == "100", f"the backup was confirmed with a balance of {balance}, and not 100")


main(run)
