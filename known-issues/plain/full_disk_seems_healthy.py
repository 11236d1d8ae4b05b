"""`status` exits 0 only if every group can serve, which groups that refuse every Put cannot."""
from harness import *


def run():
    with Cluster(disks={3: 512}, groups=6, flags=["--hot-bandwidth", "1000"]) as c:
        c.fill(3)
        status, reply = c.status(), c.ask(c.account_in(0), put(b"probe", b"1"))
        staged(reply and is_disk_full(None, reply), "the disk did not stay full")
        promised(not status.startswith("exit 0"), f"a full disk stops every Put, and status gives {status}")


main(run)
