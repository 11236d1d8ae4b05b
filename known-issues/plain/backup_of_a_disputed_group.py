"""Only two copies can be read, and they differ. A backup must then fail, or hold the right values.

A second argument, `all`, leaves the third node running.
"""
from harness import *

GROUPS = 12


def run():
    flags = ["--scrub-every=0s", "--allow-fault-injection"]
    with tempfile.TemporaryDirectory() as location:
        with Cluster(groups=GROUPS, flags=flags) as c:
            for group in range(GROUPS):
                staged(c.cli("put", c.account_in(group).decode(), "key", "value-0")[0] == 0, "a write failed")
            time.sleep(3)
            with c.channel(1) as channel:
                inject = channel.unary_unary("/quillmark.v1.Admin/InjectFault", admin.InjectFaultRequest.SerializeToString)
                for group in c.led_by(1):
                    inject(admin.InjectFaultRequest(garble_group=group), timeout=30)
            staged(c.cli("backup", location, seconds=100)[0] == 0, "the first backup failed")
            if "all" not in sys.argv[2:]:
                c.stop(3)
                time.sleep(3)
            if c.cli("backup", location, seconds=100)[0] != 0:
                return
        with Cluster(groups=3) as c:
            staged(c.cli("restore", location, "--no-wait", seconds=100)[0] == 0, "the restore failed")
            wrong = GROUPS - c.cli("export")[1].count('"value-0"')
            promised(not wrong, f"the backup was confirmed with {wrong} wrong values")


main(run)
