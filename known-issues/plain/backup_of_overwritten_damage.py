"""One copy of three has a damaged balance, which is overwritten while a backup reads that copy. The backup
must fail, or hold the old balance or the new.

A second argument, `control`, leaves the damage out.
"""
from damage import *

# So many of 60 kB make eight parts, and the reading goes on after the first.
VALUES = 1_100


def run():
    with Cluster(groups=1, flags=FLAGS) as c, tempfile.TemporaryDirectory() as location:
        garble_balance(c, leader(c))
        c.send(request(b"bob", [put(b"%d" % it, os.urandom(60_000))]) for it in range(VALUES))
        codes = []
        backup = threading.Thread(target=lambda: codes.append(c.cli("backup", location, seconds=100)[0]))
        backup.start()
        while backup.is_alive() and not any(pathlib.Path(location).glob("*/parts/*")):
            time.sleep(0.005)
        staged(c.cli("put", "alice", "balance", "200")[0] == 0, "the write failed")
        backup.join()
        if codes == [0]:
            balance = restored_balance(location)
            promised(balance in ("100", "200"), f"the backup was confirmed with a balance of {balance}, and not 100 or 200")


main(run)
